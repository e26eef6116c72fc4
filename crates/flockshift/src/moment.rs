//! Points in time, as every option reads them. No part of the text is ever dropped.

use std::time::Duration;

use jiff::Timestamp;
use jiff::civil::{Date, Time};
use jiff::tz::TimeZone;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Moment {
    /// A time with its zone.
    Exactly(Timestamp),
    /// The start of a date, in UTC.
    Day(Timestamp),
    /// A time of day in this machine's zone.
    Daily(Time),
    /// So long from now, or ago.
    Away(Duration),
}

impl Moment {
    pub fn read(text: &str) -> Option<Self> {
        // From four digits on it may be a year, a date or a time, as well as so many seconds.
        if text.parse::<f64>().is_ok() && text.len() > 3 {
            return None;
        }
        let day = || {
            let date = text.parse::<Date>().ok().filter(|date| date.to_string() == text)?;
            Some(Self::Day(TimeZone::UTC.to_timestamp(date.into()).ok()?))
        };
        let daily = |form| Time::strptime(form, text).ok().map(Self::Daily);
        let away = crate::args::duration(text).ok().map(Self::Away);
        away.or(text.parse().ok().map(Self::Exactly))
            .or_else(day)
            .or_else(|| ["%H:%M", "%H:%M:%S"].into_iter().find_map(daily))
    }

    /// For a plan, where a bare date names no hour, and 930 may be a time of day.
    pub fn to_come(text: &str) -> Result<Self, &'static str> {
        let is_clear = |it: &Self| !matches!(it, Self::Day(_)) && text.parse::<f64>().is_err();
        let moment = Self::read(text).filter(is_clear);
        moment.ok_or("write 22:00, 2h or 2027-01-31T22:00Z")
    }

    /// A time of day is the first such after `start`.
    pub fn after(self, start: Timestamp, zone: TimeZone) -> Result<Timestamp, jiff::Error> {
        let time = match self {
            Self::Exactly(time) | Self::Day(time) => return Ok(time),
            Self::Away(wait) => return Timestamp::now().checked_add(wait),
            Self::Daily(time) => time,
        };
        let day = zone.to_datetime(start).date();
        // When summer time ends, the clock shows it twice.
        let shown = |day: jiff::civil::Date| zone.to_ambiguous_timestamp(day.to_datetime(time));
        let (today, tomorrow) = (shown(day), shown(day.tomorrow()?));
        let first = [today.compatible()?, today.later()?, tomorrow.compatible()?];
        first.into_iter().find(|time| *time > start).map_or_else(|| tomorrow.later(), Ok)
    }
}

/// A length of time ago, a date in UTC, or a time with its zone.
pub fn past(text: &str) -> Result<Timestamp, &'static str> {
    match Moment::read(text) {
        Some(Moment::Exactly(time) | Moment::Day(time)) => Ok(time),
        Some(Moment::Away(ago)) => Ok(Timestamp::now() - ago),
        Some(Moment::Daily(_)) | None => Err("write 12h, 7d, 2027-01-31 or 2027-01-31T22:00Z"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeated_hour_that_spans_midnight_gives_no_past_time() {
        let zone = TimeZone::posix("WIN0SUM,189,10/00:31").unwrap();
        let start = "2027-01-10T23:41Z".parse().unwrap();
        let time = Moment::to_come("00:01").unwrap().after(start, zone).unwrap();
        assert_eq!(time, "2027-01-11T00:01Z".parse().unwrap());
    }

    #[test]
    fn a_time_of_day_is_the_next_after_the_start() {
        let zone = TimeZone::fixed(jiff::tz::offset(2));
        let after = |text, start: &str| {
            let time = Moment::to_come(text).unwrap().after(start.parse().unwrap(), zone.clone());
            time.unwrap().to_string()
        };
        assert_eq!(after("22:00", "2027-01-31T01:00Z"), "2027-01-31T20:00:00Z");
        assert_eq!(after("05:00", "2027-01-31T20:00Z"), "2027-02-01T03:00:00Z");
        assert_eq!(after("2027-03-01T05:00Z", "2027-01-31T20:00Z"), "2027-03-01T05:00:00Z");
    }

    #[test]
    fn what_could_be_misread_is_refused() {
        let numbers = ["20270111", "2028", "2200"];
        let zones = ["22:00+09:00", "22:00Z", "22:00[Asia/Tokyo]"];
        let dates = ["2027-03-01T05:00", "20270131T2200", "2027-01-31 22:00", "31-01-27"];
        for text in [&numbers[..], &zones, &dates].concat() {
            assert_eq!(Moment::read(text), None, "{text}");
        }
        assert_eq!(past("2027-01-31"), Ok("2027-01-31T00:00Z".parse().unwrap()));
    }
}
