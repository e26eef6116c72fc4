//! Bounds on work that nobody asked for just now, and that can fall due for every flock at once.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use jiff::Timestamp;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use crate::Priority;

/// Of one kind, at one link node, unless it is [resized](Throttle::resize).
pub const AT_ONCE_MAX: usize = 16;
/// Work that takes longer goes on without its place, so that what is stuck holds up nothing for long.
const PLACE_TIME_MAX: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Throttles {
    pub schedules: Throttle,
    /// Those of flocks with a high priority, which wait for no others.
    pub high_schedules: Throttle,
    /// For each priority, the schedules whose copies have to queue at their standby.
    backlogs: [Throttle; 3],
    pub fences: Throttle,
    pub censuses: Throttle,
}

impl Throttles {
    pub fn backlog(&self, priority: Priority) -> &Throttle {
        &self.backlogs[priority as usize]
    }
}

#[derive(Clone, Default)]
pub struct Throttle(Arc<Mutex<Line>>);

struct Line {
    places: usize,
    inside: usize,
    arrivals: u64,
    /// By deadline, and then by arrival.
    waiting: BTreeMap<(Timestamp, u64), oneshot::Sender<Permit>>,
}

impl Default for Line {
    fn default() -> Self {
        Self { places: AT_ONCE_MAX, inside: 0, arrivals: 0, waiting: BTreeMap::new() }
    }
}

struct Permit(Option<Throttle>);

/// Dropping it lets the next in.
pub type Place = AbortOnDropHandle<()>;

impl Throttle {
    /// First come, first served.
    pub async fn enter(&self) -> Place {
        self.enter_by(Timestamp::MIN).await
    }

    /// The earliest deadline is served first.
    pub async fn enter_by(&self, deadline: Timestamp) -> Place {
        self.enter_for(deadline, PLACE_TIME_MAX).await
    }

    /// As [`Self::enter_by`], for work that may keep its place for this long.
    pub async fn enter_for(&self, deadline: Timestamp, time: Duration) -> Place {
        let (grant, granted) = oneshot::channel();
        {
            let line = &mut *self.0.lock();
            line.arrivals += 1;
            line.waiting.insert((deadline, line.arrivals), grant);
        }
        self.admit();
        let permit = granted.await;
        AbortOnDropHandle::new(tokio::spawn(async move {
            tokio::time::sleep(time).await;
            drop(permit);
        }))
    }

    pub fn is_full(&self) -> bool {
        let line = self.0.lock();
        line.inside >= line.places
    }

    pub fn has_waiters(&self) -> bool {
        !self.0.lock().waiting.is_empty()
    }

    /// Work that has a place keeps it.
    pub fn resize(&self, places: usize) {
        self.0.lock().places = places;
        self.admit();
    }

    fn admit(&self) {
        loop {
            let grant = {
                let line = &mut *self.0.lock();
                let next = (line.inside < line.places).then(|| line.waiting.pop_first());
                let Some((_, grant)) = next.flatten() else { return };
                line.inside += 1;
                grant
            };
            // Not through the permit's drop, which would recurse for each that has stopped waiting.
            if let Err(mut unwanted) = grant.send(Permit(Some(self.clone()))) {
                unwanted.0 = None;
                self.0.lock().inside -= 1;
            }
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if let Some(throttle) = &self.0 {
            throttle.0.lock().inside -= 1;
            throttle.admit();
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn work_that_ends_or_is_stuck_gives_up_its_place() {
        let (throttle, began) = (Throttle::default(), Instant::now());
        let mut places =
            futures::future::join_all((0..AT_ONCE_MAX).map(|_| throttle.enter())).await;
        places.pop();
        places.push(throttle.enter().await);
        assert_eq!(began.elapsed(), Duration::ZERO);
        places.push(throttle.enter().await);
        assert_eq!(began.elapsed(), PLACE_TIME_MAX);
    }

    #[tokio::test(start_paused = true)]
    async fn a_throttle_that_shrinks_evicts_nothing_and_one_that_grows_admits_at_once() {
        let (throttle, began) = (Throttle::default(), Instant::now());
        let mut places = vec![throttle.enter().await, throttle.enter().await];
        throttle.resize(1);
        places.pop();
        let grow = async {
            tokio::time::sleep(Duration::from_secs(1)).await;
            assert!(throttle.is_full() && throttle.has_waiters());
            throttle.resize(2);
        };
        let _entered = tokio::join!(throttle.enter(), grow);
        assert_eq!(began.elapsed(), Duration::from_secs(1));
    }

    #[tokio::test(start_paused = true)]
    async fn a_place_goes_to_the_earliest_deadline_that_still_waits() {
        let (throttle, order) = (&Throttle::default(), &Mutex::new(Vec::new()));
        let mut places =
            futures::future::join_all((0..AT_ONCE_MAX).map(|_| throttle.enter())).await;
        let enter = async |second| {
            let _place = throttle.enter_by(Timestamp::from_second(second).unwrap()).await;
            order.lock().push(second);
        };
        assert!(tokio::time::timeout(Duration::from_millis(1), enter(0)).await.is_err());
        tokio::join!(enter(3), enter(1), enter(2), async { places.pop().map(drop) });
        assert_eq!(*order.lock(), [1, 2, 3]);
    }
}
