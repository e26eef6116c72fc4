//! The real catalog and its clients on a simulated network, clock and disk, under seeded faults.
//!
//! `SEEDS=100..200` chooses the seeds. Tokio's scheduler follows the seed only when built with
//! `--cfg tokio_unstable`, so a replay should use that.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use format::Name;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use redb::StorageBackend;
use redb::backends::InMemoryBackend;
use rpc::{Authority, Endpoint, Peer, Router};
use tokio_util::sync::CancellationToken;
use turmoil::Sim;

use super::firewall::{Firewall, Rules};
use super::history::{self, History};
use crate::server::fates::Fates;
use crate::server::metrics::METRICS;
use crate::server::{Options, Storage, disk, folder, run};
use crate::{Catalog, Dump, Node, Priority, Role};

const ROUNDS: usize = 6;
const CLIENTS: usize = 3;
/// How long after the faults end the catalog may take to be whole again.
const RECOVERY_TIME_MAX: Duration = Duration::from_secs(40);

/// A disk that outlives its node. A crash loses the updates that are still queued.
#[derive(Clone, Debug, Default)]
struct Drive(Arc<InMemoryBackend>);

type Backend<T> = Result<T, redb::BackendError>;

impl StorageBackend for Drive {
    fn len(&self) -> Backend<u64> {
        self.0.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Backend<()> {
        self.0.read(offset, out)
    }

    fn set_len(&self, len: u64) -> Backend<()> {
        self.0.set_len(len)
    }

    fn sync_data(&self) -> Backend<()> {
        Ok(())
    }

    fn write(&self, offset: u64, data: &[u8]) -> Backend<()> {
        self.0.write(offset, data)
    }
}

impl Drive {
    fn copy(&self) -> Self {
        let (copy, mut bytes) = (Self::default(), vec![0; self.len().unwrap() as usize]);
        self.read(0, &mut bytes).unwrap();
        copy.set_len(bytes.len() as u64).unwrap();
        copy.write(0, &bytes).unwrap();
        copy
    }

    fn last_index(&self) -> u64 {
        let (_, contents) = disk::open(self.copy()).unwrap();
        let last = contents.log.last().map(|entry| entry.log_id).max(contents.image.head.applied);
        last.map_or(0, |log_id| log_id.index)
    }
}

#[derive(Default)]
struct Machine {
    drive: Drive,
    backups: Vec<Drive>,
    seeds: Vec<Peer>,
    /// Applies from its next start.
    slow_sync: Option<Duration>,
}

fn host(node: usize) -> String {
    format!("n{node}")
}

fn peer(node: usize) -> Peer {
    Peer { name: Name::new(host(node)).unwrap(), address: format!("n{node}:1") }
}

fn endpoint(authority: &Authority, name: &str, rules: Option<&Rules>) -> Endpoint {
    let identity = authority.identity(&Name::new(name).unwrap(), &[]).unwrap();
    let network: Arc<dyn rpc::Network> = match rules {
        Some(rules) => Arc::new(Firewall { host: name.into(), rules: rules.clone() }),
        None => Arc::new(rpc::sim::Simulated),
    };
    Endpoint::on(network, identity).unwrap()
}

async fn run_node(
    node: usize,
    endpoint: Endpoint,
    machine: Rc<RefCell<Machine>>,
    mut options: Options,
) -> turmoil::Result {
    options.simulated_sync = machine.borrow().slow_sync.or(options.simulated_sync);
    let (router, stop) = (Router::new(), CancellationToken::new());
    endpoint.listen("0.0.0.0:1", router.clone()).await?;
    let (database, contents) = disk::open(machine.borrow().drive.clone())?;
    let (storage, seeds) =
        (Storage { database, contents, reserve: None, dir: None }, machine.borrow().seeds.clone());
    let server =
        run(options, storage, peer(node), seeds.clone(), endpoint.clone(), &router, stop.clone())
            .await?;
    let catalog = Catalog::connect(endpoint, seeds).seeded(node as u64);
    catalog.heartbeat(peer(node).name, stop);
    let mut voters = catalog.voters();
    tokio::task::spawn_local(async move {
        while voters.changed().await.is_ok() {
            machine.borrow_mut().seeds = voters.borrow().clone();
        }
    });
    Ok(server.stopped().await?)
}

struct World {
    sim: Sim<'static>,
    rng: StdRng,
    authority: Rc<Authority>,
    machines: Vec<Rc<RefCell<Machine>>>,
    hosts: Vec<String>,
    clients: Vec<Catalog>,
    history: Rc<RefCell<History>>,
}

impl World {
    fn new(seed: u64) -> Self {
        Self::behind(None, seed, false)
    }

    /// A crowded leader has room for two requests, and each client has a caller of every priority more.
    fn behind(rules: Option<&Rules>, seed: u64, is_crowded: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let nodes = [3, 5, 6, 4][seed as usize % 4];
        let mut builder = turmoil::Builder::new();
        builder.rng_seed(seed).simulation_duration(Duration::from_secs(3600)).tcp_capacity(4096);
        builder.max_message_latency(Duration::from_millis(rng.random_range(2..30)));
        let mut sim = builder.tick_duration(Duration::from_millis(2)).build();
        let authority = Rc::new(Authority::generate(&Name::new("site").unwrap()).unwrap());

        let mut records = Dump::new();
        (0..nodes)
            .for_each(|node| records.put(&host(node), &Node::new(peer(node), [Role::Catalog])));
        let machines: Vec<Rc<RefCell<Machine>>> = (0..nodes).map(|_| Rc::default()).collect();
        let (database, _) = disk::open(machines[0].borrow().drive.clone()).unwrap();
        disk::write(&database, folder::first_updates(peer(0), &records, 1, Fates::default()))
            .unwrap();
        drop(database);

        for (node, machine) in machines.iter().cloned().enumerate() {
            machine.borrow_mut().seeds = vec![peer(0)];
            // Raft draws timeouts from the thread's generator, so each node gets a range of one.
            let election = 500 + 45 * ((node as u64 + seed) % nodes as u64);
            let options = Options {
                election_ms: election..election + 1,
                replace_after: Duration::from_secs(2),
                checkpoint_entries: rng.random_range(20..200),
                under_way_max: if is_crowded { 2 } else { Options::default().under_way_max },
                simulated_sync: Some(Duration::from_millis(rng.random_range(1..20))),
                ..Options::default()
            };
            let (authority, rules) = (authority.clone(), rules.cloned());
            sim.host(host(node), move || {
                let endpoint = endpoint(&authority, &host(node), rules.as_ref());
                run_node(node, endpoint, machine.clone(), options.clone())
            });
        }

        let history = Rc::<RefCell<History>>::default();
        let mut hosts: Vec<String> = (0..nodes).map(host).collect();
        let mut clients = Vec::new();
        for client in 0..CLIENTS {
            let name = format!("c{client}");
            let catalog = Catalog::connect(endpoint(&authority, &name, rules), vec![peer(0)])
                .seeded(rng.random());
            let (history, rng) = (history.clone(), StdRng::from_rng(&mut rng));
            hosts.push(name.clone());
            clients.push(catalog.clone());
            sim.client(name.clone(), async move {
                catalog.heartbeat(Name::new(name)?, CancellationToken::new());
                tokio::task::spawn_local(history::work(catalog.clone(), history.clone(), rng));
                let errands = StdRng::seed_from_u64(seed ^ client as u64);
                tokio::task::spawn_local(history::run_errands(
                    catalog.clone(),
                    history.clone(),
                    errands,
                ));
                let crowd = [Priority::Guest, Priority::Ordinary, Priority::Background];
                for (at, priority) in crowd.into_iter().enumerate().filter(|_| is_crowded) {
                    let (catalog, key) =
                        (catalog.with_priority(priority), format!("{client}-{at}"));
                    tokio::task::spawn_local(history::overwrite(catalog, history.clone(), key));
                }
                if client == 0 {
                    history::follow(catalog, history).await;
                }
                std::future::pending().await
            });
        }
        Self { sim, rng, authority, machines, hosts, clients, history }
    }

    fn pass(&mut self, time: Duration) {
        let until = self.sim.elapsed() + time;
        while self.sim.elapsed() < until {
            self.sim.step().unwrap();
        }
        assert_eq!(self.history.borrow().violations, [""; 0]);
    }

    /// Any number of crashes and network faults, but one lost disk.
    fn misbehave(&mut self) {
        let (nodes, mut lost) = (self.machines.len(), false);
        for _ in 0..self.rng.random_range(2..9) {
            let (node, fault) = (self.rng.random_range(0..nodes), self.rng.random_range(0..12));
            let other = self.hosts
                [(node + self.rng.random_range(1..self.hosts.len())) % self.hosts.len()]
            .clone();
            let others =
                || self.hosts.iter().map(String::as_str).filter(|other| *other != host(node));
            tracing::info!(node, fault, other, time = ?self.sim.elapsed(), "fault");
            match fault {
                0 => self.sim.crash(host(node)),
                1 | 2 => self.sim.bounce(host(node)),
                3 => (0..nodes).for_each(|node| self.sim.bounce(host(node))),
                4 => others().for_each(|other| self.sim.partition(host(node), other)),
                5 => others().for_each(|other| self.sim.hold(host(node), other)),
                6 => self.sim.partition(host(node), other),
                7 => self.sim.hold(host(node), other),
                8 => self.heal_network(),
                _ if lost => {}
                _ => {
                    lost = true;
                    self.sim.crash(host(node));
                    let mut machine = self.machines[node].borrow_mut();
                    let backup =
                        machine.backups.get(self.rng.random_range(0..=machine.backups.len()));
                    machine.drive = backup.map_or_else(Drive::default, Drive::copy);
                    drop(machine);
                    self.sim.bounce(host(node));
                }
            }
            let pause_max = [20, 300, 3000][self.rng.random_range(0..3)];
            let pause = Duration::from_millis(self.rng.random_range(0..pause_max));
            self.pass(pause);
        }
    }

    fn heal_network(&mut self) {
        for (index, a) in self.hosts.iter().enumerate() {
            for b in &self.hosts[..index] {
                self.sim.release(a.as_str(), b.as_str());
                self.sim.repair(a.as_str(), b.as_str());
            }
        }
    }

    /// Ends all faults, and waits until clients make progress and a full set of voters has caught up.
    fn settle(&mut self) {
        tracing::info!(time = ?self.sim.elapsed(), "settling");
        self.heal_network();
        for node in 0..self.machines.len() {
            if !self.sim.is_host_running(host(node)) {
                self.sim.bounce(host(node));
            }
        }
        let deadline = self.sim.elapsed() + RECOVERY_TIME_MAX;
        let (writes, tick) =
            (self.history.borrow().writes.len() + 5, self.history.borrow().last_tick + 5);
        loop {
            self.pass(Duration::from_millis(500));
            let voters = if self.machines.len() < 5 { 3 } else { 5 };
            let machines = || self.machines.iter().map(|machine| machine.borrow());
            let indexes: Vec<u64> = machines().map(|machine| machine.drive.last_index()).collect();
            let history = self.history.borrow();
            if history.mirrored > writes
                && history.last_tick > tick
                && machines().all(|machine| machine.seeds.len() == voters)
                && indexes.iter().filter(|&&index| index > tick).count() >= voters
            {
                return;
            }
            assert!(
                self.sim.elapsed() < deadline,
                "stuck since tick {tick} with logs at {indexes:?}"
            );
        }
    }

    fn back_up(&mut self) {
        for machine in &self.machines {
            let machine = &mut *machine.borrow_mut();
            machine.backups.push(machine.drive.copy());
        }
    }
}

struct ReplayOnPanic(u64);

impl Drop for ReplayOnPanic {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "replay: SEEDS={}..{} RUST_LOG=catalog=info RUSTFLAGS='--cfg tokio_unstable' \
                 cargo test -p flockshift-catalog --lib simulation -- --nocapture",
                self.0,
                self.0 + 1
            );
        }
    }
}

#[test]
fn transactions_stay_strictly_serializable_under_faults() {
    misbehave_with_each_seed(false);
}

#[test]
fn so_they_do_while_the_leader_refuses_requests_and_drops_repeats() {
    misbehave_with_each_seed(true);
    assert!(METRICS.refusals.get() > 0 && METRICS.repeats.get() > 0);
}

fn misbehave_with_each_seed(is_crowded: bool) {
    let log =
        tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
    let _log = tracing::subscriber::set_default(
        tracing_subscriber::fmt().with_env_filter(log).without_time().finish(),
    );
    let seeds = std::env::var("SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let _replay = ReplayOnPanic(seed);
        let mut world = World::behind(None, seed, is_crowded);
        world.back_up();
        world.settle();
        for _ in 0..ROUNDS {
            world.back_up();
            world.misbehave();
            world.settle();
        }
        let history = world.history.borrow();
        println!(
            "seed {seed}: {} writes and tick {} in {:?}",
            history.writes.len(),
            history.last_tick,
            world.sim.elapsed()
        );
    }
}

/// The time is simulated, so a busy machine cannot change it.
#[test]
fn writes_resume_within_two_seconds_of_losing_the_leader() {
    for (seed, crash) in [(0, true), (0, false), (1, true), (1, false)] {
        let mut world = World::new(seed);
        world.settle();
        let leader = world.clients[0].leader().unwrap();
        if crash {
            world.sim.crash(leader.name.as_str());
        } else {
            for other in world.hosts.iter().filter(|other| **other != *leader.name) {
                world.sim.hold(leader.name.as_str(), other.as_str());
            }
        }
        let (lost_at, written) = (world.sim.elapsed(), Rc::new(Cell::new(false)));
        let catalog = Catalog::connect(
            endpoint(&world.authority, "probe", None),
            world.clients[0].voters().borrow().clone(),
        );
        let done = written.clone();
        world.sim.client("probe", async move {
            catalog.tick().await?;
            done.set(true);
            Ok(())
        });
        if !crash {
            world.sim.hold(leader.name.as_str(), "probe");
        }
        while !written.get() {
            world.pass(Duration::from_millis(10));
            assert!(
                world.sim.elapsed() - lost_at < Duration::from_secs(2),
                "seed {seed}, crash {crash}"
            );
        }
        println!("seed {seed}, crash {crash}: {:?}", world.sim.elapsed() - lost_at);
    }
}

/// With the syncs of all voters, or of all but one, far longer than an election's timeout.
#[test]
fn a_leader_is_elected_on_slow_disks() {
    let mut times = Vec::new();
    for (seed, fast, sync_ms) in
        [(0, 0, 1600), (0, 1, 1600), (1, 0, 1000), (1, 1, 1000), (0, 0, 2500)]
    {
        let mut world = World::new(seed);
        world.settle();
        for node in 0..world.machines.len() {
            let sync = Duration::from_millis(sync_ms + 50 * node as u64);
            world.machines[node].borrow_mut().slow_sync = (node >= fast).then_some(sync);
            world.sim.bounce(host(node));
        }
        let (began, written) = (world.sim.elapsed(), Rc::new(Cell::new(false)));
        let (voters, done) = (world.clients[0].voters().borrow().clone(), written.clone());
        let catalog = Catalog::connect(endpoint(&world.authority, "probe", None), voters);
        world.sim.client("probe", async move {
            while catalog.tick().await.is_err() {}
            done.set(true);
            Ok(())
        });
        while !written.get() && world.sim.elapsed() - began < Duration::from_secs(60) {
            world.pass(Duration::from_millis(100));
        }
        times.push((world.sim.elapsed() - began).as_millis() as u64 / sync_ms);
    }
    println!("the first write took this many syncs: {times:?}");
    assert!(times.iter().all(|&syncs| syncs < 20), "{times:?}");
}

#[test]
fn clients_go_on_when_they_cannot_connect_to_the_leader() {
    for (seed, voters_too) in [(0, false), (1, false), (0, true), (1, true)] {
        let rules = Rules::default();
        let mut world = World::behind(Some(&rules), seed, false);
        world.settle();
        let leader = world.clients[0].leader().unwrap();
        let is_cut =
            |host: &&String| **host != *leader.name && (voters_too || host.starts_with('c'));
        let cut = world.hosts.iter().filter(is_cut);
        rules.send_replace(cut.map(|host| (host.clone(), leader.address.clone())).collect());
        world.pass(Duration::from_secs(if voters_too { 25 } else { 5 }));
        let written = world.history.borrow().writes.len();
        world.pass(Duration::from_secs(6));
        assert!(world.history.borrow().mirrored > written + 5, "seed {seed}, {voters_too}");
        assert_eq!(world.clients[0].leader() != Some(leader), voters_too);
        let is_up = world.clients[0].members().borrow().is_up(&Name::new("c1").unwrap());
        assert_eq!(is_up, voters_too, "only a node that reaches the leader is up");
        // Calls that are passed on must be applied once through every other fault too.
        world.misbehave();
        rules.send_replace(Default::default());
        world.settle();
    }
}
