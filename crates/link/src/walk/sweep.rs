//! Walks maps from the top, stops at seals, and seals from the bottom.
//!
//! The walk reads only branches, about 10 KiB for each GiB of disk, and link nodes do the rest. It
//! keeps no state but the seals, so resuming is walking again.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use format::{BLOCK_BYTES, Fingerprint, PatchRef, Root};
use futures::future::BoxFuture;
use futures::{TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_util::sync::CancellationToken;
use tree::ChunkSource;

use super::families::{self, Family};
use super::pool::{Kind, Pools, Recent};
use super::role::{Role, Trail};
use super::team::Team;
use crate::calls::Part;
use crate::client::LinkSource;
use crate::maps::{self, Pages, Placed};
use crate::wire::Disk;
use crate::{Class, LinkError};

/// A link node hands back the rest of a task that turns out to lack more than this.
const TASK_LACKING_BYTES_MAX: u64 = 128 << 20;
/// A link node holds a task's leaves in memory, and those of their basis.
const TASK_LEAVES_MAX: usize = 256;
/// Fewer new leaves than this stay with their neighbours, to be coded in the same stream.
const DENSE_LEAVES_MIN: usize = 32;
/// Bounds the walk's memory: it holds the children of this many lowest branches.
const BRANCHES_MAX: usize = 2048;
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

/// The disk that some leaves belong to.
#[derive(Clone, Copy)]
struct Work {
    disk: Disk,
    /// Whether its basis is an elder.
    follows: bool,
}

fn data_bytes(pages: &[Placed]) -> u64 {
    pages.iter().map(|(_, page)| page.blocks * BLOCK_BYTES as u64).sum()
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
    pub fn new(team: &'a Team, logical_bytes: u64) -> Self {
        Sweep {
            team,
            left_bytes: AtomicU64::new(logical_bytes),
            recent: OnceLock::new(),
            pools: OnceLock::new(),
            dense_turn: Default::default(),
            branches: Semaphore::new(BRANCHES_MAX),
            patch_tasks: Semaphore::new(0),
            basis_pages: Pages::new(team.site.clone()),
            seen: Mutex::default(),
            upper: Mutex::default(),
            taken: Mutex::default(),
        }
    }

    pub fn lacking_share(&self) -> f64 {
        self.recent.get().map_or(1.0, Recent::lacking_share)
    }

    pub async fn run(&self, disks: &[Disk]) -> Result<(), LinkError> {
        self.left_bytes.store(disks.iter().map(|disk| disk.root.data_bytes()).sum(), Relaxed);
        let has_basis = disks.iter().any(|disk| disk.basis.is_some());
        _ = self.recent.set(Recent::expecting(if has_basis { Kind::Sparse } else { Kind::Dense }));
        let nodes = self.team.size().await?;
        _ = self.pools.set(Pools::new(nodes));
        self.patch_tasks.add_permits(PATCH_TASKS_PER_NODE * nodes);
        let (groups, others) = families::by_size(disks);
        tokio::try_join!(
            try_join_all(Vec::from_iter(groups.iter().map(|roots| self.walk_alike(roots)))),
            try_join_all(Vec::from_iter(
                others.into_iter().map(|disk| self.walk(disk, Role::Alone))
            )),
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
        let first_trail = &Trail::default();
        let lead = async |root, trail: &Trail| {
            self.walk(Disk { root, basis: None }, Role::Elder(trail)).await
        };
        let family = |Family { elder, younger }| async move {
            let (own_trail, is_first) = (&Trail::default(), elder == roots[0]);
            let trail = if is_first { first_trail } else { own_trail };
            let leading = async { if is_first { Ok(()) } else { lead(elder, trail).await } };
            let follow = |root| self.walk(Disk { root, basis: Some(elder) }, Role::Younger(trail));
            tokio::try_join!(leading, try_join_all(Vec::from_iter(younger.into_iter().map(follow))))
        };
        let rest = async {
            let families = families::find(&self.source(Class::Bulk), roots).await;
            try_join_all(Vec::from_iter(families.into_iter().map(family))).await
        };
        tokio::try_join!(lead(roots[0], first_trail), rest).map(drop)
    }

    /// Seals the disk's leaves and lowest branches, apart from those that another disk's walk has
    /// taken on.
    async fn walk(&self, disk: Disk, role: Role<'_>) -> Result<(), LinkError> {
        role.begin().await;
        let (mut levels, patches) = self.descend(disk).await?;
        let (lowest, mut pages) = levels.pop().expect("the top is a level");
        for (level, pages) in levels {
            self.upper.lock().entry(level).or_default().extend(maps::ids(&pages));
        }
        let repeats: Vec<_> =
            pages.extract_if(.., |(_, page)| !self.seen.lock().insert(page.page)).collect();
        self.pass(data_bytes(&repeats));
        let size = match role {
            Role::Alone => BRANCHES_PER_BATCH,
            _ => pages.len().div_ceil(FAMILY_BATCHES).clamp(1, BRANCHES_PER_BATCH),
        };
        let batches = Vec::from_iter(pages.chunks(size));
        // Disks take turns at the room.
        let door = &tokio::sync::Mutex::new(());
        let batches = batches.iter().zip(role.plan(&batches)).map(|(batch, sealed)| async move {
            role.follow(batch).await;
            let turn = door.lock().await;
            let _room = self.branches.acquire_many(batch.len().max(BATCH_WEIGHT_MIN) as u32).await;
            drop(turn);
            let work = Work { disk, follows: matches!(role, Role::Younger(_)) };
            self.batch(work, lowest, batch).await.map(|()| sealed.cancel())
        });
        tokio::try_join!(try_join_all(Vec::from_iter(batches)), self.patch(disk, patches)).map(drop)
    }

    fn source(&self, class: Class) -> LinkSource {
        LinkSource::new(self.team.crew.clone(), self.team.order.transfer.clone(), class)
    }

    /// The unsealed pages of each level, from the top down to the branches just above the leaves.
    /// With them come the top's patches, if it had to be read.
    async fn descend(
        &self,
        disk: Disk,
    ) -> Result<(Vec<(u8, Vec<Placed>)>, Vec<PatchRef>), LinkError> {
        let mut patches = Vec::new();
        let mut levels =
            vec![(disk.root.level(), Vec::from_iter(disk.root.top.map(|top| (0, top))))];
        while let Some((level @ 2.., pages)) = levels.last() {
            let (below, listed) = self.children(disk, *level, pages).await?;
            patches.extend(listed);
            levels.push((level - 1, self.unsealed(below).await?));
        }
        Ok((levels, patches))
    }

    /// The link nodes look the leaves up, so this node's calls do not grow with their number.
    async fn batch(&self, work: Work, level: u8, pages: &[Placed]) -> Result<(), LinkError> {
        let disk = work.disk;
        if level == 0 {
            return self.complete(work, Kind::Sparse, pages.to_vec()).await;
        }
        let (below, vouched) =
            tokio::join!(self.children(disk, level, pages), self.vouched_for(disk, pages));
        let (leaves, patches) = below?;
        let (held, leaves): (Vec<_>, _) = leaves
            .into_iter()
            .partition(|(position, leaf)| vouched.get(position) == Some(&leaf.page));
        self.pass(data_bytes(&held));
        let (dense, sparse) = by_kind(&leaves, &vouched);
        drop((held, leaves, vouched));
        tokio::try_join!(
            self.complete(work, Kind::Dense, dense),
            self.complete(work, Kind::Sparse, sparse),
            self.patch(disk, patches),
        )?;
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

    /// Makes the branches durable here. Returns their children, and the patches of one that is a top.
    async fn children(
        &self,
        disk: Disk,
        level: u8,
        branches: &[Placed],
    ) -> Result<(Vec<Placed>, Vec<PatchRef>), LinkError> {
        let (mut children, mut patches) = (Vec::new(), Vec::new());
        if !branches.is_empty() {
            self.team.run(Part::Pages(disk, level, branches.to_vec())).await?;
            let (source, ids) = (self.source(Class::Demand), maps::ids(branches));
            let pages = self.team.persist(|| source.get(&ids)).await?;
            for (page, (position, _)) in pages.iter().zip(branches) {
                children.extend(maps::children(page, level, *position)?);
                patches.extend(maps::patch_refs(page)?);
            }
        }
        Ok((children, patches))
    }

    /// Returns once the disk's patches are sealed.
    async fn patch(&self, disk: Disk, patches: Vec<PatchRef>) -> Result<(), LinkError> {
        if patches.is_empty() {
            return Ok(());
        }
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
        try_join_all(Vec::from_iter(unsealed.chunks(TASK_PATCHES).map(task))).await.map(drop)
    }

    /// Returns once the leaves are sealed, by these tasks or by those of another branch.
    async fn complete(&self, work: Work, kind: Kind, leaves: Vec<Placed>) -> Result<(), LinkError> {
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
        self.share_out(work, kind, kind == Kind::Dense, &own, TASK_LEAVES_MAX).await?;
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
        work: Work,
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
            let (slot, bytes) = pools.admit(kind).await;
            let (task, rest) = cut(rest, leaves_max, bytes);
            Some((Ok((slot, task)), (rest, turn)))
        });
        Box::pin(tasks.try_for_each_concurrent(None, move |(slot, leaves)| async move {
            let Work { disk, follows } = work;
            let done = self.team.complete(disk, leaves, TASK_LACKING_BYTES_MAX, follows).await?;
            let (sealed, rest) = leaves.split_at(done.leaves.min(leaves.len()));
            self.pass(data_bytes(sealed));
            self.recent.get().inspect(|all| all.note(done.lacking_bytes, data_bytes(sealed)));
            pools.note(kind, done.lacking_bytes, data_bytes(sealed));
            drop(slot);
            // What follows leaves that lacked much probably does too.
            let (waits_turn, leaves_max) = (kind == Kind::Sparse, (sealed.len() / 2).max(1));
            self.share_out(work, Kind::Dense, waits_turn, rest, leaves_max).await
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

#[cfg(test)]
mod tests {
    use format::PageRef;

    use super::*;

    #[test]
    fn only_a_long_run_that_the_basis_lacks_is_dense() {
        let page = Fingerprint::of_page(b"");
        let leaves = Vec::from_iter((0..100).map(|at| (at, PageRef { page, blocks: 1 })));
        let basis = HashMap::from_iter((0..10).chain(20..50).map(|at| (at, page)));
        assert_eq!(by_kind(&leaves, &basis), (leaves[50..].to_vec(), leaves[..50].to_vec()));
        assert_eq!(by_kind(&leaves[..3], &HashMap::new()), (leaves[..3].to_vec(), vec![]));
    }
}
