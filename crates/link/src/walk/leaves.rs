//! Brings the leaves of large disks, first those that guests are likeliest to miss.
//!
//! With its leaf here a miss costs one round trip, and mostly so with the leaf of a like disk. So a
//! disk that has no such disk brings all its leaves early, and any other those that its boot reads most.
//! If the site holds its basis the rest follow, since with them most misses need no trip at all.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;

use format::{FANOUT, Root, SPAN_BYTES};
use futures::future::try_join_all;
use futures::{TryStreamExt, stream};
use tokio_util::sync::CancellationToken;

use super::team::Team;
use super::{Entry, profile};
use crate::LinkError;
use crate::calls::{Part, Share};

const TASKS_PER_NODE: usize = 128;
/// A lowest branch is busy if the profile reads it this many times as often as the disk's average.
const BUSY_TIMES: u64 = 2;
const BUSY_BRANCHES_MAX: usize = 8;

pub async fn bring(
    team: &Team,
    entries: &[Entry],
    likeliest_here: &CancellationToken,
) -> Result<(), LinkError> {
    let profiles = try_join_all(Vec::from_iter(
        entries.iter().map(|(_, profile)| profile::read(team, *profile)),
    ));
    let share = Share {
        transfer: team.transfer.clone(),
        plan: entries.iter().map(|entry| entry.0).collect(),
    };
    let (profiles, _) = tokio::join!(profiles, team.crew.call_all(&share));
    let (mut early, mut late) = (Vec::new(), Vec::new());
    for (planned, profile) in share.plan.iter().zip(profiles?) {
        let (disk, busy) = (planned.disk, busy_branches(planned.disk.root, &profile));
        for at in 0..disk.root.spans().div_ceil(FANOUT) {
            let part = Part::Map(disk, at * FANOUT..(at + 1) * FANOUT, FANOUT as usize);
            if planned.walked().basis.is_none() || busy.contains(&at) {
                early.push((None, part));
            } else if disk.basis.is_some() {
                // At one link node, clones find the leaves that they are coded against in its cache.
                late.push((Some(at), part));
            }
        }
    }
    let at_once = TASKS_PER_NODE * team.size().await?;
    for parts in [early, late] {
        let run = |(home, part)| async move { team.run_at(home, part).await.map(drop) };
        stream::iter(parts.into_iter().map(Ok)).try_for_each_concurrent(at_once, run).await?;
        tracing::debug!(transfer = team.transfer.id, "a round of leaves is here");
        likeliest_here.cancel();
    }
    Ok(())
}

/// Guests stray most where their profiles read most, which is also where clones differ.
fn busy_branches(root: Root, profile: &[Range<u64>]) -> Vec<u64> {
    let mut reads = HashMap::<u64, u64>::new();
    for range in profile {
        *reads.entry(range.start / SPAN_BYTES / FANOUT).or_default() += 1;
    }
    let branches = root.data_bytes().div_ceil(SPAN_BYTES * FANOUT);
    let is_busy = |(_, count): &(u64, u64)| {
        branches <= BUSY_BRANCHES_MAX as u64
            || count * branches >= BUSY_TIMES * profile.len() as u64
    };
    let mut busy = Vec::from_iter(reads.into_iter().filter(is_busy));
    busy.sort_unstable_by_key(|&(at, count)| (Reverse(count), at));
    busy.into_iter().take(BUSY_BRANCHES_MAX).map(|(at, _)| at).collect()
}

#[cfg(test)]
mod tests {
    use format::{BLOCK_BYTES, Fingerprint, PageRef};

    use super::*;

    #[test]
    fn only_what_a_boot_reads_most_of_a_large_disk_is_busy() {
        let disk = |gib: u64| {
            let (page, blocks) = (Fingerprint::of_page(b""), (gib << 30) / BLOCK_BYTES as u64);
            Root::new(gib << 30, Some(PageRef { page, blocks }))
        };
        let read = |gib: u64| gib << 30..(gib << 30) + 4096;
        let profile = Vec::from_iter((0..60).chain([57; 9]).chain([3; 20]).map(read));
        assert_eq!(busy_branches(disk(60), &profile), [3, 57]);
        assert_eq!(busy_branches(disk(3), &[read(2), read(0), read(2)]), [2, 0]);
    }
}
