//! Keeps a copy's duration from telling a project whether the destination held some chunk of it.
//!
//! A chunk that is missing costs a round trip. All small copies therefore take the same time, and a
//! random part hides what a chunk adds to a long one. A guess cannot be timed twice, since the first
//! copy brings the chunk. See journal/timing-between-projects.md for what this leaves open.

use std::time::Duration;

use tokio::time::Instant;

use crate::handover::Arrival;
use crate::network::DEFAULT_PROJECT;
use crate::records::{Cargo, Incoming, Job};

/// Several times what a small copy takes across an ocean.
const ROUND_TIME_MIN: Duration = Duration::from_secs(2);
const NOISE_MAX: Duration = Duration::from_secs(1);

/// Waits before the commit of a round that `began` then, unless guests' pause depends on its time.
pub async fn wait(job: &Job<Incoming>, cargo: &Cargo, began: Instant) {
    let sets_pause =
        job.task.arrival == Some(Arrival::Expected) && (cargo.urgent || cargo.round > 1);
    if !sets_pause && job.flock.project.as_str() != DEFAULT_PROJECT {
        let noise = NOISE_MAX.mul_f64(rand::random());
        tokio::time::sleep_until(Instant::now().max(began + ROUND_TIME_MIN) + noise).await;
    }
}
