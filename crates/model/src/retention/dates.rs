//! What the dates of a flock's snapshots prove, given that any clock may be wrong. No I/O.
//!
//! Each function takes the labels in the order in which they were made, which no clock decides. See
//! journal/doubtful-dates.md.

use std::collections::{BTreeSet, HashMap};

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::records::{Entry, Label, Stamp, Stood, unblurred};

/// Numbers the minute, hour, day, week or month of a date.
pub type Period = fn(Timestamp) -> i64;

fn run(label: &Label) -> Option<u32> {
    label.stamp.map(|stamp| stamp.run)
}

/// How far the clock is known to have been set forward between two snapshots.
fn step(older: &Label, newer: &Label) -> SignedDuration {
    let stamps = older.stamp.zip(newer.stamp);
    stamps.and_then(|(older, newer)| newer.step_since(&older)).unwrap_or_default()
}

fn shifted(date: Timestamp, by: SignedDuration) -> Timestamp {
    date.saturating_add(by).expect("a duration has no calendar units")
}

/// The date that `newer` would have if the clock had not been set since `older`.
fn unstepped(older: &Label, newer: &Label) -> Timestamp {
    shifted(newer.created, -step(older, newer))
}

/// The time that has surely passed since each snapshot was the flock's state, until the last one was, from the last
/// back. It is measured only between stamps of one clock, and no gap counts for more than `gap_max`.
pub fn ages(entries: &[&Entry], gap_max: SignedDuration) -> impl Iterator<Item = SignedDuration> {
    let (mut newer, mut age) = (HashMap::new(), SignedDuration::ZERO);
    entries.iter().rev().zip(0..).map(move |(entry, place)| {
        let Stood { until, stamp } = entry.last_stood();
        // Releases before 0.9.0 recorded only dates. One that is out of order measures nothing.
        let time_ms = stamp.map_or(until.as_millisecond(), |it| it.steady_ms);
        let run = stamp.map(|it| it.run);
        let (next_ms, next_age, next_place) = *newer.get(&run).unwrap_or(&(time_ms, age, 0));
        if time_ms <= next_ms {
            let passed = SignedDuration::from_millis(next_ms.saturating_sub(time_ms));
            age = age.max(next_age + passed.min(gap_max * (place - next_place)));
            newer.insert(run, (time_ms, age, place));
        }
        age
    })
}

/// The places of the snapshots that stand for the latest `count` periods, by the dates as they are or
/// by the clock as it was set when each was made.
///
/// Dates that disagree do not say which of them is wrong. So a period that comes back after a later
/// one takes no older period's place, which at most doubles the periods however long a clock stays wrong.
pub fn last_of_periods(labels: &[&Label], period_of: Period, count: usize) -> Vec<usize> {
    let Some(newest) = labels.last().map(|label| period_of(label.created)) else { return vec![] };
    let (mut seen, mut in_order, mut periods) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    let first_of_run: HashMap<_, _> = labels.iter().rev().map(|it| (run(it), *it)).collect();
    let (mut next_of_run, mut kept) = (HashMap::new(), Vec::new());
    for (at, label) in labels.iter().enumerate().rev() {
        let (period, newer) = (period_of(label.created), &labels[at + 1..]);
        let rank = if period > newest {
            // Wrong dates can span one more period than the right ones would.
            seen.len() - 1
        } else {
            in_order = in_order.split_off(&period);
            in_order.extend(seen.insert(period).then_some(period));
            in_order.range(period + 1..).count().max(seen.range(period + 1..).count() / 2)
        };
        if rank < count {
            periods.insert(period);
        }
        let by_same_clock = next_of_run.insert(run(label), *label);
        let successors = || newer.first().copied().into_iter().chain(by_same_clock);
        // Another process's clock may have been wrong from its start, so its dates displace nothing.
        let by_dates = periods.contains(&period)
            && !by_same_clock
                .is_some_and(|it| period_of(it.created) == period && follows(label, it));
        let unstepped = |it: &Label| {
            let since = if run(it) == run(label) { label } else { first_of_run[&run(it)] };
            period_of(unstepped(since, it))
        };
        let by_own_clock = successors().all(|it| unstepped(it) > period)
            && are_fewer(newer.iter().map(|it| unstepped(it)), count);
        if by_dates || by_own_clock {
            kept.push(at);
        }
    }
    kept
}

/// Whether the two dates agree with the order. A schedule has a quota to fit, so it also takes the
/// stamps' word for how far the clock was set back.
fn follows(older: &Label, newer: &Label) -> bool {
    older.created <= newer.created || (older.is_scheduled() && step(older, newer).is_negative())
}

/// Whether fewer than `count` of the periods differ.
fn are_fewer(mut periods: impl Iterator<Item = i64>, count: usize) -> bool {
    let mut seen = BTreeSet::new();
    periods.all(|period| !seen.insert(period) || seen.len() < count)
}

/// A node's clock showed `stamp` after a client's had shown `asked`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Lag {
    pub stamp: Stamp,
    pub asked: Timestamp,
}

impl Lag {
    /// How far behind the client's that clock was at another of its stamps. Zero for another clock's.
    pub fn at(&self, other: &Stamp) -> SignedDuration {
        let behind = |step| self.asked.duration_since(self.stamp.date) - step;
        other.step_since(&self.stamp).map(behind).unwrap_or_default()
    }
}

/// What the site's link nodes say the time is.
pub struct Clocks {
    stamps: Vec<Stamp>,
    /// The middle one, or the later of two.
    now: Timestamp,
    lags: Vec<Lag>,
}

impl Clocks {
    /// There must be at least one stamp.
    pub fn new(mut stamps: Vec<Stamp>, lags: Vec<Lag>) -> Self {
        stamps.sort_by_key(|stamp| stamp.date);
        Self { now: stamps[stamps.len() / 2].date, stamps, lags }
    }

    /// Whether the snapshot `at` surely has no write from after `time`.
    pub fn is_before(&self, labels: &[&Label], at: usize, time: Timestamp) -> bool {
        let (earlier, label) = (&labels[..at], labels[at]);
        let is_past = |date: Timestamp| !unblurred(date.duration_since(self.now)).is_positive();
        let ended = label.stamp.map_or(label.created, |it| it.date.max(label.created));
        let clock = self.stamps.iter().find(|now| Some(now.run) == run(label));
        let lag = clock.map(|it| unblurred(self.now.duration_since(it.date))).unwrap_or_default();
        let last_stamp = labels.iter().rfind(|it| run(it) == run(label)).and_then(|it| it.stamp);
        let later = clock.copied().or(last_stamp).zip(label.stamp);
        let set_by = later.and_then(|(later, then)| later.step_since(&then)).unwrap_or_default();
        // No earlier stamp shows a clock that came up behind after a restart, but its correction does.
        let has_restarted = earlier.iter().any(|older| run(older) != run(label));
        let behind = lag + if has_restarted { set_by } else { SignedDuration::ZERO };
        let witnessed = self.lags.iter().filter_map(|lag| Some(lag.at(label.stamp.as_ref()?)));
        let behind = witnessed.fold(behind, |most, lag| most.max(unblurred(lag)));
        if shifted(ended, behind).max(ended) >= time {
            return false;
        }
        // An operator who names a time that the site has not reached knows better than its clocks.
        let is_trusted = is_past(time);
        let is_set_alike =
            |older: &&Label| run(older) == run(label) && step(older, label).is_zero();
        let has_come_back = clock.is_some() && set_by.is_zero() && {
            let last_other = earlier.iter().rposition(|older| !is_set_alike(older));
            earlier[..last_other.unwrap_or(0)].iter().any(is_set_alike)
        };
        let objects = |older: &&Label| {
            (is_past(older.created) || !is_trusted)
                && (older.created > label.created || shifted(ended, -step(older, label)) >= time)
        };
        (is_trusted && has_come_back) || !earlier.iter().any(objects)
    }
}
