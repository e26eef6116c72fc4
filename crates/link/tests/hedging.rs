//! Guests that miss while one of their site's link nodes is paused.

mod common;

use common::*;
use futures::future::join_all;
use link::testing::Pair;
use link::{Class, Guide};
use tree::ChunkSource;

#[derive(serde::Serialize, serde::Deserialize)]
struct Ping;

impl rpc::Method for Ping {
    const NAME: &str = "link.ping.v1";
    type Reply = ();
}

/// The paused node paces, is home to half of the reads, and holds the claim on the first chunk.
#[tokio::test(flavor = "multi_thread")]
async fn misses_go_round_a_paused_node_before_it_is_given_up() {
    let Pair { east, mut west, wire } = Pair::start().await;
    let root = store(&east, &noise(1, 2 * MIB)).await;
    let whole = 0..root.size;
    let mut parts = tree::extents(&east.site(), root, std::slice::from_ref(&whole)).await.unwrap();
    parts.sort_by_key(|part| part.chunk.prefix() % 2);
    let transfer = west.transfer_from(&east, "job").await;
    let source = west.link().source(&transfer, Class::Demand);

    let (claimed, point) = (parts[0].chunk, wire.bytes() + 1);
    wire.cut_at(point);
    let first = source.clone();
    let first = tokio::spawn(async move { first.get(&[claimed]).await });
    until(async || wire.bytes() >= point).await;
    let (site, paused) = (west.site(), west.link_node(0).name.clone());
    let paused = site.catalog().members().borrow().get(&paused).unwrap().peer();
    // The connection that guests' calls share. It is closed when the node is given up.
    let shared = site.endpoint().pooled(20, &paused).await.unwrap();
    west.pause_link_node(0).await;
    wire.heal();

    let began = std::time::Instant::now();
    soon(join_all(parts.iter().enumerate().map(async |(index, part)| {
        let near = source.near(root, part.offset..part.offset + 4096, Guide::Strayed, |_| ());
        let reader = if index % 2 == 0 { &source } else { &near };
        assert_eq!(reader.get(&[part.chunk]).await.unwrap()[0].id(), part.chunk);
    })))
    .await;
    assert_eq!(soon(first).await.unwrap().unwrap()[0].id(), claimed);
    println!("the longest read took {:?}", began.elapsed());
    assert!(!shared.is_closed(), "a read waited until the node was given up");

    west.resume_link_node(0);
    soon(shared.call(&Ping)).await.unwrap();
}
