//! Which jobs the page lists, and the sums of the rest.

use std::cmp::Reverse;

use flock::{JobState, JobView};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

const ROWS_MAX: usize = 150;
const DAY: SignedDuration = SignedDuration::from_hours(24);

/// Which jobs come first, if there are too many to list.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Wanted {
    /// Words that are all in a job's id, kind, state, sites or flock.
    search: Option<String>,
    /// States, with commas between.
    state: Option<String>,
}

/// The copies and moves that are open or ended in the last day, and are not listed.
#[derive(Debug, Default, PartialEq, Serialize, ToSchema)]
pub struct Unlisted {
    jobs: u64,
    done: u64,
    under_way: u64,
    queued: u64,
    failed: u64,
    depend_on_source: u64,
    bytes_remaining: u64,
    arrived_bytes: u64,
    link_bytes: u64,
    saved_bytes: u64,
}

fn is_open(job: &JobView) -> bool {
    job.ended.is_none() || job.depends_on_source
}

impl Unlisted {
    fn add(&mut self, job: &JobView) {
        self.jobs += 1;
        self.done += u64::from(job.state == JobState::Done);
        self.under_way += u64::from(is_open(job) && job.state != JobState::Queued);
        self.queued += u64::from(job.state == JobState::Queued);
        self.failed += u64::from(job.state == JobState::Failed);
        self.depend_on_source += u64::from(job.depends_on_source);
        let (left, sent) = (job.bytes_remaining.unwrap_or(0), job.link_bytes.unwrap_or(0));
        let most = job.logical_bytes.saturating_sub(left);
        let arrived = if left == 0 { most } else { most.min(sent) };
        self.bytes_remaining += if is_open(job) { left } else { 0 };
        self.arrived_bytes += arrived;
        self.link_bytes += sent;
        self.saved_bytes += arrived.saturating_sub(sent);
    }
}

/// What the page searches in.
fn text(job: &JobView) -> String {
    let JobView { job: id, kind, project, flock, from, .. } = job;
    let to = job.to.as_deref().unwrap_or_default();
    format!("{from}:{flock} {to}:{flock} {project}/{flock} {id} {kind} {:?}", job.state)
        .to_lowercase()
}

/// Keeps the order of `jobs`.
pub fn choose(jobs: Vec<JobView>, wanted: &Wanted, now: Timestamp) -> (Vec<JobView>, Unlisted) {
    let search = wanted.search.as_deref().unwrap_or_default().to_lowercase();
    let states = wanted.state.iter().flat_map(|states| states.split(','));
    let states: Vec<JobState> =
        states.filter_map(|it| serde_json::from_value(it.into()).ok()).collect();
    let is_drawn = |job: &JobView| {
        matches!(&*job.kind, "copy" | "move") && (is_open(job) || job.ended > Some(now - DAY))
    };
    let rank = |(index, job): (usize, &JobView)| {
        let is_wanted = (states.is_empty() || states.contains(&job.state))
            && search.split_whitespace().all(|word| text(job).contains(word));
        let urgency = match job.state {
            JobState::Stalled => 0,
            JobState::Failed | JobState::Unknown => 1,
            JobState::Running => 2,
            JobState::Queued => 3,
            JobState::Done | JobState::Cancelled => 4,
        };
        (!is_drawn(job), !is_wanted, urgency, Reverse(index))
    };
    let ranks = Vec::from_iter(jobs.iter().enumerate().map(rank));
    let first_out =
        (ranks.len() > ROWS_MAX).then(|| *ranks.clone().select_nth_unstable(ROWS_MAX).1);
    let (mut rows, mut unlisted) = (Vec::new(), Unlisted::default());
    for (job, rank) in jobs.into_iter().zip(ranks) {
        if first_out.is_none_or(|out| rank < out) {
            rows.push(job);
        } else if is_drawn(&job) {
            unlisted.add(&job);
        }
    }
    (rows, unlisted)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn running_jobs_crowd_out_none_that_is_stalled_or_failed() {
        let now = Timestamp::now();
        let job = |state: &str| {
            let job = serde_json::json!({
                "job": "", "kind": "move", "project": "", "flock": "", "from": "east", "to": "west",
                "state": state, "step": "", "offered": true, "launched": false, "vms": [],
                "depends_on_source": false, "logical_bytes": 0, "created": now,
                "ended": (state == "failed").then_some(now),
            });
            serde_json::from_value::<JobView>(job).unwrap()
        };
        let states = ["stalled", "failed"].into_iter().chain(["running"; ROWS_MAX]);
        let (rows, unlisted) = choose(states.map(job).collect(), &Wanted::default(), now);
        assert_eq!(rows[..3], ["stalled", "failed", "running"].map(job));
        assert_eq!(unlisted, Unlisted { jobs: 2, under_way: 2, ..Unlisted::default() });
    }
}
