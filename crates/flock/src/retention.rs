//! Which snapshots pruning keeps. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use jiff::Timestamp;
use jiff::tz::Offset;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::records::Label;

/// So that one long pause or one step of a clock does not empty the window of [`Keep::within_s`].
const GAPS_MIN: i64 = 4;
const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;
/// 1 January 1970 was a Thursday.
const FIRST_MONDAY_S: i64 = 4 * DAY_S;
/// Clocks that differ by no more than this only disagree on when a day ends.
const SKEW_MAX_S: i64 = 2 * 3600;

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
    /// The newest of each of this many latest hours that have one.
    #[serde(skip_serializing_if = "is_zero")]
    pub hourly: u32,
    /// The newest of each of this many latest months (UTC) that have one.
    #[serde(skip_serializing_if = "is_zero")]
    pub monthly: u32,
    /// All within this many seconds of the newest. A gap between two counts for at most a quarter of that.
    #[serde(skip_serializing_if = "is_zero")]
    pub within_s: u32,
}

fn is_zero(count: &u32) -> bool {
    *count == 0
}

impl Keep {
    pub const NONE: Self =
        Self { last: 0, daily: 0, weekly: 0, hourly: 0, monthly: 0, within_s: 0 };

    /// Rules that keep all that either does.
    pub(crate) fn or(self, other: Self) -> Self {
        Self {
            last: self.last.max(other.last),
            daily: self.daily.max(other.daily),
            weekly: self.weekly.max(other.weekly),
            hourly: self.hourly.max(other.hourly),
            monthly: self.monthly.max(other.monthly),
            within_s: self.within_s.max(other.within_s),
        }
    }

    /// As [`Self::count`], with those that `within_s` keeps of snapshots that are `every` apart.
    pub(crate) fn count_at(self, every: Duration) -> u64 {
        let gaps = (f64::from(self.within_s) / every.as_secs_f64()) as u64;
        self.count() + if self.within_s > 0 { gaps.max(GAPS_MIN as u64) + 1 } else { 0 }
    }

    /// The most snapshots that the rules keep together, apart from `within_s`.
    pub(crate) fn count(self) -> u64 {
        [self.last, self.hourly, self.daily, self.weekly, self.monthly].map(u64::from).iter().sum()
    }

    /// How many more of the snapshots than [`Self::count`] stay, for wrong dates or because they are spared.
    pub(crate) fn extra(self, labels: &[&Label], is_spared: impl Fn(&Label) -> bool) -> u64 {
        let stay =
            labels.iter().zip(self.verdicts(labels)).filter(|(it, kept)| *kept || is_spared(it));
        let plain = labels.iter().rev().filter(|label| !label.saves_writes());
        let recent = self.count_within(plain.map(|label| label.created)) as u64;
        (stay.count() as u64).saturating_sub(self.count() + recent)
    }

    /// How many of these times, from the newest back, `within_s` keeps.
    fn count_within(self, times: impl Iterator<Item = Timestamp>) -> usize {
        let window_ms = i64::from(self.within_s) * 1000;
        let (mut newer, mut passed_ms) = (None, 0);
        let is_within = |time: &i64| {
            passed_ms +=
                (newer.replace(*time).unwrap_or(*time) - time).clamp(0, window_ms / GAPS_MIN);
            window_ms > 0 && passed_ms <= window_ms
        };
        times.map(Timestamp::as_millisecond).take_while(is_within).count()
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
        let (mut kept, mut dated) = (vec![true; labels.len()], Vec::new());
        let plain = labels.iter().enumerate().rev().filter(|(_, label)| !label.saves_writes());
        let recent = self.count_within(plain.clone().map(|(_, label)| label.created));
        let periods: [(Period, u32); 4] = [
            (|time| time.div_euclid(HOUR_S), self.hourly),
            (|time| time.div_euclid(DAY_S), self.daily),
            (|time| time.div_euclid(7 * DAY_S), self.weekly),
            (month, self.monthly),
        ];
        for (newer, (at, label)) in plain.enumerate() {
            kept[at] = newer < recent.max(self.last as usize);
            match labels[..at].last().is_some_and(|last| label.has_borrowed_time(last)) {
                true => kept[at] |= periods.iter().any(|(_, count)| *count > 0),
                false => dated.push((at, label.created.as_second() - FIRST_MONDAY_S)),
            }
        }
        for (period_of, count) in periods.into_iter().filter(|(_, count)| *count > 0) {
            newest_of_periods(&dated, period_of, count as usize).for_each(|at| kept[at] = true);
        }
        kept
    }
}

/// Numbers the hour, day, week or month of a time, which counts from [`FIRST_MONDAY_S`].
type Period = fn(i64) -> i64;

fn month(time: i64) -> i64 {
    let date =
        Offset::UTC.to_datetime(Timestamp::from_second(time + FIRST_MONDAY_S).unwrap_or_default());
    i64::from(date.year()) * 12 + i64::from(date.month())
}

/// The snapshots that stand for the latest `count` periods. `dated` has each one's place and
/// time, from the newest back.
///
/// Dates that are out of order do not say which of them is wrong. So a period that comes back after
/// a later one keeps a snapshot of its first visit and of its last, and takes no older period's
/// place. That at most doubles the periods, however long a clock stays wrong. A period with one
/// visit also keeps each snapshot that is dated well after all that it keeps of the newer ones.
fn newest_of_periods(
    dated: &[(usize, i64)],
    period_of: Period,
    count: usize,
) -> impl Iterator<Item = usize> {
    let (mut seen, mut in_order) = (BTreeSet::new(), BTreeMap::new());
    let (mut visits, mut kept) = (BTreeMap::new(), BTreeMap::<i64, [usize; 2]>::new());
    let mut before_steps = BTreeMap::<i64, Vec<(usize, i64)>>::new();
    for &(at, time) in dated {
        let [period, newest] = [time, dated[0].1].map(period_of);
        let agrees = |other: &i64, end: &mut i64| *other >= period || time - *end <= SKEW_MAX_S;
        visits.retain(agrees);
        if let Some(end) = visits.get(&period) {
            let extra = before_steps.entry(period).or_default();
            if kept.get(&period).is_some_and(|[first, last]| first == last)
                && time - extra.last().map_or(end, |(_, latest)| latest) > SKEW_MAX_S
            {
                extra.push((at, time));
            }
            continue;
        }
        visits.insert(period, time);
        let rank = if period > newest {
            seen.len()
        } else {
            in_order.retain(agrees);
            in_order.extend(seen.insert(period).then_some((period, time)));
            in_order.range(period + 1..).count().max(seen.range(period + 1..).count() / 2)
        };
        if rank < count {
            kept.entry(period).or_insert([at; 2])[1] = at;
            before_steps.remove(&period);
        }
    }
    kept.into_values().flatten().chain(before_steps.into_values().flatten().map(|(at, _)| at))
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
        Keep { last, daily, ..Keep::NONE }.verdicts(&Vec::from_iter(labels))
    }

    /// The places of those that stay, of snapshots made at these times in 2027.
    fn staying(keep: Keep, times: &str) -> Vec<usize> {
        let label = |time| Label {
            created: format!("2027-{time}Z").parse().unwrap(),
            ..crate::samples::label("a")
        };
        let labels = Vec::from_iter(times.split(' ').map(label));
        let verdicts = keep.verdicts(&Vec::from_iter(&labels));
        (0..labels.len()).filter(|at| verdicts[*at]).collect()
    }

    #[test]
    fn hours_and_months_each_keep_their_newest() {
        let times =
            "01-01T00:00 01-31T23:59 02-01T00:00 02-28T23:59 05-01T00:00 05-01T00:59 05-01T01:00";
        assert_eq!(staying(Keep { monthly: 3, ..Keep::NONE }, times), [1, 3, 6]);
        assert_eq!(staying(Keep { hourly: 3, ..Keep::NONE }, times), [3, 5, 6]);
    }

    #[test]
    fn a_step_of_the_clock_costs_a_quarter_of_the_window() {
        let keep = Keep { within_s: 4 * 3600, ..Keep::NONE };
        let times = Vec::from_iter((0..7).map(|hour| format!("06-01T0{hour}:00"))).join(" ");
        assert_eq!(staying(keep, &times), [2, 3, 4, 5, 6]);
        assert_eq!(staying(keep, &format!("{times} 12-01T00:00")), [3, 4, 5, 6, 7]);
        assert_eq!(staying(keep, &format!("{times} 01-01T00:00")), [2, 3, 4, 5, 6, 7]);
    }

    #[test]
    fn weeks_start_on_monday_and_add_to_days() {
        // The 4th and the 11th are Mondays.
        let times = ["01-02T09", "01-03T23", "01-04T00", "01-10T23", "01-11T00", "01-12T00"];
        let labels = made(&times.map(|time| (time, "snap")));
        let kept =
            |daily, weekly| Keep { daily, weekly, ..Keep::NONE }.verdicts(&Vec::from_iter(&labels));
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
    fn a_step_back_into_the_last_snapshots_day_or_week_does_not_replace_it() {
        // The 10th is a Sunday.
        let times = ["01-10T18", "01-10T22", "01-10T10", "01-12T22"];
        let labels = made(&times.map(|time| (time, "snap")));
        for (daily, weekly) in [(2, 0), (0, 2)] {
            let kept = Keep { daily, weekly, ..Keep::NONE }.verdicts(&Vec::from_iter(&labels));
            assert_eq!(kept, [false, true, true, true]);
        }
    }

    #[test]
    fn each_of_two_steps_back_within_a_day_leaves_the_snapshot_before_it() {
        let times = ["01-10T21", "01-10T22", "01-10T14", "01-10T15", "01-10T10", "01-12T22"];
        let labels = made(&times.map(|time| (time, "snap")));
        assert_eq!(kept(&labels, 0, 2), [false, true, false, true, true, true]);
    }

    #[test]
    fn clocks_that_keep_differing_keep_a_bounded_number() {
        for (skew_h, most) in [(2, 3), (9, 12), (24, 12), (50, 12)] {
            let hours = (0..500).map(|hour| hour + hour % 2 * skew_h);
            let times = Vec::from_iter(
                hours.map(|hour| format!("06-{:02}T{:02}", 1 + hour / 24, hour % 24)),
            );
            let labels = made(&Vec::from_iter(times.iter().map(|time| (&**time, "snap"))));
            for end in 100..labels.len() {
                let count = kept(&labels[..end], 0, 3).into_iter().filter(|kept| *kept).count();
                // Days that are later than the newest snapshot's take no place.
                assert!(
                    (3..=most + skew_h / 24 + 1).contains(&count),
                    "{count} of {end}, {skew_h} h apart"
                );
            }
        }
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
