//! Brings the leaves of large disks, first those that guests are likeliest to miss.
//!
//! With its leaf here a miss costs one round trip, and mostly so with the leaf of a like disk. So a
//! disk that has no such disk brings all its leaves early, and any other those that its boot reads most.
//! If the site holds its basis the rest follow, since with them most misses need no trip at all.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;

use format::{FANOUT, Root, SPAN_BYTES};
use futures::future::{join_all, try_join_all};
use futures::{TryStreamExt, stream};
use tokio_util::sync::CancellationToken;
use tree::ChunkSource;

use super::team::Team;
use super::{Entry, families, profile};
use crate::calls::{Leafage, Likeness};
use crate::client::LinkSource;
use crate::survey::basis;
use crate::wire::Disk;
use crate::{Class, LinkError};

const TASKS_PER_NODE: usize = 128;
/// A lowest branch is busy if the profile reads it this many times as often as the disk's average.
const BUSY_TIMES: u64 = 2;
const BUSY_BRANCHES_MAX: usize = 8;

pub async fn bring(
    team: &Team,
    entries: &[Entry],
    likeliest_here: &CancellationToken,
) -> Result<(), LinkError> {
    let transfer = team.order.transfer.clone();
    let source = LinkSource::new(team.crew.clone(), transfer.clone(), Class::Demand);
    let mut disks = Vec::from_iter(entries.iter().map(|(disk, _)| *disk));
    let likes = async {
        basis::infer(&team.crew, &transfer.from, &source, &mut disks).await;
        likes(&source, &disks).await
    };
    let profiles = entries.iter().map(|(_, profile)| profile::read(team, *profile));
    let (likes, profiles) = tokio::join!(likes, try_join_all(Vec::from_iter(profiles)));

    let (mut early, mut late) = (Vec::new(), Vec::new());
    for (disk, profile) in disks.iter().zip(profiles?) {
        let (like, busy) = (likes.get(&disk.root).copied(), busy_branches(disk.root, &profile));
        for at in 0..disk.root.spans().div_ceil(FANOUT) {
            let spans = at * FANOUT..(at + 1) * FANOUT;
            let part = Leafage { order: team.order.clone(), disk: *disk, spans };
            if like.is_none() || busy.contains(&at) {
                early.push((None, part));
            } else if disk.basis.is_some() {
                // At one link node, clones find the leaves that they are coded against in its cache.
                late.push((Some(at), part));
            }
        }
    }
    let (id, likes) = (transfer.id.clone(), likes.into_iter().collect());
    team.crew.call_all(&Likeness { transfer, likes }).await;
    tracing::debug!(transfer = id, branches = early.len(), "bringing leaves early");
    run_all(team, early).await?;
    tracing::debug!(transfer = id, "the early leaves are here");
    likeliest_here.cancel();
    run_all(team, late).await?;
    tracing::debug!(transfer = id, "all leaves are here");
    Ok(())
}

async fn run_all(team: &Team, parts: Vec<(Option<u64>, Leafage)>) -> Result<(), LinkError> {
    let at_once = TASKS_PER_NODE * team.size().await?;
    let run = |(home, part)| async move { team.run_at(home, &part).await };
    stream::iter(parts.into_iter().map(Ok)).try_for_each_concurrent(at_once, run).await
}

/// Each disk's basis, or else the elder that the sweep will give it.
async fn likes(source: &dyn ChunkSource, disks: &[Disk]) -> HashMap<Root, Root> {
    let mut likes: HashMap<_, _> =
        disks.iter().filter_map(|disk| Some((disk.root, disk.basis?))).collect();
    let (groups, _) = families::by_size(disks);
    let found = join_all(Vec::from_iter(groups.iter().map(|roots| families::find(source, roots))));
    for family in found.await.into_iter().flatten() {
        likes.extend(family.younger.into_iter().map(|root| (root, family.elder)));
    }
    likes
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
            Root { size: gib << 30, top: Some(PageRef { page, blocks }) }
        };
        let read = |gib: u64| gib << 30..(gib << 30) + 4096;
        let profile = Vec::from_iter((0..60).chain([57; 9]).chain([3; 20]).map(read));
        assert_eq!(busy_branches(disk(60), &profile), [3, 57]);
        assert_eq!(busy_branches(disk(3), &[read(2), read(0), read(2)]), [2, 0]);
    }
}
