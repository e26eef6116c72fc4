//! Measures a storage node's catch-up in a site of three that is being written to.
//!
//! `cargo run --release -p flockshift-site --example catch_up -- ENTRIES`
//!
//! The nodes are threads of this process, and the chunks are tiny. It needs 400 bytes an entry under `TMPDIR`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use format::{Chunk, Fingerprint, Packed};
use site::testing::{Cluster, Options};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const AWAY: Duration = Duration::from_secs(10);
/// 2,000 chunks a second.
const BATCH: u64 = 100;
const BATCH_EVERY: Duration = Duration::from_millis(50);

fn chunk(number: u64) -> Chunk {
    Chunk::data(number.to_le_bytes().repeat(format::BLOCK_BYTES / 8).into())
}

/// Nobody reads these, so they need no bytes.
fn filler(number: u64) -> (Fingerprint, Packed) {
    (Fingerprint::of_data(&number.to_le_bytes()), Packed::from_bytes(vec![0].into()))
}

/// Processor seconds, megabytes between nodes, and entries compared, all so far.
fn counts() -> [f64; 3] {
    let (stat, metrics) = (std::fs::read_to_string("/proc/self/stat"), rpc::metrics::encode());
    let ticks = stat.unwrap().split(' ').skip(13).take(2).flat_map(str::parse::<f64>).sum::<f64>();
    let metric = |name: &str| {
        let lines = metrics.lines().filter(|line| line.starts_with(name));
        lines.filter_map(|line| line.rsplit(' ').next()?.parse::<f64>().ok()).sum::<f64>()
    };
    let sent = metric("flockshift_rpc_sent_bytes_total");
    [ticks / 100.0, sent / 1e6, metric("flockshift_site_compared_entries_total")]
}

async fn measure(what: &str, cluster: &mut Cluster, nodes: &[usize]) {
    for &node in nodes {
        cluster.restart(node).await;
    }
    let (began, before) = (Instant::now(), counts());
    cluster.settled().await;
    let (took, after) = (began.elapsed(), counts());
    let [seconds, megabytes, entries] = [0, 1, 2].map(|at| after[at] - before[at]);
    println!("{what}: {took:.2?}, {seconds:.2} processor s, {megabytes:.1} MB, {entries} entries");
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let entries: u64 = std::env::args().nth(1).map_or(3_000_000, |text| text.parse().unwrap());
    let store = store::Options { scrub_delay: Duration::from_secs(3600), ..Default::default() };
    let mut cluster = Cluster::with_options(3, Options { store, ..Options::default() }).await;
    std::thread::scope(|scope| {
        for store in cluster.running().map(|node| node.storage.store()) {
            scope.spawn(move || {
                for first in (0..entries).step_by(10_000) {
                    store.put(&Vec::from_iter((first..first + 10_000).map(filler)), 1).unwrap();
                }
            });
        }
    });

    let (site, written) = (cluster.site().bulk(), Arc::new(AtomicU64::new(1)));
    let next = Arc::clone(&written);
    let writer = tokio::spawn(async move {
        let mut beat = tokio::time::interval(BATCH_EVERY);
        loop {
            beat.tick().await;
            let first = next.load(Relaxed);
            site.put((first..first + BATCH).map(chunk).collect(), 1).await.unwrap();
            next.store(first + BATCH, Relaxed);
        }
    });
    tokio::time::sleep(AWAY).await;
    for _ in 0..3 {
        cluster.stop(0).await;
        tokio::time::sleep(AWAY).await;
        measure("10 s away", &mut cluster, &[0]).await;
    }
    writer.abort();

    // With nothing in their logs' tails, the peers that restart remember no change.
    cluster.stop(0).await;
    let first = written.fetch_add(20_000, Relaxed);
    cluster.site().put((first..first + 20_000).map(chunk).collect(), 1).await.unwrap();
    for peer in [1, 2] {
        cluster.node(peer).storage.store().expire_seals(0).unwrap();
        cluster.restart(peer).await;
    }
    tokio::time::sleep(AWAY / 2).await;
    measure("20,000 missed, and forgotten by the peers", &mut cluster, &[0]).await;

    let ids = Vec::from_iter((1..written.load(Relaxed)).map(|number| chunk(number).id()));
    assert!(cluster.node(0).storage.store().entries(&ids).unwrap().iter().all(Option::is_some));
}
