//! Two paired sites in this process, `east` and `west`, on real sockets and temporary folders.
//!
//! Each link node runs on a thread and a runtime of its own, so that stopping it ends all its tasks
//! at once and pausing it freezes them. Every method panics on failure.

mod wire;

use std::sync::{Arc, mpsc};

use catalog::{Catalog, Role};
use format::Name;
use rpc::{Endpoint, Network, Peer, Router};
use site::testing::Cluster;
use site::{Hold, Site};
use tokio::runtime::Handle;
use tokio::sync::{oneshot, watch};
use tokio_util::sync::CancellationToken;

pub use self::wire::Wire;
use crate::{Link, PairedSite, Transfer, Tuning};

/// A running link node, called `east-link0`, `east-link1` and so on.
#[derive(Clone)]
pub struct LinkNode {
    pub site_name: Name,
    pub name: Name,
    pub site: Site,
    pub link: Link,
    pub router: Router,
    pub wan: Endpoint,
    pub wan_router: Router,
    pub stop: CancellationToken,
    /// Tasks spawned here stop and pause with the node.
    pub runtime: Handle,
}

#[derive(Clone)]
pub struct Options {
    pub storage_nodes: usize,
    pub link_nodes: usize,
    pub tuning: &'static Tuning,
    /// For each site's storage nodes and catalog.
    pub site: site::testing::Options,
    /// What link nodes reach their own site over.
    pub network: Arc<dyn Network>,
    /// Adds services to a link node. It runs in the node's runtime at every start.
    pub hook: Arc<dyn Fn(&LinkNode) + Send + Sync>,
}

impl Default for Options {
    fn default() -> Self {
        Options {
            storage_nodes: 3,
            link_nodes: 2,
            tuning: &Tuning::USUAL,
            site: Default::default(),
            network: Arc::new(rpc::Tcp),
            hook: Arc::new(|_| {}),
        }
    }
}

pub struct Pair {
    pub east: Side,
    pub west: Side,
    pub wire: Wire,
}

impl Pair {
    pub async fn start() -> Pair {
        Pair::with_options(Options::default()).await
    }

    /// Returns once each site's link nodes all reach the other site.
    pub async fn with_options(options: Options) -> Pair {
        let wire = Wire::default();
        let (east, west) = tokio::join!(
            Side::start("east", options.clone(), &wire),
            Side::start("west", options, &wire)
        );
        tokio::join!(east.pair_with(&west), west.pair_with(&east));
        for (side, other) in [(&east, &west), (&west, &east)] {
            for index in 0..side.slots.len() {
                let crew = &side.link_node(index).link.crew;
                while crew.relay(&other.name, &crate::wire::Probe).await.is_err() {
                    tokio::time::sleep(std::time::Duration::from_millis(10)).await;
                }
            }
        }
        Pair { east, west, wire }
    }
}

pub struct Side {
    pub name: Name,
    slots: Vec<Slot>,
    /// The storage nodes and the catalog.
    pub cluster: Cluster,
    link: Link,
    options: Options,
}

struct Slot {
    /// At the address that the other site uses.
    front: Peer,
    wan_address: watch::Sender<String>,
    running: Option<Running>,
}

struct Running {
    node: LinkNode,
    /// Dropping it resumes the node.
    paused: Option<mpsc::Sender<()>>,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.node.site.endpoint().close();
        self.node.wan.close();
        self.node.stop.cancel();
        self.node.router.clear();
        self.node.wan_router.clear();
    }
}

impl Side {
    async fn start(name: &str, options: Options, wire: &Wire) -> Side {
        let site_options = site::testing::Options { site: name.into(), ..options.site.clone() };
        let cluster = Cluster::with_options(options.storage_nodes, site_options).await;
        let link = Link::tuned(cluster.site(), options.tuning);
        let mut side =
            Side { name: name.parse().unwrap(), slots: Vec::new(), cluster, link, options };
        for index in 0..side.options.link_nodes {
            let wan_address = watch::Sender::default();
            let address = wire.front(usize::from(name == "west"), wan_address.subscribe()).await;
            let front = Peer { name: format!("{name}-link{index}").parse().unwrap(), address };
            side.slots.push(Slot { front, wan_address, running: None });
            side.restart_link_node(index).await;
        }
        side
    }

    async fn pair_with(&self, other: &Side) {
        let record = PairedSite {
            name: other.name.clone(),
            ca_pem: other.cluster.catalog().authority().cert_pem.clone(),
            link_nodes: other.slots.iter().map(|slot| slot.front.clone()).collect(),
            cap_bits_per_s: None,
        };
        self.site().catalog().put(&other.name, &record).await.unwrap();
    }

    /// A client that is on none of the nodes.
    pub fn site(&self) -> Site {
        self.cluster.site()
    }

    /// The same client's way to the link.
    pub fn link(&self) -> Link {
        self.link.clone()
    }

    /// Opens a hold here for a transfer from the other site.
    pub async fn transfer_from(&self, source: &Side, id: &str) -> Transfer {
        let hold = self.site().open_hold(id, Hold::TRANSFER).await.unwrap();
        Transfer {
            id: id.into(),
            from: source.name.clone(),
            hold,
            project: Name::new("default").ok(),
        }
    }

    pub fn link_node(&self, index: usize) -> &LinkNode {
        &self.slots[index].running.as_ref().expect("the node is stopped").node
    }

    /// Kills the node: its connections close and its tasks end, without warning.
    pub fn stop_link_node(&mut self, index: usize) {
        self.slots[index].running = None;
    }

    /// Freezes the node with its connections open.
    pub async fn pause_link_node(&mut self, index: usize) {
        let running = self.slots[index].running.as_mut().expect("the node is stopped");
        let ((resume, resumed), (frozen, is_frozen)) = (mpsc::channel(), oneshot::channel());
        running.paused = Some(resume);
        running.node.runtime.spawn(async move {
            _ = frozen.send(());
            _ = resumed.recv();
        });
        is_frozen.await.unwrap();
    }

    pub fn resume_link_node(&mut self, index: usize) {
        self.slots[index].running.as_mut().expect("the node is stopped").paused = None;
    }

    /// Returns once the node and this site's client both see it as up.
    pub async fn restart_link_node(&mut self, index: usize) {
        self.stop_link_node(index);
        let (site_name, front) = (self.name.clone(), self.slots[index].front.clone());
        let (catalog, hook, tuning) =
            (self.cluster.catalog(), self.options.hook.clone(), self.options.tuning);
        let (wan, seeds) = (catalog.endpoint(&front.name), catalog.seeds());
        let endpoint = Endpoint::on(self.options.network.clone(), wan.identity()).unwrap();
        let (started, node) = oneshot::channel();
        let run = async move {
            let (router, wan_router, stop) =
                (Router::new(), Router::new(), CancellationToken::new());
            let address = endpoint.listen("127.0.0.1:0", router.clone()).await.unwrap();
            let wan_address = wan.listen("127.0.0.1:0", wan_router.clone()).await.unwrap();
            let (name, catalog) = (front.name, Catalog::connect(endpoint.clone(), seeds));
            let record = catalog::Node::new(Peer { name: name.clone(), address }, [Role::Link]);
            let record = catalog::Node { wan_address: Some(front.address), ..record };
            catalog.put(&name, &record).await.unwrap();
            let site = Site::connect(catalog.clone(), endpoint);
            let (link, runtime) = (Link::tuned(site.clone(), tuning), Handle::current());
            crate::start(
                &site_name,
                name.clone(),
                &link,
                &router,
                wan.clone(),
                &wan_router,
                stop.clone(),
            );
            let node = LinkNode {
                site_name,
                name,
                site,
                link,
                router,
                wan,
                wan_router,
                stop: stop.clone(),
                runtime,
            };
            hook(&node);
            catalog.heartbeat(node.name.clone(), stop.clone());
            if started.send((node, record, wan_address)).is_ok() {
                stop.cancelled().await;
            }
        };
        std::thread::spawn(|| {
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()
                .unwrap()
                .block_on(run)
        });
        let (node, record, wan_address) = node.await.expect("the node failed to start");
        for site in [&node.site, &self.site()] {
            let listed = |members: &Arc<catalog::Members>| {
                members.get(&record.name) == Some(&record) && members.is_up(&record.name)
            };
            site.catalog().members().wait_for(listed).await.unwrap();
        }
        self.slots[index].wan_address.send_replace(wan_address);
        self.slots[index].running = Some(Running { node, paused: None });
    }
}
