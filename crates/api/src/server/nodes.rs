//! Routes that enrol, drain and remove nodes.

use axum::Extension;
use axum::extract::State;
use catalog::Txn;
use format::Name;
use serde::Deserialize;
use serde_json::Value;
use site::AdminError;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::Caller;
use super::extract::{Json, Path, Query, Reply, reply};
use super::once::once_in_steps;
use crate::{Code, Empty, NodeAction, NodeRequest, Problem, Role};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(enrol))
        .routes(routes!(change_node))
        .routes(routes!(ok_to_stop))
}

impl From<AdminError> for Problem {
    fn from(error: AdminError) -> Self {
        match error {
            AdminError::NoSuchNode(_) => Code::NotFound.because(error),
            AdminError::Refused(_) => Code::Conflict.because(error),
            AdminError::Catalog(error) => error.into(),
        }
    }
}

/// Enrols a node. Only `node join` calls this.
#[utoipa::path(post, path = "/v1/enrol", tag = "nodes", request_body = Object,
    responses((status = OK, body = Object)))]
async fn enrol(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<Value>,
) -> Reply<Value> {
    caller.whole_site(Role::Join)?;
    reply((api.enrol)(request).await)
}

/// Drains or removes a node, or starts or ends its maintenance.
#[utoipa::path(post, path = "/v1/nodes/{node}", tag = "nodes", params(("node" = String, Path)),
    request_body = NodeRequest, responses((status = OK, body = Empty)))]
async fn change_node(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(node): Path<Name>,
    Json(NodeRequest { action, request_id }): Json<NodeRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    let change = async {
        Ok(match action {
            NodeAction::Drain => {
                api.site.drain(&node).await?;
                return Ok(api.flocks.evacuate(&node).await?);
            }
            NodeAction::Maintain => api.site.set_maintenance(&node, true).await,
            NodeAction::Activate => api.site.set_maintenance(&node, false).await,
            NodeAction::Remove => {
                require_no_vms(&api, &node, "use --force if it is lost for good").await?;
                require_other_route(&api, &node, "use --force").await?;
                disk::journal::ok_to_forget(&api.site, &node).await?;
                remove(&api, &node, false).await
            }
            NodeAction::ForceRemove => remove(&api, &node, true).await,
        }?)
    };
    let done = once_in_steps(
        &api,
        request_id.as_deref(),
        flock::Subject::node(&node),
        ("node", &node, action),
        change,
    )
    .await;
    let removes = matches!(action, NodeAction::Remove | NodeAction::ForceRemove);
    if removes { api.lasting(done).await } else { done }
}

/// Removing storage nodes by force would destroy locked snapshots, so it takes more than a token. So does
/// removing any that a restored site knows only by its key.
async fn remove(api: &Api, node: &Name, force: bool) -> Result<(), AdminError> {
    let may_go = |tx: Txn| async move {
        let is_unchecked = force || tx.get::<catalog::Node>(node).await?.is_none();
        if is_unchecked
            && flock::Pledge::any_binds(&tx).await?
            && api.site.stores_and_runs(&tx, node).await?
        {
            return Err(AdminError::Refused(format!(
                "{node} is running, and may hold locked snapshots; drain it, or stop it first"
            )));
        }
        Ok(())
    };
    api.site.remove_if(node, force, &api.link.working_nodes().await, may_go).await
}

/// Succeeds if the site would lose nothing by a node's machine stopping now, and otherwise says why not.
#[utoipa::path(get, path = "/v1/nodes/{node}/ok-to-stop", tag = "nodes",
    params(("node" = String, Path), Stopping), responses((status = OK, body = Empty)))]
async fn ok_to_stop(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(node): Path<Name>,
    Query(Stopping { restart }): Query<Stopping>,
) -> Reply<Empty> {
    const RESTART: &str = "add --restart if only its Flockshift service will restart";
    caller.whole_site(Role::ReadOnly)?;
    let members = api.site.catalog().members().borrow().clone();
    if !restart {
        // Also if it shows as down, since guests outlive their agent and its heartbeats.
        require_no_vms(&api, &node, RESTART).await?;
        if members.is_running(&node)
            && members.up_with_role(catalog::Role::Link).all(|link| link.name == node)
        {
            return Err(Code::Conflict.because(format!(
                "{node} is the only link node that is up, so commands, jobs and the reads of \
                 arriving flocks would stop; start another, or {RESTART}"
            )));
        }
        require_other_route(&api, &node, RESTART).await?;
    }
    reply(disk::journal::ok_to_stop(&api.site, &node).await.map(|()| Empty {}))
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
struct Stopping {
    /// Only the node's process stops, and starts again at once. Guests outlive that.
    #[param(required = false)]
    restart: bool,
}

async fn require_no_vms(api: &Api, node: &Name, otherwise: &str) -> Result<(), Problem> {
    match host::vm_counts(api.site.catalog()).await?.get(node) {
        None => Ok(()),
        Some(vms) => Err(Code::Conflict.because(format!(
            "{node} serves {vms} VMs; drain it, and `stop` and `launch` any that stay, or {otherwise}"
        ))),
    }
}

async fn require_other_route(api: &Api, node: &Name, otherwise: &str) -> Result<(), Problem> {
    match api.link.site_reached_only_by(&api.name, node).await? {
        None => Ok(()),
        Some(site) => Err(Code::Conflict.because(format!(
            "{node} is the only link node with a route to or from site {site}, so jobs and the reads of \
             arriving flocks would stop; check the others' routes, or {otherwise}"
        ))),
    }
}
