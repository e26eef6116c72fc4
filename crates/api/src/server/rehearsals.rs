//! Routes that rehearse a failover, and let a client's check into a clone's networks.

use axum::Extension;
use axum::extract::State;
use axum::response::Response;
use flock::{CheckVerdict, CloneRef, Rehearsal, RehearsalRequest, Rehearsals, RehearsedFlock};
use format::Name;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::audit::plans::author;
use super::auth::{Caller, Scope};
use super::extract::{Bulk, Json, Path, Query, Reply, postcard_reply, reply};
use super::once::asked;
use crate::{Empty, Problem, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(rehearse))
        .routes(routes!(show_rehearsal))
        .routes(routes!(judge_clone))
}

pub fn bulk_routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(exchange_frames))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct ClonePath {
    /// The rehearsal's job.
    id: String,
    /// The flock's project.
    #[param(value_type = String)]
    owner: Name,
    #[param(value_type = String)]
    flock: Name,
    /// The `id` of the flock's `clone` in the report.
    clone: String,
}

impl ClonePath {
    fn named(self) -> CloneRef {
        CloneRef { job: self.id, project: self.owner, flock: self.flock, id: self.clone }
    }
}

/// Starts to run another site's failover on clones. Returns once the job is recorded.
///
/// It takes the flocks of the request's project, or with none all.
#[utoipa::path(post, path = "/v1/site/rehearse", tag = "plans", params(Scope),
    request_body = RehearsalRequest, responses((status = OK, body = Rehearsal)))]
async fn rehearse(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<RehearsalRequest>,
) -> Reply<Rehearsal> {
    let project = caller.projects(Role::Operator)?;
    reply(Rehearsals::new(&api.flocks).start(&author(), project, &request, asked()).await)
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct Shortening {
    /// Lists only this many flocks: those that failed, and then the slowest.
    limit: Option<usize>,
}

/// Gives a rehearsal's report, as far as it has got.
#[utoipa::path(get, path = "/v1/rehearsals/{id}", tag = "plans",
    params(("id" = String, Path, description = "Its job, or `last`"), Shortening, Scope),
    responses((status = OK, body = Rehearsal)))]
async fn show_rehearsal(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Query(Shortening { limit }): Query<Shortening>,
) -> Reply<Rehearsal> {
    let job = Some(id.as_str()).filter(|id| *id != "last");
    let mut report =
        Rehearsals::new(&api.flocks).report(caller.projects(Role::ReadOnly)?, job).await?;
    if let Some(limit) = limit {
        let slowness = |it: &RehearsedFlock| {
            it.error.as_ref().map_or(it.ready_s.unwrap_or(0.), |_| f64::INFINITY)
        };
        report.flocks.sort_by(|a, b| slowness(b).total_cmp(&slowness(a)));
        report.flocks.truncate(limit);
    }
    Ok(report.into())
}

/// Records what the client's check has found of a flock that is `checking`. The first verdict stands.
#[utoipa::path(post, path = "/v1/rehearsals/{id}/clones/{owner}/{flock}/{clone}/verdict",
    tag = "plans", params(ClonePath, Scope), request_body = CheckVerdict,
    responses((status = OK, body = Empty)))]
async fn judge_clone(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(clone): Path<ClonePath>,
    Json(verdict): Json<CheckVerdict>,
) -> Reply<Empty> {
    let project = caller.projects(Role::Operator)?;
    Rehearsals::new(&api.flocks).judge(project, &clone.named(), &verdict).await?;
    Ok(Empty {}.into())
}

/// Sends Ethernet frames into a clone's private networks. With none, it waits a moment for those that come back.
#[utoipa::path(post, path = "/v1/rehearsals/{id}/clones/{owner}/{flock}/{clone}/frames",
    tag = "plans", params(ClonePath, Scope),
    request_body(description = "`Frame`s, in postcard", content_type = "application/octet-stream"),
    responses((status = OK, description = "One list of `Frame`s, in postcard")))]
async fn exchange_frames(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(clone): Path<ClonePath>,
    Bulk(frames): Bulk<Vec<host::Frame>>,
) -> Result<Response, Problem> {
    let project = caller.projects(Role::Operator)?;
    let came = Rehearsals::new(&api.flocks).exchange(project, &clone.named(), frames).await?;
    postcard_reply(&vec![came])
}
