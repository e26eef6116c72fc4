//! Times a site whose nodes are threads of this process, checking every answer.
//!
//! `cargo run --release -p flockshift-site --example replication -- NODES CHUNKS`

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use format::{Chunk, Fingerprint};
use futures::{StreamExt, stream};
use rand::{Rng, SeedableRng};
use site::Site;
use site::testing::Cluster;
use tokio::runtime::{Builder, Handle};
use tree::ChunkSource;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const CHUNK_BYTES: usize = 32 << 10;
/// Callers at once, each with one megabyte, as when a link node stores the bundles in flight.
const CALLERS: usize = 64;
const BATCH: usize = 32;

/// Half random and half constant, so it compresses two to one.
fn chunks(count: usize) -> Vec<Chunk> {
    let mut random = rand_xoshiro::Xoshiro256PlusPlus::seed_from_u64(rand::random());
    let chunk = |_| {
        let mut bytes = vec![1; CHUNK_BYTES];
        random.fill_bytes(&mut bytes[..CHUNK_BYTES / 2]);
        Chunk::data(bytes.into())
    };
    (0..count).map(chunk).collect()
}

fn ids(chunks: &[Chunk]) -> Vec<Fingerprint> {
    chunks.iter().map(Chunk::id).collect()
}

/// This process's user and system time, which Linux gives in hundredths of a second.
fn cpu_time() -> Duration {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let ticks: u64 =
        stat.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap()).sum();
    Duration::from_millis(ticks * 10)
}

fn calls_made() -> f64 {
    let metrics = rpc::metrics::encode();
    metrics
        .lines()
        .find_map(|line| line.strip_prefix("flockshift_rpc_requests_total "))
        .unwrap()
        .parse()
        .unwrap()
}

async fn time<F>(
    what: &str,
    site: &Site,
    chunks: &[Chunk],
    batch: usize,
    call: impl Fn(Site, Vec<Chunk>) -> F,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let (began, cpu, calls_before) = (Instant::now(), cpu_time(), calls_made());
    let calls = stream::iter(chunks.chunks(batch))
        .map(|batch| tokio::spawn(call(site.clone(), batch.to_vec())));
    calls.buffer_unordered(CALLERS).for_each(async |done| done.unwrap()).await;
    let (rate, cpu) = (
        chunks.len() as f64 / began.elapsed().as_secs_f64(),
        (cpu_time() - cpu) / chunks.len() as u32,
    );
    let calls = (calls_made() - calls_before) / chunks.len() as f64;
    println!(
        "{what:<34} {rate:>9.0} chunks/s, each {:>4} µs of CPU and {calls:.2} calls",
        cpu.as_micros()
    );
}

async fn put(site: Site, chunks: Vec<Chunk>) {
    site.put(chunks, 1).await.unwrap();
}

async fn get(site: Site, chunks: Vec<Chunk>) {
    assert!(site.get(&ids(&chunks)).await.unwrap() == chunks);
}

async fn have(site: Site, chunks: Vec<Chunk>, floor: u64, expected: bool) {
    assert!(site.have(&ids(&chunks), floor).await.unwrap().iter().all(|&have| have == expected));
}

async fn timed_read(site: Site, chunk: Chunk) -> Duration {
    let began = Instant::now();
    get(site, vec![chunk]).await;
    began.elapsed()
}

/// Reads one chunk at a time, as a booting guest does, until `done`.
async fn guest(
    what: &str,
    (site, runtime): &(Site, Handle),
    chunks: &[Chunk],
    done: impl Fn(usize) -> bool,
) {
    let mut took = Vec::new();
    while took.is_empty() || !done(took.len()) {
        let chunk = chunks[rand::random_range(0..chunks.len())].clone();
        took.push(runtime.spawn(timed_read(site.clone(), chunk)).await.unwrap());
    }
    took.sort();
    let at = |percent: usize| took[(took.len() - 1) * percent / 100];
    println!(
        "{what:<34} median {:.1?}, p99 {:.1?}, worst {:.1?}, of {}",
        at(50),
        at(99),
        at(100),
        took.len()
    );
}

#[tokio::main]
async fn main() {
    let number =
        |at, default| std::env::args().nth(at).map_or(default, |text| text.parse().unwrap());
    let (nodes, count) = (number(1, 5), number(2, 20_000));
    let mut cluster = Cluster::start(1).await;
    for _ in 1..nodes {
        cluster.add().await;
    }
    let began = Instant::now();
    let health = cluster.settled().await;
    println!(
        "{nodes} nodes settled {:.2?} after the last join, at layout {}",
        began.elapsed(),
        health.layout_version
    );

    // Guests are on a host of their own, so they do not share the writers' threads.
    let host = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let (guests, bulk) = ((cluster.client("guests"), host.handle().clone()), cluster.site().bulk());
    let (stored, more, late) = (chunks(count), chunks(count), chunks(count / 4));
    time("have, absent", &bulk, &stored, 256, |site, chunks| have(site, chunks, 1, false)).await;
    time("put", &bulk, &stored, BATCH, put).await;
    let began = Instant::now();
    cluster.settled().await;
    println!("third copies confirmed after {:.2?}", began.elapsed());
    let began = Instant::now();
    assert!(bulk.health().await.unwrap().healthy);
    println!("status took {:.2?}", began.elapsed());
    time("get", &bulk, &stored, BATCH, get).await;
    time("have, absent", &bulk, &more, 256, |site, chunks| have(site, chunks, 1, false)).await;
    time("have, present", &bulk, &stored, 256, |site, chunks| have(site, chunks, 1, true)).await;
    time("have, raising the stamp", &bulk, &stored, 256, |site, chunks| {
        have(site, chunks, 2, true)
    })
    .await;
    cluster.settled().await;

    guest("read, idle", &guests, &stored, |reads| reads == 2000).await;
    let written = AtomicBool::new(false);
    let write = async {
        time("put, beside a guest", &bulk, &more, BATCH, put).await;
        written.store(true, Ordering::Relaxed);
    };
    tokio::join!(
        write,
        guest("read, beside bulk writes", &guests, &stored, |_| written.load(Ordering::Relaxed))
    );
    cluster.settled().await;

    cluster.pause(1).await;
    guest("read, a node just paused", &guests, &stored, |reads| reads == 2000).await;
    time("put, a node paused", &bulk, &late, BATCH, put).await;
    cluster.resume(1);
    cluster.settled().await;
    cluster.wipe(1).await;
    guest("read, a node just killed", &guests, &stored, |reads| reads == 2000).await;

    let began = Instant::now();
    cluster.restart(1).await;
    cluster.settled().await;
    let repaired = cluster.node(1).storage.store().usage().chunks;
    println!("a wiped node regained {repaired} chunks in {:.2?}", began.elapsed());
    host.shutdown_background();
}
