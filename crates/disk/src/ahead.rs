//! Guessing a guest's next reads along a scan. Link nodes make the guesses around a miss.
//!
//! A guess is dropped when the host has many under way, and is never retried.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crate::live::Attached;
use crate::overlay::Part;
use crate::read::read;
use crate::windows::{WINDOW_BYTES, split};

/// A scan is followed as far ahead as it has come, within these bounds.
const LEAD_BYTES: Range<u64> = 512 << 10..8 << 20;
/// Requests in flight together may be served in any order, so a scan may skip this many.
const REORDERING_MAX: u64 = 16;

/// The run of neighbouring reads that ends with the latest.
#[derive(Default)]
pub(crate) struct Streak {
    end: u64,
    bytes: u64,
    fetched_to: u64,
}

impl Streak {
    /// Notes a read, and returns what is now worth fetching.
    fn follow(&mut self, read: &Range<u64>) -> Option<Range<u64>> {
        let length = read.end - read.start;
        if read.start.abs_diff(self.end) > length.saturating_mul(REORDERING_MAX) {
            *self = Self::default();
        }
        self.end = self.end.max(read.end);
        self.bytes += length;
        let lead = self.bytes.min(LEAD_BYTES.end);
        let next = self.fetched_to.max(self.end)..self.end.saturating_add(lead);
        // Waiting until a quarter of the lead is used up keeps requests large.
        (lead >= LEAD_BYTES.start && next.end.saturating_sub(next.start) >= lead / 4).then(|| {
            self.fetched_to = next.end;
            next
        })
    }
}

impl Attached {
    pub fn read_ahead(self: &Arc<Self>, read: &Range<u64>) {
        let Some(next) = self.streak.lock().follow(read) else { return };
        for part in split(next.start..next.end.min(self.size.load(Relaxed))) {
            // The part that completes a window takes in the rest, unless the guest is there already.
            let window = part.end.saturating_sub(WINDOW_BYTES)..part.end;
            let is_whole = part.end.is_multiple_of(WINDOW_BYTES) && window.start >= read.end;
            self.guess(if is_whole { window } else { part });
        }
    }

    fn guess(self: &Arc<Self>, range: Range<u64>) {
        self.spawn(|disk| async move {
            let Ok(_slot) = disk.shared.guesses.try_acquire() else { return };
            let (reader, root) = disk.ahead();
            let parts = vec![(range.clone(), Part::Inherited)];
            if let Ok(slices) = read(&reader, root, parts).await {
                reader.cache.windows.offer(root, &range, slices);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: u64 = 128 << 10;

    #[test]
    fn a_scan_is_fetched_once_and_scattered_reads_not_at_all() {
        let mut streak = Streak::default();
        let mut follow = |step: u64| streak.follow(&(step * STEP..(step + 1) * STEP));
        assert!((0..50).all(|n| follow(n * 7919 % 1000 * 20 + 5000).is_none()));
        let fetched: Vec<_> = (100..400).map(|step| step ^ 1).filter_map(follow).collect();
        assert_eq!(fetched[0].start, 104 * STEP);
        assert!(fetched.windows(2).all(|pair| pair[0].end == pair[1].start));
        let end = fetched.last().unwrap().end;
        assert!((400 * STEP + (6 << 20)..=400 * STEP + (8 << 20)).contains(&end));
    }
}
