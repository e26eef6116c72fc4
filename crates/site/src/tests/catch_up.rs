//! Catching up in a site whose index is far larger than what a node has missed.

use format::Packed;

use super::*;
use crate::metrics::METRICS;

const ENTRIES: u64 = 200_000;

/// Leaves nothing in the logs' tails, which a restart would replay and so remember.
fn checkpoint(cluster: &Cluster) {
    cluster.running().for_each(|node| node.storage.store().expire_seals(0).unwrap());
}

async fn large_site() -> (Cluster, Vec<Fingerprint>) {
    let cluster = Cluster::start(3).await;
    let ids = Vec::from_iter((0..ENTRIES).map(|it| Fingerprint::of_data(&it.to_le_bytes())));
    let fillers = Vec::from_iter(ids.iter().map(|&id| (id, Packed::from_bytes(vec![0].into()))));
    cluster.running().for_each(|node| node.storage.store().put(&fillers, 1).unwrap());
    checkpoint(&cluster);
    (cluster, ids)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_short_absence_costs_a_small_part_of_the_index() {
    let ((mut cluster, old), missed) = (large_site().await, chunks(1, 2000));
    cluster.stop(0).await;
    cluster.site().put(missed.clone(), 2).await.unwrap();
    assert_eq!(cluster.site().have(&old[..1000], 2).await.unwrap(), [true; 1000]);
    let before = METRICS.compared_entries.get();
    cluster.restart(0).await;
    assert_fully_stored(&cluster, &[&ids(&missed), &old[..1000]].concat(), 2).await;
    // Listing the partitions that differ, just once and from one peer, would read about all entries.
    let compared = METRICS.compared_entries.get() - before;
    assert!(compared < ENTRIES / 3, "{compared}");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_disk_regains_chunks_and_stamps_that_no_node_suspects() {
    let ((mut cluster, old), lost) = (large_site().await, chunks(2, 50));
    let backup = Backup::take(&mut cluster, 0).await;
    cluster.site().put(lost.clone(), 2).await.unwrap();
    assert_eq!(cluster.site().have(&old[..50], 2).await.unwrap(), [true; 50]);
    let changed = [&ids(&lost), &old[..50]].concat();
    assert_fully_stored(&cluster, &changed, 2).await;
    checkpoint(&cluster);
    backup.roll_back(&mut cluster, 0).await;
    for node in [1, 2, 0] {
        cluster.restart(node).await;
    }
    assert_fully_stored(&cluster, &changed, 2).await;
}
