//! Slowing a disk's writers as its unfolded bytes grow, so that they never meet the end of its budget at speed.
//!
//! The disks that are folding at once share the host's budget, which sets how early each folds and is
//! slowed. No disk waits for another's fold, since that may be waiting for the link.
//! journal/pacing-writers.md has the measurements.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Mutex, Notify};
use tokio::time::{Instant, timeout_at};

use crate::live::UNFOLDED_BYTES_MAX;

const DISK_BYTES: u64 = UNFOLDED_BYTES_MAX as u64;
const HOST_BYTES: u64 = 4 * DISK_BYTES;
const SHARE_BYTES_MIN: u64 = DISK_BYTES / 4;
/// While a fold is late, what is left of the budget is spent at a rate that would make it last this long.
const LASTING: Duration = Duration::from_millis(500);
/// Beyond its share a disk is slowed further, but only by this much.
const EASING_MIN: f64 = 0.5;
/// The rate falls no further, so that the budget does run out, and a writer learns of a full site.
const LEFT_BYTES_MIN: u64 = 1 << 20;
/// Shorter waits add up, since timers are no finer.
const WAIT_MIN: Duration = Duration::from_millis(1);

/// Counts the disks of a host that have folds under way for their size.
#[derive(Default)]
pub(crate) struct HostBudget(AtomicU64);

pub(crate) struct Sharing<'a>(&'a HostBudget);

impl HostBudget {
    pub fn join(&self) -> Sharing<'_> {
        self.0.fetch_add(1, Relaxed);
        Sharing(self)
    }

    pub fn share(&self) -> Share {
        Share((HOST_BYTES / self.0.load(Relaxed).max(1)).clamp(SHARE_BYTES_MIN, DISK_BYTES))
    }
}

impl Drop for Sharing<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Relaxed);
    }
}

/// The bytes that a disk should have unfolded at most.
#[derive(Clone, Copy)]
pub(crate) struct Share(u64);

impl Share {
    /// A fold starts at this much, which is then about the most that a cut has left to store.
    pub fn fold_bytes(self) -> u64 {
        self.0 / 4
    }

    /// Bytes a second for a disk with this much unfolded. `None` while it may write at will.
    pub fn rate(self, unfolded: u64) -> Option<f64> {
        let start = self.0 / 8 * 5;
        let excess = unfolded.checked_sub(start).filter(|excess| *excess > 0)?;
        let left = DISK_BYTES.saturating_sub(unfolded).max(LEFT_BYTES_MIN);
        // From no limit at the start, to the plain rate at the end of the share.
        let easing = ((self.0 - start) as f64 / excess as f64).max(EASING_MIN);
        Some(left as f64 / LASTING.as_secs_f64() * easing)
    }
}

/// Lets one disk's writes in one by one, at a rate.
#[derive(Default)]
pub(crate) struct Pacer {
    /// When the writes so far are paid for.
    paid_at: Mutex<Option<Instant>>,
    pub folded: Notify,
}

impl Pacer {
    /// Waits for the time that `bytes` take at the `rate` of their turn, or until a fold has ended.
    pub async fn admit(&self, bytes: u32, rate: impl Fn() -> Option<f64>) {
        let mut paid_at = self.paid_at.lock().await;
        let (folded, now) = (self.folded.notified(), Instant::now());
        let Some(rate) = rate() else { return };
        // A timer that fired late is made up for.
        let from = paid_at.filter(|at| *at + 4 * WAIT_MIN > now).unwrap_or(now);
        let until = from + Duration::from_secs_f64(f64::from(bytes) / rate);
        let is_relieved = until > now + WAIT_MIN && timeout_at(until, folded).await.is_ok();
        *paid_at = (!is_relieved).then_some(until);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Writes until the budget is spent while no fold ends. Returns when each write was let in.
    async fn writes(bytes: u32, share: Share) -> Vec<Duration> {
        let (pacer, unfolded, began) = (Pacer::default(), Cell::new(0), Instant::now());
        let mut times = Vec::new();
        while unfolded.get() < DISK_BYTES {
            pacer.admit(bytes, || share.rate(unfolded.get())).await;
            unfolded.set(unfolded.get() + u64::from(bytes));
            times.push(began.elapsed());
        }
        times
    }

    #[tokio::test(start_paused = true)]
    async fn a_fold_that_is_a_second_late_keeps_64_small_writes_under_a_tenth_of_that() {
        let times = writes(4096, HostBudget::default().share()).await;
        assert_eq!(times[(DISK_BYTES / 2 / 4096) as usize], Duration::ZERO);
        let early = times.windows(65).take_while(|it| it[64] < Duration::from_secs(1));
        assert!(early.map(|it| it[64] - it[0]).max().unwrap() <= Duration::from_millis(110));
        assert!((1..3).contains(&times.last().unwrap().as_secs()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_disk_whose_neighbours_folds_are_stuck_still_gets_its_whole_budget() {
        let host = HostBudget::default();
        let stuck = Vec::from_iter((0..100).map(|_| host.join()));
        assert_eq!(host.share().rate(2 * host.share().fold_bytes()), None);
        assert!(*writes(1 << 20, host.share()).await.last().unwrap() < Duration::from_secs(20));
        drop(stuck);
        assert_eq!(host.share().0, DISK_BYTES);
    }
}
