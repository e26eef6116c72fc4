//! A catalog in this process, on real sockets and temporary folders.

use std::path::PathBuf;
use std::time::Duration;

use format::Name;
use rpc::{Authority, Endpoint, Peer, Router};
use tempfile::TempDir;
use tokio_util::sync::CancellationToken;

use crate::server::{Options, start_with};
use crate::{Catalog, Dump, Node, Role, Server, bootstrap};

/// Catalog nodes `catalog0`, `catalog1`, ..., each with a [`Node`] record and heartbeats.
/// Dropping the cluster stops them. Every method panics on failure.
pub struct Cluster {
    authority: Authority,
    client: Catalog,
    nodes: Vec<Slot>,
    root: TempDir,
}

struct Slot {
    peer: Peer,
    running: Option<Running>,
}

struct Running {
    endpoint: Endpoint,
    stop: tokio_util::sync::DropGuard,
    server: Server,
}

impl Cluster {
    /// Returns once all `voters` (1 to 5) vote.
    pub async fn start(voters: usize) -> Self {
        let authority = Authority::generate(&Name::new("test").unwrap()).unwrap();
        Self::start_with(authority, voters, Dump::new()).await
    }

    /// With the given authority and first records.
    pub async fn start_with(authority: Authority, voters: usize, mut records: Dump) -> Self {
        let root = tempfile::tempdir().unwrap();
        let (endpoint, router, peer) = listen(&authority, "catalog0", "127.0.0.1:0").await;
        records.put(&peer.name, &Node::new(peer.clone(), [Role::Catalog]));
        let client = Catalog::connect(new_endpoint(&authority, "client"), vec![peer.clone()]);
        let nodes = vec![Slot { peer: peer.clone(), running: None }];
        let mut cluster = Self { authority, client, nodes, root };
        bootstrap(&cluster.data_dir(0), peer, records).unwrap();
        cluster.run(0, endpoint, router).await;
        cluster.client.heartbeat(Name::new("client").unwrap(), CancellationToken::new());
        for _ in 1..voters {
            cluster.add().await;
        }
        cluster.wait_for_voters(&Vec::from_iter(0..voters)).await;
        cluster
    }

    pub fn authority(&self) -> &Authority {
        &self.authority
    }

    /// A new endpoint that this cluster's nodes trust.
    pub fn endpoint(&self, name: &str) -> Endpoint {
        new_endpoint(&self.authority, name)
    }

    /// A new endpoint that is listening on a free port.
    pub async fn listen(&self, name: &str) -> (Endpoint, Router, Peer) {
        listen(&self.authority, name, "127.0.0.1:0").await
    }

    /// The current voters.
    pub fn seeds(&self) -> Vec<Peer> {
        self.client.voters().borrow().clone()
    }

    /// A shared client.
    pub fn catalog(&self) -> Catalog {
        self.client.clone()
    }

    pub fn peer(&self, node: usize) -> Peer {
        self.nodes[node].peer.clone()
    }

    pub fn data_dir(&self, node: usize) -> PathBuf {
        self.root.path().join(node.to_string())
    }

    /// The node that has just accepted a write.
    pub async fn leader(&self) -> usize {
        self.client.tick().await.unwrap();
        let leader = self.client.leader().unwrap();
        self.nodes.iter().position(|slot| slot.peer == leader).unwrap()
    }

    /// Starts another catalog node and returns its number.
    pub async fn add(&mut self) -> usize {
        let node = self.nodes.len();
        let (endpoint, router, peer) = self.listen(&format!("catalog{node}")).await;
        self.client.put(&peer.name, &Node::new(peer.clone(), [Role::Catalog])).await.unwrap();
        self.nodes.push(Slot { peer, running: None });
        self.run(node, endpoint, router).await;
        node
    }

    /// Closes the node's connections without warning, and waits until its files are closed.
    pub async fn stop(&mut self, node: usize) {
        if let Some(Running { endpoint, stop, server }) = self.nodes[node].running.take() {
            endpoint.close();
            drop(stop);
            server.stopped().await.unwrap();
        }
    }

    /// Stops the node and clears what its machine's memory held.
    pub async fn cut_power(&mut self, node: usize) {
        self.stop(node).await;
        crate::server::memo::forget(&self.data_dir(node).with_extension("mark")).unwrap();
    }

    /// Stops the node and empties its folder.
    pub async fn wipe(&mut self, node: usize) {
        self.stop(node).await;
        std::fs::remove_dir_all(self.data_dir(node)).unwrap();
    }

    /// Starts the node again at the same address, on whatever its folder holds.
    pub async fn restart(&mut self, node: usize) {
        self.stop(node).await;
        let peer = self.peer(node);
        let (endpoint, router, _) = listen(&self.authority, &peer.name, &peer.address).await;
        self.run(node, endpoint, router).await;
    }

    pub async fn wait_for_voters(&self, nodes: &[usize]) {
        let wanted: Vec<Peer> = nodes.iter().map(|&node| self.peer(node)).collect();
        let mut voters = self.client.voters();
        let settled = voters.wait_for(|now| {
            now.len() == wanted.len() && wanted.iter().all(|peer| now.contains(peer))
        });
        if tokio::time::timeout(Duration::from_secs(60), settled).await.is_err() {
            panic!("the voters are {:?} instead of {wanted:?}", self.seeds());
        }
        self.client.tick().await.unwrap();
    }

    async fn run(&mut self, node: usize, endpoint: Endpoint, router: Router) {
        let (peer, stop) = (self.peer(node), CancellationToken::new());
        let (dir, seeds) = (self.data_dir(node), self.seeds());
        let client = Catalog::connect(endpoint.clone(), seeds.clone());
        client.tell_who_leads(&router);
        let options = Options {
            client: Some(client.clone()),
            reserve_bytes: 1 << 20,
            replace_after: Duration::from_secs(5),
            mark: Some(self.data_dir(node).with_extension("mark")),
            ..Options::default()
        };
        let server =
            start_with(options, &dir, peer.clone(), seeds, endpoint.clone(), &router, stop.clone());
        let server = server.await.unwrap();
        client.heartbeat(peer.name, stop.clone());
        self.nodes[node].running = Some(Running { endpoint, stop: stop.drop_guard(), server });
    }
}

fn new_endpoint(authority: &Authority, name: &str) -> Endpoint {
    Endpoint::new(authority.identity(&Name::new(name).unwrap(), &[]).unwrap()).unwrap()
}

async fn listen(authority: &Authority, name: &str, address: &str) -> (Endpoint, Router, Peer) {
    let (endpoint, router) = (new_endpoint(authority, name), Router::new());
    // After a restart the port is free only once the old listener's task has ended.
    let deadline = tokio::time::Instant::now() + Duration::from_secs(30);
    loop {
        match endpoint.listen(address, router.clone()).await {
            Ok(address) => {
                return (endpoint.clone(), router, Peer { name: endpoint.name().clone(), address });
            }
            Err(error) => assert!(
                tokio::time::Instant::now() < deadline,
                "cannot listen at {address}: {error}"
            ),
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
