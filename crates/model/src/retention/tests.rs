use super::*;
use crate::records::{Label, Rescue, Stamp};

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

fn verdicts_of(keep: Keep, labels: &[Label]) -> Vec<bool> {
    let entries = Vec::from_iter(labels.iter().cloned().map(Entry::new));
    keep.verdicts(&Vec::from_iter(&entries))
}

fn kept(labels: &[Label], last: u32, daily: u32) -> Vec<bool> {
    let grade = |it: &Label| if it.saves_writes() { Fitness::SavedWrites } else { Fitness::Sound };
    let entries = Vec::from_iter(labels.iter().cloned().map(Entry::new));
    let graded = Vec::from_iter(entries.iter().map(|entry| (entry, grade(&entry.label))));
    let unkept = Keep { last, daily, ..Keep::NONE }.unkept(&graded);
    labels.iter().map(|label| !unkept.contains(&label.id)).collect()
}

/// The places of those that stay, of snapshots made at these times in 2027.
fn staying(keep: Keep, times: &str) -> Vec<usize> {
    let label = |time| Label {
        created: format!("2027-{time}Z").parse().unwrap(),
        ..crate::samples::label("a")
    };
    let labels = Vec::from_iter(times.split(' ').map(label));
    let verdicts = verdicts_of(keep, &labels);
    (0..labels.len()).filter(|at| verdicts[*at]).collect()
}

#[test]
fn minutes_keep_their_newest() {
    let times =
        "01-01T09:58:10 01-01T09:58:59 01-01T09:59:00 01-01T09:59:30 01-01T10:07:00 01-01T10:07:01";
    assert_eq!(staying(Keep { minutely: 2, ..Keep::NONE }, times), [3, 5]);
    assert_eq!(staying(Keep { minutely: 9, ..Keep::NONE }, times), [1, 3, 5]);
}

#[test]
fn hours_and_months_each_keep_their_newest() {
    let times =
        "01-01T00:00 01-31T23:59 02-01T00:00 02-28T23:59 05-01T00:00 05-01T00:59 05-01T01:00";
    assert_eq!(staying(Keep { monthly: 3, ..Keep::NONE }, times), [1, 3, 6]);
    assert_eq!(staying(Keep { hourly: 3, ..Keep::NONE }, times), [3, 5, 6]);
}

#[test]
fn without_stamps_a_step_of_the_clock_costs_at_most_a_quarter_of_the_window() {
    let keep = Keep { within_s: 4 * 3600, ..Keep::NONE };
    let times = Vec::from_iter((0..7).map(|hour| format!("06-01T0{hour}:00"))).join(" ");
    assert_eq!(staying(keep, &times), [2, 3, 4, 5, 6]);
    assert_eq!(staying(keep, &format!("{times} 12-01T00:00")), [3, 4, 5, 6, 7]);
    assert_eq!(staying(keep, &format!("{times} 01-01T00:00")), [0, 1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn weeks_start_on_monday_and_add_to_days() {
    // The 4th and the 11th are Mondays.
    let times = ["01-02T09", "01-03T23", "01-04T00", "01-10T23", "01-11T00", "01-12T00"];
    let labels = made(&times.map(|time| (time, "snap")));
    let kept = |daily, weekly| verdicts_of(Keep { daily, weekly, ..Keep::NONE }, &labels);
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
        let kept = verdicts_of(Keep { daily, weekly, ..Keep::NONE }, &labels);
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
    for (skew_h, most) in [(2, 7), (9, 12), (24, 12), (50, 12)] {
        let hours = (0..500).map(|hour| hour + hour % 2 * skew_h);
        let times =
            Vec::from_iter(hours.map(|hour| format!("06-{:02}T{:02}", 1 + hour / 24, hour % 24)));
        let mut labels = made(&Vec::from_iter(times.iter().map(|time| (&**time, "snap"))));
        for (label, hour) in labels.iter_mut().zip(0..) {
            let steady_ms = i64::from(hour) * HOUR_S * 1000;
            label.stamp = Some(Stamp { date: label.created, run: hour % 2, steady_ms });
        }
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
    let times = ["12-01T01", "01-01T01", "01-02T01", "01-02T02", "01-03T01", "01-04T01"];
    let mut labels = made(&times.map(|time| (time, "snap")));
    assert_eq!(kept(&labels[..5], 0, 3), [true, true, false, true, true]);
    assert_eq!(kept(&labels, 0, 3), [false, false, false, true, true, true]);

    // As release 0.5.0 stored them.
    for label in &mut labels {
        label.created = label.sorts_at.take().unwrap_or(label.created);
    }
    assert_eq!(kept(&labels, 0, 3), [true; 6]);
}

#[test]
fn what_differing_clocks_dated_without_stamps_stays_for_a_bounded_number_of_days() {
    for skew_h in [2, 9, 24, 50] {
        let hours = (0..200).map(|hour| hour + hour % 2 * skew_h);
        let hours = hours.chain((11..17).map(|day| day * 24));
        let times =
            Vec::from_iter(hours.map(|hour| format!("06-{:02}T{:02}", 1 + hour / 24, hour % 24)));
        let labels = made(&Vec::from_iter(times.iter().map(|time| (&**time, "snap"))));
        for end in 100..200 {
            let staying = times.iter().zip(kept(&labels[..end], 0, 3)).filter(|it| it.1);
            let days = BTreeSet::from_iter(staying.map(|(time, _)| &time[..5])).len();
            assert!((3..=7 + skew_h / 24).contains(&days), "{days} days, {skew_h} h apart");
        }
        assert_eq!(kept(&labels, 0, 3).into_iter().filter(|kept| *kept).count(), 3);
    }
}

#[test]
fn a_snapshot_is_within_the_window_for_as_long_as_its_last_turn_is() {
    let hours = ["00", "10", "11", "12", "13", "14"].map(|hour| format!("06-01T{hour}"));
    let labels = made(&hours.each_ref().map(|hour| (&hour[..], "auto")));
    let mut entries = Vec::from_iter(labels.into_iter().map(Entry::new));
    let keep = Keep { within_s: 5 * 3600, ..Keep::NONE };
    assert!(!keep.verdicts(&Vec::from_iter(&entries))[0]);
    let until = "2027-06-01T09:00:00Z".parse().unwrap();
    entries[0].stood = Some(crate::records::Stood { until, stamp: None });
    assert!(keep.verdicts(&Vec::from_iter(&entries))[0]);
}
