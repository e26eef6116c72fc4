//! Storage nodes vouch for a catalog's epoch, and a restore takes the next from them.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::testing::Cluster;
use catalog::{
    Catalog, CatalogError, Dump, Enrolment, EpochError, Node, Role, Taken, Takeover, keepers,
    take_epoch,
};
use format::Name;
use futures::future::join_all;
use rpc::{Endpoint, NodeKey, Peer, Router};
use tempfile::TempDir;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{Count, soon};

/// A storage node, as far as the catalog goes. It sends no heartbeats, so it gets no vote.
struct Store {
    peer: Peer,
    dir: TempDir,
    endpoint: Endpoint,
    running: Option<(Catalog, DropGuard)>,
}

impl Store {
    async fn join(cluster: &Cluster, name: &str, rack: String) -> Self {
        let (endpoint, router, peer) = cluster.listen(name).await;
        let node = Node { rack, ..Node::new(peer.clone(), [Role::Storage]) };
        cluster.catalog().put(name, &node).await.unwrap();
        let mut store = Self { peer, dir: tempfile::tempdir().unwrap(), endpoint, running: None };
        store.serve(cluster, &router);
        store
    }

    fn serve(&mut self, cluster: &Cluster, router: &Router) {
        let catalog = Catalog::connect(self.endpoint.clone(), cluster.seeds());
        let stop = CancellationToken::new();
        catalog.witness(self.dir.path(), self.peer.clone(), router, stop.clone()).unwrap();
        self.running = Some((catalog, stop.drop_guard()));
    }

    fn stop(&mut self) {
        self.endpoint.close();
        (self.endpoint, self.running) = (Endpoint::new(self.endpoint.identity()).unwrap(), None);
    }

    async fn start(&mut self, cluster: &Cluster) {
        let router = Router::new();
        until(async || self.endpoint.listen(&self.peer.address, router.clone()).await.is_ok())
            .await;
        self.serve(cluster, &router);
    }

    async fn restore(&self, backup: &Dump, lost: &[Self]) -> Result<Taken, EpochError> {
        let lost = lost.iter().map(|store| store.peer.name.clone()).collect();
        let takeover = Takeover { lost, is_complete: true, ..Takeover::default() };
        take_epoch(&self.endpoint, self.dir.path(), backup, takeover).await
    }
}

async fn until(mut is_so: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !is_so().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    soon(poll).await
}

/// Returns once these are the whole roster, with the nodes before them. A rack has 30.
async fn grow(cluster: &Cluster, numbers: std::ops::Range<usize>) -> Vec<Store> {
    let rack = |at: usize| if numbers.end > 30 { (at / 30).to_string() } else { String::new() };
    let join = async |at| Store::join(cluster, &format!("s{at}"), rack(at)).await;
    let stores = join_all(numbers.clone().map(join)).await;
    until(async || {
        let backup = serde_json::json!(cluster.catalog().backup().await.unwrap());
        let vouchers = &backup["tables"]["vouchers"]["site"];
        let members = vouchers["roster"]["members"].as_object().unwrap();
        members.len() == numbers.end && vouchers["previous"].is_null()
    })
    .await;
    stores
}

async fn site(stores: usize) -> (Cluster, Vec<Store>, Dump) {
    let cluster = Cluster::start(1).await;
    let stores = grow(&cluster, 0..stores).await;
    let backup = cluster.catalog().backup().await.unwrap();
    (cluster, stores, backup)
}

async fn assert_confirms_nothing(cluster: &Cluster) {
    let put = cluster.catalog().put("late", &Count(1)).await;
    // The client's time may run out while one of its tries is in flight.
    assert!(matches!(put, Err(CatalogError::Unavailable | CatalogError::Unknown)), "{put:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn with_too_few_storage_nodes_the_catalog_only_reads() {
    let (cluster, mut stores, _) = site(4).await;
    stores[..2].iter_mut().for_each(Store::stop);
    cluster.catalog().put("early", &Count(1)).await.unwrap();
    stores[2].stop();
    assert_confirms_nothing(&cluster).await;
    assert_eq!(cluster.catalog().get("early").await, Ok(Some(Count(1))));
    stores[0].start(&cluster).await;
    cluster.catalog().tick().await.unwrap();
    assert_eq!(cluster.catalog().get::<Count>("late").await, Ok(None));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_fences_the_nodes_that_joined_after_its_backup_or_else_changes_nothing() {
    let (cluster, mut stores, backup) = site(1).await;
    stores.extend(grow(&cluster, 1..5).await);
    stores[2..].iter_mut().for_each(Store::stop);
    let refusal = stores[0].restore(&backup, &[]).await.unwrap_err();
    assert!(matches!(&refusal, EpochError::TooFew(silent) if silent.len() == 3), "{refusal}");
    stores[2].start(&cluster).await;
    cluster.catalog().tick().await.unwrap();

    stores[0].restore(&backup, &[]).await.unwrap();
    stores[..3].iter_mut().for_each(Store::stop);
    for store in &mut stores[3..] {
        store.start(&cluster).await;
    }
    assert_confirms_nothing(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_restore_names_a_node_that_has_joined_and_never_vouched() {
    let (cluster, mut stores, backup) = site(5).await;
    let (catalog, late) = (cluster.catalog(), &Name::new("late").unwrap());
    stores[..2].iter_mut().for_each(Store::stop);
    catalog.transact(|tx| async move { keepers::add(&tx, late).await }).await.unwrap();
    assert_eq!(keepers::hand_out(&catalog).await, Ok(true));
    stores[3..].iter_mut().for_each(Store::stop);
    until(async || keepers::hand_out(&catalog).await == Ok(false)).await;
    stores[1].start(&cluster).await;
    for _ in 0..2 {
        let taken = stores[0].restore(&backup, &[]).await.unwrap();
        assert!(taken.keepers.contains(late) && taken.lost_witnesses.is_empty(), "{taken:?}");
    }
    stores[2].stop();
    let caller = cluster.endpoint("operator");
    until(async || caller.connect(&stores[2].peer).await.is_err()).await;
    let blind = stores[0].restore(&backup, &stores[2..]).await.unwrap();
    assert!(blind.lost_witnesses.iter().eq(stores[2..].iter().map(|store| &store.peer.name)));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_blind_restore_changes_nothing_without_the_operators_word() {
    let (cluster, mut stores, backup) = site(3).await;
    stores[2].stop();
    let caller = cluster.endpoint("operator");
    until(async || caller.connect(&stores[2].peer).await.is_err()).await;
    let lost = BTreeSet::from([stores[2].peer.name.clone()]);
    let takeover = Takeover { lost: lost.clone(), ..Takeover::default() };
    let refused = take_epoch(&stores[0].endpoint, stores[0].dir.path(), &backup, takeover).await;
    let Err(EpochError::Blind(known)) = refused else { panic!("{refused:?}") };
    assert_eq!((known.unheard, known.keepers.len()), (lost, 3));
    cluster.catalog().tick().await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_machine_that_takes_a_fenced_nodes_name_does_not_vouch_in_its_place() {
    let (cluster, mut stores, _) = site(1).await;
    stores[0].stop();
    (stores[0].endpoint, stores[0].dir) = (cluster.endpoint("s0"), tempfile::tempdir().unwrap());
    stores[0].start(&cluster).await;
    assert_confirms_nothing(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_enrolled_machine_vouches_for_a_node_that_has_never_announced_itself() {
    // The node announces itself only to this other catalog.
    let (other, mut stores, _) = site(1).await;
    let (store, mut records) = (&mut stores[0], Dump::new());
    let key = NodeKey::from_pem(&store.endpoint.identity().key_pem).unwrap();
    records.put("s0", &Node::new(store.peer.clone(), [Role::Storage]));
    records.put("s0", &Enrolment { public_pem: key.public_pem });
    let cluster = Cluster::start_with(other.authority().clone(), 1, records).await;
    cluster.catalog().tick().await.unwrap();
    store.stop();
    (store.endpoint, store.dir) = (cluster.endpoint("s0"), tempfile::tempdir().unwrap());
    store.start(&other).await;
    assert_confirms_nothing(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restores_are_far_apart_however_close_in_time_and_even_if_nobody_remembers() {
    let (cluster, mut stores, backup) = site(3).await;
    let mut epochs = Vec::new();
    for store in &stores {
        epochs.push(store.restore(&backup, &[]).await.unwrap().epoch.0);
    }
    assert!(epochs.windows(2).all(|pair| pair[1] > pair[0] + (1 << 39)), "{epochs:?}");
    stores.iter_mut().for_each(Store::stop);
    for _ in 0..2 {
        (stores[0].endpoint, stores[0].dir) =
            (cluster.endpoint("s0"), tempfile::tempdir().unwrap());
        epochs.push(stores[0].restore(&backup, &stores[1..]).await.unwrap().epoch.0);
    }
    assert_eq!(BTreeSet::from_iter(&epochs).len(), 5, "{epochs:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_is_refused_until_stopped_nodes_run_and_then_fences_them() {
    let (cluster, mut stores, backup) = site(3).await;
    stores.iter_mut().for_each(Store::stop);
    let caller = cluster.endpoint("operator");
    for store in &stores {
        // A node answers until its listener's task has ended.
        until(async || caller.connect(&store.peer).await.is_err()).await;
    }
    let refused = stores[0].restore(&backup, &[]).await;
    assert!(matches!(refused, Err(EpochError::TooFew(silent)) if silent.len() == 2));
    for store in &mut stores[1..] {
        store.start(&cluster).await;
    }
    until(async || stores[0].restore(&backup, &[]).await.is_ok()).await;
    assert_confirms_nothing(&cluster).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_host_may_confirm_without_a_catalog_but_not_once_a_restore_has_passed_it_by() {
    let (mut cluster, mut stores, _) = site(5).await;
    let host = stores[4].running.as_ref().unwrap().0.clone();
    assert!(soon(host.may_confirm(0)).await);
    tokio::time::sleep(Duration::from_secs(7)).await;
    cluster.stop(0).await;
    assert!(soon(host.may_confirm(0)).await);

    stores[..3].iter_mut().for_each(Store::stop);
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(tokio::time::timeout(Duration::from_secs(5), host.may_confirm(0)).await.is_err());
    std::fs::write(stores[0].dir.path().join("restored.json"), "7").unwrap();
    stores[0].start(&cluster).await;
    assert!(!soon(host.may_confirm(0)).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_site_of_300_works_and_is_restored_without_a_rack_and_one_more() {
    let (cluster, mut stores, backup) = site(300).await;
    stores[..31].iter_mut().for_each(Store::stop);
    cluster.catalog().tick().await.unwrap();
    stores[299].restore(&backup, &[]).await.unwrap();
    stores[31..].iter_mut().for_each(Store::stop);
    for store in &mut stores[..31] {
        store.start(&cluster).await;
    }
    assert_confirms_nothing(&cluster).await;
}
