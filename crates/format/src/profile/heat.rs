//! How often a running guest has lately used each part of its disk.
//!
//! The disk is divided into equal **cells**, each with a count. Counts are halved by use and not by
//! the clock, so a guest that idles through the night keeps the day's record.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A usual chunk. Larger disks have larger cells, so that counting takes at most a byte for each of these.
const CELL_SHIFT_MIN: u8 = 15;
const CELLS_MAX: usize = 1 << 19;
/// Counts are halved after this many uses for each cell. One pass over the disk then barely shows.
const USES_PER_HALVING: usize = 4;
/// The record is made afresh once one part in this many of the counts is new.
const NEW_SHARE: usize = 8;
/// At most one part in this many of a disk's data is hot. Putting more first would gain little.
const HOT_SHARE: u64 = 3;

/// Each cell's **level**: the number of bits in its count.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heat {
    cell_shift: u8,
    /// Two cells to a byte, the earlier in the low half. Cells past the end are cold.
    levels: Vec<u8>,
}

impl Heat {
    pub(super) const ENCODED_BYTES_MAX: u64 = CELLS_MAX as u64 / 2 + 8;

    pub fn is_empty(&self) -> bool {
        self.levels.is_empty()
    }

    pub(super) fn is_sound(&self) -> bool {
        self.levels.len() <= CELLS_MAX / 2 && self.cell_shift < 44
    }

    /// The levels that are hot in a disk with this much data, hottest first, each with its size.
    pub fn hot_levels(&self, data_bytes: u64) -> Vec<(u8, u64)> {
        let mut bytes = data_bytes / HOT_SHARE;
        let mut sizes = [0; 16];
        self.cells().for_each(|level| sizes[usize::from(level)] += 1 << self.cell_shift);
        let used = (1..16).zip(&sizes[1..]).rev().filter(|(_, size)| **size > 0);
        let fit = used.map_while(|(level, size)| {
            bytes = bytes.checked_sub(*size)?;
            Some((level, *size))
        });
        fit.collect()
    }

    pub fn level_at(&self, offset: u64) -> u8 {
        let cell = (offset >> self.cell_shift) as usize;
        self.levels.get(cell / 2).map_or(0, |pair| pair >> (cell % 2 * 4) & 15)
    }

    /// The cells of one level, in order of offset.
    pub fn cells_at(&self, level: u8) -> impl Iterator<Item = Range<u64>> + '_ {
        let cells = (0..).zip(self.cells()).filter(move |(_, its)| *its == level);
        cells.map(|(cell, _)| cell << self.cell_shift..(cell + 1) << self.cell_shift)
    }

    fn cells(&self) -> impl Iterator<Item = u8> + '_ {
        self.levels.iter().flat_map(|pair| [pair & 15, pair >> 4])
    }
}

/// Counts a guest's reads and writes.
#[derive(Debug)]
pub struct Counter {
    counts: Vec<u8>,
    cell_shift: u8,
    /// Small requests that run through a cell count once.
    last_cell: Option<usize>,
    uses_since_halving: usize,
    heat: Heat,
    /// The sum of the counts when `heat` was made, and the uses since.
    uses_in_heat: usize,
    uses_since_heat: usize,
}

impl Counter {
    /// Goes on from `earlier`, unless the disk has since outgrown its cells.
    pub fn new(disk_bytes: u64, earlier: &Heat) -> Self {
        let cell_bytes = disk_bytes.div_ceil(CELLS_MAX as u64).next_power_of_two();
        let cell_shift = (cell_bytes.ilog2() as u8).max(CELL_SHIFT_MIN);
        let heat = if earlier.cell_shift == cell_shift { earlier.clone() } else { Heat::default() };
        let mut counts = vec![0; disk_bytes.div_ceil(1 << cell_shift) as usize];
        for (count, level) in counts.iter_mut().zip(heat.cells()) {
            *count = (1u16 << level.min(8) >> 1) as u8;
        }
        Self {
            uses_in_heat: sum(&counts),
            counts,
            cell_shift,
            last_cell: None,
            uses_since_halving: 0,
            heat,
            uses_since_heat: 0,
        }
    }

    pub fn note(&mut self, bytes: &Range<u64>) {
        if bytes.is_empty() {
            return;
        }
        let [first, last] = [bytes.start, bytes.end - 1].map(|at| (at >> self.cell_shift) as usize);
        let first = first + usize::from(self.last_cell.replace(last) == Some(first));
        let counts = self.counts.get_mut(first..=last).unwrap_or_default();
        counts.iter_mut().for_each(|count| *count = count.saturating_add(1));
        self.uses_since_heat += counts.len();
        self.uses_since_halving += counts.len();
        if self.uses_since_halving > self.counts.len() * USES_PER_HALVING {
            self.counts.iter_mut().for_each(|count| *count /= 2);
            self.uses_since_halving = 0;
        }
    }

    /// It changes seldom, so that few cuts have a new one to store and send.
    pub fn heat(&mut self) -> &Heat {
        if self.uses_since_heat * NEW_SHARE > self.uses_in_heat {
            let level = |count: &u8| 8 - count.leading_zeros() as u8;
            let pack = |pair: &[u8]| level(&pair[0]) | pair.get(1).map_or(0, level) << 4;
            let used = self.counts.iter().rposition(|count| *count > 0).map_or(0, |last| last + 1);
            let levels = self.counts[..used].chunks(2).map(pack).collect();
            self.heat = Heat { cell_shift: self.cell_shift, levels };
            (self.uses_in_heat, self.uses_since_heat) = (sum(&self.counts), 0);
        }
        &self.heat
    }
}

fn sum(counts: &[u8]) -> usize {
    counts.iter().copied().map(usize::from).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CELL: u64 = 1 << CELL_SHIFT_MIN;

    /// Of 1,000 cells, reads every tenth from `first`, and one other for each nine of those.
    fn work(counter: &mut Counter, first: u64, reads: u64) {
        for n in 0..reads {
            let cell =
                if n % 10 == 0 { n / 10 * 37 % 1000 } else { (n - n / 10) % 100 * 10 + first };
            counter.note(&(cell * CELL..cell * CELL + 4096));
        }
    }

    fn hottest_tenth(heat: &Heat) -> Vec<u64> {
        let cells =
            heat.hot_levels(300 * CELL).into_iter().flat_map(|(level, _)| heat.cells_at(level));
        let mut cells = Vec::from_iter(cells.map(|cell| cell.start / CELL));
        cells.sort_unstable();
        cells
    }

    #[test]
    fn the_record_outlasts_a_scan_and_a_move_and_follows_a_new_workload() {
        let tenth = |first: u64| Vec::from_iter((0..100).map(|n| n * 10 + first));
        let mut counter = Counter::new(1000 * CELL, &Heat::default());
        work(&mut counter, 3, 20_000);
        (0..8000).for_each(|block| counter.note(&(block * 4096..(block + 1) * 4096)));
        assert_eq!(hottest_tenth(counter.heat()), tenth(3));

        assert!(counter.heat().level_at(13 * CELL) > counter.heat().level_at(14 * CELL));

        let mut moved = Counter::new(1000 * CELL, counter.heat());
        work(&mut moved, 7, 100);
        assert_eq!(moved.heat(), counter.heat(), "a few reads are not worth storing");
        work(&mut moved, 7, 20_000);
        assert_eq!(hottest_tenth(moved.heat()), tenth(7));
    }

    #[test]
    fn any_disk_has_a_bounded_record() {
        for size in [0, 1, CELL + 1, 60 << 30, 1 << 50] {
            let mut counter = Counter::new(size, &Heat::default());
            counter.note(&(0..size));
            counter.note(&(size..size + CELL));
            assert!(counter.heat().is_sound());
        }
    }
}
