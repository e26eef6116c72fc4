//! `--restart-after`, of the site and of its projects.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use model::restart::{AFTER_MAX, AFTER_MIN};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Error, Flocks, Result};

/// No project has this name.
const SITE: &str = "(site)";

/// Keyed by a project, or [`SITE`]. A project without one follows the site.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RestartAfter {
    /// 0 for never.
    pub seconds: u64,
}

impl Record for RestartAfter {
    const TABLE: &str = "restart_after";
}

/// What an admin has chosen for the whole site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SiteSettings {
    // At 30 s, a dead host's VMs are back in under a minute with no operator. It is off because a
    // needless restart costs guests their memory, and can race another system that restarts them.
    // Turn it on where none does, well above an agent's time to restart. See journal/restarts.md.
    /// How long a host may be silent before its VMs start on others. 0 is never.
    pub restart_after_s: u64,
}

/// A setting that is left out stays as it is.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SiteSettingsRequest {
    /// From 5 to 86,400, or 0 for never.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restart_after_s: Option<u64>,
    pub request_id: Option<String>,
}

/// `None` if the flock's VMs wait for an operator.
pub(super) fn of_flock(all: &BTreeMap<String, RestartAfter>, path: &str) -> Option<Duration> {
    let setting = all.get(path.split_once('/')?.0).or(all.get(SITE))?;
    (setting.seconds > 0).then(|| Duration::from_secs(setting.seconds))
}

/// The seconds of each project that does not follow the site.
pub async fn of_projects(tx: &Txn) -> Result<BTreeMap<String, u64>> {
    let all = tx.list::<RestartAfter>("").await?.into_iter();
    Ok(all.filter(|(key, _)| key != SITE).map(|(project, it)| (project, it.seconds)).collect())
}

/// With `None`, the project follows the site.
pub fn set_for_project(tx: &Txn, project: &Name, seconds: Option<u64>) -> Result<()> {
    set(tx, project, seconds)
}

fn set(tx: &Txn, key: &str, seconds: Option<u64>) -> Result<()> {
    match seconds {
        None => tx.delete::<RestartAfter>(key),
        Some(1..) if !seconds.is_some_and(is_in_range) => {
            return Err(Error::Invalid(format!(
                "--restart-after must be from {AFTER_MIN:?} to a day, or `off`; it should be well \
                 over the time that an agent takes to restart, so try 30s"
            )));
        }
        Some(seconds) => tx.put(key, &RestartAfter { seconds }),
    }
    Ok(())
}

fn is_in_range(seconds: u64) -> bool {
    (AFTER_MIN..=AFTER_MAX).contains(&Duration::from_secs(seconds))
}

impl Flocks {
    pub async fn site_settings(&self) -> Result<SiteSettings> {
        let stored = self.catalog().get::<RestartAfter>(SITE).await?;
        Ok(SiteSettings { restart_after_s: stored.map_or(0, |it| it.seconds) })
    }

    pub async fn change_site_settings(&self, request: &SiteSettingsRequest) -> Result<()> {
        let nothing = || Error::Invalid("name a setting to change, such as restart_after_s".into());
        let seconds = request.restart_after_s.ok_or_else(nothing)?;
        self.transact(|tx| async move { set(&tx, SITE, Some(seconds).filter(|it| *it > 0)) }).await
    }
}
