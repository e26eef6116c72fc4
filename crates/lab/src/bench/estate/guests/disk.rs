//! What lies where on a guest's disk: a shared base, and then the guest's own scattered writes.
//!
//! Writes are numbered from 1, and take the slots in turn. Each differs from whatever it replaces
//! in every block, so the disk always tells whether it was kept.

use std::ops::Range;
use std::sync::LazyLock;

use format::BLOCK_BYTES;
use serde::{Deserialize, Serialize};

use crate::synthetic::{Read, fill_anew, mix};

pub const DISK_BYTES: u64 = 16 << 30;
pub const BASES: u64 = 3;
/// The mean write.
pub const WRITE_BYTES: u64 = 16 << 10;
/// A slot lies at the start of a place of this size.
pub const PLACE_BYTES: u64 = 64 << 10;
const WRITE_BLOCKS: [u64; 8] = [1, 1, 1, 1, 2, 2, 8, 16];
/// A prime above the count of places, so that no two slots share one.
const SCATTER_PLACES: u64 = 2_654_435_761;
/// Reads of a recorded boot that fall in one region of this size stay neighbours.
const REGION_BYTES: u64 = 8 << 20;
/// A boot reads the guest's own files from this many slots, which its first boot fills.
const OWN_FILES: u64 = 100;

/// Two boots of one Debian VM, on successive nights.
static BOOTS: LazyLock<[Vec<Recorded>; 2]> = LazyLock::new(|| {
    [
        include_str!("../../../../../../bench/traces/web1-night1.csv"),
        include_str!("../../../../../../bench/traces/web1-night2.csv"),
    ]
    .map(|trace| trace.lines().filter_map(Recorded::parse).collect())
});

#[derive(Clone, Copy)]
enum Recorded {
    Read(Read),
    Write,
    Flush,
}

impl Recorded {
    fn parse(line: &str) -> Option<Self> {
        match line.split(',').nth(1)? {
            "W" => Some(Self::Write),
            "F" => Some(Self::Flush),
            _ => Read::parse_trace(line).ok()?.pop().map(Self::Read),
        }
    }
}

/// One request of a boot.
pub enum Request {
    ReadBase(Range<u64>),
    ReadSlot(u64),
    Write,
    Flush,
}

/// What all guests have in common.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Load {
    pub seed: u64,
    pub base_bytes: u64,
    pub slots: u64,
    /// `None` for whole boots.
    pub boot_requests: Option<usize>,
}

impl Load {
    /// A tenth of its reads are of the guest's own data, as in a real boot.
    pub fn boot(&self, night: usize) -> impl Iterator<Item = Request> + use<> {
        let Load { base_bytes, slots, boot_requests, .. } = *self;
        let recorded = BOOTS[night % BOOTS.len()].iter().take(boot_requests.unwrap_or(usize::MAX));
        recorded.map(move |request| match *request {
            Recorded::Write => Request::Write,
            Recorded::Flush => Request::Flush,
            Recorded::Read(Read { offset, .. }) if mix(&[offset]).is_multiple_of(10) => {
                Request::ReadSlot((1 + mix(&[offset, 1]) % OWN_FILES) % slots)
            }
            Recorded::Read(Read { offset, length }) => {
                let region = (mix(&[offset / REGION_BYTES]) >> 32) * BLOCK_BYTES as u64;
                let start = (region + offset % REGION_BYTES) % base_bytes;
                Request::ReadBase(start..base_bytes.min(start + length))
            }
        })
    }

    pub fn slot_bytes(&self, guest: u64, slot: u64) -> Range<u64> {
        let places = (DISK_BYTES - self.base_bytes) / PLACE_BYTES;
        let place = (mix(&[guest]) % places + slot * SCATTER_PLACES) % places;
        let blocks = WRITE_BLOCKS[mix(&[guest, slot]) as usize % WRITE_BLOCKS.len()];
        let start = self.base_bytes + place * PLACE_BYTES;
        start..start + blocks * BLOCK_BYTES as u64
    }

    /// The bytes of a write, which begin with its number. `life` parts it from a lost write of that number.
    pub fn write(&self, guest: u64, number: u64, life: u64) -> Vec<u8> {
        let slot = self.slot_bytes(guest, number % self.slots);
        let mut bytes = vec![0; (slot.end - slot.start) as usize];
        fill(&mut bytes, mix(&[self.seed, guest, number, life]));
        bytes[..8].copy_from_slice(&number.to_le_bytes());
        bytes
    }
}

pub fn base_image(load: &Load, base: u64) -> Vec<u8> {
    let mut bytes = vec![0; load.base_bytes as usize];
    for (file, piece) in (0..).zip(bytes.chunks_mut(PLACE_BYTES as usize)) {
        fill(piece, mix(&[load.seed, base, file]));
    }
    bytes
}

/// An eighth of all keys give bytes that do not compress.
fn fill(bytes: &mut [u8], key: u64) {
    fill_anew(bytes, key, !key.is_multiple_of(8));
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOAD: Load = Load { seed: 1, base_bytes: 8 << 20, slots: 4096, boot_requests: None };

    #[test]
    fn writes_have_the_stated_mix_and_never_overlap() {
        let writes = Vec::from_iter((1..=4096).map(|number| LOAD.write(7, number, 0)));
        let mean = writes.iter().map(Vec::len).sum::<usize>() as f64 / 4096.0;
        assert!((mean / WRITE_BYTES as f64 - 1.0).abs() < 0.05, "{mean}");
        let is_noise = |it: &&Vec<u8>| zstd::bulk::compress(it, 1).unwrap().len() >= it.len();
        assert!((450..575).contains(&writes.iter().filter(is_noise).count()));

        let mut slots = Vec::from_iter((0..4096).map(|slot| LOAD.slot_bytes(7, slot)));
        slots.sort_by_key(|slot| slot.start);
        assert!(slots.windows(2).all(|pair| pair[0].end <= pair[1].start));
        assert!(slots[0].start >= LOAD.base_bytes && slots[4095].end <= DISK_BYTES);
    }

    #[test]
    fn a_whole_boot_has_every_recorded_request() {
        assert_eq!(LOAD.boot(0).count(), 1763);
        assert_eq!(LOAD.boot(0).filter(|it| matches!(it, Request::Write)).count(), 110);
    }
}
