//! Everything that the page shows of a site, read at about one time.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use flock::Setbacks;
use flock::overview::{FlockRow, Overview, PlanReport};
use jiff::Timestamp;
use tokio::time::{Instant, timeout};

use super::jobs::Jobs;
use super::space::{self, Trend};
use crate::server::night::problems::{self, StandingProblem};
use crate::server::{Api, night, stale, status};
use crate::{Problem, Status};

/// The page matters most when the catalog takes no change, so it goes on without these notes.
const NOTE_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Survey {
    /// When it was finished.
    pub taken: Instant,
    pub is_vouched_for: bool,
    pub status: Status,
    pub problems: Vec<StandingProblem>,
    pub space: Trend,
    pub flocks: Vec<FlockRow>,
    pub jobs: Jobs,
    pub plans: Vec<Arc<PlanReport>>,
    /// The paired sites that did not say what they have queued.
    pub silent_sites: Vec<String>,
}

impl Survey {
    pub async fn take(api: &Api, before: Option<Arc<Self>>) -> Result<Self, Problem> {
        let (overview, before) = (Overview(&api.flocks), before.as_deref());
        let is_vouched_for = stale::is_vouched_for(api).await == Ok(true);
        let (status, jobs, plans) = tokio::join!(
            Box::pin(status::status(api)),
            Box::pin(night::all_jobs(api)),
            overview.plans(before.map_or(&[], |it| &it.plans)),
        );
        let (status, (jobs, silent_sites), plans) = (status?, jobs?, plans?);
        // After the parts that may wait for the link, so that the ages are fresh.
        let (flocks, facts, dated, space) = tokio::join!(
            overview.flocks(),
            overview.job_facts(),
            timeout(NOTE_TIMEOUT, problems::date(api, &status)),
            timeout(NOTE_TIMEOUT, space::note(api.site.catalog(), &status.health)),
        );
        let problems = dated.ok().and_then(Result::ok).unwrap_or_else(|| {
            let known = before.iter().flat_map(|it| &it.problems);
            let since = |text: &str| known.clone().find(|it| it.text == text).map(|it| it.since);
            let all = status.health.problems.iter();
            all.map(|it| StandingProblem::new(it, since(it).unwrap_or_else(Timestamp::now)))
                .collect()
        });
        let space = Trend::of(space.ok().and_then(Result::ok).unwrap_or_default(), &status.health);
        let mut flocks = flocks?;
        name_troubles(&mut flocks, &status.setbacks);
        let jobs = Jobs::new(jobs, &facts?, &flocks, &plans, before.map(|it| &it.jobs));
        Ok(Self {
            taken: Instant::now(),
            is_vouched_for,
            status,
            problems,
            space,
            flocks,
            jobs,
            plans,
            silent_sites,
        })
    }
}

fn name_troubles(flocks: &mut [FlockRow], setbacks: &Setbacks) {
    let unready = BTreeSet::from_iter(setbacks.unready.iter().map(|it| it.flock.clone()));
    let kinds = [
        ("stalled", &setbacks.stalled_flocks),
        ("failing", &setbacks.failing_flocks),
        ("outrunning", &setbacks.outrunning_flocks),
        ("unfrozen", &setbacks.unfrozen_flocks),
        ("unready", &unready),
    ];
    for flock in flocks {
        let path = flock.path();
        flock.troubles.extend(kinds.iter().filter(|it| it.1.contains(&path)).map(|it| it.0));
    }
}
