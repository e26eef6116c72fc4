//! A node that cannot work counts as down.
//!
//! Its process may outlive its disk, or its port. The site then does what it does for a dead node:
//! it says so, goes on without it, and in time copies its data elsewhere. A shut port ends the
//! heartbeats. A failed disk goes in the node's record, since its guests and its link still work.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use catalog::reach::{self, Findings};
use catalog::{Catalog, CatalogError, Members, Node, NodeState, Txn};
use rpc::Peer;
use store::Store;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const TRIAL_PERIOD: Duration = Duration::from_secs(2);
/// A disk that takes longer over one block has stalled, and is not merely busy.
const TRIAL_TIME_MAX: Duration = Duration::from_secs(20);
const DIAL_PERIOD: Duration = Duration::from_secs(10);
const WITNESSES: usize = 5;

/// Why the node cannot work, if it cannot.
type Fault = watch::Sender<Option<String>>;

/// A storage node's store, and the data folders that it lies in.
pub(crate) struct Disks {
    pub store: Store,
    pub folders: Vec<PathBuf>,
}

/// Sends heartbeats whenever the node can be reached, and says whether it can store.
pub(crate) async fn run(catalog: Catalog, me: Peer, disks: Option<Disks>) {
    let (disk, port) = (Fault::default(), Fault::default());
    let name_is_gone = watch::Sender::new(false);
    let watch_disks = async {
        if let Some(disks) = disks {
            watch_disks(disks, &disk).await;
        }
    };
    tokio::join!(
        beat(&catalog, &me, port.subscribe()),
        watch_disks,
        watch_port(&catalog, &me, &port, &name_is_gone),
        publish(&catalog, &me, disk.subscribe(), name_is_gone.subscribe())
    );
}

async fn beat(catalog: &Catalog, me: &Peer, mut port: watch::Receiver<Option<String>>) {
    while port.wait_for(Option::is_none).await.is_ok() {
        let stop = CancellationToken::new();
        catalog.heartbeat(me.name.clone(), stop.clone());
        let _beating = stop.drop_guard();
        let _ = port.wait_for(Option::is_some).await;
    }
}

/// Keeps watch on the record, since a join or a restore may rewrite it.
async fn publish(
    catalog: &Catalog,
    me: &Peer,
    mut disk: watch::Receiver<Option<String>>,
    mut name: watch::Receiver<bool>,
) {
    let mut members = catalog.members_loaded().await;
    loop {
        let store_has_failed = disk.borrow_and_update().is_some();
        let name_is_gone = *name.borrow_and_update();
        let differs = move |node: &Node| {
            (node.store_has_failed, node.name_is_gone) != (store_has_failed, name_is_gone)
        };
        let record = |tx: Txn| async move {
            if let Some(node) = tx.get::<Node>(&me.name).await?.filter(differs) {
                tx.put(&me.name, &Node { store_has_failed, name_is_gone, ..node });
            }
            Ok::<_, CatalogError>(())
        };
        let is_due = members.borrow_and_update().get(&me.name).is_some_and(differs);
        if !is_due || catalog.transact(record).await.is_ok() {
            tokio::select! {
                _ = disk.changed() => {}
                _ = name.changed() => {}
                Ok(()) = members.changed() => {}
            }
        }
    }
}

fn report(fault: &Fault, found: Option<String>) {
    if fault.send_if_modified(|known| std::mem::replace(known, found.clone()) != found) {
        found.inspect(|fault| tracing::error!("this node counts as down, because {fault}"));
    }
}

async fn watch_disks(Disks { store, folders }: Disks, fault: &Fault) {
    let mut trials = Vec::from_iter(folders.into_iter().map(|dir| Trial { dir, file: None }));
    loop {
        sleep(TRIAL_PERIOD).await;
        let store = store.clone();
        let mut round = std::pin::pin!(rpc::joined(rpc::spawn_blocking(move || {
            let tried = trials.iter_mut().try_for_each(Trial::run);
            (trials, tried.and_then(|()| store.check().map_err(|error| error.to_string())))
        })));
        let tried;
        (trials, tried) = match timeout(TRIAL_TIME_MAX, &mut round).await {
            Ok(ended) => ended,
            Err(_) => {
                report(fault, Some("a data disk has stopped answering".into()));
                round.await
            }
        };
        report(fault, tried.err());
    }
}

/// One block of a file without a name, which is written and synced over and over.
struct Trial {
    dir: PathBuf,
    file: Option<File>,
}

impl Trial {
    fn run(&mut self) -> Result<(), String> {
        let mut write = |dir: &Path| {
            let file = self.file.take().map_or_else(|| tempfile::tempfile_in(dir), Ok)?;
            file.write_all_at(&[1; 4096], 0)?;
            file.sync_data()?;
            self.file = Some(file);
            io::Result::Ok(())
        };
        // A full disk still serves reads and deletions.
        let is_full = |kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded);
        match write(&self.dir) {
            Err(error) if !is_full(error.kind()) => Err(format!(
                "the disk of {} has failed: {error}; mend or replace it, then restart the node",
                self.dir.display()
            )),
            _ => Ok(()),
        }
    }
}

async fn watch_port(
    catalog: &Catalog,
    me: &Peer,
    fault: &Fault,
    name_is_gone: &watch::Sender<bool>,
) {
    let members = catalog.members_loaded().await;
    let (mut turn, mut last) = (0, Findings::default());
    loop {
        sleep(if last.is_shut_out { TRIAL_PERIOD } else { DIAL_PERIOD }).await;
        // Nodes that are down are asked too: all may be, after a fault that shut every port.
        let (witnesses, neighbours) = {
            let members = members.borrow();
            let mut others = Vec::from_iter(members.nodes().filter(|node| node.name != me.name));
            let after_me = others.partition_point(|node| node.name < me.name);
            others.rotate_left(after_me);
            let neighbours = Vec::from_iter(others.iter().map(|node| node.peer()));
            others.sort_by_key(|node| !members.is_up(&node.name));
            // While it is refused it asks ever further away, in case its neighbours are at fault.
            let start = turn * WITNESSES % others.len().max(1);
            others.rotate_left(start);
            (Vec::from_iter(others.into_iter().take(WITNESSES).map(Node::peer)), neighbours)
        };
        let is_spare = is_spare(&members.borrow(), me);
        let now = reach::check(catalog.endpoint(), me, &witnesses, &neighbours, is_spare).await;
        let cause = format!("no other node can connect to {}; check the firewall", me.address);
        report(fault, (now.is_shut_out && last.is_shut_out).then_some(cause));
        name_is_gone.send_replace(now.name_is_gone && last.name_is_gone);
        (turn, last) = (if now.is_shut_out { turn + 1 } else { 0 }, now);
    }
}

/// Whether two other nodes that are up and active have each of this one's roles.
fn is_spare(members: &Members, me: &Peer) -> bool {
    let takes_work = |node: &&Node| node.name != me.name && node.state == NodeState::Active;
    let others = |role| members.up_with_role(role).filter(takes_work).count();
    members.get(&me.name).is_some_and(|node| node.roles.iter().all(|role| others(*role) >= 2))
}

#[cfg(test)]
mod tests {
    use catalog::Role;
    use catalog::testing::Cluster;

    use super::*;

    /// Starts `me`, and returns once it has been up and gone down.
    async fn falls(cluster: &Cluster, me: Peer, disks: Option<Disks>, once_up: impl FnOnce()) {
        let catalog = Catalog::connect(cluster.endpoint(&me.name), cluster.seeds());
        catalog.put(&me.name, &Node::new(me.clone(), [Role::Storage])).await.unwrap();
        let mut members = cluster.catalog().members();
        tokio::spawn(run(catalog, me.clone(), disks));
        members.wait_for(|members| members.is_up(&me.name)).await.unwrap();
        once_up();
        let down = members.wait_for(|members| !members.is_up(&me.name));
        timeout(Duration::from_secs(90), down).await.expect("it goes down").unwrap();
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_node_whose_port_is_shut_goes_down() {
        let cluster = Cluster::start(2).await;
        let (endpoint, _router, me) = cluster.listen("store").await;
        falls(&cluster, me, None, || endpoint.close()).await;
    }

    #[tokio::test(flavor = "multi_thread")]
    async fn a_node_whose_index_is_damaged_goes_down() {
        let (cluster, dir) = (Cluster::start(1).await, tempfile::tempdir().unwrap());
        let (_endpoint, _router, me) = cluster.listen("store").await;
        let store = Store::open(dir.path(), store::Options::default()).unwrap();
        let disks = Disks { store, folders: vec![dir.path().to_owned()] };
        let damage = || std::fs::write(dir.path().join("index/damaged"), "").unwrap();
        falls(&cluster, me, Some(disks), damage).await;
        assert!(cluster.catalog().members().borrow().is_running(&"store".parse().unwrap()));
    }
}
