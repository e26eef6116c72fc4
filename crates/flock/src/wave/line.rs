//! Where riders wait for a wave, and which of them share one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use format::Name;
use tokio::time::Instant;

use crate::Priority;

/// A turn waits for the next beat, to have company. Its cut comes after that, so its copy is no older for it.
const BEATS_PER_INTERVAL: u32 = 5;
const BEAT_MAX: Duration = Duration::from_secs(2);
/// They bound a wave's commits, and the folds that it asks for at once.
const FLOCKS_MAX: usize = 64;
const DISKS_MAX: usize = 2048;

/// What the flocks of one wave have in common.
#[derive(Clone, PartialEq)]
pub struct Route {
    pub priority: Priority,
    pub to: Name,
}

pub struct Waiting<T> {
    pub route: Route,
    pub disks: usize,
    pub rider: T,
}

pub struct Line<T> {
    origin: Instant,
    /// By beat and then by flock, which keeps a project's together.
    waiting: BTreeMap<(Instant, String), Waiting<T>>,
}

impl<T> Line<T> {
    pub fn new() -> Self {
        Self { origin: Instant::now(), waiting: BTreeMap::new() }
    }

    pub fn join(&mut self, every: Duration, flock: String, waiting: Waiting<T>) {
        let beat_ms = (every / BEATS_PER_INTERVAL).min(BEAT_MAX).as_millis().max(1) as u64;
        let at_ms = (self.origin.elapsed().as_millis() as u64 + 1).next_multiple_of(beat_ms);
        self.waiting.insert((self.origin + Duration::from_millis(at_ms), flock), waiting);
    }

    pub fn next_beat(&self) -> Option<Instant> {
        self.waiting.keys().next().map(|(beat, _)| *beat)
    }

    /// The rider that has waited longest, and those whose beats have come that can go with it. No flock is in it
    /// twice, though a schedule that is changed while it waits joins again.
    pub fn take_wave(&mut self) -> Option<(Route, Vec<T>)> {
        let (route, now) = (self.waiting.values().next()?.route.clone(), Instant::now());
        let (mut flocks, mut disks) = (BTreeSet::new(), 0);
        let taken = self.waiting.extract_if(.., |(beat, flock), it| {
            let fits = flocks.len() < FLOCKS_MAX && disks + it.disks <= DISKS_MAX;
            let goes = flocks.is_empty() || (fits && *beat <= now && it.route == route);
            let is_taken = goes && flocks.insert(flock.clone());
            disks += if is_taken { it.disks } else { 0 };
            is_taken
        });
        let wave = taken.map(|(_, it)| it.rider).collect();
        Some((route, wave))
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;
    use crate::samples::name;

    #[tokio::test(start_paused = true)]
    async fn riders_whose_beats_have_come_share_a_wave_as_far_as_they_can() {
        let (mut line, second) = (Line::new(), Duration::from_secs(1));
        let join = |line: &mut Line<_>, flock: &'static str, to, disks| {
            let route = Route { priority: Priority::Normal, to: name(to) };
            line.join(5 * second, flock.into(), Waiting { route, disks, rider: flock });
        };
        join(&mut line, "a", "west", 1);
        join(&mut line, "b", "north", 1);
        join(&mut line, "huge", "west", DISKS_MAX + 1);
        assert_eq!(line.next_beat(), Some(Instant::now() + second));
        sleep(second).await;
        join(&mut line, "a", "west", 1);
        join(&mut line, "c", "west", 1);
        sleep(second).await;
        join(&mut line, "early", "west", 1);
        let waves =
            Vec::from_iter(std::iter::from_fn(|| line.take_wave()).map(|it| it.1.join(" ")));
        assert_eq!(waves, ["a c", "b", "huge", "a", "early"]);
    }
}
