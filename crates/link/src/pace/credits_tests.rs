//! Drives the credits against a simulated bottleneck with one queue, on virtual time.

use std::collections::VecDeque;

use rand::{RngExt, SeedableRng, rngs::StdRng};

use super::*;

const STEP_S: f64 = 0.0002;

struct Path {
    bits_per_s: f64,
    round_trip: f64,
    /// The share of the link that other traffic takes in the second half of the run.
    others: f64,
    cap_bits_per_s: Option<f64>,
}

#[derive(Debug)]
struct Outcome {
    fill: f64,
    queue_median: f64,
    queue_p99: f64,
}

const IDLE: Path = Path { bits_per_s: 1e9, round_trip: 0.08, others: 0.0, cap_bits_per_s: None };

/// Reports on the last third of 30 seconds. Pieces vary in size and in time spent at the source.
fn simulate(path: Path) -> Outcome {
    let rate = path.bits_per_s / 8.0;
    let mut rng = StdRng::seed_from_u64(1);
    let mut credits =
        Credits { cap_bytes_per_s: path.cap_bits_per_s.map(|cap| cap / 8.0), ..Credits::default() };
    let mut at_source: Vec<(f64, Grant)> = Vec::new();
    let mut on_link: VecDeque<(f64, u64, u64)> = VecDeque::new();
    let mut probes: VecDeque<(f64, f64)> = VecDeque::new();
    let (mut free_at, mut carried, mut queues) = (0.0f64, 0.0, Vec::new());
    for step in 0..(30.0 / STEP_S) as u64 {
        let now = 1.0 + step as f64 * STEP_S;
        while let Ok(grant) = credits.lend(now, Class::Bulk, u64::MAX) {
            at_source.push((now + path.round_trip / 2.0 + rng.random_range(0.002..0.04), grant));
        }
        free_at = free_at.max(now - STEP_S) + if now > 16.0 { path.others * STEP_S } else { 0.0 };
        for (_, grant) in at_source.extract_if(.., |(ready, _)| *ready <= now) {
            let bytes = grant.bytes as f64 * rng.random_range(0.6..1.3);
            free_at = free_at.max(now - STEP_S) + bytes / rate;
            on_link.push_back((free_at + path.round_trip / 2.0, grant.id, bytes as u64));
        }
        while let Some((_, id, bytes)) = on_link.pop_front_if(|(arrival, ..)| *arrival <= now) {
            credits.settle(now, id, bytes);
            carried += if now > 21.0 { bytes as f64 } else { 0.0 };
        }
        if step % 125 == 0 {
            let queue = (free_at - now).max(0.0);
            probes.push_back((now + queue + path.round_trip / 2.0, queue));
            queues.extend((now > 21.0).then_some(queue));
        }
        while let Some((_, queue)) = probes.pop_front_if(|(arrival, _)| *arrival <= now) {
            credits.window.on_probe(now, 1234.5 + queue, path.round_trip + queue);
        }
    }
    queues.sort_by(f64::total_cmp);
    Outcome {
        fill: carried / 10.0 / rate,
        queue_median: queues[queues.len() / 2],
        queue_p99: queues[queues.len() * 99 / 100],
    }
}

#[test]
fn fills_links_of_any_speed_behind_a_short_queue() {
    for bits_per_s in [5e6, 20e6, 100e6, 1e9, 10e9] {
        let outcome = simulate(Path { bits_per_s, ..IDLE });
        println!("{bits_per_s:e}: {outcome:?}");
        assert!(
            outcome.fill > 0.9 && outcome.queue_median < 0.016 && outcome.queue_p99 < 0.12,
            "{outcome:?}"
        );
    }
}

#[test]
fn fills_near_and_far_links() {
    for round_trip in [0.001, 0.3] {
        let outcome = simulate(Path { round_trip, ..IDLE });
        assert!(outcome.fill > 0.9, "{round_trip}: {outcome:?}");
    }
}

#[test]
fn takes_what_other_traffic_leaves() {
    let outcome = simulate(Path { others: 0.5, ..IDLE });
    assert!(outcome.fill > 0.45 && outcome.queue_p99 < 0.05, "{outcome:?}");
}

#[test]
fn bulk_obeys_the_cap() {
    let outcome = simulate(Path { cap_bits_per_s: Some(2e8), ..IDLE });
    assert!((0.19..0.204).contains(&outcome.fill), "{outcome:?}");
}

#[test]
fn boot_sets_pass_capped_bulk() {
    let mut credits = Credits { cap_bytes_per_s: Some(1000.0), ..Credits::default() };
    credits.lend(1.0, Class::Bulk, u64::MAX).unwrap();
    assert!(credits.lend(1.1, Class::Bulk, u64::MAX).is_err());
    assert!(credits.lend(1.1, Class::Boot, u64::MAX).is_ok());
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
