//! How long a cut pauses writes, and how long a snapshot takes. docs/hosts.md has the command.

use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use lab::Role;
use lab::dev::NodeStatus;
use lab::emulator::Side;
use rand::Rng;
use tokio::time::sleep;

use super::*;

const SNAPSHOTS: usize = 100;
/// Each VM's pause between writes, which is also how finely a cut's pause is seen.
const THINK: Duration = Duration::from_millis(10);
/// Images hold one block in every stretch of this size, so that their maps grow with them.
const DATA_EVERY: usize = 16 << 20;

fn random_block() -> Bytes {
    let mut block = vec![0; BLOCK as usize];
    rand::rng().fill_bytes(&mut block);
    block.into()
}

async fn write_at_random(mut disk: Disk, size: u64, slowest: Arc<Mutex<Duration>>) {
    loop {
        let (offset, data) = (rand::random_range(0..size / BLOCK) * BLOCK, random_block());
        let began = Instant::now();
        disk.write(offset, data).await;
        let took = began.elapsed();
        slowest.lock().map(|mut slowest| *slowest = took.max(*slowest)).unwrap();
        sleep(THINK).await;
    }
}

fn summary(mut times: Vec<Duration>) -> String {
    times.sort();
    let at = |percent: usize| times[(times.len() * percent).div_ceil(100) - 1].as_secs_f64() * 1e3;
    format!("median {:.1} ms, p99 {:.1} ms, worst {:.1} ms", at(50), at(99), at(100))
}

fn hosts(lab: &Lab) -> impl Iterator<Item = NodeStatus> {
    lab.nodes(Side::East, Role::Host).into_iter().map(|name| lab.node(&name).unwrap())
}

/// The resident memory of all east's agents together.
fn resident_mib(lab: &Lab) -> f64 {
    let kib = |host: NodeStatus| -> Option<f64> {
        let status = std::fs::read_to_string(format!("/proc/{}/status", host.pid?)).ok()?;
        status.split_once("VmRSS:")?.1.split_whitespace().next()?.parse().ok()
    };
    hosts(lab).map(|host| kib(host).unwrap() / 1024.0).sum()
}

/// How many holds lasted no longer than each bound, by the hosts' own clocks.
async fn holds(lab: &Lab) -> anyhow::Result<Vec<(String, u64)>> {
    let mut totals = Vec::new();
    for host in hosts(lab) {
        let metrics =
            reqwest::get(format!("http://{}/metrics", host.metrics)).await?.text().await?;
        let buckets = metrics
            .lines()
            .filter_map(|line| line.split_once("cut_pause_seconds_bucket{le=")?.1.split_once("} "));
        for (i, (bound, count)) in buckets.enumerate() {
            totals.extend((i == totals.len()).then(|| (bound.replace('"', ""), 0)));
            totals[i].1 += count.parse::<u64>()?;
        }
    }
    Ok(totals)
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "a benchmark"]
async fn pause_and_commit() -> anyhow::Result<()> {
    for gib in [1, 100] {
        let lab = six_hosts().await?;
        let (image, size) = (lab.dir().join("image.raw"), gib << 30);
        let file = std::fs::File::create(&image)?;
        file.set_len(size)?;
        (0..size).step_by(DATA_EVERY).try_for_each(|at| file.write_all_at(&random_block(), at))?;
        let slowest = Arc::new(Mutex::default());
        let mut writers = tokio::task::JoinSet::new();
        let empty = resident_mib(&lab);
        let disks = serve(&lab, "timed", &image).await?;
        let per_disk = (resident_mib(&lab) - empty) / VMS as f64;
        lab.json(&["stop", "east:timed"]).await?;
        let began = Instant::now();
        lab.json(&["launch", "east:timed", "--disks-only"]).await?;
        let launch = began.elapsed();
        for disk in disks {
            writers.spawn(write_at_random(disk, size, slowest.clone()));
        }
        let take_slowest = || std::mem::take(&mut *slowest.lock().unwrap());
        let (mut between, mut during, mut commits) = (Vec::new(), Vec::new(), Vec::new());
        sleep(Duration::from_secs(2)).await;
        for _ in 0..SNAPSHOTS {
            take_slowest();
            sleep(Duration::from_millis(300)).await;
            between.push(take_slowest());
            let began = Instant::now();
            lab.json(&["snapshot", "east:timed"]).await?;
            commits.push(began.elapsed());
            during.push(take_slowest());
        }
        assert!(writers.try_join_next().is_none(), "a writer failed");
        println!("{VMS} disks of {gib} GiB, {SNAPSHOTS} snapshots");
        println!("  launch {launch:.0?}, {per_disk:.2} MiB for each idle disk");
        println!("  holds within so many seconds:    {:?}", holds(&lab).await?);
        println!("  slowest write during a snapshot: {}", summary(during));
        println!("  slowest write between two:       {}", summary(between));
        println!("  the whole command:               {}", summary(commits));
    }
    Ok(())
}
