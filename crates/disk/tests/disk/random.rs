//! Random operations, at any alignment, against a plain byte array.
//!
//! `DISK_SEED=n cargo test -p flockshift-disk random` replays one seed.

use std::ops::Range;

use disk::{LiveDisk, testing};
use format::{Root, SPAN_BYTES};
use rand::RngExt;
use site::testing::Cluster;

use crate::{MIB, assert_same, noise, read_all, seeded};

const SIZES: [usize; 8] = [0, 1, 513, 4096, 70_001, 4 * MIB, 4 * MIB + 1, 12_345_679];
const STEPS: usize = 150;

/// Favours the edges of blocks, of spans and of the disk.
fn range(rng: &mut impl RngExt, size: usize) -> Range<usize> {
    let unit = [1, 512, 4096, SPAN_BYTES as usize][rng.random_range(0..4)];
    let start = rng.random_range(0..=size) / unit * unit;
    let start = start.saturating_sub([0, 0, 1, 5000][rng.random_range(0..4)]);
    let length = match rng.random_range(0..20) {
        0 => rng.random_range(0..=size),
        1 => size,
        2..8 => 4096 * rng.random_range(1..40),
        8..14 => rng.random_range(0..600),
        _ => rng.random_range(0..100_000),
    };
    start..size.min(start + length)
}

async fn check_status(disk: &LiveDisk, model: &[u8], range: Range<usize>, seed: u64) {
    let mut at = range.start;
    for run in disk.block_status(at as u64, range.len() as u64).await.unwrap() {
        let bytes = &model[at..at + run.len as usize];
        assert!(!run.zero || format::is_zero(bytes), "seed {seed}: data at {at} is called a hole");
        at += bytes.len();
    }
    assert_eq!(at, range.end, "seed {seed}: a small disk's status comes in one answer");
}

async fn play(cluster: &Cluster, seed: u64) {
    let (mut rng, site, id) = (seeded(seed), cluster.site(), format!("disk{seed}"));
    let size = SIZES[seed as usize % SIZES.len()];
    let mut model = noise(seed, size).to_vec();
    model[range(&mut rng, size)].fill(0);
    let mut snapshots: Vec<(Root, Vec<u8>)> =
        vec![(testing::create(&site, &id, model.clone()).await, model.clone())];
    let hosts = [0, 1].map(|host| testing::host(cluster, &format!("host{seed}-{host}")));
    let hold = site.open_hold(&id, "snapshot").await.unwrap();
    let mut disk = hosts[0].attach(&id).await.unwrap();
    let mut cuts = Vec::new();

    for step in 0..STEPS {
        let range = range(&mut rng, size);
        let (offset, length, fua) = (range.start as u64, range.len() as u64, rng.random_bool(0.1));
        match rng.random_range(0..100) {
            0..40 => {
                let mut data = noise(rng.random(), range.len()).to_vec();
                data[..range.len() / 2 * rng.random_range(0..2)].fill(0);
                model[range].copy_from_slice(&data);
                disk.write(offset, data.into(), fua).await.unwrap();
            }
            40..50 => {
                model[range].fill(0);
                disk.zero(offset, length, fua).await.unwrap();
            }
            50..72 => {
                let read = disk.read(offset, length).await.unwrap().concat();
                assert_same(&read, &model[range], &format!("seed {seed}, step {step}"));
            }
            72..78 => check_status(&disk, &model, range, seed).await,
            78..81 => disk.flush().await.unwrap(),
            81..84 => _ = disk.checkpoint().await.unwrap(),
            84..89 if cuts.len() < 3 => cuts.push((disk.hold_writes().release(), model.clone())),
            84..94 if !cuts.is_empty() => {
                let (cut, bytes) = cuts.swap_remove(rng.random_range(0..cuts.len()));
                snapshots.push((cut.root(&hold).await.unwrap().root, bytes));
            }
            84..94 => {}
            ending => {
                cuts.clear();
                match ending {
                    94 | 95 => assert!(!disk.detach().await.unwrap().journal_open),
                    96 => {
                        let settled = testing::settled_bytes(&site, &id).await;
                        assert_same(&settled, &model, &format!("seed {seed}, fence {step}"));
                    }
                    97 => {
                        let (root, bytes) = &snapshots[rng.random_range(0..snapshots.len())];
                        let id = &id;
                        let restore =
                            |tx| async move { disk::create(&tx, id, *root, None, None).await };
                        site.catalog().transact(restore).await.unwrap();
                        model.clone_from(bytes);
                    }
                    // The old writer is simply abandoned.
                    _ => {}
                }
                disk = hosts[rng.random_range(0..2)].attach(&id).await.unwrap();
            }
        }
    }
    assert_same(&read_all(&disk).await, &model, &format!("seed {seed}, the live disk"));
    assert_same(&testing::settled_bytes(&site, &id).await, &model, &format!("seed {seed}"));
    for (number, (root, bytes)) in snapshots.iter().enumerate() {
        let stored = tree::read_blob(&site, *root).await.unwrap();
        assert_same(&stored, bytes, &format!("seed {seed}, snapshot {number}"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_behaves_like_a_byte_array() {
    let cluster = testing::cluster(4).await;
    let number = |name| std::env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let seeds: Vec<u64> = match number("DISK_SEED") {
        Some(seed) => vec![seed],
        None => (0..number("DISK_SEEDS").unwrap_or(16)).collect(),
    };
    for batch in seeds.chunks(SIZES.len()) {
        futures::future::join_all(batch.iter().map(|seed| play(&cluster, *seed))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_huge_sparse_disk_costs_only_its_data() {
    let cluster = testing::cluster(3).await;
    let (site, size) = (cluster.site(), (4u64 << 40) + 513);
    let create = |tx| async move { disk::create(&tx, "huge", Root::zeros(size), None, None).await };
    site.catalog().transact(create).await.unwrap();
    let disk = testing::host(&cluster, "host").attach("huge").await.unwrap();
    for offset in [0, 1 << 40, size - 1000] {
        disk.write(offset, noise(offset, 1000), false).await.unwrap();
    }
    assert_eq!(disk.checkpoint().await.unwrap().root.data_bytes(), 4 * 4096);
    let runs = disk.block_status(4096, size - 4096).await.unwrap();
    assert_eq!(runs[0], disk::Run { len: (1 << 40) - 4096, zero: true });
    assert_eq!(runs.len(), 4);
    let past_the_end = disk.write(disk.capacity(), noise(0, 1), false).await;
    assert_eq!(past_the_end, Err(disk::DiskError::OutOfRange));
    assert_eq!(disk.read(u64::MAX, 2).await, Err(disk::DiskError::OutOfRange));

    disk.zero(10, size - 20, false).await.unwrap();
    let root = disk.detach().await.unwrap().root;
    assert_eq!(root.data_bytes(), 2 * 4096);
    let tail = tree::read(&site, root, size - 20..size).await.unwrap();
    assert_eq!(tail, [&[0; 10], &noise(size - 1000, 1000)[990..]].concat());
}
