//! What a guest may do on the bridges that its launch was given.
//!
//! A launch outlasts its guest's boots, as when the host reboots, and a grant may end in between.

use std::collections::BTreeMap;
use std::sync::Arc;

use catalog::{Catalog, CatalogError, Record};
use serde::{Deserialize, Serialize};

use crate::Nic;

/// The site's own project, which needs no grant.
pub const DEFAULT_PROJECT: &str = "default";
pub const NETWORK_TABLE: &str = "network";

/// The part of a network's record that hosts read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Network {
    bridge: String,
    projects: BTreeMap<String, String>,
}

impl Record for Network {
    const TABLE: &str = NETWORK_TABLE;
}

/// The source addresses that a card's port lets through.
#[derive(Clone, Debug, PartialEq)]
pub enum Senders {
    Any,
    /// One to six whole octets, as in `52:54:00`.
    Prefix(String),
    None,
}

/// One project's rights. The default is that of one which needs no grant.
#[derive(Default)]
pub struct Grants(Option<(String, Arc<BTreeMap<String, Network>>)>);

impl Grants {
    /// The flock's project, if it needs grants for these cards.
    pub fn needed_by<'a>(flock: &'a str, cards: &[Nic]) -> Option<&'a str> {
        flock.split('/').next().filter(|project| *project != DEFAULT_PROJECT && !cards.is_empty())
    }

    pub fn of(project: &str, networks: Arc<BTreeMap<String, Network>>) -> Self {
        Self(Some((project.into(), networks)))
    }

    pub async fn read(catalog: &Catalog, flock: &str, cards: &[Nic]) -> Result<Self, CatalogError> {
        let Some(project) = Self::needed_by(flock, cards) else { return Ok(Self::default()) };
        Ok(Self::of(project, Arc::new(catalog.list("").await?.into_iter().collect())))
    }

    /// Why a VM with these cards may not boot.
    pub fn lack(&self, cards: &[Nic]) -> Option<String> {
        let Nic { mac, .. } =
            cards.iter().find(|card| !matches!(self.cover(card), Some((true, _))))?;
        Some(format!(
            "the network of its card {mac} has been revoked or changed; `launch` it again"
        ))
    }

    /// A guest that has outlasted its grant keeps its card's own address, until another project gets that.
    pub fn senders(&self, card: &Nic) -> Senders {
        match self.cover(card) {
            Some((true, "")) => Senders::Any,
            Some((true, prefix)) => Senders::Prefix(prefix.into()),
            Some((false, _)) => Senders::None,
            None => Senders::Prefix(card.mac.clone()),
        }
    }

    /// Whether the prefix that covers the card's address is this project's, and that prefix.
    fn cover(&self, card: &Nic) -> Option<(bool, &str)> {
        let Some((own, networks)) = &self.0 else { return Some((true, "")) };
        let network = networks.values().find(|network| network.bridge == card.bridge)?;
        let (project, prefix) = network.projects.iter().find(|it| card.has_prefix(it.1))?;
        Some((project == own, prefix))
    }
}

/// The bridges on which some project is held to a prefix.
pub async fn filtered_bridges(catalog: &Catalog) -> Result<Vec<String>, CatalogError> {
    let networks = catalog.list::<Network>("").await?.into_iter().map(|(_, network)| network);
    let filtered = networks.filter(|it| it.projects.values().any(|prefix| !prefix.is_empty()));
    Ok(filtered.map(|network| network.bridge).collect())
}

impl Nic {
    /// `prefix` is in lower case.
    pub fn has_prefix(&self, prefix: &str) -> bool {
        self.mac.to_ascii_lowercase().starts_with(prefix)
    }
}
