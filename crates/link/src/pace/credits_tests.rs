//! Drives the credits and a gate against a simulated bottleneck with one queue, on virtual time.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;
use crate::pace::rate::Reading;
use crate::pace::turnstile::{Rank, Turnstile};

const STEP_S: f64 = 0.0002;
/// When other traffic begins, or the link changes.
const CHANGE_AT: f64 = 16.0;

#[derive(Clone, Copy)]
struct Path {
    bits_per_s: f64,
    round_trip: f64,
    /// From the change on: the share of the link that other traffic takes, what the link's rate is
    /// multiplied by, and a queue that somebody else keeps up.
    others: f64,
    resized: f64,
    foreign_queue: f64,
    cap_bits_per_s: Option<f64>,
    has_gate: bool,
    /// How long a question to storage waits for company.
    linger: f64,
    /// The seconds to report on.
    report: (f64, f64),
}

#[derive(Debug)]
struct Outcome {
    fill: f64,
    queue_median: f64,
    queue_p99: f64,
}

const IDLE: Path = Path {
    bits_per_s: 1e9,
    round_trip: 0.08,
    others: 0.0,
    resized: 1.0,
    foreign_queue: 0.0,
    cap_bits_per_s: None,
    has_gate: true,
    linger: 0.0,
    report: (21.0, 31.0),
};

/// Work begins at second 1. Pieces vary in size and in time spent at the source.
fn simulate(path: Path) -> Outcome {
    let (mut rng, one_way) = (StdRng::seed_from_u64(1), path.round_trip / 2.0);
    let mut credits =
        Credits { cap_bytes_per_s: path.cap_bits_per_s.map(|cap| cap / 8.0), ..Credits::default() };
    credits.rate.linger_s = path.linger;
    let mut gate = Turnstile::default();
    let mut at_source: Vec<(f64, Grant)> = Vec::new();
    let mut on_link: VecDeque<(f64, u64, u64)> = VecDeque::new();
    let (mut steers, mut probes) = (VecDeque::new(), VecDeque::new());
    let (mut free_at, mut busy_s, mut queues) = (0.0f64, 0.0, Vec::new());
    for step in 0..((path.report.1 - 1.0) / STEP_S) as u64 {
        let now = 1.0 + step as f64 * STEP_S;
        let path = if now > CHANGE_AT {
            path
        } else {
            Path { others: 0.0, resized: 1.0, foreign_queue: 0.0, ..path }
        };
        let rate = path.bits_per_s / 8.0 * path.resized;
        while let Ok(grant) = credits.lend(now, Class::Bulk, u64::MAX) {
            let ready = now + one_way + 1.7 * path.linger + rng.random_range(0.002..0.04);
            at_source.push((ready, grant));
        }
        free_at = free_at.max(now - STEP_S + path.foreign_queue) + path.others * STEP_S;
        for (_, grant) in at_source.extract_if(.., |(ready, _)| *ready <= now) {
            let bytes = (grant.bytes as f64 * rng.random_range(0.6..1.3)) as u32;
            gate.join(
                now,
                Rank { class: Class::Bulk, leads: false },
                bytes,
                (grant.id, u64::from(bytes)),
            );
        }
        // The gate's timer has a tick of a millisecond.
        while let Some(Ok((id, bytes))) = (step % 5 == 0).then(|| gate.next(now)) {
            free_at = free_at.max(now - STEP_S) + bytes as f64 / rate;
            on_link.push_back((free_at + one_way, id, bytes));
        }
        while let Some((_, id, bytes)) = on_link.pop_front_if(|(arrival, ..)| *arrival <= now) {
            credits.settle(now, id, bytes);
            busy_s += if now > path.report.0 { bytes as f64 / rate } else { 0.0 };
        }
        if step % 100 == 0 {
            steers.push_back((now + one_way, credits.rate.sending()));
        }
        while let Some((_, bytes_per_s)) = steers.pop_front_if(|(arrival, _)| *arrival <= now) {
            if path.has_gate {
                gate.set_rate(now, bytes_per_s);
            }
            let queue = (free_at - now).max(0.0);
            let flow = path.has_gate.then_some(gate.flow);
            let delay = queue + rng.random_range(0.0..0.002);
            let reading = Reading {
                one_way: 1234.5 + delay,
                own_queue: 0.0,
                round_trip: path.round_trip + delay,
                flow,
            };
            probes.push_back((now + delay + one_way, reading));
            queues.extend((now > path.report.0).then_some(queue));
        }
        while let Some((_, reading)) = probes.pop_front_if(|(arrival, _)| *arrival <= now) {
            credits.rate.on_probe(now, reading);
        }
    }
    queues.sort_by(f64::total_cmp);
    let outcome = Outcome {
        fill: busy_s / (path.report.1 - path.report.0),
        queue_median: queues[queues.len() / 2],
        queue_p99: queues[queues.len() * 99 / 100],
    };
    println!("{:e} bit/s, {} s: {outcome:.4?}", path.bits_per_s, path.round_trip);
    outcome
}

#[test]
fn fills_links_of_any_speed_behind_a_short_queue() {
    for bits_per_s in [5e6, 20e6, 100e6, 1e9, 10e9] {
        let Outcome { fill, queue_median, queue_p99 } = simulate(Path { bits_per_s, ..IDLE });
        assert!(fill > 0.97 && queue_median < 0.016 && queue_p99 < 0.04);
    }
}

#[test]
fn fills_the_link_between_sites_whose_calls_linger() {
    for linger in [0.06, 0.18] {
        let outcome = simulate(Path { bits_per_s: 10e9, linger, report: (4.0, 31.0), ..IDLE });
        assert!(outcome.fill > 0.95 && outcome.queue_p99 < 0.04);
    }
}

#[test]
fn finds_the_rate_within_a_second() {
    for (bits_per_s, fill_min) in [(5e6, 0.8), (100e6, 0.8), (1e9, 0.6), (10e9, 0.5)] {
        assert!(simulate(Path { bits_per_s, report: (1.0, 3.0), ..IDLE }).fill > fill_min);
    }
}

#[test]
fn the_queue_does_not_creep_up_over_five_minutes() {
    let outcome = simulate(Path { bits_per_s: 100e6, report: (270.0, 300.0), ..IDLE });
    assert!(outcome.fill > 0.97 && outcome.queue_median < 0.008);
}

#[test]
fn fills_near_and_far_links() {
    for round_trip in [0.001, 0.3] {
        assert!(simulate(Path { round_trip, ..IDLE }).fill > 0.9);
    }
}

#[test]
fn takes_what_other_traffic_leaves() {
    let outcome = simulate(Path { others: 0.5, ..IDLE });
    assert!(outcome.fill > 0.47 && outcome.queue_p99 < 0.05);
}

#[test]
fn makes_room_soon_after_the_link_shrinks_tenfold() {
    let outcome = simulate(Path { others: 0.5, resized: 0.1, report: (22.0, 27.0), ..IDLE });
    assert!((0.4..0.52).contains(&outcome.fill) && outcome.queue_p99 < 0.05);
}

#[test]
fn follows_a_link_that_grows_tenfold() {
    assert!(simulate(Path { resized: 10.0, report: (19.0, 24.0), ..IDLE }).fill > 0.9);
}

#[test]
fn keeps_going_behind_a_queue_that_is_not_its_own() {
    assert!(simulate(Path { foreign_queue: 0.08, ..IDLE }).fill > 0.05);
}

#[test]
fn bulk_obeys_the_cap() {
    let outcome = simulate(Path { cap_bits_per_s: Some(2e8), ..IDLE });
    assert!((0.19..0.204).contains(&outcome.fill), "{outcome:?}");
}

#[test]
fn boot_sets_obey_the_cap_too() {
    let mut credits = Credits { cap_bytes_per_s: Some(1000.0), ..Credits::default() };
    credits.lend(1.0, Class::Bulk, u64::MAX).unwrap();
    assert!(credits.lend(1.1, Class::Bulk, u64::MAX).is_err());
    assert!(credits.lend(1.1, Class::Boot, u64::MAX).is_err());
}

#[test]
fn a_boot_set_gets_the_whole_window_while_bulk_holds_it_and_bulk_then_waits_for_both() {
    let mut credits = Credits::default();
    let lend_all = |credits: &mut Credits, class| {
        Vec::from_iter(std::iter::from_fn(|| credits.lend(1.0, class, u64::MAX).ok()))
    };
    let bulk = lend_all(&mut credits, Class::Bulk);
    let boot = lend_all(&mut credits, Class::Boot);
    assert!(boot.len() == bulk.len() && boot.len() > 10);
    bulk.iter().for_each(|grant| credits.settle(1.0, grant.id, grant.bytes));
    assert_eq!(lend_all(&mut credits, Class::Bulk), []);
    boot[..3].iter().for_each(|grant| credits.settle(1.0, grant.id, grant.bytes));
    assert_eq!(lend_all(&mut credits, Class::Bulk).len(), 3);
}

#[test]
fn credit_that_a_piece_will_not_need_is_lent_again() {
    let mut credits = Credits::default();
    let lend_all = |credits: &mut Credits| {
        Vec::from_iter(std::iter::from_fn(|| credits.lend(1.0, Class::Boot, u64::MAX).ok()))
    };
    let first = lend_all(&mut credits);
    first.iter().for_each(|grant| credits.shrink(1.0, grant.id, grant.bytes / 2));
    assert!(lend_all(&mut credits).len().abs_diff(first.len() / 2) <= 1);
}

#[test]
fn credit_that_never_comes_back_is_written_off() {
    let mut credits = Credits::default();
    let mut now = 1.0;
    while now < 2.0 {
        now = credits.lend(now, Class::Bulk, u64::MAX).err().unwrap_or(now);
    }
    assert!(credits.lend(now + 1e-6, Class::Bulk, u64::MAX).is_ok());
}
