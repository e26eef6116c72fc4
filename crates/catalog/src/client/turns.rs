//! A bound on the work that is under way, and the order in which the rest gets its turn.
//!
//! Priorities share the turns by weight, so none starves. Within one, work that has begun goes first,
//! so that what was spent on it is not wasted.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use crate::protocol::{Busy, Priority, Turn};

/// What a turn counts for, by priority. So their shares are 16, 4 and 1.
const STRIDES: [u64; Priority::COUNT] = [1, 4, 16];
/// A line that is this old serves its two ends in turn, so that a backlog does not hold up all new work.
const BACKLOG_AFTER: Duration = Duration::from_secs(1);
/// The longest wait in a line that [sheds](Turns::shed).
const SHED_AFTER: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct Turns(Arc<Mutex<Lines>>);

/// A turn that lasts until this is dropped.
pub struct Place {
    turns: Turns,
    cost: usize,
}

#[derive(Default)]
struct Lines {
    limit: usize,
    used: usize,
    waiting_max: usize,
    /// The `due` of the line that was served last.
    clock: u64,
    by_priority: [Line; Priority::COUNT],
}

#[derive(Default)]
struct Line {
    stride: u64,
    /// The line with the lowest is next.
    due: u64,
    begun: VecDeque<Waiter>,
    fresh: VecDeque<Waiter>,
    served_newest: bool,
    last_shed: Option<Instant>,
}

struct Waiter {
    cost: usize,
    since: Instant,
    wake: oneshot::Sender<Place>,
}

impl Line {
    /// Forgets those at either end that have given up.
    fn waiting(&mut self) -> usize {
        for queue in [&mut self.begun, &mut self.fresh] {
            while queue.pop_front_if(|it| it.wake.is_closed()).is_some() {}
            while queue.pop_back_if(|it| it.wake.is_closed()).is_some() {}
        }
        self.begun.len() + self.fresh.len()
    }

    fn next(&mut self) -> Option<Waiter> {
        while self.last_shed.is_some_and(|at| at.elapsed() < SHED_AFTER)
            && self.fresh.len() > 1
            && self.fresh.pop_front_if(|it| it.since.elapsed() > SHED_AFTER).is_some()
        {
            self.last_shed = Some(Instant::now());
        }
        self.begun.pop_front().or_else(|| {
            let is_backlog = self.fresh.front()?.since.elapsed() > BACKLOG_AFTER;
            self.served_newest = is_backlog && !self.served_newest;
            if self.served_newest { self.fresh.pop_back() } else { self.fresh.pop_front() }
        })
    }
}

impl Lines {
    /// The last to be let in may pass the limit, so that no cost is too high.
    fn next(&mut self) -> Option<Waiter> {
        let lines = self.by_priority.iter_mut().filter(|_| self.used < self.limit);
        let line =
            lines.filter_map(|it| (it.waiting() > 0).then_some(it)).min_by_key(|it| it.due)?;
        let waiter = line.next()?;
        (self.clock, self.used) = (line.due, self.used + waiter.cost);
        line.due += line.stride * waiter.cost as u64;
        Some(waiter)
    }
}

impl Turns {
    /// The costs of the work under way add up to `limit`, and `waiting_max` of each priority may wait.
    pub fn new(limit: usize, waiting_max: usize) -> Self {
        let by_priority = STRIDES.map(|stride| Line { stride, ..Line::default() });
        Self(Arc::new(Mutex::new(Lines { limit, waiting_max, by_priority, ..Lines::default() })))
    }

    pub async fn enter(&self, turn: Turn, cost: usize, until: Instant) -> Result<Place, Busy> {
        let woken = {
            let lines = &mut *self.0.lock();
            if lines.used < lines.limit {
                lines.used += cost;
                return Ok(Place { turns: self.clone(), cost });
            }
            let line = &mut lines.by_priority[turn.priority as usize];
            if line.waiting() >= lines.waiting_max {
                return Err(Busy);
            }
            // A line saves up no turns while it is empty.
            line.due = line.due.max(lines.clock);
            let (wake, woken) = oneshot::channel();
            let queue = if turn.has_begun { &mut line.begun } else { &mut line.fresh };
            queue.push_back(Waiter { cost, since: Instant::now(), wake });
            woken
        };
        timeout_at(until, woken).await.ok().and_then(Result::ok).ok_or(Busy)
    }

    /// Says that more arrives than can ever be served. Until that ends, fresh work is refused after a
    /// short wait, so that it leaves no long backlog.
    pub fn shed(&self, priority: Priority) {
        self.0.lock().by_priority[priority as usize].last_shed = Some(Instant::now());
    }

    pub fn set_limit(&self, limit: usize) {
        self.change(|lines| lines.limit = limit);
    }

    fn change(&self, change: impl FnOnce(&mut Lines)) {
        let mut lines = self.0.lock();
        change(&mut lines);
        let next = Vec::from_iter(std::iter::from_fn(|| lines.next()));
        // A place that nobody takes is dropped, which needs the lock.
        drop(lines);
        for Waiter { cost, wake, .. } in next {
            drop(wake.send(Place { turns: self.clone(), cost }));
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.turns.change(|lines| lines.used -= self.cost);
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;
    use crate::protocol::Priority::{Background, Guest, Ordinary};

    fn fresh(priority: Priority) -> Turn {
        Turn { priority, has_begun: false }
    }

    fn far() -> Instant {
        Instant::now() + Duration::from_secs(60)
    }

    /// The order in which these are served, if they have all waited for `held`.
    async fn order(all: &[Turn], held: Duration) -> Vec<usize> {
        let (turns, order) = (&Turns::new(1, usize::MAX), &Mutex::new(Vec::new()));
        let first = turns.enter(fresh(Guest), 1, far()).await;
        let each = all.iter().enumerate().map(|(at, turn)| async move {
            let _place = turns.enter(*turn, 1, far()).await.unwrap();
            order.lock().push(at);
        });
        tokio::join!(join_all(each), async move {
            sleep(held).await;
            drop(first);
        });
        order.lock().clone()
    }

    #[tokio::test(start_paused = true)]
    async fn guests_go_ahead_and_nobody_starves() {
        let all = [[fresh(Background); 50], [fresh(Ordinary); 50], [fresh(Guest); 50]].concat();
        let order = order(&all, BACKLOG_AFTER / 2).await;
        let served = |class| order[..42].iter().filter(|at| *at / 50 == class).count();
        assert_eq!((order[0], [2, 1, 0].map(served)), (100, [32, 8, 2]));
    }

    #[tokio::test(start_paused = true)]
    async fn begun_work_goes_first_and_a_backlog_is_served_from_both_ends() {
        let mut all = [fresh(Ordinary); 5];
        all[2].has_begun = true;
        assert_eq!(order(&all, BACKLOG_AFTER / 2).await, [2, 0, 1, 3, 4]);
        assert_eq!(order(&all, BACKLOG_AFTER * 2).await, [2, 4, 0, 3, 1]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_line_that_sheds_refuses_its_backlog_and_is_patient_again_afterwards() {
        let (turns, turn) = (&Turns::new(1, usize::MAX), fresh(Ordinary));
        for sheds in [true, false] {
            let first = turns.enter(turn, 1, far()).await;
            let is_served = |after| async move {
                sleep(after * SHED_AFTER / 2).await;
                turns.enter(turn, 1, far()).await.is_ok()
            };
            let (served, ()) = tokio::join!(join_all([0, 1, 3].map(is_served)), async move {
                sleep(2 * SHED_AFTER).await;
                sheds.then(|| turns.shed(Ordinary));
                drop(first);
            });
            assert_eq!(served, [!sheds, !sheds, true]);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_line_refuses_at_once_and_one_that_gives_up_leaves_room() {
        let (turns, turn) = (Turns::new(2, 1), fresh(Ordinary));
        let (large, began) = (turns.enter(turn, 100, far()).await, Instant::now());
        let refused_after = async |turn| {
            assert!(turns.enter(turn, 1, far()).await.is_err());
            began.elapsed().as_secs()
        };
        assert_eq!(join_all([turn, turn, fresh(Guest)].map(&refused_after)).await, [60, 0, 60]);
        assert_eq!(refused_after(turn).await, 120);
        drop(large);
        assert_eq!(turns.0.lock().used, 0);
    }
}
