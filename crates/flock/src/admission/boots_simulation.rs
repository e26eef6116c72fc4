//! The [rule](super::rule) against hosts on which boots queue, on virtual time.
//!
//! It is shaped after the run at a quarter size: 250 uneven flocks, spread evenly over 12 machines of 4 cores.
//! A machine shares its cores among its boots, and the lag stays where it leaves the usual places.

use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::rule::{Strain, Window};

const TICK_S: f64 = 0.5;
const FLOCKS: usize = 250;
const SIZES: [usize; 20] =
    [2, 10, 40, 2, 10, 136, 2, 10, 40, 40, 2, 10, 256, 2, 10, 40, 136, 2, 10, 40];
const MACHINES: usize = 12;
const CORES: f64 = 4.;
/// Of one core.
const BOOT_S: f64 = 0.42;
const MOVE_S: f64 = 3.;
/// A host counts a boot for this long after its end, and one that has no end for the second.
const COUNTED_S: [f64; 2] = [2., 120.];

#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    /// Its cores run at half speed.
    SlowMachine,
    /// It stops answering half way, and its boots never end.
    DeadMachine,
    /// The guests of the first 32 flocks read on and on.
    EndlessBoots,
    /// Offers are lost in bursts, and the source's node forgets all.
    Restarts,
}

struct Boot {
    stopped_s: f64,
    left_s: f64,
    counted_until_s: f64,
}

#[derive(Debug)]
struct Run {
    last_running_s: f64,
    worst_downtime_s: f64,
}

fn evacuate(counts_boots: bool, fault: Fault, seed: u64) -> Run {
    let (began, mut random) = (Instant::now(), StdRng::seed_from_u64(seed));
    let (mut window, mut offer, mut silent_ticks) = (Window::new(began), None, 0_u32);
    let (mut begun, mut placed, mut moves) = (0, 0, Vec::new());
    let mut machines = [(); MACHINES].map(|()| Vec::<Boot>::new());
    let mut run = Run { last_running_s: 0., worst_downtime_s: 0. };
    for now_s in (1..4000).map(|tick| f64::from(tick) * TICK_S) {
        let now = began + Duration::from_secs_f64(now_s);
        let dead = usize::from(fault == Fault::DeadMachine && begun > FLOCKS / 2);
        let most = machines[dead..].iter().map(Vec::len).max().filter(|_| counts_boots);
        let boots_per_core = most.unwrap_or(0) as f64 / CORES;
        let strain = Strain { lag: Duration::from_millis(20), late_boot_sets: 0, boots_per_core };
        if fault == Fault::Restarts && random.random_ratio(1, 40) {
            (silent_ticks, window) = (random.random_range(0..12), Window::new(now));
        }
        silent_ticks = silent_ticks.saturating_sub(1);
        offer = if silent_ticks == 0 { Some((now, strain.moves())) } else { offer };
        let wanted = (FLOCKS - begun + moves.len()) as u32;
        let places = window.follow(now, wanted, offer, Some(Duration::ZERO)) as usize;
        while begun < FLOCKS && moves.len() < places {
            moves.push((begun, now_s, now_s + MOVE_S * random.random_range(0.5..1.5)));
            begun += 1;
        }
        for (flock, stopped_s, _) in moves.extract_if(.., |it| it.2 <= now_s) {
            let left_s = if fault == Fault::EndlessBoots && flock < 32 { 0. } else { BOOT_S };
            for _ in 0..SIZES[(flock + seed as usize) % SIZES.len()] {
                let boot = Boot { stopped_s, left_s, counted_until_s: now_s + COUNTED_S[1] };
                machines[dead + placed % (MACHINES - dead)].push(boot);
                placed += 1;
            }
        }
        let mut is_over = begun == FLOCKS && moves.is_empty();
        for (number, boots) in machines.iter_mut().enumerate().skip(dead) {
            boots.retain(|it| it.left_s > 0. || now_s < it.counted_until_s);
            let cores = if fault == Fault::SlowMachine && number == 0 { CORES / 2. } else { CORES };
            let share = cores / boots.iter().filter(|it| it.left_s > 0.).count() as f64;
            for boot in boots.iter_mut().filter(|it| it.left_s > 0.) {
                // A boot waits for its own requests too.
                boot.left_s -= share.min(0.25) * TICK_S;
                (boot.counted_until_s, is_over) = (now_s + COUNTED_S[0], false);
                run.last_running_s = now_s;
                run.worst_downtime_s = run.worst_downtime_s.max(now_s - boot.stopped_s);
            }
        }
        if is_over {
            return run;
        }
    }
    panic!("the evacuation does not end");
}

/// Over 20 seeds, the worst time and the worst downtime, each over that of a rule that counts no boots.
fn shares(fault: Fault) -> (f64, f64) {
    (0..20).fold((0., 0.), |(time, downtime), seed| {
        let [with, without] = [true, false].map(|it| evacuate(it, fault, seed));
        println!("{with:?} against {without:?}");
        (
            f64::max(time, with.last_running_s / without.last_running_s),
            f64::max(downtime, with.worst_downtime_s / without.worst_downtime_s),
        )
    })
}

#[test]
fn flocks_wait_in_the_queue_and_not_on_the_hosts() {
    for fault in [Fault::None, Fault::SlowMachine, Fault::DeadMachine] {
        let (time, downtime) = shares(fault);
        assert!(time < 1.25 && downtime < 0.5, "{time}, {downtime}");
    }
}

#[test]
fn lost_offers_and_restarts_cost_only_some_of_the_gain() {
    let (time, downtime) = shares(Fault::Restarts);
    assert!(time < 1.25 && downtime < 1., "{time}, {downtime}");
}

#[test]
fn boots_that_never_end_hold_moves_back_only_while_they_count() {
    let [with, without] = [true, false].map(|it| evacuate(it, Fault::EndlessBoots, 0));
    assert!(with.last_running_s < without.last_running_s + COUNTED_S[1], "{with:?}, {without:?}");
}
