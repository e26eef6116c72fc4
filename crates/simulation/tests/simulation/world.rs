//! Steps the simulation, carries out the faults that its client asks for, and keeps its trace.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::path::Path;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use flock::Flocks;
use format::Name;
use site::Site;
use turmoil::Sim;
use xxhash_rust::xxh3::Xxh3;

use crate::datacenter::Datacenter;
use crate::node::Plan;
use crate::scenarios::persist;
use crate::system;

const TICK: Duration = Duration::from_millis(4);
const LINK_DELAY: Duration = Duration::from_millis(40);
/// Every scenario ends well within this, unless something is stuck.
const TIME_MAX: Duration = Duration::from_secs(900);

pub type Counts = BTreeMap<&'static str, u64>;

#[derive(Debug)]
pub enum Event {
    Crash(Name),
    /// A crash that takes a host's guests and run folder with it.
    Unplug(Name),
    Start(Name),
    /// These three act on the data folder of a node that has crashed.
    Wipe(Name),
    BackUp(Name),
    RollBack(Name),
    /// Delays all traffic between the two groups, as TCP does across a partition.
    Part(Vec<Name>, Vec<Name>),
    Rejoin(Vec<Name>, Vec<Name>),
}

/// One site, as its client sees it.
pub struct Side {
    pub plan: Plan,
    pub site: Site,
    pub flocks: Flocks,
}

#[derive(Default)]
pub struct Stage {
    events: RefCell<Vec<Event>>,
    tally: RefCell<Counts>,
    trace: RefCell<Xxh3>,
}

impl Stage {
    /// It happens before the next step.
    pub fn cause(&self, event: Event) {
        tracing::info!(?event);
        self.events.borrow_mut().push(event);
    }

    /// Adds to the trace, and to the counts that show which races a run has met.
    pub fn note(&self, what: &'static str, detail: impl Hash + std::fmt::Debug) {
        tracing::debug!(what, ?detail);
        *self.tally.borrow_mut().entry(what).or_default() += 1;
        (what, detail, system::elapsed()).hash(&mut *self.trace.borrow_mut());
    }
}

/// Runs `client` against these sites. Returns the counts, and a hash of every note and of when each
/// packet was between which two ports.
pub fn run(
    seed: u64,
    sites: &[&'static str],
    root: &Path,
    client: impl AsyncFnOnce(&Stage, &[Side]) -> Result<()> + 'static,
) -> Result<Counts> {
    let mut sim = builder(seed, TICK).build();
    let plans = Vec::from_iter(sites.iter().map(|site| Plan::new(site, root)));
    let nodes = add_machines(&mut sim, plans.iter().map(|plan| &plan.datacenter));
    let stage = Rc::new(Stage::default());
    let shared = stage.clone();
    sim.client("client", async move {
        let play = async { client(&shared, &found(&shared, plans).await?).await };
        Ok(Box::pin(play).await.map_err(|error| format!("{error:#}"))?)
    });
    drive(sim, &stage, root, &nodes)
}

/// Founds the sites, and pairs each with every other.
async fn found(stage: &Stage, plans: Vec<Plan>) -> Result<Vec<Side>> {
    let sites = Vec::from_iter(plans.iter().map(|plan| &plan.datacenter));
    futures::future::try_join_all(sites.iter().map(|site| site.found(stage))).await?;
    for (number, site) in sites.iter().enumerate() {
        for earlier in &sites[..number] {
            persist("pairing", async || Ok(earlier.pair(site).await?)).await?;
        }
    }
    let side = |plan: Plan| plan.client().map(|(site, flocks)| Side { plan, site, flocks });
    plans.into_iter().map(side).collect()
}

/// Puts the sites' machines on the network, and returns their names.
pub fn add_machines<'a>(
    sim: &mut Sim,
    sites: impl IntoIterator<Item = &'a Datacenter>,
) -> Vec<Name> {
    let mut names: Vec<Name> = Vec::new();
    for site in sites {
        for machine in site.machines.iter().cloned() {
            let name = machine.name.clone();
            sim.host(name.to_string(), move || {
                let machine = machine.clone();
                async move { Ok(machine.boot().await.map_err(|error| format!("{error:#}"))?) }
            });
            names
                .iter()
                .for_each(|far| sim.set_link_latency(name.as_str(), far.as_str(), LINK_DELAY));
        }
        names.extend(site.machine_names());
    }
    names
}

pub fn builder(seed: u64, tick: Duration) -> turmoil::Builder {
    let mut builder = turmoil::Builder::new();
    builder.rng_seed(seed).tick_duration(tick).simulation_duration(TIME_MAX).enable_tokio_io();
    builder.enable_random_order().tcp_capacity(1 << 16).max_message_latency(3 * TICK);
    builder
}

/// Steps the simulation until its client has ended.
pub fn drive(mut sim: Sim, stage: &Stage, root: &Path, nodes: &[Name]) -> Result<Counts> {
    let counts = step_to_end(&mut sim, stage, root);
    // A request that is dropped sends a reply, and outside a crash there is no network to take it.
    nodes.iter().for_each(|node| sim.crash(node.as_str()));
    counts
}

fn step_to_end(sim: &mut Sim, stage: &Stage, root: &Path) -> Result<Counts> {
    while !sim.step().map_err(|error| anyhow!("at {:?}: {error}", system::elapsed()))? {
        system::set_elapsed(sim.elapsed());
        for event in stage.events.take() {
            apply(sim, root, event)?;
        }
        let trace = &mut *stage.trace.borrow_mut();
        sim.links(|links| {
            links.flatten().for_each(|sent| (sent.pair(), system::elapsed()).hash(trace))
        });
    }
    let mut tally = stage.tally.take();
    tally.insert("seconds", sim.elapsed().as_secs());
    tally.insert("trace", stage.trace.borrow().finish() >> 8);
    Ok(tally)
}

fn apply(sim: &mut Sim, root: &Path, event: Event) -> Result<()> {
    let (data, backup) =
        (|node: &Name| root.join(node.as_str()), |node: &Name| root.join(format!("{node}.old")));
    let pairs = |a: &[Name], b: &[Name], act: &dyn Fn(&str, &str)| {
        a.iter().for_each(|a| b.iter().filter(|b| a != *b).for_each(|b| act(a, b)));
    };
    match event {
        Event::Crash(node) => sim.crash(node.as_str()),
        Event::Unplug(host) => {
            sim.crash(host.as_str());
            crate::scenarios::HYPERVISOR.get().inspect(|hypervisor| hypervisor.unplug(&host));
            let _was_unplugged_already = std::fs::remove_dir_all(data(&host).with_extension("run"));
        }
        Event::Start(node) => sim.bounce(node.as_str()),
        Event::Wipe(node) => std::fs::remove_dir_all(data(&node))?,
        Event::BackUp(node) => copy(&data(&node), &backup(&node))?,
        Event::RollBack(node) => copy(&backup(&node), &data(&node))?,
        Event::Part(a, b) => pairs(&a, &b, &|a, b| sim.hold(a, b)),
        Event::Rejoin(a, b) => pairs(&a, &b, &|a, b| sim.release(a, b)),
    }
    Ok(())
}

/// Replaces the folder `to`. The files that only keep space free are left out.
fn copy(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        std::fs::remove_dir_all(to)?;
    }
    std::fs::create_dir(to)?;
    std::fs::set_permissions(to, from.metadata()?.permissions())?;
    for file in from.read_dir()? {
        let (file, name) = file.map(|file| (file.path(), file.file_name()))?;
        if file.is_dir() {
            copy(&file, &to.join(name))?;
        } else if name != "reserve" && name != "ballast" {
            std::fs::copy(file, to.join(name))?;
        }
    }
    Ok(())
}
