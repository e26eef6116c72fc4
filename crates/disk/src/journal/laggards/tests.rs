//! One host's journals on a site of 75 nodes in five racks, in virtual time.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::join_all;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use tokio::time::sleep_until;

use super::*;

const NODES: usize = 75;
const RACKS: usize = 5;
const JOURNALS: u64 = 160;
const RUN: Duration = Duration::from_secs(120);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// When each node answers nothing, and when it answers only pings.
#[derive(Default)]
struct World {
    pauses: HashMap<usize, Vec<Range<Instant>>>,
    disk_stalls: HashMap<usize, Vec<Range<Instant>>>,
    heard: Mutex<HashMap<usize, Instant>>,
    pings: AtomicUsize,
}

fn peer(node: usize) -> Peer {
    Peer { name: format!("n{node}").parse().unwrap(), address: String::new() }
}

fn number(node: &Name) -> usize {
    node.as_str()[1..].parse().unwrap()
}

async fn outlast(stalls: Option<&Vec<Range<Instant>>>) {
    if let Some(stall) = stalls.into_iter().flatten().find(|it| it.contains(&Instant::now())) {
        sleep_until(stall.end).await;
    }
}

impl World {
    async fn answer(&self, node: usize) {
        sleep(ms(2)).await;
        outlast(self.pauses.get(&node)).await;
        self.heard.lock().insert(node, Instant::now());
    }

    async fn append(&self, node: &Peer) -> Outcome {
        outlast(self.disk_stalls.get(&number(&node.name))).await;
        self.answer(number(&node.name)).await;
        Ok(())
    }
}

impl Surroundings for Arc<World> {
    fn unheard_for(&self, node: &Peer) -> Duration {
        self.heard.lock().get(&number(&node.name)).map_or(Duration::MAX, Instant::elapsed)
    }

    fn ping(&self, node: &Peer) -> BoxFuture<'static, ()> {
        self.pings.fetch_add(1, Relaxed);
        let (world, node) = (self.clone(), number(&node.name));
        async move { world.answer(node).await }.boxed()
    }

    fn rack(&self, node: &Name) -> String {
        (number(node) % RACKS).to_string()
    }

    fn node_count(&self) -> usize {
        NODES
    }
}

/// Every node stalls for up to `longest`, for about a third of the run.
fn stalls_everywhere(longest: u64) -> HashMap<usize, Vec<Range<Instant>>> {
    let of = |node: usize| {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(node as u64);
        let (mut at, mut stalls) = (Instant::now(), Vec::new());
        while at < Instant::now() + RUN {
            let start = at + ms(rng.random_range(0..2 * longest));
            at = start + ms(rng.random_range(0..longest));
            stalls.push(start..at);
        }
        (node, stalls)
    };
    (0..NODES).map(of).collect()
}

fn from(start: Duration) -> Range<Instant> {
    Instant::now() + start..Instant::now() + 10 * RUN
}

struct Tally {
    moves: usize,
    pings: usize,
    /// Of the writes that began in the run's second half.
    slowest: Duration,
}

/// Without `is_shared`, each write is judged alone, and by the limits of a quiet site.
async fn run(world: World, is_shared: bool) -> Tally {
    let (world, start) = (&Arc::new(world), Instant::now());
    let host = &Laggards::new(world.clone());
    let journal = |seed| async move {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1000 + seed);
        let place = |first: usize| [0, 1, 2].map(|step| peer((first + step) % NODES));
        let (mut nodes, mut moves, mut slowest) = (place(seed as usize), 0, Duration::ZERO);
        while start.elapsed() < RUN {
            sleep(ms(rng.random_range(0..1200))).await;
            let judge = if is_shared { host.clone() } else { Laggards::new(world.clone()) };
            let began = Instant::now();
            let outcomes = judge.gather(&nodes, |node| world.append(node), 1, began).await;
            if began >= start + RUN / 2 {
                slowest = slowest.max(began.elapsed());
            }
            if outcomes.iter().any(Result::is_err) {
                (nodes, moves) = (place(rng.random_range(0..NODES)), moves + 1);
            }
        }
        (moves, slowest)
    };
    let (moves, slowest): (Vec<usize>, Vec<_>) =
        join_all((0..JOURNALS).map(journal)).await.into_iter().unzip();
    let (moves, pings) = (moves.iter().sum(), world.pings.load(Relaxed));
    let slowest = slowest.into_iter().max().unwrap();
    println!("shared: {is_shared}, {moves} moves, {pings} pings, slowest write {slowest:?}");
    Tally { moves, pings, slowest }
}

#[tokio::test(start_paused = true)]
async fn journals_stay_where_they_are_while_every_node_keeps_pausing() {
    let world = || World { pauses: stalls_everywhere(800), ..World::default() };
    let (alone, shared) = (run(world(), false).await, run(world(), true).await);
    assert!(alone.moves > 20 * JOURNALS as usize);
    assert!(shared.moves < JOURNALS as usize && shared.pings < alone.pings / 2);
}

#[tokio::test(start_paused = true)]
async fn journals_stay_where_they_are_while_every_disk_keeps_stalling() {
    let world = || World { disk_stalls: stalls_everywhere(3000), ..World::default() };
    let (alone, shared) = (run(world(), false).await, run(world(), true).await);
    assert!(alone.moves > 10 * JOURNALS as usize);
    assert!(shared.moves < JOURNALS as usize);
}

#[tokio::test(start_paused = true)]
async fn a_paused_node_or_a_lost_rack_is_left_in_a_quarter_of_a_second() {
    for lost in [vec![7], Vec::from_iter((0..NODES).step_by(RACKS))] {
        let pauses = lost.into_iter().map(|node| (node, vec![from(RUN / 2)])).collect();
        let tally = run(World { pauses, ..World::default() }, true).await;
        assert!((ms(200)..=ms(260)).contains(&tally.slowest));
    }
}

#[tokio::test(start_paused = true)]
async fn a_rack_whose_disks_have_stalled_is_left_in_a_second() {
    let disk_stalls = (0..NODES).step_by(RACKS).map(|node| (node, vec![from(RUN / 2)])).collect();
    let tally = run(World { disk_stalls, ..World::default() }, true).await;
    assert!((ms(1000)..=ms(1010)).contains(&tally.slowest));
}

#[tokio::test(start_paused = true)]
async fn a_host_is_quick_again_soon_after_a_storm() {
    let (mut pauses, calm) = (stalls_everywhere(800), Instant::now() + RUN / 4);
    pauses.values_mut().for_each(|stalls| stalls.retain(|stall| stall.end < calm));
    pauses.insert(7, vec![from(RUN / 2)]);
    let tally = run(World { pauses, ..World::default() }, true).await;
    assert!((ms(200)..=ms(260)).contains(&tally.slowest));
}

#[tokio::test(start_paused = true)]
async fn a_node_that_is_lost_in_a_storm_is_still_left() {
    let mut pauses = stalls_everywhere(800);
    pauses.insert(7, vec![from(RUN / 2)]);
    assert!(run(World { pauses, ..World::default() }, true).await.slowest < SILENCE_MAX);
}
