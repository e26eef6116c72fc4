//! The route that changes a flock in place. What brings new bytes is an import.

use axum::Extension;
use axum::extract::State;
use flock::{Change, ChangeRequest, Changed};
use format::Name;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Json, Path, Reply, reply};
use super::once::attempt;
use crate::{Code, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(change))
}

/// Resizes or removes a disk, or changes, removes or restores VMs.
#[utoipa::path(post, path = "/v1/flocks/{flock}/change", tag = "flocks",
    params(("flock" = String, Path), Scope), request_body = ChangeRequest,
    responses((status = OK, body = Changed)))]
async fn change(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    Json(request): Json<ChangeRequest>,
) -> Reply<Changed> {
    let project = caller.project(Role::Operator)?;
    if matches!(request.change, Change::ResizeDisk { size, .. } if size > flock::DISK_BYTES_MAX) {
        return Err(Code::Invalid.because("a disk holds at most 64 TiB; add another"));
    }
    let attempt = attempt(&project, &flock, request.request_id.as_ref());
    let change = || api.flocks.change(&project, &flock, request.clone());
    reply(api.flocks.conclusively(attempt, change).await)
}
