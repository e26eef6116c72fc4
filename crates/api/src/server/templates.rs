//! Routes that offer snapshots to every project, and make flocks from them.

use axum::Extension;
use axum::extract::State;
use flock::{
    Launched, TemplateChange, TemplateLaunchRequest, TemplateList, TemplateRequest, Templates,
};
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
    let (templates, id) = (Templates(&api.flocks), request_id.as_deref());
    let what = ("template", &project, &name, &change);
    let TemplateChange::Publish { flock, snapshot } = &change else {
        return once(&api, id, what, async { Ok(templates.remove(&name).await?) }).await;
    };
    // The request counts as done from its first commit, and the preparation has commits of its own.
    let prepared = templates.prepare(&project, flock, snapshot, &name).await;
    let publish = async { Ok(templates.publish(prepared.as_ref().map_err(Clone::clone)?).await?) };
    let answer = once(&api, id, what, publish).await;
    if let Ok(publication) = prepared {
        templates.release(publication).await;
    }
    answer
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
