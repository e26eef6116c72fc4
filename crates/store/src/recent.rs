//! The index's changes since its last checkpoint, in hash tables.
//!
//! A new chunk is looked up several times within seconds of its write, and each search of the LSM
//! tree's own skip list costs a few dozen cache misses.

use std::collections::HashMap;
use std::ops::RangeBounds;

use format::Fingerprint;
use parking_lot::Mutex;

use crate::edit::Slot;
use crate::pack::Position;

/// A fingerprint and its slot, which is `None` for a deletion.
pub type Change = (Fingerprint, Option<Slot>);

/// An entry, which is durable once the log is synced as far as `written`.
#[derive(Clone, Copy)]
pub struct Latest {
    pub slot: Option<Slot>,
    pub written: Position,
}

#[derive(Default)]
struct Shard {
    /// Set aside for the checkpoint that is being made.
    frozen: HashMap<Fingerprint, Latest>,
    newer: HashMap<Fingerprint, Latest>,
}

/// One shard for each value of a fingerprint's first byte, so that a range can be listed in order.
pub struct Recent(Vec<Mutex<Shard>>);

impl Default for Recent {
    fn default() -> Self {
        Self((0..=u8::MAX).map(|_| Mutex::default()).collect())
    }
}

impl Recent {
    fn shard(&self, first_byte: u8) -> parking_lot::MutexGuard<'_, Shard> {
        self.0[usize::from(first_byte)].lock()
    }

    pub fn get(&self, id: Fingerprint) -> Option<Latest> {
        let shard = self.shard(id.as_bytes()[0]);
        shard.newer.get(&id).or_else(|| shard.frozen.get(&id)).copied()
    }

    pub fn set(&self, id: Fingerprint, latest: Latest) {
        self.shard(id.as_bytes()[0]).newer.insert(id, latest);
    }

    /// The changes in one shard that lie within `keys`, in order.
    pub fn list(&self, first_byte: u8, keys: &impl RangeBounds<[u8; 32]>) -> Vec<Change> {
        let shard = self.shard(first_byte);
        let frozen = shard.frozen.iter().filter(|(id, _)| !shard.newer.contains_key(id));
        let within = frozen.chain(&shard.newer).filter(|(id, _)| keys.contains(id.as_bytes()));
        let changes = within.map(|(id, latest)| (*id, latest.slot)).collect();
        drop(shard);
        sorted(changes)
    }

    pub fn freeze(&self) {
        for shard in &self.0 {
            let Shard { frozen, newer } = &mut *shard.lock();
            match frozen.is_empty() {
                true => *frozen = std::mem::take(newer),
                false => frozen.extend(std::mem::take(newer)),
            }
        }
    }

    /// The frozen changes, in order. Not to be read at the same time as `freeze` is called.
    pub fn frozen(&self) -> impl Iterator<Item = Change> {
        self.0.iter().flat_map(|shard| {
            let changes =
                shard.lock().frozen.iter().map(|(id, latest)| (*id, latest.slot)).collect();
            sorted(changes)
        })
    }

    /// Only once they are saved, so that a reader who misses a change here finds it there.
    pub fn forget_frozen(&self) {
        self.0.iter().for_each(|shard| shard.lock().frozen = HashMap::new());
    }
}

fn sorted(mut changes: Vec<Change>) -> Vec<Change> {
    changes.sort_unstable_by_key(|(id, _)| (id.prefix(), *id));
    changes
}
