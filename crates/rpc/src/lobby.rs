//! Bounds the connections whose callers have yet to prove who they are.
//!
//! At the bound the oldest is closed. Refusing the newest would let idle connections lock everybody
//! out, whereas an honest caller needs its place for a few round trips only.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio_util::sync::CancellationToken;

/// Well over the nodes of a site, or the clients of a storm of launches, all dialling at once.
const PLACES_MAX: u64 = 4096;
/// A node has up to three lobbies, and needs most of its descriptors for other things.
const DESCRIPTORS_PER_PLACE: u64 = 8;

/// One for each listener.
pub struct Lobby {
    places: usize,
    waiting: Arc<Mutex<Waiting>>,
}

#[derive(Default)]
struct Waiting {
    entered: u64,
    by_arrival: BTreeMap<u64, CancellationToken>,
}

/// Drop it once the caller is known, or has gone.
pub struct Place {
    arrival: u64,
    waiting: Arc<Mutex<Waiting>>,
}

impl Default for Lobby {
    fn default() -> Self {
        let descriptors = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
        let places = (descriptors / DESCRIPTORS_PER_PLACE).clamp(1, PLACES_MAX) as usize;
        Self { places, waiting: Arc::default() }
    }
}

impl Lobby {
    /// Whether half of the places are taken.
    pub(crate) fn is_crowded(&self) -> bool {
        2 * self.waiting.lock().by_arrival.len() >= self.places
    }

    /// `close` is cancelled if the place is needed for a later connection.
    pub fn enter(&self, close: CancellationToken) -> Place {
        let mut waiting = self.waiting.lock();
        if waiting.by_arrival.len() >= self.places
            && let Some((_, oldest)) = waiting.by_arrival.pop_first()
        {
            oldest.cancel();
        }
        waiting.entered += 1;
        let arrival = waiting.entered;
        waiting.by_arrival.insert(arrival, close);
        Place { arrival, waiting: self.waiting.clone() }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.waiting.lock().by_arrival.remove(&self.arrival);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_stranger_gives_way_and_a_known_caller_never_does() {
        let lobby = Lobby { places: 2, waiting: Arc::default() };
        let closes = [(); 4].map(|()| CancellationToken::new());
        drop(lobby.enter(closes[0].clone()));
        let _places = [1, 2, 3].map(|at| lobby.enter(closes[at].clone()));
        assert_eq!(closes.map(|close| close.is_cancelled()), [false, true, false, false]);
    }
}
