//! What a site's admin has chosen for a project, apart from its quota.

use catalog::Txn;
use format::Name;
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

use crate::guests::restart;
use crate::{Flocks, Result};

/// A project's settings at one site.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Settings {
    /// How long each snapshot is locked from when it is whole here. A longer lock of before may still bind.
    pub lock_s: Option<u64>,
    /// How long a host may be silent before the project's VMs start on others. 0 is never, and `null` as the site says.
    pub restart_after_s: Option<u64>,
}

/// A setting that is left out stays as it is.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct SettingsChange {
    /// 0 lifts the lock. That, or a shorter one, takes effect only after the old period.
    pub lock_s: Option<u64>,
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
    ) -> Result<()> {
        let SettingsChange { lock_s, restart_after_s } = change;
        if let Some(seconds) = restart_after_s {
            restart::setting::set_for_project(tx, project, *seconds)?;
        }
        if let Some(length_s) = lock_s {
            self.lock_project(tx, project, *length_s).await?;
        }
        Ok(())
    }
}
