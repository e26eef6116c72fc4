//! The route that locks a snapshot.

use axum::Extension;
use axum::extract::State;
use flock::{LockRequest, Locked};
use format::Name;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Json, Path, Reply, reply};
use super::once::attempt;
use crate::Role;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(lock))
}

/// Keeps a snapshot at this site until a time, against every token, schedule and paired site.
#[utoipa::path(post, path = "/v1/flocks/{flock}/lock", tag = "flocks",
    params(("flock" = String, Path), Scope), request_body = LockRequest,
    responses((status = OK, body = Locked)))]
async fn lock(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    Json(request): Json<LockRequest>,
) -> Reply<Locked> {
    caller.whole_site(Role::Admin)?;
    let project = &caller.project(Role::Admin)?;
    let attempt = attempt(project, &flock, request.request_id.as_ref());
    let lock = || api.flocks.lock(project, &flock, request.clone());
    api.lasting(reply(api.flocks.conclusively(attempt, lock).await)).await
}
