//! What a guest may do on the bridges that its launch was given.
//!
//! A launch outlasts its guest's boots, as when the host reboots, and a grant may end in between.

use std::collections::BTreeMap;
use std::sync::Arc;

use catalog::{Catalog, CatalogError, Record};
use format::Name;
use ipnet::IpNet;
use serde::{Deserialize, Serialize};

use crate::wire::{ConfirmGrants, PATIENCE};
use crate::{Assignment, HostError, Hosts, Nic};

/// The site's own project, which needs no grant.
pub const DEFAULT_PROJECT: &str = "default";
pub const NETWORK_TABLE: &str = "network";

/// The part of a network's record that hosts read.
#[derive(Clone, Serialize, Deserialize)]
pub struct Network {
    bridge: String,
    projects: BTreeMap<String, String>,
    #[serde(default)]
    addresses: BTreeMap<String, Vec<IpNet>>,
    #[serde(default)]
    former_bridges: Vec<String>,
}

impl Record for Network {
    const TABLE: &str = NETWORK_TABLE;
}

/// The source addresses that a card's port lets through.
#[derive(Clone, Debug, PartialEq)]
pub enum Senders {
    Any,
    Some {
        /// Up to six whole octets, as in `52:54:00`.
        mac_prefix: String,
        claims: Claims,
    },
    /// The card is unplugged.
    None,
}

/// The IP addresses that a guest may claim.
#[derive(Clone, Debug, PartialEq)]
pub enum Claims {
    Only(Vec<IpNet>),
    /// For a project that has been granted none.
    Except(Vec<IpNet>),
}

impl Claims {
    pub fn is_any(&self) -> bool {
        matches!(self, Self::Except(others) if others.is_empty())
    }
}

impl Network {
    fn claims(&self, project: &str) -> Claims {
        let others = self.projects.keys().filter_map(|other| self.addresses.get(other));
        match self.addresses.get(project) {
            Some(own) => Claims::Only(own.clone()),
            None => Claims::Except(others.flatten().copied().collect()),
        }
    }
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
        let is_lost = |card: &&Nic| {
            self.senders(card) == Senders::None
                || self.network(card).is_some_and(|network| network.bridge != card.bridge)
        };
        let Nic { mac, .. } = cards.iter().find(is_lost)?;
        Some(format!(
            "the network of its card {mac} has been revoked or changed; `launch` it again"
        ))
    }

    /// What to say of a guest that runs with these cards.
    pub fn unplugged(&self, cards: &[Nic]) -> Option<String> {
        let Nic { mac, .. } = cards.iter().find(|card| self.senders(card) == Senders::None)?;
        Some(format!(
            "its card {mac} is unplugged, since that network or address has been revoked; \
             `network grant` plugs it in again"
        ))
    }

    pub fn senders(&self, card: &Nic) -> Senders {
        let Some((own, _)) = &self.0 else { return Senders::Any };
        let granted =
            self.network(card).and_then(|it| Some((it.projects.get(own)?, it.claims(own))));
        match granted.filter(|(prefix, _)| card.has_prefix(prefix)) {
            Some((prefix, claims)) if prefix.is_empty() && claims.is_any() => Senders::Any,
            Some((prefix, claims)) => Senders::Some { mac_prefix: prefix.clone(), claims },
            None => Senders::None,
        }
    }

    pub fn senders_of(&self, cards: &[Nic]) -> Vec<Senders> {
        cards.iter().map(|card| self.senders(card)).collect()
    }

    /// A guest stays on its bridge when the network is given another.
    fn network(&self, card: &Nic) -> Option<&Network> {
        let mut networks = self.0.as_ref()?.1.values();
        networks.find(|it| it.bridge == card.bridge || it.former_bridges.contains(&card.bridge))
    }
}

/// The bridges on which some project is held to a prefix or to addresses.
pub async fn filtered_bridges(catalog: &Catalog) -> Result<Vec<String>, CatalogError> {
    let networks = catalog.list::<Network>("").await?.into_iter().map(|(_, network)| network);
    let filtered = networks.filter(|it| {
        !it.addresses.is_empty() || it.projects.values().any(|prefix| !prefix.is_empty())
    });
    Ok(filtered.map(|network| network.bridge).collect())
}

impl Hosts {
    /// Waits until the project's guests are held to the catalog's present grants. Returns the hosts that
    /// have not said so, each with the cause.
    pub async fn confirm_grants(&self, project: &str) -> Result<BTreeMap<Name, String>, HostError> {
        let catalog = self.site.catalog();
        let (vms, members) = (
            catalog.list::<Assignment>(&format!("{project}/")).await?,
            catalog.members_loaded().await,
        );
        // A host that was removed has been given up, and ends its guests if it is ever started.
        let vms = Vec::from_iter(vms.iter().map(|(_, vm)| vm).filter(|vm| {
            Grants::needed_by(&vm.flock, vm.cards()).is_some()
                && members.borrow().get(&vm.host).is_some()
        }));
        let answers = self.each(&vms, ConfirmGrants, PATIENCE).await;
        let unconfirmed = vms.iter().filter_map(|vm| {
            let cause = match &answers[&vm.id()] {
                Ok(confirmed) => confirmed.clone().err()?,
                Err(HostError::Unreachable { .. }) => "it does not answer".into(),
                Err(error) => error.to_string(),
            };
            Some((vm.host.clone(), format!("VM {} of {}: {cause}", vm.spec.name, vm.flock)))
        });
        Ok(unconfirmed.collect())
    }
}

impl Nic {
    /// `prefix` is in lower case.
    pub fn has_prefix(&self, prefix: &str) -> bool {
        self.mac.to_ascii_lowercase().starts_with(prefix)
    }
}
