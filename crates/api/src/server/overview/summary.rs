//! What every view of the page begins with: are we safe, what is happening, and what needs someone?

use axum::Extension;
use axum::extract::State;
use flock::overview::{FlockRow, PlanReport, Safety};
use flock::{FlockState, JobState};
use jiff::{SignedDuration, Timestamp};
use serde::Serialize;
use utoipa::ToSchema;

use super::Sight;
use super::failovers::Failover;
use super::jobs::JobLine;
use super::nodes::NodeCounts;
use super::plans::PlanLine;
use super::shorten::shorten;
use super::space::Trend;
use super::survey::Survey;
use crate::Status;
use crate::server::auth::{Caller, Scope};
use crate::server::extract::Reply;
use crate::server::jobs::job_for;
use crate::server::totals::{Totals, is_open};
use crate::server::{Api, status};

/// Of plans, jobs, flocks and addresses.
const SHOWN_MAX: usize = 5;
const PROBLEMS_MAX: usize = 50;
const DAY: SignedDuration = SignedDuration::from_hours(24);

#[derive(Serialize, ToSchema)]
pub struct Overview {
    site: String,
    /// The link node that answered.
    node: String,
    /// Some other link nodes that are up.
    other_urls: Vec<String>,
    /// The project that all this is narrowed to.
    project: Option<String>,
    #[schema(value_type = String, format = DateTime)]
    now: Timestamp,
    /// How long ago the figures were gathered.
    age_s: f64,
    flocks: FlockCounts,
    /// The scheduled copies that are oldest.
    oldest: Vec<FlockRow>,
    /// The first few plans that are open, or else the last day's latest, and those that failed in the last day
    /// and have not been mended.
    plans: Vec<PlanLine>,
    /// Of all jobs on record and those queued for this site. `bytes_remaining` has its partners' plans too.
    totals: Totals,
    /// The last forecast of the open plans, or else the bytes left at the last minute's pace.
    time_left_s: Option<f64>,
    /// The first few jobs that are under way.
    open_jobs: Vec<JobLine>,
    /// The first few jobs that failed in the last day and have not been mended, apart from `plans`.
    failed_jobs: Vec<JobLine>,
    failed_job_count: usize,
    /// Null in a project's overview.
    whole: Option<WholeSite>,
}

#[derive(Default, Serialize, ToSchema)]
struct FlockCounts {
    total: usize,
    running: usize,
    stopped: usize,
    unknown: usize,
    copy: usize,
    /// Of the flocks that live here.
    vms: usize,
    arriving: usize,
    stalled: usize,
    failing: usize,
    fresh: usize,
    late: usize,
    no_copy: usize,
    no_standby: usize,
    waived: usize,
    /// The non-zero bytes of their newest snapshots, and of all their snapshots.
    logical_bytes: u64,
    history_bytes: u64,
}

impl FlockCounts {
    fn with(mut self, flock: &FlockRow) -> Self {
        self.total += 1;
        *match flock.state {
            FlockState::Running => &mut self.running,
            FlockState::Stopped => &mut self.stopped,
            FlockState::Unknown => &mut self.unknown,
            FlockState::Copy => &mut self.copy,
        } += 1;
        match flock.safety {
            Safety::Fresh => self.fresh += 1,
            Safety::Late => self.late += 1,
            Safety::NoCopy => self.no_copy += 1,
            Safety::NoStandby => self.no_standby += 1,
            Safety::Waived => self.waived += 1,
            Safety::Unscheduled => {}
        }
        self.vms += if flock.state == FlockState::Copy { 0 } else { flock.vm_count };
        self.arriving += usize::from(flock.depends_on_source);
        self.stalled += usize::from(flock.troubles.contains(&"stalled"));
        self.failing += usize::from(flock.troubles.contains(&"failing"));
        self.logical_bytes += flock.logical_bytes;
        self.history_bytes += flock.history_bytes;
        self
    }
}

#[derive(Serialize, ToSchema)]
struct ProblemLine {
    /// With long lists of names cut short.
    text: String,
    /// A few words that are the same for all problems of its kind.
    kind: String,
    #[schema(value_type = String, format = DateTime)]
    since: Timestamp,
}

#[derive(Serialize, ToSchema)]
struct WholeSite {
    state: site::State,
    /// The first 50.
    problems: Vec<ProblemLine>,
    problem_count: usize,
    nodes: NodeCounts,
    copies: usize,
    repair_chunks: u64,
    rebalancing: bool,
    space: Trend,
    space_warning: Option<String>,
    /// For each paired site. Null until the first dry run has ended.
    failovers: Option<Vec<Failover>>,
    paired_sites: Vec<String>,
    /// The paired sites that did not say what they have queued.
    silent_sites: Vec<String>,
    round_trip_ms: Option<f64>,
}

impl WholeSite {
    fn of(api: &Api, survey: &Survey) -> Self {
        let Status { health, link, .. } = &survey.status;
        let problems = survey.problems.iter().take(PROBLEMS_MAX);
        let problems = problems.map(|it| ProblemLine {
            text: shorten(&it.text),
            kind: it.kind.clone(),
            since: it.since,
        });
        Self {
            state: health.state,
            problems: problems.collect(),
            problem_count: survey.problems.len(),
            nodes: NodeCounts::of(&health.nodes),
            copies: health.copies,
            repair_chunks: health.repair_chunks,
            rebalancing: health.rebalancing,
            space: survey.space.clone(),
            space_warning: survey.status.space_warning(),
            failovers: api.overview.failovers.peek().map(|all| all.to_vec()),
            paired_sites: link.paired.iter().map(|it| it.site.clone()).collect(),
            silent_sites: survey.silent_sites.clone(),
            round_trip_ms: link.round_trip_ms,
        }
    }
}

fn plans_of_note(sight: &Sight, now: Timestamp) -> Vec<&PlanReport> {
    let lately = sight.plans().filter(|it| it.job.ended > Some(now - DAY));
    let is_unmended = |it: &PlanReport| {
        it.job.state == JobState::Failed
            && sight.survey.jobs.successes.mending_all(&it.job).is_none()
    };
    let mut plans = Vec::from_iter(sight.plans().filter(|it| !it.job.has_ended()));
    let latest = lately.clone().next().filter(|it| plans.is_empty() && !is_unmended(it));
    plans.extend(latest.into_iter().chain(lately.filter(|it| is_unmended(it))));
    plans.truncate(SHOWN_MAX);
    plans
}

/// Gives the web page the site's state, protection, plans and space, or a project's part of them.
#[utoipa::path(get, path = "/v1/overview", tag = "page", params(Scope),
    responses((status = OK, body = Overview)))]
pub async fn overview(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<Overview> {
    let (sight, now) = (Sight::of(&api, &caller).await?, Timestamp::now());
    let (survey, is_whole, me) = (&sight.survey, sight.project.is_none(), api.flocks.node());

    let mut oldest =
        Vec::from_iter(sight.flocks().filter_map(|it| it.promise_s.and(Some((it.age_s?, it)))));
    oldest.sort_by(|a, b| b.0.total_cmp(&a.0));
    let plans = plans_of_note(&sight, now);
    let totals = if is_whole {
        let totals = Totals::of(sight.jobs().map(|it| &it.job));
        Totals { bytes_remaining: totals.bytes_remaining + survey.jobs.awaited_bytes, ..totals }
    } else {
        Totals::of(&Vec::from_iter(sight.jobs().map(|it| job_for(&caller, it.job.clone()))))
    };
    let forecast = sight.plans().filter_map(|it| it.job.plan.as_ref()?.forecast).max();
    let time_left_s = forecast.map(|it| it.duration_since(now).as_secs_f64().max(0.));
    let apart = sight.jobs().filter(|line| plans.iter().all(|plan| plan.job.job != line.job.job));
    let open = apart.clone().filter(|it| is_open(&it.job) && it.job.state != JobState::Queued);
    let failed = apart.filter(|it| it.is_unmended() && it.job.ended > Some(now - DAY));
    let mut other_urls = status::running_urls(&api, |node| node != me);
    other_urls.truncate(SHOWN_MAX);

    Ok(Overview {
        site: api.name.to_string(),
        node: me.to_string(),
        other_urls,
        project: sight.project.as_ref().map(ToString::to_string),
        now,
        age_s: survey.taken.elapsed().as_secs_f64(),
        flocks: sight.flocks().fold(FlockCounts::default(), FlockCounts::with),
        oldest: oldest.into_iter().take(SHOWN_MAX).map(|it| it.1.clone()).collect(),
        totals,
        time_left_s: time_left_s.or(survey.jobs.time_left_s).filter(|_| is_whole),
        open_jobs: open.take(SHOWN_MAX).map(|it| it.shown_to(&caller)).collect(),
        failed_job_count: failed.clone().count(),
        failed_jobs: failed.take(SHOWN_MAX).map(|it| it.shown_to(&caller)).collect(),
        plans: plans.iter().map(|it| sight.plan_line(&caller, it, true)).collect(),
        whole: is_whole.then(|| WholeSite::of(&api, survey)),
    }
    .into())
}
