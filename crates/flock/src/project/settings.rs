//! What a site's admin has chosen for a project, apart from its quota.

use catalog::Txn;
use format::Name;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::guests::restart;
use crate::protect::inheritance::Proposal;
use crate::records::Rule;
use crate::records::inheritance::{ProjectChoice, ProjectSchedule};
use crate::{Flocks, Keep, ProjectProtectRequest, Result};

/// A project's settings at one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Settings {
    /// How long each snapshot is locked from when it is whole here. A longer lock of before may still bind.
    pub lock_s: Option<u64>,
    /// How long a host may be silent before the project's VMs start on others. 0 is never, and `null` as the site says.
    pub restart_after_s: Option<u64>,
    /// The schedule of its flocks that have made no choice of their own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub protection: Option<ProjectProtection>,
    /// Someone has chosen that those flocks have no copy.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub protection_off: bool,
}

/// The schedule that a project's flocks inherit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ProjectProtection {
    /// The site that gets the copies.
    pub site: String,
    pub every_s: f64,
    pub keep: Keep,
    /// It came with a failover or an evacuation, and lasts while a flock that brought it is here.
    pub is_borrowed: bool,
}

impl Settings {
    pub(super) fn of_schedule(schedule: Option<&ProjectSchedule>) -> Self {
        let protection = schedule.and_then(|ProjectSchedule { choice, is_borrowed, .. }| {
            let Rule { to, every, keep, .. } = choice.rule()?;
            let (site, every_s) = (to.to_string(), every.as_secs_f64());
            Some(ProjectProtection { site, every_s, keep: *keep, is_borrowed: *is_borrowed })
        });
        let protection_off = schedule.is_some_and(|it| it.choice == ProjectChoice::Off);
        Self { protection, protection_off, ..Self::default() }
    }
}

/// A setting that is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SettingsChange {
    /// 0 lifts the lock. That, or a shorter one, takes effect only after the old period.
    pub lock_s: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub protection: Option<ProjectProtectRequest>,
    /// From 5 to 86,400, or 0 for never. With `null` the project follows the site again.
    #[serde(deserialize_with = "given", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub restart_after_s: Option<Option<u64>>,
}

/// Tells `null` from a field that is left out.
fn given<'de, D: Deserializer<'de>>(value: D) -> Result<Option<Option<u64>>, D::Error> {
    Deserialize::deserialize(value).map(Some)
}

impl SettingsChange {
    pub(super) fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl Flocks {
    pub(super) async fn change_settings(
        &self,
        tx: &Txn,
        project: &Name,
        change: &SettingsChange,
        protection: Option<&Proposal>,
    ) -> Result<()> {
        let SettingsChange { lock_s, restart_after_s, protection: _ } = change;
        if let Some(seconds) = restart_after_s {
            restart::setting::set_for_project(tx, project, *seconds)?;
        }
        if let Some(proposal) = protection {
            proposal.record(self, tx, project).await?;
        }
        if let Some(length_s) = lock_s {
            self.lock_project(tx, project, *length_s).await?;
        }
        Ok(())
    }
}
