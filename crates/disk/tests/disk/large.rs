//! Large writes, and those of which release 0.8.0 journalled only names.

use bytes::Bytes;
use disk::testing;
use site::testing::Cluster;
use site::{HoldRecord, Site};

use crate::{MIB, assert_same, eventually, noise, read_all, segments};

const SIZE: usize = 12 * MIB;

async fn floor(site: &Site) -> Option<u64> {
    site.catalog().get::<HoldRecord>("journal/d").await.unwrap().map(|hold| hold.floor)
}

/// A disk that was written by names.
async fn streamed(is_folded: bool) -> (Cluster, Bytes) {
    let cluster = Cluster::start_with(3, |node: &site::testing::Node| {
        testing::serve_journal(node);
        let (storage, stop) = (node.storage.clone(), node.stop.clone());
        collect::start(&node.site, storage, &node.router, Default::default(), stop);
    })
    .await;
    let site = cluster.site();
    testing::create(&site, "d", vec![0; SIZE]).await;
    let mut image = noise(1, SIZE).to_vec();
    image[6 * MIB..6 * MIB + 70_000].fill(0);
    testing::journal_by_name(&site, "d", &image, is_folded).await;
    (cluster, image.into())
}

async fn collect(site: &Site) {
    for _ in 0..3 {
        collect::run_cycle(site).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn they_fold_to_the_chunks_of_an_import_and_leave_no_hold() {
    let (cluster, image) = streamed(false).await;
    let site = cluster.site();
    assert!(floor(&site).await.is_some());
    let disk = testing::host(&cluster, "first").attach("d").await.unwrap();
    let root = disk.detach().await.unwrap().root;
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
    let (mut cluster, image) = streamed(false).await;
    let site = cluster.site();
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
        let (cluster, image) = streamed(false).await;
        let site = cluster.site();
        let (before, garbage) = (floor(&site).await, format::Chunk::data(noise(2, 4096)));
        site.put(vec![garbage.clone()], before.unwrap()).await.unwrap();
        collect(&site).await;
        testing::renew_hold(&site, "d").await;
        assert!(floor(&site).await > before);
        collect(&site).await;
        assert_eq!(site.holds(&[garbage.id()]).await.unwrap(), [false]);
        if is_folded_by_host {
            let disk = testing::host(&cluster, "first").attach("d").await.unwrap();
            disk.detach().await.unwrap();
        }
        assert_same(&testing::settled_bytes(&site, "d").await, &image, "the root");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_hold_ends_once_the_next_host_has_journalled_the_bytes() {
    let (cluster, image) = streamed(false).await;
    let site = cluster.site();
    let disk = testing::host(&cluster, "first").attach("d").await.unwrap();
    disk.flush().await.unwrap();
    assert_eq!(floor(&site).await, None);
    drop(disk);
    collect(&site).await;
    assert_same(&testing::settled_bytes(&site, "d").await, &image, "the root");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_is_on_three_nodes_when_it_is_answered_and_opens_no_hold() {
    let cluster = testing::cluster(3).await;
    let site = cluster.site();
    testing::create(&site, "d", vec![0; SIZE]).await;
    let disk = testing::host(&cluster, "first").attach("d").await.unwrap();
    for at in (0..SIZE).step_by(2 * MIB) {
        let data = noise(at as u64, 2 * MIB);
        disk.write(at as u64, data.clone(), false).await.unwrap();
        for node in 0..3 {
            // The parts first, since a sync moves their entries to the segment's file.
            let paths = segments(&cluster, node);
            let parts = paths.iter().flat_map(std::fs::read_dir).flatten().flatten();
            let files = parts.map(|part| part.path()).chain(paths.clone()).flat_map(std::fs::read);
            let kept = Vec::from_iter(files).concat();
            assert!(data.chunks(MIB).all(|entry| kept.windows(MIB).rev().any(|it| it == entry)));
        }
    }
    assert_eq!(floor(&site).await, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_renewal_keeps_the_folded_names_of_a_listed_segment() {
    let (cluster, image) = streamed(true).await;
    let (site, named) = (cluster.site(), format::Chunk::data(image.slice(32 << 10..64 << 10)).id());
    let before = floor(&site).await;
    collect(&site).await;
    testing::renew_hold(&site, "d").await;
    assert!(floor(&site).await > before);
    collect(&site).await;
    assert_eq!(site.holds(&[named]).await.unwrap(), [true]);
}
