//! Watches the path to this node's partner while it holds credit, and keeps to what that path carries.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{LinkNode, Pairing};
use crate::Class;
use crate::calls::GetRate;
use crate::pace::Compare;
use crate::pace::pair::Pair;

const PROBE_EVERY: Duration = Duration::from_millis(25);
const RATE_AGE_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Path {
    pair: watch::Sender<Pair>,
    rate: Mutex<Option<(Instant, f64)>>,
}

/// Counts against the path until it is dropped.
pub struct Taken(Arc<Path>, Class, u64);

fn now() -> f64 {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    ORIGIN.elapsed().as_secs_f64()
}

impl Drop for Taken {
    fn drop(&mut self) {
        self.0.pair.send_modify(|pair| pair.give_back(now(), self.1, self.2));
    }
}

impl Path {
    pub fn take(self: &Arc<Self>, class: Class, bytes: u64) -> Taken {
        self.pair.send_modify(|pair| pair.held.add(class, bytes));
        Taken(self.clone(), class, bytes)
    }

    pub async fn has_room(&self, class: Class) {
        _ = self.pair.subscribe().wait_for(|pair| pair.has_room(class)).await;
    }

    fn change<T: Default>(&self, change: impl FnOnce(&mut Pair) -> T) -> T {
        let mut result = T::default();
        self.pair.send_modify(|pair| result = change(pair));
        result
    }
}

impl LinkNode {
    /// Never returns.
    pub(super) async fn watch_path(&self, pairing: &Pairing) {
        let path = &pairing.path;
        let ticks = stream::repeat(()).then(|()| async {
            tokio::time::sleep(PROBE_EVERY).await;
            _ = path.pair.subscribe().wait_for(|pair| !pair.is_idle()).await;
        });
        let probe = async || {
            let remote = pairing.remote(0).ok().filter(|remote| !remote.is_down())?;
            let taken = remote.sound().await?.as_secs_f64();
            let round_trip = path.change(|pair| pair.on_probe(taken));
            let compare = Compare { from: pairing.from.clone(), node: self.me.clone(), round_trip };
            let least = self.crew.call_first(&compare).await.ok()?.1?;
            pairing.pacer.discount(path.change(|pair| pair.on_compared(now(), round_trip - least)));
            Some(())
        };
        ticks.for_each_concurrent(None, |()| async { _ = probe().await }).await;
    }

    /// The bytes a second that the link has lately carried, or zero if that is not known.
    pub(super) async fn rate(&self, pairing: &Pairing) -> f64 {
        let known = pairing.path.rate.lock().filter(|(at, _)| at.elapsed() < RATE_AGE_MAX);
        if let Some((_, rate)) = known {
            return rate;
        }
        let asked = async {
            let pacer = self.crew.nodes().await.ok()?.swap_remove(0);
            self.crew.call_unless_silent(&pacer, &GetRate(pairing.from.clone())).await?
        };
        let rate = asked.await.unwrap_or(0.0);
        pairing.path.rate.lock().insert((Instant::now(), rate)).1
    }
}
