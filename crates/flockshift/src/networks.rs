//! Naming a site's networks and granting them to projects.

use api::Empty;
use flock::{Network, NetworkChange, NetworkList, NetworkRequest};
use format::Name;
use serde_json::json;

use crate::args;
use crate::session::Session;
use crate::text::table;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a network, or point it at another bridge
    Set {
        #[command(flatten)]
        target: Target,
        /// The bridge that carries it on this site's hosts
        #[arg(long)]
        bridge: String,
    },
    /// List the networks, and who may use them
    Ls {
        #[arg(value_parser = args::site)]
        site: Name,
    },
    /// Let a project connect its VMs to a network
    Grant {
        #[command(flatten)]
        target: Target,
        #[arg(value_name = "PROJECT")]
        grantee: Name,
        /// What its MAC addresses must begin with, such as 52:54:00:0a. Projects that share a
        /// network each need one
        #[arg(long, value_name = "OCTETS")]
        mac_prefix: Option<String>,
    },
    /// Take a network back from a project. Running VMs stay connected until they are stopped
    Revoke {
        #[command(flatten)]
        target: Target,
        #[arg(value_name = "PROJECT")]
        grantee: Name,
    },
    /// Forget a network. Running VMs stay connected until they are stopped
    Rm(Target),
}

#[derive(clap::Args)]
pub struct Target {
    #[arg(value_parser = args::site)]
    site: Name,
    network: Name,
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (Target { site, network }, change, done) = match self {
            Self::Ls { site } => return list(session, &site).await,
            Self::Set { target, bridge } => (target, NetworkChange::Set { bridge }, "Set"),
            Self::Rm(target) => (target, NetworkChange::Remove, "Removed"),
            Self::Grant { target, grantee: project, mac_prefix } => {
                let mac_prefix = mac_prefix.unwrap_or_default();
                (target, NetworkChange::Grant { project, mac_prefix }, "Granted")
            }
            Self::Revoke { target, grantee: project } => {
                (target, NetworkChange::Revoke { project }, "Revoked")
            }
        };
        let request = NetworkRequest { change, request_id: None };
        session
            .client(&site)?
            .change::<Empty>(&format!("/v1/networks/{network}"), &request)
            .await?;
        session.print(&json!({ "network": network }), format!("{done} network {network}."))
    }
}

async fn list(session: &Session, site: &Name) -> anyhow::Result<()> {
    let list: NetworkList = session.client(site)?.get("/v1/networks").await?;
    let row = |Network { name, bridge, projects }: &Network| {
        let grants = projects.iter().map(|(project, prefix)| match prefix.as_str() {
            "" => project.clone(),
            prefix => format!("{project} ({prefix})"),
        });
        [name.clone(), bridge.clone(), Vec::from_iter(grants).join(", ")]
    };
    session.print(&list, table(["NAME", "BRIDGE", "PROJECTS"], list.networks.iter().map(row)))
}
