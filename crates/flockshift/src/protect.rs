//! `protect`, and the rules for keeping snapshots that it shares with `prune`.

use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use flock::{Keep, Priority, ProtectRequest, Protected, Protection};
use format::Name;
use humantime::format_duration;

use crate::args::{self, Target};
use crate::session::Session;

/// Snapshot, copy and prune a flock on a schedule, which follows it when it moves
///
/// Each site prunes only the schedule's own snapshots. With no --keep option, it keeps the last 12
/// and 7 daily ones.
#[derive(clap::Args)]
pub struct Protect {
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
    target: Target,
    /// The site that gets the copies. Without it, the schedule only takes snapshots
    #[arg(value_name = "SITE2", value_parser = args::site)]
    to: Option<Name>,
    /// The time between snapshots, such as 15m
    #[arg(long, value_name = "TIME", value_parser = args::duration, required_unless_present = "off")]
    every: Option<Duration>,
    #[command(flatten)]
    rules: Rules,
    /// Orders the flock's copies, moves and failover [default: as it is, at first normal]
    #[arg(long, value_parser = priority())]
    priority: Option<Priority>,
    /// End the schedule, and leave its snapshots
    #[arg(long, conflicts_with_all = ["to", "every", "Rules"])]
    off: bool,
}

#[derive(clap::Args)]
pub struct Rules {
    /// Keep the N newest
    #[arg(long, value_name = "N")]
    keep_last: Option<u32>,
    /// Keep all within this time of the newest, such as 6h
    #[arg(long, value_name = "TIME", value_parser = args::duration)]
    keep_within: Option<Duration>,
    /// Keep the newest of each of the last N hours that have one
    #[arg(long, value_name = "N")]
    keep_hourly: Option<u32>,
    /// Keep the newest of each of the last N days (UTC) that have one
    #[arg(long, value_name = "N")]
    keep_daily: Option<u32>,
    /// Keep the newest of each of the last N weeks, from Monday (UTC), that have one
    #[arg(long, value_name = "N")]
    keep_weekly: Option<u32>,
    /// Keep the newest of each of the last N months (UTC) that have one
    #[arg(long, value_name = "N")]
    keep_monthly: Option<u32>,
}

impl Rules {
    /// `None` if no rule was given.
    pub fn keep(&self) -> Option<Keep> {
        let within_s = self.keep_within.map(|time| time.as_secs_f64().ceil() as u32);
        let given = [
            self.keep_last,
            self.keep_daily,
            self.keep_weekly,
            self.keep_hourly,
            self.keep_monthly,
            within_s,
        ];
        let [last, daily, weekly, hourly, monthly, within_s] = given.map(Option::unwrap_or_default);
        given.iter().any(Option::is_some).then_some(Keep {
            last,
            daily,
            weekly,
            hourly,
            monthly,
            within_s,
        })
    }
}

impl Protect {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let target = &self.target;
        let request = ProtectRequest {
            to: self.to.map(|site| site.to_string()),
            every_s: self.every.map(|every| every.as_secs_f64()),
            keep: self.rules.keep(),
            priority: self.priority,
            request_id: None,
        };
        let done: Protected = session.act(target, "protect", &request).await?;
        let off = format!("{target} is no longer protected.");
        session.print(&done, done.protection.as_ref().map_or(off, describe))
    }
}

pub fn priority() -> impl TypedValueParser<Value = Priority> {
    PossibleValuesParser::new(["high", "normal", "low"]).map(|word| match word.as_str() {
        "high" => Priority::High,
        "low" => Priority::Low,
        _ => Priority::Normal,
    })
}

pub fn describe(protection: &Protection) -> String {
    let Protection { site, every_s, keep, .. } = protection;
    let Keep { last, daily, weekly, hourly, monthly, within_s } = *keep;
    let time = |seconds: f64| format_duration(Duration::from_secs(seconds as u64));
    let work = if protection.is_local { "Snapshotted".into() } else { format!("Copied to {site}") };
    let mut text = format!("{work} every {}, keeping the last {last}", time(*every_s));
    text.extend((within_s > 0).then(|| format!(", all within {}", time(within_s.into()))));
    text.extend((hourly > 0).then(|| format!(", {hourly} hourly")));
    text += &match monthly {
        0 => format!(", {daily} daily and {weekly} weekly.\n"),
        _ => format!(", {daily} daily, {weekly} weekly and {monthly} monthly.\n"),
    };
    text += &match (&protection.snapshot, protection.age_s) {
        _ if protection.is_local => "It has no standby.\n".into(),
        (Some(name), Some(age_s)) => {
            format!("The newest copy there is @{name}, {} old.\n", time(age_s))
        }
        (Some(name), None) => format!("The newest copy there is @{name}, of unknown age.\n"),
        (None, _) => "No copy is complete there yet.\n".into(),
    };
    text.extend(protection.error.iter().map(|error| format!("Held up by {error}\n")));
    text
}
