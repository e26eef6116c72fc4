//! Reads that no profile foresaw.

mod common;

use std::collections::HashSet;
use std::sync::Arc;

use common::*;
use format::{Chunk, Fingerprint, Root};
use link::testing::{Pair, Side};
use link::{Class, Guide, Transfer};
use parking_lot::Mutex;

const READ_BYTES: usize = 4096;

#[derive(serde::Serialize, serde::Deserialize)]
struct GetRate(String);

impl rpc::Method for GetRate {
    const NAME: &str = "link.rate.v1";
    type Reply = Option<f64>;
}

/// The call that release 0.3.0 lacks, in a form that no request fits.
#[derive(serde::Serialize, serde::Deserialize)]
enum Fault {}

impl rpc::Method for Fault {
    const NAME: &str = "link.fault.v2";
    type Reply = ();
}

/// Sites that take their link for 10 Gbit/s, and a disk on its way.
async fn moving() -> (Pair, Vec<u8>, Root, Transfer) {
    let (pair, disk) = (Pair::start().await, noise(1, 40 * MIB));
    pair.west.link_node(0).router.handle(|_, GetRate(_)| async { Some(1.25e9) });
    let root = store(&pair.east, &disk).await;
    let transfer = pair.west.transfer_from(&pair.east, "job").await;
    (pair, disk, root, transfer)
}

/// Checks a read, and returns the chunks that came with it.
async fn stray(
    west: &Side,
    transfer: &Transfer,
    root: Root,
    disk: &[u8],
    at: usize,
) -> HashSet<Fingerprint> {
    let (kept, read) = (Arc::new(Mutex::new(HashSet::new())), at as u64..(at + READ_BYTES) as u64);
    let keeping = kept.clone();
    let keep = move |chunk: &Chunk| _ = keeping.lock().insert(chunk.id());
    let source = west.link().source(transfer, Class::Demand);
    let source = source.near(root, read.clone(), Guide::Strayed, keep);
    assert!(tree::read(&source, root, read).await.unwrap() == disk[at..][..READ_BYTES]);
    kept.lock().clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn the_reply_to_a_miss_has_what_follows_it_and_nothing_crosses_twice() {
    let (Pair { east, west, wire }, disk, root, transfer) = moving().await;
    // A trip so long that no piece can fall a quarter of it behind.
    wire.shape(std::time::Duration::from_secs(1), 1e10);
    west.link().stage(&transfer, &[wanted(root)]).await.unwrap();
    let kept = stray(&west, &transfer, root, &disk, 17 * MIB).await;
    let file = 17 << 20..(17 << 20) + READ_BYTES as u64 + (384 << 10);
    let file = tree::extents(&east.site(), root, &[file]).await.unwrap();
    assert_eq!(kept, HashSet::from_iter(file.iter().map(|extent| extent.chunk)));

    wire.shape(std::time::Duration::ZERO, 1e10);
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
    soon(stray(&west, &transfer, root, &disk, 9 * MIB)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn link_nodes_of_an_earlier_release_serve_a_miss_alone() {
    let (Pair { west, east: _east, .. }, disk, root, transfer) = moving().await;
    (0..2).for_each(|node| west.link_node(node).router.handle(|_, _: Fault| async {}));
    assert_eq!(stray(&west, &transfer, root, &disk, 17 * MIB).await, HashSet::new());
}
