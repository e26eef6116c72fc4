//! Routes that offer snapshots to every project, and make flocks from them.

use axum::Extension;
use axum::extract::State;
use flock::{Launched, TemplateLaunchRequest, TemplateList, TemplateRequest, Templates};
use format::Name;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Json, Path, Reply, reply};
use super::once::{attempt, once};
use crate::{Empty, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(list_templates))
        .routes(routes!(change_template))
        .routes(routes!(launch_template))
}

/// Lists the site's templates, which are the same for every project.
#[utoipa::path(get, path = "/v1/templates", tag = "templates", params(Scope),
    responses((status = OK, body = TemplateList)))]
async fn list_templates(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<TemplateList> {
    caller.projects(Role::ReadOnly)?;
    reply(Templates(&api.flocks).list().await)
}

/// Publishes a snapshot as a template, or removes one.
#[utoipa::path(post, path = "/v1/templates/{name}", tag = "templates",
    params(("name" = String, Path), Scope), request_body = TemplateRequest,
    responses((status = OK, description = "It is done", body = Empty)))]
async fn change_template(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<Name>,
    Json(TemplateRequest { change, request_id }): Json<TemplateRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    let project = caller.project(Role::Admin)?;
    let apply = async { Ok(Templates(&api.flocks).change(&project, &name, &change).await?) };
    once(&api, request_id.as_deref(), ("template", &project, &name, &change), apply).await
}

/// Makes a flock from a template, with new UUIDs and MAC addresses, and starts it.
#[utoipa::path(post, path = "/v1/flocks/{flock}/launch-template", tag = "templates",
    params(("flock" = String, Path), Scope), request_body = TemplateLaunchRequest,
    responses((status = OK, body = Launched)))]
async fn launch_template(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(flock): Path<Name>,
    Json(request): Json<TemplateLaunchRequest>,
) -> Reply<Launched> {
    let (project, templates) = (&caller.project(Role::Operator)?, Templates(&api.flocks));
    let attempt = attempt(project, &flock, request.request_id.as_ref());
    let launch = || templates.launch(project, &flock, request.clone());
    reply(api.flocks.conclusively(attempt, launch).await)
}
