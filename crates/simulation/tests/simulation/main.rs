//! Whole sites on turmoil's network and clock, under seeded faults. Every role runs the code that
//! ships, on real files, and guests speak NBD to the hosts' sockets.
//!
//! `SEEDS=7..8 RUST_LOG=info cargo test -p flockshift-simulation journal -- --nocapture` replays a
//! seed. Each run has a process of its own, since libraries count in global variables.

mod datacenter;
mod disasters;
mod faults;
mod guest;
mod inheritance;
mod machine;
mod news;
mod node;
mod plans;
mod power;
mod rehearsals;
mod restarts;
mod scenarios;
mod system;
mod transfers;
mod waves;
mod world;

use std::collections::BTreeMap;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Result;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

use crate::world::{Counts, Side, Stage};

/// Set in the process that runs one seed.
const CHILD_SEED: &str = "SIMULATION_CHILD_SEED";
const OUTCOME: &str = "outcome: ";

type Tally = BTreeMap<String, u64>;

#[test]
fn replication() {
    let races = ["crashes", "partitions", "wipes", "collections"];
    simulate("replication", &["east"], scenarios::replication, &races);
}

#[test]
fn journal() {
    let races = ["crashes", "host crashes", "partitions", "wipes", "failed writes"];
    simulate("journal", &["east"], scenarios::journal, &races);
}

#[test]
fn hand_over() {
    let races = ["crashes", "moves", "early launches"];
    simulate("hand_over", &["east", "west"], scenarios::hand_over, &races);
}

#[test]
fn rival_commands() {
    let races = ["crashes", "cancels", "promotions", "done", "cancelled", "failed"];
    let world =
        |seed, root: &Path| world::run(seed, &["east", "west"], root, transfers::rival_commands);
    // In about half of the runs, every move is cancelled or overtaken.
    run_seeds("rival_commands", ("0..8", 3), world, &races);
}

#[test]
fn restores() {
    let races = ["crashes", "restored sources", "restored destinations", "unknown"];
    simulate("restores", &["east", "west"], transfers::restores, &races);
}

#[test]
fn whole_sites() {
    let races = ["crashes", "partitions", "plans"];
    simulate("whole_sites", &["east", "west"], plans::whole_sites, &races);
}

#[test]
fn three_sites() {
    let races = ["crashes", "partitions", "pairings", "failovers"];
    simulate("three_sites", &["east", "west", "north"], news::three_sites, &races);
}

#[test]
fn project_schedules() {
    let races = ["crashes", "partitions", "plans", "spared histories"];
    simulate("project_schedules", &["east", "west"], inheritance::project_schedules, &races);
}

#[test]
fn rehearsals() {
    let races = ["crashes", "host crashes", "checked clones", "clones begun again", "plans"];
    simulate("rehearsals", &["east", "west"], rehearsals::rehearsals, &races);
}

#[test]
fn waves() {
    let races = ["crashes", "flocks left out", "rivals of a wave's cut", "rivals of a wave's copy"];
    simulate("waves", &["east", "west"], waves::waves, &races);
}

#[test]
fn stops() {
    scenarios::HYPERVISOR.get_or_init(Default::default);
    let races = ["host crashes", "ignored requests", "mute spells", "failed stops", "power-offs"];
    simulate("stops", &["east"], scenarios::stops, &races);
}

#[test]
fn power() {
    scenarios::HYPERVISOR.get_or_init(Default::default);
    let races = ["host crashes", "reboots", "failed stops", "forced stops", "stops of one VM"];
    simulate("power", &["east"], power::power, &races);
}

#[test]
fn lost_hosts() {
    let races = ["crashes", "restarts", "restores"];
    simulate("lost_hosts", &["east", "west"], restarts::restarts, &races);
}

#[test]
fn disasters() {
    run_seeds("disasters", ("0..12", 1), disasters::run, &disasters::COMBINATIONS);
}

#[test]
fn comebacks() {
    run_seeds("comebacks", ("0..8", 1), disasters::comebacks, &disasters::COMEBACK_COMBINATIONS);
}

fn simulate(
    test: &str,
    sites: &'static [&str],
    scenario: impl AsyncFnOnce(&Stage, &[Side]) -> Result<()> + Send + 'static,
    races: &[&str],
) {
    run_seeds(test, ("0..2", 1), move |seed, root| world::run(seed, sites, root, scenario), races);
}

/// Runs each seed, and the first of them again to see that it leaves the same trace. Each of the
/// `races` must come up in `runs_min` of the usual `seeds`.
fn run_seeds(
    test: &str,
    (seeds, runs_min): (&str, usize),
    world: impl FnOnce(u64, &Path) -> Result<Counts> + Send + 'static,
    races: &[&str],
) {
    if let Ok(seed) = std::env::var(CHILD_SEED) {
        return run_here(seed.parse().unwrap(), world);
    }
    let chosen = std::env::var("SEEDS").ok();
    let (first, end) = chosen.as_deref().unwrap_or(seeds).split_once("..").expect("FIRST..END");
    let (first, end): (u64, u64) = (first.parse().unwrap(), end.parse().unwrap());
    let tallies: Vec<_> = (first..end).map(|seed| run_apart(test, seed)).collect();
    assert_eq!(run_apart(test, first), tallies[0], "seed {first} did not replay");
    assert!(tallies[1..].iter().all(|other| other["trace"] != tallies[0]["trace"]));
    for race in races.iter().filter(|_| chosen.is_none()) {
        let runs = tallies.iter().filter(|tally| tally.contains_key(*race)).count();
        assert!(runs >= runs_min, "only {runs} runs had any {race}");
    }
}

fn run_apart(test: &str, seed: u64) -> Tally {
    system::fix_addresses();
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args(["--exact", test, "--nocapture"]).env(CHILD_SEED, seed.to_string());
    let printed =
        String::from_utf8(child.stderr(Stdio::inherit()).output().unwrap().stdout).unwrap();
    let Some(outcome) = printed.lines().find_map(|line| Some(line.split_once(OUTCOME)?.1)) else {
        panic!(
            "{printed}\nreplay: SEEDS={seed}..{} RUST_LOG=info cargo test -p flockshift-simulation {test} -- --nocapture",
            seed + 1
        );
    };
    println!("{test}, seed {seed}: {outcome}");
    let count =
        |pair: &str| pair.split_once('=').map(|(what, n)| (what.into(), n.parse().unwrap()));
    outcome.split(", ").filter_map(count).collect()
}

fn run_here(seed: u64, world: impl FnOnce(u64, &Path) -> Result<Counts> + Send + 'static) {
    let time: fn(&mut Writer) -> std::fmt::Result = |out| write!(out, "{:8.3?}", system::elapsed());
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
    let log = tracing_subscriber::fmt().with_env_filter(filter).with_timer(time);
    log.with_ansi(false).with_writer(std::io::stderr).init();
    let dir = tempfile::tempdir().unwrap();
    let root = dir.path().to_owned();
    let thread = std::thread::Builder::new().stack_size(64 << 20).spawn(move || {
        system::take_over(seed);
        world(seed, &root)
    });
    let tally = thread.unwrap().join().unwrap().unwrap();
    let counts: Vec<_> = tally.iter().map(|(what, count)| format!("{what}={count}")).collect();
    println!("{OUTCOME}{}", counts.join(", "));
}
