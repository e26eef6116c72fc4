//! Measures what it costs to learn what is missing, with no data to send.
//!
//! Each disk is 60 GB of 32 KiB chunks drawn from a pool that the destination holds, and starts as a
//! copy of a base that both sites hold. A change replaces chunks at random places with others from the
//! pool. So the maps are full size, and every byte on the link is a page or a request for one.
//!
//! A share of 1 is a flock with no base. Its maps take 3.4 GB for each copy, so use one storage node.
//!
//! Usage: `negotiation ROUND_TRIP_MS STORAGE_NODES DISKS:SHARE_CHANGED...`, as in
//! `negotiation 80 3 50:0 50:0.001`

use std::time::{Duration, Instant};

use format::{Chunk, Extent, Fingerprint, Leaf, Root, SPAN_BYTES};
use link::Wanted;
use link::testing::{Options, Pair, Side};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tree::ChunkSink;

const SPANS: u64 = 60_000_000_000 / SPAN_BYTES;
const CHUNK_BLOCKS: u8 = 8;
/// zstd finds a few of these fingerprints again, which flatters the cost of a map that is all new.
const POOL_CHUNKS: u64 = 1 << 20;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// Stores and seals the base, with `share` of its chunks changed.
async fn store_disk(side: &Side, pool: &[Fingerprint], share: f64, seed: u64) -> Root {
    let site = side.site().bulk();
    let writer = site.writer(&site.open_hold("bench", "import").await.unwrap());
    let (mut base, mut change) = (StdRng::seed_from_u64(0), StdRng::seed_from_u64(seed));
    let (mut leaves, mut new) = (Vec::new(), Vec::new());
    for span in 0..SPANS {
        let mut is_new = seed == 0;
        let extents = (0..128).map(|index| {
            let mut pick = base.random_range(0..pool.len());
            if change.random_bool(share) {
                (pick, is_new) = (change.random_range(0..pool.len()), true);
            }
            let (block, chunk) = (index * u16::from(CHUNK_BLOCKS), pool[pick]);
            Extent {
                block,
                blocks: CHUNK_BLOCKS,
                chunk,
                chunk_block: 0,
                chunk_blocks: CHUNK_BLOCKS,
                is_bundled: false,
            }
        });
        let (page, encoded) = Leaf { extents: extents.collect() }.encode().unwrap();
        leaves.push((span, page));
        new.extend(is_new.then_some(encoded));
    }
    let ids: Vec<_> = new.iter().map(Chunk::id).collect();
    writer.put(new).await.unwrap();
    writer.seal(&ids).await.unwrap();
    tree::build(&writer, SPANS * SPAN_BYTES, leaves).await.unwrap()
}

#[tokio::main]
async fn main() {
    let args: Vec<String> = std::env::args().collect();
    let round_trip = Duration::from_millis(args[1].parse().unwrap());
    let options = Options { storage_nodes: args[2].parse().unwrap(), ..Options::default() };
    let Pair { east, west, wire } = Pair::with_options(options).await;
    // No chunk of the pool is ever read, so one block stands for eight.
    let chunk = |n: u64| Chunk::data(n.to_le_bytes().repeat(512).into());
    let (mut pool, mut basis) = (Vec::new(), None);
    let floor = west.site().open_hold("bench", "import").await.unwrap().floor;
    for first in (1..=POOL_CHUNKS).step_by(1 << 14) {
        let chunks = Vec::from_iter((first..first + (1 << 14)).map(chunk));
        pool.extend(chunks.iter().map(Chunk::id));
        west.site().bulk().put(chunks, floor).await.unwrap();
    }
    for side in [&east, &west] {
        basis = Some(store_disk(side, &pool, 0.0, 0).await);
    }
    wire.shape(round_trip, 10e9);
    for (case, text) in (1..).zip(&args[3..]) {
        let (disks, share) = text.split_once(':').unwrap();
        let mut wanted = Vec::new();
        for disk in 0..disks.parse().unwrap() {
            let root = store_disk(&east, &pool, share.parse().unwrap(), case * 1000 + disk).await;
            wanted.push(Wanted { root, basis: basis.filter(|_| share != "1"), profile: None });
        }
        let transfer = west.transfer_from(&east, &format!("case{case}")).await;
        let (before, began) = (wire.bytes(), Instant::now());
        west.link().pull(&transfer, &wanted, Default::default()).await.unwrap();
        let (took, pages) = (began.elapsed(), west.link().stats(&transfer.id).await.chunks_sent);
        let trips = took.div_duration_f64(round_trip);
        println!(
            "{text}: {pages} pages, {} bytes, {took:.2?} ({trips:.1} round trips)",
            wire.bytes() - before
        );
    }
}
