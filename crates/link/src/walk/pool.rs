//! Keeps tasks that fill the link and tasks that mostly compare from crowding each other out.
//!
//! A leaf that differs a little from its basis costs many calls and hardly any link bytes. Each kind
//! of task has slots of its own, so the link carries the one while processors work on the other.

use format::BLOCK_BYTES;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// A task is sized to lack about this much, going by the tasks before it.
const TASK_LACKING_BYTES: f64 = (64 << 20) as f64;
/// Data that lacks one part in this many is dense.
const DENSE_SHARE_MIN: u64 = 4;
/// Of each kind.
const SLOTS_PER_NODE: usize = 48;
const TASK_SLOTS: u32 = 2;
/// What a node has queued when the walk runs out is the copy's tail, which no other node can share.
const LONG_TASK_SLOTS: u32 = 3;
/// Comparing need only keep up with the link. While it does, it leaves the processors to that.
const YIELDING_TASK_SLOTS: u32 = 6;
/// Comparing is to be through well before the link is, or its last tasks would leave that idle.
const LEAD: f64 = 1.3;
/// Until this much has been compared, dense data may be about to turn up.
const SCOUTED_SHARE: f64 = 0.02;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Kind {
    Dense,
    Sparse,
}

impl Kind {
    pub fn of(lacking_bytes: u64, data_bytes: u64) -> Kind {
        if lacking_bytes * DENSE_SHARE_MIN > data_bytes { Kind::Dense } else { Kind::Sparse }
    }
}

/// Of the data in recent tasks: how much the site lacked, and how much there was.
pub struct Recent(Mutex<(f64, f64)>);

impl Recent {
    pub fn expecting(kind: Kind) -> Recent {
        Recent(Mutex::new((1.0, if kind == Kind::Dense { 1.0 } else { DENSE_SHARE_MIN as f64 })))
    }

    pub fn note(&self, lacking_bytes: u64, data_bytes: u64) {
        let mut recent = self.0.lock();
        // The block added keeps a run of held leaves from making the share zero.
        *recent = (
            recent.0 * 0.9 + (lacking_bytes + BLOCK_BYTES as u64) as f64,
            recent.1 * 0.9 + data_bytes as f64,
        );
    }

    pub fn lacking_share(&self) -> f64 {
        let (lacking, all) = *self.0.lock();
        lacking / all
    }
}

struct Pool {
    slots: Semaphore,
    recent: Recent,
    /// The data of finished tasks, and all that is known of.
    progress: Mutex<(u64, u64)>,
}

impl Pool {
    fn done_share(&self) -> f64 {
        let (done, all) = *self.progress.lock();
        (done + 1) as f64 / (all + 1) as f64
    }
}

pub struct Pools([Pool; 2]);

impl Pools {
    pub fn new(nodes: usize) -> Pools {
        Pools([Kind::Dense, Kind::Sparse].map(|kind| Pool {
            slots: Semaphore::new(SLOTS_PER_NODE * nodes),
            recent: Recent::expecting(kind),
            progress: Mutex::default(),
        }))
    }

    /// Announces data that is about to be cut into tasks.
    pub fn expect(&self, kind: Kind, data_bytes: u64) {
        self.0[kind as usize].progress.lock().1 += data_bytes;
    }

    /// Waits until a task may start on some of `data_bytes`, and says on about how many.
    pub async fn admit(&self, kind: Kind, data_bytes: u64) -> (SemaphorePermit<'_>, f64) {
        let ([dense, sparse], own) = (&self.0, &self.0[kind as usize]);
        let keeps_up =
            dense.done_share() * LEAD < sparse.done_share() || sparse.done_share() < SCOUTED_SHARE;
        let slots = match kind {
            Kind::Dense if data_bytes as f64 >= TASK_LACKING_BYTES => LONG_TASK_SLOTS,
            Kind::Sparse if keeps_up => YIELDING_TASK_SLOTS,
            Kind::Dense | Kind::Sparse => TASK_SLOTS,
        };
        let slots = own.slots.acquire_many(slots).await.expect("never closed");
        (slots, TASK_LACKING_BYTES / own.recent.lacking_share())
    }

    /// Of a task's `given_bytes` of data, it finished `data_bytes` and handed the rest back.
    pub fn note(&self, kind: Kind, given_bytes: u64, data_bytes: u64, lacking_bytes: u64) {
        let own = &self.0[kind as usize];
        own.progress.lock().0 += given_bytes;
        // A sparse task that met dense data says nothing of the next.
        if kind == Kind::Dense || Kind::of(lacking_bytes, data_bytes) == Kind::Sparse {
            own.recent.note(lacking_bytes, data_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn fill(pools: &Pools, kind: Kind) -> Vec<SemaphorePermit<'_>> {
        Vec::from_iter(std::iter::from_fn(|| Some(pools.admit(kind, 1 << 30).now_or_never()?.0)))
    }

    #[test]
    fn comparing_never_keeps_dense_tasks_waiting_and_hurries_only_when_it_is_behind() {
        let pools = Pools::new(1);
        let (sparse, dense) = (fill(&pools, Kind::Sparse), fill(&pools, Kind::Dense));
        assert_eq!((sparse.len(), dense.len()), (24, 16));
        drop(sparse);
        pools.expect(Kind::Dense, 10 << 30);
        pools.expect(Kind::Sparse, 100 << 30);
        assert_eq!(fill(&pools, Kind::Sparse).len(), 8);
        pools.note(Kind::Dense, 1 << 30, 1 << 30, 1 << 30);
        assert_eq!(fill(&pools, Kind::Sparse).len(), 8);
        pools.note(Kind::Sparse, 6 << 30, 6 << 30, 0);
        assert_eq!(fill(&pools, Kind::Sparse).len(), 24);
        pools.note(Kind::Sparse, 6 << 30, 6 << 30, 0);
        assert_eq!(fill(&pools, Kind::Sparse).len(), 24);
        pools.note(Kind::Sparse, 2 << 30, 2 << 30, 0);
        assert_eq!(fill(&pools, Kind::Sparse).len(), 8);
    }

    #[test]
    fn each_kind_is_sized_by_its_own_experience() {
        let pools = Pools::new(1);
        pools.note(Kind::Sparse, 1 << 30, 1 << 30, 16 << 20);
        pools.note(Kind::Sparse, 1 << 30, 128 << 20, 128 << 20);
        let mib = |kind| (pools.admit(kind, 0).now_or_never().unwrap().1 / 1048576.0).round();
        assert_eq!([Kind::Dense, Kind::Sparse].map(mib), [64.0, 4095.0]);
    }
}
