//! The `bench estate` command: a whole site's flocks, whose guests write throughout.

mod cost;
mod flocks;
mod ground;
mod guest;
mod relay;
mod relocate;
mod steps;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::value_parser;
use parking_lot::Mutex;
use serde_json::{Map, Value, json};
use tokio::signal::unix::{SignalKind, signal};
use tokio_util::task::AbortOnDropHandle;

use self::cost::Cost;
use self::flocks::WriteTimes;
use self::ground::Ground;
pub use self::relay::Relay;
use self::relocate::Victim;
use self::steps::{Estate, Step};
use crate::emulator::Side;

const BODY_BYTES_MAX: u64 = 4 << 20;
const PATIENCE: Duration = Duration::from_secs(900);

/// Evacuate, restart or fail over a whole site of uneven flocks, checking every disk
#[derive(Debug, clap::Args)]
pub struct Options {
    /// What to do, in order
    #[arg(required = true)]
    steps: Vec<Step>,
    /// How many flocks there are
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u16).range(1..))]
    flocks: u16,
    /// VMs in the mean flock. The largest has 6.4 times as many
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u8).range(1..=40))]
    vms: u8,
    /// Flushed writes a second, of all guests together
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(1..=100_000))]
    writes: u32,
    /// New data that goes with each write of one block
    #[arg(long, value_name = "SIZE", default_value = "0", value_parser = body_bytes)]
    body: u64,
    /// Give a tenth of the flocks a high priority, and schedules of this period
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration)]
    urgent_every: Option<Duration>,
    /// Evacuate and fail over by one request for the site, instead of one for each flock
    #[arg(long)]
    one_command: bool,
    /// Use two empty running sites, east and west. The folder has their `config.toml`, and `nodes` with a line of NAME ROLE+ROLE METRICS-ADDRESS for each. Their hosts run `bench relay`, and you kill and start a site when asked
    #[arg(long, value_name = "DIR", conflicts_with_all = ["kill", "nodes", "hosts"])]
    sites: Option<PathBuf>,
    /// The schedules' period
    #[arg(long, default_value = "15s", value_parser = humantime::parse_duration)]
    every: Duration,
    /// What to kill at the destination, half way through each evacuation and failover
    #[arg(long)]
    kill: Option<Victim>,
    /// Storage nodes in each site
    #[arg(long, default_value_t = 5)]
    nodes: u16,
    /// Host agents in each site
    #[arg(long, default_value_t = 16)]
    hosts: u16,
    /// Decides the data, and which guests write
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Measure another build of `flockshift`
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
}

fn body_bytes(text: &str) -> Result<u64, &'static str> {
    let bytes = text.parse().ok().map(|bytesize::ByteSize(bytes)| bytes);
    let fits = |it: &u64| *it <= BODY_BYTES_MAX && it.is_multiple_of(format::BLOCK_BYTES as u64);
    bytes.filter(fits).ok_or("write a multiple of 4KiB, up to 4MiB")
}

/// Takes each step's figures, and prints them as it ends.
struct Meter<'a> {
    ground: &'a Ground,
    write_times: Arc<Mutex<WriteTimes>>,
    rows: Vec<Map<String, Value>>,
}

impl Options {
    pub async fn measure(&self, json: bool) -> anyhow::Result<()> {
        let go_on = signal(SignalKind::user_defined1())?;
        let ground = &Ground::new(self).await?;
        let began = Instant::now();
        let flocks: Arc<[_]> = flocks::launch(ground, self).await?.into();
        eprintln!("set up in {:.0?}", began.elapsed());
        let mut meter = Meter { ground, write_times: Arc::default(), rows: Vec::new() };
        let writes = (self.writes, self.seed);
        let writing = flocks::keep_writing(flocks.clone(), writes, meter.write_times.clone());
        let _writing = AbortOnDropHandle::new(tokio::spawn(writing));

        let mut estate = Estate { ground, options: self, flocks, home: Side::East, go_on };
        for &step in &self.steps {
            estate.prepare(step).await?;
            meter.take(json!(step), estate.take(step)).await?;
            ground.start(estate.home).await?;
        }
        if json {
            println!("{}", json!({ "steps": meter.rows }));
        }
        Ok(())
    }
}

impl Meter<'_> {
    async fn take(
        &mut self,
        name: Value,
        step: impl Future<Output = anyhow::Result<Value>>,
    ) -> anyhow::Result<()> {
        let before = Cost::read(self.ground).await;
        *self.write_times.lock() = WriteTimes::default();
        let began = Instant::now();
        let figures = step.await.with_context(|| format!("step {name} failed"))?;
        let took = began.elapsed();
        let WriteTimes { each: mut writes, slowest } =
            std::mem::take(&mut *self.write_times.lock());
        writes.sort();
        let common = json!({
            "step": name,
            "seconds": took.as_secs_f64(),
            "writes": writes.len(),
            "write_p99_s": writes.get(writes.len() * 99 / 100).map(Duration::as_secs_f64),
            "slowest_write_s": slowest.as_secs_f64(),
        });
        let cost = Cost::read(self.ground).await.since(&before);
        let parts = [common, figures, cost].map(|part| part.as_object().cloned());
        let row = Map::from_iter(parts.into_iter().flatten().flatten());
        let shown = row.iter().filter_map(|(key, value)| {
            Some(format!("{key}={}", (value.as_f64()? * 1e3).round() / 1e3))
        });
        eprintln!("{name}: {}", Vec::from_iter(shown).join(" "));
        self.rows.push(row);
        Ok(())
    }
}
