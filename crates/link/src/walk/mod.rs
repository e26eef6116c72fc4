//! Drives a transfer from whichever node runs its job.

mod families;
mod leafage;
pub mod lull;
mod pool;
mod profile;
mod role;
mod sweep;
mod team;

use std::collections::HashSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use format::{Root, SPAN_BYTES};
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

pub use self::pool::Kind;
use self::profile::STAGED_LEAVES_MAX;
use self::sweep::Sweep;
use self::team::Team;
use crate::calls::Poll;
use crate::client::LinkSource;
use crate::crew::Crew;
use crate::survey::basis;
use crate::wire::Disk;
use crate::{Class, Lead, LinkError, Progress, Transfer, Wanted};

/// Staging gives up on a step that has kept failing for this long.
const STAGE_PATIENCE: Duration = Duration::from_secs(5);
const POLL_EVERY: Duration = Duration::from_millis(250);
/// A failure is reported once nothing has arrived for this many polls after it.
const QUIET_POLLS_BEFORE_STALLED: u32 = 4;

/// A disk or blob, and its profile.
type Entry = (Disk, Option<Root>);

pub async fn stage(
    crew: &Crew,
    transfer: &Transfer,
    wanted: &[Wanted],
    lead: Lead,
    notice: &CancellationToken,
) -> Result<(), LinkError> {
    let team = Team::new(crew, transfer, Class::Boot, Some(STAGE_PATIENCE));
    let entries = unsealed(&team, wanted.iter().map(entry).collect()).await?;
    profile::stage(&team, &entries, lead, notice).await?;
    tracing::debug!(transfer = transfer.id, "the boot sets are here");
    Ok(())
}

pub async fn maps(
    crew: &Crew,
    transfer: &Transfer,
    wanted: &[Wanted],
    likeliest_here: &CancellationToken,
) -> Result<(), LinkError> {
    let team = &Team::new(crew, transfer, Class::Bulk, Some(STAGE_PATIENCE));
    let is_large =
        |wanted: &&Wanted| wanted.root.data_bytes() > u64::from(STAGED_LEAVES_MAX) * SPAN_BYTES;
    let entries = unsealed(team, wanted.iter().filter(is_large).map(entry).collect()).await?;
    leafage::bring(team, &entries, likeliest_here).await
}

pub async fn pull(
    crew: &Crew,
    transfer: &Transfer,
    wanted: &[Wanted],
    progress: watch::Sender<Progress>,
) -> Result<(), LinkError> {
    let mut team = Team::new(crew, transfer, Class::Bulk, None);
    team.is_repeat = wanted.iter().any(|wanted| wanted.basis.is_some());
    let logical_bytes = wanted.iter().map(|wanted| wanted.root.data_bytes()).sum();
    progress.send_replace(Progress {
        logical_bytes,
        bytes_remaining: logical_bytes,
        stalled: None,
    });
    let profiles = wanted
        .iter()
        .filter_map(|wanted| Some((Disk { root: wanted.profile?, basis: None }, None)));
    let all: Vec<Entry> = wanted.iter().map(entry).chain(profiles).collect();
    let sweep = Sweep::new(&team, logical_bytes);
    let work = async {
        let entries = unsealed(&team, all).await?;
        let mut disks: Vec<_> = entries.iter().map(|(disk, _)| *disk).collect();
        let pages = LinkSource::new(crew.clone(), transfer.clone(), Class::Bulk);
        basis::infer(crew, &transfer.from, &pages, &mut disks).await;
        let entries: Vec<_> =
            disks.iter().zip(entries).map(|(disk, entry)| (*disk, entry.1)).collect();
        tokio::try_join!(profile::bring(&team, &entries), sweep.run(&disks))?;
        Ok::<(), LinkError>(())
    };
    tokio::select! {
        done = work => done?,
        () = report(&team, &sweep, &progress) => {}
    }
    progress.send_replace(Progress { logical_bytes, bytes_remaining: 0, stalled: None });
    Ok(())
}

fn entry(wanted: &Wanted) -> Entry {
    (
        Disk { root: wanted.root, basis: wanted.basis.filter(|basis| *basis != wanted.root) },
        wanted.profile,
    )
}

/// Those whose top pages are not sealed, once each. This one look-up is all that a held disk costs.
async fn unsealed(team: &Team, mut entries: Vec<Entry>) -> Result<Vec<Entry>, LinkError> {
    let mut seen = HashSet::new();
    entries.retain(|(disk, _)| disk.root.top.is_some() && seen.insert(disk.root));
    let tops: Vec<_> = entries.iter().filter_map(|(disk, _)| Some(disk.root.top?.page)).collect();
    let sealed = team.persist(|| team.site.sealed(&tops, team.floor())).await?;
    Ok(entries
        .into_iter()
        .zip(sealed)
        .filter(|(_, sealed)| !sealed)
        .map(|(entry, _)| entry)
        .collect())
}

/// Keeps `progress` fresh, and tells the link nodes how long the job is. Never returns.
async fn report(team: &Team, sweep: &Sweep<'_>, progress: &watch::Sender<Progress>) {
    let (mut last, mut quiet_polls) = ((0, 0), 0);
    loop {
        tokio::time::sleep(POLL_EVERY).await;
        // Read first, so that a task that ends meanwhile is counted once at most.
        let left = sweep.left_bytes.load(Relaxed);
        let lacking = progress.borrow().bytes_remaining as f64 * sweep.lacking_share();
        let poll = Poll {
            transfer: team.order.transfer.id.clone(),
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
