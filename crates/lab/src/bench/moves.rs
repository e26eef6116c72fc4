//! Setting up each kind of move, and measuring it.

use std::time::Instant;

use anyhow::Context;
use futures::future::try_join_all;
use serde::Serialize;

use crate::harness::{Lab, nbd_uris};
use crate::synthetic::World;
use crate::workload::{Flock, Known};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// West holds nothing
    BaseMissing,
    /// West holds the base images
    BaseHeld,
    /// West holds last night's copy, and the guests have written since
    Repeat,
    /// West holds nothing, and the flock has no boot of its own on record
    NeverBooted,
}

#[derive(Debug, Clone, Serialize)]
pub struct Figures {
    /// From the request to the last boot read, for each flock.
    pub time_to_running_s: Vec<f64>,
    /// The same boots from plain local files.
    pub local_boot_s: f64,
    /// Every byte in both directions, from the requests until the copies were complete.
    pub link_bytes: u64,
    pub minimum_bytes: u64,
    pub time_to_complete_s: f64,
    pub data_bytes: u64,
}

/// Flocks that are running at east, and what west holds.
pub struct Stage {
    pub flocks: Vec<Flock>,
    at_west: Known,
}

impl Stage {
    pub async fn set(
        lab: &Lab,
        world: World,
        case: Case,
        flocks: u64,
        vms: u64,
    ) -> anyhow::Result<Self> {
        let mut at_west = Known::default();
        if case == Case::BaseHeld {
            let bases = world.base_flock();
            bases.import(lab, "west", &[]).await?;
            at_west.add(&bases);
        }
        if case == Case::NeverBooted {
            // Some other customer has booted these bases at east before.
            let other = world.flock(flocks, vms, 1);
            other.import(lab, "east", &[]).await?;
            boot(lab, &other).await?;
            lab.json(&["stop", &other.at("east")]).await?;
        }
        let mut staged = Vec::new();
        for number in 0..flocks {
            let mut flock = world.flock(number, vms, 1);
            flock.import(lab, "east", &[]).await?;
            if case == Case::Repeat {
                lab.json(&["copy", &flock.at("east"), "west"]).await?;
                at_west.add(&flock);
                let tonight = world.flock(number, vms, 2);
                tonight.write_changes(&flock, &boot(lab, &flock).await?).await?;
                flock = tonight;
            } else if case != Case::NeverBooted {
                boot(lab, &flock).await?;
            }
            staged.push(flock);
        }
        Ok(Self { flocks: staged, at_west })
    }

    /// Moves all the flocks at once, and boots each at west a little differently than at east.
    pub async fn measure(&mut self, lab: &Lab) -> anyhow::Result<Figures> {
        let boots: Vec<_> = self.flocks.iter().map(|flock| flock.boot(1)).collect();
        let bytes_before = lab.link_bytes().await?;
        let requested = Instant::now();
        let moves = self.flocks.iter().zip(&boots).map(async |(flock, boot)| {
            let moved = lab.json(&["move", &flock.at("east"), "west", "--disks-only"]).await?;
            let uris = nbd_uris(&moved)?;
            let running = boot.replay(&uris).await?.ended - requested;
            lab.json(&["job", "wait", moved["job"].as_str().context("no job")?]).await?;
            anyhow::Ok((running.as_secs_f64(), uris))
        });
        let (time_to_running_s, uris): (_, Vec<_>) = try_join_all(moves).await?.into_iter().unzip();
        let time_to_complete_s = requested.elapsed().as_secs_f64();
        let link_bytes = lab.link_bytes().await? - bytes_before;

        // With the link cut, the check also shows that west no longer needs east.
        lab.cut().await?;
        for (flock, uris) in self.flocks.iter().zip(&uris) {
            flock.check(uris).await?;
        }
        lab.heal().await?;
        Ok(Figures {
            time_to_running_s,
            local_boot_s: boots[0].replay_locally(lab.dir())?.as_secs_f64(),
            link_bytes,
            minimum_bytes: self.at_west.minimum_bytes(&self.flocks)?,
            time_to_complete_s,
            data_bytes: self.flocks.iter().map(Flock::data_bytes).sum(),
        })
    }
}

/// Launches a flock at east and plays its usual boot.
async fn boot(lab: &Lab, flock: &Flock) -> anyhow::Result<Vec<String>> {
    let uris = nbd_uris(&lab.json(&["launch", &flock.at("east"), "--disks-only"]).await?)?;
    flock.boot(0).replay(&uris).await?;
    Ok(uris)
}

impl Figures {
    pub fn worst_time_to_running_s(&self) -> f64 {
        self.time_to_running_s.iter().copied().fold(0.0, f64::max)
    }
}
