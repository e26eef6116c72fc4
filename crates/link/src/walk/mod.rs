//! Drives a transfer from whichever node runs its job.

pub mod changes;
mod convoy;
mod hot;
mod leaves;
pub mod lost;
pub mod lull;
mod pool;
mod profile;
mod sweep;
mod team;
mod trail;

use std::collections::HashSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use format::{Root, SPAN_BYTES};
use quick_cache::sync::Cache;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::pool::Kind;
use self::sweep::Sweep;
use self::team::Team;
use crate::calls::Poll;
use crate::plan::{self, Planned};
use crate::wire::Disk;
use crate::{Class, Lead, Link, LinkError, Progress, Transfer, Wanted};

/// Staging gives up on a step that has kept failing for this long.
const STAGE_PATIENCE: Duration = Duration::from_secs(5);
const POLL_EVERY: Duration = Duration::from_millis(250);
/// A failure is reported once nothing has arrived for this many polls after it.
const QUIET_POLLS_BEFORE_STALLED: u32 = 4;

const PLANNED_DISKS_MAX: usize = 32 << 10;

/// A disk or blob, and its profile.
type Entry = (Planned, Option<Root>);

/// What this node has lately planned for each disk of each transfer, since a move needs it three times.
pub struct Plans(Cache<(String, Disk), Planned>);

impl Default for Plans {
    fn default() -> Plans {
        Plans(Cache::new(PLANNED_DISKS_MAX))
    }
}

pub async fn stage(
    link: &Link,
    transfer: &Transfer,
    wanted: &[Wanted],
    lead: Lead,
    notice: &CancellationToken,
) -> Result<(), LinkError> {
    let team = Team::new(&link.crew, transfer, Class::Boot, Some(STAGE_PATIENCE));
    let entries = unsealed(&team, wanted.iter().map(entry).collect()).await?;
    profile::stage(&team, &entries, lead, notice).await?;
    tracing::debug!(transfer = transfer.id, "the boot sets are here");
    Ok(())
}

#[rpc::boxed]
pub async fn maps(
    link: &Link,
    transfer: &Transfer,
    wanted: &[Wanted],
    likeliest_here: &CancellationToken,
) -> Result<(), LinkError> {
    let team = &Team::new(&link.crew, transfer, Class::Bulk, Some(STAGE_PATIENCE));
    let large_bytes = link.crew.tuning.staged_leaves_max as u64 * SPAN_BYTES;
    let large = wanted.iter().filter(|wanted| wanted.root.data_bytes() > large_bytes);
    let entries = unsealed(team, large.map(entry).collect()).await?;
    leaves::bring(team, &planned(link, transfer, Class::Demand, entries).await, likeliest_here)
        .await
}

pub async fn pull(
    link: &Link,
    transfer: &Transfer,
    wanted: &[Wanted],
    progress: watch::Sender<Progress>,
) -> Result<(), LinkError> {
    let team = Team::new(&link.crew, transfer, Class::Bulk, None);
    let logical_bytes = wanted.iter().map(|wanted| wanted.root.data_bytes()).sum();
    progress.send_replace(Progress {
        logical_bytes,
        bytes_remaining: logical_bytes,
        stalled: None,
    });
    let profiles =
        wanted.iter().filter_map(|wanted| Some((Disk::new(wanted.profile?, None).into(), None)));
    let all: Vec<Entry> = wanted.iter().map(entry).chain(profiles).collect();
    let is_repeat = wanted.iter().any(|wanted| wanted.basis.is_some());
    // The second counts the convoys' disks, and takes those that drop out of them.
    let [sweep, second] = &[logical_bytes, 0].map(|bytes| Sweep::new(&team, bytes, is_repeat));
    let work = async {
        let (convoys, rest) = Box::pin(convoy::form(&team, unsealed(&team, all).await?)).await?;
        second
            .left_bytes
            .store(convoys.iter().map(|it| convoy::data_bytes(&it.entries)).sum(), Relaxed);
        let convoyed = async {
            let rest = Box::pin(convoy::bring(&team, convoys, &|bytes| second.pass(bytes))).await?;
            if rest.is_empty() { Ok(()) } else { one_by_one(link, &team, second, rest).await }
        };
        tokio::try_join!(convoyed, one_by_one(link, &team, sweep, rest)).map(drop)
    };
    tokio::select! {
        done = work => done?,
        () = report(&team, sweep, second, &progress) => {}
    }
    progress.send_replace(Progress { logical_bytes, bytes_remaining: 0, stalled: None });
    Ok(())
}

/// Walks each disk by itself, with what its guests use most first.
#[rpc::boxed]
async fn one_by_one(
    link: &Link,
    team: &Team,
    sweep: &Sweep<'_>,
    entries: Vec<Entry>,
) -> Result<(), LinkError> {
    let entries = planned(link, &team.transfer, Class::Bulk, entries).await;
    let disks = Vec::from_iter(entries.iter().map(|(disk, _)| *disk));
    tokio::try_join!(profile::bring(team, &entries), hot::bring(team, &entries), sweep.run(&disks))
        .map(drop)
}

fn entry(wanted: &Wanted) -> Entry {
    let basis = wanted.basis.filter(|basis| *basis != wanted.root);
    (Disk::new(wanted.root, basis).into(), wanted.profile)
}

/// Gives the disks their bases and elders. The pages that this needs cross in `class`.
async fn planned(
    link: &Link,
    transfer: &Transfer,
    class: Class,
    mut entries: Vec<Entry>,
) -> Vec<Entry> {
    let key = |disk: Disk| (transfer.id.clone(), disk);
    let mut new = Vec::new();
    for (planned, _) in &mut entries {
        match link.plans.0.get(&key(planned.disk)) {
            Some(known) => *planned = known,
            None => new.push(planned),
        }
    }
    let disks = new.iter().map(|planned| planned.disk).collect();
    let made = plan::make(&link.crew, &transfer.from, &link.source(transfer, class), disks).await;
    for (planned, made) in new.into_iter().zip(made) {
        link.plans.0.insert(key(planned.disk), made);
        *planned = made;
    }
    entries
}

/// Those whose top pages are not sealed, once each. This one look-up is all that a held disk costs.
async fn unsealed(team: &Team, mut entries: Vec<Entry>) -> Result<Vec<Entry>, LinkError> {
    let mut seen = HashSet::new();
    entries.retain(|(Planned { disk, .. }, _)| disk.root.top.is_some() && seen.insert(disk.root));
    let tops: Vec<_> =
        entries.iter().filter_map(|(planned, _)| Some(planned.disk.root.top?.page)).collect();
    let sealed = team.persist(|| team.site.sealed(&tops, team.floor())).await?;
    Ok(entries
        .into_iter()
        .zip(sealed)
        .filter(|(_, sealed)| !sealed)
        .map(|(entry, _)| entry)
        .collect())
}

/// Keeps `progress` fresh, and tells the link nodes how long the job is. Never returns.
async fn report(
    team: &Team,
    sweep: &Sweep<'_>,
    second: &Sweep<'_>,
    progress: &watch::Sender<Progress>,
) {
    let (mut last, mut quiet_polls) = ((0, 0), 0);
    loop {
        tokio::time::sleep(POLL_EVERY).await;
        // Read first, so that a task that ends meanwhile is counted once at most.
        let (swept, convoyed) = (sweep.left_bytes.load(Relaxed), second.left_bytes.load(Relaxed));
        let (left, remaining) = (swept + convoyed, progress.borrow().bytes_remaining);
        // A convoy lacks next to nothing of its disks.
        let lacking = remaining.saturating_sub(convoyed) as f64
            * sweep.lacking_share().unwrap_or(1.0)
            + convoyed as f64 * second.lacking_share().unwrap_or(0.0);
        let poll = Poll {
            transfer: team.transfer.id.clone(),
            is_staging: false,
            remaining_bytes: Some(lacking as u64),
        };
        let standings = team.crew.call_all(&poll).await;
        let ahead: u64 = standings.iter().map(|standing| standing.ahead_bytes).sum();
        let chunks: u64 = standings.iter().map(|standing| standing.stats.chunks_sent).sum();

        let moved = left != last.0 || chunks > last.1;
        last = (left, chunks);
        let mut trouble = team.trouble.lock();
        trouble.take_if(|_| moved);
        quiet_polls = if trouble.is_some() { quiet_polls + 1 } else { 0 };
        progress.send_if_modified(|progress| {
            let before = progress.clone();
            // Only the last seal ends a transfer, so until then something remains.
            progress.bytes_remaining =
                left.saturating_sub(ahead).max(1).min(before.bytes_remaining);
            progress.stalled =
                trouble.clone().filter(|_| quiet_polls >= QUIET_POLLS_BEFORE_STALLED);
            *progress != before
        });
    }
}
