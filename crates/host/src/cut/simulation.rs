//! The shipped driver and RPC layer on a simulated network, while hosts crash and links stall.
//! Replay a failure with `CUT_SEED=N cargo test -p flockshift-host simulation`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use format::{Name, Root};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rpc::{Authority, Endpoint, Peer, Router};
use site::Hold;
use tokio::time::sleep;

use super::driver::{HOLD_TIME_MAX, Share};
use super::{Writers, coordinate, participate};
use crate::record::VmId;
use crate::{CutDisk, HostError, wire};

const HOSTS: usize = 4;
const CUTS: usize = 40;
const TICK: Duration = Duration::from_millis(5);

/// A disk that only counts its writes, and reports the count as its root's size.
#[derive(Default)]
pub(super) struct Counter {
    pub name: String,
    pub written: AtomicU64,
    pub holds: AtomicU64,
}

pub(super) struct Held(Arc<Counter>, u64);

impl Drop for Held {
    fn drop(&mut self) {
        self.0.holds.fetch_sub(1, Relaxed);
    }
}

impl Writers for Arc<Counter> {
    type Held = Held;

    async fn ready(&self, _: &[VmId], _: bool) -> Result<(), HostError> {
        Ok(())
    }

    async fn check(&self, _: &[VmId]) -> Result<(), HostError> {
        Ok(())
    }

    fn hold(&self, _: &[VmId]) -> Result<Held, HostError> {
        self.holds.fetch_add(1, Relaxed);
        Ok(Held(self.clone(), self.written.load(Relaxed)))
    }

    async fn finish(&self, held: Held, _: &Hold, _: bool) -> Result<Share, HostError> {
        let root = Root::new(held.1, None);
        Ok(vec![(
            self.name.clone(),
            disk::Unkept {
                cut: CutDisk { root, profile: None, attachment: 1, left_out: None },
                is_idle: false,
            },
        )])
    }
}

#[derive(Default)]
struct Tally {
    committed: AtomicU64,
    voided: AtomicU64,
}

fn simulate(seed: u64, tally: &Arc<Tally>) {
    let name = |text: &str| Name::new(text).unwrap();
    let authority = Authority::generate(&name("site")).unwrap();
    let mut builder = turmoil::Builder::new();
    builder.rng_seed(seed).tick_duration(TICK).simulation_duration(Duration::from_secs(3600));
    let mut sim = builder.max_message_latency(Duration::from_millis(40)).build();

    let disks: Vec<_> = (0..HOSTS)
        .map(|i| Arc::new(Counter { name: format!("host{i}"), ..Counter::default() }))
        .collect();
    let lives = Arc::new(AtomicU64::new(0));
    for disk in &disks {
        let identity = authority.identity(&name(&disk.name), &[]).unwrap();
        let (disk, lives) = (disk.clone(), lives.clone());
        sim.host(disk.name.clone(), move || {
            let (identity, disk, life) =
                (identity.clone(), disk.clone(), lives.fetch_add(1, Relaxed));
            async move {
                let router = Router::new();
                router.handle(|_, wire::Ping| async {});
                participate(&router, Arc::new(disk), life << 32);
                let endpoint = Endpoint::on(Arc::new(rpc::sim::Simulated), identity)?;
                endpoint.listen("0.0.0.0:1", router).await?;
                std::future::pending().await
            }
        });
    }

    let identity = authority.identity(&name("coordinator"), &[]).unwrap();
    let peer =
        |disk: &Arc<Counter>| Peer { name: name(&disk.name), address: format!("{}:1", disk.name) };
    let hosts: Vec<_> = disks.iter().map(|disk| (peer(disk), Vec::new())).collect();
    let tally = tally.clone();
    sim.client("coordinator", async move {
        let endpoint = Endpoint::on(Arc::new(rpc::sim::Simulated), identity)?;
        let hold = Hold { id: "hold".into(), floor: 0 };
        for _ in 0..CUTS {
            match coordinate(&endpoint, hosts.clone(), &hold, false, Default::default()).await {
                Ok(cut) => {
                    let counts: Vec<_> = cut.values().map(|disk| disk.cut.root.size).collect();
                    let is_prefix =
                        counts.is_sorted_by(|a, b| a >= b) && counts[0] - counts[HOSTS - 1] <= 1;
                    assert!(is_prefix, "CUT_SEED={seed} tore a cut: {counts:?}");
                    tally.committed.fetch_add(1, Relaxed);
                }
                Err(error) => {
                    tally
                        .voided
                        .fetch_add(matches!(error, HostError::CutVoided { .. }).into(), Relaxed);
                }
            }
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    });

    let mut rng = StdRng::seed_from_u64(seed);
    let (mut turn, mut held_for) = (0, Duration::ZERO);
    let mut stalled: Option<(&str, Duration)> = None;
    while !sim.step().unwrap() {
        if disks[turn].holds.load(Relaxed) == 0 {
            disks[turn].written.fetch_add(1, Relaxed);
            (turn, held_for) = ((turn + 1) % HOSTS, Duration::ZERO);
        }
        held_for += TICK;
        // A late request for one cut may overlap the next cut's.
        assert!(held_for < 2 * HOLD_TIME_MAX, "CUT_SEED={seed} held a write for {held_for:?}");

        let victim = disks[rng.random_range(0..HOSTS)].name.as_str();
        match stalled {
            Some((host, until)) if sim.elapsed() >= until => {
                sim.release("coordinator", host);
                stalled = None;
            }
            None if rng.random_ratio(1, 200) => {
                sim.hold("coordinator", victim);
                stalled = Some((
                    victim,
                    sim.elapsed() + Duration::from_millis(rng.random_range(0..4000)),
                ));
            }
            _ if rng.random_ratio(1, 1500) => sim.bounce(victim),
            _ => {}
        }
    }
}

#[test]
fn cuts_stay_whole_and_brief_while_hosts_fail() {
    let tally = Arc::default();
    if let Ok(seed) = std::env::var("CUT_SEED") {
        return simulate(seed.parse().unwrap(), &tally);
    }
    (0..20).for_each(|seed| simulate(seed, &tally));
    let (committed, voided) = (tally.committed.load(Relaxed), tally.voided.load(Relaxed));
    println!("{committed} cuts committed, {voided} voided");
    assert!(
        committed > 100 && voided > 10,
        "the faults missed: {committed} committed, {voided} voided"
    );
}
