//! The night at a glance: the site's state with its jobs, the link's history, and what has arrived of a job.

pub mod problems;
mod rows;

use std::collections::HashSet;

use axum::Extension;
use axum::extract::State;
use flock::{JobMap, JobView};
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::problems::StandingProblem;
use self::rows::{JobTable, Wanted};
use super::auth::Caller;
use super::extract::{Path, Query, Reply, reply};
use super::history::{self, LinkHistory, Stretch};
use super::{Api, status};
use crate::{Problem, Role, Status};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(night))
        .routes(routes!(link_history))
        .routes(routes!(job_map))
}

#[derive(Serialize, ToSchema)]
struct Night {
    status: Status,
    /// What `status` says is wrong, and since when.
    problems: Vec<StandingProblem>,
    #[serde(flatten)]
    table: JobTable,
    /// The paired sites that did not say what they have queued.
    silent_sites: Vec<String>,
}

/// Gives the site's state, its problems with their ages, and its jobs with those queued for it.
#[utoipa::path(get, path = "/v1/night", tag = "site", params(Wanted), responses((status = OK, body = Night)))]
async fn night(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(wanted): Query<Wanted>,
) -> Reply<Night> {
    caller.whole_site(Role::ReadOnly)?;
    let (status, (jobs, silent_sites)) =
        tokio::try_join!(Box::pin(status::status(&api)), Box::pin(all_jobs(&api)))?;
    let problems = problems::date(&api, &status).await?;
    let table = rows::choose(jobs, &wanted, jiff::Timestamp::now())?;
    Ok(Night { status, problems, table, silent_sites }.into())
}

/// This site's jobs and those that are queued for it, [apportioned](flock::Flocks::apportion), and the
/// paired sites that did not say what they have queued.
pub(super) async fn all_jobs(api: &Api) -> Result<(Vec<JobView>, Vec<String>), Problem> {
    let queues = api.flocks.queued_elsewhere().await;
    // After the queues, so that a job that is offered meanwhile is in one list at least.
    let mut jobs = api.flocks.jobs(None).await?.jobs;
    api.flocks.apportion(&mut jobs).await?;
    let mut silent_sites = Vec::new();
    for (site, queued) in queues? {
        silent_sites.extend(queued.is_none().then(|| site.to_string()));
        let mut queued = queued.unwrap_or_default();
        if !queued.is_empty() {
            let known: HashSet<_> = jobs.iter().map(|job| &job.job).collect();
            queued.retain(|job| !known.contains(&job.job));
        }
        jobs.extend(queued);
    }
    Ok((jobs, silent_sites))
}

/// Gives the bytes on the link by class: the last day's in steps of ten seconds, unless asked for less.
#[utoipa::path(get, path = "/v1/link/history", tag = "site", params(Stretch),
    responses((status = OK, body = LinkHistory)))]
async fn link_history(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(stretch): Query<Stretch>,
) -> Reply<LinkHistory> {
    caller.whole_site(Role::ReadOnly)?;
    reply(history::read(api.site.catalog(), stretch).await)
}

/// Shows what has arrived of a job's disks: of each at its destination, and of all together at its source.
#[utoipa::path(get, path = "/v1/jobs/{id}/map", tag = "jobs", params(("id" = String, Path)),
    responses((status = OK, body = JobMap)))]
async fn job_map(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
) -> Reply<JobMap> {
    caller.whole_site(Role::ReadOnly)?;
    reply(api.flocks.job_map(&id).await)
}
