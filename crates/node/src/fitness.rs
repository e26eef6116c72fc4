//! A node that cannot work counts as down.
//!
//! Its process may outlive its disk, or its port. The site then does what it does for a dead node:
//! it says so, goes on without it, and in time copies its data elsewhere. A shut port ends the
//! heartbeats. A failed disk goes in the node's record, since its guests and its link still work.
//! So does a link node's lack of storage, for which the other link nodes take over its work.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use catalog::reach::{self, Finding, Way};
use catalog::{Catalog, CatalogError, Fitness, Members, Node, Role, Txn};
use futures::future::join_all;
use rpc::Peer;
use store::Store;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::remember::Unwritten;

const TRIAL_PERIOD: Duration = Duration::from_secs(2);
/// A disk that takes longer over one block has stalled, and is not merely busy.
const TRIAL_TIME_MAX: Duration = Duration::from_secs(20);
const DIAL_PERIOD: Duration = Duration::from_secs(10);
const WITNESSES: usize = 5;
/// How long a node's first heartbeat waits for its address to be on record.
const ADDRESS_WAIT: Duration = Duration::from_secs(2);
const PING_PERIOD: Duration = Duration::from_secs(1);
/// A new leader has found out by then which nodes are down.
const ROLL_CALL: Duration = Duration::from_secs(5);
/// How many storage nodes a link node pings each time, while all answer.
const PINGS: usize = 32;

/// Why the node cannot work, if it cannot.
type Fault = watch::Sender<Option<String>>;

/// A storage node's store and journals, and the data folders that they lie in.
pub(crate) struct Disks {
    pub store: Store,
    pub journals: Option<disk::journal::Service>,
    pub folders: Vec<PathBuf>,
}

/// Sends heartbeats whenever the node can be reached, and says what else is wrong with it.
pub(crate) async fn run(
    catalog: Catalog,
    me: Peer,
    disks: Option<Disks>,
    mut unwritten: watch::Receiver<Unwritten>,
) {
    let (disk, port) = (Fault::default(), Fault::default());
    let found = watch::Sender::<Fitness>::default();
    let beat = async {
        let _ = timeout(ADDRESS_WAIT, address_recorded(&catalog, &me)).await;
        beat(&catalog, &me, port.subscribe()).await;
    };
    let watch_disks = async {
        match disks {
            Some(disks) => watch_disks(disks, &disk).await,
            None => watch_role(&catalog, &me, &disk).await,
        }
    };
    let watch_folder = async {
        while unwritten.changed().await.is_ok() {
            let has_failed = !unwritten.borrow_and_update().is_empty();
            found.send_modify(|found| found.cannot_remember = has_failed);
        }
    };
    tokio::join!(
        beat,
        watch_folder,
        watch_disks,
        watch_port(&catalog, &me, &port, &found),
        watch_storage(&catalog, &me, &found),
        publish(&catalog, &me, disk.subscribe(), found.subscribe())
    );
}

async fn address_recorded(catalog: &Catalog, me: &Peer) {
    if reach::has_host_name(me) {
        let _ = catalog.members().wait_for(|members| last_address(members, me).is_some()).await;
    }
}

fn last_address(members: &Members, me: &Peer) -> Option<String> {
    members.get(&me.name)?.fitness.last_address.clone()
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
    mut found: watch::Receiver<Fitness>,
) {
    let mut members = catalog.members_loaded().await;
    loop {
        let known = members.borrow_and_update().clone();
        let mut fitness = found.borrow_and_update().clone();
        fitness.store_has_failed = disk.borrow_and_update().is_some();
        fitness.last_address = fitness.last_address.or(last_address(&known, me));
        let fitness = &fitness;
        let differs = move |node: &Node| node.fitness != *fitness;
        let record = |tx: Txn| async move {
            if let Some(node) = tx.get::<Node>(&me.name).await?.filter(differs) {
                tx.put(&me.name, &Node { fitness: fitness.clone(), ..node });
            }
            Ok::<_, CatalogError>(())
        };
        if !known.get(&me.name).is_some_and(differs) || catalog.transact(record).await.is_ok() {
            tokio::select! {
                _ = disk.changed() => {}
                _ = found.changed() => {}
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

async fn watch_disks(Disks { store, journals, folders }: Disks, fault: &Fault) {
    // The journals' folder may be a mount of its own.
    let folders = folders.into_iter().chain(journals.as_ref().map(|it| it.folder().to_owned()));
    let mut trials = Vec::from_iter(folders.map(|dir| Trial { dir, file: None }));
    loop {
        sleep(TRIAL_PERIOD).await;
        let (store, journals) = (store.clone(), journals.clone());
        let mut round = std::pin::pin!(rpc::joined(rpc::spawn_blocking(move || {
            let tried = journals.as_ref().map_or(Ok(()), disk::journal::Service::check);
            let tried = tried.and_then(|()| trials.iter_mut().try_for_each(Trial::run));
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

/// A backup may list a node as a storage node, though it has joined again as something else.
async fn watch_role(catalog: &Catalog, me: &Peer, fault: &Fault) {
    const CAUSE: &str =
        "the catalog takes it for a storage node; `node remove --force` it, and join it again";
    let mut members = catalog.members();
    members.mark_changed();
    while members.changed().await.is_ok() {
        let is_listed = members.borrow().get(&me.name).is_some_and(|it| it.has(Role::Storage));
        report(fault, is_listed.then(|| CAUSE.into()));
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

/// A fault counts once it has been found twice running.
async fn watch_port(catalog: &Catalog, me: &Peer, fault: &Fault, found: &watch::Sender<Fitness>) {
    let members = catalog.members_loaded().await;
    let is_refused = |it: &Finding| matches!(it, Finding::Unreached(tried) if !tried.is_empty());
    let is_nameless = |it: &Finding| matches!(it, Finding::Reached(Way::Remembered));
    let (mut turn, mut last) = (0, Finding::Reached(Way::Direct));
    loop {
        let known = members.borrow().clone();
        let mut voters = catalog.voters().borrow().to_vec();
        voters.retain(|voter| voter.name != me.name && known.is_running(&voter.name));
        let witnesses = witnesses(&known, &voters, me, turn);
        let now =
            reach::ask_witnesses(catalog.endpoint(), me, last_address(&known, me), &witnesses)
                .await;
        let cause = format!("no other node can connect to {}; check the firewall", me.address);
        report(fault, (now.is_shut_out(&voters) && last.is_shut_out(&voters)).then_some(cause));
        found.send_modify(|found| {
            found.port_is_shut = is_refused(&now) && is_refused(&last);
            found.name_is_gone = is_nameless(&now) && is_nameless(&last);
            if let Finding::Reached(Way::Named(address)) = &now {
                found.last_address = Some(address.clone());
            }
        });
        sleep(if is_refused(&now) { TRIAL_PERIOD } else { DIAL_PERIOD }).await;
        (turn, last) = (if matches!(now, Finding::Reached(_)) { 0 } else { turn + 1 }, now);
    }
}

/// The node's neighbours, or in later turns others, in case they share its fault; and then a voter.
/// A node that is alone asks itself.
fn witnesses(members: &Members, voters: &[Peer], me: &Peer, turn: usize) -> Vec<Peer> {
    let mut others = Vec::from_iter(members.nodes().filter(|node| node.name != me.name));
    if others.is_empty() {
        return vec![me.clone()];
    }
    let after_me = others.partition_point(|node| node.name < me.name);
    others.rotate_left(after_me);
    // Nodes that are down are asked too: all may be, after a fault that shut every port.
    others.sort_by_key(|node| !members.is_up(&node.name));
    let start = turn * WITNESSES % others.len();
    others.rotate_left(start);
    let mut chosen = Vec::from_iter(others.into_iter().take(WITNESSES).map(Node::peer));
    let voter = voters.iter().cycle().nth(turn % voters.len().max(1));
    chosen.extend(voter.filter(|it| chosen.iter().all(|other| other.name != it.name)).cloned());
    chosen
}

/// The same goes for a link node's lack of storage.
async fn watch_storage(catalog: &Catalog, me: &Peer, found: &watch::Sender<Fitness>) {
    let members = catalog.members_loaded().await;
    let (mut has_missed, mut lacked) = (false, false);
    let (mut term, mut settles) = (catalog.term(), Instant::now());
    for turn in 0.. {
        sleep(PING_PERIOD).await;
        if catalog.term() != term {
            (term, settles) = (catalog.term(), Instant::now() + ROLL_CALL);
        }
        let (was_sure, has_settled) = (found.borrow().lacks_storage, Instant::now() > settles);
        // With no leader, or a new one, dead nodes still show as up.
        let is_fresh = async || {
            matches!(timeout(2 * PING_PERIOD, catalog.epoch()).await, Ok(Ok(_)))
                && catalog.term() == term
        };
        let known = members.borrow().clone();
        if !known.get(&me.name).is_some_and(|node| node.has(Role::Link)) {
            continue;
        }
        let storage = Vec::from_iter(known.up_with_role(Role::Storage).map(Node::peer));
        let count = if has_missed { storage.len() } else { storage.len().min(PINGS) };
        let asked = storage.iter().cycle().skip(turn * PINGS % storage.len().max(1)).take(count);
        let is_missed = async |peer: &Peer| {
            peer.name != me.name
                && !reach::answers(catalog.endpoint(), peer).await
                && members.borrow().is_up(&peer.name)
        };
        let missed = join_all(Vec::from_iter(asked.map(is_missed))).await;
        let missed = missed.into_iter().filter(|is_missed| *is_missed).count();
        let lacks = lacks_storage(storage.len(), missed);
        let is_sure = lacks && lacked && (was_sure || has_settled && is_fresh().await);
        found.send_if_modified(|it| std::mem::replace(&mut it.lacks_storage, is_sure) != is_sure);
        (has_missed, lacked) = (missed > 0, lacks);
    }
}

/// Whether some chunk may be short of the two copies that a write takes, for a node that gets no
/// answer from `missed` of the storage nodes that are `up`.
fn lacks_storage(up: usize, missed: usize) -> bool {
    missed >= 2 || (missed == 1 && up <= 2)
}

#[cfg(test)]
mod tests {
    use catalog::testing::Cluster;

    use super::*;

    /// Starts `me`, and returns once it has been up and gone down.
    async fn falls(cluster: &Cluster, me: Peer, disks: Option<Disks>, once_up: impl FnOnce()) {
        let catalog = Catalog::connect(cluster.endpoint(&me.name), cluster.seeds());
        let role = if disks.is_some() { Role::Storage } else { Role::Host };
        catalog.put(&me.name, &Node::new(me.clone(), [role])).await.unwrap();
        let mut members = cluster.catalog().members();
        tokio::spawn(run(catalog, me.clone(), disks, watch::channel(Unwritten::new()).1));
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
        let disks = Disks { store, journals: None, folders: vec![dir.path().to_owned()] };
        let damage = || std::fs::write(dir.path().join("index/damaged"), "").unwrap();
        falls(&cluster, me, Some(disks), damage).await;
        assert!(cluster.catalog().members().borrow().is_running(&"store".parse().unwrap()));
    }
}
