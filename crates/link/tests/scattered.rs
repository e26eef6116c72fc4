//! A repeat with many short chunks, of which only a sample is looked up.

mod common;

use common::herd::Herd;
use common::*;
use format::BLOCK_BYTES;
use link::testing::Pair;

const PATCHES: u64 = 8;
const WRITES: u64 = 400;

/// Writes the same places each time. Each block keeps its second half from round to round.
async fn scatter(herd: &mut Herd, round: u64, is_written: impl Fn(u64) -> bool) {
    let (site, hold) = herd.turn();
    for patch in 0..PATCHES {
        let places = (0..WRITES).filter(|at| is_written(*at)).map(|at| 9 + at * PATCHES + patch);
        let half = |seed| noise(seed, BLOCK_BYTES / 2);
        let writes = places.map(|at| (at, [half(round << 32 | at), half(at)].concat()));
        herd.members[0].patch(&site, &hold, writes.collect(), false).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_few_chunks_that_a_sample_misses_do_not_cross_again() {
    let Pair { east, west, .. } = Pair::start().await;
    let mut herd = Herd::new(&east, [0]).await;
    scatter(&mut herd, 1, |at| at == 7).await;
    let first = herd.members[0].root;
    pull(&west, &west.transfer_from(&east, "first").await, &[wanted(first)]).await;
    // Against the disk as it began, nothing vouches for the blocks that are here.
    herd.members[0].root = herd.members[0].earlier.unwrap();
    pull(&west, &west.transfer_from(&east, "base").await, &[wanted(herd.members[0].root)]).await;
    scatter(&mut herd, 1, |_| true).await;
    pull(&west, &west.transfer_from(&east, "job").await, &herd.wanted()).await;
    herd.assert_at(&west, 1).await;
    let stats = west.link().stats("job").await;
    assert!(stats.landed_bytes <= PATCHES * (WRITES - 1) * BLOCK_BYTES as u64, "{stats:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_of_bases_are_read_while_link_nodes_and_storage_nodes_die() {
    let Pair { mut east, mut west, wire } = Pair::start().await;
    let mut herd = Herd::new(&east, [0]).await;
    scatter(&mut herd, 1, |_| true).await;
    pull(&west, &west.transfer_from(&east, "first").await, &[wanted(herd.members[0].root)]).await;
    scatter(&mut herd, 2, |_| true).await;
    let point = wire.bytes() + PATCHES * WRITES * BLOCK_BYTES as u64 / 4;
    wire.cut_at(point);
    let (done, _) = start_pull(&west, &west.transfer_from(&east, "job").await, &herd.wanted());
    until(async || wire.bytes() >= point).await;
    tokio::join!(east.cluster.stop(0), west.cluster.stop(1));
    east.stop_link_node(0);
    west.stop_link_node(1);
    wire.heal();
    done.await;
    herd.assert_at(&west, 1).await;
}
