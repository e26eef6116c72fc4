//! Which of a plan's flocks begin next. No I/O and no clock.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use tokio::time::Instant;

use super::record::{End, Item};
use crate::records::Outcome;
use crate::{Error, Priority};

/// Of flocks that have begun and are not up yet.
pub const PLACES: usize = 128;
/// One that takes longer goes on without its place, so that what is stuck holds up nothing for long.
pub const PLACE_TIME_MAX: Duration = Duration::from_secs(10);

#[derive(Debug, PartialEq)]
pub enum Next {
    Begin(usize),
    /// It needs the flock with this path, which will never be up.
    Doomed(usize, String),
}

#[derive(Default)]
pub struct Order {
    waiting: BTreeSet<((Priority, usize), usize)>,
    /// By path, once that is settled.
    is_up: HashMap<String, bool>,
    /// Each with the time at which it is lost. Until then, no less urgent flock may take what it needs.
    places: HashMap<usize, (Instant, Priority)>,
    /// Those that have begun and not ended.
    open: BTreeSet<usize>,
    pub held_back: HeldBack,
}

/// By their paths.
#[derive(Default)]
pub struct HeldBack {
    /// They fit only after the others, and wait until they are weighed again.
    pub deferred: BTreeSet<String>,
    /// They wait while any other is open or deferred, since they would take its quota or room.
    pub crowded_out: BTreeSet<String>,
}

/// Of a flock that comes after the one with this path.
pub fn doom(needed: &str) -> Outcome {
    let text = format!("it was not begun, since it needs {needed}, which failed");
    Outcome::Failed(Error::Conflict(text))
}

/// For a dry run.
pub fn doom_followers(items: &mut [Item]) {
    let failed = items.iter().filter(|item| item.end.as_ref().is_some_and(|end| !end.is_good()));
    let mut failed = Vec::from_iter(failed.map(|item| item.flock.path()));
    while let Some(path) = failed.pop() {
        for item in items.iter_mut().filter(|it| it.end.is_none() && it.after.contains(&path)) {
            item.end = Some(End::Over(doom(&path)));
            failed.push(item.flock.path());
        }
    }
}

impl Order {
    pub fn add(&mut self, index: usize, item: &Item) {
        match &item.end {
            Some(_) => self.end(index, item),
            None => _ = self.waiting.insert((item.rank(), index)),
        }
    }

    pub fn up(&mut self, index: usize, item: &Item) {
        self.places.remove(&index);
        self.is_up.insert(item.flock.path(), true);
    }

    pub fn end(&mut self, index: usize, item: &Item) {
        self.places.remove(&index);
        self.open.remove(&index);
        self.is_up.insert(item.flock.path(), item.end.as_ref().is_some_and(|end| end.is_good()));
    }

    /// With `is_ending`, every flock is let through at once, to be wound up.
    pub fn next(&mut self, items: &[Item], is_ending: bool, now: Instant) -> Option<Next> {
        self.places.retain(|_, (until, _)| *until > now);
        if self.places.len() >= PLACES && !is_ending {
            return None;
        }
        let HeldBack { deferred, crowded_out } = &self.held_back;
        let is_among = |paths: &BTreeSet<String>, index: usize| {
            items[index].attempts == 0 && !is_ending && paths.contains(&items[index].flock.path())
        };
        let is_late = |index: usize| is_among(crowded_out, index);
        let holds_back = !deferred.is_empty() || self.open.iter().any(|index| !is_late(*index));
        let late = self.waiting.iter().filter(|(_, index)| !holds_back && is_late(*index));
        let is_free = |index: usize| !is_late(index) && !is_among(deferred, index);
        let mut free = self.waiting.iter().filter(|(_, index)| is_free(*index)).chain(late);
        let (entry, next) = free.find_map(|entry @ &(_, index)| {
            let item = &items[index];
            let mut needs = item.after.iter().filter(|_| item.attempts == 0 && !is_ending);
            match needs.clone().find(|path| self.is_up.get(*path) == Some(&false)) {
                Some(path) => Some((*entry, Next::Doomed(index, path.clone()))),
                None => (needs.all(|path| self.is_up.contains_key(path)))
                    .then_some((*entry, Next::Begin(index))),
            }
        })?;
        let ((priority, _), index) = entry;
        if self.places.values().any(|(_, other)| *other < priority) && !is_ending {
            return None;
        }
        self.waiting.remove(&entry);
        self.open.insert(index);
        self.places.insert(index, (now + PLACE_TIME_MAX, priority));
        Some(next)
    }

    /// When [`Self::next`] may have more to say though nothing else has happened.
    pub fn wake_at(&self) -> Option<Instant> {
        self.places.values().map(|(until, _)| *until).min().filter(|_| !self.waiting.is_empty())
    }
}

#[cfg(test)]
pub mod tests {
    use super::super::record::Action;
    use super::*;
    use crate::samples::flock;

    pub fn item(name: &str, priority: Priority, after: &[&str]) -> Item {
        let after = after.iter().map(|name| format!("acme/{name}")).collect();
        Item { after, priority, ..Item::new(&flock(name), Action::TakeOver) }
    }

    fn order(items: &[Item]) -> Order {
        let mut order = Order::default();
        items.iter().enumerate().for_each(|(index, item)| order.add(index, item));
        order
    }

    fn due(order: &mut Order, items: &[Item], now: Instant) -> Vec<Next> {
        std::iter::from_fn(|| order.next(items, false, now)).collect()
    }

    #[test]
    fn a_flock_begins_by_priority_once_those_that_it_needs_are_up() {
        let mut items = [
            item("logs", Priority::Low, &[]),
            item("web", Priority::High, &["db"]),
            item("db", Priority::Normal, &[]),
            item("search", Priority::High, &["db", "logs"]),
        ];
        let (order, now) = (&mut order(&items), Instant::now());
        assert_eq!(due(order, &items, now), [Next::Begin(2)]);
        order.up(2, &items[2]);
        assert_eq!(due(order, &items, now), [Next::Begin(1)]);
        order.up(1, &items[1]);
        assert_eq!(due(order, &items, now), [Next::Begin(0)]);
        items[0].end = Some(End::Over(Outcome::Cancelled));
        order.end(0, &items[0]);
        assert_eq!(due(order, &items, now), [Next::Doomed(3, "acme/logs".into())]);
    }

    #[test]
    fn a_flock_that_would_take_anothers_quota_waits_however_slow_that_is() {
        let mut items = [
            item("db", Priority::High, &[]),
            item("big", Priority::Low, &[]),
            item("logs", Priority::Low, &[]),
        ];
        let (order, now) = (&mut order(&items), Instant::now());
        order.held_back.crowded_out.insert("acme/big".into());
        assert_eq!(due(order, &items, now), [Next::Begin(0)]);
        assert_eq!(due(order, &items, now + PLACE_TIME_MAX), [Next::Begin(2)]);
        for index in [0, 2] {
            items[index].end = Some(End::DONE);
            order.end(index, &items[index]);
        }
        assert_eq!(due(order, &items, now + PLACE_TIME_MAX), [Next::Begin(1)]);
    }

    #[test]
    fn a_deferred_flock_goes_before_one_that_is_crowded_out() {
        let mut items = ["base", "large", "clone"].map(|name| item(name, Priority::Normal, &[]));
        let (order, now) = (&mut order(&items), Instant::now());
        order.held_back.crowded_out.insert("acme/large".into());
        order.held_back.deferred.insert("acme/clone".into());
        assert_eq!(due(order, &items, now), [Next::Begin(0)]);
        items[0].end = Some(End::DONE);
        order.end(0, &items[0]);
        assert_eq!(due(order, &items, now), []);
        order.held_back.deferred.clear();
        assert_eq!(due(order, &items, now), [Next::Begin(2)]);
    }

    #[test]
    fn flocks_that_are_stuck_lose_their_places() {
        let names = (0..PLACES + 3).map(|index| format!("f{index}"));
        let items = Vec::from_iter(names.map(|name| item(&name, Priority::Normal, &[])));
        let (order, now) = (&mut order(&items), Instant::now());
        assert_eq!(due(order, &items, now).len(), PLACES);
        order.up(0, &items[0]);
        assert_eq!(due(order, &items, now).len(), 1);
        assert_eq!(order.wake_at(), Some(now + PLACE_TIME_MAX));
        assert_eq!(due(order, &items, now + PLACE_TIME_MAX).len(), 2);
        assert_eq!(order.wake_at(), None);
    }
}
