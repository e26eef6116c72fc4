//! Routes of an import that follows running VMs.

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use flock::follow::{CutoverRequest, LaunchTrial, Report};
use flock::{Follows, JobView};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Bulk, Json, NoOptions, Path, Reply, postcard_reply, reply};
use super::jobs::job_for;
use super::once::once;
use crate::{Empty, Problem, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(follow))
        .routes(routes!(try_launch))
        .routes(routes!(cutover))
}

/// Reports are not audited, since there are two a second.
pub fn bulk_routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(report))
}

/// Makes a job of an open import whose VMs still run. The site launches its flock once it is committed.
#[utoipa::path(post, path = "/v1/imports/{id}/follow", tag = "imports",
    params(("id" = String, Path), Scope), responses((status = OK, body = JobView)))]
async fn follow(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    _: NoOptions,
) -> Reply<JobView> {
    let job = Follows(&api.flocks).begin(&caller.project(Role::Operator)?, &id).await;
    reply(job.map(|job| job_for(&caller, job)))
}

/// Fails if the import's flock could not be launched now. It changes nothing.
#[utoipa::path(post, path = "/v1/imports/{id}/try-launch", tag = "imports",
    params(("id" = String, Path), Scope), request_body = LaunchTrial,
    responses((status = OK, body = Empty)))]
async fn try_launch(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Json(trial): Json<LaunchTrial>,
) -> Reply<Empty> {
    let project = caller.project(Role::Operator)?;
    crate::wire::check(&trial.description, None)?;
    reply(Follows(&api.flocks).try_launch(&project, &id, &trial).await.map(|()| Empty {}))
}

/// Says how far behind its VMs an import is, and learns whether to cut over.
#[utoipa::path(post, path = "/v1/imports/{id}/report", tag = "imports",
    params(("id" = String, Path), Scope),
    request_body(description = "A `Report`, in postcard", content_type = "application/octet-stream"),
    responses((status = OK, description = "A list of one `Order`, in postcard")))]
async fn report(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Bulk(report): Bulk<Report>,
) -> Result<Response, Problem> {
    let project = caller.project(Role::Operator)?;
    postcard_reply(&vec![Follows(&api.flocks).report(&project, &id, &report).await?])
}

/// Has an import stop the VMs that it follows, and launch its flock. The job shows how that goes.
#[utoipa::path(post, path = "/v1/jobs/{id}/cutover", tag = "jobs",
    params(("id" = String, Path), Scope), request_body = CutoverRequest,
    responses((status = OK, body = Empty)))]
async fn cutover(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Json(request): Json<CutoverRequest>,
) -> Reply<Empty> {
    let project = caller.projects(Role::Operator)?;
    let ask = async { Ok(Follows(&api.flocks).cut_over(project, &id, &request).await?) };
    once(&api, request.request_id.as_deref(), ("cutover", project, &id, &request), ask).await
}
