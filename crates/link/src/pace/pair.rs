//! Holds back one pair of link nodes that is slower than the rest, so that the site need not be.
//!
//! A queue on the shared link delays every pair. What one pair's round trip has over the least of
//! all is a queue of its own, and that node then takes less credit. Times are seconds on any steady clock.

use super::credits::Owed;
use super::rate::Least;
use crate::Class;

/// The queue that a pair may have to itself.
const QUEUE_S_MAX: f64 = 0.02;
/// A round trip is the least of this many, since any one may have waited for a CPU.
const PROBES_FILTERED: usize = 3;
/// For each probe.
const GROWTH: f64 = 1.02;
const SHRINKING_MAX: f64 = 0.05;
const SHRINKING_PER_QUEUE_S: f64 = 0.5;

pub struct Pair {
    round_trips: [f64; PROBES_FILTERED],
    /// A pair whose route is simply longer has this much over the least even when it is idle.
    detour: Least,
    window_bytes: f64,
    pub held: Owed,
}

impl Default for Pair {
    fn default() -> Pair {
        Pair {
            round_trips: [f64::INFINITY; PROBES_FILTERED],
            detour: Least::NONE,
            window_bytes: f64::INFINITY,
            held: Owed::default(),
        }
    }
}

impl Pair {
    pub fn is_idle(&self) -> bool {
        self.held_bytes() == 0
    }

    pub fn has_room(&self, class: Class) -> bool {
        self.held.against(class) as f64 <= self.window_bytes
    }

    fn held_bytes(&self) -> u64 {
        self.held.against(Class::Bulk)
    }

    /// Notes a probe's round trip, and returns the one to compare with other pairs'.
    pub fn on_probe(&mut self, round_trip: f64) -> f64 {
        self.round_trips.rotate_right(1);
        self.round_trips[0] = round_trip;
        self.round_trips.into_iter().fold(round_trip, f64::min)
    }

    /// Takes how far that was above the least of all pairs, and returns this pair's own queue.
    pub fn on_compared(&mut self, now: f64, excess: f64) -> f64 {
        let (queue, held_bytes) = (excess - self.detour.add(now, excess), self.held_bytes() as f64);
        if queue > QUEUE_S_MAX {
            let share = ((queue - QUEUE_S_MAX) * SHRINKING_PER_QUEUE_S).min(SHRINKING_MAX);
            self.window_bytes = self.window_bytes.min(held_bytes) * (1.0 - share);
        } else if self.window_bytes > 2.0 * held_bytes {
            self.window_bytes = f64::INFINITY;
        } else {
            self.window_bytes = self.window_bytes.max(held_bytes / 2.0) * GROWTH;
        }
        queue
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a pair holds after ten seconds of taking all that it may of `offered` bytes. Whatever
    /// exceeds 0.3 s of its path's rate stands in a queue.
    fn settled(path_bytes_per_s: f64, detour: f64, offered: u64) -> u64 {
        let mut pair = Pair::default();
        for probe in 0..400 {
            let queue = (pair.held_bytes() as f64 / path_bytes_per_s - 0.3).max(0.0);
            let round_trip = pair.on_probe(0.08 + detour + queue);
            pair.on_compared(f64::from(probe) * 0.025, round_trip - 0.08);
            pair.held.remove(Class::Bulk, pair.held_bytes());
            while pair.has_room(Class::Bulk) && pair.held_bytes() < offered {
                pair.held.add(Class::Bulk, 100_000);
            }
        }
        pair.held_bytes()
    }

    #[test]
    fn a_slow_pair_takes_what_its_path_carries_and_a_longer_route_is_not_held_back() {
        assert!((9_000_000..10_500_000).contains(&settled(30e6, 0.0, 50_000_000)));
        assert_eq!(settled(300e6, 0.05, 50_000_000), 50_000_000);
    }
}
