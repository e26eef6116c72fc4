//! Tells, within a guest's patience, that a link node has stopped answering.
//!
//! A call that is slow because of the link says nothing of the node, so the node is pinged beside it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Over and above a round trip. Most misses end sooner, and cost no ping.
const LOOK_EVERY: Duration = Duration::from_millis(60);
/// Over and above a round trip. A read may wait this out at its host, and again at a link node.
const PING_PATIENCE: Duration = Duration::from_millis(200);

/// When an answer will be overdue, if one is expected.
#[derive(Clone, Default)]
pub struct Pulse(Arc<Mutex<Option<Instant>>>);

impl Pulse {
    pub fn is_silent(&self) -> bool {
        self.0.lock().is_some_and(|due| due <= Instant::now())
    }

    /// For a caller that probes the node anyway, so that guests need not find out for themselves.
    pub fn expect(&self, round_trip: Duration) {
        self.0.lock().get_or_insert(Instant::now() + round_trip + PING_PATIENCE);
    }

    pub fn heard(&self) {
        self.0.lock().take();
    }

    /// Returns once a `ping` has gone unanswered for too long. All who wait on a node share one.
    pub async fn falls_silent<F>(&self, round_trip: Duration, ping: impl Fn() -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let mut look_at = Instant::now() + round_trip + LOOK_EVERY;
        while !self.is_silent() {
            let due = *self.0.lock();
            let wake_at = due.unwrap_or(look_at);
            tokio::time::sleep(wake_at.saturating_duration_since(Instant::now())).await;
            // If this process was held up, the answer may be here and unread.
            if wake_at.elapsed() > LOOK_EVERY {
                self.0
                    .lock()
                    .iter_mut()
                    .for_each(|due| *due = (*due).max(Instant::now() + LOOK_EVERY));
            }
            if Instant::now() < look_at {
                continue;
            }
            look_at = Instant::now() + LOOK_EVERY;
            self.0.lock().get_or_insert_with(|| {
                let (pulse, ping) = (self.clone(), ping());
                tokio::spawn(async move {
                    ping.await;
                    pulse.heard();
                });
                Instant::now() + round_trip + PING_PATIENCE
            });
        }
    }
}

/// The first success of `first` and, once `silence` has ended, of `second`. Fails as `first` does.
pub async fn hedged<T, E>(
    first: impl Future<Output = Result<T, E>>,
    silence: impl Future<Output = ()>,
    second: impl Future<Output = Option<T>>,
) -> Result<T, E> {
    let second = async {
        silence.await;
        second.await
    };
    tokio::select! {
        biased;
        reply = first => reply,
        Some(reply) = second => Ok(reply),
    }
}
