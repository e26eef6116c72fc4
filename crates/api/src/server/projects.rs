//! Routes that list projects and set their quotas and settings.

use axum::Extension;
use axum::extract::State;
use flock::{ProjectChanged, ProjectList, ProjectRequest};
use format::Name;
use jiff::Timestamp;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Json, Path, Reply, reply};
use super::once::once;
use crate::{Credential, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(list_projects)).routes(routes!(change_project))
}

/// Gives the usage and the quota of the request's project, or with none of every project.
#[utoipa::path(get, path = "/v1/projects", tag = "projects", params(Scope),
    responses((status = OK, description = "The projects", body = ProjectList)))]
async fn list_projects(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<ProjectList> {
    let only = caller.projects(Role::ReadOnly)?;
    let credentials = api.site.catalog().list::<Credential>("").await?.into_iter();
    let working = credentials.filter(|(_, one)| one.works_at(Timestamp::now()));
    let with_credentials = Vec::from_iter(working.filter_map(|(_, one)| one.project));
    reply(api.flocks.projects(only, &with_credentials).await)
}

/// Changes a project's quota and settings at this site.
#[utoipa::path(post, path = "/v1/projects/{name}", tag = "projects",
    params(("name" = String, Path)), request_body = ProjectRequest,
    responses((status = OK, description = "It is done", body = ProjectChanged)))]
async fn change_project(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<Name>,
    Json(request): Json<ProjectRequest>,
) -> Reply<ProjectChanged> {
    caller.whole_site(Role::Admin)?;
    if request.dry_run {
        return reply(api.flocks.try_project(&name, &request).await);
    }
    let apply = async { Ok(api.flocks.change_project(&name, &request).await?) };
    let done = once(&api, request.request_id.as_deref(), ("project", &name, &request), apply).await;
    _ = if request.settings.lock_s.is_some() { api.lasting(done).await } else { done }?;
    if request.settings.protection.is_some() {
        // Apart from the request's record, over which the flocks' transactions would conflict.
        api.flocks.spread_schedule(&name).await?;
    }
    Ok(ProjectChanged::default().into())
}
