//! Sites in which two of a partition's owners are down.

use tree::{ChunkSource, ReadError};

use super::*;

/// Nodes whose indices are equal modulo `racks` share a rack.
async fn racked_cluster(nodes: usize, racks: usize) -> Cluster {
    let cluster = Cluster::start(nodes).await;
    let site = cluster.site();
    for index in 0..nodes {
        let (name, catalog) = (cluster.name(index), site.catalog());
        let node = catalog.get::<catalog::Node>(&name).await.unwrap().unwrap();
        let rack = format!("rack{}", index % racks);
        catalog.put(&name, &catalog::Node { rack, ..node }).await.unwrap();
    }
    cluster.settled().await;
    cluster
}

/// The fewest copies that any of the chunks has on these nodes, stamped `floor` or later.
fn fewest_copies(cluster: &Cluster, nodes: &[usize], ids: &[Fingerprint], floor: u64) -> usize {
    let entries = |&node: &usize| cluster.node(node).storage.store().entries(ids).unwrap();
    let stores = Vec::from_iter(nodes.iter().map(entries));
    let copies = |at: usize| {
        stores.iter().filter(|store| store[at].is_some_and(|entry| entry.stamp >= floor)).count()
    };
    (0..ids.len()).map(copies).min().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_call_goes_on_with_a_rack_down_and_one_more_node_frozen() {
    let mut cluster = racked_cluster(9, 3).await;
    let (site, old, new) = (cluster.site(), chunks(1, 300), chunks(2, 300));
    site.put(old.clone(), 1).await.unwrap();
    cluster.settled().await;
    for node in [0, 3, 6] {
        cluster.stop(node).await;
    }
    cluster.pause(1).await;

    assert_eq!(site.have_confirmed(&ids(&new), 5).await.unwrap(), [false; 300]);
    assert_eq!(site.find(&ids(&new)).await.unwrap(), vec![None; 300]);
    site.put(new.clone(), 5).await.unwrap();
    assert_eq!(site.have(&ids(&old), 5).await.unwrap(), [true; 300]);
    let all = [old, new].concat();
    assert_eq!(site.sealed(&ids(&all), 5).await.unwrap(), [false; 600]);
    site.seal(&ids(&all), 5).await.unwrap();
    assert_eq!(site.sealed(&ids(&all), 5).await.unwrap(), [true; 600]);
    assert_eq!(site.get(&ids(&all)).await.unwrap(), all);
    assert!(fewest_copies(&cluster, &[2, 4, 5, 7, 8], &ids(&all), 5) >= 2);

    cluster.resume(1);
    for node in [0, 3, 6] {
        cluster.restart(node).await;
    }
    assert_fully_stored(&cluster, &ids(&all), 5).await;
}

/// Chunks that nodes 0, 1 and 2 own, stored while 0 and 1 were down.
async fn handed_off(cluster: &mut Cluster) -> Vec<Chunk> {
    let layout = cluster.site().layout().await.unwrap();
    let owners = [0, 1, 2].map(|node| cluster.name(node));
    let mut stored = chunks(1, 400);
    stored.retain(|chunk| layout.holders(Partition::of(chunk.id())).all(|n| owners.contains(n)));
    assert!(!stored.is_empty());
    cluster.stop(0).await;
    cluster.stop(1).await;
    cluster.site().put(stored.clone(), 3).await.unwrap();
    stored
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stand_in_serves_and_restores_a_chunk_whose_only_owner_is_wiped() {
    let mut cluster = Cluster::start(4).await;
    let stored = handed_off(&mut cluster).await;
    cluster.wipe(2).await;
    assert_eq!(cluster.site().get(&ids(&stored)).await.unwrap(), stored);

    cluster.restart(0).await;
    eventually("the owner that is back has its copies", async || {
        fewest_copies(&cluster, &[0, 3], &ids(&stored), 3) == 2
    })
    .await;
    cluster.restart(1).await;
    cluster.restart(2).await;
    assert_fully_stored(&cluster, &ids(&stored), 3).await;
}

/// More chunks than one offer holds, in the order of a hand-over that takes them in one go.
/// Node 3 owns none.
async fn strays_for_two_offers(cluster: &Cluster) -> Vec<Chunk> {
    let (layout, stand_in) = (cluster.site().layout().await.unwrap(), cluster.name(3));
    let is_stray = |partition: &Partition| layout.holders(*partition).all(|name| *name != stand_in);
    let partitions = Vec::from_iter(Partition::all().filter(is_stray).take(128));
    let all = (0..).flat_map(|seed| chunks(seed, 1000));
    let strays = all.filter(|chunk| partitions.contains(&Partition::of(chunk.id())));
    let mut strays = Vec::from_iter(strays.take(crate::wire::ENTRIES_MAX + 100));
    strays.sort_by_key(|chunk| chunk.id().prefix());
    strays
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stand_in_keeps_a_chunk_that_it_cannot_read_and_hands_over_those_after_it() {
    let mut cluster = Cluster::start(4).await;
    let stored = strays_for_two_offers(&cluster).await;
    let (bad, rest) = stored.split_at(1);
    for owner in 0..3 {
        cluster.stop(owner).await;
    }
    // A restart begins a new pack.
    for part in [bad, rest] {
        let packed = Vec::from_iter(part.iter().map(|chunk| (chunk.id(), chunk.pack())));
        cluster.node(3).storage.store().put(&packed, 3).unwrap();
        cluster.restart(3).await;
    }
    let store = cluster.node(3).storage.store().clone();
    let pack = files(&cluster.dir(3).join("store/packs")).into_iter().min().unwrap();
    let away = cluster.dir(3).join("away");
    std::fs::rename(&pack, &away).unwrap();
    // Nothing is mapped at the start of a process's memory, so reads there give EIO.
    std::os::unix::fs::symlink("/proc/self/mem", &pack).unwrap();
    store.scrub().unwrap();
    assert!(store.gave_read_error(bad[0].id()));

    cluster.restart(0).await;
    eventually("the owner that is back has the rest", async || {
        fewest_copies(&cluster, &[0, 3], &ids(rest), 3) == 2
    })
    .await;
    cluster.restart(1).await;
    cluster.restart(2).await;
    eventually("the stand-in has deleted the rest", async || store.usage().chunks <= 1).await;
    assert_eq!(fewest_copies(&cluster, &[0, 1, 2], &ids(rest), 3), 3);

    std::fs::rename(&away, &pack).unwrap();
    assert_fully_stored(&cluster, &ids(&stored), 3).await;
    assert_eq!(cluster.site().get(&ids(&stored)).await.unwrap(), stored);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_owners_that_missed_a_write_cannot_make_it_absent() {
    let mut cluster = Cluster::start(4).await;
    let stored = handed_off(&mut cluster).await;
    cluster.stop(2).await;
    cluster.stop(3).await;
    cluster.restart(0).await;
    cluster.restart(1).await;
    let site = cluster.site();
    assert!(site.find(&ids(&stored)).await.unwrap().iter().all(Option::is_none));
    let read = site.with_patience(SHORT_PATIENCE).get(&ids(&stored)).await;
    assert!(matches!(read, Err(ReadError::Unavailable(_))), "{read:?}");
    assert!(site.with_patience(SHORT_PATIENCE).holds(&ids(&stored)).await.is_err());

    cluster.restart(3).await;
    assert_eq!(site.get(&ids(&stored)).await.unwrap(), stored);
    assert!(site.holds(&ids(&stored)).await.unwrap().iter().all(|&held| held));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_rack_may_stop_under_writes_and_then_no_other_node() {
    let mut cluster = racked_cluster(9, 3).await;
    let site = cluster.site();
    for node in [0, 3, 6] {
        let name = cluster.name(node);
        eventually("leave to stop", async || site.ok_to_stop(&name).await.is_ok()).await;
        site.set_maintenance(&name, true).await.unwrap();
        cluster.stop(node).await;
        site.put(chunks(node as u64, 300), 1).await.unwrap();
    }
    assert!(site.ok_to_stop(&cluster.name(1)).await.is_err());
}

async fn assert_not_called_absent(cluster: &Cluster, stored: &[Chunk]) {
    let site = cluster.site().with_patience(SHORT_PATIENCE);
    let read = site.search(&ids(stored)).await;
    assert!(matches!(read, Err(ReadError::Unavailable(_))), "{read:?}");
    assert!(site.holds(&ids(stored)).await.is_err());
    for site in [site.for_transfers(), site] {
        let errors =
            [site.get(&ids(stored)).await.err(), site.get_unverified(&ids(stored)).await.err()];
        assert!(errors.iter().all(|e| matches!(e, Some(ReadError::Unfound { .. }))), "{errors:?}");
    }
}

/// `get` does not wait for a node that has just started, so it need work only once that was heard.
async fn assert_found_again(cluster: &Cluster, stored: &[Chunk]) {
    let (site, ids) = (cluster.site(), ids(stored));
    let (found, early) = tokio::join!(site.search(&ids), site.get(&ids));
    assert_eq!(Vec::from_iter(found.unwrap().into_iter().flatten()), stored);
    if !matches!(early, Err(ReadError::Unfound { .. })) {
        assert_eq!(early.unwrap(), stored);
    }
    assert_eq!(site.get(&ids).await.unwrap(), stored);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_wiped_owner_cannot_make_a_chunk_absent_while_its_stand_in_is_down() {
    let mut cluster = Cluster::start(4).await;
    let stored = handed_off(&mut cluster).await;
    cluster.stop(3).await;
    cluster.wipe(2).await;
    for node in [0, 1, 2] {
        cluster.restart(node).await;
    }
    assert!(cluster.site().find(&ids(&stored)).await.unwrap().iter().all(Option::is_none));
    assert_not_called_absent(&cluster, &stored).await;

    cluster.restart(3).await;
    assert_found_again(&cluster, &stored).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_owner_that_is_rolled_back_cannot_make_a_chunk_absent_while_another_is_down() {
    let (mut cluster, stored) = (Cluster::start(3).await, chunks(1, 20));
    cluster.site().put(chunks(2, 20), 1).await.unwrap();
    cluster.settled().await;
    let backup = Backup::take(&mut cluster, 1).await;
    cluster.stop(0).await;
    cluster.client("writer").put(stored.clone(), 1).await.unwrap();
    cluster.stop(2).await;
    backup.roll_back(&mut cluster, 1).await;
    cluster.restart(0).await;
    cluster.restart(1).await;
    assert!(cluster.site().find(&ids(&stored)).await.unwrap().iter().all(Option::is_none));
    assert_not_called_absent(&cluster, &stored).await;

    cluster.restart(2).await;
    assert_found_again(&cluster, &stored).await;
}

/// Chunks that only node 2 has, in a site whose other nodes are sure that they lack them.
async fn only_on_the_last_node() -> (Cluster, Vec<Chunk>) {
    let (cluster, stored) = (Cluster::start(3).await, chunks(1, 20));
    let packed = Vec::from_iter(stored.iter().map(|chunk| (chunk.id(), chunk.pack())));
    cluster.node(2).storage.store().put(&packed, 1).unwrap();
    (cluster, stored)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_takes_the_only_copy_from_a_node_that_is_slow() {
    let (mut cluster, stored) = only_on_the_last_node().await;
    let (site, ids) = (cluster.site(), ids(&stored));
    cluster.pause(2).await;
    let resume = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        cluster.resume(2);
    };
    let (read, ()) = tokio::join!(site.get(&ids), resume);
    assert_eq!(read.unwrap(), stored);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_writer_is_not_told_no_while_one_copy_is_down_and_the_other_is_slow() {
    let mut cluster = Cluster::start(5).await;
    let (site, holders) = (cluster.site(), [0, 1].map(|node| cluster.name(node)));
    let (layout, mut stored) = (site.layout().await.unwrap(), chunks(1, 100));
    stored.retain(|chunk| {
        layout.holders(Partition::of(chunk.id())).filter(|it| holders.contains(it)).count() == 2
    });
    assert!(!stored.is_empty());
    cluster.settled().await;
    cluster.stop(0).await;
    let packed = Vec::from_iter(stored.iter().map(|chunk| (chunk.id(), chunk.pack())));
    let paused_at = std::time::Instant::now();
    cluster.node(1).storage.store().put(&packed, 1).unwrap();
    cluster.pause(1).await;
    let ask = async {
        let held = site.have(&ids(&stored), 1).await.unwrap();
        let is_given_up = paused_at.elapsed().as_secs() >= 3 || !site.members().is_up(&holders[1]);
        assert!(!held.contains(&false) || is_given_up, "{held:?}");
    };
    tokio::join!(ask, async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        cluster.resume(1);
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_takes_the_only_copy_from_a_node_that_answers_before_it_counts_as_up() {
    let (cluster, stored) = only_on_the_last_node().await;
    let view = cluster.site().views().wait_for(Option::is_some).await.unwrap().clone().unwrap();
    view.remote(&cluster.name(2)).unwrap().update(Some(cluster.peer(2)), false);
    assert_found_again(&cluster, &stored).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_one_rack_had_to_confirm_is_not_proven_absent_while_that_rack_is_down() {
    let (mut cluster, memory) = (racked_cluster(5, 4).await, tree::Memory::default());
    let (site, rack, others) = (cluster.site(), [0, 4], [1, 2, 3]);
    site.open_hold("job", crate::Hold::TRANSFER).await.unwrap();
    let (layout, mut candidates) = (site.layout().await.unwrap(), chunks(1, 100).into_iter());
    let page = loop {
        let blob = tree::write_blob(&memory, candidates.next().unwrap().bytes().clone()).await;
        let page = blob.unwrap().top.unwrap().page;
        if layout.holders(Partition::of(page)).any(|owner| *owner == cluster.name(0)) {
            break page;
        }
    };
    // A restart would unsettle the site by itself.
    for node in others {
        cluster.pause(node).await;
    }
    let writer = cluster.client("writer").for_transfers();
    writer.put(memory.get(&[page]).await.unwrap(), 1).await.unwrap();
    assert!(!site.has_settled().await.unwrap());

    for node in rack {
        cluster.stop(node).await;
    }
    others.into_iter().for_each(|node| cluster.resume(node));
    let are_back = async || others.iter().all(|&node| site.members().is_up(&cluster.name(node)));
    eventually("the others are back", are_back).await;
    assert_eq!(site.look_up_sent(&[page]).await.unwrap()[0].proof(), None);
}
