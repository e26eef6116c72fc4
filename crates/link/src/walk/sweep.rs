//! Walks maps from the top, stops at seals, and seals from the bottom.
//!
//! The walk reads only branches, about 10 KiB for each GiB of disk, and link nodes do the rest. It
//! keeps no state but the seals, so resuming is walking again.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use format::{BLOCK_BYTES, Fingerprint};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tree::ChunkSource;

use super::team::Team;
use crate::calls::Part;
use crate::client::LinkSource;
use crate::maps::{self, Placed};
use crate::wire::Disk;
use crate::{Class, LinkError};

/// A task is sized to lack about this much, going by the tasks before it.
const TASK_LACKING_BYTES: f64 = (64 << 20) as f64;
const TASKS_PER_NODE: usize = 24;
/// These two bound the walk's memory: it holds the children of this many lowest branches.
const BRANCHES_PER_BATCH: usize = 16;
const BATCHES_MAX: usize = 64;

pub struct Sweep<'a> {
    team: &'a Team,
    /// The data below no seal and no finished task.
    pub left_bytes: AtomicU64,
    /// Of the data in recent tasks: how much the site lacked, and how much there was.
    recent: Mutex<(f64, f64)>,
    slots: Semaphore,
    /// Leaves that are being completed, so that clones of one base leave them to the first.
    taken: Mutex<HashMap<Fingerprint, CancellationToken>>,
}

fn data_bytes(pages: &[Placed]) -> u64 {
    pages.iter().map(|(_, page)| page.blocks * BLOCK_BYTES as u64).sum()
}

impl<'a> Sweep<'a> {
    pub fn new(team: &'a Team, logical_bytes: u64) -> Self {
        Sweep {
            team,
            left_bytes: AtomicU64::new(logical_bytes),
            recent: Mutex::new((1.0, 1.0)),
            slots: Semaphore::new(0),
            taken: Mutex::default(),
        }
    }

    pub fn lacking_share(&self) -> f64 {
        let (lacking, all) = *self.recent.lock();
        lacking / all
    }

    pub async fn run(&self, disks: &[Disk]) -> Result<(), LinkError> {
        self.left_bytes.store(disks.iter().map(|disk| disk.root.data_bytes()).sum(), Relaxed);
        if disks.iter().any(|disk| disk.basis.is_some()) {
            *self.recent.lock() = (1.0, 4.0);
        }
        self.slots.add_permits(
            TASKS_PER_NODE * self.team.persist(|| self.team.crew.nodes()).await?.len(),
        );
        let (mut upper, mut batches, mut seen) =
            (BTreeMap::<u8, Vec<Fingerprint>>::new(), Vec::new(), HashSet::new());
        let descents =
            try_join_all(Vec::from_iter(disks.iter().map(|disk| self.descend(*disk)))).await?;
        for (disk, levels) in disks.iter().zip(descents) {
            for (level, mut pages) in levels {
                if level > 1 {
                    upper.entry(level).or_default().extend(maps::ids(&pages));
                    continue;
                }
                let repeats: Vec<_> =
                    pages.extract_if(.., |(_, page)| !seen.insert(page.page)).collect();
                self.pass(data_bytes(&repeats));
                batches.extend(
                    pages.chunks(BRANCHES_PER_BATCH).map(|batch| (*disk, level, batch.to_vec())),
                );
            }
        }
        stream::iter(batches)
            .map(Ok)
            .try_for_each_concurrent(BATCHES_MAX, |(disk, level, pages)| {
                self.batch(disk, level, pages)
            })
            .await?;
        // Lowest first: a crash must never leave a seal above a page that has none.
        for pages in upper.values() {
            self.seal(pages).await?;
        }
        Ok(())
    }

    /// The unsealed pages of each level, from the top down to the branches just above the leaves.
    async fn descend(&self, disk: Disk) -> Result<Vec<(u8, Vec<Placed>)>, LinkError> {
        let mut levels =
            vec![(disk.root.level(), Vec::from_iter(disk.root.top.map(|top| (0, top))))];
        while let Some((level @ 2.., pages)) = levels.last() {
            let below = self.children(disk, *level, pages).await?.concat();
            levels.push((level - 1, self.unsealed(below).await?));
        }
        Ok(levels)
    }

    async fn batch(&self, disk: Disk, level: u8, pages: Vec<Placed>) -> Result<(), LinkError> {
        if level == 0 {
            return self.complete(disk, pages).await;
        }
        let mut branches = Vec::new();
        for (leaves, (_, branch)) in
            self.children(disk, level, &pages).await?.into_iter().zip(pages)
        {
            branches.push(async move {
                self.complete(disk, self.unsealed(leaves).await?).await?;
                self.seal(&[branch.page]).await
            });
        }
        try_join_all(branches).await.map(drop)
    }

    /// Makes the branches durable here, and reads them.
    async fn children(
        &self,
        disk: Disk,
        level: u8,
        branches: &[Placed],
    ) -> Result<Vec<Vec<Placed>>, LinkError> {
        if branches.is_empty() {
            return Ok(Vec::new());
        }
        self.team.run(Part::Pages(disk, level, branches.to_vec())).await?;
        let source = LinkSource::new(
            self.team.crew.clone(),
            self.team.order.transfer.clone(),
            Class::Demand,
        );
        let ids = maps::ids(branches);
        let pages = self.team.persist(|| source.get(&ids)).await?;
        pages
            .iter()
            .zip(branches)
            .map(|(page, (position, _))| Ok(maps::children(page, level, *position)?))
            .collect()
    }

    /// Returns once the leaves are sealed, by these tasks or by those of another branch.
    async fn complete(&self, disk: Disk, leaves: Vec<Placed>) -> Result<(), LinkError> {
        let (done, mut own, mut others) = (CancellationToken::new(), Vec::new(), Vec::new());
        for leaf in leaves {
            match self.taken.lock().entry(leaf.1.page) {
                Entry::Occupied(other) => {
                    others.push(other.get().clone());
                    self.pass(data_bytes(&[leaf]));
                }
                Entry::Vacant(free) => {
                    free.insert(done.clone());
                    own.push(leaf);
                }
            }
        }
        // Each task is cut only when there is a slot for it, and so by the latest experience.
        let tasks = stream::unfold(&own[..], |rest| async move {
            rest.first()?;
            let slot = self.slots.acquire().await;
            let mut room = TASK_LACKING_BYTES / self.lacking_share();
            let fitting = rest.iter().take_while(|leaf| {
                let fits = room > 0.0;
                room -= data_bytes(&[**leaf]) as f64;
                fits
            });
            let (task, rest) = rest.split_at(fitting.count());
            Some((Ok((slot, task)), rest))
        });
        tasks
            .try_for_each_concurrent(None, |(slot, leaves)| async move {
                let lacking = self.team.run(Part::Leaves(disk, leaves.to_vec())).await?;
                self.pass(data_bytes(leaves));
                let mut recent = self.recent.lock();
                // The block added keeps a run of held leaves from making the share zero.
                *recent = (
                    recent.0 * 0.9 + (lacking + BLOCK_BYTES as u64) as f64,
                    recent.1 * 0.9 + data_bytes(leaves) as f64,
                );
                drop(slot);
                Ok::<(), LinkError>(())
            })
            .await?;
        own.iter().for_each(|(_, leaf)| _ = self.taken.lock().remove(&leaf.page));
        done.cancel();
        for other in others {
            other.cancelled().await;
        }
        Ok(())
    }

    async fn unsealed(&self, pages: Vec<Placed>) -> Result<Vec<Placed>, LinkError> {
        let unsealed = self
            .team
            .persist(|| crate::unsealed(&self.team.site, pages.clone(), self.team.floor()))
            .await?;
        self.pass(data_bytes(&pages) - data_bytes(&unsealed));
        Ok(unsealed)
    }

    async fn seal(&self, pages: &[Fingerprint]) -> Result<(), LinkError> {
        self.team.persist(|| self.team.site.seal(pages, self.team.floor())).await
    }

    fn pass(&self, bytes: u64) {
        _ = self.left_bytes.fetch_update(Relaxed, Relaxed, |left| Some(left.saturating_sub(bytes)));
    }
}
