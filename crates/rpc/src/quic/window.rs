//! Congestion control for calls that someone waits for, on a long link that may lose packets.
//!
//! The window starts large enough for any read, and an idle spell does not shrink it. Loss counts
//! as congestion only beside a queue, or when there is more of it than a working link has.
//! journal/transport.md compares this with CUBIC and BBR.

use std::any::Any;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

/// QUIC spreads a window over a round trip, so this also sets how fast one reply leaves.
pub(super) const FIRST_BYTES: u64 = 8 << 20;
pub(super) const BYTES_MAX: u64 = 16 << 20;
/// One whole chunk, so that a read still takes one round trip on a congested link.
const BYTES_MIN: u64 = 160 << 10;
/// A round that lost one byte in this many met a policer or a very short queue.
const HEAVY_LOSS: u64 = 10;
/// There is a queue if no packet of a round came back within this part of the least round trip.
const QUEUE_PART: u32 = 8;

pub(super) struct Factory;

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, _mtu: u16) -> Box<dyn Controller> {
        Box::new(Window { bytes: FIRST_BYTES, round: Round::starting(now) })
    }
}

#[derive(Clone)]
struct Window {
    bytes: u64,
    round: Round,
}

/// What was seen until a packet sent after `started` was acknowledged.
#[derive(Clone)]
struct Round {
    started: Instant,
    acked_bytes: u64,
    lost_bytes: u64,
    quickest: Duration,
}

impl Round {
    fn starting(started: Instant) -> Self {
        Self { started, acked_bytes: 0, lost_bytes: 0, quickest: Duration::MAX }
    }

    fn next_window(&self, window: u64, least_rtt: Duration) -> u64 {
        let Self { acked_bytes, lost_bytes, quickest, .. } = *self;
        let queued = quickest > least_rtt + least_rtt / QUEUE_PART;
        // A few packets say nothing about a share.
        let heavy = lost_bytes * HEAVY_LOSS > (acked_bytes + lost_bytes).max(BYTES_MIN * 4);
        if heavy || (queued && lost_bytes > 0) {
            (window.min(acked_bytes + lost_bytes) * 7 / 10).max(BYTES_MIN)
        } else if queued {
            window
        } else {
            let regained = (window + window / 4).min(FIRST_BYTES);
            window.max(regained).max(acked_bytes * 2).min(BYTES_MAX)
        }
    }
}

impl Controller for Window {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, _: bool, rtt: &RttEstimator) {
        self.round.acked_bytes += bytes;
        self.round.quickest = self.round.quickest.min(now - sent);
        if sent > self.round.started {
            self.bytes = self.round.next_window(self.bytes, rtt.min());
            self.round = Round::starting(now);
        }
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost_bytes: u64) {
        self.round.lost_bytes += lost_bytes;
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.bytes
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        FIRST_BYTES
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window after a round that filled it.
    fn after(window: u64, lost_percent: u64, rtt_ms: u64) -> u64 {
        let lost_bytes = window * lost_percent / 100;
        let quickest = Duration::from_millis(rtt_ms);
        let round = Round::starting(Instant::now());
        Round { acked_bytes: window - lost_bytes, lost_bytes, quickest, ..round }
            .next_window(window, Duration::from_millis(80))
    }

    #[test]
    fn only_congestion_shrinks_the_window() {
        assert!(after(FIRST_BYTES, 2, 82) > FIRST_BYTES, "random loss");
        assert_eq!(after(FIRST_BYTES, 0, 120), FIRST_BYTES, "a queue");
        assert!(after(FIRST_BYTES, 1, 120) < FIRST_BYTES, "a full queue");
        assert!(after(FIRST_BYTES, 20, 80) < FIRST_BYTES, "a policer");
    }

    #[test]
    fn the_window_stays_within_its_bounds() {
        assert_eq!((0..50).fold(FIRST_BYTES, |window, _| after(window, 5, 160)), BYTES_MIN);
        assert_eq!((0..50).fold(BYTES_MIN, |window, _| after(window, 0, 80)), BYTES_MAX);
    }
}
