//! The jobs on record, with how far each is, and whether a failure has been mended since.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use flock::overview::{FlockRow, JobFacts, PlanReport};
use flock::{JobState, JobView, PlanFlock, PlanFlockState};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use utoipa::{IntoParams, ToSchema};

use super::Sight;
use super::pace::Pace;
use super::shorten::shorten;
use super::slice::{Search, Slice};
use crate::server::auth::{Caller, Scope};
use crate::server::extract::{Query, Reply};
use crate::server::jobs::job_for;
use crate::server::totals::{Totals, is_open};
use crate::server::{Api, paging};

#[derive(Clone, Serialize, ToSchema)]
pub struct JobLine {
    /// A plan has only the bytes of the flocks that it has yet to give a job.
    pub job: JobView,
    /// For a copy or a move: the data that has crossed, before any coding. With `bytes_remaining` it is all
    /// that has to. This and `time_left_s` are hidden from a credential that is limited to a project.
    landed_bytes: Option<u64>,
    time_left_s: Option<f64>,
    /// For one that failed: the job that has since done its work, or `schedule` for a later scheduled copy.
    pub mended_by: Option<String>,
    #[serde(skip)]
    is_projects: bool,
}

impl JobLine {
    pub fn is_unmended(&self) -> bool {
        self.job.state == JobState::Failed && self.mended_by.is_none()
    }

    pub fn shown_to(&self, caller: &Caller) -> Self {
        let mut job = job_for(caller, self.job.clone());
        job.error = job.error.as_deref().map(shorten);
        let line = Self { job, ..self.clone() };
        if caller.is_limited() {
            Self { landed_bytes: None, time_left_s: None, ..line }
        } else {
            line
        }
    }

    fn urgency(&self) -> u8 {
        match self.job.state {
            _ if self.job.stalled => 0,
            JobState::Failed | JobState::Unknown if self.mended_by.is_none() => 1,
            JobState::Queued => 3,
            _ if is_open(&self.job) => 2,
            _ => 4,
        }
    }
}

/// A kind of job, a project and a flock, the site that it goes to, and what a rehearsal tried.
type Work = (String, String, String, Option<String>, Option<u64>);

/// When each piece of work last succeeded, and by which job.
#[derive(Default)]
pub struct Successes(HashMap<Work, (Timestamp, String)>);

impl Successes {
    fn new(jobs: &[JobView], facts: &HashMap<String, JobFacts>, plans: &[Arc<PlanReport>]) -> Self {
        let mut all = Self::default();
        for job in jobs.iter().filter(|job| job.state == JobState::Done && is_of_one_flock(job)) {
            all.add(Self::of_job(job, facts), job);
        }
        for PlanReport { job: plan, .. } in plans.iter().map(|it| &**it) {
            for flock in plan.flocks.iter().flatten().filter(|it| it.state == PlanFlockState::Done)
            {
                all.add(Self::of_plan(plan, flock), plan);
            }
        }
        all
    }

    fn add(&mut self, work: Work, job: &JobView) {
        let latest = self.0.entry(work).or_insert((Timestamp::MIN, String::new()));
        if latest.0 < job.created {
            *latest = (job.created, job.job.clone());
        }
    }

    fn of_job(job: &JobView, facts: &HashMap<String, JobFacts>) -> Work {
        let rehearsed = facts.get(&job.job).and_then(|it| it.rehearsed);
        (job.kind.clone(), job.project.clone(), job.flock.clone(), job.to.clone(), rehearsed)
    }

    /// An evacuation's work is a move, so a move by hand mends it too.
    fn of_plan(plan: &JobView, flock: &PlanFlock) -> Work {
        let kind = if matches!(&*plan.kind, "evacuate" | "failback") { "move" } else { &plan.kind };
        (kind.into(), flock.project.clone(), flock.flock.clone(), plan.to.clone(), None)
    }

    fn after(&self, work: &Work, failed: &JobView) -> Option<&(Timestamp, String)> {
        self.0.get(work).filter(|(began, _)| *began > failed.created)
    }

    /// The later job that has done what failed of this flock in this plan.
    pub fn mending(&self, plan: &JobView, flock: &PlanFlock) -> Option<&(Timestamp, String)> {
        self.after(&Self::of_plan(plan, flock), plan).filter(|_| has_failed(flock))
    }

    /// The last of the jobs that have mended the plan's flocks, once all are mended.
    pub fn mending_all(&self, plan: &JobView) -> Option<String> {
        let failed = plan.flocks.iter().flatten().filter(|it| has_failed(it));
        let mendings: Option<Vec<_>> = failed.map(|it| self.mending(plan, it)).collect();
        Some(mendings?.into_iter().max()?.1.clone())
    }
}

pub fn has_failed(flock: &PlanFlock) -> bool {
    use PlanFlockState::*;
    matches!(flock.state, Failed | Cancelled | Unknown)
}

fn is_of_one_flock(job: &JobView) -> bool {
    !matches!(&*job.kind, "plan" | "evacuate" | "failover" | "failback")
}

pub struct Jobs {
    /// The most urgent first, and then the latest.
    lines: Vec<JobLine>,
    pub successes: Successes,
    /// Of the flocks that a partner's plans have yet to give a job.
    pub awaited_bytes: u64,
    pub time_left_s: Option<f64>,
    paces: HashMap<String, Pace>,
    overall: Pace,
}

impl Jobs {
    pub fn new(
        jobs: Vec<JobView>,
        facts: &HashMap<String, JobFacts>,
        flocks: &[FlockRow],
        plans: &[Arc<PlanReport>],
        before: Option<&Self>,
    ) -> Self {
        let (now, totals, successes) =
            (Instant::now(), Totals::of(&jobs), Successes::new(&jobs, facts, plans));
        let awaited_bytes = awaited_bytes(&jobs, plans);
        let overall = match before {
            _ if totals.bytes_remaining == 0 || totals.under_way <= totals.stalled => {
                Pace::default()
            }
            before => before
                .map(|it| it.overall.clone())
                .unwrap_or_default()
                .with(now, totals.settled_bytes),
        };
        let by_path =
            HashMap::<_, _>::from_iter(flocks.iter().map(|it| ((&it.project, &it.name), it)));
        let mender = |job: &JobView| {
            if !is_of_one_flock(job) {
                return successes.mending_all(&plans.iter().find(|it| it.job.job == job.job)?.job);
            }
            let later = successes.after(&Successes::of_job(job, facts), job).map(|it| it.1.clone());
            later.or_else(|| {
                let flock = by_path.get(&(&job.project, &job.flock))?;
                let is_covered =
                    job.kind == "snapshot" || (job.kind == "copy" && job.to == flock.standby);
                let is_newer =
                    flock.age_s? < Timestamp::now().duration_since(job.ended?).as_secs_f64();
                (is_covered && is_newer && flock.standby.is_some()).then(|| "schedule".into())
            })
        };
        let mut paces = HashMap::new();
        let line = |job: JobView| {
            let facts = facts.get(&job.job).copied().unwrap_or_default();
            let (is_transfer, left) =
                (matches!(&*job.kind, "copy" | "move"), job.bytes_remaining.unwrap_or(0));
            let mut time_left_s = None;
            if is_transfer
                && is_open(&job)
                && !job.stalled
                && job.state != JobState::Queued
                && left > 0
            {
                let known = before.and_then(|it| it.paces.get(&job.job)).cloned();
                let pace =
                    known.unwrap_or_default().with(now, job.logical_bytes.saturating_sub(left));
                time_left_s = pace.time_left_s(left);
                paces.insert(job.job.clone(), pace);
            }
            JobLine {
                landed_bytes: is_transfer.then_some(facts.landed_bytes),
                time_left_s,
                mended_by: if job.state == JobState::Failed { mender(&job) } else { None },
                is_projects: facts.is_projects,
                job,
            }
        };
        let mut lines = Vec::from_iter(jobs.into_iter().map(line));
        lines.sort_by_key(|it| (it.urgency(), Reverse(it.job.ended.unwrap_or(it.job.created))));
        let time_left_s = overall.time_left_s(totals.bytes_remaining + awaited_bytes);
        Self { lines, successes, awaited_bytes, time_left_s, paces, overall }
    }
}

fn awaited_bytes(jobs: &[JobView], plans: &[Arc<PlanReport>]) -> u64 {
    let open = jobs.iter().filter(|job| is_open(job));
    let left =
        HashMap::<_, _>::from_iter(open.map(|job| (&job.job, job.bytes_remaining.unwrap_or(0))));
    let theirs =
        plans.iter().map(|it| &it.job).filter(|it| !it.has_ended() && !left.contains_key(&it.job));
    let awaited = theirs.filter(|plan| plan.kind != "failover").map(|plan| {
        let known = plan.flocks.iter().flatten().filter_map(|it| left.get(it.job.as_ref()?));
        plan.bytes_remaining.unwrap_or(0).saturating_sub(known.sum())
    });
    awaited.sum()
}

impl Sight {
    pub fn jobs(&self) -> impl Iterator<Item = &JobLine> + Clone {
        let may_see = |it: &&JobLine| {
            self.project.is_none() || (it.is_projects && self.covers(&it.job.project))
        };
        self.survey.jobs.lines.iter().filter(may_see)
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// Words that are all in a job's id, kind, sites or flock.
    search: Option<String>,
    /// States, with commas between. `stalled` also takes a job in another state that makes no headway.
    state: Option<String>,
    /// Only the jobs of this `PROJECT/FLOCK`.
    flock: Option<String>,
    #[serde(default)]
    offset: usize,
}

#[derive(Serialize, ToSchema)]
pub struct JobLines {
    /// The most urgent first, and then the latest.
    jobs: Vec<JobLine>,
    slice: Slice,
}

/// Gives the web page 25 jobs, of this site's and those that are queued for it.
#[utoipa::path(get, path = "/v1/overview/jobs", tag = "page", params(Wanted, Scope),
    responses((status = OK, body = JobLines)))]
pub async fn overview_jobs(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(wanted): Query<Wanted>,
) -> Reply<JobLines> {
    let (sight, search) = (Sight::of(&api, &caller).await?, Search::new(wanted.search.as_deref()));
    let states = paging::states::<JobState>(wanted.state.as_deref())?;
    let found = sight.jobs().filter(|JobLine { job, .. }| {
        let JobView { job: id, kind, project, flock, from, .. } = job;
        let to = job.to.as_deref().unwrap_or_default();
        (states.is_empty()
            || states.contains(&job.state)
            || (job.stalled && states.contains(&JobState::Stalled)))
            && wanted
                .flock
                .as_ref()
                .is_none_or(|path| path.split_once('/') == Some((project.as_str(), flock.as_str())))
            && search.is_in(|| format!("{from}:{flock} {to}:{flock} {project}/{flock} {id} {kind}"))
    });
    let (jobs, slice) = Slice::of(found, wanted.offset);
    Ok(JobLines { jobs: jobs.iter().map(|it| it.shown_to(&caller)).collect(), slice }.into())
}
