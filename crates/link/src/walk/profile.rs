//! Brings what boots read, in the order that they read it.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use format::Root;
use format::profile::Profile;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;

use super::Entry;
use super::team::Team;
use crate::calls::{Part, Poll};
use crate::plan::Planned;
use crate::{Class, Lead, LinkError};

/// About the most that is staged of one map.
const MAP_BYTES: u64 = 1 << 20;
/// More than a link node's part of a boot, which it then orders.
const TASK_BYTES: u64 = 256 << 20;
const DISKS_PER_NODE_MAX: usize = 128;
/// A disk is dealt out to the link nodes in about this many cells, of at least this size.
const CELLS: u64 = 1024;
const CELL_BYTES_MIN: u64 = 1 << 20;
const FORECAST_EVERY: Duration = Duration::from_millis(40);
const FORECAST_EVERY_PER_NODE: Duration = Duration::from_millis(3);
const FORECAST_SAMPLES: usize = 10;
/// Credit comes in bursts, so a shorter look would overrate the pace.
const FORECAST_SPAN_MIN: Duration = Duration::from_millis(150);

/// The disks whose ranges have gone to the link nodes.
#[derive(Default)]
struct Tally {
    disks: AtomicUsize,
    /// Those whose profiles have been read, which comes sooner.
    profiles: watch::Sender<usize>,
    /// Of any one of them.
    ranges_max: AtomicUsize,
    /// All their ranges, each with its disk's size. Disks that agree in both are probably clones.
    places: Mutex<HashSet<(u64, Range<u64>)>>,
}

/// Brings the ranges that a launch waits for, and cancels `notice` about `lead` before the end.
pub async fn stage(
    team: &Team,
    disks: &[Entry],
    lead: Lead,
    notice: &CancellationToken,
) -> Result<(), LinkError> {
    let tally = Tally::default();
    // Where the link is fast enough, the profiles alone show it, well before the maps are here.
    let at_a_glance = async {
        _ = tally.profiles.subscribe().wait_for(|read| *read == disks.len()).await;
        let lead = lead(tally.ranges_max.load(Relaxed)).as_secs_f64();
        if all_would_cross_in(team, &tally, disks.len() as u64 * MAP_BYTES, lead).await {
            notice.cancel();
        }
        std::future::pending().await
    };
    tokio::select! {
        never = at_a_glance => never,
        done = each(team, disks, &tally) => done.inspect(|()| notice.cancel()),
        never = forecast(team, disks.len(), &tally, lead, notice) => match never {},
    }
}

/// Brings all of each profile.
pub async fn bring(team: &Team, disks: &[Entry]) -> Result<(), LinkError> {
    each(team, disks, &Tally::default()).await
}

async fn each(team: &Team, disks: &[Entry], tally: &Tally) -> Result<(), LinkError> {
    let nodes = team.size().await?;
    let slots = &Semaphore::new(DISKS_PER_NODE_MAX * nodes);
    let one = |&(Planned { disk, .. }, profile): &Entry| async move {
        // The map is on its way while the profile is read.
        let map = async {
            let whole = Part::Map(disk, 0..u64::MAX, team.crew.tuning.staged_leaves_max);
            if team.class == Class::Boot { team.run(whole).await.map(drop) } else { Ok(()) }
        };
        let ranges = async {
            let ranges = read(team, profile).await?;
            tally.ranges_max.fetch_max(ranges.len(), Relaxed);
            tally.places.lock().extend(ranges.iter().map(|range| (disk.root.size, range.clone())));
            tally.profiles.send_modify(|read| *read += 1);
            Ok(ranges)
        };
        let (_, ranges) = tokio::try_join!(map, ranges)?;
        let _slot = slots.acquire().await;
        tally.disks.fetch_add(1, Relaxed);
        let homes = Some(nodes as u64).filter(|_| nodes >= team.crew.tuning.dealt_nodes_min);
        let hands = deal(disk.root, ranges, homes).into_iter().map(|(home, ranges)| async move {
            for ranges in split(ranges) {
                team.run_at(home, Part::Ranges(disk, ranges)).await?;
            }
            Ok::<(), LinkError>(())
        });
        try_join_all(Vec::from_iter(hands)).await
    };
    try_join_all(Vec::from_iter(disks.iter().map(one))).await.map(drop)
}

/// Cancels `notice` when the link nodes' queues, at the pace that they have lately kept, will be
/// empty within `lead`. It also tells each node the total, so that all put jobs in the same order.
async fn forecast(
    team: &Team,
    disks: usize,
    tally: &Tally,
    lead: Lead,
    notice: &CancellationToken,
) -> Infallible {
    let mut poll =
        Poll { transfer: team.transfer.id.clone(), is_staging: true, remaining_bytes: None };
    let (mut history, mut nodes) = (VecDeque::new(), 0);
    loop {
        let is_assigned = tally.disks.load(Relaxed) == disks;
        tokio::time::sleep(FORECAST_EVERY + FORECAST_EVERY_PER_NODE * nodes).await;
        let answers = team.crew.call_all(&poll).await;
        nodes = answers.len() as u32;
        if !is_assigned {
            continue;
        }
        let lead = lead(tally.ranges_max.load(Relaxed)).as_secs_f64();
        let unasked = answers.iter().map(|answer| answer.unasked_bytes);
        poll.remaining_bytes = unasked.sum::<Option<u64>>().filter(|_| nodes > 0);
        let Some(left) = poll.remaining_bytes else {
            if !notice.is_cancelled() && all_would_cross_in(team, tally, 0, lead).await {
                notice.cancel();
            }
            continue;
        };
        history.push_back((Instant::now(), left));
        if history.len() > FORECAST_SAMPLES {
            history.pop_front();
        }
        let (since, before) = history[0];
        let per_s = before.saturating_sub(left) as f64
            / since.elapsed().max(FORECAST_SPAN_MIN).as_secs_f64();
        tracing::debug!(left, per_s, "staging");
        if !notice.is_cancelled() && left as f64 <= per_s * lead {
            // What jobs share goes first, and counts in the pace of each. The rest shares the link.
            let jobs = team.crew.rate(&team.transfer.from).await.map_or(1, |(_, jobs)| jobs);
            if left as f64 * jobs as f64 <= per_s * lead {
                notice.cancel();
            }
        }
    }
}

/// On a fast link, learning what the boot set lacks takes longer than sending it.
async fn all_would_cross_in(team: &Team, tally: &Tally, map_bytes: u64, seconds: f64) -> bool {
    let rate =
        team.crew.rate(&team.transfer.from).await.map(|(rate, jobs)| rate / jobs.max(1) as f64);
    let bytes: u64 = tally.places.lock().iter().map(|(_, range)| range.end - range.start).sum();
    tracing::debug!(bytes, ?rate, "the boot set's bound");
    rate.is_some_and(|rate| (bytes + map_bytes) as f64 <= rate * seconds)
}

/// The ranges that the team's class brings.
pub async fn read(team: &Team, profile: Option<Root>) -> Result<Vec<Range<u64>>, LinkError> {
    let profile = load(team, profile).await?;
    Ok(match team.class {
        Class::Boot => profile.boot_ranges().collect(),
        _ => profile.ranges().collect(),
    })
}

/// A profile is advice. One from a later release is done without.
pub async fn load(team: &Team, profile: Option<Root>) -> Result<Profile, LinkError> {
    let Some(root) = profile.filter(|root| root.size <= Profile::ENCODED_BYTES_MAX) else {
        return Ok(Profile::default());
    };
    let source = team.pages();
    let bytes = team.persist(|| tree::read_blob(&source, root)).await?;
    Ok(Profile::decode(&bytes).unwrap_or_default())
}

/// Shares ranges out by where they begin. What clones have in common then meets at one link node,
/// which looks it up once and codes their leaves against each other.
fn deal(
    root: Root,
    ranges: Vec<Range<u64>>,
    homes: Option<u64>,
) -> BTreeMap<Option<u64>, Vec<Range<u64>>> {
    let cell_bytes = (root.size / CELLS).next_power_of_two().max(CELL_BYTES_MIN);
    let mut hands = BTreeMap::<_, Vec<_>>::new();
    for range in ranges {
        let home = homes.map(|homes| range.start / cell_bytes % homes);
        hands.entry(home).or_default().push(range);
    }
    hands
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
