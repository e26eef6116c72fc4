//! Reads that no profile foresaw.

mod common;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use common::*;
use format::{Chunk, Fingerprint, PageRef, Root};
use link::testing::Pair;
use link::{Class, Guide, Link, Stats, Transfer};
use parking_lot::Mutex;

const READ_BYTES: usize = 4096;

#[derive(serde::Serialize, serde::Deserialize)]
struct GetRate(String);

impl rpc::Method for GetRate {
    const NAME: &str = "link.rate.v2";
    type Reply = Option<(f64, usize)>;
}

/// Sites that take their link for 10 Gbit/s, and a disk on its way.
async fn moving() -> (Pair, Vec<u8>, Root, Transfer) {
    let (pair, disk) = (Pair::start().await, noise(1, 40 * MIB));
    pair.west.link_node(0).router.handle(|_, GetRate(_)| async { Some((1.25e9, 0)) });
    let root = store(&pair.east, &disk).await;
    let transfer = pair.west.transfer_from(&pair.east, "job").await;
    (pair, disk, root, transfer)
}

/// Checks a read, and returns the chunks that came with it.
async fn stray(
    link: &Link,
    transfer: &Transfer,
    root: Root,
    disk: &[u8],
    at: usize,
) -> HashSet<Fingerprint> {
    let (kept, read) = (Arc::new(Mutex::new(HashSet::new())), at as u64..(at + READ_BYTES) as u64);
    let keeping = kept.clone();
    let keep = move |chunk: &Chunk| _ = keeping.lock().insert(chunk.id());
    let source = link.source(transfer, Class::Demand);
    let source = source.near(root, read.clone(), Guide::Strayed, keep);
    assert!(tree::read(&source, root, read).await.unwrap() == disk[at..][..READ_BYTES]);
    kept.lock().clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_rest_of_a_file_crosses_with_a_miss_and_is_not_in_its_reply() {
    let (Pair { east, west, wire }, disk, root, transfer) = moving().await;
    let link = west.link();
    link.stage(&transfer, &[wanted(root)]).await.unwrap();
    let staged = link.stats("job").await.chunks_sent;
    let file = 17 << 20..(17 << 20) + READ_BYTES as u64 + (384 << 10);
    let file = tree::extents(&east.site(), root, &[file]).await.unwrap();

    let kept = stray(&link, &transfer, root, &disk, 17 * MIB).await;
    assert_eq!(kept, HashSet::from([file[0].chunk]));
    while link.stats("job").await.chunks_sent < staged + file.len() as u64 {
        tokio::task::yield_now().await;
    }
    wire.cut();
    for extent in &file {
        soon(stray(&link, &transfer, root, &disk, extent.offset as usize)).await;
    }

    wire.heal();
    pull(&west, &transfer, &[wanted(root)]).await;
    assert_holds(&west, root, &disk).await;
    assert_eq!(west.link().stats("job").await.chunks_sent_again, 0);
    assert!(wire.bytes() < 41 << 20);
}

#[tokio::test(flavor = "multi_thread")]
async fn what_the_site_holds_is_read_with_the_link_cut() {
    let (Pair { west, wire, east: _east }, disk, root, transfer) = moving().await;
    let source = west.link().source(&transfer, Class::Boot);
    tree::read(&source, root, 9 << 20..(9 << 20) + READ_BYTES as u64).await.unwrap();
    wire.cut();
    soon(stray(&west.link(), &transfer, root, &disk, 9 * MIB)).await;
}

#[derive(serde::Serialize, serde::Deserialize)]
struct Poll(String, bool, Option<u64>);

impl rpc::Method for Poll {
    const NAME: &str = "link.poll.v3";
    type Reply = (u64, Stats, u64, Option<u64>);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_large_flocks_bulk_waits_and_only_while_its_guests_miss() {
    let (Pair { west, east: _east, .. }, _, small, transfer) = moving().await;
    let polls = Arc::new(AtomicU64::new(0));
    let count = polls.clone();
    // The guests miss through the first eight polls.
    west.link_node(0).router.handle(move |_, _: Poll| {
        let chunks_sent = 1000 * count.fetch_add(1, Relaxed).min(8);
        async move { (0, Stats { chunks_sent, ..Stats::default() }, 0, None) }
    });
    west.link().await_lull(&transfer, &[wanted(small)]).await;
    assert_eq!(polls.load(Relaxed), 0);

    let top = small.top.map(|top| PageRef { blocks: 1 << 30, ..top });
    west.link().await_lull(&transfer, &[wanted(Root::new(1 << 42, top))]).await;
    assert_eq!(polls.load(Relaxed), 13);
}
