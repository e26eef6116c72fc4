//! Routes for flocks. Each checks its caller and hands over to [`flock::Flocks`].

use axum::Extension;
use axum::extract::State;
use flock::{
    Committed, CopyRequest, EstimateRequest, Estimated, FlockSummary, FlockView, JobView,
    LaunchRequest, Launched, MoveRequest, PromoteRequest, ProtectRequest, Protected, PruneRequest,
    RemoveRequest, Removed, RestoreRequest, Restored, SalvageRequest, Salvaged, SnapshotRequest,
    StopRequest, Stopped, Verified,
};
use format::Name;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Json, Path, Query, Reply, reply};
use super::jobs::job_for;
use super::once::attempt;
use super::paging::{FlockListing, Listed, Listing};
use crate::{Role, Which};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(list))
        .routes(routes!(show))
        .routes(routes!(verify))
        .routes(routes!(snapshot))
        .routes(routes!(launch))
        .routes(routes!(stop))
        .routes(routes!(restore))
        .routes(routes!(promote))
        .routes(routes!(salvage))
        .routes(routes!(remove))
        .routes(routes!(prune))
        .routes(routes!(protect))
        .routes(routes!(copy))
        .routes(routes!(move_to))
        .routes(routes!(estimate))
}

trait Action {
    /// `None` also for a request that changes nothing.
    fn id(&self) -> Option<&String>;

    fn adapt_to(&mut self, _: &Caller) {}
}

macro_rules! with_ids {
    ($($request:ident)*) => {$(
        impl Action for $request {
            fn id(&self) -> Option<&String> {
                self.request_id.as_ref()
            }
        }
    )*};
}

with_ids!(SnapshotRequest LaunchRequest StopRequest RestoreRequest PromoteRequest);
with_ids!(SalvageRequest RemoveRequest CopyRequest MoveRequest);

impl Action for PruneRequest {
    fn id(&self) -> Option<&String> {
        self.request_id.as_ref().filter(|_| !self.dry_run)
    }
}

impl Action for ProtectRequest {
    fn id(&self) -> Option<&String> {
        self.request_id.as_ref().filter(|_| !self.is_dry_run())
    }
}

impl Action for EstimateRequest {
    fn id(&self) -> Option<&String> {
        None
    }

    fn adapt_to(&mut self, caller: &Caller) {
        self.hides_costs = caller.is_limited();
    }
}

/// A route that needs a role, and calls the method of the same name.
macro_rules! action {
    ($(#[doc = $doc:tt] $role:ident $method:ident $path:tt $request:ident -> $reply:ident $(, $filter:ident)?;)*) => {$(
        #[doc = $doc]
        #[utoipa::path(post, path = $path, tag = "flocks",
            params(("flock" = String, Path), Scope), request_body = $request,
            responses((status = OK, body = $reply)))]
        async fn $method(
            State(api): State<Api>,
            Extension(caller): Extension<Caller>,
            Path(flock): Path<Name>,
            Json(mut request): Json<$request>,
        ) -> Reply<$reply> {
            let project = &caller.project(Role::$role)?;
            request.adapt_to(&caller);
            let attempt = attempt(project, &flock, request.id());
            let command = || api.flocks.$method(project, &flock, request.clone());
            let done = api.flocks.conclusively(attempt, command).await;
            reply(done$(.map(|done| $filter(&caller, done)))?)
        }
    )*};
}

action! {
    /// Cuts all of a flock's disks at one instant.
    Backup snapshot "/v1/flocks/{flock}/snapshot" SnapshotRequest -> Committed;
    /// Starts a flock's VMs, or those of a clone.
    Operator launch "/v1/flocks/{flock}/launch" LaunchRequest -> Launched;
    /// Shuts a flock's VMs down and keeps their writes.
    Operator stop "/v1/flocks/{flock}/stop" StopRequest -> Stopped;
    /// Sets a stopped flock back to a snapshot.
    Operator restore "/v1/flocks/{flock}/restore" RestoreRequest -> Restored;
    /// Makes a complete copy the live flock.
    Operator promote "/v1/flocks/{flock}/promote" PromoteRequest -> Restored;
    /// Gives up the source of a flock that is still arriving. What never came then reads as errors.
    Operator salvage "/v1/flocks/{flock}/salvage" SalvageRequest -> Salvaged;
    /// Deletes a snapshot, or a stopped flock.
    Operator remove "/v1/flocks/{flock}/remove" RemoveRequest -> Removed;
    /// Thins out snapshots.
    Operator prune "/v1/flocks/{flock}/prune" PruneRequest -> Removed;
    /// Sets or ends a schedule of snapshots, copies and pruning.
    Operator protect "/v1/flocks/{flock}/protect" ProtectRequest -> Protected;
    /// Queues a copy to another site.
    Backup copy "/v1/flocks/{flock}/copy" CopyRequest -> JobView, job_for;
    /// Queues a move to another site.
    Operator move_to "/v1/flocks/{flock}/move" MoveRequest -> JobView, job_for;
    /// Says what a copy or a move would send.
    Backup estimate "/v1/flocks/{flock}/estimate" EstimateRequest -> Estimated;
}

#[derive(Serialize, ToSchema)]
struct FlockPage {
    /// By project and name.
    flocks: Vec<FlockSummary>,
    /// Absent on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
}

/// Lists flocks: one project's, or all that the credential may see.
#[utoipa::path(get, path = "/v1/flocks", tag = "flocks", params(FlockListing, Scope),
    responses((status = OK, body = FlockPage)))]
async fn list(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(listing): Query<FlockListing>,
) -> Reply<FlockPage> {
    let mut all = api.flocks.list(caller.projects(Role::ReadOnly)?).await?.flocks;
    all.retain(|flock| !listing.unprotected || flock.unprotected.is_some());
    let (flocks, next) = Listing::from(listing).page(all, |flock| Listed {
        key: format!("{},{}", flock.project, flock.name),
        name: &flock.name,
        state: flock.state,
    })?;
    Ok(FlockPage { flocks, next }.into())
}

/// Describes a flock, or one of its snapshots.
#[utoipa::path(get, path = "/v1/flocks/{flock}", tag = "flocks",
    params(("flock" = String, Path), Which, Scope), responses((status = OK, body = FlockView)))]
async fn show(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    Query(which): Query<Which>,
) -> Reply<FlockView> {
    let project = caller.project(Role::ReadOnly)?;
    reply(api.flocks.show(&project, &flock, which.snapshot.as_ref()).await)
}

/// Reads and checks every chunk of a snapshot. Damage is a reply with `ok` false.
#[utoipa::path(post, path = "/v1/flocks/{flock}/verify", tag = "flocks",
    params(("flock" = String, Path), Scope), request_body = Which,
    responses((status = OK, body = Verified)))]
async fn verify(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    Json(which): Json<Which>,
) -> Reply<Verified> {
    let project = caller.project(Role::Backup)?;
    super::withdrawn::require_storage(&api)?;
    reply(api.flocks.verify(&project, &flock, which.snapshot.as_ref()).await)
}
