//! Comparing two stores that are both being written to, without reading their indexes.
//!
//! A digest is the XOR of its entries' hashes, so entries can be taken out of it. If two digests are
//! equal once the same **suspects** are taken out of both, the stores differ in suspects alone. The
//! list of suspects is only a guess: a wrong one, or an old disk, leaves the digests unequal.

use std::collections::{HashMap, VecDeque};
use std::ops::RangeInclusive;

use format::Fingerprint;

use crate::ledger::Digest;
use crate::node::Node;
use crate::{Entry, Result, Store};

/// How many changes each folder remembers, at 48 bytes each.
pub const HISTORY_CHANGES: usize = 1 << 16;

/// With the entry's [`Digest::stamps`] before and after it, which is 0 for an absent chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Change {
    pub id: Fingerprint,
    pub old: u64,
    pub new: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    latest: VecDeque<Change>,
    /// All since the store was opened.
    count: u64,
}

impl History {
    pub fn note(&mut self, change: Change) {
        if change.old != change.new {
            if self.latest.len() == HISTORY_CHANGES {
                self.latest.pop_front();
            }
            self.latest.push_back(change);
            self.count += 1;
        }
    }

    /// None if some are forgotten.
    fn since(&self, count: u64) -> Option<Vec<Change>> {
        let first = self.latest.len().checked_sub((self.count - count) as usize)?;
        Some(self.latest.range(first..).copied().collect())
    }
}

/// The digests of some ranges, taken at one instant in each folder.
pub struct Moment {
    ranges: Vec<RangeInclusive<u64>>,
    pub digests: Vec<Digest>,
    /// Each folder's count of changes.
    counts: Vec<u64>,
}

/// What a store has of the suspects, and of the rest.
pub struct Remainder {
    /// For each suspect, as of the moment or later.
    pub entries: Vec<Option<Entry>>,
    /// For each range, the hash of its other entries at the moment, and after each change since.
    /// None if there were too many changes to tell.
    pub hashes: Option<Vec<Vec<u64>>>,
}

impl Moment {
    /// The range that has this chunk.
    pub fn position(&self, id: Fingerprint) -> Option<usize> {
        let at = self.ranges.partition_point(|range| *range.end() < id.prefix());
        self.ranges.get(at)?.contains(&id.prefix()).then_some(at)
    }

    /// `found` has each suspect's hash, as a look-up between the moment and the last of the `changes` saw it.
    fn hashes_without(
        &self,
        mut found: HashMap<Fingerprint, u64>,
        changes: &[Change],
    ) -> Vec<Vec<u64>> {
        for change in changes.iter().rev() {
            found.entry(change.id).and_modify(|hash| *hash = change.old);
        }
        let mut hashes = Vec::from_iter(self.digests.iter().map(|digest| vec![digest.stamps]));
        for (at, hash) in found.iter().filter_map(|(id, hash)| Some((self.position(*id)?, hash))) {
            hashes[at][0] ^= hash;
        }
        for change in changes.iter().filter(|change| !found.contains_key(&change.id)) {
            if let Some(hashes) = self.position(change.id).map(|at| &mut hashes[at]) {
                hashes.push(hashes[hashes.len() - 1] ^ change.old ^ change.new);
            }
        }
        hashes
    }
}

impl Store {
    /// The ranges ascend, and are aligned to the top [`crate::DIGEST_BITS`] bits. It reads no disk.
    pub fn moment(&self, ranges: Vec<RangeInclusive<u64>>) -> Moment {
        let (mut digests, mut counts) = (vec![Digest::default(); ranges.len()], Vec::new());
        for node in &self.disks.all {
            let ledger = node.ledger.lock();
            for (sum, range) in digests.iter_mut().zip(&ranges) {
                let (digest, ragged) = ledger.digest(range.clone());
                assert!(ragged.is_empty(), "a moment's ranges are aligned");
                *sum += digest;
            }
            counts.push(ledger.history.count);
        }
        Moment { ranges, digests, counts }
    }

    /// The chunks of about this many of the latest changes.
    pub fn lately_changed(&self, changes: usize) -> Vec<Fingerprint> {
        let of = |node: &Node| {
            let ledger = node.ledger.lock();
            let latest = ledger.history.latest.iter().rev();
            Vec::from_iter(latest.take(changes.div_ceil(self.disks.all.len())).map(|it| it.id))
        };
        self.disks.all.iter().flat_map(|node| of(node)).collect()
    }

    /// What it reports is durable.
    pub fn remainder(&self, moment: &Moment, suspects: &[Fingerprint]) -> Result<Remainder> {
        let (mut entries, mut found) = (Vec::new(), HashMap::new());
        for &id in suspects {
            let slot = self.disks.of(id.prefix()).index.get(id)?;
            entries.push(slot.map(|slot| slot.entry(id)));
            found.insert(id, slot.map_or(0, |slot| Digest::of(id, &slot).stamps));
        }
        let folders = self.disks.all.iter().zip(&moment.counts);
        let changes = folders.map(|(node, &count)| node.ledger.lock().history.since(count));
        let changes: Option<Vec<_>> = changes.collect();
        self.disks.all.iter().try_for_each(|node| node.log.sync())?;
        let hashes = changes.map(|changes| moment.hashes_without(found, &changes.concat()));
        Ok(Remainder { entries, hashes })
    }

    /// Cuts a range into equal slices, and sums up the durable entries of each. It reads them all.
    pub fn slice_digests(&self, range: RangeInclusive<u64>, slices: usize) -> Result<Vec<Digest>> {
        let width = (range.end() - range.start()) / slices as u64 + 1;
        let mut digests = vec![Digest::default(); slices];
        for node in &self.disks.all {
            node.index.scan(&range, |batch| {
                for (id, slot) in batch {
                    digests[((id.prefix() - range.start()) / width) as usize] +=
                        Digest::of(*id, slot);
                }
                Ok(())
            })?;
            node.log.sync()?;
        }
        Ok(digests)
    }
}

#[cfg(test)]
#[path = "history_model.rs"]
mod model;
