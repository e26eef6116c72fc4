//! Which jobs the page lists, and their sums.

use std::cmp::Reverse;

use flock::{JobState, JobView};
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Problem;
use crate::server::paging;
use crate::server::totals::{Totals, arrived_bytes, is_open};

const ROWS_MAX: usize = 150;
const DAY: SignedDuration = SignedDuration::from_hours(24);

/// Which jobs come first, if there are too many to list.
#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// Words that are all in a job's id, kind, state, sites or flock.
    search: Option<String>,
    /// States, with commas between.
    state: Option<String>,
}

/// A job, with only those bytes that no other row has. A plan's are those of the flocks that have no job yet.
#[derive(Serialize, ToSchema)]
pub struct JobRow {
    #[serde(flatten)]
    job: JobView,
    /// As in the totals.
    arrived_bytes: u64,
}

/// The jobs that are open or ended in the last day.
#[derive(Serialize, ToSchema)]
pub struct JobTable {
    /// This site's jobs, and then those that are queued for it at other sites. At most 150.
    jobs: Vec<JobRow>,
    /// Of them all, listed or not.
    totals: Totals,
    /// Of those that are not listed.
    unlisted: Totals,
}

/// What the page searches in.
fn text(job: &JobView) -> String {
    let JobView { job: id, kind, project, flock, from, .. } = job;
    let to = job.to.as_deref().unwrap_or_default();
    format!("{from}:{flock} {to}:{flock} {project}/{flock} {id} {kind} {:?}", job.state)
        .to_lowercase()
}

/// Keeps the order of `jobs`.
pub fn choose(
    mut jobs: Vec<JobView>,
    wanted: &Wanted,
    now: Timestamp,
) -> Result<JobTable, Problem> {
    let search = wanted.search.as_deref().unwrap_or_default().to_lowercase();
    let states: Vec<JobState> =
        paging::states(wanted.state.as_deref().filter(|it| !it.is_empty()))?;
    jobs.retain(|job| is_open(job) || job.ended > Some(now - DAY));
    let rank = |(index, job): (usize, &JobView)| {
        let is_wanted = (states.is_empty() || states.contains(&job.state))
            && search.split_whitespace().all(|word| text(job).contains(word));
        let urgency = match job.state {
            _ if job.stalled => 0,
            JobState::Stalled => 0,
            JobState::Failed | JobState::Unknown => 1,
            JobState::Running => 2,
            JobState::Queued => 3,
            JobState::Done | JobState::Cancelled => 4,
        };
        (!is_wanted, urgency, Reverse(index))
    };
    let ranks = Vec::from_iter(jobs.iter().enumerate().map(rank));
    let first_out =
        (ranks.len() > ROWS_MAX).then(|| *ranks.clone().select_nth_unstable(ROWS_MAX).1);
    let totals = Totals::of(&jobs);
    let (listed, rest): (Vec<_>, Vec<_>) =
        jobs.into_iter().zip(ranks).partition(|(_, rank)| first_out.is_none_or(|out| *rank < out));
    let rows =
        listed.into_iter().map(|(job, _)| JobRow { arrived_bytes: arrived_bytes(&job), job });
    Ok(JobTable {
        jobs: rows.collect(),
        totals,
        unlisted: Totals::of(rest.iter().map(|(job, _)| job)),
    })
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
        let table = choose(states.map(job).collect(), &Wanted::default(), now).unwrap();
        let rows = Vec::from_iter(table.jobs.into_iter().map(|row| row.job));
        assert_eq!(rows[..3], ["stalled", "failed", "running"].map(job));
        assert_eq!(table.unlisted, Totals { jobs: 2, under_way: 2, ..Totals::default() });
    }
}
