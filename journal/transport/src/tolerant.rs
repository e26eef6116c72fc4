//! The first form of the controller that takes loss for congestion only beside a queue.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::congestion::{Controller, ControllerFactory};
use quinn_proto::RttEstimator;

const FIRST: u64 = 2 << 20;
const LEAST: u64 = 128 << 10;
const MOST: u64 = 64 << 20;

#[derive(Clone)]
pub struct Tolerant {
    window: u64,
    started: Instant,
    acked: u64,
    lost: u64,
    least: Duration,
    limited: bool,
}

pub struct Factory;

impl ControllerFactory for Factory {
    fn build(self: Arc<Self>, now: Instant, _: u16) -> Box<dyn Controller> {
        let least = Duration::MAX;
        Box::new(Tolerant { window: FIRST, started: now, acked: 0, lost: 0, least, limited: false })
    }
}

impl Controller for Tolerant {
    fn on_ack(&mut self, now: Instant, sent: Instant, bytes: u64, idle: bool, rtt: &RttEstimator) {
        self.acked += bytes;
        self.least = self.least.min(now - sent);
        self.limited |= !idle;
        if sent <= self.started {
            return;
        }
        let queued = self.least > rtt.min() + rtt.min() / 8;
        let heavy = self.lost > LEAST / 2 && self.lost * 10 > self.acked;
        if heavy || (queued && self.lost > 0) {
            self.window = (self.window.min(self.acked + self.lost) * 7 / 10).max(LEAST);
        } else if self.limited && !queued {
            self.window = self.window.max(self.acked * 2).min(MOST);
        }
        (self.started, self.acked, self.lost) = (now, 0, 0);
        (self.least, self.limited) = (Duration::MAX, false);
    }

    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, lost: u64) {
        self.lost += lost;
    }

    fn on_mtu_update(&mut self, _: u16) {}

    fn window(&self) -> u64 {
        self.window
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }

    fn initial_window(&self) -> u64 {
        FIRST
    }

    fn into_any(self: Box<Self>) -> Box<dyn std::any::Any> {
        self
    }
}
