//! Walks maps from the top, stops at seals, and seals from the bottom.
//!
//! The walk reads only branches, about 10 KiB for each GiB of disk, and link nodes do the rest. It
//! keeps no state but the seals, so resuming is walking again.

use std::cmp::Reverse;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use format::{BLOCK_BYTES, Chunk, Fingerprint, PatchRef, Root, SPAN_BYTES};
use futures::future::{BoxFuture, OptionFuture, try_join_all};
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;

use super::pool::{Kind, Pools, Recent};
use super::team::Team;
use super::trail::Trail;
use crate::LinkError;
use crate::calls::{Done, Leaves, Part};
use crate::maps::{self, Pages, Placed, data_bytes};
use crate::plan::Planned;
use crate::wire::Disk;

/// Fewer new leaves than this stay with their neighbours, to be coded in the same stream.
const DENSE_LEAVES_MIN: usize = 32;
const BRANCHES_PER_BATCH: usize = 16;
/// A disk of a family is walked in about this many batches, so that the younger follow closely.
const FAMILY_BATCHES: usize = 16;
/// A batch counts for at least this many branches, since it also makes calls of its own.
const BATCH_WEIGHT_MIN: usize = 8;
/// A task takes this many patches, and this many such tasks run for each link node.
const TASK_PATCHES: usize = 2;
const PATCH_TASKS_PER_NODE: usize = 32;

pub struct Sweep<'a> {
    team: &'a Team,
    /// See [`Leaves::is_repeat`].
    is_repeat: bool,
    /// The data below no seal and no finished task.
    pub left_bytes: AtomicU64,
    recent: OnceLock<Recent>,
    pools: OnceLock<Pools>,
    /// Held by the batch whose dense tasks are being handed out. If batches advanced side by side,
    /// none of an elder's would be complete until all were.
    dense_turn: tokio::sync::Mutex<()>,
    branches: Semaphore,
    patch_tasks: Semaphore,
    /// The branches of the disks' bases, which clones share.
    basis_pages: Pages,
    /// The lowest branches that some disk's walk has taken on.
    seen: Mutex<HashSet<Fingerprint>>,
    /// The higher branches by level, which are sealed last.
    upper: Mutex<BTreeMap<u8, Vec<Fingerprint>>>,
    /// Leaves that are being completed, so that clones of one base leave them to the first.
    taken: Mutex<HashMap<Fingerprint, CancellationToken>>,
}

/// The leaves that are probably dense, since the basis has nothing there, and the others.
fn by_kind(leaves: &[Placed], basis: &HashMap<u64, Fingerprint>) -> (Vec<Placed>, Vec<Placed>) {
    let is_new = |(position, _): &Placed| !basis.contains_key(position);
    let (mut dense, mut sparse) = (Vec::new(), Vec::new());
    for run in leaves.chunk_by(|a, b| is_new(a) == is_new(b)) {
        let is_dense = is_new(&run[0]) && run.len() >= DENSE_LEAVES_MIN.min(leaves.len());
        if is_dense { &mut dense } else { &mut sparse }.extend(run);
    }
    (dense, sparse)
}

/// Data that the basis has no place for is sure to cross, so it fills the link while the rest is
/// compared. See journal/mixed-copies.md.
fn most_grown_first(batches: &mut [&[Placed]], basis: &[Placed]) {
    let before = HashMap::<_, _>::from_iter(basis.iter().map(|(at, page)| (*at, page.blocks)));
    let growth = |(at, page): &Placed| page.blocks.saturating_sub(*before.get(at).unwrap_or(&0));
    batches.sort_by_cached_key(|batch| Reverse(batch.iter().map(growth).sum::<u64>()));
}

/// Splits off a task of about `bytes`.
fn cut(leaves: &[Placed], leaves_max: usize, mut bytes: f64) -> (&[Placed], &[Placed]) {
    let fits = |leaf: &&Placed| {
        let fits = bytes > 0.0;
        bytes -= data_bytes(&[**leaf]) as f64;
        fits
    };
    leaves.split_at(leaves.iter().take(leaves_max).take_while(fits).count())
}

impl<'a> Sweep<'a> {
    pub fn new(team: &'a Team, logical_bytes: u64, is_repeat: bool) -> Self {
        Sweep {
            team,
            is_repeat,
            left_bytes: AtomicU64::new(logical_bytes),
            recent: OnceLock::new(),
            pools: OnceLock::new(),
            dense_turn: Default::default(),
            branches: Semaphore::new(team.crew.tuning.branches_max),
            patch_tasks: Semaphore::new(0),
            basis_pages: Pages::new(team.site.clone()),
            seen: Mutex::default(),
            upper: Mutex::default(),
            taken: Mutex::default(),
        }
    }

    /// `None` until it runs.
    pub fn lacking_share(&self) -> Option<f64> {
        self.recent.get().map(Recent::lacking_share)
    }

    pub async fn run(&self, disks: &[Planned]) -> Result<(), LinkError> {
        self.left_bytes
            .store(disks.iter().map(|planned| planned.disk.root.data_bytes()).sum(), Relaxed);
        let has_basis = disks.iter().any(|planned| planned.disk.basis.is_some());
        _ = self.recent.set(Recent::expecting(if has_basis { Kind::Sparse } else { Kind::Dense }));
        let nodes = self.team.size().await?;
        _ = self.pools.set(Pools::new(nodes));
        self.patch_tasks.add_permits(PATCH_TASKS_PER_NODE * nodes);
        // An elder that is sealed already is not among the disks, and nobody waits for it.
        let walked = HashSet::<_>::from_iter(disks.iter().map(|planned| planned.disk.root));
        let elders =
            disks.iter().filter_map(|planned| planned.elder.filter(|elder| walked.contains(elder)));
        let trails = &elders.map(|elder| (elder, Trail::default())).collect();
        try_join_all(Vec::from_iter(disks.iter().map(|planned| self.walk(*planned, trails))))
            .await?;
        // Lowest first: a crash must never leave a seal above a page that has none.
        let upper = std::mem::take(&mut *self.upper.lock());
        for pages in upper.values() {
            self.seal(pages).await?;
        }
        Ok(())
    }

    /// Seals the disk's leaves and lowest branches, apart from those that another disk's walk has
    /// taken on.
    async fn walk(&self, planned: Planned, trails: &HashMap<Root, Trail>) -> Result<(), LinkError> {
        let (disk, elders) = (planned.walked(), planned.elder.and_then(|elder| trails.get(&elder)));
        OptionFuture::from(elders.map(Trail::begin)).await;
        let (lowest, patches) = (disk.root.level().min(1), &Mutex::new(Vec::new()));
        // The caller has found the top not to be sealed.
        let unsealed = |level, pages| async move {
            if level == disk.root.level() { Ok(pages) } else { self.unsealed(pages).await }
        };
        let open = |level, pages| async move {
            let pages = unsealed(level, pages).await?;
            self.upper.lock().entry(level).or_default().extend(maps::ids(&pages));
            self.open(disk, level, pages, patches).await
        };
        let mut pages =
            unsealed(lowest, maps::descend(disk.root, lowest, |_| true, open).await?).await?;
        let repeats: Vec<_> =
            pages.extract_if(.., |(_, page)| !self.seen.lock().insert(page.page)).collect();
        self.pass(data_bytes(&repeats));

        let own = trails.get(&disk.root);
        let size = match own.or(elders) {
            Some(_) => pages.len().div_ceil(FAMILY_BATCHES).clamp(1, BRANCHES_PER_BATCH),
            None => BRANCHES_PER_BATCH,
        };
        let mut batches = Vec::from_iter(pages.chunks(size));
        if let Some(basis) = disk.basis.filter(|_| batches.len() > 1) {
            let before = maps::pages_like(&self.basis_pages, basis, lowest, &pages).await;
            most_grown_first(&mut batches, &before.unwrap_or_default());
        }
        let sealed = own.unwrap_or(&Trail::default()).lay(&batches);
        // Disks take turns at the room.
        let door = &tokio::sync::Mutex::new(());
        let batches = batches.iter().zip(sealed).map(|(batch, sealed)| async move {
            OptionFuture::from(elders.map(|trail| trail.follow(batch))).await;
            let turn = door.lock().await;
            let _room = self.branches.acquire_many(batch.len().max(BATCH_WEIGHT_MIN) as u32).await;
            drop(turn);
            self.batch(planned, lowest, batch).await.map(|()| sealed.cancel())
        });
        let patches = std::mem::take(&mut *patches.lock());
        tokio::try_join!(try_join_all(Vec::from_iter(batches)), self.patch(disk, patches)).map(drop)
    }

    /// The link nodes look the leaves up, so this node's calls do not grow with their number.
    async fn batch(&self, planned: Planned, level: u8, pages: &[Placed]) -> Result<(), LinkError> {
        if level == 0 {
            return self.complete(planned, Kind::Sparse, pages.to_vec()).await;
        }
        let (disk, patches, site) = (planned.walked(), Mutex::default(), &self.team.site);
        let (branches, vouchers) = tokio::join!(
            self.open(disk, level, pages.to_vec(), &patches),
            maps::sealed_like(site, &self.basis_pages, disk.basis, level, pages, self.team.floor()),
        );
        let below = |branches: Vec<(u64, Chunk)>| {
            let below =
                branches.iter().map(|(position, page)| maps::children(page, level, *position));
            below.collect::<Result<Vec<_>, _>>().map(|leaves| leaves.concat())
        };
        let vouched = below(vouchers)
            .unwrap_or_default()
            .into_iter()
            .map(|(position, leaf)| (position, leaf.page));
        let (vouched, mut leaves) = (HashMap::from_iter(vouched), below(branches?)?);
        let held =
            leaves.extract_if(.., |(position, leaf)| vouched.get(position) == Some(&leaf.page));
        self.pass(data_bytes(&Vec::from_iter(held)));
        let (dense, sparse) = by_kind(&leaves, &vouched);
        drop((leaves, vouched));
        tokio::try_join!(
            self.complete(planned, Kind::Dense, dense),
            self.complete(planned, Kind::Sparse, sparse),
            self.patch(disk, patches.into_inner()),
        )?;
        self.seal(&maps::ids(pages)).await
    }

    /// Makes the branches durable here, and reads them. A top adds its patches to `patches`.
    async fn open(
        &self,
        disk: Disk,
        level: u8,
        branches: Vec<Placed>,
        patches: &Mutex<Vec<PatchRef>>,
    ) -> Result<Vec<(u64, Chunk)>, LinkError> {
        if branches.is_empty() {
            return Ok(Vec::new());
        }
        self.team.run(Part::Pages(disk, level, branches.clone())).await?;
        let source = self.team.pages();
        let pages = self.team.persist(|| maps::read(&source, branches.clone())).await?;
        for (_, page) in &pages {
            patches.lock().extend(maps::patch_refs(page)?);
        }
        Ok(pages)
    }

    /// Returns once the disk's patches are sealed.
    async fn patch(&self, disk: Disk, patches: Vec<PatchRef>) -> Result<(), LinkError> {
        if patches.is_empty() {
            return Ok(());
        }
        let (lists, source) = (PatchRef::lists(&patches), self.team.pages());
        if !lists.is_empty() {
            self.team.run(Part::Chunks(lists.clone())).await?;
        }
        let patches = self.team.persist(|| tree::unlist(&source, patches.clone())).await?;
        let ids = Vec::from_iter(patches.iter().map(|patch| patch.page));
        let sealed = self.team.persist(|| self.team.site.sealed(&ids, self.team.floor())).await?;
        let listed = (0..).zip(patches).zip(sealed);
        let unsealed = Vec::from_iter(listed.filter(|(_, sealed)| !sealed).map(|(patch, _)| patch));
        let task = async |patches: &[(u16, PatchRef)]| {
            let changes = patches.iter().map(|(_, patch)| u64::from(patch.changes));
            let bytes = changes.sum::<u64>() * BLOCK_BYTES as u64;
            self.left_bytes.fetch_add(bytes, Relaxed);
            let _slot = self.patch_tasks.acquire().await;
            let listed = patches.iter().map(|(number, patch)| (*number, patch.page)).collect();
            self.team.run(Part::Patches(disk, listed)).await.map(|_| self.pass(bytes))
        };
        try_join_all(Vec::from_iter(unsealed.chunks(TASK_PATCHES).map(task))).await?;
        if lists.is_empty() { Ok(()) } else { self.seal(&lists).await }
    }

    /// Returns once the leaves are sealed, by these tasks or by those of another branch.
    async fn complete(
        &self,
        disk: Planned,
        kind: Kind,
        leaves: Vec<Placed>,
    ) -> Result<(), LinkError> {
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
        self.share_out(
            disk,
            kind,
            kind == Kind::Dense,
            &own,
            self.team.crew.tuning.task_leaves_max,
        )
        .await?;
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
        disk: Planned,
        kind: Kind,
        waits_turn: bool,
        leaves: &'f [Placed],
        leaves_max: usize,
    ) -> BoxFuture<'f, Result<(), LinkError>> {
        let pools = self.pools.get().expect("set before any walk");
        // Each task is cut only when there is a slot for it, and so by the latest experience.
        let tasks = stream::unfold((leaves, None), move |(rest, mut turn)| async move {
            rest.first()?;
            if waits_turn && turn.is_none() {
                turn = Some(self.dense_turn.lock().await);
            }
            let (slot, lacking_share) = pools.admit(kind).await;
            let (task, rest) =
                cut(rest, leaves_max, self.team.crew.tuning.task_bytes as f64 / lacking_share);
            Some((Ok((slot, task)), (rest, turn)))
        });
        Box::pin(tasks.try_for_each_concurrent(None, move |(slot, leaves)| async move {
            let task = Leaves {
                disk,
                leaves: leaves.to_vec(),
                is_repeat: self.is_repeat,
                is_relief: false,
            };
            let done = self.team.run(Part::Leaves(task)).await?;
            drop(slot);
            match done {
                Done::Whole(lacking_bytes) => {
                    self.pass(data_bytes(leaves));
                    self.recent.get().inspect(|all| all.note(lacking_bytes, data_bytes(leaves)));
                    pools.note(kind, lacking_bytes, data_bytes(leaves));
                    Ok(())
                }
                Done::Each(_) => {
                    Err(LinkError::Malformed("a link node answered another task".into()))
                }
                // What follows leaves that lack much probably does too.
                Done::TooMuch(enough) => {
                    let (first, rest) = leaves.split_at(enough.clamp(1, leaves.len()));
                    let dense_max = (self.team.crew.tuning.task_bytes / SPAN_BYTES).max(1) as usize;
                    tokio::try_join!(
                        self.share_out(disk, kind, false, first, first.len()),
                        self.share_out(disk, Kind::Dense, kind == Kind::Sparse, rest, dense_max),
                    )
                    .map(drop)
                }
            }
        }))
    }

    async fn unsealed(&self, pages: Vec<Placed>) -> Result<Vec<Placed>, LinkError> {
        let unsealed = self
            .team
            .persist(|| maps::unsealed(&self.team.site, pages.clone(), self.team.floor()))
            .await?;
        self.pass(data_bytes(&pages) - data_bytes(&unsealed));
        Ok(unsealed)
    }

    async fn seal(&self, pages: &[Fingerprint]) -> Result<(), LinkError> {
        self.team.persist(|| self.team.site.seal(pages, self.team.floor())).await
    }

    pub fn pass(&self, bytes: u64) {
        _ = self.left_bytes.fetch_update(Relaxed, Relaxed, |left| Some(left.saturating_sub(bytes)));
    }
}

#[cfg(test)]
mod tests {
    use format::PageRef;

    use super::*;

    #[test]
    fn the_batches_that_have_outgrown_the_basis_go_first() {
        let page = Fingerprint::of_page(b"");
        let placed = |(at, blocks)| (at, PageRef { page, blocks });
        let disk = [(0, 9), (1, 2), (2, 9), (3, 5), (7, 4)].map(placed);
        let mut batches = Vec::from_iter(disk.chunks(1));
        most_grown_first(&mut batches, &[(0, 9), (1, 9), (2, 8), (3, 5)].map(placed));
        assert_eq!(Vec::from_iter(batches.iter().map(|batch| batch[0].0)), [7, 2, 0, 1, 3]);
    }

    #[test]
    fn only_a_long_run_that_the_basis_lacks_is_dense() {
        let page = Fingerprint::of_page(b"");
        let leaves = Vec::from_iter((0..100).map(|at| (at, PageRef { page, blocks: 1 })));
        let basis = HashMap::from_iter((0..10).chain(20..50).map(|at| (at, page)));
        assert_eq!(by_kind(&leaves, &basis), (leaves[50..].to_vec(), leaves[..50].to_vec()));
        assert_eq!(by_kind(&leaves[..3], &HashMap::new()), (leaves[..3].to_vec(), vec![]));
    }
}
