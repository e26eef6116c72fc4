//! What projects hold, and what that comes to over time. No I/O.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use format::Name;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::records::Flock;

const GIB: f64 = (1u64 << 30) as f64;

/// A calendar month in UTC, by its first day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Month(Date);

impl Month {
    pub fn of(time: Timestamp) -> Self {
        Self(time.to_zoned_datetime(TimeZone::UTC).date().first_of_month())
    }

    fn end(self) -> Timestamp {
        let next =
            self.0.last_of_month().tomorrow().and_then(|day| day.to_zoned_datetime(TimeZone::UTC));
        next.map_or(Timestamp::MAX, |start| start.timestamp())
    }
}

impl fmt::Display for Month {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:04}-{:02}", self.0.year(), self.0.month())
    }
}

impl FromStr for Month {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let month = format!("{text}-01").parse().map(Self).ok();
        month
            .filter(|month| month.to_string() == text)
            .ok_or_else(|| Error::Invalid("write a month as YYYY-MM, such as 2027-01".into()))
    }
}

/// What flocks hold at one instant. Each figure is of the project's own records, so it says nothing of
/// the chunks that it shares with another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Holding {
    /// Of the VMs that are launched.
    pub cpus: u64,
    pub memory_bytes: u64,
    /// The sizes of the disks and files that live here.
    pub disk_bytes: u64,
    /// Each snapshot's bytes that are not zero.
    pub snapshot_bytes: u64,
}

impl Holding {
    pub fn of(flock: &Flock) -> Self {
        let snapshots = flock.committed().map(|entry| entry.logical_bytes);
        let mut sum =
            Self { snapshot_bytes: snapshots.fold(0, u64::saturating_add), ..Self::default() };
        if let Some(disks) = &flock.disks {
            sum.cpus = disks.launched().map(|vm| u64::from(vm.cpus)).sum();
            sum.memory_bytes = disks.launched().map(|vm| vm.memory_bytes).sum();
            sum.disk_bytes = crate::project::Usage::of_vms(&disks.vms).disk_bytes;
        }
        sum
    }

    pub fn plus(self, other: Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    fn combine(self, other: Self, with: fn(u64, u64) -> u64) -> Self {
        Self {
            cpus: with(self.cpus, other.cpus),
            memory_bytes: with(self.memory_bytes, other.memory_bytes),
            disk_bytes: with(self.disk_bytes, other.disk_bytes),
            snapshot_bytes: with(self.snapshot_bytes, other.snapshot_bytes),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LinkBytes {
    pub sent: u64,
    pub received: u64,
}

/// Something that a project has done since the meter was last read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub project: Name,
    pub at: Timestamp,
    pub what: What,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum What {
    /// What one flock held before, and after.
    Changed(Holding, Holding),
    Crossed(LinkBytes),
}

/// A project's month.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Sums {
    pub cpu_hours: f64,
    pub memory_gib_hours: f64,
    pub disk_gib_hours: f64,
    pub snapshot_gib_hours: f64,
    /// The most at any reading.
    pub snapshot_bytes: u64,
    pub link: LinkBytes,
}

impl Sums {
    pub fn add(&mut self, more: Self) {
        self.cpu_hours += more.cpu_hours;
        self.memory_gib_hours += more.memory_gib_hours;
        self.disk_gib_hours += more.disk_gib_hours;
        self.snapshot_gib_hours += more.snapshot_gib_hours;
        self.snapshot_bytes = self.snapshot_bytes.max(more.snapshot_bytes);
        self.link.sent += more.link.sent;
        self.link.received += more.link.received;
    }

    fn held(held: Holding, time: SignedDuration) -> Self {
        let hours = time.as_secs_f64() / 3600.0;
        Self {
            cpu_hours: held.cpus as f64 * hours,
            memory_gib_hours: held.memory_bytes as f64 / GIB * hours,
            disk_gib_hours: held.disk_bytes as f64 / GIB * hours,
            snapshot_gib_hours: held.snapshot_bytes as f64 / GIB * hours,
            ..Self::default()
        }
    }
}

#[derive(Debug, Default)]
pub struct Accrued(pub BTreeMap<(Month, Name), Sums>);

impl Accrued {
    /// What was used from `since` until `now`, worked out backwards from what is `held` now. So an event
    /// that is missing spoils only this one stretch.
    pub fn over(
        [since, now]: [Timestamp; 2],
        held: BTreeMap<Name, Holding>,
        mut events: Vec<Event>,
    ) -> Self {
        let mut accrued = Self::default();
        // What is worked out backwards may join a deleted snapshot with a later one, so it is no peak.
        let mut peaks = Vec::from_iter(held.iter().map(|(name, it)| (name.clone(), now, *it)));
        let mut held = BTreeMap::from_iter(held.into_iter().map(|(name, it)| (name, (it, now))));
        events.sort_by_key(|event| std::cmp::Reverse(event.at));
        for Event { project, at, what } in events {
            match what {
                What::Crossed(bytes) => accrued.cross(&project, at, bytes),
                What::Changed(before, after) => {
                    let at = at.clamp(since, now);
                    peaks.extend([before, after].map(|it| (project.clone(), at, it)));
                    let (then, until) =
                        held.entry(project.clone()).or_insert((Holding::default(), now));
                    accrued.hold(&project, *then, [at, *until]);
                    (*then, *until) = (then.plus(before).combine(after, u64::saturating_sub), at);
                }
            }
        }
        for (project, (then, until)) in held {
            accrued.hold(&project, then, [since, until]);
        }
        for (project, at, Holding { snapshot_bytes, .. }) in
            peaks.into_iter().filter(|_| since < now)
        {
            accrued.add(&project, Month::of(at), Sums { snapshot_bytes, ..Sums::default() });
        }
        accrued
    }

    pub fn cross(&mut self, project: &Name, at: Timestamp, link: LinkBytes) {
        self.add(project, Month::of(at), Sums { link, ..Sums::default() });
    }

    pub fn add(&mut self, project: &Name, month: Month, sums: Sums) {
        if sums != Sums::default() {
            self.0.entry((month, project.clone())).or_default().add(sums);
        }
    }

    fn hold(&mut self, project: &Name, held: Holding, [mut from, until]: [Timestamp; 2]) {
        while from < until {
            let (month, to) = (Month::of(from), Month::of(from).end().min(until));
            self.add(project, month, Sums::held(held, to.duration_since(from)));
            from = to;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::samples::name;

    #[test]
    fn a_launch_between_two_readings_is_counted_to_the_second_in_each_month() {
        let at = |time: &str| format!("{time}:00Z").parse::<Timestamp>().unwrap();
        let stopped = Holding { disk_bytes: 1 << 30, ..Holding::default() };
        let running = Holding { cpus: 4, ..stopped };
        let event = |time, what| Event { project: name("acme"), at: at(time), what };
        let events = vec![
            event("2027-01-01T00:15", What::Changed(running, stopped)),
            event("2026-12-31T23:30", What::Changed(stopped, running)),
        ];
        let span = ["2026-12-31T23:00", "2027-01-01T02:00"].map(at);
        let accrued = Accrued::over(span, [(name("acme"), stopped)].into(), events).0;
        let hours =
            accrued.iter().map(|(key, it)| (key.0.to_string(), it.cpu_hours, it.disk_gib_hours));
        assert_eq!(
            Vec::from_iter(hours),
            [("2026-12".into(), 2.0, 1.0), ("2027-01".into(), 1.0, 2.0)]
        );
    }

    #[test]
    fn a_month_has_one_spelling() {
        assert_eq!("2027-01".parse::<Month>().unwrap().to_string(), "2027-01");
        for wrong in ["2027-1", "2027-13", "202701", "2027-01-05", "27-01", "", "2027-01-01T00"] {
            assert!(wrong.parse::<Month>().is_err(), "{wrong}");
        }
    }
}
