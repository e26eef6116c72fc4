//! Collection while nodes, disks and the catalog fail.

use catalog::Restored;
use collect::Error;
use format::Chunk;
use site::Generation;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_missed_a_cycle_keeps_what_that_cycle_resealed() {
    let mut cluster = cluster(3).await;
    let site = &cluster.site();
    let (disk, garbage) =
        (Disk::import(site, "old", 1).await, Disk::import(site, "garbage", 5).await);
    let ids = disk.ids(site).await;
    unpin(site, "garbage").await;
    cluster.settled().await;

    cluster.stop(0).await;
    let report = cycles(site, 1).await;
    assert!(
        report.bytes_freed > 0 && report.warnings[0].starts_with("node0 took no part"),
        "{report:?}"
    );
    assert_eq!(site.find(&[garbage.top()]).await.unwrap(), [None]);
    unpin(site, "old").await;
    cluster.restart(0).await;
    cluster.settled().await;

    // Only the marks that node0 missed now stand between these chunks and the sweep.
    cycles(site, 1).await;
    assert!(!cluster.node(0).storage.store().entries(&ids).unwrap().contains(&None));
    cycles(site, 1).await;
    assert_eq!(copies(&cluster), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cycle_completes_past_a_frozen_coordinator() {
    let mut cluster = cluster(4).await;
    let site = &cluster.site();
    let disk = Disk::import(site, "disk", 1).await;
    cluster.pause(0).await;
    assert_eq!(cycles(site, 1).await.pages_marked, 6);
    cluster.resume(0);
    cluster.settled().await;
    cycles(site, 3).await;
    disk.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_restarts_after_the_mark_sits_out_the_sweep() {
    let mut cluster = cluster(3).await;
    let site = &cluster.site();
    Disk::import(site, "garbage", 1).await;
    unpin(site, "garbage").await;
    cluster.settled().await;
    let marked = collect::Cycle::mark(site).await.unwrap();
    cluster.restart(2).await;
    cluster.settled().await;
    let report = marked.sweep().await;
    assert!(
        matches!(&report.warnings[..], [only] if only.starts_with("node2 did not sweep")),
        "{report:?}"
    );
    assert!(report.bytes_freed > 0 && copies(&cluster) > 0);
    assert_eq!(copies(&cluster), cluster.node(2).storage.store().usage().chunks);
    // The others must not copy the garbage back from it.
    cluster.settled().await;
    assert_eq!(cluster.node(0).storage.store().usage().chunks, 0);
    cycles(site, 1).await;
    assert_eq!(copies(&cluster), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_full_site_still_collects() {
    let mut options = options(Duration::from_secs(1 << 20));
    options.store.capacity_bytes = Some(4 << 20);
    let cluster = Cluster::with_options(3, options).await;
    let site = &cluster.site();
    let kept = Disk::import(site, "kept", 0).await;
    let hold = site.open_hold("flood", "import").await.unwrap();
    let flood = async {
        for seed in (10..).step_by(2) {
            match Disk::write(&site.writer(&hold), seed).await {
                Err(error) => return assert!(matches!(error, WriteError::Full { .. }), "{error}"),
                Ok(_) => continue,
            }
        }
    };
    // The disks fill while marks are being made.
    tokio::join!(flood, cycles(site, 3));
    kept.assert_whole(site).await;
    site.close_hold(&hold).await.unwrap();
    assert!(cycles(site, 2).await.bytes_freed > 6 << 20);
    kept.assert_whole(site).await;
    Disk::import(site, "next", 100).await.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nodes_that_restart_while_full_sweep_and_then_catch_up() {
    let mut options = options(Duration::from_secs(1 << 20));
    options.store.capacity_bytes = Some(4 << 20);
    let mut cluster = Cluster::with_options(3, options).await;
    let site = &cluster.site();
    let kept = Disk::import(site, "kept", 0).await;
    let relied_on = Disk::import(site, "deleted", 5).await;
    cluster.settled().await;
    cycles(site, 1).await;
    unpin(site, "deleted").await;
    let bound = cycles(site, 1).await.generation;

    // A restart moves the generation on, so a writer at this floor keeps the next sweep's bound there.
    site.catalog().transact(|tx| async move { site::Generation::raise(&tx).await }).await.unwrap();
    assert_eq!(site.open_hold("writer", site::Hold::FOLD).await.unwrap().floor, bound);

    // Only a stamp keeps these chunks from the next sweep, and node0 misses it.
    let ids = relied_on.ids(site).await;
    for node in [1, 2] {
        cluster.node(node).storage.store().have(&ids, bound).unwrap();
    }
    // Each node fills with garbage that the others lack, so none can ever copy all of another's.
    let mut seeds = 100..;
    for node in cluster.running() {
        let chunks = seeds.by_ref().map(|seed| Chunk::data(noise(seed, 8 * BLOCK_BYTES)));
        let mut stored = chunks.map(|c| node.storage.store().put(&[(c.id(), c.pack())], bound - 1));
        assert_eq!(stored.find_map(Result::err), Some(store::Error::Full));
    }
    for node in 0..3 {
        cluster.stop(node).await;
    }
    for node in 0..3 {
        cluster.restart(node).await;
    }
    let may_sweep = |node: &site::testing::Node| node.storage.standing().is_some();
    eventually("every node may sweep", async || cluster.running().all(may_sweep)).await;
    assert!(!cluster.running().any(|node| node.storage.caught_up()));

    assert!(cycles(site, 1).await.bytes_freed > 6 << 20);
    assert!(!cluster.node(0).storage.store().entries(&ids).unwrap().contains(&None));
    cluster.settled().await;
    assert!(cluster.running().all(|node| node.storage.caught_up()));
    kept.assert_whole(site).await;
    Disk::import(site, "next", 50).await.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_cannot_save_its_marks_deletes_nothing() {
    let cluster = cluster(3).await;
    let site = &cluster.site();
    let (kept, _) = (Disk::import(site, "kept", 1).await, Disk::import(site, "garbage", 5).await);
    unpin(site, "garbage").await;
    cluster.settled().await;
    let before = cluster.node(1).storage.store().usage().chunks;

    // The cycle begins well, and then node1 finds that it cannot write the file.
    cluster.node(1).router.handle(|_, Save(..)| async { Err(Fault::Store(store::Error::Full)) });
    let report = cycles(site, 1).await;
    assert!(
        report.warnings[0].contains("node1 could not keep its marks: the disk is full"),
        "{report:?}"
    );
    assert!(report.bytes_freed > 0);
    assert_eq!(cluster.node(1).storage.store().usage().chunks, before);
    kept.assert_whole(site).await;
}

/// The wire form of the worker's request to save its marks, and of its faults.
#[derive(serde::Serialize, serde::Deserialize)]
struct Save(u64, Vec<rpc::Peer>, Vec<Vec<usize>>);

#[derive(serde::Serialize, serde::Deserialize)]
enum Fault {
    NotInCycle,
    CatchingUp,
    Store(store::Error),
}

rpc::method!(Save, "collect.save.v1" -> Result<store::Missing, Fault>);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_map_with_a_lost_chunk_is_not_resealed() {
    let cluster = cluster(3).await;
    let site = &cluster.site();
    let hold = site.open_hold("import", "import").await.unwrap();
    let (leaf, mut chunks) = Leaf::cut(noise(1, BYTES_PER_SPAN));
    let (top, page) = leaf.encode().unwrap();
    let lost = std::mem::replace(&mut chunks[0], page);
    site.put(chunks, hold.floor).await.unwrap();
    commit(site, &hold, "disk", Root::new(SPAN_BYTES, Some(top))).await.unwrap();

    let report = cycles(site, 1).await;
    assert!(report.warnings[0].contains("found on no node"), "{report:?}");
    assert_eq!(site.sealed(&[top.page], hold.floor).await.unwrap(), [false]);
    site.put(vec![lost], hold.floor).await.unwrap();
    let report = cycles(site, 1).await;
    assert_eq!(site.sealed(&[top.page], report.generation).await.unwrap(), [true]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_owner_does_not_sweep_on_marks_that_it_never_had() {
    let mut cluster = cluster(3).await;
    let site = &cluster.site();
    let disk = Disk::import(site, "old", 1).await;
    let ids = disk.ids(site).await;
    cycles(site, 2).await;
    unpin(site, "old").await;
    cycles(site, 1).await;
    let hold = site.open_hold("job", Hold::TRANSFER).await.unwrap();
    assert_eq!(site.sealed(&[disk.top()], hold.floor).await.unwrap(), [true]);

    for _ in 0..3 {
        cluster.add().await;
    }
    eventually("the layout grows", async || site.layout().await.unwrap().members().len() == 6)
        .await;
    cluster.settled().await;
    cycles(site, 3).await;
    commit(site, &hold, "new", disk.root).await.unwrap();
    assert!(site.copies(&ids).await.unwrap().iter().all(|&count| count == 3));
    disk.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_catalog_from_the_past_collects_only_once_it_is_known_to_be_restored() {
    let cluster = cluster(3).await;
    let (site, catalog) = (&cluster.site(), cluster.site().catalog().clone());
    let (kept, swept) = (Disk::import(site, "kept", 1).await, Disk::import(site, "swept", 5).await);
    unpin(site, "swept").await;
    cycles(site, 4).await;
    let after_the_backup = Disk::import(site, "lost", 9).await;

    unpin(site, "lost").await;
    catalog.put(Generation::KEY, &Generation::FIRST).await.unwrap();
    let revived = site.open_hold("job", Hold::TRANSFER).await.unwrap();
    // More often than it would take to count up to the nodes' stamps.
    for _ in 0..8 {
        assert!(matches!(collect::run_cycle(site).await, Err(Error::CatalogBehind { .. })));
    }

    catalog.put(Restored::KEY, &Restored { number_floor: 1 << 51 }).await.unwrap();
    assert_eq!(site.sealed(&[swept.top()], revived.floor).await.unwrap(), [false]);
    assert_eq!(cycles(site, 2).await.bytes_freed, 0);
    site.close_hold(&revived).await.unwrap();
    cycles(site, 2).await;
    assert_eq!(site.find(&[after_the_backup.top()]).await.unwrap(), [None]);
    kept.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_keeps_failing_the_walk_is_left_out() {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct Walk;
    rpc::method!(Walk, "collect.walk.v3" -> ());

    let cluster = cluster(4).await;
    let site = &cluster.site();
    let disk = Disk::import(site, "disk", 1).await;
    Disk::import(site, "garbage", 5).await;
    unpin(site, "garbage").await;
    cluster.settled().await;
    cluster.node(3).router.handle(|_, Walk| async {});
    let report = cycles(site, 2).await;
    assert!(report.bytes_freed > 0 && report.warnings[0].starts_with("node3 took no part"));
    disk.assert_whole(site).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_restore_nodes_copy_back_what_they_had_swept() {
    let mut cluster = cluster(3).await;
    let site = &cluster.site();
    let ids = Disk::import(site, "disk", 1).await.ids(site).await;
    cluster.settled().await;
    unpin(site, "disk").await;
    cluster.stop(2).await;
    cycles(site, 2).await;
    cluster.restart(2).await;
    cluster.settled().await;
    assert_eq!(copies(&cluster), ids.len() as u64);

    site.catalog().put(Restored::KEY, &Restored { number_floor: 1 << 51 }).await.unwrap();
    eventually("three copies", async || copies(&cluster) == 3 * ids.len() as u64).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn only_an_order_from_after_a_restore_ends_its_reprieve() {
    let cluster = cluster(3).await;
    let (site, catalog) = (&cluster.site(), cluster.site().catalog().clone());
    let before = catalog.epoch().await.unwrap();
    catalog.put(site::Reprieve::KEY, &site::Reprieve {}).await.unwrap();
    catalog.put(Restored::KEY, &Restored { number_floor: 1 << 51 }).await.unwrap();
    let holds =
        async || catalog.get::<site::Reprieve>(site::Reprieve::KEY).await.unwrap().is_some();

    assert_eq!(collect::run_cycle_in(site, before).await, Err(Error::Restored));
    assert!(holds().await);
    collect::run_cycle(site).await.unwrap();
    assert!(!holds().await);
}
