//! What a site's admin has chosen for a project, apart from its quota.

use catalog::Txn;
use format::Name;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Flocks, Result};

/// A project's settings at one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Settings {
    /// How long each snapshot is locked from when it is whole here. A longer lock of before may still bind.
    pub lock_s: Option<u64>,
}

/// A setting that is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SettingsChange {
    /// 0 lifts the lock. That, or a shorter one, takes effect only after the old period.
    pub lock_s: Option<u64>,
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
    ) -> Result<()> {
        let SettingsChange { lock_s } = change;
        if let Some(length_s) = lock_s {
            self.lock_project(tx, project, *length_s).await?;
        }
        Ok(())
    }
}
