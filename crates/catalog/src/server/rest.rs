//! How long a voter holds back from campaigning, so that an election on slow disks can finish. No I/O.
//!
//! Raft's timeout is fixed, and runs while votes are synced. An election takes four syncs in a row.

use std::time::Duration;

use tokio::time::Instant;

/// The syncs that may follow this node's own, before it hears from the winner.
const SYNCS_AWAITED: u32 = 3;
const REST_MAX: Duration = Duration::from_secs(10);
/// After each term in a row with no winner, since the slow disk may be another node's.
const BACKOFF: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(4)];

#[derive(Default)]
pub struct Rest {
    until: Option<Instant>,
    /// The latest term in which it has voted and knows no winner, and how many such came just before.
    open: Option<(u64, usize)>,
}

impl Rest {
    pub fn note_vote(&mut self, now: Instant, term: u64, has_won: bool, sync: Duration) {
        let failed = self.open.map_or(0, |(last, failed)| failed + usize::from(last != term));
        self.open = (!has_won).then_some((term, failed));
        let backoff = BACKOFF[if has_won { 0 } else { failed.min(BACKOFF.len() - 1) }];
        self.until = Some(now + (sync * SYNCS_AWAITED).clamp(backoff, REST_MAX));
    }

    pub fn lasts(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }
}
