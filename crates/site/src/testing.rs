//! A whole site in this process, on real sockets and temporary folders.
//!
//! Each storage node runs on a thread and a runtime of its own, so that stopping it ends all its
//! tasks at once and pausing it freezes them. Every method panics on failure.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use catalog::{Catalog, Dump, Role};
use format::Name;
use rpc::{Authority, Endpoint, Peer, Router};
use store::Store;
use tempfile::TempDir;
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;

use crate::{Health, Settings, Site, Storage};

const DEADLINE: Duration = Duration::from_secs(120);

/// A running storage node, called `node0`, `node1` and so on.
#[derive(Clone)]
pub struct Node {
    pub index: usize,
    pub name: Name,
    pub peer: Peer,
    pub endpoint: Endpoint,
    pub router: Router,
    pub site: Site,
    /// Drop any clone of this before restarting the node: it keeps the store's folder locked.
    pub storage: Storage,
    /// Survives a restart, but not a wipe. The store is in its `store` folder.
    pub dir: PathBuf,
    pub stop: CancellationToken,
    /// Tasks spawned here stop and pause with the node.
    pub runtime: Handle,
}

/// Adds services to a node. It runs in the node's runtime at every start.
pub type Hook = Arc<dyn Fn(&Node) + Send + Sync>;

#[derive(Clone)]
pub struct Options {
    /// The name in the site's certificate authority.
    pub site: String,
    pub voters: usize,
    /// The roles in each node's record.
    pub roles: Vec<Role>,
    pub store: store::Options,
    pub settings: Settings,
    pub hook: Hook,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            site: "test".into(),
            voters: 1,
            roles: vec![Role::Storage],
            store: store::Options::default(),
            settings: Settings { join_quiet: Duration::from_millis(200), ..Settings::default() },
            hook: Arc::new(|_| {}),
        }
    }
}

/// Storage nodes, and a catalog on nodes of its own. Dropping it stops them.
pub struct Cluster {
    /// Applies to the nodes that start from now on.
    pub options: Options,
    site: Site,
    nodes: Vec<Slot>,
    catalog: catalog::testing::Cluster,
    root: TempDir,
}

struct Slot {
    peer: Peer,
    running: Option<Running>,
}

struct Running {
    node: Node,
    /// Dropping it resumes the node.
    paused: Option<mpsc::Sender<()>>,
    thread: Option<std::thread::JoinHandle<()>>,
}

impl Drop for Running {
    fn drop(&mut self) {
        self.node.stop.cancel();
        self.node.endpoint.close();
        self.node.router.clear();
        self.paused = None;
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

impl Cluster {
    /// Returns once the site is healthy.
    pub async fn start(nodes: usize) -> Self {
        Self::with_options(nodes, Options::default()).await
    }

    pub async fn start_with(nodes: usize, hook: impl Fn(&Node) + Send + Sync + 'static) -> Self {
        Self::with_options(nodes, Options { hook: Arc::new(hook), ..Options::default() }).await
    }

    pub async fn with_options(nodes: usize, options: Options) -> Self {
        let authority = Authority::generate(&Name::new(&options.site).unwrap()).unwrap();
        let catalog =
            catalog::testing::Cluster::start_with(authority, options.voters, Dump::new()).await;
        let site = Site::connect(catalog.catalog(), catalog.endpoint("client"));
        let mut cluster =
            Self { options, site, nodes: Vec::new(), catalog, root: tempfile::tempdir().unwrap() };
        for _ in 0..nodes {
            cluster.add().await;
        }
        cluster.settled().await;
        cluster
    }

    /// A client that is on none of the nodes.
    pub fn site(&self) -> Site {
        self.site.clone()
    }

    /// Another client, with an endpoint of its own.
    pub fn client(&self, name: &str) -> Site {
        let endpoint = self.catalog.endpoint(name);
        Site::connect(Catalog::connect(endpoint.clone(), self.catalog.seeds()), endpoint)
    }

    /// The catalog's nodes, and the authority that makes more endpoints.
    pub fn catalog(&self) -> &catalog::testing::Cluster {
        &self.catalog
    }

    pub fn catalog_mut(&mut self) -> &mut catalog::testing::Cluster {
        &mut self.catalog
    }

    /// How many nodes have been added, running or not.
    pub fn size(&self) -> usize {
        self.nodes.len()
    }

    pub fn node(&self, index: usize) -> &Node {
        &self.nodes[index].running.as_ref().expect("the node is stopped").node
    }

    pub fn running(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter_map(|slot| Some(&slot.running.as_ref()?.node))
    }

    /// Whether two running nodes have the page's seal now. [`Site::sealed`] says no if one is very slow.
    pub fn is_sealed(&self, page: format::Fingerprint, floor: u64) -> bool {
        let has = |node: &&Node| node.storage.store().sealed(&[page], floor).unwrap()[0];
        self.running().filter(has).count() >= crate::layout::QUORUM.min(self.size())
    }

    pub fn name(&self, index: usize) -> Name {
        self.nodes[index].peer.name.clone()
    }

    pub fn peer(&self, index: usize) -> Peer {
        self.nodes[index].peer.clone()
    }

    pub fn dir(&self, index: usize) -> PathBuf {
        self.root.path().join(index.to_string())
    }

    /// Waits until every node is up, every copy is made and no data is moving.
    pub async fn settled(&self) -> Health {
        match tokio::time::timeout(DEADLINE, self.site.settled()).await {
            Ok(health) => health,
            Err(_) => panic!("the site did not settle: {:#?}", self.site.health().await),
        }
    }

    /// Joins another node, and returns its index without waiting for data to move.
    pub async fn add(&mut self) -> usize {
        let index = self.nodes.len();
        let peer = Peer {
            name: Name::new(format!("node{index}")).unwrap(),
            address: "127.0.0.1:0".into(),
        };
        self.nodes.push(Slot { peer, running: None });
        self.restart(index).await;
        let record =
            catalog::Node::new(self.nodes[index].peer.clone(), self.options.roles.iter().copied());
        let record = catalog::Node { never_votes: true, ..record };
        self.site.catalog().put(&record.name, &record).await.unwrap();
        index
    }

    /// Kills the node: its connections close and its tasks end, without warning.
    pub async fn stop(&mut self, index: usize) {
        let running = self.nodes[index].running.take();
        crate::blocking(move || drop(running)).await;
    }

    /// Stops the node and empties its folder.
    pub async fn wipe(&mut self, index: usize) {
        self.stop(index).await;
        std::fs::remove_dir_all(self.dir(index)).unwrap();
    }

    /// Freezes the node with its connections open.
    pub async fn pause(&mut self, index: usize) {
        let running = self.nodes[index].running.as_mut().expect("the node is stopped");
        let ((resume, resumed), (frozen, is_frozen)) = (mpsc::channel(), oneshot::channel());
        running.paused = Some(resume);
        running.node.runtime.spawn(async move {
            let _ = frozen.send(());
            let _ = resumed.recv();
        });
        is_frozen.await.unwrap();
    }

    pub fn resume(&mut self, index: usize) {
        self.nodes[index].running.as_mut().expect("the node is stopped").paused = None;
    }

    /// Starts the node again at the same address, on whatever its folder holds. Does not wait for it to catch up.
    pub async fn restart(&mut self, index: usize) {
        self.stop(index).await;
        let (peer, dir, options) =
            (self.nodes[index].peer.clone(), self.dir(index), self.options.clone());
        let (endpoint, seeds) = (self.catalog.endpoint(&peer.name), self.catalog.seeds());
        let (started, node) = oneshot::channel();
        let thread = std::thread::spawn(move || {
            let store = open_store(&dir, &options.store);
            let runtime =
                tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            runtime.block_on(async move {
                let (router, stop) = (Router::new(), CancellationToken::new());
                let peer = listen(&endpoint, &router, peer).await;
                let catalog = Catalog::connect(endpoint.clone(), seeds);
                let (name, site) =
                    (peer.name.clone(), Site::connect(catalog.clone(), endpoint.clone()));
                let storage = crate::serve_with(
                    options.settings,
                    &site,
                    name.clone(),
                    store,
                    &dir,
                    &router,
                    stop.clone(),
                );
                let (storage, runtime) = (storage.unwrap(), Handle::current());
                let node = Node {
                    index,
                    name,
                    peer,
                    endpoint,
                    router,
                    site,
                    storage,
                    dir,
                    stop: stop.clone(),
                    runtime,
                };
                (options.hook)(&node);
                catalog.heartbeat(node.name.clone(), stop.clone());
                if started.send(node).is_ok() {
                    stop.cancelled().await;
                }
            });
        });
        let node = node.await.expect("the node failed to start");
        self.nodes[index] = Slot {
            peer: node.peer.clone(),
            running: Some(Running { node, paused: None, thread: Some(thread) }),
        };
    }
}

/// The last run's handles to the store may take a moment to be dropped.
fn open_store(dir: &Path, options: &store::Options) -> Store {
    let began = Instant::now();
    loop {
        match Store::open(dir.join("store"), options.clone()) {
            Ok(store) => return store,
            Err(error) => assert!(
                began.elapsed() < DEADLINE / 4,
                "cannot open the store; is a clone still held? {error}"
            ),
        }
        std::thread::sleep(Duration::from_millis(10));
    }
}

/// An outgoing connection may have the node's old port for a moment.
async fn listen(endpoint: &Endpoint, router: &Router, peer: Peer) -> Peer {
    let began = Instant::now();
    loop {
        match endpoint.listen(&peer.address, router.clone()).await {
            Ok(address) => return Peer { address, ..peer },
            Err(error) => {
                assert!(began.elapsed() < DEADLINE, "cannot listen at {}: {error}", peer.address)
            }
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
