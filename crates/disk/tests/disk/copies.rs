//! `healthy` and `ok-to-stop` count the copies of journals.

use disk::{journal, testing};
use site::State;
use site::testing::Cluster;

use crate::{eventually, holders, noise, segments};

/// The name of a node that is up. The janitors would look after the journal of any other host.
const LIVE_HOST: &str = "node0";

#[tokio::test(flavor = "multi_thread")]
async fn a_site_is_not_healthy_while_a_journal_lacks_copies() {
    let cluster = testing::cluster(3).await;
    let site = cluster.site();
    testing::create(&site, "d", vec![0; 4096]).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    disk.write(0, noise(1, 4096), true).await.unwrap();
    cluster.settled().await;
    assert!(journal::health(&site).await.unwrap().healthy);
    drop(disk);

    // With the files unnamed under them, no node vouches for its copy.
    let files: Vec<_> = (0..3).flat_map(|node| segments(&cluster, node)).collect();
    files.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    let (health, node) = (journal::health(&site).await.unwrap(), cluster.name(0));
    let refusal = journal::ok_to_stop(&site, &node).await;
    // The janitors need five quiet seconds to notice, but a slow machine may have given them those.
    if (0..3).all(|node| segments(&cluster, node).is_empty()) {
        assert_eq!((health.healthy, health.state), (false, State::AtRisk));
        assert!(health.problems[0].contains("recent writes to disk d "), "{health:?}");
        assert!(refusal.unwrap_err().to_string().contains("recent writes to disk d "));
    }
    eventually("repair", async || journal::health(&site).await.unwrap().healthy).await;
    assert!((0..3).all(|node| !segments(&cluster, node).is_empty()));
    eventually("leave to stop", async || journal::ok_to_stop(&site, &node).await.is_ok()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_returns_has_a_live_journal_by_the_time_the_site_is_healthy() {
    let mut cluster = testing::cluster(3).await;
    let site = cluster.site();
    testing::create(&site, "d", vec![0; 4096]).await;
    let disk = testing::host(&cluster, LIVE_HOST).attach("d").await.unwrap();
    cluster.stop(2).await;
    disk.write(0, noise(1, 4096), true).await.unwrap();
    cluster.restart(2).await;
    eventually("health", async || {
        // Writing keeps the journal from being folded away, and from the janitors.
        disk.write(0, noise(2, 4096), true).await.unwrap();
        journal::health(&site).await.unwrap().healthy
    })
    .await;
    assert!(!segments(&cluster, 2).is_empty());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_takes_a_busy_journal_off_its_node() {
    let cluster = testing::cluster(4).await;
    let site = cluster.site();
    testing::create(&site, "d", vec![0; 4096]).await;
    let disk = testing::host(&cluster, LIVE_HOST).attach("d").await.unwrap();
    disk.write(0, noise(1, 4096), true).await.unwrap();
    let leaving = holders(&cluster)[0];
    site.drain(&cluster.name(leaving)).await.unwrap();
    eventually("the journal's move", async || {
        disk.write(0, noise(2, 4096), true).await.unwrap();
        !journal::health(&site).await.unwrap().rebalancing && segments(&cluster, leaving).is_empty()
    })
    .await;
}

/// A disk's record, to be changed from outside.
#[derive(serde::Serialize, serde::Deserialize)]
struct Raw(serde_json::Value);

impl catalog::Record for Raw {
    const TABLE: &str = "disk";
}

/// A site of four nodes, and a dead writer's journal that goes on in a segment that no node has.
/// No janitor can repair that. Returns the nodes of the first segment.
async fn with_a_lost_segment(on: impl Fn(&[usize]) -> Vec<usize>) -> (Cluster, Vec<usize>) {
    let cluster = testing::cluster(4).await;
    let site = cluster.site();
    testing::create(&site, "d", vec![0; 4096]).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    disk.write(0, noise(1, 4096), true).await.unwrap();
    drop(disk);
    let first = holders(&cluster);
    let nodes: Vec<_> = on(&first).into_iter().map(|node| cluster.name(node)).collect();
    let Raw(mut record) = site.catalog().get("d").await.unwrap().unwrap();
    let lost = serde_json::json!({ "id": 1, "start": 1 << 20, "nodes": nodes });
    record["journal"]["segments"].as_array_mut().unwrap().push(lost);
    site.catalog().put("d", &Raw(record)).await.unwrap();
    (cluster, first)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_segment_that_is_moving_does_not_hide_one_that_is_lost() {
    let (cluster, first) = with_a_lost_segment(<[usize]>::to_vec).await;
    let site = cluster.site();
    site.drain(&cluster.name(first[0])).await.unwrap();
    eventually("the drain", async || !site.health().await.unwrap().rebalancing).await;
    cluster.settled().await;
    let health = journal::health(&site).await.unwrap();
    assert_eq!((health.healthy, health.state), (false, State::AtRisk));
    assert!(health.problems[0].contains("recent writes to disk d have"), "{health:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_waits_for_a_copy_that_its_node_cannot_vouch_for() {
    let spare = |first: &[usize]| (0..4).filter(|node| !first.contains(node)).collect::<Vec<_>>();
    let (cluster, first) = with_a_lost_segment(spare).await;
    let site = cluster.site();
    site.drain(&cluster.name(spare(&first)[0])).await.unwrap();
    eventually("the drain", async || !site.health().await.unwrap().rebalancing).await;
    cluster.settled().await;
    assert!(journal::health(&site).await.unwrap().rebalancing);
    let refusal = journal::ok_to_forget(&site, &cluster.name(spare(&first)[0])).await.unwrap_err();
    assert!(refusal.to_string().contains("recent writes, as to disk d"), "{refusal}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_journal_leaves_two_frozen_nodes_for_two_that_answer() {
    let mut cluster = testing::cluster(4).await;
    testing::create(&cluster.site(), "d", vec![0; 4096]).await;
    let disk = testing::host(&cluster, "host").attach("d").await.unwrap();
    disk.write(0, noise(1, 4096), true).await.unwrap();
    let keepers = Vec::from_iter((0..4).filter(|&node| !segments(&cluster, node).is_empty()));
    for &node in &keepers[..2] {
        cluster.pause(node).await;
    }
    disk.write(0, noise(2, 4096), true).await.unwrap();
    let mut others = (0..4).filter(|node| !keepers[..2].contains(node));
    assert!(others.all(|node| !segments(&cluster, node).is_empty()));
}
