//! Routes that name the site's networks and grant them to projects.

use axum::Extension;
use axum::extract::State;
use flock::{NetworkList, NetworkRequest};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::{Caller, Scope};
use super::extract::{Json, Path, Reply};
use super::once::once;
use crate::{Empty, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(list_networks)).routes(routes!(change_network))
}

/// Lists the networks of the request's project, or with none all of the site's.
#[utoipa::path(get, path = "/v1/networks", tag = "networks", params(Scope),
    responses((status = OK, description = "The networks", body = NetworkList)))]
async fn list_networks(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<NetworkList> {
    let project = caller.projects(Role::ReadOnly)?;
    Ok(NetworkList { networks: api.flocks.networks().await?.list(project) }.into())
}

/// Creates, changes or removes a network, or says who may use it.
#[utoipa::path(post, path = "/v1/networks/{name}", tag = "networks",
    params(("name" = String, Path)), request_body = NetworkRequest,
    responses((status = OK, description = "It is done", body = Empty)))]
async fn change_network(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Json(NetworkRequest { change, request_id }): Json<NetworkRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    let apply = async { Ok(api.flocks.change_network(&name, &change).await?) };
    let changed = once(&api, request_id.as_deref(), ("network", &name, &change), apply).await;
    let reply = api.lasting(changed).await?;
    // Also for a repeat of the request.
    api.flocks.confirm_network(&name).await?;
    Ok(reply)
}
