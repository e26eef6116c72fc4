//! Where on its disks a guest read or wrote each 4 KiB block, by content.
//!
//! Much of a guest's memory is its page cache. The table takes a 256th of the guest's memory, forgets
//! at random once full, and is only a hint: the destination checks what it finds at the place.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use serde::{Deserialize, Serialize};

use crate::{PAGE_BYTES, key};

/// One cache line.
const WAYS: usize = 8;
const SLOTS_PER_PAGE: u64 = 2;
/// 1 GiB, which is enough for a guest of 256 GiB.
const BUCKETS_MAX: u64 = 1 << 24;
/// A slot is a tag, a disk and a block. A tag is never zero, so zero is a free slot.
const BLOCK_BITS: u32 = 34;
const PLACE_BITS: u32 = BLOCK_BITS + 5;

/// A block of one of a VM's disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub disk: u8,
    pub block: u64,
}

pub struct Served {
    buckets: u64,
    /// Made at its first use, since a VM may ask for memory that no QEMU will give it.
    table: OnceLock<Box<[[AtomicU64; WAYS]]>>,
}

impl Served {
    pub fn new(memory_bytes: u64) -> Self {
        let buckets = (memory_bytes / PAGE_BYTES as u64 * SLOTS_PER_PAGE).div_ceil(WAYS as u64);
        Self { buckets: buckets.clamp(1, BUCKETS_MAX), table: OnceLock::new() }
    }

    /// Notes the whole blocks among these bytes of a disk.
    pub fn note(&self, disk: u8, offset: u64, bytes: &[u8]) {
        let first = offset.div_ceil(PAGE_BYTES as u64);
        let aligned =
            bytes.get((first * PAGE_BYTES as u64 - offset) as usize..).unwrap_or_default();
        for (block, page) in (first..).zip(aligned.chunks_exact(PAGE_BYTES)) {
            self.insert(key(page), Place { disk, block });
        }
    }

    pub fn insert(&self, key: u64, Place { disk, block }: Place) {
        let place = u64::from(disk) << BLOCK_BITS | block;
        if block >> BLOCK_BITS != 0 || place >> PLACE_BITS != 0 {
            return;
        }
        let (bucket, tag) = self.bucket(key);
        let is_usable = |slot: &&AtomicU64| [0, tag].contains(&(slot.load(Relaxed) >> PLACE_BITS));
        let slot = bucket.iter().find(is_usable).unwrap_or(&bucket[tag as usize / 2 % WAYS]);
        slot.store(tag << PLACE_BITS | place, Relaxed);
    }

    pub(crate) fn find(&self, key: u64) -> Option<Place> {
        let (bucket, tag) = self.bucket(key);
        let mut slots = bucket.iter().map(|slot| slot.load(Relaxed));
        let place = slots.find(|slot| slot >> PLACE_BITS == tag)? % (1 << PLACE_BITS);
        Some(Place { disk: (place >> BLOCK_BITS) as u8, block: place % (1 << BLOCK_BITS) })
    }

    fn bucket(&self, key: u64) -> (&[AtomicU64; WAYS], u64) {
        let table =
            self.table.get_or_init(|| (0..self.buckets).map(|_| Default::default()).collect());
        (&table[(key % self.buckets) as usize], key >> PLACE_BITS | 1)
    }
}
