//! Measures the link through a local cluster: how full bulk keeps it, how long a guest's miss takes
//! beside that bulk, and what becomes of other people's traffic.
//!
//! Usage: `link_figures BINARY MBIT_PER_S [SECONDS_PER_PHASE]`

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lab::emulator::{Carried, Request, Route, Side};
use lab::harness::{Lab, PATIENCE, nbd_uris};
use lab::synthetic::World;
use lab::workload::Flock;
use rand::RngExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

const ROUND_TRIP: Duration = Duration::from_millis(80);
const VMS: u64 = 4;
const OTHER_CONNECTIONS: u32 = 8;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let mbit: f64 =
        args.get(2).context("usage: link_figures BINARY MBIT_PER_S [SECONDS]")?.parse()?;
    let phase = Duration::from_secs(args.get(3).map_or(Ok(10), |text| text.parse())?);
    let capacity = mbit * 1e6 / 8.0;
    let lab =
        Lab::up(&args[1], &["--nodes", "3", "--hosts", "1", "--link", &format!("{mbit}mbit")])
            .await?;

    // Enough that the copy outlasts the phases, and that most reads miss.
    let disk_bytes = ((capacity * phase.as_secs_f64() * 3.0) as u64).max(256 << 20);
    let flock = World { own: 0.9, packages: 0.05, ..World::new(rand::random(), disk_bytes) }
        .flock(0, VMS, 1);
    flock.import(&lab, "east", &["--snapshot", "s"]).await?;
    lab.json(&["copy", "east:flock0@s", "west", "--detach"]).await?;
    let launch = ["launch", "west:flock0@s", "--as", "early", "--disks-only"];
    let launched =
        lab::wait::until("the launch", PATIENCE, async || lab.json(&launch).await).await?;
    let uris = nbd_uris(&launched)?;
    tokio::time::sleep(Duration::from_secs(3)).await;

    let carried = async || {
        anyhow::Ok(lab.plan().control.ask::<Carried>(Request::Carried).await?.to_west as f64)
    };
    let share =
        |bytes: f64, since: Instant| 100.0 * bytes / since.elapsed().as_secs_f64() / capacity;
    let (before, began) = (carried().await?, Instant::now());
    tokio::time::sleep(phase).await;
    println!("bulk fills {:.1}% of {mbit} Mbit/s", share(carried().await? - before, began));

    let (before, began) = (carried().await?, Instant::now());
    let mut misses = read_at_random(&flock, &uris, phase).await?;
    println!("with guests faulting: {:.1}%", share(carried().await? - before, began));
    misses.sort();
    let trips = |percent: usize| misses[misses.len() * percent / 100].div_duration_f64(ROUND_TRIP);
    ensure!(!misses.is_empty(), "no read missed");
    println!(
        "{} misses, in round trips: median {:.2}, p90 {:.2}, p99 {:.2}",
        misses.len(),
        trips(50),
        trips(90),
        trips(99)
    );

    let (received, _others) = other_traffic(&lab, capacity / 2.0).await?;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let (before, others_before, began) = (carried().await?, received.load(Relaxed), Instant::now());
    tokio::time::sleep(phase).await;
    let (all, others) =
        (carried().await? - before, (received.load(Relaxed) - others_before) as f64);
    println!(
        "beside traffic that offers 50%: it gets {:.1}%, bulk {:.1}%",
        share(others, began),
        share(all - others, began)
    );
    Ok(())
}

/// Reads 4 KiB at a time from each disk, checks it, and returns the times of the reads that missed.
/// Each span's map page is loaded by an earlier read, so that a time is that of one fetch.
async fn read_at_random(
    flock: &Flock,
    uris: &[String],
    time: Duration,
) -> anyhow::Result<Vec<Duration>> {
    let readers = uris.iter().zip(&flock.images).map(async |(uri, image)| {
        let (disk, began, mut misses) =
            (nbd::Client::connect(uri).await?, Instant::now(), Vec::new());
        while began.elapsed() < time {
            let span = rand::rng().random_range(0..image.data_bytes() / format::SPAN_BYTES);
            for (nth, within) in [3 << 20, 1 << 20, 0].into_iter().enumerate() {
                let (offset, asked) = (span * format::SPAN_BYTES + within, Instant::now());
                let bytes = disk.read(offset, 4096).await?;
                misses.extend(Some(asked.elapsed()).filter(|took| nth > 0 && *took >= ROUND_TRIP));
                ensure!(bytes == image.read(offset..offset + 4096), "wrong bytes at {offset}");
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(misses)
    });
    Ok(futures::future::try_join_all(readers).await?.concat())
}

/// Sends to the west at a steady rate until dropped, and counts what arrives.
async fn other_traffic(
    lab: &Lab,
    bytes_per_s: f64,
) -> anyhow::Result<(Arc<AtomicU64>, JoinSet<anyhow::Result<()>>)> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let route =
        Route { listen: "127.0.0.1:0".parse()?, target: listener.local_addr()?, to: Side::West };
    let front: SocketAddr = lab.plan().control.ask(Request::Front(route)).await?;
    let (received, mut tasks) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
    for _ in 0..OTHER_CONNECTIONS {
        let mut sender = TcpStream::connect(front).await?;
        let ((mut receiver, _), received) = (listener.accept().await?, received.clone());
        sender.set_nodelay(true)?;
        tasks.spawn(async move {
            let bytes = vec![0; (bytes_per_s / 100.0) as usize / OTHER_CONNECTIONS as usize];
            let mut ticks = tokio::time::interval(Duration::from_millis(10));
            loop {
                ticks.tick().await;
                sender.write_all(&bytes).await?;
            }
        });
        tasks.spawn(async move {
            let mut bytes = vec![0; 1 << 16];
            while let length @ 1.. = receiver.read(&mut bytes).await? {
                received.fetch_add(length as u64, Relaxed);
            }
            Ok(())
        });
    }
    Ok((received, tasks))
}
