//! A site with journal services, in this process. Every function panics on failure.

use std::time::Duration;

use bytes::Bytes;
use format::{Name, Root};
use link::Link;
use site::Site;
use site::testing::{Cluster, Node};

use crate::upkeep::Chore;
use crate::{DiskState, Disks, LiveDisk};

/// Starts a node's journal service. Call it from a [`site::testing::Hook`].
pub fn serve_journal(node: &Node) {
    let (dir, name) = (node.dir.join("journal"), node.name.clone());
    crate::journal::serve(&dir, name, node.site.clone(), &node.router, node.stop.clone()).unwrap();
}

/// A site whose storage nodes all keep journals.
pub async fn cluster(nodes: usize) -> Cluster {
    Cluster::start_with(nodes, serve_journal).await
}

/// A host with an endpoint of its own and an empty cache.
pub fn host(cluster: &Cluster, name: &str) -> Disks {
    let site = cluster.client(name);
    Disks::new(site.clone(), Link::connect(site), Name::new(name).unwrap(), 64 << 20)
}

/// Stores `bytes` as the disk `id`, and returns its root.
pub async fn create(site: &Site, id: &str, bytes: impl Into<Bytes>) -> Root {
    let hold = &site.open_hold(&format!("create/{id}"), "import").await.unwrap();
    let root = tree::write_blob(&site.writer(hold), bytes.into()).await.unwrap();
    let commit = |tx| async move {
        hold.close(&tx);
        crate::create(&tx, id, root, None, None).await
    };
    site.catalog().transact(commit).await.unwrap();
    root
}

pub async fn state(site: &Site, id: &str) -> DiskState {
    let state = site.catalog().transact(|tx| async move { crate::state(&tx, id).await }).await;
    state.unwrap().expect("the disk exists")
}

/// Fences the disk and reads all of it from the site.
pub async fn settled_bytes(site: &Site, id: &str) -> Bytes {
    let state = crate::fence(site, &Link::connect(site.clone()), id, None).await.unwrap();
    tree::read_blob(site, state.root).await.unwrap()
}

/// Waits until no fold is due in the background. A cut would make one give way.
pub async fn finish_upkeep(disk: &LiveDisk) {
    while matches!(disk.disk.state.lock().chore(), Some(Chore::Fold)) {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Waits until large writes go straight to chunks. One must have asked for that.
pub async fn await_naming(disk: &LiveDisk) {
    while disk.disk.state.lock().naming.grant.is_none() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

/// Does what a journal's nodes do once its host has been down for a while.
pub async fn renew_hold(site: &Site, id: &str) {
    crate::named::renew(&crate::journal::Nodes::new(site.clone()), id).await.unwrap();
}
