//! The nodes of a site.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use format::Name;
use rpc::Peer;
use serde::{Deserialize, Serialize};

use crate::Record;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Storage,
    Catalog,
    Link,
    Host,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    #[default]
    Active,
    /// Down on purpose and coming back, so it keeps its data and its vote.
    Maintenance,
    /// Leaving, so it hands its data and its vote to others.
    Draining,
}

/// A node's record, keyed by its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub name: Name,
    pub address: String,
    /// Where it will listen from its next start, if that is elsewhere.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_address: Option<String>,
    #[serde(default)]
    pub wan_address: Option<String>,
    #[serde(default)]
    pub api_address: Option<String>,
    pub roles: BTreeSet<Role>,
    /// Empty when not given.
    #[serde(default)]
    pub rack: String,
    /// This node's share of the site's data, relative to the others'.
    pub weight: u32,
    #[serde(default)]
    pub state: NodeState,
    /// It runs no [`crate::Keeper`]. Only tests of storage set this, to keep their catalog apart.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub never_votes: bool,
    #[serde(flatten)]
    pub fitness: Fitness,
}

/// What a node has found out about itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Fitness {
    /// It cannot store chunks or journals, though its other roles may work.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub store_has_failed: bool,
    /// It is a link node, and reaches too few storage nodes to work as one.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub lacks_storage: bool,
    /// No node that has tried can connect to it. If the fault is its own, it also counts as down.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub port_is_shut: bool,
    /// Others reach it only at its `last_address`.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub name_is_gone: bool,
    /// Its own folder lacks locks or revocations that it has failed to write there.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub cannot_remember: bool,
    /// Where its host name last led another node to it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub last_address: Option<String>,
}

impl Record for Node {
    const TABLE: &'static str = "node";
}

impl Node {
    /// An active node of weight 1 with no rack.
    pub fn new(peer: Peer, roles: impl IntoIterator<Item = Role>) -> Self {
        Self {
            name: peer.name,
            address: peer.address,
            next_address: None,
            wan_address: None,
            api_address: None,
            roles: roles.into_iter().collect(),
            rack: String::new(),
            weight: 1,
            state: NodeState::Active,
            fitness: Fitness::default(),
            never_votes: false,
        }
    }

    pub fn peer(&self) -> Peer {
        Peer { name: self.name.clone(), address: self.address.clone() }
    }

    /// Each place where it may be listening. It can record a move only once there is a catalog,
    /// which may need its vote.
    pub fn whereabouts(&self) -> impl Iterator<Item = Peer> {
        let addresses = [&self.address].into_iter().chain(&self.next_address);
        addresses.map(|address| Peer { name: self.name.clone(), address: address.clone() })
    }

    pub fn has(&self, role: Role) -> bool {
        self.roles.contains(&role)
    }

    /// Whether the catalog may give it a seat.
    pub fn can_vote(&self) -> bool {
        (self.has(Role::Catalog) || self.has(Role::Storage)) && !self.never_votes
    }
}

/// The site's nodes and which of them are up. Being up is a hint: no promise may rest on it.
#[derive(Clone, Debug, Default)]
pub struct Members {
    pub(crate) nodes: Arc<BTreeMap<String, Node>>,
    pub(crate) up: Arc<BTreeSet<Name>>,
    pub(crate) loaded: bool,
}

impl Members {
    /// False, with no nodes, until the catalog has answered once.
    pub fn is_loaded(&self) -> bool {
        self.loaded
    }

    /// In order of name.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.values()
    }

    pub fn get(&self, name: &Name) -> Option<&Node> {
        self.nodes.get(name.as_str())
    }

    /// Whether all of the node's roles work.
    pub fn is_up(&self, name: &Name) -> bool {
        self.is_running(name) && !self.get(name).is_some_and(|node| node.fitness.store_has_failed)
    }

    /// Whether its roles other than storage do.
    pub fn is_running(&self, name: &Name) -> bool {
        self.up.contains(name)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.nodes().filter(move |node| node.has(role))
    }

    /// Whether it is running, and should be given the work of `role`. A link node that lacks storage
    /// should not, unless all do.
    pub fn works_as(&self, name: &Name, role: Role) -> bool {
        let is_sound = |link: &Node| self.is_running(&link.name) && !link.fitness.lacks_storage;
        match role {
            Role::Storage => self.is_up(name),
            Role::Link if self.get(name).is_some_and(|node| node.fitness.lacks_storage) => {
                self.is_running(name) && !self.with_role(role).any(is_sound)
            }
            _ => self.is_running(name),
        }
    }

    pub fn up_with_role(&self, role: Role) -> impl Iterator<Item = &Node> {
        self.with_role(role).filter(move |node| self.works_as(&node.name, role))
    }
}
