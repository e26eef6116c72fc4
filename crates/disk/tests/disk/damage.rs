//! Damage to a journal's files costs only the writes that it touches in every copy.

use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use disk::{DiskError, testing};
use link::Link;
use rand::RngExt;

use crate::{assert_same, eventually, noise, seeded};

const BLOCK: usize = 4096;
const BLOCKS: usize = 6;
const WRITES: usize = 16;
const DISKS: u64 = 40;
const ENTRY_HEADER: usize = 25;

/// A disk's writes, by offset.
fn writes(seed: u64) -> Vec<(u64, Bytes)> {
    let mut random = seeded(seed);
    let write = |n| ((random.random_range(0..BLOCKS) * BLOCK) as u64, noise(seed << 8 | n, BLOCK));
    (0..WRITES as u64).map(write).collect()
}

fn image(writes: impl Iterator<Item = (u64, Bytes)>) -> Vec<u8> {
    let mut image = vec![0; BLOCKS * BLOCK];
    writes.for_each(|(at, data)| image[at as usize..][..BLOCK].copy_from_slice(&data));
    image
}

/// Spoils up to two writes in every copy, and in each copy others and perhaps its header or its mark.
/// Returns which writes are left in some copy, and whether any header is.
fn spoil(files: &[PathBuf], seed: u64) -> ([bool; WRITES], bool) {
    let mut random = seeded(!seed);
    let everywhere = Vec::from_iter((0..seed % 3).map(|_| random.random_range(0..WRITES)));
    let (mut is_left, mut has_header) = ([false; WRITES], false);
    for file in files {
        let mut bytes = fs::read(file).unwrap();
        let header = bytes.len() - WRITES * (ENTRY_HEADER + BLOCK);
        for (number, entry) in bytes[header..].chunks_mut(ENTRY_HEADER + BLOCK).enumerate() {
            let among = if random.random() { ENTRY_HEADER } else { entry.len() };
            match everywhere.contains(&number) || random.random_ratio(1, 8) {
                true => entry[random.random_range(0..among)] ^= 0x55,
                false => is_left[number] = true,
            }
        }
        let harm = random.random_range(0..4);
        has_header |= harm > 1;
        match harm {
            0 | 1 => bytes[..header].fill(0),
            2 => bytes[header - 1] ^= 1,
            _ => {}
        }
        fs::write(file, bytes).unwrap();
    }
    (is_left, has_header)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_fence_keeps_the_writes_before_damage_and_apart_from_them_those_after_it() {
    let mut cluster = testing::cluster(3).await;
    let (site, id) = (&cluster.site(), |seed| format!("d{seed}"));
    for seed in 0..DISKS {
        testing::create(site, &id(seed), vec![0; BLOCKS * BLOCK]).await;
        testing::journal(site, &id(seed), writes(seed).into_iter()).await;
    }
    for node in 0..3 {
        cluster.stop(node).await;
    }
    let mut spoilt = Vec::new();
    for seed in 0..DISKS {
        spoilt.push(spoil(&testing::journal_files(&cluster, &id(seed)).await, seed));
    }
    let (link, mut outcomes) = (&Link::connect(site.clone()), [0; 3]);
    // The second time, the fences meet what the first have made.
    for _ in 0..2 {
        for node in 0..3 {
            cluster.restart(node).await;
        }
        cluster.settled().await;
        for (seed, (is_left, has_header)) in (0..).zip(&spoilt) {
            let (id, mut fenced) = (&id(seed), None);
            eventually("a verdict", async || match disk::fence(site, link, id, None).await {
                Err(DiskError::Unavailable(_)) => false,
                verdict => fenced.replace(verdict).is_none(),
            })
            .await;
            let (state, fenced) = (testing::state(site, id).await, fenced.unwrap());
            let unbroken = is_left.iter().take_while(|it| **it).count();
            let is_whole = unbroken == WRITES && *has_header;
            assert!(matches!(fenced, Ok(_) | Err(DiskError::Damaged(_))), "{id}: {fenced:?}");
            assert_eq!((fenced.is_ok(), state.journal_open), (is_whole, !is_whole), "{id}");

            let read = async |root| tree::read_blob(site, root).await.unwrap();
            let before = image(writes(seed).into_iter().take(unbroken));
            assert_same(&read(state.root).await, &before, id);
            let left = writes(seed).into_iter().zip(is_left).filter(|it| *it.1).map(|it| it.0);
            assert_same(&read(state.past_damage.unwrap_or(state.root)).await, &image(left), id);
            outcomes[usize::from(!is_whole) + usize::from(state.past_damage.is_some())] += 1;
        }
    }
    assert!(!outcomes.contains(&0), "whole, cut short and with later writes: {outcomes:?}");
}
