//! Brings what boots read, in the order that they read it.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use format::Root;
use format::profile::Profile;
use futures::future::try_join_all;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::Entry;
use super::team::Team;
use crate::calls::{Part, Unasked};
use crate::client::LinkSource;
use crate::{Class, LinkError};

/// A disk that lacks no more leaves than this has them all staged: about a megabyte at most.
pub const STAGED_LEAVES_MAX: u32 = 256;
/// A whole boot, which one link node then orders.
const TASK_BYTES: u64 = 256 << 20;
const TASKS_PER_NODE_MAX: usize = 128;
/// A blob larger than this is no profile.
const PROFILE_BYTES_MAX: u64 = 16 << 20;
const FORECAST_EVERY: Duration = Duration::from_millis(40);
const FORECAST_EVERY_PER_NODE: Duration = Duration::from_millis(3);
const FORECAST_SAMPLES: usize = 10;
/// Credit comes in bursts, so a shorter look would overrate the pace.
const FORECAST_SPAN_MIN: Duration = Duration::from_millis(150);

/// Brings the ranges that a launch waits for, and cancels `notice` about `lead` before the end.
pub async fn stage(
    team: &Team,
    disks: &[Entry],
    lead: Duration,
    notice: &CancellationToken,
) -> Result<(), LinkError> {
    let unassigned = AtomicUsize::new(disks.len());
    tokio::select! {
        done = each(team, disks, &unassigned) => done.inspect(|()| notice.cancel()),
        never = forecast(team, &unassigned, lead, notice) => match never {},
    }
}

/// Brings all of each profile.
pub async fn bring(team: &Team, disks: &[Entry]) -> Result<(), LinkError> {
    each(team, disks, &AtomicUsize::new(disks.len())).await
}

/// Counts `unassigned` down as each disk's ranges go to a link node.
async fn each(team: &Team, disks: &[Entry], unassigned: &AtomicUsize) -> Result<(), LinkError> {
    let slots =
        &Semaphore::new(TASKS_PER_NODE_MAX * team.persist(|| team.crew.nodes()).await?.len());
    let one = |&(disk, profile): &Entry| async move {
        // The map is on its way while the profile is read.
        let map = async {
            match team.order.class {
                Class::Boot => team.run(Part::Map(disk, STAGED_LEAVES_MAX)).await,
                _ => Ok(0),
            }
        };
        let (_, ranges) = tokio::try_join!(map, read(team, profile))?;
        let _slot = slots.acquire().await;
        unassigned.fetch_sub(1, Relaxed);
        for ranges in split(ranges) {
            team.run(Part::Ranges(disk, ranges)).await?;
        }
        Ok(())
    };
    try_join_all(Vec::from_iter(disks.iter().map(one))).await.map(drop)
}

/// Cancels `notice` when the link nodes' queues, at the pace that they have lately kept, will be
/// empty within `lead`. It also tells each node the total, so that all put jobs in the same order.
async fn forecast(
    team: &Team,
    unassigned: &AtomicUsize,
    lead: Duration,
    notice: &CancellationToken,
) -> Infallible {
    let mut unasked = Unasked { transfer: team.order.transfer.id.clone(), total_bytes: None };
    let (mut history, mut nodes) = (VecDeque::new(), 0);
    loop {
        let is_assigned = unassigned.load(Relaxed) == 0;
        tokio::time::sleep(FORECAST_EVERY + FORECAST_EVERY_PER_NODE * nodes).await;
        if !is_assigned {
            continue;
        }
        let answers = team.crew.call_all(&unasked).await;
        nodes = answers.len() as u32;
        unasked.total_bytes = answers.into_iter().sum::<Option<u64>>().filter(|_| nodes > 0);
        let Some(left) = unasked.total_bytes else { continue };
        history.push_back((Instant::now(), left));
        if history.len() > FORECAST_SAMPLES {
            history.pop_front();
        }
        let (since, before) = history[0];
        let per_s = before.saturating_sub(left) as f64
            / since.elapsed().max(FORECAST_SPAN_MIN).as_secs_f64();
        if left as f64 <= per_s * lead.as_secs_f64() {
            notice.cancel();
        }
    }
}

async fn read(team: &Team, profile: Option<Root>) -> Result<Vec<Range<u64>>, LinkError> {
    let Some(root) = profile.filter(|root| root.size <= PROFILE_BYTES_MAX) else {
        return Ok(Vec::new());
    };
    let source = LinkSource::new(team.crew.clone(), team.order.transfer.clone(), Class::Demand);
    let bytes = team.persist(|| tree::read_blob(&source, root)).await?;
    // A profile is advice. One from a later release is done without.
    Ok(match Profile::decode(&bytes) {
        Ok(profile) if team.order.class == Class::Boot => profile.boot_ranges().collect(),
        Ok(profile) => profile.ranges().collect(),
        Err(_) => Vec::new(),
    })
}

fn split(ranges: Vec<Range<u64>>) -> Vec<Vec<Range<u64>>> {
    let (mut tasks, mut room) = (Vec::<Vec<_>>::new(), 0);
    for mut range in ranges {
        while !range.is_empty() {
            if room == 0 {
                tasks.push(Vec::new());
                room = TASK_BYTES;
            }
            let length = room.min(range.end - range.start);
            tasks.last_mut().expect("pushed above").push(range.start..range.start + length);
            range.start += length;
            room -= length;
        }
    }
    tasks
}
