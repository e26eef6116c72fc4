//! What `protect` may be asked, and the rule that results. What is left out stays as it is.

use std::time::Duration;

use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::records::inheritance::ProjectChoice;
use crate::records::{Priority, Rule, SNAPSHOTS_MAX};
use crate::{Error, Keep, Result};

const EVERY_MIN: Duration = Duration::from_secs(1);
const EVERY_MAX: Duration = Duration::from_secs(366 * 24 * 3600);
/// A schedule that kept everything would stop at the most snapshots that a flock can have.
const KEEP_DEFAULT: Keep = Keep { last: 12, minutely: 60, hourly: 24, daily: 7, ..Keep::NONE };
/// Leaves room for the snapshots that people and moves make.
const KEEP_MAX: u64 = SNAPSHOTS_MAX as u64 * 3 / 4;

/// Sets, changes or ends a flock's schedule of snapshots, copies and pruning. What is left out
/// stays as it is. A request with no field but `request_id` ends the schedule, as `off` does.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ProtectRequest {
    /// The site that gets the copies. A new schedule without it only takes snapshots.
    pub to: Option<String>,
    /// Stops the copies, and goes on taking snapshots.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub no_standby: Option<bool>,
    /// The time between snapshots. A new schedule needs it.
    pub every_s: Option<f64>,
    /// Which of the schedule's own snapshots each site keeps. A new schedule without it keeps the
    /// last 12, and one for each of 60 minutes, 24 hours and 7 days.
    pub keep: Option<KeepChange>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub priority: Option<Priority>,
    /// Gives up the flock's own choice, so that its project's applies.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inherit: Option<bool>,
    /// Ends the schedule, leaves its snapshots, and records that the flock is to have no copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub off: Option<bool>,
    /// Allows rules that delete snapshots which are kept now. Otherwise those are refused.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub may_delete: Option<bool>,
    /// Changes nothing, and answers with `deletes`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub dry_run: Option<bool>,
    pub request_id: Option<String>,
}

/// The rules of [`Keep`] to set. One that is left out stays as it is, and 0 ends one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct KeepChange {
    pub last: Option<u32>,
    pub daily: Option<u32>,
    pub weekly: Option<u32>,
    pub minutely: Option<u32>,
    pub hourly: Option<u32>,
    pub monthly: Option<u32>,
    pub within_s: Option<u32>,
}

impl KeepChange {
    pub fn applied_to(self, keep: Keep) -> Keep {
        Keep {
            last: self.last.unwrap_or(keep.last),
            daily: self.daily.unwrap_or(keep.daily),
            weekly: self.weekly.unwrap_or(keep.weekly),
            minutely: self.minutely.unwrap_or(keep.minutely),
            hourly: self.hourly.unwrap_or(keep.hourly),
            monthly: self.monthly.unwrap_or(keep.monthly),
            within_s: self.within_s.unwrap_or(keep.within_s),
        }
    }
}

impl ProtectRequest {
    pub fn may_delete(&self) -> bool {
        self.may_delete == Some(true)
    }

    pub fn is_dry_run(&self) -> bool {
        self.dry_run == Some(true)
    }

    /// Whether it leaves the standby, the interval and the rules as they are.
    pub fn is_bare(&self) -> bool {
        let Self { to, no_standby, every_s, keep, .. } = self;
        to.is_none() && *no_standby != Some(true) && every_s.is_none() && keep.is_none()
    }

    /// Whether it asks for the project's schedule.
    pub fn inherits(&self) -> Result<bool> {
        let inherits = self.inherit == Some(true);
        if inherits && (!self.is_bare() || self.off == Some(true)) {
            return invalid("`inherit` takes no settings but a priority");
        }
        Ok(inherits)
    }

    /// The rule that replaces `known` at the home, `me`.
    pub fn rule(&self, known: Option<&Rule>, me: &Name) -> Result<Option<Rule>> {
        let Self { to, every_s, keep, .. } = self;
        let (off, no_standby) = (self.off == Some(true), self.no_standby == Some(true));
        // Clients of 0.9.0 end a schedule with an empty request.
        let is_empty = Self { request_id: None, ..self.clone() } == Self::default();
        if is_empty || (off && self.is_bare()) {
            return Ok(None);
        }
        if off || (no_standby && to.is_some()) {
            return invalid("`off` takes no settings, and `no_standby` takes no site");
        }
        let every = every_s.map(|seconds| Duration::try_from_secs_f64(seconds).unwrap_or_default());
        let Some(every) = every.or(known.map(|it| it.every)) else {
            return invalid("a new schedule needs an interval; give --every");
        };
        if !(EVERY_MIN..=EVERY_MAX).contains(&every) {
            return invalid("the interval must be from a second to a year");
        }
        let keep = match (keep, known.map(|it| it.keep)) {
            (Some(change), kept) => change.applied_to(kept.unwrap_or(Keep::NONE)),
            (None, kept) => kept.unwrap_or(KEEP_DEFAULT),
        };
        if !(1..=KEEP_MAX).contains(&keep.count_at(every)) {
            return invalid(&format!("a schedule must keep from 1 to {KEEP_MAX} snapshots"));
        }
        let to = match (to, known.filter(|it| !no_standby && !it.is_local())) {
            (Some(to), _) => Name::new(to)?,
            (None, Some(known)) => known.standby_of(me).clone(),
            (None, None) => me.clone(),
        };
        Ok(Some(Rule { from: me.clone(), to, every, keep, since: Timestamp::now() }))
    }
}

/// Sets or changes the schedule that a project's flocks have unless they have their own. What is left out
/// stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ProjectProtectRequest {
    /// The site that gets the copies. A new schedule needs it.
    pub to: Option<String>,
    /// The time between snapshots. A new schedule needs it.
    pub every_s: Option<f64>,
    /// As for a flock.
    pub keep: Option<KeepChange>,
    /// Ends the inherited schedules, leaves their snapshots, and records that the flocks are to have no copy.
    pub off: bool,
    /// As `off`, but records no choice, so the flocks count as unprotected.
    pub lift: bool,
    /// Allows rules that delete snapshots which are kept now. Otherwise those are refused.
    pub may_delete: bool,
}

impl ProjectProtectRequest {
    /// The choice that replaces `known` at site `me`.
    pub fn choice(&self, known: Option<&ProjectChoice>, me: &Name) -> Result<ProjectChoice> {
        let Self { to, every_s, keep, off, lift, .. } = self.clone();
        let change = ProtectRequest { to, every_s, keep, ..Default::default() };
        let known = known.and_then(ProjectChoice::rule);
        match (off, lift, change.is_bare()) {
            (true, false, true) => Ok(ProjectChoice::Off),
            (false, true, true) => Ok(ProjectChoice::Lifted),
            (false, false, false) if known.is_none() && change.to.is_none() => {
                invalid("the project has no schedule yet; give its standby with --protect")
            }
            (false, false, false) => {
                Ok(change.rule(known, me)?.map_or(ProjectChoice::Off, ProjectChoice::Schedule))
            }
            _ => invalid("give a project either a schedule, or `off`, or `lift` (--protect none)"),
        }
    }
}

fn invalid<T>(text: &str) -> Result<T> {
    Err(Error::Invalid(text.into()))
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;
    use crate::samples::{flock, name};

    #[test]
    fn each_option_changes_only_itself() {
        let shop = flock("shop");
        let home = &shop.standing.term.home;
        let after = |known: Option<&Rule>, request: Value| {
            serde_json::from_value::<ProtectRequest>(request).unwrap().rule(known, home)
        };
        let first = json!({ "to": "north", "every_s": 60, "keep": { "last": 60, "monthly": 84 } });
        let known = after(None, first).unwrap().unwrap();
        let (north, keep) = (name("north"), Keep { last: 60, monthly: 84, ..Keep::NONE });
        for (request, expected) in [
            (json!({ "priority": "high" }), (&north, 60, keep)),
            (json!({ "off": false }), (&north, 60, keep)),
            (json!({ "no_standby": false }), (&north, 60, keep)),
            (json!({ "may_delete": false }), (&north, 60, keep)),
            (json!({ "dry_run": false }), (&north, 60, keep)),
            (json!({ "every_s": 5 }), (&north, 5, keep)),
            (json!({ "to": "south" }), (&name("south"), 60, keep)),
            (json!({ "no_standby": true }), (home, 60, keep)),
            (json!({ "keep": { "daily": 7 } }), (&north, 60, Keep { daily: 7, ..keep })),
            (json!({ "keep": { "monthly": 0 } }), (&north, 60, Keep { monthly: 0, ..keep })),
        ] {
            let rule = after(Some(&known), request).unwrap().unwrap();
            assert_eq!((&rule.to, rule.every.as_secs(), rule.keep), expected);
        }
        assert_eq!(after(Some(&known), json!({})), Ok(None));
        assert_eq!(after(Some(&known), json!({ "off": true, "priority": "low" })), Ok(None));
        assert!(after(Some(&known), json!({ "off": true, "every_s": 5 })).is_err());
        assert!(after(None, json!({ "priority": "high" })).is_err());
    }

    #[test]
    fn a_projects_schedule_needs_a_standby_and_then_changes_by_parts() {
        let after = |known: Option<&ProjectChoice>, request: Value| {
            let request: ProjectProtectRequest = serde_json::from_value(request).unwrap();
            request.choice(known, &name("east"))
        };
        let first = after(None, json!({ "to": "west", "every_s": 60 })).unwrap();
        let later = after(Some(&first), json!({ "keep": { "minutely": 5 } })).unwrap();
        let Rule { to, every, keep, .. } = later.rule().unwrap();
        assert_eq!((to, every.as_secs()), (&name("west"), 60));
        assert_eq!(*keep, Keep { minutely: 5, ..KEEP_DEFAULT });
        assert_eq!(after(Some(&first), json!({ "off": true })), Ok(ProjectChoice::Off));
        for bad in [
            json!({}),
            json!({ "off": false }),
            json!({ "off": true, "lift": true }),
            json!({ "off": true, "every_s": 5 }),
            json!({ "every_s": 0 }),
        ] {
            assert!(after(Some(&first), bad.clone()).is_err(), "{bad}");
        }
        assert!(after(Some(&ProjectChoice::Off), json!({ "every_s": 5 })).is_err());
    }
}
