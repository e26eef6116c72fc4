//! The `bench` command.

use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::time::Instant;

use clap::value_parser;
use serde_json::json;
use tokio::task::block_in_place;

use super::figures::Figures;
use super::gauges;
use super::moves::Trial;
use super::stage::{Case, Stage};
use super::trouble::Trouble;
use crate::emulator::Shape;
use crate::harness::Lab;
use crate::synth::WorldOptions;

/// The link's rate while last night's copies are made.
const STAGING_RATE: &str = "1gbit";

/// Time a seeded workload on a fresh local cluster, checking every byte
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Bench {
    #[command(subcommand)]
    other: Option<Other>,
    #[arg(long, default_value = "base-missing")]
    case: Case,
    /// What else happens during the moves
    #[arg(long)]
    trouble: Option<Trouble>,
    /// How many moves are requested at once, or how many clones a storm launches
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    flocks: u64,
    /// VMs in each flock
    #[arg(long, default_value_t = 20, value_parser = value_parser!(u64).range(1..))]
    vms: u64,
    /// How many moves east lets out of its queue at once
    #[arg(long, default_value_t = 20)]
    at_once: u32,
    #[command(flatten)]
    world: WorldOptions,
    /// Storage nodes in each site
    #[arg(long, default_value_t = 6)]
    nodes: u16,
    /// Host agents in each site
    #[arg(long, default_value_t = 2)]
    hosts: u16,
    #[arg(long, default_value = "80ms")]
    rtt: String,
    /// The link's rate while the move is timed
    #[arg(long, default_value = "100mbit")]
    link: String,
    /// Print the link's traffic by class five times a second
    #[arg(long, conflicts_with = "trouble")]
    timeline: bool,
    /// Measure another build of `flockshift`
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Keep in step with other benchmarks that name this folder, so that none sets up or checks
    /// while another is timed, and their moves begin one at a time
    #[arg(long, value_name = "DIR")]
    together: Option<PathBuf>,
}

#[derive(Debug, clap::Subcommand)]
enum Other {
    Estate(super::estate::Options),
    Guests(super::estate::Guests),
}

impl Bench {
    pub async fn run(self, json: bool) -> anyhow::Result<()> {
        match &self.other {
            Some(Other::Estate(estate)) => super::until_interrupted(estate.measure(json)).await,
            Some(Other::Guests(guests)) => guests.run().await,
            None => super::until_interrupted(self.measure(json)).await,
        }
    }

    async fn measure(self, json: bool) -> anyhow::Result<()> {
        let (staged, complete) = (self.meeting("staged")?, self.meeting("complete")?);
        let began = Instant::now();
        let rate = self.link.parse().map_err(anyhow::Error::msg)?;
        let (nodes, hosts) = (self.nodes.to_string(), self.hosts.to_string());
        let options =
            ["--nodes", &nodes, "--hosts", &hosts, "--rtt", &self.rtt, "--link", STAGING_RATE];
        let lab =
            Lab::up(self.binary.clone().map_or_else(std::env::current_exe, Ok)?, &options).await?;
        lab.json(&["job", "limits", "east", "--moves", &self.at_once.to_string()]).await?;
        let stage = Stage::set(&lab, self.world.world(), self.case, self.flocks, self.vms).await?;
        let trial = Trial::new(stage);
        lab.set_rate(&self.link).await?;
        eprintln!("set up in {:.0?}", began.elapsed());

        staged.wait()?;
        let turn = self.file("turn")?;
        block_in_place(|| turn.iter().try_for_each(File::lock))?;
        let local_boot_s = block_in_place(|| trial.time_locally(&lab))?.as_secs_f64();
        let shape = Shape { rate, ..lab.plan().shape };
        let (figures, booted) = tokio::select! {
            timed = trial.time(&lab, shape, self.trouble, || drop(turn)) => timed?,
            Err(error) = gauges::print_timeline(&lab), if self.timeline => return Err(error),
        };
        complete.wait()?;
        let figures = trial.finish(&lab, Figures { local_boot_s, ..figures }, booted).await?;
        println!("{}", if json { json!(figures).to_string() } else { figures.to_string() });
        Ok(())
    }

    fn file(&self, name: &str) -> io::Result<Option<File>> {
        self.together.as_ref().map(|dir| File::create(dir.join(name))).transpose()
    }

    fn meeting(&self, name: &str) -> io::Result<Meeting> {
        let file = self.file(name)?;
        file.iter().try_for_each(File::lock_shared)?;
        Ok(Meeting(file))
    }
}

/// A barrier between processes. Each holds a shared lock until it arrives or dies.
struct Meeting(Option<File>);

impl Meeting {
    fn wait(self) -> io::Result<()> {
        self.0.iter().try_for_each(File::unlock)?;
        block_in_place(|| self.0.iter().try_for_each(File::lock))
    }
}
