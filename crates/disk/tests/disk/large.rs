//! Large writes, of which the journal has only names.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use disk::{LiveDisk, testing};
use site::testing::Cluster;
use site::{HoldRecord, Site};

use crate::{MIB, assert_same, eventually, noise, read_all, segments};

const SIZE: usize = 12 * MIB;

async fn floor(site: &Site) -> Option<u64> {
    site.catalog().get::<HoldRecord>("journal/d").await.unwrap().map(|hold| hold.floor)
}

/// A disk that was written at odd offsets, by names, and not yet folded.
async fn streamed() -> (Cluster, Arc<LiveDisk>, Bytes) {
    let cluster = Cluster::start_with(3, |node: &site::testing::Node| {
        testing::serve_journal(node);
        let (storage, stop) = (node.storage.clone(), node.stop.clone());
        collect::start(&node.site, storage, &node.router, Default::default(), stop);
    })
    .await;
    let site = cluster.site();
    testing::create(&site, "d", vec![0; SIZE]).await;
    let disk = testing::host(&cluster, "first").attach("d").await.unwrap();
    let mut image = noise(1, SIZE).to_vec();
    image[6 * MIB..6 * MIB + 70_000].fill(0);
    let (image, first) = (Bytes::from(image), 2 * MIB + 700);
    disk.write(0, image.slice(..first), false).await.unwrap();
    testing::await_naming(&disk).await;
    disk.write(first as u64, image.slice(first..), false).await.unwrap();
    let journal = segments(&cluster, 0).into_iter().map(|path| path.metadata().unwrap().len());
    assert!(journal.max() < Some(4 * MIB as u64));
    (cluster, disk, image)
}

async fn collect(site: &Site) {
    for _ in 0..3 {
        collect::run_cycle(site).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn they_fold_to_the_chunks_of_an_import_and_leave_no_hold() {
    let (cluster, disk, image) = streamed().await;
    let site = cluster.site();
    let root = disk.checkpoint().await.unwrap().root;
    assert!(floor(&site).await.is_some());
    disk.detach().await.unwrap();
    assert_eq!(floor(&site).await, None);
    collect(&site).await;
    assert_same(&tree::read_blob(&site, root).await.unwrap(), &image, "the root");
    let imported = testing::create(&site, "other", image).await;
    let chunks = async |root| {
        let extents = tree::extents(&site, root, std::slice::from_ref(&(0..SIZE as u64))).await;
        Vec::from_iter(extents.unwrap().iter().map(|extent| extent.chunk))
    };
    assert_eq!(chunks(root).await, chunks(imported).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn they_outlive_two_hosts_collection_and_a_node() {
    let (mut cluster, disk, image) = streamed().await;
    let site = cluster.site();
    drop(disk);
    collect(&site).await;
    cluster.wipe(1).await;
    let (host, mut disk) = (testing::host(&cluster, "second"), None);
    eventually("an attachment", async || host.attach("d").await.map(|it| disk = Some(it)).is_ok())
        .await;
    let disk = disk.unwrap();
    assert_same(&read_all(&disk).await, &image, "the recovered disk");
    disk.write(0, "later".into(), true).await.unwrap();
    drop(disk);
    let wanted = [b"later", &image[5..]].concat();
    assert_same(&testing::settled_bytes(&site, "d").await, &wanted, "the root");
    assert_eq!(floor(&site).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewed_hold_lets_collection_past_and_loses_no_write() {
    for is_folded_by_host in [false, true] {
        let (cluster, disk, image) = streamed().await;
        let site = cluster.site();
        let (before, garbage) = (floor(&site).await, format::Chunk::data(noise(2, 4096)));
        site.put(vec![garbage.clone()], before.unwrap()).await.unwrap();
        collect(&site).await;
        testing::renew_hold(&site, "d").await;
        assert!(floor(&site).await > before);
        // The host has not heard, and stores this at the old floor.
        disk.write(0, noise(3, 2 * MIB), false).await.unwrap();
        collect(&site).await;
        assert_eq!(site.holds(&[garbage.id()]).await.unwrap(), [false]);
        if is_folded_by_host {
            disk.detach().await.unwrap();
        }
        let wanted = [&noise(3, 2 * MIB), &image[2 * MIB..]].concat();
        assert_same(&testing::settled_bytes(&site, "d").await, &wanted, "the root");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_hold_ends_although_small_writes_go_on() {
    let (cluster, disk, _) = streamed().await;
    let site = cluster.site();
    let trickle = async {
        while floor(&site).await.is_some() {
            disk.write(0, "more".into(), true).await.unwrap();
            disk.checkpoint().await.unwrap();
            tokio::time::sleep(Duration::from_secs(2)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(300), trickle).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_keeps_the_folded_names_of_a_listed_segment() {
    let (cluster, disk, _) = streamed().await;
    let (site, middle) = (cluster.site(), 4_700_000..4_700_001);
    let root = disk.checkpoint().await.unwrap().root;
    let named = tree::extents(&site, root, std::slice::from_ref(&middle)).await.unwrap()[0].chunk;
    disk.write(4 * MIB as u64, noise(4, 4 * MIB), true).await.unwrap();
    disk.checkpoint().await.unwrap();
    drop(disk);
    collect(&site).await;
    testing::renew_hold(&site, "d").await;
    collect(&site).await;
    assert_eq!(site.holds(&[named]).await.unwrap(), [true]);
}
