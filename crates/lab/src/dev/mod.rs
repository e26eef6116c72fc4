//! Two sites on one machine, each node its own process, joined by the link emulator.
//!
//! Nodes are founded, joined and paired by the code behind `site init`, `node join` and
//! `site pair`, and share nothing but the machine.

pub(crate) mod cli;
mod plan;
pub(crate) mod process;
mod up;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::Context;
use catalog::Role;
pub use plan::{Member, Plan, Size};
use serde::{Deserialize, Serialize};

use crate::emulator::{self, Carried, Emulator, Request, Route, Side};

/// What `dev start` calls the emulator.
pub const LINK: &str = "link";

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Status {
    pub config: PathBuf,
    pub nodes: Vec<NodeStatus>,
    pub link: LinkStatus,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub site: Side,
    pub roles: Vec<Role>,
    /// `None` while the node is dead.
    pub pid: Option<u32>,
    pub data_dir: PathBuf,
    pub log: PathBuf,
    pub metrics: SocketAddr,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct LinkStatus {
    pub pid: Option<u32>,
    /// Both directions together, since the emulator started. `None` if it does not answer.
    pub bytes: Option<u64>,
    #[serde(flatten)]
    pub carried: Option<Carried>,
}

impl Plan {
    pub fn nodes(&self) -> Vec<NodeStatus> {
        let nodes = self.members().into_iter().map(|member| NodeStatus {
            pid: process::pid(&member.home),
            data_dir: member.data_dir(),
            log: member.home.join("log"),
            metrics: member.metrics(),
            name: member.name,
            site: member.site,
            roles: member.roles,
        });
        nodes.collect()
    }

    pub async fn status(&self) -> Status {
        let carried: Option<Carried> = self.control.ask(Request::Carried).await.ok();
        let link = LinkStatus {
            pid: process::pid(&self.link_home()),
            bytes: carried.map(|carried| carried.total()),
            carried,
        };
        Status { config: self.config(), nodes: self.nodes(), link }
    }

    /// Starts a node, or the emulator, unless it is running. Returns once it listens.
    pub async fn start(&self, name: &str) -> anyhow::Result<u32> {
        if name == LINK {
            return self.start_link().await;
        }
        let member = self.members().into_iter().find(|member| member.name == name);
        let member =
            member.with_context(|| format!("there is no node {name}; see `dev status`"))?;
        self.start_member(&member).await
    }

    pub async fn down(&self) -> anyhow::Result<()> {
        process::kill_all(&self.dir)?;
        for host in self.members().iter().filter(|member| member.roles.contains(&Role::Host)) {
            if let Some(settings) = node::Folder::new(host.node_dir()).settings()? {
                settings.kill_guests().await?;
            }
        }
        Ok(())
    }

    /// An address that leads across the link to `target`, which counts as being at site `at`.
    pub async fn front(&self, target: SocketAddr, at: Side) -> anyhow::Result<SocketAddr> {
        let listen = SocketAddr::new(self.control.address.ip(), 0);
        self.control.ask(Request::Front(Route { listen, target, to: at })).await
    }

    /// The body of the emulator's process.
    pub async fn emulate(&self) -> anyhow::Result<Infallible> {
        let link = Emulator::new(self.shape);
        for route in self.routes() {
            link.front(route).await?;
        }
        emulator::serve(link, self.control.clone()).await
    }
}
