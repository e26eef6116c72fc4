//! The writes that lie over a root, by byte range. The latest write to a byte wins.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rangemap::RangeMap;

use crate::entry::Entry;

#[derive(Default)]
pub(crate) struct Overlay(RangeMap<u64, Arc<Entry>>);

/// Where a stretch of the disk's bytes comes from.
pub(crate) enum Part {
    Written(Bytes),
    Zeroed,
    /// The root below.
    Inherited,
}

impl Overlay {
    pub fn apply(&mut self, entry: Arc<Entry>) {
        self.0.insert(entry.range.clone(), entry);
    }

    /// How many separate stretches have been written.
    pub fn stretches(&self) -> usize {
        self.0.len()
    }

    /// Splits `range` into consecutive parts.
    pub fn parts(&self, range: Range<u64>) -> Vec<(Range<u64>, Part)> {
        let mut parts = Vec::new();
        if range.is_empty() {
            return parts;
        }
        let mut at = range.start;
        for (covered, entry) in self.0.overlapping(&range) {
            let part = covered.start.max(range.start)..covered.end.min(range.end);
            if at < part.start {
                parts.push((at..part.start, Part::Inherited));
            }
            at = part.end;
            let content = entry.slice(&part).map_or(Part::Zeroed, Part::Written);
            parts.push((part, content));
        }
        if at < range.end {
            parts.push((at..range.end, Part::Inherited));
        }
        parts
    }
}

impl FromIterator<Arc<Entry>> for Overlay {
    fn from_iter<I: IntoIterator<Item = Arc<Entry>>>(entries: I) -> Self {
        let mut overlay = Self::default();
        entries.into_iter().for_each(|entry| overlay.apply(entry));
        overlay
    }
}
