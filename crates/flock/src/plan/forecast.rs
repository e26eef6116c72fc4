//! When a plan will end if it goes on at its recent pace. See journal/the-web-page.md.
//!
//! Its pace since it began would not do. Data that the destination holds already is settled at once, so a
//! plan with an hour's bytes left on a slow link would seem to need a minute.

use std::time::Duration;

use catalog::Record;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::record::{End, Item, PlanTask};
use crate::board::Jobs;
use crate::records::Job;
use crate::{Flocks, Result};

/// A flock's fixed costs count as much as the bytes that the plan settles in this time. A constant number
/// of bytes would outweigh all the data on a slow link, where it is the data that takes the time.
const FLOCK_S: f64 = 0.1;
const FLOCK_BYTES_MAX: f64 = (64 << 20) as f64;
/// The pace is that of the later half of the plan's time, or of this much if that is less.
const WINDOW_MAX: SignedDuration = SignedDuration::from_secs(60);
const LEAP_FACTOR: f64 = 8.;
/// Marks are a tenth of the plan's time apart, within these bounds.
const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct Amount {
    flocks: u64,
    bytes: u64,
}

impl Amount {
    fn plus(self, more: Self) -> Self {
        Self { flocks: self.flocks + more.flocks, bytes: self.bytes + more.bytes }
    }

    fn since(self, then: Self) -> Self {
        Self {
            flocks: self.flocks.saturating_sub(then.flocks),
            bytes: self.bytes.saturating_sub(then.bytes),
        }
    }
}

/// Of the flocks that are done or have yet to end.
#[derive(Default)]
pub struct Work {
    done: Amount,
    left: Amount,
}

/// How much was done at some recent times, oldest first. Keyed by the plan's job, and pruned with it.
#[derive(Default, Serialize, Deserialize)]
pub struct Trail(Vec<(Timestamp, Amount)>);

impl Record for Trail {
    const TABLE: &str = "plan_trail";
}

impl Trail {
    /// False if nothing has been done since the last mark.
    fn mark(&mut self, now: Timestamp, done: Amount) -> bool {
        if self.0.last().map_or_else(Amount::default, |it| it.1) == done {
            return false;
        }
        self.0.retain(|it| it.0 < now);
        let old = self.0.partition_point(|it| now.duration_since(it.0) > WINDOW_MAX);
        self.0.drain(..old.saturating_sub(1));
        self.0.push((now, done));
        true
    }
}

impl Work {
    pub fn of(flocks: &Flocks, jobs: &Jobs, items: &[Item]) -> Self {
        let mut work = Self::default();
        for item in items {
            let bytes = item.figures.logical_bytes;
            match &item.end {
                None => {
                    let job = item.job.as_ref().and_then(|id| jobs.all.get(id));
                    let job = job.map(|job| flocks.view_among(jobs, job)).filter(|it| it.offered);
                    work.add(bytes, Some(job.and_then(|it| it.bytes_remaining).unwrap_or(bytes)));
                }
                Some(end) if *end == End::DONE => work.add(bytes, None),
                Some(_) => {}
            }
        }
        work
    }

    /// A flock, with the bytes that it has `left` unless it is done.
    fn add(&mut self, bytes: u64, left: Option<u64>) {
        if left.is_some() { &mut self.left } else { &mut self.done }.flocks += 1;
        let left = left.unwrap_or(0).min(bytes);
        self.done.bytes += bytes - left;
        self.left.bytes += left;
    }

    pub fn bytes_left(&self) -> u64 {
        self.left.bytes
    }

    /// With no headway in the window it looks further back, so the forecast recedes while a stall lasts.
    pub fn forecast(&self, trail: &Trail, began: Timestamp, now: Timestamp) -> Option<Timestamp> {
        let window = (now.duration_since(began) / 2).min(WINDOW_MAX);
        let (mut later, mut steps) = ((now, self.done), Vec::new());
        let mut marks = trail.0.iter().rev().copied().chain([(began, Amount::default())]);
        let (spent_s, gain) = marks.find_map(|mark| {
            steps.push((later.0.duration_since(mark.0).as_secs_f64(), later.1.since(mark.1)));
            later = mark;
            let (spent_s, gain) = without_leap(&steps);
            let is_enough = now.duration_since(mark.0) >= window && spent_s > 0.;
            (is_enough && gain != Amount::default()).then_some((spent_s, gain))
        })?;
        let flock_bytes = (gain.bytes as f64 / spent_s * FLOCK_S).clamp(1., FLOCK_BYTES_MAX);
        let weigh = |it: Amount| it.flocks as f64 * flock_bytes + it.bytes as f64;
        let left_s = spent_s * weigh(self.left) / weigh(gain);
        now.checked_add(SignedDuration::try_from_secs_f64(left_s).ok()?).ok()
    }
}

/// The sum of these steps' seconds and gains, but for the steepest if that dwarfs the others.
fn without_leap(steps: &[(f64, Amount)]) -> (f64, Amount) {
    let rate = |(seconds, gain): &(f64, Amount)| gain.bytes as f64 / seconds.max(1.);
    let all =
        steps.iter().fold((0., Amount::default()), |sum, it| (sum.0 + it.0, sum.1.plus(it.1)));
    let Some(steepest) = steps.iter().max_by(|a, b| rate(a).total_cmp(&rate(b))) else {
        return all;
    };
    let rest = (all.0 - steepest.0, all.1.since(steepest.1));
    if rate(steepest) > LEAP_FACTOR * rate(&rest) { rest } else { all }
}

pub fn began(job: &Job, task: &PlanTask) -> Timestamp {
    task.at.map_or(job.created, |at| at.max(job.created))
}

/// For the plan's runner. A mark that is missed only makes the forecast look further back.
#[rpc::boxed]
pub async fn keep_trail(flocks: &Flocks, job: &Job, task: &PlanTask) -> std::convert::Infallible {
    loop {
        let spent = Timestamp::now().duration_since(began(job, task)).unsigned_abs();
        tokio::time::sleep((spent / 10).clamp(PAUSE_MIN, PAUSE_MAX)).await;
        if let Err(error) = mark(flocks, &job.id).await {
            tracing::debug!(%error, job = job.id, "a plan's progress was not marked");
        }
    }
}

async fn mark(flocks: &Flocks, plan: &str) -> Result<()> {
    let catalog = flocks.catalog();
    let mut trail = catalog.get::<Trail>(plan).await?.unwrap_or_default();
    let items = Item::all(catalog, plan).await?;
    let work = Work::of(flocks, &flocks.board.jobs().await?, &items);
    if trail.mark(Timestamp::now(), work.done) {
        catalog.put(plan, &trail).await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::time;

    /// The seconds left at `now_s`, with a mark every 2 s until then. `flocks` gives each flock's bytes and
    /// what it has left, at a time.
    fn left_s(now_s: u64, flocks: impl Fn(u64) -> Vec<(u64, Option<u64>)>) -> Option<i64> {
        let at = |seconds| time() + Duration::from_secs(seconds);
        let work = |seconds| {
            let mut work = Work::default();
            flocks(seconds).into_iter().for_each(|(bytes, left)| work.add(bytes, left));
            work
        };
        let mut trail = Trail::default();
        (2..now_s).step_by(2).for_each(|it| _ = trail.mark(at(it), work(it).done));
        assert!(trail.0.len() <= 32);
        let end = work(now_s).forecast(&trail, time(), at(now_s))?;
        Some(end.duration_since(at(now_s)).as_secs_f64().round() as i64)
    }

    #[test]
    fn a_forecast_needs_some_work_done_and_keeps_its_pace() {
        for bytes in [0, 100, 1 << 40] {
            let one_a_second =
                |now| Vec::from_iter((0..400).map(|n| (bytes, (n >= now).then_some(bytes))));
            assert_eq!(left_s(10, one_a_second), Some(390));
            assert_eq!(left_s(300, one_a_second), Some(100));
            assert_eq!(left_s(0, one_a_second), None);
        }
        assert_eq!(left_s(10, |_| vec![(100, Some(100)); 4]), None);
        assert_eq!(left_s(10, |_| Vec::new()), None);
    }

    #[test]
    fn small_flocks_that_share_a_slow_link_are_forecast_by_their_bytes() {
        assert_eq!(
            left_s(10, |now| vec![(4_000_000, Some(4_000_000 - now * 200_000)); 12]),
            Some(11)
        );
    }

    #[test]
    fn what_the_destination_held_already_is_no_part_of_the_pace() {
        for leap_s in [1, 9] {
            let left = |now: u64| if now < leap_s { 1 << 40 } else { 1_000_000 } - now * 1000;
            assert_eq!(left_s(10, |now| vec![(1 << 40, Some(left(now)))]), Some(990));
        }
    }

    #[test]
    fn the_forecast_recedes_while_a_stall_lasts() {
        let stalls = |now: u64| vec![(100_000, Some(100_000 - now.min(10) * 1000))];
        assert!(left_s(500, stalls) > left_s(100, stalls));
        assert!(left_s(100, stalls) > left_s(10, stalls));
    }
}
