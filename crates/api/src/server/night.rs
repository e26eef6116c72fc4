//! The web page that shows the night at a glance, and the routes that only it needs.

pub mod problems;
mod rows;

use std::collections::HashSet;

use axum::Extension;
use axum::extract::State;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use flock::JobMap;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use self::problems::StandingProblem;
use self::rows::{JobTable, Wanted};
use super::auth::Caller;
use super::extract::{Path, Query, Reply, reply};
use super::history::{self, LinkHistory};
use super::{Api, status};
use crate::{Problem, Role, Status};

const POLICY: &str = "default-src 'self'; frame-ancestors 'none'";
const FILES: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("../../web/night.html")),
    ("/night.css", "text/css; charset=utf-8", include_str!("../../web/night.css")),
    ("/night.js", "text/javascript; charset=utf-8", include_str!("../../web/night.js")),
];

pub fn routes() -> OpenApiRouter<Api> {
    let routes = OpenApiRouter::new()
        .routes(routes!(night))
        .routes(routes!(link_history))
        .routes(routes!(job_map));
    FILES.into_iter().fold(routes, |routes, (path, kind, text)| {
        let file = move |Extension(caller): Extension<Caller>| async move {
            match caller.whole_site(Role::ReadOnly) {
                Ok(()) => ([(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY)], text)
                    .into_response(),
                Err(problem) => refusal(problem),
            }
        };
        routes.route(path, get(file))
    })
}

/// A failure as a page, for someone who asked for the page.
pub fn refusal(problem: Problem) -> Response {
    let cause = problem.error.replace('&', "&amp;").replace('<', "&lt;");
    let page = include_str!("../../web/refused.html").replace("{cause}", &cause);
    let (mut head, _) = problem.into_response().into_parts();
    head.headers.remove(CONTENT_TYPE);
    (head, [(CONTENT_TYPE, FILES[0].1), (CONTENT_SECURITY_POLICY, POLICY)], page).into_response()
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
    let (status, queues) =
        tokio::join!(Box::pin(status::status(&api)), api.flocks.queued_elsewhere());
    // After the queues, so that a job that is offered meanwhile is in one list at least.
    let (status, mut jobs) = (status?, api.flocks.jobs(None).await?.jobs);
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
    let problems = problems::date(&api, &status).await?;
    let table = rows::choose(jobs, &wanted, jiff::Timestamp::now())?;
    Ok(Night { status, problems, table, silent_sites }.into())
}

/// Gives the last day's bytes on the link, by class, in steps of ten seconds.
#[utoipa::path(get, path = "/v1/link/history", tag = "site",
    responses((status = OK, body = LinkHistory)))]
async fn link_history(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<LinkHistory> {
    caller.whole_site(Role::ReadOnly)?;
    reply(history::read(api.site.catalog()).await)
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
