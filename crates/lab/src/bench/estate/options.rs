//! How large the estate is, and what is done to it.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::value_parser;

use super::faults::Victim;
use super::guests::{Load, WRITE_BYTES};
use super::steps::Step;
use crate::emulator::Rate;

/// The whole estate that the targets are for.
pub const FLOCKS: f64 = 1000.0;
pub const WRITTEN_BYTES_PER_S: f64 = 1e9;
const LINK_BITS_PER_S: f64 = 10e9;

/// Put a whole site of uneven flocks through the targets, checking every disk
#[derive(Debug, clap::Args)]
pub struct Options {
    /// What to do, in order [default: all that the targets need]
    steps: Vec<Step>,
    /// The share of 1,000 flocks that write 1 GB/s and are protected over 10 Gbit/s
    #[arg(long, value_name = "SHARE", default_value = "1/40", value_parser = share)]
    size: f64,
    /// How many flocks there are [default: by --size]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    flocks: Option<u16>,
    /// Writes a second, of all guests together. The mean one has 16 KiB [default: by --size]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1_000_000))]
    writes: Option<u32>,
    /// The link's rate. With --sites, it only sets the limit in the report [default: by --size]
    #[arg(long, value_name = "RATE")]
    link: Option<Rate>,
    /// VMs in the mean flock. The largest has 6.4 times as many
    #[arg(long, default_value_t = 40, value_parser = value_parser!(u8).range(1..=40))]
    pub vms: u8,
    /// Cut each boot short after this many of its 1,800 recorded requests
    #[arg(long, value_name = "N")]
    boot_requests: Option<usize>,
    /// The size of each of the three images that the VMs are cloned from
    #[arg(long, value_name = "SIZE", default_value = "128MiB", value_parser = mebibytes)]
    base: u64,
    /// How much a guest writes before it overwrites its own data
    #[arg(long, value_name = "SIZE", default_value = "64MiB", value_parser = mebibytes)]
    working_set: u64,
    /// The schedules' period
    #[arg(long, value_name = "TIME", default_value = "20s", value_parser = humantime::parse_duration)]
    pub every: Duration,
    /// The period for the tenth of the flocks that have a high priority
    #[arg(long, value_name = "TIME", default_value = "5s", value_parser = humantime::parse_duration)]
    pub urgent_every: Duration,
    /// What the steps' descriptions call a minute
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
    pub minute: Duration,
    /// Use two empty running sites, east and west. The folder has their `config.toml`, and `nodes` with a line of NAME ROLE+ROLE METRICS-ADDRESS for each. Their machines run `bench guests`, and you make the faults when asked
    #[arg(long, value_name = "DIR", conflicts_with_all = ["kill", "nodes", "hosts"])]
    pub sites: Option<PathBuf>,
    /// With --sites: where each machine's `bench guests` listens
    #[arg(long, value_name = "PORT", default_value_t = 9399, requires = "sites")]
    pub guests_port: u16,
    /// What to kill at the destination, half way through each evacuation, failback and failover
    #[arg(long)]
    pub kill: Option<Victim>,
    /// Storage nodes in each site
    #[arg(long, default_value_t = 5)]
    pub nodes: u16,
    /// Host agents in each site [default: one for each 250 VMs, from 2 to 16]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    hosts: Option<u16>,
    /// Decides the data, and when guests write
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Measure another build of `flockshift`
    #[arg(long, value_name = "FILE")]
    pub binary: Option<PathBuf>,
}

fn share(text: &str) -> Result<f64, &'static str> {
    let (above, below) = text.split_once('/').unwrap_or((text, "1"));
    let share = above.parse::<f64>().ok().zip(below.parse::<f64>().ok()).map(|(a, b)| a / b);
    share.filter(|it| (0.001..=10.0).contains(it)).ok_or("write 1/1000 to 10, as in 1/4 or 0.25")
}

fn mebibytes(text: &str) -> Result<u64, &'static str> {
    let bytes = text.parse().ok().map(|bytesize::ByteSize(bytes)| bytes);
    let fits = |it: &u64| (1 << 20..=2 << 30).contains(it) && it.is_multiple_of(1 << 20);
    bytes.filter(fits).ok_or("write a whole number of MiB, from 1MiB to 2GiB")
}

impl Options {
    pub(super) fn steps(&self) -> anyhow::Result<Vec<Step>> {
        use Step::*;
        let needs_no_hands =
            |step: &Step| self.sites.is_none() || !matches!(step, Cut | Kill | Pause | Host);
        if self.steps.is_empty() {
            let steady = [Wait, Protect, Wait, Rehearse, Kill, Pause, Host];
            let planned = [Evacuate, Copied, Failback, Copied, Wait, History];
            let disasters = [Failover, Return, Copied, Cut, Failover, Return, Copied];
            let all =
                [&steady[..], &planned, &disasters, &[Outrun, Failover, Quiet, Check]].concat();
            return Ok(all.into_iter().filter(needs_no_hands).collect());
        }
        let has_rack = self.steps.iter().any(|step| matches!(step, Rack));
        ensure!(self.sites.is_some() || !has_rack, "rack needs --sites");
        Ok(self.steps.clone())
    }

    pub(super) fn flocks(&self) -> u64 {
        self.flocks.map_or((FLOCKS * self.size).round() as u64, u64::from)
    }

    pub(super) fn writes_per_s(&self) -> f64 {
        self.writes.map_or(WRITTEN_BYTES_PER_S * self.size / WRITE_BYTES as f64, f64::from)
    }

    pub(super) fn link_bits_per_s(&self) -> f64 {
        self.link.map_or(LINK_BITS_PER_S * self.size, |rate| rate.0)
    }

    pub(super) fn hosts(&self) -> u16 {
        self.hosts.unwrap_or((self.flocks() * u64::from(self.vms) / 250).clamp(2, 16) as u16)
    }

    pub(super) fn load(&self) -> Load {
        let &Self { seed, base: base_bytes, boot_requests, working_set, .. } = self;
        Load { seed, base_bytes, slots: working_set / WRITE_BYTES, boot_requests }
    }
}
