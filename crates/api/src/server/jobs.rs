//! Routes that list, follow and cancel jobs, and limit how many run at once.

use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use flock::{JobView, Limits, Until};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Json, NoOptions, Path, Query, Reply, reply};
use super::once::once;
use super::paging::{Listed, Listing};
use crate::{Empty, LimitsRequest, Role};

const WAIT_MS_MAX: u64 = 60_000;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(list_jobs))
        .routes(routes!(show_job))
        .routes(routes!(cancel_job))
        .routes(routes!(limits, set_limits))
}

/// What crossed the link shows what the destination held already, which may be another project's.
pub fn job_for(caller: &Caller, mut job: JobView) -> JobView {
    if caller.is_limited() {
        (job.link_bytes, job.bytes_remaining) = (None, None);
        (job.chunks_sent, job.chunks_sent_again) = (None, None);
        job.boot_set_here = job.state == flock::JobState::Done;
        job.flocks.iter_mut().flatten().for_each(|flock| flock.link_bytes = None);
        if let Some(plan) = &mut job.plan {
            plan.projects.values_mut().chain([&mut plan.total]).for_each(|it| it.link_bytes = None);
            // It is reckoned from the bytes that remain.
            plan.forecast = None;
        }
    }
    job
}

#[derive(Serialize, ToSchema)]
struct JobPage {
    /// Oldest first.
    jobs: Vec<JobView>,
    /// Absent on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
}

/// Lists jobs: one project's, or all that the credential may see.
#[utoipa::path(get, path = "/v1/jobs", tag = "jobs", params(Listing, Scope),
    responses((status = OK, body = JobPage)))]
async fn list_jobs(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(listing): Query<Listing>,
) -> Reply<JobPage> {
    let time = |key: &str| {
        Timestamp::from_nanosecond(key.split_once('.')?.0.parse::<i64>().ok()?.into()).ok()
    };
    let since = listing.after().and_then(time).unwrap_or(Timestamp::MIN);
    let all = api.flocks.jobs_since(caller.projects(Role::ReadOnly)?, since).await?;
    let (jobs, next) = listing.page_of_sorted(all, |job| {
        let key = format!("{:020}.{}", job.created.as_nanosecond(), job.job);
        Listed { key, name: &job.flock, state: job.state }
    })?;
    Ok(JobPage { jobs: jobs.into_iter().map(|job| job_for(&caller, job)).collect(), next }.into())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Wait {
    /// Holds the reply for up to this long, a minute at most.
    wait_ms: Option<u64>,
    /// What ends the wait early.
    #[param(inline)]
    until: Option<Until>,
}

/// Describes a job, after waiting for it if asked to.
#[utoipa::path(get, path = "/v1/jobs/{id}", tag = "jobs",
    params(("id" = String, Path), Wait, Scope), responses((status = OK, body = JobView)))]
async fn show_job(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Query(Wait { wait_ms, until }): Query<Wait>,
) -> Reply<JobView> {
    let projects = caller.projects(Role::ReadOnly)?;
    let job = match wait_ms.map(|ms| Duration::from_millis(ms.min(WAIT_MS_MAX))) {
        Some(wait) => api.flocks.job_wait(projects, &id, until.unwrap_or_default(), wait).await,
        None => api.flocks.job(projects, &id).await,
    };
    reply(job.map(|job| job_for(&caller, job)))
}

/// Cancels a job.
#[utoipa::path(post, path = "/v1/jobs/{id}/cancel", tag = "jobs",
    params(("id" = String, Path), Scope), responses((status = OK, body = JobView)))]
async fn cancel_job(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    NoOptions(request): NoOptions,
) -> Reply<JobView> {
    let project = caller.projects(Role::Operator)?;
    let mut first = None;
    let cancel =
        async { Ok(api.flocks.job_cancel(project, &id).await.map(|job| first = Some(job))?) };
    once(&api, request.request_id.as_deref(), ("cancel", project, &id), cancel).await.map(drop)?;
    let job = match first {
        Some(job) => Ok(job),
        None => match api.flocks.job_cancel(project, &id).await {
            // A cancel can end its job as failed.
            Err(refusal @ flock::Error::Conflict(_)) => {
                let job = api.flocks.job(project, &id).await?;
                Some(job)
                    .filter(|job| job.has_ended() && job.state != flock::JobState::Done)
                    .ok_or(refusal)
            }
            again => again,
        },
    };
    reply(job.map(|job| job_for(&caller, job)))
}

/// Says how many jobs run at once.
#[utoipa::path(get, path = "/v1/limits", tag = "site", responses((status = OK, body = Limits)))]
async fn limits(State(api): State<Api>, Extension(caller): Extension<Caller>) -> Reply<Limits> {
    caller.whole_site(Role::ReadOnly)?;
    reply(api.flocks.limits().await)
}

/// Sets how many jobs run at once.
#[utoipa::path(post, path = "/v1/limits", tag = "site", request_body = LimitsRequest,
    responses((status = OK, body = Empty)))]
async fn set_limits(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(LimitsRequest { moves, copies, request_id }): Json<LimitsRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    let set = async { Ok(api.flocks.set_limits(moves, copies).await?) };
    once(&api, request_id.as_deref(), ("limits", moves, copies), set).await
}
