//! Whose a launch's folder is. A machine may be one node after another, or two at once by mistake,
//! all with one run folder.

use std::io;

use format::Name;
use rpc::{Identity, KeyId, NodeKey};
use serde::{Deserialize, Serialize};

use crate::paths::{self, LaunchDir};
use crate::process::Process;

#[derive(Serialize, Deserialize)]
pub struct Owner {
    /// Not the node's name, which another may take once it is removed.
    key: KeyId,
    agent: Option<Process>,
    /// The node's site, by its authority's key, and its name there.
    #[serde(default)]
    seat: Option<(KeyId, Name)>,
    /// The last key to have been given that seat since. Its holder may never start an agent.
    #[serde(default)]
    heir: Option<KeyId>,
}

impl Owner {
    pub fn new(node: &Identity) -> io::Result<Self> {
        let key = NodeKey::from_pem(&node.key_pem).and_then(|key| KeyId::of_pem(&key.public_pem));
        let seat = KeyId::of_authority(&node.ca_pem).map(|site| (site, node.name.clone()));
        Ok(Self { key: key.map_err(io::Error::other)?, agent: Process::this(), seat, heir: None })
    }

    fn of(dir: &LaunchDir) -> Option<Self> {
        serde_json::from_slice(&std::fs::read(dir.owner_file()).ok()?).ok()
    }

    /// Makes the folder, or takes it on.
    pub fn claim(&self, dir: &LaunchDir) -> io::Result<()> {
        paths::create_private(&dir.0)?;
        let _or_the_folder_is_full = std::fs::write(dir.owner_file(), serde_json::to_vec(self)?);
        Ok(())
    }

    /// For a node that has just joined, which shows that whoever else had its name was removed.
    pub fn inherit(&self, dir: &LaunchDir) -> io::Result<()> {
        let is_predecessor =
            |it: &Self| it.key != self.key && it.seat.is_some() && it.seat == self.seat;
        let Some(owner) = Self::of(dir).filter(is_predecessor) else { return Ok(()) };
        let owner = Self { heir: Some(self.key.clone()), ..owner };
        std::fs::write(dir.owner_file(), serde_json::to_vec(&owner)?)
    }

    pub fn owns(&self, dir: &LaunchDir) -> bool {
        Self::of(dir).is_some_and(|it| it.key == self.key || it.heir.as_ref() == Some(&self.key))
    }

    /// Whether the launch is that of a node with another name, or of another site.
    pub fn has_stranger_in(&self, dir: &LaunchDir) -> bool {
        Self::of(dir).is_some_and(|it| it.key != self.key && it.seat != self.seat)
    }

    /// Whether the launch is that of another node, which is running.
    pub fn has_neighbour_in(&self, dir: &LaunchDir) -> bool {
        let other =
            Self::of(dir).filter(|owner| owner.key != self.key && owner.agent != self.agent);
        other.and_then(|owner| owner.agent).is_some_and(|agent| !agent.has_ended())
    }
}
