//! The `bench estate` command: a whole site's flocks, whose guests write throughout.

mod cost;
mod flocks;
mod guest;
mod steps;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use clap::value_parser;
use parking_lot::Mutex;
use serde_json::{Map, Value, json};
use tokio_util::task::AbortOnDropHandle;

use self::cost::Cost;
use self::steps::{Estate, Step, Victim};
use crate::emulator::Side;
use crate::harness::Lab;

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

/// Takes each step's figures, and prints them as it ends.
struct Meter<'a> {
    lab: &'a Lab,
    write_times: Arc<Mutex<Vec<f64>>>,
    rows: Vec<Map<String, Value>>,
}

impl Options {
    pub async fn measure(&self, json: bool) -> anyhow::Result<()> {
        let (nodes, hosts) = (self.nodes.to_string(), self.hosts.to_string());
        let size = ["--nodes", &nodes, "--hosts", &hosts, "--cache", "64MiB"];
        let binary = self.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let lab = &Lab::up(binary, &size).await?;
        let config = api::Config::load(Some(&lab.plan().config()))?;
        let sites = [config.client("east")?, config.client("west")?];

        let (count, began) = ((self.flocks.into(), self.vms.into()), Instant::now());
        let flocks: Arc<[_]> = flocks::launch(lab, &sites[0], count, self.seed).await?.into();
        eprintln!("set up in {:.0?}", began.elapsed());
        let mut meter = Meter { lab, write_times: Arc::default(), rows: Vec::new() };
        let writes = (self.writes, self.seed);
        let writing = flocks::keep_writing(flocks.clone(), writes, meter.write_times.clone());
        let _writing = AbortOnDropHandle::new(tokio::spawn(writing));

        let mut estate = Estate { lab, options: self, sites, flocks, home: Side::East };
        for &step in &self.steps {
            let began = meter.take(json!(step), estate.take(step)).await?;
            if matches!(step, Step::Evacuate | Step::Restart | Step::Failover) {
                let disaster = matches!(step, Step::Failover).then_some(began);
                meter.take(json!("boot"), estate.boot(disaster)).await?;
                estate.start(estate.home).await?;
            }
        }
        if json {
            println!("{}", json!({ "steps": meter.rows }));
        }
        Ok(())
    }
}

impl Meter<'_> {
    /// Returns when the step began.
    async fn take(
        &mut self,
        name: Value,
        step: impl Future<Output = anyhow::Result<Value>>,
    ) -> anyhow::Result<Instant> {
        let before = Cost::read(self.lab).await?;
        self.write_times.lock().clear();
        let began = Instant::now();
        let figures = step.await.with_context(|| format!("step {name} failed"))?;
        let (took, mut writes) = (began.elapsed(), std::mem::take(&mut *self.write_times.lock()));
        writes.sort_by(f64::total_cmp);
        let common = json!({
            "step": name,
            "seconds": took.as_secs_f64(),
            "writes": writes.len(),
            "write_p99_s": writes.get(writes.len() * 99 / 100),
        });
        let cost = Cost::read(self.lab).await?.since(&before);
        let parts = [common, figures, cost].map(|part| part.as_object().cloned());
        let row = Map::from_iter(parts.into_iter().flatten().flatten());
        let shown = row.iter().filter_map(|(key, value)| {
            Some(format!("{key}={}", (value.as_f64()? * 1e3).round() / 1e3))
        });
        eprintln!("{name}: {}", Vec::from_iter(shown).join(" "));
        self.rows.push(row);
        Ok(began)
    }
}
