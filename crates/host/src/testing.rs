//! Host agents on the nodes of an in-process site. Every function panics on failure.

use std::ops::{Deref, DerefMut};
use std::path::{Path, PathBuf};
use std::process::Command;

use catalog::Role;
use futures::FutureExt;
use link::Link;
use site::testing::{Node, Options};

pub use crate::hypervisor::{Deed, FakeHypervisor};
use crate::record::HostFacts;
use crate::{Config, Hosts};

/// Agents start their own program as a helper, and a test's `main` is the harness's.
#[used]
#[allow(unsafe_code)]
#[unsafe(link_section = ".init_array")]
static BEFORE_MAIN: extern "C" fn() = {
    extern "C" fn keep() {
        crate::keep_hook_if_asked();
    }
    keep
};

/// Starts an agent on `node`. Call it from the node's hook, and give the node the host role.
pub fn agent(node: &Node, link: Link, config: Config) {
    let (config, dir) = (for_node(config, &node.dir), node.dir.join("host"));
    let (name, site, stop) = (node.name.clone(), node.site.clone(), node.stop.clone());
    // The first poll starts the agent, and the rest is only waiting.
    crate::start(
        config,
        &dir,
        name,
        (site, link),
        |_, _, _| Box::pin(async { Ok(()) }),
        &node.router,
        stop,
    )
    .now_or_never()
    .transpose()
    .unwrap();
}

/// The run folder lies beside the node's folder, so that it survives a wipe but not the test.
fn for_node(config: Config, dir: &Path) -> Config {
    Config {
        run_dir: Some(dir.with_extension("run")),
        kvm: Some(false),
        cache_bytes: 64 << 20,
        ..config
    }
}

/// Waits until this many agents can be chosen.
pub async fn hosts_ready(site: &site::Site, count: usize) {
    let mut facts = site.catalog().mirror::<HostFacts>("").await;
    facts.wait_for(|facts| facts.len() >= count).await.unwrap();
    let mut members = site.catalog().members();
    members.wait_for(|members| members.up_with_role(Role::Host).count() >= count).await.unwrap();
}

pub fn catalog(hosts: &Hosts) -> &catalog::Catalog {
    hosts.site.catalog()
}

/// The folder that `scripts/tiny-guest.sh` builds.
pub fn tiny_guest() -> PathBuf {
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/tiny-guest.sh");
    let output = Command::new(script).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap().trim_end().into()
}

/// One site whose every node is a storage node and a host. Dropping it kills its guests.
pub struct Cluster(site::testing::Cluster);

impl Cluster {
    pub async fn start(nodes: usize, config: Config) -> Self {
        let hook = move |node: &Node| {
            let (name, site, stop) = (node.name.clone(), node.site.clone(), node.stop.clone());
            disk::journal::serve(&node.dir.join("journal"), None, name, site, &node.router, stop)
                .unwrap();
            agent(node, Link::connect(node.site.clone()), config.clone());
        };
        let roles = vec![Role::Storage, Role::Host];
        let options = Options { roles, hook: std::sync::Arc::new(hook), ..Options::default() };
        let cluster = site::testing::Cluster::with_options(nodes, options).await;
        hosts_ready(&cluster.site(), nodes).await;
        Self(cluster)
    }

    pub fn hosts(&self) -> Hosts {
        Hosts::new(self.site(), Link::connect(self.site()))
    }

    /// With the node stopped, this makes its restart a reboot of the host.
    pub async fn kill_guests(&self, index: usize) {
        kill_guests(self.dir(index)).await;
    }
}

async fn kill_guests(dir: PathBuf) {
    crate::kill_guests(&for_node(Config::default(), &dir), &dir.join("host")).await.unwrap();
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let dirs: Vec<_> = (0..self.size()).map(|index| self.dir(index)).collect();
        let runtime =
            || tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let kill = move || {
            runtime().block_on(futures::future::join_all(dirs.into_iter().map(kill_guests)))
        };
        let _already_failing = std::thread::spawn(kill).join();
    }
}

impl Deref for Cluster {
    type Target = site::testing::Cluster;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
