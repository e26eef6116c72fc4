//! Plans, with their flocks and their progress over time.

use axum::Extension;
use axum::extract::State;
use flock::overview::PlanReport;
use flock::{JobView, PlanFlock, PlanFlockState};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Sight;
use super::jobs::has_failed;
use super::shorten::shorten;
use super::slice::{ROWS, Search, Slice};
use crate::Code;
use crate::server::auth::{Caller, Scope};
use crate::server::extract::{Path, Query, Reply};
use crate::server::jobs::job_for;
use crate::server::{Api, paging};

const FAILURES_MAX: usize = 8;
const POINTS_MAX: usize = 250;

#[derive(Serialize, ToSchema)]
pub struct PlanFlockLine {
    flock: PlanFlock,
    #[schema(value_type = Option<String>, format = DateTime)]
    ended: Option<Timestamp>,
    /// For one that failed: the job that has since done its work.
    mended_by: Option<String>,
}

#[derive(Serialize, ToSchema)]
pub struct PlanLine {
    /// As `job show` gives it, but without `flocks` or the sums by project, and with the first of `left_out`.
    job: JobView,
    /// The site that runs it.
    site: String,
    /// That site does not answer, so this is what it said before.
    is_unheard: bool,
    running: usize,
    stalled: usize,
    left_out: usize,
    /// The last of the jobs that have done the work of its failed flocks, once all have been.
    mended_by: Option<String>,
    /// The first few of the flocks that have failed or are stalled. A list of plans leaves them out.
    failures: Vec<PlanFlockLine>,
}

/// One flock of a report, by its place there.
type Entry<'a> = (usize, &'a PlanFlock);

/// The most urgent first, and otherwise in the order in which they begin.
fn by_urgency(report: &PlanReport) -> Vec<Entry<'_>> {
    let mut all = Vec::from_iter(report.job.flocks.iter().flatten().enumerate());
    all.sort_by_key(|(_, flock)| match flock.state {
        _ if has_failed(flock) => 0,
        PlanFlockState::Stalled => 1,
        PlanFlockState::Running => 2,
        PlanFlockState::Queued => 3,
        _ => 4,
    });
    all
}

impl Sight {
    /// Newest first. A project sees only the plans that were made for it alone, at this site.
    pub fn plans(&self) -> impl Iterator<Item = &PlanReport> + Clone {
        self.survey.plans.iter().map(|it| &**it).filter(|report| {
            let owner = report.job.plan.as_ref().and_then(|it| it.project.as_ref());
            let is_here = report.site == self.survey.status.site;
            self.project.is_none() || (is_here && owner.is_some_and(|it| self.covers(it)))
        })
    }

    pub fn plan_line(&self, caller: &Caller, report: &PlanReport, has_failures: bool) -> PlanLine {
        let mut job = report.job.clone();
        let flocks = job.flocks.take().unwrap_or_default();
        let count = |state| flocks.iter().filter(|it| it.state == state).count();
        let left_out = job.plan.as_ref().map_or(0, |it| it.left_out.len());
        if let Some(plan) = &mut job.plan {
            plan.projects.clear();
            plan.left_out.truncate(if has_failures { ROWS } else { 0 });
        }
        job.error = job.error.as_deref().map(shorten);
        let is_bad = |(_, it): &Entry| has_failed(it) || it.state == PlanFlockState::Stalled;
        let failures = if has_failures { by_urgency(report) } else { Vec::new() };
        let failures = failures.into_iter().take_while(is_bad).take(FAILURES_MAX);
        PlanLine {
            job: job_for(caller, job),
            site: report.site.clone(),
            is_unheard: report.is_unheard,
            running: count(PlanFlockState::Running),
            stalled: count(PlanFlockState::Stalled),
            left_out,
            mended_by: self.survey.jobs.successes.mending_all(&report.job),
            failures: failures.map(|it| self.flock_line(caller, report, it)).collect(),
        }
    }

    fn flock_line(
        &self,
        caller: &Caller,
        report: &PlanReport,
        (at, flock): Entry,
    ) -> PlanFlockLine {
        let mending = self.survey.jobs.successes.mending(&report.job, flock);
        PlanFlockLine {
            flock: PlanFlock {
                link_bytes: flock.link_bytes.filter(|_| !caller.is_limited()),
                error: flock.error.as_deref().map(shorten),
                ..flock.clone()
            },
            ended: report.ends.get(at).copied().flatten(),
            mended_by: mending.map(|it| it.1.clone()),
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Offset {
    #[serde(default)]
    offset: usize,
}

#[derive(Serialize, ToSchema)]
pub struct PlanLines {
    /// Those that are open first, and then the latest.
    plans: Vec<PlanLine>,
    slice: Slice,
}

/// Gives the web page 25 plans, of this site's and its partners' that bring flocks here.
#[utoipa::path(get, path = "/v1/overview/plans", tag = "page", params(Offset, Scope),
    responses((status = OK, body = PlanLines)))]
pub async fn overview_plans(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(Offset { offset }): Query<Offset>,
) -> Reply<PlanLines> {
    let sight = Sight::of(&api, &caller).await?;
    let mut all = Vec::from_iter(sight.plans());
    all.sort_by_key(|it| it.job.has_ended());
    let (plans, slice) = Slice::of(all, offset);
    let plans = plans.into_iter().map(|it| sight.plan_line(&caller, it, false)).collect();
    Ok(PlanLines { plans, slice }.into())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// Words that are all in a flock's `PROJECT/FLOCK` or its error.
    search: Option<String>,
    /// States, with commas between.
    state: Option<String>,
    #[serde(default)]
    offset: usize,
}

#[derive(Serialize, ToSchema)]
pub struct PlanPoint {
    at_s: f64,
    /// The flocks that were done or skipped by then.
    done: usize,
}

#[derive(Serialize, ToSchema)]
pub struct PlanDetail {
    plan: PlanLine,
    /// The most urgent first.
    flocks: Vec<PlanFlockLine>,
    slice: Slice,
    /// Oldest first.
    progress: Vec<PlanPoint>,
}

fn progress(report: &PlanReport) -> Vec<PlanPoint> {
    let flocks = report.job.flocks.iter().flatten().zip(&report.ends);
    let mut ends = Vec::from_iter(flocks.filter_map(|(flock, end)| match flock.state {
        PlanFlockState::Done => Some(end.unwrap_or_else(Timestamp::now)),
        PlanFlockState::Skipped => Some(report.job.created),
        _ => None,
    }));
    ends.sort();
    let mut done = 0;
    let points = ends.chunks(ends.len().div_ceil(POINTS_MAX).max(1)).map(|some| {
        done += some.len();
        PlanPoint { at_s: some[some.len() - 1].as_millisecond() as f64 / 1e3, done }
    });
    points.collect()
}

/// Gives the web page one plan, with its progress over time and 25 of its flocks.
#[utoipa::path(get, path = "/v1/overview/plans/{id}", tag = "page",
    params(("id" = String, Path), Wanted, Scope), responses((status = OK, body = PlanDetail)))]
pub async fn overview_plan(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Query(wanted): Query<Wanted>,
) -> Reply<PlanDetail> {
    let (sight, search) = (Sight::of(&api, &caller).await?, Search::new(wanted.search.as_deref()));
    let states = paging::states::<PlanFlockState>(wanted.state.as_deref())?;
    let report = sight.plans().find(|it| it.job.job == id).ok_or_else(|| {
        Code::NotFound.because(format!("{id} is not among the latest plans; try `job show`"))
    })?;
    let found = by_urgency(report).into_iter().filter(|(_, it)| {
        let error = it.error.as_deref().unwrap_or_default();
        (states.is_empty() || states.contains(&it.state))
            && search.is_in(|| format!("{}/{} {error}", it.project, it.flock))
    });
    let (flocks, slice) = Slice::of(found, wanted.offset);
    let flocks = flocks.into_iter().map(|it| sight.flock_line(&caller, report, it)).collect();
    let plan = sight.plan_line(&caller, report, true);
    Ok(PlanDetail { plan, flocks, slice, progress: progress(report) }.into())
}
