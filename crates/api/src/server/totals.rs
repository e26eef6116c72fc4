//! Sums over jobs, for the web page and the metrics. The jobs' bytes must have been
//! [apportioned](flock::Flocks::apportion).

use flock::{JobState, JobView};
use serde::Serialize;
use utoipa::ToSchema;

/// Jobs of every kind count, and each byte once.
#[derive(Debug, Default, PartialEq, Serialize, ToSchema)]
pub struct Totals {
    pub jobs: u64,
    pub done: u64,
    pub under_way: u64,
    pub queued: u64,
    pub stalled: u64,
    pub failed: u64,
    pub depend_on_source: u64,
    pub bytes_remaining: u64,
    /// What is left no longer, because it has crossed or need not. New and cancelled jobs do not change it.
    pub settled_bytes: u64,
    /// For a transfer that is not whole, no more than has crossed the link.
    pub arrived_bytes: u64,
    pub link_bytes: u64,
    pub saved_bytes: u64,
}

/// A move that has failed still brings the data of a flock that it handed over.
pub fn is_open(job: &JobView) -> bool {
    !job.has_ended() || job.depends_on_source
}

fn settled_bytes(job: &JobView) -> u64 {
    job.logical_bytes.saturating_sub(job.bytes_remaining.unwrap_or(0))
}

pub fn arrived_bytes(job: &JobView) -> u64 {
    match job.bytes_remaining {
        Some(0) => job.logical_bytes,
        _ => settled_bytes(job).min(job.link_bytes.unwrap_or(0)),
    }
}

impl Totals {
    pub fn of<'a>(jobs: impl IntoIterator<Item = &'a JobView>) -> Self {
        let mut sums = Self::default();
        for job in jobs {
            sums.jobs += 1;
            sums.done += u64::from(job.state == JobState::Done);
            sums.under_way += u64::from(is_open(job) && job.state != JobState::Queued);
            sums.queued += u64::from(job.state == JobState::Queued);
            sums.stalled += u64::from(job.stalled);
            sums.failed += u64::from(job.state == JobState::Failed);
            sums.depend_on_source += u64::from(job.depends_on_source);
            let (arrived, sent) = (arrived_bytes(job), job.link_bytes.unwrap_or(0));
            sums.bytes_remaining += job.bytes_remaining.filter(|_| is_open(job)).unwrap_or(0);
            sums.settled_bytes += settled_bytes(job);
            sums.arrived_bytes += arrived;
            sums.link_bytes += sent;
            sums.saved_bytes += arrived.saturating_sub(sent);
        }
        sums
    }
}
