//! Routes that act on many flocks as one job, and their dry runs.

use axum::Extension;
use axum::extract::State;
use flock::{
    FailoverRequest, JobView, PlanCommand, PlanFlock, PlanRequest, PlanTrial, SiteMoveRequest,
};
use format::Name;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::audit::plans::author;
use super::auth::{Caller, Scope};
use super::extract::{Json, Path, Query, Reply, reply};
use super::jobs::job_for;
use super::once::asked;
use super::paging::{Listed, Listing};
use crate::{Code, Problem, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(run_plan))
        .routes(routes!(try_plan))
        .routes(routes!(evacuate))
        .routes(routes!(try_evacuation))
        .routes(routes!(fail_over))
        .routes(routes!(try_failover))
        .routes(routes!(fail_back))
        .routes(routes!(try_failback))
        .routes(routes!(list_plan_flocks))
}

async fn start(
    api: &Api,
    caller: &Caller,
    project: Option<&Name>,
    command: PlanCommand,
) -> Reply<JobView> {
    let started = api.flocks.start_plan_for(Some(&author()), project, &command, asked()).await;
    reply(started.map(|job| job_for(caller, job)))
}

async fn trial(
    api: &Api,
    caller: &Caller,
    project: Option<&Name>,
    command: PlanCommand,
) -> Reply<PlanTrial> {
    reply(api.flocks.try_command(project, &command, !caller.is_limited()).await)
}

/// The one project that a command on the whole site has been narrowed to.
fn site_scope(caller: &Caller, needed: Role) -> Result<Option<&Name>, Problem> {
    caller.whole_site(needed).map(|()| caller.named_project())
}

/// Starts a list of moves and copies. Returns once its job is recorded.
#[utoipa::path(post, path = "/v1/plans", tag = "plans", params(Scope),
    request_body = PlanRequest, responses((status = OK, body = JobView)))]
async fn run_plan(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<PlanRequest>,
) -> Reply<JobView> {
    let project = caller.projects(Role::Operator)?;
    start(&api, &caller, project, PlanCommand::List(request)).await
}

/// Says what a list of moves and copies would send, and which would fail.
#[utoipa::path(post, path = "/v1/plans/estimate", tag = "plans", params(Scope),
    request_body = PlanRequest, responses((status = OK, body = PlanTrial)))]
async fn try_plan(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<PlanRequest>,
) -> Reply<PlanTrial> {
    let project = caller.projects(Role::Operator)?;
    trial(&api, &caller, project, PlanCommand::List(request)).await
}

/// Starts to move every flock to another site. Returns once the job is recorded.
#[utoipa::path(post, path = "/v1/site/evacuate", tag = "plans", params(Scope),
    request_body = SiteMoveRequest, responses((status = OK, body = JobView)))]
async fn evacuate(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<SiteMoveRequest>,
) -> Reply<JobView> {
    let project = site_scope(&caller, Role::Admin)?;
    start(&api, &caller, project, PlanCommand::Evacuate(request)).await
}

/// Says what an evacuation would send, and which flocks would fail.
#[utoipa::path(post, path = "/v1/site/evacuate/estimate", tag = "plans", params(Scope),
    request_body = SiteMoveRequest, responses((status = OK, body = PlanTrial)))]
async fn try_evacuation(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<SiteMoveRequest>,
) -> Reply<PlanTrial> {
    let project = site_scope(&caller, Role::Operator)?;
    trial(&api, &caller, project, PlanCommand::Evacuate(request)).await
}

/// Starts to take over every flock of a lost site. Returns once the job is recorded.
#[utoipa::path(post, path = "/v1/site/failover", tag = "plans", params(Scope),
    request_body = FailoverRequest, responses((status = OK, body = JobView)))]
async fn fail_over(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<FailoverRequest>,
) -> Reply<JobView> {
    let project = site_scope(&caller, Role::Admin)?;
    start(&api, &caller, project, PlanCommand::Failover(request)).await
}

/// Says which flocks a failover would take, and which would fail.
#[utoipa::path(post, path = "/v1/site/failover/estimate", tag = "plans", params(Scope),
    request_body = FailoverRequest, responses((status = OK, body = PlanTrial)))]
async fn try_failover(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<FailoverRequest>,
) -> Reply<PlanTrial> {
    let project = site_scope(&caller, Role::Operator)?;
    trial(&api, &caller, project, PlanCommand::Failover(request)).await
}

/// Starts to move back the flocks that an evacuation or a failover brought here. Returns once the job is recorded.
#[utoipa::path(post, path = "/v1/site/failback", tag = "plans", params(Scope),
    request_body = SiteMoveRequest, responses((status = OK, body = JobView)))]
async fn fail_back(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<SiteMoveRequest>,
) -> Reply<JobView> {
    let project = site_scope(&caller, Role::Admin)?;
    start(&api, &caller, project, PlanCommand::Failback(request)).await
}

/// Says what a failback would send, and which flocks would fail.
#[utoipa::path(post, path = "/v1/site/failback/estimate", tag = "plans", params(Scope),
    request_body = SiteMoveRequest, responses((status = OK, body = PlanTrial)))]
async fn try_failback(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<SiteMoveRequest>,
) -> Reply<PlanTrial> {
    let project = site_scope(&caller, Role::Operator)?;
    trial(&api, &caller, project, PlanCommand::Failback(request)).await
}

#[derive(Serialize, ToSchema)]
struct PlanFlockPage {
    /// By project and name.
    flocks: Vec<PlanFlock>,
    /// Absent on the last page.
    #[serde(skip_serializing_if = "Option::is_none")]
    next: Option<String>,
}

/// Lists a plan's flocks.
#[utoipa::path(get, path = "/v1/jobs/{id}/flocks", tag = "plans",
    params(("id" = String, Path), Listing, Scope), responses((status = OK, body = PlanFlockPage)))]
async fn list_plan_flocks(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(id): Path<String>,
    Query(listing): Query<Listing>,
) -> Reply<PlanFlockPage> {
    let job = job_for(&caller, api.flocks.job(caller.projects(Role::ReadOnly)?, &id).await?);
    let no_plan = || Code::NotFound.because(format!("job {id} is not a plan, and has one flock"));
    let (flocks, next) = listing.page(job.flocks.ok_or_else(no_plan)?, |it| Listed {
        key: format!("{}/{}", it.project, it.flock),
        name: &it.flock,
        state: it.state,
    })?;
    Ok(PlanFlockPage { flocks, next }.into())
}
