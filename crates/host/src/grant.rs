//! Whether a guest may still be put on the bridges that its launch was given.
//!
//! A launch outlasts its guest's boots, as when the host reboots, and a grant may end in between.

use std::collections::BTreeMap;

use catalog::{Catalog, CatalogError, Record};
use serde::{Deserialize, Serialize};

use crate::{Assignment, Mode, Nic};

/// The site's own project, which needs no grant.
pub const DEFAULT_PROJECT: &str = "default";
pub const NETWORK_TABLE: &str = "network";

/// The part of a network's record that hosts read.
#[derive(Clone, Serialize, Deserialize)]
struct Grants {
    bridge: String,
    projects: BTreeMap<String, String>,
}

impl Record for Grants {
    const TABLE: &str = NETWORK_TABLE;
}

/// Why the VM may not boot.
pub async fn lack(catalog: &Catalog, vm: &Assignment) -> Result<Option<String>, CatalogError> {
    let project = vm.flock.split('/').next().unwrap_or_default();
    let has_cards = vm.mode == Mode::Qemu { network: true } && !vm.spec.nics.is_empty();
    if !has_cards || project == DEFAULT_PROJECT {
        return Ok(None);
    }
    let networks = catalog.list::<Grants>("").await?;
    let is_granted = |nic: &&Nic| {
        let network = networks.iter().find(|(_, network)| network.bridge == nic.bridge);
        let prefix = network.and_then(|(_, network)| network.projects.get(project));
        prefix.is_some_and(|prefix| nic.has_prefix(prefix))
    };
    Ok(vm.spec.nics.iter().find(|nic| !is_granted(nic)).map(|nic| {
        format!(
            "the network of its card {} has been revoked or changed; `launch` it again",
            nic.mac
        )
    }))
}

impl Nic {
    /// `prefix` is in lower case.
    pub fn has_prefix(&self, prefix: &str) -> bool {
        self.mac.to_ascii_lowercase().starts_with(prefix)
    }
}
