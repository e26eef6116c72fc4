//! The [rule](super::rule) against a destination that collapses, on virtual time.
//!
//! Boots and streams share its processors. Each that is under way adds to the lag, and past [`STORM_LAG`]
//! most of the processors' time is wasted, as when hosts move their journals to and fro.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::rule::{MOVES_MIN, MOVES_USUAL, Strain, Window};
use crate::flocks::throttle::AT_ONCE_MAX;

const TICK: Duration = Duration::from_millis(250);
const STORM_LAG: Duration = Duration::from_millis(200);
const STORM_YIELD: f64 = 0.2;
const LAG_PER_TASK: Duration = Duration::from_millis(2);
const LINK_NODES: usize = 3;
const LIMIT: u32 = 128;
/// A move, a boot or a stream takes this long on an idle site.
const TASK_TICKS: f64 = 10.;

#[derive(Clone, Copy)]
struct Site {
    flocks: u32,
    /// How many tasks it runs at full speed.
    capacity: f64,
    /// The tasks' worth of work in a boot, and in a stream.
    boot: f64,
    stream: f64,
    /// Other work causes this much.
    idle_lag: Duration,
}

struct Run {
    ticks_until_running: u32,
    has_stormed: bool,
}

/// Returns how many of the tasks have ended.
fn advance(tasks: &mut Vec<f64>, speed: f64) -> u32 {
    tasks.iter_mut().for_each(|left| *left -= speed / TASK_TICKS);
    tasks.extract_if(.., |left| *left <= 0.).count() as u32
}

/// With a seed for `faults`, offers are lost in bursts, and the nodes of either site forget all.
fn evacuate(site: Site, has_rule: bool, faults: Option<u64>) -> Run {
    let (mut now, mut random) = (Instant::now(), StdRng::seed_from_u64(faults.unwrap_or(0)));
    let (mut window, mut offer, mut silent_ticks) = (Window::new(now), None, 0_u32);
    let (mut queued, mut unstreamed) = (site.flocks, 0);
    let [mut moves, mut boots, mut streams] = [(); 3].map(|()| Vec::new());
    let mut run = Run { ticks_until_running: 0, has_stormed: false };
    for tick in 1..100_000 {
        now += TICK;
        let tasks = (moves.len() + boots.len() + streams.len()) as f64;
        let lag = site.idle_lag + LAG_PER_TASK.mul_f64((tasks - site.capacity).max(0.));
        let strain = Strain { lag, late_boot_sets: 0, boots_per_core: 0. };
        run.has_stormed |= lag > STORM_LAG;
        if faults.is_some() && random.random_ratio(1, 40) {
            silent_ticks = random.random_range(0..24);
            window = if random.random() { Window::new(now) } else { window };
        }
        silent_ticks = silent_ticks.saturating_sub(1);
        offer = if silent_ticks == 0 { Some((now, strain.moves())) } else { offer };
        let wanted = LIMIT.min(queued + moves.len() as u32);
        let places = window.follow(now, wanted, offer, Some(Duration::ZERO));
        assert!((MOVES_MIN..=LIMIT).contains(&places), "{places} places");
        let (places, stream_places) = match (has_rule, silent_ticks) {
            (true, 0) => (places, strain.streams() * LINK_NODES),
            (true, _) => (places, AT_ONCE_MAX * LINK_NODES),
            (false, _) => (MOVES_USUAL, usize::MAX),
        };
        while queued > 0 && moves.len() < places as usize {
            queued -= 1;
            moves.push(random.random_range(0.5..1.5));
        }
        while unstreamed > 0 && streams.len() < stream_places {
            unstreamed -= 1;
            streams.push(site.stream * random.random_range(0.2..1.8));
        }
        let waste = if lag > STORM_LAG { STORM_YIELD } else { 1. };
        let speed = (site.capacity / tasks).min(1.) * waste;
        let launched = advance(&mut moves, speed);
        boots.extend((0..launched).map(|_| site.boot * random.random_range(0.2..1.8)));
        unstreamed += launched;
        if advance(&mut boots, speed) > 0 {
            run.ticks_until_running = tick;
        }
        advance(&mut streams, speed);
        if queued + unstreamed == 0 && [&moves, &boots, &streams].iter().all(|it| it.is_empty()) {
            return run;
        }
    }
    panic!("the evacuation does not end");
}

const HEAVY: Site =
    Site { flocks: 250, capacity: 30., boot: 4., stream: 8., idle_lag: Duration::ZERO };
const LIGHT: Site =
    Site { flocks: 1000, capacity: 250., boot: 0.3, stream: 1., idle_lag: Duration::ZERO };

/// The time until all run, over that with 32 places and no other bound.
fn share_of_time(site: Site, faults: Option<u64>) -> f64 {
    let [with, without] = [true, false].map(|it| evacuate(site, it, faults).ticks_until_running);
    println!("{with} ticks against {without}");
    f64::from(with) / f64::from(without)
}

#[test]
fn a_site_that_fixed_places_collapse_does_not() {
    assert!(evacuate(HEAVY, false, None).has_stormed);
    assert!(!evacuate(HEAVY, true, None).has_stormed);
    assert!(share_of_time(HEAVY, None) < 0.5);
}

#[test]
fn a_site_with_room_takes_more_at_once() {
    assert!(share_of_time(LIGHT, None) < 0.5);
}

#[test]
fn a_site_that_other_work_keeps_busy_is_not_starved() {
    assert!(share_of_time(Site { idle_lag: Duration::from_millis(35), ..LIGHT }, None) < 1.05);
    // Near a collapse it keeps the fewest places, a quarter of the usual.
    assert!(share_of_time(Site { idle_lag: Duration::from_millis(190), ..LIGHT }, None) < 4.2);
}

#[test]
fn lost_offers_and_restarts_cost_only_time() {
    for (site, seed) in [HEAVY, LIGHT].into_iter().flat_map(|it| (0..50).map(move |n| (it, n))) {
        assert!(share_of_time(site, Some(seed)) < 1., "seed {seed}");
    }
}
