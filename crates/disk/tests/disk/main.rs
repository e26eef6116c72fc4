//! Live disks on a whole site in this process.

mod arriving;
mod boots;
mod copies;
mod cuts;
mod damage;
mod faults;
mod folds;
mod holes;
mod large;
mod last_roots;
mod lost;
mod many;
mod patches;
mod random;
mod resize;
mod space;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use bytes::Bytes;
use disk::LiveDisk;
use rand::{Rng, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use site::testing::Cluster;

const MIB: usize = 1 << 20;

fn seeded(seed: u64) -> Xoshiro256PlusPlus {
    Xoshiro256PlusPlus::seed_from_u64(seed)
}

fn noise(seed: u64, length: usize) -> Bytes {
    let mut bytes = vec![0; length];
    seeded(seed).fill_bytes(&mut bytes);
    bytes.into()
}

async fn read_all(disk: &LiveDisk) -> Vec<u8> {
    disk.read(0, disk.size()).await.unwrap().concat()
}

/// Compares without printing megabytes.
#[track_caller]
fn assert_same(found: &[u8], wanted: &[u8], what: &str) {
    assert_eq!(found.len(), wanted.len(), "the length of {what}");
    if found != wanted {
        panic!("{what} differs at byte {:?}", found.iter().zip(wanted).position(|(a, b)| a != b));
    }
}

async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < Duration::from_secs(120), "never happened: {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

fn segments(cluster: &Cluster, node: usize) -> Vec<PathBuf> {
    let files = std::fs::read_dir(cluster.dir(node).join("journal")).into_iter().flatten();
    files.map(|file| file.unwrap().path()).collect()
}

/// The nodes that hold any segment.
fn holders(cluster: &Cluster) -> Vec<usize> {
    (0..cluster.size()).filter(|node| !segments(cluster, *node).is_empty()).collect()
}
