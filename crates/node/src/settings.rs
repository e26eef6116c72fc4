//! What an operator says about a node, and the `node.toml` that keeps it.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use catalog::{Node, Role};
use format::Name;
use rpc::Peer;
use serde::{Deserialize, Serialize};

use crate::Folder;
use crate::address::advertised;
use crate::data::{self, DataFolder};

pub(crate) const DEFAULT_DIR: &str = "/var/lib/flockshift";
pub(crate) const API_STEP: u16 = 1;
pub(crate) const WAN_STEP: u16 = 2;

#[derive(Debug, Clone, clap::Args)]
pub struct Options {
    /// The node's name in its site: lower-case letters, digits and '-'
    #[arg(long)]
    pub name: Name,
    /// Where the site's other nodes reach this one
    #[arg(long, value_name = "HOST:PORT")]
    pub address: String,
    /// Any of storage, catalog, link and host, separated by commas
    #[arg(long, required = true, value_delimiter = ',', value_parser = role)]
    pub roles: Vec<Role>,
    /// The folder for the node's settings and key
    #[arg(long, default_value = DEFAULT_DIR)]
    pub dir: PathBuf,
    /// A folder for the node's data. Mount its disk first. Repeat it for each disk of a storage node
    #[arg(long, required = true, value_name = "DIR")]
    pub data: Vec<PathBuf>,
    /// Copies of a chunk are spread over racks
    #[arg(long)]
    pub rack: Option<String>,
    /// This node's share of the site's data, relative to the others' [default: 1]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub weight: Option<u32>,
    /// The most space that chunks may take [default: the whole of each disk]
    #[arg(long)]
    pub capacity: Option<ByteSize>,
    /// Where clients reach a link node's API [default: the port after --address]
    #[arg(long, value_name = "HOST:PORT")]
    pub api_address: Option<String>,
    /// Where the other site reaches a link node [default: two ports after --address]
    #[arg(long, value_name = "HOST:PORT")]
    pub wan_address: Option<String>,
    /// What to bind for the other site, if --wan-address is forwarded here
    #[arg(long, value_name = "IP:PORT")]
    pub wan_listen: Option<SocketAddr>,
    /// Serve this node's Prometheus metrics here, over plain HTTP with no credential
    #[arg(long, value_name = "IP:PORT")]
    pub metrics_listen: Option<SocketAddr>,
    /// The size of a host's chunk cache [default: 1GiB]
    #[arg(long)]
    pub cache: Option<ByteSize>,
    /// Where a host keeps its disks' sockets [default: a private folder under /tmp]
    #[arg(long, value_name = "DIR")]
    pub run_dir: Option<PathBuf>,
    /// What a host runs, with PROJECT/FLOCK VM URI..., once a --disks-only VM's disks are served
    #[arg(long, value_name = "PROGRAM")]
    pub start_hook: Option<PathBuf>,
    /// What a host runs, with PROJECT/FLOCK VM URI..., to shut a --disks-only VM down
    #[arg(long, value_name = "PROGRAM")]
    pub stop_hook: Option<PathBuf>,
    /// What a host runs, with PROJECT/FLOCK VM URI..., to print whether a --disks-only VM is `on` or `off`. A start hook needs one
    #[arg(long, value_name = "PROGRAM")]
    pub status_hook: Option<PathBuf>,
    /// What a host runs in place of those three, to start a --disks-only VM's QEMU so that it can move live
    #[arg(long, value_name = "PROGRAM", conflicts_with_all = ["start_hook", "stop_hook", "status_hook"])]
    pub qemu_hook: Option<PathBuf>,
}

/// The address that was `given`, or else the one `step` ports after the node's `own`.
pub(crate) fn link_address(given: Option<String>, own: &str, step: u16) -> anyhow::Result<String> {
    let (host, port) = advertised(own)?;
    let address = given.unwrap_or_else(|| format!("{host}:{}", port.saturating_add(step)));
    advertised(&address)?;
    Ok(address)
}

fn role(text: &str) -> Result<Role, serde_json::Error> {
    serde_json::from_value(text.into())
}

#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    pub site: Name,
    pub name: Name,
    pub address: String,
    pub roles: BTreeSet<Role>,
    pub api_address: Option<String>,
    pub wan_address: Option<String>,
    pub wan_listen: Option<SocketAddr>,
    pub metrics_listen: Option<SocketAddr>,
    pub data_dir: PathBuf,
    /// The mount point that `data_dir` was on when the node joined.
    pub data_mount: PathBuf,
    pub capacity_bytes: Option<u64>,
    /// The longest lock that a link node grants. No token can change it.
    pub lock_max_s: Option<u32>,
    /// Further folders, which hold only chunks.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub more_data: Vec<DataFolder>,
    #[serde(default)]
    pub host: host::Config,
}

impl Options {
    /// As far as a node's record tells them.
    pub(crate) fn of(node: Node, dir: &Path, data: &[PathBuf]) -> Self {
        Self {
            name: node.name,
            address: node.next_address.unwrap_or(node.address),
            roles: Vec::from_iter(node.roles),
            dir: dir.into(),
            data: data.into(),
            rack: Some(node.rack),
            weight: Some(node.weight),
            api_address: node.api_address,
            wan_address: node.wan_address,
            capacity: None,
            wan_listen: None,
            metrics_listen: None,
            cache: None,
            run_dir: None,
            start_hook: None,
            stop_hook: None,
            status_hook: None,
            qemu_hook: None,
        }
    }

    /// The node's settings and its record in the catalog.
    pub(crate) fn resolve(
        self,
        site: Name,
        earlier: Option<&Settings>,
    ) -> anyhow::Result<(Settings, Node)> {
        advertised(&self.address)?;
        Folder::new(&self.dir).require_own()?;
        let host_config = self.host_config(earlier)?;
        let roles = BTreeSet::from_iter(self.roles);
        let for_link = |given: Option<String>, step: u16| {
            let address = link_address(given, &self.address, step)?;
            anyhow::Ok(roles.contains(&Role::Link).then_some(address))
        };
        let (api_address, wan_address) =
            (for_link(self.api_address, API_STEP)?, for_link(self.wan_address, WAN_STEP)?);

        let mut folders = self.data.iter().map(|path| DataFolder::find(path));
        let DataFolder { data_dir, data_mount } = folders.next().context("give --data")??;
        let more_data: Vec<_> = folders.collect::<anyhow::Result<_>>()?;
        ensure!(
            more_data.is_empty() || roles.contains(&Role::Storage),
            "only a storage node uses several data folders; give --data once"
        );
        let settings = Settings {
            site,
            name: self.name,
            address: self.address,
            roles,
            api_address,
            wan_address,
            wan_listen: self.wan_listen,
            metrics_listen: self.metrics_listen,
            data_mount,
            more_data,
            data_dir,
            capacity_bytes: self.capacity.map(|capacity| capacity.0),
            lock_max_s: earlier.and_then(|earlier| earlier.lock_max_s),
            host: host_config,
        };
        earlier.map_or(Ok(()), |earlier| settings.require_follows(earlier, &self.dir))?;
        let node = settings.record(self.rack.unwrap_or_default(), self.weight.unwrap_or(1));
        Ok((settings, node))
    }

    /// The `[host]` settings that no flag covers are kept from `earlier`.
    fn host_config(&self, earlier: Option<&Settings>) -> std::io::Result<host::Config> {
        let mut host = earlier.map(|settings| settings.host.clone()).unwrap_or_default();
        host.cache_bytes = self.cache.map_or(host.cache_bytes, |cache| cache.0);
        let absolute = |path: &Option<PathBuf>| path.as_ref().map(std::path::absolute).transpose();
        host.run_dir = absolute(&self.run_dir)?.or(host.run_dir);
        host.start_hook = absolute(&self.start_hook)?.or(host.start_hook);
        host.stop_hook = absolute(&self.stop_hook)?.or(host.stop_hook);
        host.status_hook = absolute(&self.status_hook)?.or(host.status_hook);
        host.qemu_hook = absolute(&self.qemu_hook)?.or(host.qemu_hook);
        Ok(host)
    }
}

impl Settings {
    pub fn peer(&self) -> Peer {
        Peer { name: self.name.clone(), address: self.address.clone() }
    }

    pub(crate) fn record(&self, rack: String, weight: u32) -> Node {
        let (wan_address, api_address) = (self.wan_address.clone(), self.api_address.clone());
        Node {
            wan_address,
            api_address,
            rack,
            weight,
            ..Node::new(self.peer(), self.roles.clone())
        }
    }

    /// With the catalog and link roles, which a site's first node needs.
    pub(crate) fn able_to_lead(mut self) -> anyhow::Result<Self> {
        self.roles.insert(Role::Catalog);
        self.with_link_role()
    }

    pub(crate) fn can_vote(&self) -> bool {
        Node::new(self.peer(), self.roles.clone()).can_vote()
    }

    pub(crate) fn with_link_role(mut self) -> anyhow::Result<Self> {
        self.roles.insert(Role::Link);
        self.api_address = Some(link_address(self.api_address, &self.address, API_STEP)?);
        self.wan_address = Some(link_address(self.wan_address, &self.address, WAN_STEP)?);
        Ok(self)
    }

    /// Ends the guests of a stopped host, which outlive its agent, and removes their sockets.
    pub async fn kill_guests(&self) -> std::io::Result<()> {
        host::kill_guests(&self.host, &data::host_dir(self)).await
    }

    pub(crate) fn data_folders(&self) -> Vec<DataFolder> {
        let (data_dir, data_mount) = (self.data_dir.clone(), self.data_mount.clone());
        [DataFolder { data_dir, data_mount }].into_iter().chain(self.more_data.clone()).collect()
    }

    /// Refuses settings for another node than the one in `dir`, or whose disks are not mounted.
    fn require_follows(&self, earlier: &Self, dir: &Path) -> anyhow::Result<()> {
        ensure!(
            (&earlier.site, &earlier.name) == (&self.site, &self.name),
            "{} already belongs to node {} of site {}; choose another --dir",
            dir.display(),
            earlier.name,
            earlier.site
        );
        let folders = self.data_folders();
        let is_kept = |old: &&DataFolder| folders.iter().any(|new| new.data_dir == old.data_dir);
        earlier.data_folders().iter().filter(is_kept).try_for_each(DataFolder::check_mounted)
    }

    pub(crate) fn has(&self, role: Role) -> bool {
        self.roles.contains(&role)
    }
}
