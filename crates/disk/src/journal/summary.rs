//! Where a flush log ends, and whose flushes it has.
//!
//! A damaged stretch of the [ring](super::ring) cannot say what it held. So each commit writes this
//! after the ring, and one sync covers both. It may then be ahead of what was confirmed, but never
//! behind. Where it is missing, torn or damaged, the ring speaks for itself. docs/formats.md has the layout.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::ring::{Cursor, PAGE_BYTES};

pub(super) const SUMMARY_BYTES: usize = 4 * PAGE_BYTES;
const HEAD_BYTES: usize = 32;
const END_BYTES: usize = 16;
/// Further segments sync their own files until a checkpoint has made room.
pub(super) const SEGMENTS_MAX: usize = (SUMMARY_BYTES - HEAD_BYTES) / END_BYTES;
const SEED: u64 = u64::from_le_bytes(*b"FSFLSUM1");

#[derive(Clone)]
pub(super) struct Summary {
    pub cursor: Cursor,
    /// For each segment with a record that is kept, the position after its last.
    pub ends: BTreeMap<u64, u64>,
}

impl Summary {
    /// Adds whole pages to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        let head = [0, self.cursor.next, self.cursor.kept_from, self.ends.len() as u64];
        let ends = self.ends.iter().flat_map(|(segment, end)| [*segment, *end]);
        head.into_iter().chain(ends).for_each(|word| out.put_u64_le(word));
        let (sum, rest) = out[start..].split_at_mut(8);
        sum.copy_from_slice(&xxh3_64_with_seed(rest, SEED).to_le_bytes());
        out.resize(start + (out.len() - start).next_multiple_of(PAGE_BYTES), 0);
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut head = bytes.get(..HEAD_BYTES)?;
        let [sum, next, kept_from, count] = std::array::from_fn(|_| head.get_u64_le());
        let bytes = bytes.get(..HEAD_BYTES + SEGMENTS_MAX.min(count as usize) * END_BYTES)?;
        (sum == xxh3_64_with_seed(&bytes[8..], SEED)).then_some(())?;
        let ends = bytes[HEAD_BYTES..].chunks(END_BYTES);
        let ends = ends.map(|mut it| (it.get_u64_le(), it.get_u64_le())).collect();
        Some(Self { cursor: Cursor { next, kept_from }, ends })
    }
}
