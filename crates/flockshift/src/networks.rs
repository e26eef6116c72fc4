//! Naming a site's networks and granting them to projects.

use std::net::IpAddr;

use api::Empty;
use flock::{Network, NetworkChange, NetworkList, NetworkRequest};
use format::Name;
use ipnet::IpNet;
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
    /// Let a project connect its VMs to a network. A repeat changes only what it gives
    Grant {
        #[command(flatten)]
        target: Target,
        #[arg(value_name = "PROJECT")]
        grantee: Name,
        /// What its MAC addresses must begin with, such as 52:54:00:0a. Projects that share a
        /// network each need one. '' allows any again
        #[arg(long, value_name = "OCTETS")]
        mac_prefix: Option<String>,
        /// The only IP addresses that it may use, such as 192.0.2.16/28,2001:db8:a::/64. No other
        /// project may then claim them. '' takes them back
        #[arg(long, value_name = "RANGES", value_parser = ranges)]
        addresses: Option<Ranges>,
    },
    /// Take a network back from a project, and unplug its running guests from it
    Revoke {
        #[command(flatten)]
        target: Target,
        #[arg(value_name = "PROJECT")]
        grantee: Name,
    },
    /// Forget a network, and unplug projects' running guests from it
    Rm(Target),
}

#[derive(clap::Args)]
pub struct Target {
    #[arg(value_parser = args::site)]
    site: Name,
    network: Name,
}

/// As one value, which may be empty.
type Ranges = Vec<IpNet>;

fn ranges(text: &str) -> Result<Ranges, String> {
    let range = |word: &str| {
        let parsed = word.parse().or_else(|_| word.parse::<IpAddr>().map(IpNet::from));
        parsed.map_err(|_| format!("{word:?} is not an address or a range, such as 192.0.2.16/28"))
    };
    text.split_terminator(',').map(range).collect()
}

impl Command {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let (Target { site, network }, change, done) = match self {
            Self::Ls { site } => return list(session, &site).await,
            Self::Set { target, bridge } => (target, NetworkChange::Set { bridge }, "Set"),
            Self::Rm(target) => (target, NetworkChange::Remove, "Removed"),
            Self::Grant { target, grantee: project, mac_prefix, addresses } => {
                (target, NetworkChange::Grant { project, mac_prefix, addresses }, "Granted")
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
    let row = |Network { name, bridge, projects, addresses, .. }: &Network| {
        let grants = projects.iter().map(|(project, prefix)| {
            let ranges = addresses.get(project).into_iter().flatten().map(IpNet::to_string);
            let limits = [prefix.clone()].into_iter().filter(|it| !it.is_empty()).chain(ranges);
            match Vec::from_iter(limits).join(" ").as_str() {
                "" => project.clone(),
                limits => format!("{project} ({limits})"),
            }
        });
        [name.clone(), bridge.clone(), Vec::from_iter(grants).join(", ")]
    };
    session.print(&list, table(["NAME", "BRIDGE", "PROJECTS"], list.networks.iter().map(row)))
}
