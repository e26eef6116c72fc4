//! The `bench` command.

use serde_json::json;

use super::moves::{Case, Stage};
use crate::harness::Lab;
use crate::synth::WorldOptions;

/// Time a seeded workload on a fresh local cluster, checking every byte
#[derive(Debug, clap::Args)]
pub struct Bench {
    #[arg(long, default_value = "base-missing")]
    case: Case,
    /// How many flocks move at once
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    flocks: u64,
    /// VMs in each flock
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    vms: u64,
    #[command(flatten)]
    world: WorldOptions,
    #[arg(long, default_value = "80ms")]
    rtt: String,
    /// The link's rate while the move is timed
    #[arg(long, default_value = "100mbit")]
    link: String,
}

impl Bench {
    pub async fn run(self, json: bool) -> anyhow::Result<()> {
        let world = self.world.world();
        let options = ["--rtt", &self.rtt, "--link", &self.link];
        let lab = Lab::up(std::env::current_exe()?, &options).await?;
        let mut stage = Stage::set(&lab, world, self.case, self.flocks, self.vms).await?;
        let figures = stage.measure(&lab).await?;
        if json {
            println!("{}", json!(figures));
            return Ok(());
        }
        let (running, local) = (figures.worst_time_to_running_s(), figures.local_boot_s);
        let (bytes, minimum) = (figures.link_bytes as f64, figures.minimum_bytes as f64);
        println!("time to running   {running:.2} s (a local boot takes {local:.2} s)");
        println!(
            "link bytes        {:.1} MB, {:.3} times the minimum",
            bytes / 1e6,
            bytes / minimum
        );
        println!("time to complete  {:.2} s", figures.time_to_complete_s);
        Ok(())
    }
}
