//! Routes for the VMs of hosts that are lost.

use axum::Extension;
use axum::extract::State;
use flock::{RelaunchedFlocks, SiteSettings, SiteSettingsRequest};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Json, Reply, reply};
use super::once::once;
use crate::{Empty, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(settings, change_settings)).routes(routes!(relaunch))
}

/// Gives the settings of the whole site.
#[utoipa::path(get, path = "/v1/site/settings", tag = "site",
    responses((status = OK, body = SiteSettings)))]
async fn settings(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<SiteSettings> {
    caller.whole_site(Role::ReadOnly)?;
    reply(api.flocks.site_settings().await)
}

/// Changes the settings of the whole site. A project's own come first.
#[utoipa::path(post, path = "/v1/site/settings", tag = "site", request_body = SiteSettingsRequest,
    responses((status = OK, body = Empty)))]
async fn change_settings(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<SiteSettingsRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    let apply = async { Ok(api.flocks.change_site_settings(&request).await?) };
    once(&api, request.request_id.as_deref(), ("site settings", &request), apply).await
}

/// Starts the VMs of every host that is down on other hosts, for the request's project or with none for all.
///
/// It returns once they have started. A repeat finds only the VMs that are left.
#[utoipa::path(post, path = "/v1/site/relaunch", tag = "site", params(Scope), request_body = Empty,
    responses((status = OK, body = RelaunchedFlocks)))]
async fn relaunch(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(Empty {}): Json<Empty>,
) -> Reply<RelaunchedFlocks> {
    reply(api.flocks.relaunch(caller.projects(Role::Operator)?).await)
}
