//! Lists that take more than one page. No I/O.
//!
//! A voter keeps the rows of each as they were, which costs a pointer apiece. So a list can take
//! longer than history lasts, however busy the catalog is.

use std::collections::VecDeque;

use super::records::{Key, Stored};

/// Past this many the longest idle goes, and its reader falls back on history.
const LISTINGS_MAX: usize = 8;
const IDLE_TICKS_MAX: u32 = 60;

struct Listing {
    revision: u64,
    prefix: String,
    rows: Vec<(Key, Stored)>,
    idle_ticks: u32,
}

/// The latest used is last.
#[derive(Default)]
pub struct Listings(VecDeque<Listing>);

impl Listings {
    /// `rows` must be all of those under `prefix` at `revision`.
    pub fn keep(&mut self, revision: u64, prefix: &str, rows: Vec<(Key, Stored)>) {
        if self.0.len() == LISTINGS_MAX {
            self.0.pop_front();
        }
        self.0.push_back(Listing { revision, prefix: prefix.into(), rows, idle_ticks: 0 });
    }

    /// The rows past `after`, if this list has been kept.
    pub fn rest(
        &mut self,
        revision: u64,
        prefix: &str,
        after: Option<&str>,
    ) -> Option<&[(Key, Stored)]> {
        let at = self.0.iter().position(|it| it.revision == revision && it.prefix == prefix)?;
        let listing = self.0.remove(at)?;
        self.0.push_back(Listing { idle_ticks: 0, ..listing });
        let rows = &self.0.back()?.rows;
        Some(&rows[rows.partition_point(|(key, _)| Some(&**key) <= after)..])
    }

    /// Call it about once a second. It forgets lists that nobody reads any more.
    pub fn tick(&mut self) {
        self.0.iter_mut().for_each(|listing| listing.idle_ticks += 1);
        self.0.retain(|listing| listing.idle_ticks <= IDLE_TICKS_MAX);
    }
}
