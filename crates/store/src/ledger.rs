//! Running totals over the index. They are saved with each checkpoint, so a restart never scans it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{AddAssign, RangeInclusive};

use format::Fingerprint;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::edit::Slot;
use crate::history::{Change, History};
use crate::pack::{Gap, PackName, Position};

/// Digests are kept for each value of this many top bits of the prefix.
pub const DIGEST_BITS: u32 = 14;
const BUCKET_SHIFT: u32 = 64 - DIGEST_BITS;

/// A summary of a range. Nodes that hold the same entries have equal `ids` and `stamps`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub chunks: u64,
    /// Packed bytes with their record headers.
    pub bytes: u64,
    /// Covers the fingerprints alone.
    pub ids: u64,
    /// Covers the fingerprints with their stamps and seals.
    pub stamps: u64,
}

impl Digest {
    pub(crate) fn of(id: Fingerprint, slot: &Slot) -> Self {
        let ids = xxh3_64_with_seed(id.as_bytes(), 0);
        let seal = slot.seal.map_or(0, |seal| u128::from(seal) + 1);
        let stamps = xxh3_64_with_seed(&(seal << 64 | u128::from(slot.stamp)).to_le_bytes(), ids);
        Self { chunks: 1, bytes: slot.place.bytes.into(), ids, stamps }
    }

    fn negated(self) -> Self {
        Self { chunks: self.chunks.wrapping_neg(), bytes: self.bytes.wrapping_neg(), ..self }
    }
}

impl AddAssign for Digest {
    fn add_assign(&mut self, other: Self) {
        self.chunks = self.chunks.wrapping_add(other.chunks);
        self.bytes = self.bytes.wrapping_add(other.bytes);
        self.ids ^= other.ids;
        self.stamps ^= other.stamps;
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct PackUse {
    pub live_bytes: u32,
    /// A file shorter than this may have lost chunks.
    pub end: u32,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Ledger {
    /// The last checkpoint holds the effect of every record before this.
    pub replay_from: Position,
    /// Nonzero while the index is being rebuilt: the least stamp that a replayed chunk gets.
    pub rebuild_stamp: u64,
    pub highest_stamp: u64,
    pub seals_expired_below: u64,
    pub swept_below: u64,
    pub swept_cycles: Vec<u64>,
    pub total: Digest,
    /// Only packs that hold a live chunk.
    pub packs: BTreeMap<u32, PackUse>,
    buckets: BTreeMap<u16, Digest>,
    /// The [gaps](crate::gaps) as of the last checkpoint. They are stored after the rest, where releases
    /// up to 0.9.0 stored nothing.
    #[serde(skip)]
    pub gaps: BTreeSet<Gap>,
    /// The packs that the last checkpoint accounts for, with their lengths. They are stored after the gaps, where releases
    /// up to 0.10.0 stored nothing.
    #[serde(skip)]
    pub listed: Option<BTreeMap<PackName, u32>>,
    /// Index entries and log bytes written since the last checkpoint.
    #[serde(skip)]
    pub unsaved: (u64, u64),
    #[serde(skip)]
    pub history: History,
}

impl Ledger {
    pub fn account(&mut self, id: Fingerprint, old: Option<Slot>, new: Option<Slot>) {
        let [before, mut change] =
            [old, new].map(|slot| slot.map(|slot| Digest::of(id, &slot)).unwrap_or_default());
        self.history.note(Change { id, old: before.stamps, new: change.stamps });
        change += before.negated();
        if let Some(slot) = new {
            self.highest_stamp = self.highest_stamp.max(slot.stamp);
            let pack = self.packs.entry(slot.place.pack).or_default();
            pack.live_bytes += slot.place.bytes;
            pack.end = pack.end.max(slot.place.offset + slot.place.bytes);
        }
        if let Some(slot) = old {
            let pack =
                self.packs.get_mut(&slot.place.pack).expect("a live chunk's pack is counted");
            pack.live_bytes -= slot.place.bytes;
            if pack.live_bytes == 0 {
                self.packs.remove(&slot.place.pack);
            }
        }
        self.total += change;
        *self.buckets.entry((id.prefix() >> BUCKET_SHIFT) as u16).or_default() += change;
    }

    pub fn live_bytes(&self, pack: u32) -> u32 {
        self.packs.get(&pack).map_or(0, |pack| pack.live_bytes)
    }

    /// Sums the buckets that lie wholly in `range`, and returns the ragged ends that are left.
    pub fn digest(&self, range: RangeInclusive<u64>) -> (Digest, Vec<RangeInclusive<u64>>) {
        let (mut sum, mut ragged) = (Digest::default(), Vec::new());
        if range.is_empty() {
            return (sum, ragged);
        }
        let (start, end) = range.into_inner();
        let touched = (start >> BUCKET_SHIFT) as u16..=(end >> BUCKET_SHIFT) as u16;
        for (&bucket, &digest) in self.buckets.range(touched) {
            let first = u64::from(bucket) << BUCKET_SHIFT;
            let last = first | (u64::MAX >> DIGEST_BITS);
            match start <= first && last <= end {
                true => sum += digest,
                false => ragged.push(start.max(first)..=end.min(last)),
            }
        }
        (sum, ragged)
    }

    /// Forgets emptied buckets, which would otherwise be saved for ever.
    pub fn tidy(&mut self) {
        self.buckets.retain(|_, digest| digest.chunks > 0);
    }
}
