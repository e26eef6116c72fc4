//! Measures how soon a guest's hot data arrives, and how `move --within` keeps its time.
//!
//! Usage: `hot_figures BINARY MBIT_PER_S hot EXTENT_KIB MULTIPLE USES [AGE_S]` moves a guest that sends nine
//! reads in ten to a tenth of its disk, scattered in extents of that size. It cuts the link after that
//! multiple of the tenth's own link time, and counts what can be read. The guest first idles for `AGE_S`,
//! by default until its boot profile is finished, and then reads `USES` times for each 32 KiB of the tenth.
//!
//! `hot_figures BINARY MBIT_PER_S within SHARE` moves a guest that keeps writing, and whose bytes take
//! that share of the time allowed.
//!
//! `hot_figures BINARY MBIT_PER_S pause LOAD MAX_PAUSE` moves, with `--when complete`, a guest whose
//! writes need that share of the link.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::{join_all, try_join_all};
use lab::harness::{Lab, nbd_uris};
use lab::synthetic::World;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::{sleep, timeout};

const MOVE: [&str; 5] = ["move", "east:flock0", "west", "--disks-only", "--force"];
/// So that a run takes as long on any link.
const DISK_BYTES_PER_MBIT: u64 = 40 << 20;
const READERS: u64 = 4;

#[tokio::main]
async fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let args = Vec::from_iter(args.iter().map(String::as_str));
    let [binary, mbit, what @ ..] = &args[..] else {
        bail!("see the usage in this example's source")
    };
    let link = format!("{mbit}mbit");
    let lab = &Lab::up(binary, &["--nodes", "3", "--hosts", "1", "--link", &link]).await?;
    let size = mbit.parse::<u64>()? * DISK_BYTES_PER_MBIT;
    let size = if what.first() == Some(&"pause") { size / 16 } else { size };
    let flock = World { own: 0.9, packages: 0.05, ..World::new(1, size) }.flock(0, 1, 1);
    flock.import(lab, "east", &[]).await?;
    let estimate = lab.json(&["copy", "east:flock0", "west", "--dry-run"]).await?;
    let bytes = estimate["link_bytes"].as_f64().context("no estimate")?;
    let link_time = Duration::from_secs_f64(bytes * 8e-6 / mbit.parse::<f64>()?);
    let uris = nbd_uris(&lab.json(&["launch", "east:flock0", "--disks-only"]).await?)?;
    let disk = nbd::Client::connect(&uris[0]).await?;
    disk.read(0, 4096).await?;
    match what {
        ["hot", kib, multiple, uses, age @ ..] => {
            sleep(Duration::from_secs(age.first().map_or(Ok(301), |age| age.parse())?)).await;
            let allowed = link_time.mul_f64(multiple.parse::<f64>()? / 10.0);
            hot(lab, &disk, size, kib.parse::<u64>()? << 10, uses.parse()?, allowed).await
        }
        ["within", share] => within(lab, &disk, size, link_time.div_f64(share.parse()?)).await,
        ["pause", load, bound] => {
            pause(lab, &disk, size, mbit.parse::<f64>()? * load.parse::<f64>()?, bound).await
        }
        _ => bail!("see the usage in this example's source"),
    }
}

async fn hot(
    lab: &Lab,
    disk: &nbd::Client,
    size: u64,
    extent: u64,
    uses: u64,
    allowed: Duration,
) -> Result<()> {
    let mut extents = Vec::from_iter(0..size / extent);
    extents.shuffle(&mut rand::rng());
    let (tenth, rest) = extents.split_at(extents.len() / 10);
    let within = |extents: &[u64]| {
        let start = extents.choose(&mut rand::rng()).expect("there are some") * extent;
        start + rand::rng().random_range(0..extent / 4096) * 4096
    };
    let next = || within(if rand::random_ratio(9, 10) { tenth } else { rest });
    let before = (0..READERS).map(async |_| {
        for _ in 0..size / 10 / (32 << 10) * uses / READERS {
            disk.read(next(), 4096).await?;
        }
        anyhow::Ok(())
    });
    try_join_all(before).await?;

    let (carried, began) = (lab.link_bytes().await?, Instant::now());
    let uri = &nbd_uris(&lab.json(&MOVE).await?)?[0];
    let (moved, disk) = (began.elapsed(), &nbd::Client::connect(uri).await?);
    let reads = Cell::new(0);
    let after = (0..READERS).map(async |_| {
        while disk.read(next(), 4096).await.is_ok() {
            reads.set(reads.get() + 1);
        }
    });
    _ = timeout(allowed.saturating_sub(began.elapsed()), join_all(after)).await;
    lab.cut().await?;
    let carried = lab.link_bytes().await? - carried;
    let probes = (0..8).map(async |_| {
        let disk = &nbd::Client::connect(uri).await?;
        let reads =
            (0..50).map(|_| timeout(Duration::from_secs(5), disk.read(within(tenth), 4096)));
        anyhow::Ok(join_all(reads).await.iter().filter(|read| read.is_ok()).count())
    });
    let here: usize = try_join_all(probes).await?.iter().sum();
    println!(
        "moved in {moved:.1?}; after {allowed:.1?}, {:.0} MB had crossed and {:.1}% of the tenth was here; {} reads",
        carried as f64 / 1e6,
        here as f64 / 4.0,
        reads.get(),
    );
    Ok(())
}

async fn pause(lab: &Lab, disk: &nbd::Client, size: u64, mbit: f64, bound: &str) -> Result<()> {
    const WRITE_BYTES: u64 = 256 << 10;
    let mut each_second = Vec::<u32>::new();
    let began = Instant::now();
    let write = async {
        // Each write follows the same time of work, so a guest that is held up does not catch up.
        let work = Duration::from_secs_f64(WRITE_BYTES as f64 * 8e-6 / mbit);
        for offset in (0..size).step_by(WRITE_BYTES as usize).cycle() {
            let mut data = vec![0; WRITE_BYTES as usize];
            rand::fill(&mut data[..]);
            _ = disk.write(offset, data.into(), false).await;
            each_second.resize(began.elapsed().as_secs() as usize + 1, 0);
            each_second.last_mut().into_iter().for_each(|writes| *writes += 1);
            sleep(work).await;
        }
    };
    let command = [&MOVE[..], &["--when", "complete", "--max-pause", bound]].concat();
    tokio::select! {
        moved = lab.json(&command) => match moved {
            Ok(moved) => println!("down for {} s", moved["downtime_s"]),
            Err(error) => println!("{error}"),
        },
        () = write => {}
    }
    println!("after {:.1?}; writes in each second: {each_second:?}", began.elapsed());
    Ok(())
}

async fn within(lab: &Lab, disk: &nbd::Client, size: u64, allowed: Duration) -> Result<()> {
    let write = async {
        loop {
            let offset = rand::random_range(0..size / 4096) * 4096;
            _ = disk.write(offset, Vec::from(rand::random::<[u8; 4096]>()).into(), false).await;
            sleep(Duration::from_millis(20)).await;
        }
    };
    let time = format!("{}ms", allowed.as_millis());
    let (command, began) = ([&MOVE[..], &["--within", &time]].concat(), Instant::now());
    let moved = tokio::select! {
        moved = lab.json(&command) => moved?,
        never = write => never,
    };
    println!(
        "within {allowed:.1?}: running after {:.1?}, down for {} s, depends on its source: {}",
        began.elapsed(),
        moved["downtime_s"],
        moved["depends_on_source"]
    );
    Ok(())
}
