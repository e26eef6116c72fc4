//! Bundled cuts of flocks that share hosts, on a simulated network, while some of the hosts crash and their links stall.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use format::Name;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rpc::{Authority, Endpoint, Peer, Router};
use site::Hold;

use super::bundle::coordinate_each;
use super::driver::{HOLD_TIME_MAX, Share};
use super::simulation::{Counter, Held};
use super::{Writers, participate};
use crate::record::VmId;
use crate::{HostError, wire};

const HOSTS: usize = 4;
/// The first ones never fail.
const SOUND_HOSTS: usize = 2;
/// The hosts of each flock, in the order in which its chain of writes goes round them.
const FLOCKS: [&[usize]; 4] = [&[0, 1], &[0, 1, 2, 3], &[1, 2], &[0, 3]];
const WAVES: usize = 40;
const TICK: Duration = Duration::from_millis(5);

/// One disk for each flock.
struct Host(Vec<Arc<Counter>>);

impl Writers for Host {
    type Held = Held;

    async fn ready(&self, _: &[VmId], _: bool) -> Result<(), HostError> {
        Ok(())
    }

    async fn check(&self, _: &[VmId]) -> Result<(), HostError> {
        Ok(())
    }

    fn hold(&self, vms: &[VmId]) -> Result<Held, HostError> {
        self.0[vms[0].flock.parse::<usize>().unwrap()].hold(vms)
    }

    async fn finish(&self, held: Held, hold: &Hold, is_forced: bool) -> Result<Share, HostError> {
        self.0[0].finish(held, hold, is_forced).await
    }
}

/// Returns how many cuts were made, and how many voided.
fn simulate(seed: u64) -> [u64; 2] {
    let (name, host_name) = (|text: &str| Name::new(text).unwrap(), |at| format!("host{at}"));
    let authority = Authority::generate(&name("site")).unwrap();
    let mut builder = turmoil::Builder::new();
    builder.rng_seed(seed).tick_duration(TICK).simulation_duration(Duration::from_secs(3600));
    let mut sim = builder.max_message_latency(Duration::from_millis(40)).build();

    let counter = |at| Arc::new(Counter { name: host_name(at), ..Counter::default() });
    let hosts =
        Vec::from_iter((0..HOSTS).map(|at| Arc::new(Host(FLOCKS.map(|_| counter(at)).into()))));
    let lives = Arc::new(AtomicU64::new(0));
    for (at, host) in hosts.iter().enumerate() {
        let identity = authority.identity(&name(&host_name(at)), &[]).unwrap();
        let (host, lives) = (host.clone(), lives.clone());
        sim.host(host_name(at), move || {
            let (identity, host, life) =
                (identity.clone(), host.clone(), lives.fetch_add(1, Relaxed));
            async move {
                let router = Router::new();
                router.handle(|_, wire::Ping| async {});
                participate(&router, host, life << 32);
                let endpoint = Endpoint::on(Arc::new(rpc::sim::Simulated), identity)?;
                endpoint.listen("0.0.0.0:1", router).await?;
                std::future::pending().await
            }
        });
    }

    let part = |flock: usize, at: usize| {
        let peer = Peer { name: name(&host_name(at)), address: format!("{}:1", host_name(at)) };
        (peer, vec![VmId { flock: flock.to_string(), vm: name("vm"), launch: String::new() }])
    };
    let parts =
        |(flock, hosts): (usize, &&[usize])| hosts.iter().map(|at| part(flock, *at)).collect();
    let flocks: Vec<Vec<_>> = FLOCKS.iter().enumerate().map(parts).collect();
    let identity = authority.identity(&name("coordinator"), &[]).unwrap();
    let tally = Arc::new([AtomicU64::new(0), AtomicU64::new(0)]);
    let counted = tally.clone();
    sim.client("coordinator", async move {
        let endpoint = Endpoint::on(Arc::new(rpc::sim::Simulated), identity)?;
        let hold = Hold { id: "hold".into(), floor: 0 };
        for _ in 0..WAVES {
            tokio::time::sleep(Duration::from_millis(100)).await;
            let cuts = coordinate_each(&endpoint, flocks.clone(), &hold).await;
            assert!(cuts[0].is_some(), "seed {seed} voided a cut whose own hosts were sound");
            for (cut, hosts) in cuts.into_iter().zip(FLOCKS) {
                counted[usize::from(cut.is_none())].fetch_add(1, Relaxed);
                let Some(cut) = cut else { continue };
                let counts =
                    Vec::from_iter(hosts.iter().map(|at| cut[&host_name(*at)].cut.root.size));
                let is_prefix =
                    counts.is_sorted_by(|a, b| a >= b) && counts[0] - counts[hosts.len() - 1] <= 1;
                assert!(is_prefix, "seed {seed} tore a cut: {counts:?}");
            }
        }
        Ok(())
    });

    let (mut rng, mut chains) = (StdRng::seed_from_u64(seed), FLOCKS.map(|_| (0, Duration::ZERO)));
    let mut stalled: Option<(String, Duration)> = None;
    while !sim.step().unwrap() {
        for (flock, (turn, held_for)) in chains.iter_mut().enumerate() {
            let disk = &hosts[FLOCKS[flock][*turn]].0[flock];
            if disk.holds.load(Relaxed) == 0 {
                disk.written.fetch_add(1, Relaxed);
                (*turn, *held_for) = ((*turn + 1) % FLOCKS[flock].len(), Duration::ZERO);
            }
            *held_for += TICK;
            // A late request for one cut may overlap the next cut's.
            assert!(*held_for < 2 * HOLD_TIME_MAX, "seed {seed} held a write for {held_for:?}");
        }
        let victim = host_name(rng.random_range(SOUND_HOSTS..HOSTS));
        if let Some((host, _)) = stalled.take_if(|(_, until)| sim.elapsed() >= *until) {
            sim.release("coordinator", host);
        } else if stalled.is_none() && rng.random_ratio(1, 200) {
            sim.hold("coordinator", victim.as_str());
            stalled =
                Some((victim, sim.elapsed() + Duration::from_millis(rng.random_range(0..4000))));
        } else if rng.random_ratio(1, 1500) {
            sim.bounce(victim);
        }
    }
    tally.each_ref().map(|count| count.load(Relaxed))
}

#[test]
fn each_bundled_cut_stays_whole_and_fails_only_with_its_own_hosts() {
    let [made, voided] =
        (0..20).map(simulate).fold([0, 0], |sum, it| [sum[0] + it[0], sum[1] + it[1]]);
    println!("{made} cuts made, {voided} voided");
    assert!(made > 1000 && voided > 10, "the faults missed: {made} made, {voided} voided");
}
