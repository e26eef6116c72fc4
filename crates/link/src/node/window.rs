//! Bounds what guests have asked for and not yet got.
//!
//! Their replies wait at no gate. Without a bound they queue on the link for many seconds, where
//! they cannot be told from lost ones, and are asked for again. So the surplus waits here instead.
//! They also starve TCP, so all wait while an earlier guest waits for a piece that took it.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::LinkError;

/// This much may always be on its way.
const BYTES_MIN: u64 = 256 << 10;
/// So may what the link carries in a round trip and this time.
const QUEUE_TIME: Duration = Duration::from_millis(250);
/// Reads are held back for this long each time that it is asked for.
pub const HOLD_TIME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Window {
    /// Keeps those who wait in order.
    turn: tokio::sync::Mutex<()>,
    state: Mutex<State>,
    freed: Notify,
    /// Ends every wait, or a cut link would fail its reads one after another. Letting them all through
    /// instead would flood it as it heals.
    outage: watch::Sender<Option<LinkError>>,
    /// Each receiver is a guest that waits for a late piece on TCP.
    starving: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    flying_bytes: u64,
    /// The latest replies, and their sum.
    landed: VecDeque<(Instant, u64)>,
    landed_bytes: u64,
    /// A request has failed, and none has landed since.
    is_failing: bool,
    held_until: Option<Instant>,
}

pub struct Pass<'a> {
    window: &'a Window,
    bytes: u64,
    has_landed: bool,
    follows_failure: bool,
}

impl Window {
    /// `bytes_per_s` is the link's rate, or zero if that is not known.
    pub async fn enter(
        &self,
        bytes: u64,
        round_trip: Duration,
        bytes_per_s: f64,
    ) -> Result<Pass<'_>, LinkError> {
        let mut outage = self.outage.subscribe();
        let admitted = async {
            let _turn = self.turn.lock().await;
            loop {
                let held_until = self.state.lock().held_until.take();
                if let Some(until) = held_until {
                    tokio::time::sleep_until(until).await;
                    continue;
                }
                let freed = self.freed.notified();
                if self.state.lock().has_room(round_trip + QUEUE_TIME, bytes_per_s) {
                    return self.push_in(bytes);
                }
                freed.await;
            }
        };
        tokio::select! {
            biased;
            _ = outage.changed() => Err(outage.borrow().clone().expect("only errors are sent")),
            pass = admitted => Ok(pass),
        }
    }

    /// For a request that cannot wait, but that others should wait for.
    pub fn push_in(&self, bytes: u64) -> Pass<'_> {
        let mut state = self.state.lock();
        state.flying_bytes += bytes;
        Pass { window: self, bytes, has_landed: false, follows_failure: state.is_failing }
    }

    /// For as long as the guard lives, a guest counts as starving.
    pub fn starve(&self) -> impl Sized + use<> {
        self.starving.subscribe()
    }

    pub fn has_starving_guest(&self) -> bool {
        !self.starving.is_closed()
    }

    pub fn hold(&self) {
        self.state.lock().held_until = Some(Instant::now() + HOLD_TIME);
    }
}

impl State {
    fn has_room(&mut self, span: Duration, bytes_per_s: f64) -> bool {
        while let Some((_, bytes)) = self.landed.pop_front_if(|(at, _)| at.elapsed() > span) {
            self.landed_bytes -= bytes;
        }
        let carried = (2 * self.landed_bytes).max((bytes_per_s * span.as_secs_f64()) as u64);
        self.flying_bytes < BYTES_MIN + carried
    }
}

impl Pass<'_> {
    pub fn land(mut self) {
        self.has_landed = true;
    }

    /// The first failure may be of one node alone, so those who wait fail only with a later request.
    pub fn fail(self, error: &LinkError) {
        if std::mem::replace(&mut self.window.state.lock().is_failing, true) && self.follows_failure
        {
            self.window.outage.send_replace(Some(error.clone()));
        }
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        let mut state = self.window.state.lock();
        state.flying_bytes -= self.bytes;
        if self.has_landed {
            state.landed.push_back((Instant::now(), self.bytes));
            state.landed_bytes += self.bytes;
            state.is_failing = false;
        }
        self.window.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// The longest that a reply is on a link of this rate, and when the last has come.
    async fn flood(bytes_per_s: f64) -> (Duration, Duration) {
        const READ_BYTES: u64 = 128 << 10;
        let (window, link, began) =
            (Window::default(), tokio::sync::Mutex::new(()), Instant::now());
        let round_trip = Duration::from_millis(80);
        let read = async |_| {
            let pass = window.enter(READ_BYTES, round_trip, 0.0).await.unwrap();
            let (asked, turn) = (Instant::now(), link.lock().await);
            tokio::time::sleep(Duration::from_secs_f64(READ_BYTES as f64 / bytes_per_s)).await;
            drop(turn);
            tokio::time::sleep(round_trip).await;
            pass.land();
            asked.elapsed()
        };
        (join_all((0..500).map(read)).await.into_iter().max().unwrap(), began.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn a_cut_link_fails_a_crowd_together_and_is_not_flooded() {
        let (window, began) = (Window::default(), Instant::now());
        let read = async |_| {
            let Ok(pass) = window.enter(BYTES_MIN, Duration::ZERO, 0.0).await else { return };
            assert_eq!(window.state.lock().flying_bytes, BYTES_MIN);
            tokio::time::sleep(Duration::from_secs(3)).await;
            pass.fail(&LinkError::Unavailable("cut".into()));
        };
        join_all((0..100).map(read)).await;
        assert_eq!(began.elapsed(), Duration::from_secs(6));
    }

    #[tokio::test(start_paused = true)]
    async fn reads_wait_for_as_long_as_a_hold_is_renewed() {
        let (window, began) = (Window::default(), Instant::now());
        window.hold();
        let (pass, ()) = tokio::join!(window.enter(1, Duration::ZERO, 0.0), async {
            tokio::time::sleep(HOLD_TIME / 2).await;
            window.hold();
        });
        assert!(pass.is_ok() && began.elapsed() == HOLD_TIME * 3 / 2);
    }

    #[tokio::test(start_paused = true)]
    async fn a_flood_of_reads_fills_the_link_and_builds_no_long_queue() {
        for bytes_per_s in [6e5, 2.5e6, 3e7] {
            let (longest, all) = flood(bytes_per_s).await;
            assert!(longest < Duration::from_secs(2), "{longest:?}");
            assert!(all.as_secs_f64() < 1.1 * 65.6e6 / bytes_per_s + 0.5, "{all:?}");
        }
    }
}
