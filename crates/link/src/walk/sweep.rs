//! Walks maps from the top, stops at seals, and seals from the bottom.
//!
//! The walk reads only branches, about 10 KiB for each GiB of disk, and link nodes do the rest. It
//! keeps no state but the seals, so resuming is walking again.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use format::{BLOCK_BYTES, Fingerprint, Root};
use futures::future::BoxFuture;
use futures::{TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tree::ChunkSource;

use super::families::{self, Family};
use super::team::Team;
use crate::calls::Part;
use crate::client::LinkSource;
use crate::maps::{self, Pages, Placed};
use crate::wire::Disk;
use crate::{Class, LinkError};

/// A task is sized to lack about this much, going by the tasks before it.
const TASK_LACKING_BYTES: f64 = (64 << 20) as f64;
/// A link node hands back the rest of a task that turns out to lack more than this.
const TASK_LACKING_BYTES_MAX: u64 = 128 << 20;
/// A link node holds a task's leaves in memory, and those of their basis.
const TASK_LEAVES_MAX: usize = 256;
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
    batches: Semaphore,
    /// The branches of the disks' bases, which clones share.
    basis_pages: Pages,
    /// The disks whose basis is an elder.
    younger: Mutex<HashSet<Root>>,
    /// The lowest branches that some disk's walk has taken on.
    seen: Mutex<HashSet<Fingerprint>>,
    /// The higher branches by level, which are sealed last.
    upper: Mutex<BTreeMap<u8, Vec<Fingerprint>>>,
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
            batches: Semaphore::new(BATCHES_MAX),
            basis_pages: Pages::new(team.site.clone()),
            younger: Mutex::default(),
            seen: Mutex::default(),
            upper: Mutex::default(),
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
        self.slots.add_permits(TASKS_PER_NODE * self.team.size().await?);
        let (groups, others) = families::by_size(disks);
        tokio::try_join!(
            try_join_all(Vec::from_iter(groups.iter().map(|roots| self.walk_alike(roots)))),
            try_join_all(Vec::from_iter(others.into_iter().map(|disk| self.walk(disk)))),
        )?;
        // Lowest first: a crash must never leave a seal above a page that has none.
        let upper = std::mem::take(&mut *self.upper.lock());
        for pages in upper.values() {
            self.seal(pages).await?;
        }
        Ok(())
    }

    /// Walks disks of one size that have no basis. The first need not wait to learn its family.
    async fn walk_alike(&self, roots: &[Root]) -> Result<(), LinkError> {
        let first_done = &CancellationToken::new();
        let first = async {
            self.walk(Disk { root: roots[0], basis: None }).await.map(|()| first_done.cancel())
        };
        let family = |Family { elder, younger }| async move {
            if elder == roots[0] {
                first_done.cancelled().await;
            } else {
                self.walk(Disk { root: elder, basis: None }).await?;
            }
            self.younger.lock().extend(&younger);
            let walks =
                younger.into_iter().map(|root| self.walk(Disk { root, basis: Some(elder) }));
            try_join_all(Vec::from_iter(walks)).await
        };
        let rest = async {
            let families = families::find(&self.source(Class::Bulk), roots).await;
            try_join_all(Vec::from_iter(families.into_iter().map(family))).await
        };
        tokio::try_join!(first, rest).map(drop)
    }

    /// Seals the disk's leaves and lowest branches, apart from those that another disk's walk has
    /// taken on.
    async fn walk(&self, disk: Disk) -> Result<(), LinkError> {
        let mut levels = self.descend(disk).await?;
        let (lowest, mut pages) = levels.pop().expect("the top is a level");
        for (level, pages) in levels {
            self.upper.lock().entry(level).or_default().extend(maps::ids(&pages));
        }
        let repeats: Vec<_> =
            pages.extract_if(.., |(_, page)| !self.seen.lock().insert(page.page)).collect();
        self.pass(data_bytes(&repeats));
        let batches = pages.chunks(BRANCHES_PER_BATCH).map(|batch| async move {
            let _room = self.batches.acquire().await;
            self.batch(disk, lowest, batch).await
        });
        try_join_all(Vec::from_iter(batches)).await.map(drop)
    }

    fn source(&self, class: Class) -> LinkSource {
        LinkSource::new(self.team.crew.clone(), self.team.order.transfer.clone(), class)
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

    /// The link nodes look the leaves up, so this node's calls do not grow with their number.
    async fn batch(&self, disk: Disk, level: u8, pages: &[Placed]) -> Result<(), LinkError> {
        if level == 0 {
            return self.complete(disk, pages.to_vec()).await;
        }
        let (leaves, vouched) =
            tokio::join!(self.children(disk, level, pages), self.vouched_for(disk, pages));
        let (held, leaves): (Vec<_>, _) = leaves?
            .into_iter()
            .flatten()
            .partition(|(position, leaf)| vouched.get(position) == Some(&leaf.page));
        drop(vouched);
        self.pass(data_bytes(&held));
        self.complete(disk, leaves).await?;
        self.seal(&maps::ids(pages)).await
    }

    /// The leaves, by position, of the basis's branches that lie where these do and are sealed.
    async fn vouched_for(&self, disk: Disk, branches: &[Placed]) -> HashMap<u64, Fingerprint> {
        let Some(basis) = disk.basis else { return HashMap::new() };
        let (site, floor) = (&self.team.site, self.team.floor());
        let sealed = maps::sealed_at(site, &self.basis_pages, basis, 1, branches, floor).await;
        let leaves = sealed.iter().flat_map(|(position, page)| maps::children(page, 1, *position));
        leaves.flatten().map(|(position, leaf)| (position, leaf.page)).collect()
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
        let source = self.source(Class::Demand);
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
        self.share_out(disk, &own, TASK_LEAVES_MAX).await?;
        own.iter().for_each(|(_, leaf)| _ = self.taken.lock().remove(&leaf.page));
        done.cancel();
        for other in others {
            other.cancelled().await;
        }
        Ok(())
    }

    /// Cuts the leaves into tasks of at most `leaves_max`, and returns when all are done.
    fn share_out<'f>(
        &'f self,
        disk: Disk,
        leaves: &'f [Placed],
        leaves_max: usize,
    ) -> BoxFuture<'f, Result<(), LinkError>> {
        // Each task is cut only when there is a slot for it, and so by the latest experience.
        let tasks = stream::unfold(leaves, move |rest| async move {
            rest.first()?;
            let slot = self.slots.acquire().await;
            let mut room = TASK_LACKING_BYTES / self.lacking_share();
            let fitting = rest.iter().take(leaves_max).take_while(|leaf| {
                let fits = room > 0.0;
                room -= data_bytes(&[**leaf]) as f64;
                fits
            });
            let (task, rest) = rest.split_at(fitting.count());
            Some((Ok((slot, task)), rest))
        });
        Box::pin(tasks.try_for_each_concurrent(None, move |(slot, leaves)| async move {
            let sibling = self.younger.lock().contains(&disk.root);
            let done = self.team.complete(disk, leaves, TASK_LACKING_BYTES_MAX, sibling).await?;
            let (sealed, rest) = leaves.split_at(done.leaves.min(leaves.len()));
            self.pass(data_bytes(sealed));
            {
                let mut recent = self.recent.lock();
                // The block added keeps a run of held leaves from making the share zero.
                *recent = (
                    recent.0 * 0.9 + (done.lacking_bytes + BLOCK_BYTES as u64) as f64,
                    recent.1 * 0.9 + data_bytes(sealed) as f64,
                );
            }
            drop(slot);
            // What follows leaves that lacked much probably does too.
            self.share_out(disk, rest, (sealed.len() / 2).max(1)).await
        }))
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
