//! Which snapshots pruning keeps. No I/O.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::records::Label;

const DAY_S: i64 = 24 * 3600;
/// 1 January 1970 was a Thursday.
const FIRST_MONDAY_S: i64 = 4 * DAY_S;

/// A snapshot stays if any of these rules keeps it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Keep {
    /// This many of the newest.
    pub last: u32,
    /// The newest of each of this many latest days (UTC) that have one.
    pub daily: u32,
    /// The newest of each of this many latest weeks, from Monday (UTC), that have one.
    pub weekly: u32,
}

impl Keep {
    /// The most snapshots that the rules keep together.
    pub(crate) fn count(self) -> u64 {
        [self.last, self.daily, self.weekly].map(u64::from).iter().sum()
    }

    /// The ids of the snapshots, given oldest first, that no rule keeps and that are not `vital`.
    pub(crate) fn doomed(self, labels: &[&Label], vital: &BTreeSet<&String>) -> BTreeSet<String> {
        let unkept = labels.iter().zip(self.verdicts(labels)).filter(|(_, is_kept)| !is_kept);
        unkept.map(|(label, _)| &label.id).filter(|id| !vital.contains(id)).cloned().collect()
    }

    /// Which of the snapshots, oldest first, at least one rule keeps.
    ///
    /// One that was made to save writes stays, and so does one whose day is not known if days count.
    /// Neither takes another's place.
    fn verdicts(self, labels: &[&Label]) -> Vec<bool> {
        let mut calendars = [(DAY_S, self.daily), (7 * DAY_S, self.weekly)]
            .map(|(period_s, count)| (period_s, count as usize, Periods::default()));
        let (mut kept, mut newer) = (vec![true; labels.len()], 0);
        for (at, label) in
            labels.iter().enumerate().rev().filter(|(_, label)| !label.saves_writes())
        {
            let is_undated = labels[..at].last().is_some_and(|last| label.has_borrowed_time(last));
            kept[at] = newer < self.last;
            for (period_s, count, seen) in &mut calendars {
                let period = (label.created.as_second() - FIRST_MONDAY_S).div_euclid(*period_s);
                kept[at] |= match is_undated {
                    true => *count > 0,
                    false => seen.rank(period).is_some_and(|rank| rank < *count),
                };
            }
            newer += 1;
        }
        kept
    }
}

/// The days or weeks of the snapshots that have been seen, from the newest snapshot back.
#[derive(Default)]
struct Periods {
    newest: Option<i64>,
    previous: Option<i64>,
    seen: BTreeSet<i64>,
    /// Those that take a place. One that is out of order may come from a wrong clock, and takes none.
    counted: BTreeSet<i64>,
}

impl Periods {
    /// How many periods have a better claim than this one, unless the next snapshot is of it too.
    /// A period that comes back after another keeps a snapshot of each visit, since either may be real.
    fn rank(&mut self, period: i64) -> Option<usize> {
        if self.previous.replace(period) == Some(period) {
            return None;
        }
        if period > *self.newest.get_or_insert(period) {
            return Some(self.counted.len());
        }
        self.counted.retain(|other| *other >= period);
        if self.seen.insert(period) {
            self.counted.insert(period);
        }
        Some(self.counted.range(period + 1..).count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::Rescue;

    /// Snapshots made one after another, at these hours of 2027 and for these purposes.
    fn made(snapshots: &[(&str, &str)]) -> Vec<Label> {
        let mut labels = Vec::<Label>::new();
        for (time, purpose) in snapshots {
            let now = format!("2027-{time}:00:00Z").parse().unwrap();
            labels.push(Label::after(labels.last().map(Label::order), now, None, purpose));
        }
        assert!(labels.is_sorted_by_key(Label::order));
        labels
    }

    fn kept(labels: &[Label], last: u32, daily: u32) -> Vec<bool> {
        Keep { last, daily, weekly: 0 }.verdicts(&Vec::from_iter(labels))
    }

    #[test]
    fn weeks_start_on_monday_and_add_to_days() {
        // The 4th and the 11th are Mondays.
        let times = ["01-02T09", "01-03T23", "01-04T00", "01-10T23", "01-11T00", "01-12T00"];
        let labels = made(&times.map(|time| (time, "snap")));
        let kept =
            |daily, weekly| Keep { last: 0, daily, weekly }.verdicts(&Vec::from_iter(&labels));
        assert_eq!(kept(0, 9), [false, true, false, true, false, true]);
        assert_eq!(kept(2, 2), [false, false, false, true, true, true]);
    }

    #[test]
    fn rules_add_up_and_count_only_days_that_have_a_snapshot() {
        let times =
            ["01-01T09", "01-01T23", "01-05T00", "01-05T12", "01-09T01", "01-09T02", "01-09T03"];
        let times = made(&times.map(|time| (time, "snap")));
        assert_eq!(kept(&times, 2, 0), [false, false, false, false, false, true, true]);
        assert_eq!(kept(&times, 0, 2), [false, false, false, true, false, false, true]);
        assert_eq!(kept(&times, 2, 3), [false, true, false, true, false, true, true]);
        assert_eq!(kept(&times, 99, 0), [true; 7]);
    }

    #[test]
    fn saved_writes_stay_and_take_no_other_snapshots_place() {
        let fenced = Rescue::Fenced.purpose();
        let mut labels = made(&[("01-01T01", fenced), ("01-02T01", "snap"), ("01-02T02", fenced)]);
        assert_eq!(kept(&labels, 1, 0), [true; 3]);
        assert_eq!(kept(&labels, 0, 1), [true; 3]);
        labels[0].name = "fenced-garden".parse().unwrap();
        assert_eq!(kept(&labels, 1, 0), [false, true, true]);
    }

    #[test]
    fn a_wrong_date_takes_no_real_days_place() {
        for wrong in ["01-01T01", "12-01T01"] {
            let times = ["06-01T01", "06-02T01", "06-03T01", wrong, "06-04T01"];
            let labels = made(&times.map(|time| (time, "snap")));
            assert_eq!(kept(&labels, 0, 3), [false, true, true, true, true], "{wrong}");
        }
    }

    #[test]
    fn one_wrong_date_costs_none_of_the_days_that_stay_without_it() {
        let real = [11, 12, 12, 14, 15, 15, 17];
        let verdicts = |days: &[u32], daily| {
            let times = Vec::from_iter(
                days.iter().enumerate().map(|(hour, day)| format!("06-{day}T{hour:02}")),
            );
            kept(&made(&Vec::from_iter(times.iter().map(|time| (&**time, "snap")))), 0, daily)
        };
        for (at, wrong) in (1..real.len()).flat_map(|at| (10..20).map(move |wrong| (at, wrong))) {
            let mut days = real.to_vec();
            days.insert(at, wrong);
            for daily in (1..7).filter(|_| !days.is_sorted()) {
                let mut with = verdicts(&days, daily);
                with.remove(at);
                let is_spared = verdicts(&real, daily).iter().zip(&with).all(|(was, is)| was <= is);
                assert!(is_spared, "{days:?} with {daily} daily: {with:?}");
            }
        }
        assert!(verdicts(&[11, 12, 13, 14, 12], 7)[1]);
    }

    #[test]
    fn a_clock_that_was_ahead_costs_no_later_day() {
        let times = ["12-01T01", "01-01T01", "01-02T01", "01-02T02", "01-03T01"];
        let mut labels = made(&times.map(|time| (time, "snap")));
        assert_eq!(kept(&labels, 0, 3), [false, true, false, true, true]);

        // As release 0.5.0 stored them.
        for label in &mut labels {
            label.created = label.sorts_at.take().unwrap_or(label.created);
        }
        assert_eq!(kept(&labels, 0, 3), [true; 5]);
    }
}
