//! Bounds the bytes that one stage of a link node's work keeps in memory, for all jobs together.

use std::sync::Arc;

use prometheus_client::metrics::gauge::Gauge;
use tokio::sync::{Mutex, watch};

use crate::Class;
use crate::metrics::METRICS;

#[derive(Clone)]
pub struct Room(Arc<Shared>);

struct Shared {
    bytes_max: usize,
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
        Room(Arc::new(Shared { bytes_max, held_bytes, turn, gauge: METRICS.held(class, stage) }))
    }

    /// Waits until the room is not full. So it is exceeded by one taker's bytes at most.
    pub async fn take(&self, bytes: usize) -> Held {
        let _turn = self.0.turn.lock().await;
        _ = self.0.held_bytes.subscribe().wait_for(|held| *held < self.0.bytes_max).await;
        self.take_now(bytes)
    }

    /// `None` if the room is full.
    pub fn try_take(&self, bytes: usize) -> Option<Held> {
        let has_room = *self.0.held_bytes.borrow() < self.0.bytes_max;
        has_room.then(|| self.take_now(bytes))
    }

    fn take_now(&self, bytes: usize) -> Held {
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
        assert!(room.try_take(1).is_none());
        large.resize(10);
        assert!(poll!(&mut second).is_pending());
        let first = first.await;
        assert!(poll!(&mut second).is_pending());
        drop(first);
        assert!(poll!(&mut second).is_ready());
    }
}
