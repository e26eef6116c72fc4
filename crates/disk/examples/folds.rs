//! What folds cost, on a site of five storage nodes in this process. Every byte written is checked.
//!
//! - `folds cut DISKS WRITES` times one cut of full 100 GiB disks that have each taken that many
//!   scattered 4 KiB writes.
//! - `folds age CLONES NIGHTS` overwrites 3% of each clone of a 32 MiB disk every night, in runs of
//!   one to four blocks, and counts the chunks and pages that their maps name.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use disk::{LiveDisk, testing};
use format::{BLOCK_BYTES, Fingerprint, Leaf, Page, Root, SPAN_BYTES};
use futures::future::join_all;
use rand::Rng;
use rand::seq::SliceRandom;
use site::Site;
use site::testing::Cluster;
use tree::{ChunkSink, ChunkSource};

const BLOCK: u64 = BLOCK_BYTES as u64;
const FULL_BYTES: u64 = 100 << 30;
const BASE_BLOCKS: usize = 8192;

#[tokio::main]
async fn main() {
    let words: Vec<_> = std::env::args().skip(1).collect();
    let [what, disks, count] = &words[..] else { panic!("see the top of this file for its usage") };
    let (disks, count) = (disks.parse().unwrap(), count.parse().unwrap());
    let cluster = testing::cluster(5).await;
    match what.as_str() {
        "cut" => cut(&cluster, disks, count).await,
        "age" => age(&cluster, disks, count).await,
        _ => panic!("the first word is `cut` or `age`"),
    }
}

fn noise(blocks: usize) -> Bytes {
    let mut bytes = vec![0; blocks * BLOCK_BYTES];
    rand::rng().fill_bytes(&mut bytes);
    bytes.into()
}

fn processor_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Each has a host to itself, so that none finds another's pages in its cache.
async fn clones(cluster: &Cluster, root: Root, count: usize) -> Vec<Arc<LiveDisk>> {
    let mut disks = Vec::new();
    for number in 0..count {
        let id = &format!("disk{number}");
        let create = |tx| async move { disk::create(&tx, id, root, None, None).await };
        cluster.site().catalog().transact(create).await.unwrap();
        disks.push(testing::host(cluster, id).attach(id).await.unwrap());
    }
    disks
}

async fn snapshot(site: &Site, disks: &[Arc<LiveDisk>]) -> Vec<Root> {
    let hold = site.open_hold("snapshot", "snapshot").await.unwrap();
    let cuts = disks.iter().map(|disk| {
        let (cut, hold) = (disk.hold_writes().release(), hold.clone());
        tokio::spawn(async move { cut.root(&hold).await.unwrap().root })
    });
    let roots = join_all(cuts).await.into_iter().map(Result::unwrap).collect();
    site.close_hold(&hold).await.unwrap();
    roots
}

/// A disk whose leaves all differ, though each names the same chunks.
async fn full_disk(site: &Site) -> Root {
    let sink = site.writer(&site.open_hold("full", "import").await.unwrap());
    let (mut leaf, mut chunks) = Leaf::cut(noise(format::SPAN_BLOCKS));
    let mut leaves = Vec::new();
    for span in 0..FULL_BYTES / SPAN_BYTES {
        leaf.extents.shuffle(&mut rand::rng());
        let mut block = 0;
        for extent in &mut leaf.extents {
            extent.block = block;
            block += u16::from(extent.blocks);
        }
        let (page, chunk) = leaf.encode().unwrap();
        leaves.push((span, page));
        chunks.push(chunk);
    }
    sink.put(chunks).await.unwrap();
    tree::build(&sink, FULL_BYTES, leaves).await.unwrap()
}

async fn cut(cluster: &Cluster, count: usize, writes: usize) {
    let site = cluster.site();
    let disks = clones(cluster, full_disk(&site).await, count).await;
    let scatter = async |disk: &Arc<LiveDisk>| {
        let place = || rand::random_range(0..FULL_BYTES / BLOCK) * BLOCK;
        let blocks: HashMap<_, _> = (0..writes).map(|_| (place(), noise(1))).collect();
        let written = blocks.iter().map(|(at, block)| disk.write(*at, block.clone(), false));
        join_all(written).await.into_iter().for_each(Result::unwrap);
        blocks
    };
    let written = join_all(disks.iter().map(scatter)).await;
    let (began, before) = (Instant::now(), processor_seconds());
    let roots = snapshot(&site, &disks).await;
    let (seconds, spent) = (began.elapsed().as_secs_f64(), processor_seconds() - before);
    for (root, blocks) in roots.into_iter().zip(written) {
        let ranges: Vec<_> = blocks.keys().map(|at| *at..at + BLOCK).collect();
        let extents = tree::extents(&site, root, &ranges).await.unwrap();
        assert_eq!(extents.len(), ranges.len());
        let reads = extents.chunks(1).zip(ranges).map(|(at, all)| tree::assemble(&site, at, all));
        for (found, wanted) in join_all(reads).await.into_iter().zip(blocks.values()) {
            assert!(found.unwrap() == wanted, "a block differs");
        }
    }
    println!("cut in {seconds:.3} s and {spent:.2} processor seconds");
}

/// The bytes of the distinct chunks and pages of these disks, over those of the base's data.
async fn footprint(site: &Site, roots: &[Root]) -> f64 {
    let (mut sizes, mut pages) =
        (HashMap::new(), Vec::from_iter(roots.iter().map(|root| root.top.unwrap().page)));
    while !pages.is_empty() {
        for chunk in site.get(&std::mem::take(&mut pages)).await.unwrap() {
            let page = Page::decode(&chunk).unwrap();
            sizes.insert(chunk.id(), chunk.bytes().len());
            pages.extend(page.children().into_iter().filter(Fingerprint::is_page));
            for extent in page.extents() {
                sizes.insert(extent.chunk, usize::from(extent.chunk_blocks) * BLOCK_BYTES);
            }
        }
    }
    sizes.values().sum::<usize>() as f64 / (BASE_BLOCKS * BLOCK_BYTES) as f64
}

/// The least time and processor time of five sequential reads, each by a host with an empty cache.
async fn scan(cluster: &Cluster, root: Root) -> (f64, f64) {
    let mut least = (f64::MAX, f64::MAX);
    for _ in 0..5 {
        let disk = clones(cluster, root, 1).await.remove(0);
        let (began, before) = (Instant::now(), processor_seconds());
        for offset in (0..root.size).step_by(1 << 20) {
            disk.read(offset, 1 << 20).await.unwrap();
        }
        least = (
            began.elapsed().as_secs_f64().min(least.0),
            (processor_seconds() - before).min(least.1),
        );
    }
    least
}

async fn age(cluster: &Cluster, count: usize, nights: usize) {
    let (site, bytes) = (cluster.site(), noise(BASE_BLOCKS));
    let base = testing::create(&site, "base", bytes.clone()).await;
    let disks = clones(cluster, base, count).await;
    let (mut models, mut history) = (vec![bytes.to_vec(); count], Vec::new());
    for night in 1..=nights {
        for (disk, model) in disks.iter().zip(&mut models) {
            for _ in 0..BASE_BLOCKS * 3 / 250 {
                let data = noise(rand::random_range(1..=4));
                let at = rand::random_range(0..BASE_BLOCKS - 4) * BLOCK_BYTES;
                model[at..at + data.len()].copy_from_slice(&data);
                disk.write(at as u64, data, false).await.unwrap();
            }
        }
        history.extend(snapshot(&site, &disks).await);
        if night % 15 == 0 || night == 7 {
            let last = |nights: usize| &history[history.len() - nights * count..];
            let alone = footprint(&site, &last(1)[..1]).await;
            let family = footprint(&site, &[last(1), &[base]].concat()).await;
            let week = footprint(&site, &[last(7), &[base]].concat()).await;
            println!("night {night}: one {alone:.3}, all and base {family:.3}, a week {week:.3}");
        }
    }
    for (root, model) in history[history.len() - count..].iter().zip(models) {
        assert!(tree::read_blob(&site, *root).await.unwrap() == model, "a disk differs");
    }
    drop(disks);
    let (fresh, old) = (scan(cluster, base).await, scan(cluster, history[history.len() - 1]).await);
    println!("a scan's seconds and processor seconds: fresh {fresh:.3?}, old {old:.3?}");
}
