//! How far each segment has been flushed, kept outside the data folder.
//!
//! By this a node knows that it has come back with an old copy of a segment, even if every other copy
//! has gone back too. It is written before a flush is confirmed, and never synced. So after a power cut it
//! may say too little, and it never says too much.

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::{Buf, BufMut};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;

/// A slot is a segment, a position and their XXH3.
const SLOT_BYTES: usize = 24;

/// One that cannot be read or written says nothing, and stops no flush.
#[derive(Default)]
pub(super) struct Witness {
    file: Option<File>,
    slots: Mutex<Slots>,
}

#[derive(Default)]
struct Slots {
    /// By segment, its slot and its position.
    used: HashMap<u64, (usize, u64)>,
    free: BTreeSet<usize>,
}

impl Witness {
    /// Forgets the segments that are not `kept`.
    pub fn open(path: &Path, kept: impl Fn(u64) -> bool) -> Self {
        let (mut bytes, mut slots) = (Vec::new(), Slots::default());
        let file = File::options().read(true).write(true).create(true).truncate(false).open(path);
        let file = file.and_then(|mut file| file.read_to_end(&mut bytes).map(|_| file));
        let file = file.inspect_err(|error| {
            tracing::warn!(?path, %error, "an old copy of a journal could go unnoticed");
        });
        for (slot, stored) in bytes.chunks_exact(SLOT_BYTES).enumerate() {
            let mut words = stored;
            let (segment, position) = (words.get_u64_le(), words.get_u64_le());
            if encode(segment, position) == stored
                && kept(segment)
                && !slots.used.contains_key(&segment)
            {
                slots.used.insert(segment, (slot, position));
            } else {
                slots.free.insert(slot);
            }
        }
        Self { file: file.ok(), slots: slots.into() }
    }

    /// Call this once all before `position` is durable.
    pub fn note(&self, segment: u64, position: u64) {
        let Some(file) = &self.file else { return };
        let Slots { used, free } = &mut *self.slots.lock();
        let unused = used.len();
        let (slot, noted) =
            used.entry(segment).or_insert_with(|| (free.pop_first().unwrap_or(unused), 0));
        if position > *noted {
            *noted = position;
            _ = file.write_all_at(&encode(segment, position), (*slot * SLOT_BYTES) as u64);
        }
    }

    pub fn flushed_to(&self, segment: u64) -> u64 {
        self.slots.lock().used.get(&segment).map_or(0, |(_, position)| *position)
    }

    pub fn forget(&self, segment: u64) {
        let Slots { used, free } = &mut *self.slots.lock();
        free.extend(used.remove(&segment).map(|(slot, _)| slot));
    }
}

fn encode(segment: u64, position: u64) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(SLOT_BYTES);
    bytes.put_u64_le(segment);
    bytes.put_u64_le(position);
    bytes.put_u64_le(xxh3_64(&bytes));
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_are_used_again_and_outlast_the_process() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let witness = Witness::open(file.path(), |_| true);
        (1..=3).for_each(|segment| witness.note(segment, 10 * segment));
        witness.forget(1);
        witness.note(4, 40);
        witness.note(2, 5);
        let witness = Witness::open(file.path(), |segment| segment != 3);
        assert_eq!([1, 2, 3, 4].map(|segment| witness.flushed_to(segment)), [0, 20, 0, 40]);
        witness.note(5, 50);
        assert_eq!(file.path().metadata().unwrap().len(), 3 * SLOT_BYTES as u64);
    }
}
