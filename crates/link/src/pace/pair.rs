//! Holds back one pair of link nodes that is slower than the rest, so that the site need not be.
//!
//! A queue on the shared link delays every pair. What one pair's round trip has over the least of
//! all is a queue of its own, and that node then takes less credit. So does one whose credit is slow to
//! come back, since no probe sees what waits in a socket. Times are seconds on any steady clock.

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
/// A pair holds no more bulk than it gets through in this time and a round trip, plus this much.
/// More would only stand in its sockets, claimed, where no guest and no faster pair can get at it.
const TURNOVER_S: f64 = 0.6;
const HELD_BYTES_MIN: f64 = (32 << 20) as f64;
const TURNOVER_MEMORY_S: f64 = 0.5;

pub struct Pair {
    round_trips: [f64; PROBES_FILTERED],
    /// A pair whose route is simply longer has this much over the least even when it is idle.
    detour: Least,
    window_bytes: f64,
    /// The credit that has lately come back, in bytes a second, and when the last did.
    returned: (f64, f64),
    pub held: Owed,
}

impl Default for Pair {
    fn default() -> Pair {
        Pair {
            round_trips: [f64::INFINITY; PROBES_FILTERED],
            detour: Least::NONE,
            window_bytes: f64::INFINITY,
            returned: (0.0, 0.0),
            held: Owed::default(),
        }
    }
}

impl Pair {
    pub fn is_idle(&self) -> bool {
        self.held_bytes() == 0
    }

    pub fn has_room(&self, class: Class) -> bool {
        let held_bytes = self.held.against(class) as f64;
        let round_trip = Some(self.round_trip()).filter(|time| time.is_finite()).unwrap_or(0.0);
        let due_bytes = self.returned.0 * (TURNOVER_S + round_trip);
        held_bytes <= self.window_bytes
            && (class != Class::Bulk || held_bytes <= HELD_BYTES_MIN + due_bytes)
    }

    pub fn give_back(&mut self, now: f64, class: Class, bytes: u64) {
        self.held.remove(class, bytes);
        let (rate, at) = self.returned;
        let kept = (-(now - at) / TURNOVER_MEMORY_S).exp();
        self.returned = (rate * kept + bytes as f64 / TURNOVER_MEMORY_S, now);
    }

    fn round_trip(&self) -> f64 {
        self.round_trips.into_iter().fold(f64::INFINITY, f64::min)
    }

    fn held_bytes(&self) -> u64 {
        self.held.against(Class::Bulk)
    }

    /// Notes a probe's round trip, and returns the one to compare with other pairs'.
    pub fn on_probe(&mut self, round_trip: f64) -> f64 {
        self.round_trips.rotate_right(1);
        self.round_trips[0] = round_trip;
        self.round_trip()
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
            pair.give_back(f64::from(probe) * 0.025, Class::Bulk, pair.held_bytes());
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

    #[test]
    fn a_pair_whose_round_trip_shows_no_queue_still_holds_only_what_it_gets_through() {
        let held_mb = |bytes_per_s: u64| {
            let mut pair = Pair::default();
            for step in 0..1000 {
                pair.on_probe(0.08);
                let carried = pair.held_bytes().min(bytes_per_s / 100);
                pair.give_back(f64::from(step) / 100.0, Class::Bulk, carried);
                while pair.has_room(Class::Bulk) {
                    pair.held.add(Class::Bulk, 100_000);
                }
            }
            assert!(pair.has_room(Class::Boot));
            pair.held_bytes() / 1_000_000
        };
        assert_eq!([10_000_000, 200_000_000].map(held_mb), [40, 171]);
    }
}
