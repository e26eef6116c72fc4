//! `protect`, and the rules for keeping snapshots that it shares with `prune`.

use std::io::IsTerminal;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use flock::{Keep, KeepChange, Priority, ProtectRequest, Protected, Protection};
use format::Name;
use humantime::format_duration;

use crate::args::{self, Target};
use crate::session::{Session, confirm};

/// Snapshot, copy and prune a flock on a schedule, which follows it when it moves
///
/// Each site prunes only the schedule's own snapshots. A new schedule with no --keep option keeps the
/// last 12, and one for each of 60 minutes, 24 hours and 7 days. On a protected flock, only what is given changes, and 0 ends a rule.
#[derive(clap::Args)]
pub struct Protect {
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
    target: Target,
    /// The site that gets the copies. A new schedule without it only takes snapshots
    #[arg(value_name = "SITE2", value_parser = args::site)]
    to: Option<Name>,
    /// The time between snapshots, such as 15m. A new schedule needs it
    #[arg(long, value_name = "TIME", value_parser = args::duration,
        required_unless_present_any = ["to", "Rules", "priority", "no_standby", "off", "inherit"])]
    every: Option<Duration>,
    #[command(flatten)]
    rules: Rules,
    /// Orders the flock's copies, moves and failover [default: as it is, at first normal]
    #[arg(long, value_parser = priority())]
    priority: Option<Priority>,
    /// Stop the copies, and go on taking snapshots
    #[arg(long, conflicts_with = "to")]
    no_standby: bool,
    /// Do not ask if the new rules delete snapshots
    #[arg(long, short)]
    yes: bool,
    /// Give up the flock's own schedule or --off, and follow its project
    #[arg(long, conflicts_with_all = ["to", "every", "Rules", "no_standby", "off"])]
    inherit: bool,
    /// End the schedule, leave its snapshots, and record that the flock is to have no copy
    #[arg(long, conflicts_with_all = ["to", "every", "Rules", "no_standby"])]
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
    /// Keep the newest of each of the last N minutes that have one
    #[arg(long, value_name = "N")]
    keep_minutely: Option<u32>,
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
    pub fn change(&self) -> Option<KeepChange> {
        let change = KeepChange {
            last: self.keep_last,
            daily: self.keep_daily,
            weekly: self.keep_weekly,
            minutely: self.keep_minutely,
            hourly: self.keep_hourly,
            monthly: self.keep_monthly,
            within_s: self.keep_within.map(|time| time.as_secs_f64().ceil() as u32),
        };
        (change != KeepChange::default()).then_some(change)
    }
}

impl Protect {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let target = &self.target;
        let mut request = ProtectRequest {
            to: self.to.map(|site| site.to_string()),
            every_s: self.every.map(|every| every.as_secs_f64()),
            keep: self.rules.change(),
            priority: self.priority,
            no_standby: self.no_standby.then_some(true),
            inherit: self.inherit.then_some(true),
            off: self.off.then_some(true),
            may_delete: self.yes.then_some(true),
            ..ProtectRequest::default()
        };
        // Elsewhere the site's refusal says what would go.
        if !self.yes && std::io::stdin().is_terminal() {
            let trial = ProtectRequest { dry_run: Some(true), ..request.clone() };
            let Protected { deletes, .. } = session.act(target, "protect", &trial).await?;
            request.may_delete = deletes.as_deref().map(confirm).transpose()?.map(|()| true);
        }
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

fn time(seconds: f64) -> impl std::fmt::Display {
    format_duration(Duration::from_secs(seconds as u64))
}

/// The end of a sentence, such as "every 5m, keeping the last 3, 7 daily and 0 weekly."
pub fn describe_terms(every_s: f64, keep: Keep) -> String {
    let Keep { last, daily, weekly, minutely, hourly, monthly, within_s } = keep;
    let mut text = format!("every {}, keeping the last {last}", time(every_s));
    text.extend((within_s > 0).then(|| format!(", all within {}", time(within_s.into()))));
    text.extend((minutely > 0).then(|| format!(", {minutely} minutely")));
    text.extend((hourly > 0).then(|| format!(", {hourly} hourly")));
    text + &match monthly {
        0 => format!(", {daily} daily and {weekly} weekly.\n"),
        _ => format!(", {daily} daily, {weekly} weekly and {monthly} monthly.\n"),
    }
}

pub fn describe(protection: &Protection) -> String {
    let Protection { site, every_s, keep, .. } = protection;
    let work = if protection.is_local { "Snapshotted".into() } else { format!("Copied to {site}") };
    let mut text = format!("{work} {}", describe_terms(*every_s, *keep));
    text.extend(protection.is_inherited.then_some("That is its project's schedule.\n"));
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
