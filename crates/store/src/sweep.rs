//! Deleting what no cycle has marked and no writer has raised.

use std::ops::{AddAssign, RangeInclusive};

use format::Fingerprint;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::edit::Edit;
use crate::marks::{Cursor, MarkFile};
use crate::node::Node;
use crate::{Entry, Result, Store};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freed {
    pub chunks: u64,
    pub bytes: u64,
}

impl AddAssign for Freed {
    fn add_assign(&mut self, other: Self) {
        self.chunks += other.chunks;
        self.bytes += other.bytes;
    }
}

impl std::iter::Sum for Freed {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut sum = Self::default();
        parts.for_each(|part| sum += part);
        sum
    }
}

impl Store {
    /// Deletes those of the chunks whose stamps are still no higher than these.
    pub fn drop_entries(&self, entries: &[Entry]) -> Result<()> {
        let drop_own = |node: &Node, own: &[Entry]| {
            let edits = own.iter().map(|entry| Edit::DropBelow(entry.id, entry.stamp + 1));
            node.making_room(|| node.commit(edits.clone()).map(drop))?;
            node.wake.signal();
            Ok(vec![(); own.len()])
        };
        self.disks.spread(entries, |entry| entry.id.prefix(), drop_own).map(drop)
    }
}

/// The marks of some cycles, and the ascending ranges for which all of them are complete.
#[derive(Default)]
struct Evidence {
    files: Vec<MarkFile>,
    ranges: Vec<RangeInclusive<u64>>,
}

impl Node {
    fn evidence(&self, cycles: &[u64]) -> Result<Evidence> {
        let files = cycles.iter().map(|&cycle| MarkFile::open(&self.dir, cycle));
        let Some(files) = files.collect::<Result<Option<Vec<_>>>>()? else {
            return Ok(Evidence::default());
        };
        let ranges = files.iter().map(|file| file.ranges.clone()).reduce(intersection);
        let ranges = ranges.into_iter().flatten().sorted_by_key(|range| *range.start()).collect();
        Ok(Evidence { files, ranges })
    }

    pub fn sweep(&self, below: u64, cycles: &[u64], goes_on: impl Fn() -> bool) -> Result<Freed> {
        self.adjust_ballast();
        let Evidence { files, ranges } = self.evidence(cycles)?;
        let mut freed = Freed::default();
        if ranges.is_empty() {
            return Ok(freed);
        }
        {
            // Set first, so that repair does not bring back what is about to go.
            let mut ledger = self.ledger.lock();
            (ledger.swept_below, ledger.swept_cycles) = (below, cycles.into());
        }
        // Held throughout, or the upkeep thread would move chunks that are about to be deleted.
        let _alone = self.compacting.lock();
        let mut cursors = files.iter().map(|file| Cursor::new(file.run.keys())).collect_vec();
        let mut scanned = None;
        for range in ranges {
            assert!(
                scanned.replace(*range.end()) < Some(*range.start()),
                "cursors only go forward"
            );
            freed += self.delete_where(&range, below, |id| {
                for cursor in &mut cursors {
                    if cursor.seek(id.prefix(), drop)? {
                        return Ok(false);
                    }
                }
                Ok(goes_on())
            })?;
        }
        self.compact_packs(true)?;
        let live_entries = self.ledger.lock().total.chunks;
        self.index.shrink(live_entries)?;
        self.adjust_ballast();
        Ok(freed)
    }

    /// Deletes the chunks of a range that are stamped under `below` and that `condemned` picks.
    pub fn delete_where(
        &self,
        range: &RangeInclusive<u64>,
        below: u64,
        mut condemned: impl FnMut(Fingerprint) -> Result<bool>,
    ) -> Result<Freed> {
        let mut freed = Freed::default();
        self.index.scan(range, |batch| {
            let mut chosen = Vec::new();
            for &(id, slot) in batch {
                if slot.stamp < below && condemned(id)? {
                    chosen.push((id, slot.place.bytes));
                }
            }
            let mut stayed = Vec::new();
            self.making_room(|| {
                self.write(chosen.iter().map(|&(id, _)| Edit::DropBelow(id, below)))
                    .map(|present| stayed = present)
            })?;
            for ((_, bytes), _) in chosen.into_iter().zip(stayed).filter(|(_, stayed)| !stayed) {
                freed += Freed { chunks: 1, bytes: bytes.into() };
            }
            Ok(())
        })?;
        self.log.sync()?;
        Ok(freed)
    }

    pub fn doomed(&self, entries: &[Entry]) -> Result<Vec<bool>> {
        let (below, cycles) = {
            let ledger = self.ledger.lock();
            (ledger.swept_below, ledger.swept_cycles.clone())
        };
        // Damaged marks must not stop repair: with no evidence, nothing is doomed.
        let Evidence { files, ranges } = self.evidence(&cycles).unwrap_or_default();
        let doomed = entries.iter().map(|entry| {
            let prefix = entry.id.prefix();
            entry.stamp < below
                && ranges.iter().any(|range| range.contains(&prefix))
                && files.iter().all(|file| file.run.contains(&prefix.to_be_bytes()) == Ok(false))
        });
        Ok(doomed.collect())
    }
}

fn intersection(
    a: Vec<RangeInclusive<u64>>,
    b: Vec<RangeInclusive<u64>>,
) -> Vec<RangeInclusive<u64>> {
    let overlaps = a
        .iter()
        .cartesian_product(&b)
        .map(|(a, b)| *a.start().max(b.start())..=*a.end().min(b.end()));
    overlaps.filter(|range| !range.is_empty()).collect()
}
