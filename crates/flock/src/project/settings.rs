//! What a site's admin has chosen for a project, apart from its quota.

use catalog::{Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Flocks, Result};

/// A project's settings at one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Settings {}

/// Keyed by the project, and absent while nothing is set.
impl Record for Settings {
    const TABLE: &str = "project_settings";
}

/// A setting that is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SettingsChange {}

impl Settings {
    pub async fn of(tx: &Txn, project: &Name) -> Result<Self> {
        Ok(tx.get(project).await?.unwrap_or_default())
    }
}

impl Flocks {
    pub(super) async fn change_settings(
        &self,
        tx: &Txn,
        project: &Name,
        change: &SettingsChange,
    ) -> Result<()> {
        let settings = Settings::of(tx, project).await?;
        let SettingsChange {} = change;
        match settings == Settings::default() {
            true => tx.delete::<Settings>(project),
            false => tx.put(project, &settings),
        }
        Ok(())
    }
}
