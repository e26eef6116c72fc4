//! A disk that runs while its data is still at the other site.

use std::sync::Arc;
use std::time::Duration;

use disk::{Disks, testing};
use format::Root;
use futures::future::try_join_all;
use link::testing::{Options, Pair};
use link::{Progress, Wanted};
use site::{Pin, Site};
use tokio::time::timeout;

use crate::{MIB, assert_same, eventually, noise, read_all};

#[tokio::test(flavor = "multi_thread")]
async fn reads_stall_on_a_cut_link_while_writes_and_folds_need_no_data() {
    let site =
        site::testing::Options { hook: Arc::new(testing::serve_journal), ..Default::default() };
    let Pair { east, west, wire } =
        Pair::with_options(Options { site, ..Options::default() }).await;
    let mut model = noise(1, 48 * MIB + 513).to_vec();
    let root = testing::create(&east.site(), "d", model.clone()).await;
    let (site, transfer) = (west.site(), &west.transfer_from(&east, "job").await);
    let create =
        |tx| async move { disk::create(&tx, "d", root, None, Some(transfer.clone())).await };
    site.catalog().transact(create).await.unwrap();
    let host = Disks::new(site.clone(), west.link(), "host".parse().unwrap(), 64 << 20);
    let disk = host.attach("d").await.unwrap();

    let before = wire.bytes();
    model[40 * MIB..][..4096].copy_from_slice(&noise(2, 4096));
    disk.write(40 << 20, noise(2, 4096), true).await.unwrap();
    assert_ne!(disk.checkpoint().await.unwrap().root, root);
    assert!(wire.bytes() - before < 100_000, "a fold of a whole block needs only pages");
    let pin = site.catalog().get::<Pin>("disk/d").await.unwrap().unwrap();
    assert_eq!(pin.covered_by.as_deref(), Some("job"));
    assert_same(&disk.read(100, 5000).await.unwrap().concat(), &model[100..5100], "a fault");

    wire.cut();
    let (far, a_while) = (24 * MIB, Duration::from_secs(2));
    let mut read = Box::pin(disk.read(far as u64, 4096));
    assert!(timeout(a_while, &mut read).await.is_err());
    assert!(timeout(a_while, disk.block_status(far as u64, 4096)).await.is_err());
    model[32 * MIB + 7..][..3].copy_from_slice(b"new");
    disk.write((32 << 20) + 7, "new".into(), true).await.unwrap();
    let disk = {
        wire.heal();
        assert_same(&read.await.unwrap().concat(), &model[far..][..4096], "the stalled read");
        host.attach("d").await.unwrap()
    };
    eventually("a fold of part of a block", async || disk.checkpoint().await.is_ok()).await;

    let (progress, _) = tokio::sync::watch::channel(Progress::default());
    let wanted = [Wanted { root, basis: None, profile: None }];
    west.link().pull(transfer, &wanted, progress).await.unwrap();
    site.close_hold(&transfer.hold).await.unwrap();
    wire.cut();
    assert!(testing::state(&site, "d").await.arriving.is_none());
    assert_same(&read_all(&disk).await, &model, "the arrived disk");
    assert_same(&testing::settled_bytes(&site, "d").await, &model, "its root");
}

/// Stores a disk whose profile is all of it.
async fn with_profile(site: &Site, id: &str, seed: u64) -> (Root, Root) {
    let mut recorder = format::profile::Recorder::default();
    recorder.touch(Duration::ZERO, 0..12 << 20);
    let profile =
        testing::create(site, &format!("{id}-profile"), recorder.profile().encode()).await;
    (testing::create(site, id, noise(seed, 12 * MIB)).await, profile)
}

#[tokio::test(flavor = "multi_thread")]
async fn clones_that_wait_for_the_link_hold_up_no_other_prefetch() {
    let site =
        site::testing::Options { hook: Arc::new(testing::serve_journal), ..Default::default() };
    let Pair { east, mut west, wire } =
        Pair::with_options(Options { site, ..Options::default() }).await;
    let (site, transfer) = (west.site(), &west.transfer_from(&east, "job").await);
    let (far, far_profile) = with_profile(&east.site(), "far", 1).await;
    let (near, near_profile) = with_profile(&site, "near", 2).await;
    let create =
        |tx| async move { disk::create(&tx, "far", far, None, Some(transfer.clone())).await };
    site.catalog().transact(create).await.unwrap();
    let host = Disks::new(site.clone(), west.link(), "host".parse().unwrap(), 256 << 20);

    wire.shape(Duration::ZERO, 1e6);
    let clones = try_join_all((0..64).map(|_| host.prewarm(far, far_profile, Some(transfer))));
    let other = async {
        eventually("data on the link", async || wire.bytes() > 200_000).await;
        let prewarm = timeout(Duration::from_secs(15), host.prewarm(near, near_profile, None));
        prewarm.await.expect("it needs nothing from the link").unwrap();
        wire.shape(Duration::ZERO, 1e9);
    };
    tokio::join!(clones, other).0.unwrap();

    let disk = host.attach("far").await.unwrap();
    wire.cut();
    for node in 0..Options::default().storage_nodes {
        west.cluster.stop(node).await;
    }
    assert_same(&read_all(&disk).await, &noise(1, 12 * MIB), "what was prefetched");
}
