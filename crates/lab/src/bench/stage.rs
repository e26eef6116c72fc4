//! What each kind of move starts from. Nothing here is timed.

use futures::{StreamExt, TryStreamExt, stream};
use rand::RngExt;

use crate::harness::{Lab, nbd_uris};
use crate::synthetic::{World, rng, uneven};
use crate::workload::{Flock, Known};

const FLOCKS_AT_ONCE: usize = 6;
const CUSTOMERS: u64 = 8;
/// One flock in this many is new to the destination on a night.
const NEW_ONE_IN: u64 = 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Case {
    /// West holds nothing
    BaseMissing,
    /// West holds the base images, and east only their clones
    BaseHeld,
    /// Both sites hold the base images
    BaseShared,
    /// West holds last night's copy, and the guests have written since
    Repeat,
    /// West holds nothing, and the flock has no boot of its own on record
    NeverBooted,
    /// Clones of one flock boot at west as its copy begins, beside a move of unrelated data
    Storm,
    /// Flocks of one to three times `--vms`, of uneven customers; nine in ten are repeat moves,
    /// and guests write until they are stopped
    Night,
}

/// Flocks at east, and what west holds.
pub struct Stage {
    pub moving: Vec<Flock>,
    /// For each of those whose guests go on writing, where its disks are served.
    pub writing: Vec<Option<Vec<String>>>,
    /// A flock to copy, and how many clones of it to launch at west.
    pub storm: Option<(Flock, u64)>,
    pub at_west: Known,
}

/// One flock to be moved.
struct Part {
    world: World,
    number: u64,
    vms: u64,
    case: Case,
}

struct Prepared {
    /// As it now is.
    flock: Flock,
    /// The copy of it that west holds.
    copied: Option<Flock>,
    uris: Vec<String>,
}

impl Stage {
    pub async fn set(
        lab: &Lab,
        world: World,
        case: Case,
        flocks: u64,
        vms: u64,
    ) -> anyhow::Result<Self> {
        let mut stage = Self {
            moving: Vec::new(),
            writing: Vec::new(),
            storm: None,
            at_west: Known::default(),
        };
        let mut parts = Vec::from_iter((0..flocks).map(|number| Part { world, number, vms, case }));
        match case {
            Case::BaseMissing | Case::Repeat => {}
            Case::BaseHeld | Case::BaseShared => {
                let bases = world.base_flock();
                bases.import(lab, "west", &[]).await?;
                if case == Case::BaseShared {
                    bases.import(lab, "east", &[]).await?;
                }
                stage.at_west.add(&bases);
            }
            Case::NeverBooted => {
                // Some other customer has booted these bases at east before.
                boot_once(lab, &world.flock(flocks, vms, 1)).await?;
            }
            Case::Storm => {
                let original = World { seed: !world.seed, bases: 1, ..world }.flock(1, vms, 1);
                boot_once(lab, &original).await?;
                stage.storm = Some((original, flocks));
                parts.truncate(1);
            }
            Case::Night => parts.iter_mut().for_each(Part::draw),
        }
        let prepared = stream::iter(&parts).map(|part| part.prepare(lab));
        let prepared: Vec<_> = prepared.buffered(FLOCKS_AT_ONCE).try_collect().await?;
        for Prepared { flock, copied, uris } in prepared {
            stage.writing.push(Some(uris).filter(|_| case == Case::Night));
            copied.iter().for_each(|copied| stage.at_west.add(copied));
            stage.moving.push(flock);
        }
        Ok(stage)
    }
}

impl Part {
    /// Each customer has bases and packages of its own.
    fn draw(&mut self) {
        let mut rng = rng(&[self.world.seed, self.number]);
        self.world.seed ^= uneven(&mut rng, CUSTOMERS) << 32;
        self.vms = rng.random_range(self.vms..=3 * self.vms);
        if self.number % NEW_ONE_IN != NEW_ONE_IN - 1 {
            self.case = Case::Repeat;
        }
    }

    async fn prepare(&self, lab: &Lab) -> anyhow::Result<Prepared> {
        let flock = self.world.flock(self.number, self.vms, 1);
        flock.import(lab, "east", &[]).await?;
        match self.case {
            Case::NeverBooted => Ok(Prepared { flock, copied: None, uris: Vec::new() }),
            Case::Repeat => {
                lab.json(&["copy", &flock.at("east"), "west"]).await?;
                let tonight = self.world.flock(self.number, self.vms, 2);
                let uris = boot(lab, &flock).await?;
                tonight.write_changes(&flock, &uris).await?;
                Ok(Prepared { flock: tonight, copied: Some(flock), uris })
            }
            _ => boot(lab, &flock).await.map(|uris| Prepared { flock, copied: None, uris }),
        }
    }
}

/// Launches a flock at east and plays its usual boot.
async fn boot(lab: &Lab, flock: &Flock) -> anyhow::Result<Vec<String>> {
    let uris = nbd_uris(&lab.json(&["launch", &flock.at("east"), "--disks-only"]).await?)?;
    flock.boot(0).replay(&uris).await?;
    Ok(uris)
}

async fn boot_once(lab: &Lab, flock: &Flock) -> anyhow::Result<()> {
    flock.import(lab, "east", &[]).await?;
    boot(lab, flock).await?;
    lab.json(&["stop", &flock.at("east")]).await.map(drop)
}
