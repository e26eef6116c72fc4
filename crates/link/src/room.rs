//! Bounds the bytes that one stage of a link node's work keeps in memory, for all jobs together.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Mutex, watch};

use crate::Class;
use crate::metrics::METRICS;

/// Bulk's bounds hold this much waiting for storage, besides the link's round trip.
const LINGER_PER_DEPTH: Duration = Duration::from_millis(60);
const DEPTH_MAX: usize = 3;

/// How many times the usual work a class keeps in flight. In a large site each step waits for
/// company in its calls, so the same rate takes more.
pub fn depth(site: &site::Site, class: Class) -> usize {
    if class == Class::Bulk { depth_for(site.streaming().linger_when_busy()) } else { 1 }
}

fn depth_for(linger: Duration) -> usize {
    (1 + linger.div_duration_f64(LINGER_PER_DEPTH).round() as usize).min(DEPTH_MAX)
}

#[derive(Clone)]
pub struct Room(Arc<Shared>);

struct Shared {
    bytes_max: usize,
    depth: AtomicUsize,
    held_bytes: watch::Sender<usize>,
    /// Fair, so that room goes to those who asked first.
    turn: Mutex<()>,
    gauge: Gauge,
}

/// Counts against its room until it is dropped.
pub struct Held {
    room: Room,
    bytes: usize,
}

impl Room {
    pub fn new(class: Class, stage: &'static str, bytes_max: usize) -> Room {
        let (held_bytes, turn) = Default::default();
        let (depth, gauge) = (AtomicUsize::new(1), METRICS.held(class, stage));
        Room(Arc::new(Shared { bytes_max, depth, held_bytes, turn, gauge }))
    }

    /// Makes the room this many times its usual size.
    pub fn set_depth(&self, depth: usize) {
        if self.0.depth.swap(depth, Relaxed) < depth {
            self.0.held_bytes.send_modify(|_| ());
        }
    }

    fn bytes_max(&self) -> usize {
        self.0.bytes_max * self.0.depth.load(Relaxed)
    }

    /// Waits until the room is not full. So it is exceeded by one taker's bytes at most.
    pub async fn take(&self, bytes: usize) -> Held {
        let _turn = self.0.turn.lock().await;
        _ = self.0.held_bytes.subscribe().wait_for(|held| *held < self.bytes_max()).await;
        let mut held = Held { room: self.clone(), bytes: 0 };
        held.resize(bytes);
        held
    }
}

impl Held {
    /// Corrects an estimate. It never waits, since the bytes are in memory already.
    pub fn resize(&mut self, bytes: usize) {
        let before = std::mem::replace(&mut self.bytes, bytes);
        self.room.0.gauge.inc_by(bytes as i64 - before as i64);
        self.room.0.held_bytes.send_modify(|held| *held = *held + bytes - before);
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    #[tokio::test]
    async fn a_full_room_admits_nobody_and_then_the_first_who_asked() {
        let room = Room::new(Class::Bulk, "test", 100);
        let mut large = room.take(500).await;
        let (mut first, mut second) = (pin!(room.take(90)), pin!(room.take(1)));
        assert!(poll!(&mut first).is_pending() && poll!(&mut second).is_pending());
        large.resize(10);
        assert!(poll!(&mut second).is_pending());
        let first = first.await;
        assert!(poll!(&mut second).is_pending());
        drop(first);
        assert!(poll!(&mut second).is_ready());
    }

    #[tokio::test]
    async fn a_large_site_has_deeper_rooms() {
        assert_eq!(
            [0, 12, 60, 180, 240].map(|ms| depth_for(Duration::from_millis(ms))),
            [1, 1, 2, 3, 3]
        );
        let room = Room::new(Class::Bulk, "test", 100);
        let (_first, mut second) = (room.take(150).await, pin!(room.take(50)));
        assert!(poll!(&mut second).is_pending());
        room.set_depth(2);
        let _second = second.await;
        assert!(poll!(pin!(room.take(1))).is_pending());
    }
}
