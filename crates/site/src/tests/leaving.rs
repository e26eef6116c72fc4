//! Removing storage nodes.

use tree::ChunkSource;

use super::*;
use crate::testing::Options;
use crate::{AdminError, Settings};

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_was_given_up_is_removed_only_once_every_pinned_chunk_is_found_elsewhere() {
    let settings =
        Settings { replace_after: Duration::from_secs(1), ..Options::default().settings };
    let mut cluster = Cluster::with_options(4, Options { settings, ..Options::default() }).await;
    let (site, name, memory) = (cluster.site(), cluster.name(3), tree::Memory::default());
    let data = chunks(1, 1).remove(0);
    let root = tree::write_blob(&memory, data.bytes().clone()).await.unwrap();
    let page = memory.get(&[root.top.unwrap().page]).await.unwrap();
    let below = memory.get(&format::Page::decode(&page[0]).unwrap().children()).await.unwrap();
    site.put(page, 1).await.unwrap();
    // No other node knows of these, so none reports a loss.
    let packed = Vec::from_iter(below.iter().map(|chunk| (chunk.id(), chunk.pack())));
    cluster.node(3).storage.store().put(&packed, 1).unwrap();
    site.catalog().put("kept", &crate::Pin { roots: vec![root], covered_by: None }).await.unwrap();
    cluster.stop(3).await;
    let is_replaced = |layout: &crate::Layout| !layout.is_moving() && layout.members.len() == 3;
    eventually("it is replaced", async || is_replaced(&site.layout().await.unwrap())).await;

    let removed = site.remove(&name, false, &[]).await;
    assert!(matches!(removed, Err(AdminError::Refused(_))), "{removed:?}");
    site.put(below, 1).await.unwrap();
    site.remove(&name, false, &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_node_that_is_switched_off_holds_up_no_proof_and_no_other_drain() {
    let mut cluster = Cluster::start(4).await;
    let (site, absent) = (cluster.site(), ids(&chunks(2, 1)));
    site.put(chunks(1, 50), 1).await.unwrap();
    site.drain(&cluster.name(3)).await.unwrap();
    cluster.settled().await;
    cluster.stop(3).await;
    eventually("it counts as down", async || !site.members().is_up(&cluster.name(3))).await;
    assert!(!site.health().await.unwrap().rebalancing);
    assert!(site.look_up(&absent).await.unwrap()[0].proof().is_some());
    site.remove(&cluster.name(3), false, &[]).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drained_node_that_comes_back_with_an_unread_stretch_is_drained_no_more() {
    let mut cluster = Cluster::start(4).await;
    let (site, absent) = (cluster.site(), ids(&chunks(2, 1)));
    site.drain(&cluster.name(3)).await.unwrap();
    cluster.settled().await;
    cluster.stop(3).await;
    let gaps = cluster.dir(3).join("store/gaps");
    std::fs::create_dir(&gaps).unwrap();
    std::fs::write(gaps.join("1-0-4096"), "").unwrap();
    cluster.options.store.upkeep_thread = false;
    cluster.restart(3).await;
    let is_unknown = async || site.look_up(&absent).await.unwrap()[0].proof().is_none();
    eventually("it takes its word back", is_unknown).await;
    cluster.stop(3).await;
    assert!(site.health().await.unwrap().rebalancing);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_that_an_earlier_release_began_ends_only_on_the_nodes_word() {
    let mut cluster = Cluster::start(4).await;
    let (site, name) = (cluster.site(), cluster.name(3));
    site.drain(&name).await.unwrap();
    cluster.settled().await;
    let last = chunks(1, 1);
    cluster.node(3).storage.store().put(&[(last[0].id(), last[0].pack())], 1).unwrap();
    cluster.stop(3).await;
    // Earlier releases changed the layout, and recorded no departure.
    site.catalog().delete::<crate::leaving::Departure>(&name).await.unwrap();
    assert!(site.health().await.unwrap().rebalancing);

    cluster.restart(3).await;
    cluster.settled().await;
    cluster.stop(3).await;
    assert_eq!(site.get(&ids(&last)).await.unwrap()[0].bytes(), last[0].bytes());
}
