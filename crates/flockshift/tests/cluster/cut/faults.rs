//! Counters go round the disks while hosts and coordinators are killed and paused.
//!
//! `CUT_SNAPSHOTS` sets how many snapshots must be acknowledged, and `CUT_SEED` the faults' order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use anyhow::ensure;
use lab::Role;
use lab::emulator::Side;
use lab::harness::PATIENCE;
use lab::wait::until;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::time::sleep;

use super::*;

/// Each counter has a block of its own, and its own way round the disks.
const STRIDES: [u64; 12] = [1, 7, 11, 13, 17, 19, 23, 29, 31, 37, 41, 59];

/// The last value of each counter whose write was answered.
#[derive(Default)]
struct Counters([AtomicU64; STRIDES.len()]);

impl Counters {
    fn now(&self) -> [u64; STRIDES.len()] {
        self.0.each_ref().map(|counter| counter.load(SeqCst))
    }
}

fn disk_of(counter: usize, value: u64) -> usize {
    (value * STRIDES[counter] % VMS) as usize
}

async fn count(counter: usize, mut disks: Vec<Disk>, counters: Arc<Counters>) {
    for value in 1u64.. {
        let block = value.to_le_bytes().repeat(BLOCK as usize / 8);
        disks[disk_of(counter, value)].write(counter as u64 * BLOCK, block.into()).await;
        counters.0[counter].store(value, SeqCst);
    }
}

/// Checks that the snapshot holds each counter's writes up to some value and none after it, and
/// returns those values.
async fn values_in(lab: &Lab, snapshot: &str) -> anyhow::Result<Vec<u64>> {
    let out = lab.dir().join("export");
    let name = format!("east:ring@{snapshot}");
    lab.json(&["export", &name, text(&out)]).await?;
    let images = (0..VMS).map(|i| std::fs::read(out.join(format!("vm{i:02}/d.raw"))));
    let images = images.collect::<Result<Vec<_>, _>>()?;
    std::fs::remove_dir_all(out)?;
    let check = |counter: usize| {
        let block = |image: &Vec<u8>| image[counter * BLOCK as usize..][..BLOCK as usize].to_vec();
        let blocks: Vec<_> = images.iter().map(block).collect();
        let found: Vec<_> =
            blocks.iter().map(|block| u64::from_le_bytes(*block.first_chunk().unwrap())).collect();
        let last = *found.iter().max().unwrap();
        let mut expected = vec![0; VMS as usize];
        (last.saturating_sub(VMS)..=last)
            .for_each(|value| expected[disk_of(counter, value)] = value);
        ensure!(found == expected, "{name} holds a write without its predecessor: {found:?}");
        ensure!(
            blocks.iter().all(|block| block[8..] == block[..block.len() - 8]),
            "{name} has a torn block"
        );
        Ok(last)
    };
    (0..STRIDES.len()).map(check).collect()
}

/// Kills or pauses one node at a time. Link nodes run the API, and so coordinate the cuts.
async fn make_trouble(
    lab: &Lab,
    seed: u64,
    faults: &AtomicU64,
    enough: &AtomicBool,
) -> anyhow::Result<()> {
    let mut rng = StdRng::seed_from_u64(seed);
    while !enough.load(SeqCst) {
        sleep(Duration::from_millis(rng.random_range(200..1500))).await;
        let round = faults.load(SeqCst);
        let nodes =
            lab.nodes(Side::East, if round.is_multiple_of(2) { Role::Host } else { Role::Link });
        // Clients try the first link node first, so it coordinates most cuts.
        let node = &nodes[if round % 4 == 1 { 0 } else { rng.random_range(0..nodes.len()) }];
        if (round / 2 + round / 4).is_multiple_of(2) {
            lab.kill(node)?;
            lab.start(node).await?;
        } else {
            lab.pause(node)?;
            sleep(Duration::from_millis(rng.random_range(100..3500))).await;
            lab.resume(node)?;
        }
        lab.healthy(Side::East).await?;
        faults.fetch_add(1, SeqCst);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_snapshot_holds_a_write_without_its_predecessor() -> anyhow::Result<()> {
    let setting =
        |name, default| std::env::var(name).map_or(Ok(default), |text| text.parse::<u64>());
    let (wanted, seed) = (setting("CUT_SNAPSHOTS", 30)?, setting("CUT_SEED", 1)?);
    let lab = six_hosts().await?;
    let image = lab.dir().join("blank.raw");
    std::fs::File::create(&image)?.set_len(STRIDES.len() as u64 * BLOCK)?;
    let disks = serve(&lab, "ring", &image).await?;
    let counters = Arc::new(Counters::default());
    let mut writers = tokio::task::JoinSet::new();
    for counter in 0..STRIDES.len() {
        writers.spawn(count(counter, disks.clone(), counters.clone()));
    }

    let (faults, enough) = (AtomicU64::new(0), AtomicBool::new(false));
    let (mut acknowledged, mut failed) = (BTreeMap::new(), 0);
    let snapshots = async {
        let mut last_success = Instant::now();
        while (acknowledged.len() as u64) < wanted || faults.load(SeqCst) < 4 {
            let (name, before) = (format!("s{}", acknowledged.len() + failed), counters.now());
            match lab.json(&["snapshot", &format!("east:ring@{name}")]).await {
                Ok(_) => {
                    acknowledged.insert(name, (before, counters.now()));
                    last_success = Instant::now();
                }
                Err(error) => {
                    ensure!(last_success.elapsed() < PATIENCE, "snapshots keep failing: {error:#}");
                    println!("{error:#}");
                    failed += 1;
                }
            }
            sleep(Duration::from_millis(100)).await;
        }
        enough.store(true, SeqCst);
        Ok(())
    };
    tokio::try_join!(snapshots, make_trouble(&lab, seed, &faults, &enough))?;

    let stood = counters.now();
    until("every counter to go round again", PATIENCE, async || {
        ensure!(writers.try_join_next().is_none(), "a writer failed");
        ensure!(counters.now().iter().zip(stood).all(|(now, stood)| *now > stood + VMS));
        Ok(())
    })
    .await?;
    writers.shutdown().await;

    let shown = lab.json(&["show", "east:ring"]).await?;
    let listed = shown["snapshots"]
        .as_array()
        .into_iter()
        .flatten()
        .filter_map(|entry| entry["name"].as_str());
    let saved = acknowledged.len();
    for name in listed {
        let values = values_in(&lab, name).await?;
        let Some((before, after)) = acknowledged.remove(name) else { continue };
        for (counter, value) in values.into_iter().enumerate() {
            // One more write may have been applied and not yet answered.
            let during = before[counter]..=after[counter] + 1;
            ensure!(
                during.contains(&value),
                "{name} was cut at {value}, outside its command's {during:?}"
            );
        }
    }
    ensure!(
        acknowledged.is_empty(),
        "acknowledged snapshots are missing: {:?}",
        acknowledged.keys()
    );
    println!(
        "{saved} snapshots saved, {failed} failed, {faults:?} faults, counters at {:?}",
        counters.now()
    );
    Ok(())
}
