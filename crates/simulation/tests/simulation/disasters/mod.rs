//! Four small sites of whole nodes, whose operator pairs, moves, loses, restores and fails over at random.
//!
//! Two promises are checked. No two sites confirm writes of one flock, unless the operator has said
//! something false about one of those two. And every confirmed write is in the end in some state or
//! snapshot of its flock, unless a site that had it was lost or restored, or deleted the flock.
//!
//! A run prints its steps. `STEPS='pair east west; import east a; …'` takes those in place of random ones.

mod audit;
mod chooser;
mod guests;
mod ledger;
mod operator;
mod sight;

use std::cell::RefCell;
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use catalog::Role;

use self::chooser::Chooser;
use self::ledger::{FlockName, Ledger, SiteName};
use self::operator::Operator;
use crate::datacenter::Datacenter;
use crate::world::{self, Counts, Stage};

const SITES: [SiteName; 4] = ["east", "west", "north", "south"];
const FLOCKS: [FlockName; 2] = ["a", "b"];
const ROLES: [Role; 4] = [Role::Storage, Role::Catalog, Role::Link, Role::Host];
const TICK: Duration = Duration::from_millis(10);
const TIME_MAX: Duration = Duration::from_secs(3600);

/// What the seeds of a plain test run must meet between them.
pub const COMBINATIONS: [&str; 12] = [
    "moves",
    "evacuations",
    "unpairings",
    "sites given up",
    "restores",
    "restores without lost nodes",
    "flocks failed over",
    "failovers with a third site down",
    "failovers at a restored site",
    "failovers among three sites after a restore",
    "returns behind a cut",
    "false words",
];

pub const COMEBACK_COMBINATIONS: [&str; 5] = [
    "returns behind a cut",
    "clocks that stood still",
    "hosts back before their link node",
    "promotions at a former home",
    "restores at two sites",
];

pub fn run(seed: u64, root: &Path) -> Result<Counts> {
    run_with(Chooser::new(seed, chooser::DEEDS), &ROLES, seed, root)
}

/// The same, with deeds that aim at a site's return.
pub fn comebacks(seed: u64, root: &Path) -> Result<Counts> {
    let no_link = [Role::Storage, Role::Catalog, Role::Host];
    run_with(Chooser::new(seed, chooser::COMEBACKS), &no_link, seed, root)
}

/// A large site's second and third machines have the `later_roles`.
fn run_with(chooser: Chooser, later_roles: &[Role], seed: u64, root: &Path) -> Result<Counts> {
    // As in a release, where no task's panic goes unnoticed.
    std::panic::set_hook(Box::new(|panic| {
        println!("failure: {panic}");
        std::process::exit(1);
    }));
    let mut sim = world::builder(seed, TICK).simulation_duration(TIME_MAX).build();
    let machines = [("1", &ROLES[..]), ("2", later_roles), ("3", later_roles)];
    let sites = SITES.map(|site| Datacenter::new(site, &machines[..chooser.size_of(site)], root));
    let machines = world::add_machines(&mut sim, &sites);
    let stage = Rc::new(Stage::default());
    let shared = stage.clone();
    sim.client("operator", async move {
        Ok(Box::pin(play(&shared, &sites, chooser)).await.map_err(|error| format!("{error:#}"))?)
    });
    world::drive(sim, &stage, root, &machines).inspect_err(|error| println!("failure: {error}"))
}

async fn play(stage: &Stage, sites: &[Datacenter], mut chooser: Chooser) -> Result<()> {
    futures::future::try_join_all(sites.iter().map(|site| site.found(stage))).await?;
    let ledger = &RefCell::new(Ledger::new());
    let mut operator = Operator::new(stage, sites, ledger);
    let steps = async {
        if let Ok(steps) = std::env::var("STEPS") {
            for step in steps.split(';') {
                operator.take(step.trim()).await?;
            }
        } else {
            while let Some(step) = chooser.next(&operator) {
                operator.take(&step).await?;
            }
        }
        operator.mend_all().await
    };
    tokio::select! {
        done = Box::pin(steps) => done?,
        Err(broken) = guests::run(stage, sites, ledger) => return Err(broken),
    }
    audit::find_writes(&operator).await
}
