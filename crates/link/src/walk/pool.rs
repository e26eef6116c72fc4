//! Keeps tasks that fill the link and tasks that mostly compare from crowding each other out.
//!
//! A leaf that differs a little from its basis costs many calls and hardly any link bytes. Each kind
//! of task has slots of its own, so the link carries the one while processors work on the other.

use format::BLOCK_BYTES;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};

/// Data that lacks one part in this many is dense.
const DENSE_SHARE_MIN: u64 = 4;
/// Of each kind.
const TASKS_PER_NODE: usize = 16;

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
}

pub struct Pools([Pool; 2]);

impl Pools {
    pub fn new(nodes: usize) -> Pools {
        Pools([Kind::Dense, Kind::Sparse].map(|kind| Pool {
            slots: Semaphore::new(TASKS_PER_NODE * nodes),
            recent: Recent::expecting(kind),
        }))
    }

    /// Waits until a task may start, and says what share of its data it can expect to lack.
    pub async fn admit(&self, kind: Kind) -> (SemaphorePermit<'_>, f64) {
        let Pool { slots, recent } = &self.0[kind as usize];
        let slot = slots.acquire().await.expect("never closed");
        (slot, recent.lacking_share())
    }

    pub fn note(&self, kind: Kind, lacking_bytes: u64, data_bytes: u64) {
        // A sparse task that met dense data says nothing of the next.
        if kind == Kind::Dense || Kind::of(lacking_bytes, data_bytes) == Kind::Sparse {
            self.0[kind as usize].recent.note(lacking_bytes, data_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn comparing_never_keeps_dense_tasks_waiting() {
        let pools = Pools::new(1);
        let fill = |kind| Vec::from_iter(std::iter::from_fn(|| pools.admit(kind).now_or_never()));
        let (sparse, dense) = (fill(Kind::Sparse), fill(Kind::Dense));
        assert_eq!([sparse.len(), dense.len()], [TASKS_PER_NODE; 2]);
    }

    #[test]
    fn each_kind_is_sized_by_its_own_experience() {
        let pools = Pools::new(1);
        pools.note(Kind::Sparse, 16 << 20, 1 << 30);
        pools.note(Kind::Sparse, 128 << 20, 128 << 20);
        let mib = |kind| (64.0 / pools.admit(kind).now_or_never().unwrap().1).round();
        assert_eq!([Kind::Dense, Kind::Sparse].map(mib), [64.0, 4095.0]);
    }
}
