//! What a local cluster consists of, kept in `cluster.json` so that it comes back the same.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Context;
use bytesize::ByteSize;
use catalog::Role;
use serde::{Deserialize, Serialize};

use crate::emulator::{Control, Route, Shape, Side};

/// Below the range that Linux picks outgoing ports from.
const FIRST_PORT: u16 = 10_000;
/// Calls, API, other site, the emulator's front for that, and metrics.
const PORTS_PER_NODE: u16 = 5;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Size {
    pub nodes: u16,
    pub hosts: u16,
    pub link_nodes: u16,
    pub capacity_bytes: Option<u64>,
    pub cache_bytes: u64,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Plan {
    #[serde(skip)]
    pub dir: PathBuf,
    pub size: Size,
    pub shape: Shape,
    pub control: Control,
}

#[derive(Debug, Clone)]
pub struct Member {
    pub name: String,
    pub site: Side,
    pub roles: Vec<Role>,
    /// Holds the node's own folder, its data folder, its log and its process id.
    pub home: PathBuf,
    address: SocketAddr,
}

impl Plan {
    /// Each cluster has a loopback address of its own, so its ports are free now and after any restart.
    pub fn new(dir: PathBuf, size: Size, shape: Shape) -> Self {
        let [b, c, d] = [(); 3].map(|()| rand::random_range(1..=254));
        let address = (Ipv4Addr::new(127, b, c, d), FIRST_PORT - 1).into();
        let control = Control { address, secret: format!("{:032x}", rand::random::<u128>()) };
        Self { dir, size, shape, control }
    }

    pub fn exists(dir: &Path) -> bool {
        dir.join("cluster.json").exists()
    }

    pub fn load(dir: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read(dir.join("cluster.json")).with_context(|| {
            format!("{} holds no local cluster; start one with `dev up`", dir.display())
        })?;
        Ok(Self { dir: dir.canonicalize()?, ..serde_json::from_slice(&text)? })
    }

    pub fn save(&self) -> anyhow::Result<()> {
        let file = tempfile::NamedTempFile::new_in(&self.dir)?;
        serde_json::to_writer_pretty(&file, self)?;
        file.persist(self.dir.join("cluster.json"))?;
        Ok(())
    }

    pub fn config(&self) -> PathBuf {
        self.dir.join("config.toml")
    }

    pub fn link_home(&self) -> PathBuf {
        self.dir.join("link")
    }

    pub fn voters(&self) -> u16 {
        match self.size.nodes {
            0..3 => 1,
            3..7 => 3,
            _ => 5,
        }
    }

    /// A site's first member founds it, so it has the catalog and link roles. The other link nodes
    /// are the last storage nodes, which leaves a mix of roles to kill.
    pub fn members(&self) -> Vec<Member> {
        let Size { nodes, hosts, link_nodes, .. } = self.size;
        let storage = (1..=nodes).map(|number| {
            let is_link = number == 1 || number + link_nodes > nodes + 1;
            let roles = [
                Some(Role::Storage),
                (number <= self.voters()).then_some(Role::Catalog),
                is_link.then_some(Role::Link),
            ];
            (number.to_string(), roles.into_iter().flatten().collect())
        });
        let kinds = storage.chain((1..=hosts).map(|n| (format!("host-{n}"), vec![Role::Host])));
        let all = Side::BOTH.into_iter().flat_map(|site| kinds.clone().map(move |k| (site, k)));
        all.zip(0..)
            .map(|((site, (suffix, roles)), index): (_, u16)| {
                let name = format!("{}-{suffix}", site.name());
                let address = (self.control.address.ip(), FIRST_PORT + index * PORTS_PER_NODE);
                Member { home: self.dir.join(&name), name, site, roles, address: address.into() }
            })
            .collect()
    }

    pub fn routes(&self) -> Vec<Route> {
        let links = self.members().into_iter().filter(Member::is_link);
        links.map(|m| Route { listen: m.port(3), target: m.port(2), to: m.site }).collect()
    }

    pub fn options(&self, member: &Member) -> node::Options {
        node::Options {
            name: member.name.parse().expect("made of a site and a number"),
            address: member.address.to_string(),
            roles: member.roles.clone(),
            dir: member.node_dir(),
            data: vec![member.data_dir()],
            rack: None,
            weight: None,
            capacity: self.size.capacity_bytes.map(ByteSize),
            api_address: Some(member.api().to_string()),
            wan_address: Some(member.port(3).to_string()),
            wan_listen: Some(member.port(2)),
            metrics_listen: Some(member.metrics()),
            run_dir: None,
            start_hook: None,
            stop_hook: None,
            status_hook: None,
            qemu_hook: None,
            cache: Some(ByteSize(self.size.cache_bytes)),
        }
    }
}

impl Member {
    pub fn is_link(&self) -> bool {
        self.roles.contains(&Role::Link)
    }

    pub fn node_dir(&self) -> PathBuf {
        self.home.join("node")
    }

    pub fn data_dir(&self) -> PathBuf {
        self.home.join("data")
    }

    pub fn api(&self) -> SocketAddr {
        self.port(1)
    }

    pub fn metrics(&self) -> SocketAddr {
        self.port(4)
    }

    fn port(&self, step: u16) -> SocketAddr {
        (self.address.ip(), self.address.port() + step).into()
    }
}
