//! What a link node holds in memory while its site's storage takes nothing.

mod common;

use std::sync::Arc;
use std::time::Duration;

use common::dam::{Dam, UNDAMMED_BYTES};
use common::*;
use format::{BLOCK_BYTES, Root, SPAN_BYTES};
use link::Class;
use link::testing::{Options, Pair, Side};
use tokio_util::sync::CancellationToken;

const DISK_BYTES: u64 = 400 << 20;
/// The bounds on raw and unstored bulk, and one piece over each.
const DESTINATION_BYTES_MAX: u64 = (32 + 160 + 2 * 3) << 20;

/// Each block begins with this much noise, and is otherwise zero.
fn span(number: u64, noise_bytes: usize) -> Vec<u8> {
    let (mut bytes, blocks) = (vec![0; SPAN_BYTES as usize], SPAN_BYTES as usize / BLOCK_BYTES);
    let noise = noise(number, blocks * noise_bytes);
    for (block, noise) in bytes.chunks_mut(BLOCK_BYTES).zip(noise.chunks(noise_bytes)) {
        block[..noise_bytes].copy_from_slice(noise);
    }
    bytes
}

async fn store_spans(side: &Side, noise_bytes: usize) -> Root {
    let site = side.site();
    let (writer, mut leaves) = (site.writer(&site.open_hold("i", "import").await.unwrap()), vec![]);
    for number in 0..DISK_BYTES / SPAN_BYTES {
        let leaf = tree::write_span(&writer, span(number, noise_bytes).into()).await.unwrap();
        leaves.push((number, leaf.unwrap()));
    }
    tree::build(&writer, DISK_BYTES, leaves).await.unwrap()
}

/// What the metrics say that this process's link nodes hold in these stages.
fn held_bytes(stages: &[&str]) -> u64 {
    let text = rpc::metrics::encode();
    let counts = |line: &&str| stages.iter().any(|stage| line.contains(&format!("\"{stage}\"")));
    let series = text.lines().filter(|line| line.starts_with("flockshift_link_held_bytes{"));
    series.filter(counts).map(|line| line.rsplit(' ').next().unwrap().parse::<u64>().unwrap()).sum()
}

/// Dams the destination's storage until `is_full` says so and the link falls quiet. `is_full` is
/// given the bytes that have crossed and the share of the chunks that have been verified. Returns
/// the bytes that had crossed by then, and those that the destination held.
async fn dam_a_copy(noise_bytes: usize, is_full: impl Fn(u64, f64) -> bool) -> (u64, u64) {
    let opened = CancellationToken::new();
    let network = Arc::new(Dam::Requests(opened.clone()));
    let Pair { east, west, wire } =
        Pair::with_options(Options { link_nodes: 1, network, ..Options::default() }).await;
    let root = store_spans(&east, noise_bytes).await;
    let whole = 0..DISK_BYTES;
    let chunks = tree::extents(&east.site(), root, std::slice::from_ref(&whole)).await.unwrap();
    let (transfer, all) = (west.transfer_from(&east, "job").await, [wanted(root)]);
    west.link().stage(&transfer, &all).await.unwrap();

    let (done, _) = start_pull(&west, &transfer, &all);
    let verified = async || west.link().stats("job").await.chunks_sent as f64 / chunks.len() as f64;
    until(async || is_full(wire.bytes(), verified().await)).await;
    until_quiet(&wire, Duration::from_millis(700), 64 << 10).await;
    let dammed = (wire.bytes(), held_bytes(&["raw", "unstored"]));

    opened.cancel();
    done.await;
    let site = west.site();
    for number in 0..DISK_BYTES / SPAN_BYTES {
        let read = tree::read(&site, root, number * SPAN_BYTES..(number + 1) * SPAN_BYTES);
        assert!(read.await.unwrap() == span(number, noise_bytes), "span {number} differs");
    }
    until(async || held_bytes(&["surveyed", "raw", "unstored", "read"]) == 0).await;
    dammed
}

/// Fills bulk's rooms. Guests must read on, and a job that is given up must leave nothing in them.
async fn abandon_a_dammed_copy() {
    let opened = CancellationToken::new();
    let network = Arc::new(Dam::Requests(opened.clone()));
    let Pair { east, west, wire } =
        Pair::with_options(Options { link_nodes: 1, network, ..Options::default() }).await;
    let root = store_spans(&east, BLOCK_BYTES).await;
    let (transfer, all) = (west.transfer_from(&east, "job").await, [wanted(root)]);
    west.link().stage(&transfer, &all).await.unwrap();
    let copy = start_pull(&west, &transfer, &all);
    until(async || held_bytes(&["unstored"]) >= 160 << 20).await;

    // Some of these chunks are waiting to be stored, and some have not been asked for.
    let guest = west.link().source(&transfer, Class::Demand);
    let reads = (0..DISK_BYTES / SPAN_BYTES).step_by(10).map(async |number| {
        let read = tree::read(&guest, root, number * SPAN_BYTES..number * SPAN_BYTES + 4096);
        assert!(read.await.unwrap() == span(number, BLOCK_BYTES)[..4096], "span {number} differs");
    });
    soon(futures::future::join_all(reads)).await;
    assert!(held_bytes(&["unstored"]) >= 160 << 20, "the guest waited for bulk to give up");

    drop(copy);
    wire.cut();
    opened.cancel();
    until(async || held_bytes(&["surveyed", "raw", "unstored", "read"]) == 0).await;
    wire.heal();
    pull(&west, &transfer, &all).await;
}

/// One test, since the metrics are the whole process's.
#[tokio::test(flavor = "multi_thread")]
async fn stalled_storage_stops_the_link_and_thin_data_waits_packed() {
    let (crossed, held) = dam_a_copy(BLOCK_BYTES, |crossed, _| crossed > 96 << 20).await;
    assert!(held <= DESTINATION_BYTES_MAX, "{held} bytes were held");
    // The wire's own count shows that the metrics leave nothing out.
    assert!(crossed <= held + 2 * UNDAMMED_BYTES + (2 << 20), "{crossed} crossed, {held} held");

    let (crossed, held) = dam_a_copy(128, |_, verified| verified >= 1.0).await;
    assert!((crossed / 2..2 * crossed).contains(&held), "{crossed} crossed, {held} held");

    abandon_a_dammed_copy().await;
}
