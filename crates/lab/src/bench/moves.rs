//! The timed part: the moves, the boots at west, and the check of every byte afterwards.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use catalog::Role;
use format::BLOCK_BYTES;
use futures::future::{OptionFuture, try_join_all};
use jiff::Timestamp;
use rand::RngExt;
use serde_json::Value;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::figures::{Figures, Spread};
use super::gauges;
use super::guests::{Guests, Logs};
use super::stage::Stage;
use super::trouble::Trouble;
use crate::emulator::{Carried, Request, Shape};
use crate::harness::{Lab, nbd_uris};
use crate::synthetic::rng;
use crate::workload::{Boot, Flock, Replayed};

const PROBE_PAUSE: Duration = Duration::from_millis(50);
const PROBERS: usize = 4;
const LATE: Duration = Duration::from_secs(240);
/// More boots than this are not replayed locally: they do not run at once at west either.
const LOCAL_FLOCKS_MAX: usize = 50;

/// A stage with its boots worked out. Each differs a little from the one recorded at east.
pub struct Trial {
    stage: Stage,
    boots: Vec<Boot>,
    clone_boots: Vec<Boot>,
}

/// A flock or a clone that has booted at west.
pub struct Booted {
    flock: Flock,
    reply: Value,
    uris: Vec<String>,
    launched: Instant,
    replayed: Replayed,
    /// What its guests wrote at east while they waited.
    logs: Option<Logs>,
}

impl Trial {
    pub fn new(stage: Stage) -> Self {
        let boots = stage.moving.iter().map(|flock| flock.boot(1)).collect();
        let clones = stage.storm.iter().flat_map(|(flock, n)| (1..=*n).map(|n| flock.boot(n)));
        Self { boots, clone_boots: clones.collect(), stage }
    }

    /// How long the same boots take from plain local files.
    pub fn time_locally(&self, lab: &Lab) -> anyhow::Result<Duration> {
        let boots = if self.clone_boots.is_empty() { &self.boots } else { &self.clone_boots };
        Boot::replay_all_locally(&boots[..boots.len().min(LOCAL_FLOCKS_MAX)], lab.dir())
    }

    /// Requests all the moves at once. `all_running` is called after the last boot read.
    pub async fn time(
        &self,
        lab: &Lab,
        shape: Shape,
        trouble: Option<Trouble>,
        all_running: impl FnOnce(),
    ) -> anyhow::Result<(Figures, Vec<Booted>)> {
        let other_bytes = AtomicU64::new(0);
        let trouble = async {
            let Some(trouble) = trouble else { return std::future::pending().await };
            trouble.make(lab, shape.rate, &other_bytes).await
        };
        tokio::select! {
            Err(error) = trouble => Err(error),
            timed = self.run(lab, shape, &other_bytes, all_running) => timed,
        }
    }

    async fn run(
        &self,
        lab: &Lab,
        Shape { rtt, rate }: Shape,
        other_bytes: &AtomicU64,
        all_running: impl FnOnce(),
    ) -> anyhow::Result<(Figures, Vec<Booted>)> {
        let mut guests = Vec::new();
        for (seed, uris) in (0..).zip(&self.stage.writing) {
            guests.push(
                OptionFuture::from(uris.as_ref().map(|uris| Guests::connect(seed, uris)))
                    .await
                    .transpose()?,
            );
        }
        let before = carried(lab).await?;
        let requested = Instant::now();
        let moves = self.stage.moving.iter().zip(&self.boots).zip(guests);
        let moves = moves.map(|((flock, boot), guests)| move_one(lab, flock, boot, guests));
        let (moved, (copy, mut clones)) = tokio::try_join!(try_join_all(moves), self.storm(lab))?;
        all_running();
        let busiest_node_ratio = gauges::busiest_node_ratio(lab).await?;

        let replies = moved.iter().map(|booted| &booted.reply).chain(&copy);
        let waits = try_join_all(replies.map(async |reply| {
            lab.json(&["job", "wait", reply["job"].as_str().context("no job")?]).await
        }));
        let mut probes = vec![Vec::new(); PROBERS];
        let probers = (0..).zip(&mut probes).map(|(seed, probes)| probe(&moved[0], seed, probes));
        let jobs = tokio::select! {
            jobs = waits => jobs?,
            Err(error) = try_join_all(probers) => return Err(error),
        };
        let probes = probes.concat();
        let time_to_complete_s = requested.elapsed().as_secs_f64();
        let (after, other) = (carried(lab).await?, other_bytes.load(Relaxed));

        let timed = if clones.is_empty() { &moved } else { &clones };
        let since = |instant: Instant| (instant - requested).as_secs_f64();
        let downtimes = moved.iter().zip(&jobs).filter_map(|(booted, job)| {
            let booting = booted.replayed.ended - booted.launched;
            Some(job["downtime_s"].as_f64()? + booting.as_secs_f64())
        });
        let fill = |bytes: u64| bytes as f64 * 8.0 / rate.0 / time_to_complete_s;
        let figures = Figures {
            time_to_launch_s: timed.iter().map(|booted| since(booted.launched)).collect(),
            time_to_running_s: timed.iter().map(|booted| since(booted.replayed.ended)).collect(),
            downtime_s: downtimes.collect(),
            time_to_complete_s,
            boot_misses: Spread::of_misses(timed.iter().flat_map(|b| &b.replayed.latencies), rtt),
            later_misses: Spread::of_misses(probes.iter().map(|probe| &probe.1), rtt),
            late_misses: Spread::of_misses(
                probes.iter().filter(|probe| probe.0 >= LATE).map(|probe| &probe.1),
                rtt,
            ),
            job_s: jobs.iter().filter_map(job_seconds).collect(),
            written_bytes: moved.iter().flat_map(|booted| &booted.logs).map(Logs::bytes).sum(),
            link_bytes: after.total() - before.total() - other,
            chunks_sent_again: jobs.iter().filter_map(|j| j["chunks_sent_again"].as_u64()).sum(),
            link_fill: fill(after.to_west - before.to_west - other),
            other_fill: fill(other),
            busiest_node_ratio,
            node_peak_bytes: gauges::peak_memory_bytes(lab, Role::Storage),
            host_peak_bytes: gauges::peak_memory_bytes(lab, Role::Host),
            ..Figures::default()
        };
        // Clones share all their data, so checking one checks the copy.
        Ok((figures, moved.into_iter().chain(clones.pop()).collect()))
    }

    /// Starts the copy, and launches all the clones as soon as west knows of it.
    async fn storm(&self, lab: &Lab) -> anyhow::Result<(Option<Value>, Vec<Booted>)> {
        let Some((flock, _)) = &self.stage.storm else { return Ok((None, Vec::new())) };
        let copy = lab.json(&["copy", &flock.at("east"), "west", "--detach"]).await?;
        let clones = self.clone_boots.iter().enumerate().map(async |(number, boot)| {
            let name = format!("clone{number}");
            let command = ["launch", &flock.at("west"), "--as", &name, "--disks-only"];
            replay(lab.json(&command).await?, flock, boot).await
        });
        Ok((Some(copy), try_join_all(clones).await?))
    }

    /// Checks every byte at west, and adds the yardsticks to `figures`.
    pub async fn finish(
        mut self,
        lab: &Lab,
        figures: Figures,
        booted: Vec<Booted>,
    ) -> anyhow::Result<Figures> {
        // With the link cut, the check also shows that west no longer needs east.
        lab.cut().await?;
        for Booted { flock, uris, logs, .. } in &booted {
            if let Some(logs) = logs {
                logs.check_and_erase(uris).await?;
            }
            flock.check(uris).await?;
        }
        lab.heal().await?;
        let flocks = Vec::from_iter(booted.into_iter().map(|booted| booted.flock));
        Ok(Figures {
            minimum_bytes: self.stage.at_west.minimum_bytes(&flocks)? + figures.written_bytes,
            data_bytes: flocks.iter().map(Flock::data_bytes).sum(),
            ..figures
        })
    }
}

fn job_seconds(job: &Value) -> Option<f64> {
    let time = |field: &str| job[field].as_str()?.parse::<Timestamp>().ok();
    Some(time("ended")?.duration_since(time("created")?).as_secs_f64())
}

async fn carried(lab: &Lab) -> anyhow::Result<Carried> {
    lab.plan().control.ask(Request::Carried).await
}

async fn move_one(
    lab: &Lab,
    flock: &Flock,
    boot: &Boot,
    guests: Option<Guests>,
) -> anyhow::Result<Booted> {
    // Nothing asks these guests to shut down, so their disks are fenced.
    let force: &[&str] = if guests.is_some() { &["--force"] } else { &[] };
    let left = Notify::new();
    let moving = async {
        let command = ["move", &flock.at("east"), "west", "--disks-only"];
        let reply = lab.json(&[&command, force].concat()).await;
        left.notify_one();
        replay(reply?, flock, boot).await
    };
    let writing = OptionFuture::from(guests.map(|guests| guests.run(left.notified())));
    let (booted, logs) = tokio::join!(moving, writing);
    Ok(Booted { logs, ..booted? })
}

async fn replay(reply: Value, flock: &Flock, boot: &Boot) -> anyhow::Result<Booted> {
    let (launched, uris) = (Instant::now(), nbd_uris(&reply)?);
    let replayed = boot.replay(&uris).await?;
    Ok(Booted { flock: flock.clone(), reply, uris, launched, replayed, logs: None })
}

/// Reads random blocks of a flock one at a time, until dropped. Notes how long after the boot each
/// read began, and how long it took.
async fn probe(
    booted: &Booted,
    seed: u64,
    probes: &mut Vec<(Duration, Duration)>,
) -> anyhow::Result<()> {
    let disks = try_join_all(booted.uris.iter().map(|uri| nbd::Client::connect(uri))).await?;
    let (mut rng, block) = (rng(&[disks.len() as u64, seed]), BLOCK_BYTES as u64);
    loop {
        let vm = rng.random_range(0..disks.len());
        let image = &booted.flock.images[vm];
        let offset = rng.random_range(0..image.data_bytes() / block) * block;
        let asked = Instant::now();
        let found = disks[vm].read(offset, BLOCK_BYTES).await?;
        probes.push((asked - booted.replayed.ended, asked.elapsed()));
        ensure!(found == image.read(offset..offset + block), "vm{vm} is wrong at {offset}");
        sleep(PROBE_PAUSE).await;
    }
}
