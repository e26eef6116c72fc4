//! Writes that cannot be folded, because the rest of their blocks is lost or beyond a cut link.

use std::time::Duration;

use disk::{DiskError, Disks, LiveDisk, testing};
use futures::future::try_join_all;
use link::Link;
use link::testing::Pair;
use site::testing::Cluster;
use tokio::time::timeout;

use crate::{MIB, assert_same, noise};

const PATIENCE: Duration = Duration::from_secs(60);

fn lose(cluster: &Cluster, chunk: format::Fingerprint) {
    cluster.running().for_each(|node| node.storage.store().discard(&[chunk]).unwrap());
}

/// Writes whole blocks, twice as many as a disk may leave unfolded.
async fn write_hard(disk: &LiveDisk) {
    let data = noise(7, MIB);
    for _ in 0..128 {
        timeout(PATIENCE, disk.write(0, data.clone(), false)).await.expect("it hangs").unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_write_to_part_of_a_lost_block_holds_up_no_other_and_is_kept_until_that_is_mended() {
    let cluster = testing::cluster(1).await;
    let (site, mut model) = (&cluster.site(), noise(1, 4 * MIB).to_vec());
    let root = testing::create(site, "d", model.clone()).await;
    let (original, block) = (model.clone(), 3 << 20..(3 << 20) + 4096);
    lose(&cluster, tree::extents(site, root, &[block]).await.unwrap()[0].chunk);
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    disk.write(3 << 20, "sector".into(), true).await.unwrap();
    write_hard(&disk).await;
    disk.write(9, "last".into(), true).await.unwrap();
    model[3 * MIB..][..6].copy_from_slice(b"sector");
    model[..MIB].copy_from_slice(&noise(7, MIB));
    model[9..13].copy_from_slice(b"last");
    drop(disk);

    let fenced = disk::fence(site, &Link::connect(site.clone()), "d", None).await;
    assert!(matches!(fenced, Err(DiskError::Damaged(_))), "{fenced:?}");
    let state = testing::state(site, "d").await;
    assert!(state.journal_open);
    let salvaged = tree::read(site, state.root, 0..1 << 20).await.unwrap();
    assert_same(&salvaged, &model[..MIB], "what can be salvaged");
    testing::create(site, "mended", original).await;
    assert_same(&testing::settled_bytes(site, "d").await, &model, "the mended disk");
}

/// A host, with the link cut, that has written a sector of each of so many blocks beyond it.
async fn with_sectors(count: u64) -> (Pair, Disks, std::sync::Arc<LiveDisk>) {
    let pair = crate::patches::pair().await;
    let Pair { east, west, wire } = &pair;
    let root = testing::create(&east.site(), "d", noise(1, 48 * MIB)).await;
    let transfer = &west.transfer_from(east, "job").await;
    let (host, disk) = crate::patches::attach_arriving(west, root, transfer).await;
    wire.cut();
    let write = |block: u64| disk.write((8 << 20) + block * 4096, noise(block, 3584), false);
    try_join_all((0..count).map(write)).await.unwrap();
    (pair, host, disk)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_detach_does_not_wait_long_for_the_link() {
    let (pair, _, disk) = with_sectors(6000).await;
    pair.wire.shape(Duration::ZERO, 1e6);
    pair.wire.heal();
    let detached = timeout(Duration::from_secs(20), disk.detach()).await.expect("it waits");
    assert!(matches!(detached, Err(DiskError::Unavailable(_))), "{detached:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_go_on_with_the_link_cut_however_long_a_journal_is_inherited() {
    let (pair, host, mut disk) = with_sectors(10_000).await;
    for _ in 0..3 {
        // A cut that is never made keeps every fold back, so the writer uses up its budget.
        let _cut = disk.hold_writes().release();
        let write = || timeout(Duration::from_secs(1), disk.write(0, noise(2, MIB), false));
        while write().await.is_ok() {}
        disk = host.attach("d").await.unwrap();
    }
    write_hard(&disk).await;
    pair.wire.heal();
    let sector = disk.read((8 << 20) + 9999 * 4096, 3584).await.unwrap().concat();
    assert_same(&sector, &noise(9999, 3584), "a carried write");
}
