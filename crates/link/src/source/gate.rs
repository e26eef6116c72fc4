//! The source's half of pacing. A coded piece waits at a gate for its turn on the link.
//!
//! A link node keeps one gate for each node that asks of it, whose schedule sets its rate.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use super::turnstile::{Rank, Turnstile};
use crate::wire::{Flow, GateId, Stamp, Steer};
use crate::{Class, wait_for};

pub struct Gates {
    turnstiles: Mutex<HashMap<GateId, Turnstile<oneshot::Sender<()>>>>,
    changed: Notify,
    origin: Instant,
    clock: u16,
}

impl Gates {
    pub fn new() -> Arc<Gates> {
        let (turnstiles, changed) = Default::default();
        Arc::new(Gates { turnstiles, changed, origin: Instant::now(), clock: rand::random() })
    }

    pub fn now(&self) -> f64 {
        self.origin.elapsed().as_secs_f64()
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { clock: self.clock, micros: self.origin.elapsed().as_micros() as u64 }
    }

    pub fn steer(&self, Steer { gate, bytes_per_s }: Steer) -> (Stamp, Flow) {
        let mut turnstiles = self.turnstiles.lock();
        let turnstile = turnstiles.entry(gate).or_default();
        turnstile.set_rate(self.now(), bytes_per_s as f64);
        self.changed.notify_one();
        (self.stamp(), turnstile.flow)
    }

    /// Ends when the bytes may go, which for a guest's is at once. They use up their turn even if
    /// they do not wait for it.
    pub fn pass(
        &self,
        gate: GateId,
        class: Class,
        leads: bool,
        bytes: u64,
    ) -> impl Future<Output = ()> + use<> {
        let ((turn, came), rank) = (oneshot::channel(), Rank { class, leads });
        self.turnstiles.lock().entry(gate).or_default().join(self.now(), rank, bytes as u32, turn);
        self.changed.notify_one();
        async move {
            if class != Class::Demand {
                _ = came.await;
            }
        }
    }

    /// Opens the gates on time. Never returns.
    pub async fn run(self: Arc<Self>) {
        loop {
            let (now, mut wait) = (self.now(), Duration::MAX);
            self.turnstiles.lock().retain(|_, turnstile| {
                loop {
                    match turnstile.next(now) {
                        Ok(turn) => _ = turn.send(()),
                        Err(None) => return !turnstile.is_idle(now),
                        Err(Some(at)) => {
                            wait = wait.min(wait_for(at - now));
                            return true;
                        }
                    }
                }
            });
            _ = tokio::time::timeout(wait, self.changed.notified()).await;
        }
    }
}
