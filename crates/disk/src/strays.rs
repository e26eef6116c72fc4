//! Whether it pays to bring what follows a read that the profile did not foresee.
//!
//! It does for a guest that reads files. For one that reads at random, each such guess only holds up
//! its hot data. See `journal/hot-data.md`.

use std::collections::VecDeque;
use std::ops::Range;

/// What a link node brings after such a read.
const GUESS_BYTES: u64 = 256 << 10;
const REMEMBERED: usize = u16::BITS as usize;
/// Of the reads that are remembered. A guest is given these to begin with.
const HITS_MIN: u32 = 2;

pub(crate) struct Strays {
    ends: VecDeque<u64>,
    /// A bit for each of the latest, set if a guess would have brought it, whether or not one did.
    hits: u16,
}

impl Default for Strays {
    fn default() -> Self {
        Self { ends: VecDeque::new(), hits: (1 << HITS_MIN) - 1 }
    }
}

impl Strays {
    pub fn note(&mut self, read: &Range<u64>) {
        let is_hit = self.ends.iter().any(|end| (*end..end + GUESS_BYTES).contains(&read.start));
        self.hits = self.hits << 1 | u16::from(is_hit);
        self.ends.truncate(REMEMBERED - 1);
        self.ends.push_front(read.end);
    }

    pub fn reward_guesses(&self) -> bool {
        self.hits.count_ones() >= HITS_MIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn guesses_end_with_random_reads_and_come_back_with_a_file() {
        let mut strays = Strays::default();
        let mut read = |at: u64| {
            strays.note(&(at..at + 4096));
            strays.reward_guesses()
        };
        let scattered = Vec::from_iter((1..=20).map(|i| read(i << 24)));
        assert!(scattered[0] && !scattered[19]);
        assert_eq!([0, 8192, 65536].map(read), [false, false, true]);
    }
}
