//! Routes for the site itself: health, collection, nodes, pairing and backups.

use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use catalog::Node;
use flock::Limits;
use format::Name;
use futures::{StreamExt, TryStreamExt, stream};
use link::{Class, PairedSite};
use rpc::Peer;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::Deserialize;
use serde_json::Value;
use site::AdminError;
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::Caller;
use super::extract::{Json, Path, Query, Reply, reply};
use super::once::once;
use crate::{
    CapRequest, ClassUse, Code, Collected, Empty, LimitsRequest, LinkStatus, NodeAction,
    NodeRequest, Pair, PairRequest, Problem, Role, SiteInfo, Status, Urls,
};

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new()
        .routes(routes!(site_info))
        .routes(routes!(urls))
        .routes(routes!(site_status))
        .routes(routes!(gc))
        .routes(routes!(backup))
        .routes(routes!(limits, set_limits))
        .routes(routes!(pair))
        .routes(routes!(cap))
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

/// Gives what another site needs in order to pair with this one.
#[utoipa::path(get, path = "/v1/site", tag = "site", responses((status = OK, body = SiteInfo)))]
async fn site_info(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<SiteInfo> {
    caller.whole_site(Role::ReadOnly)?;
    let nodes = api.site.catalog().list::<Node>("").await?.into_iter();
    let link_nodes = nodes
        .filter(|(_, node)| node.has(catalog::Role::Link))
        .filter_map(|(_, node)| Some(Peer { name: node.name, address: node.wan_address? }))
        .collect();
    Ok(SiteInfo { name: api.name.clone(), ca_pem: api.ca_pem.clone(), link_nodes }.into())
}

/// Lists the API nodes that are up.
#[utoipa::path(get, path = "/v1/urls", tag = "site", responses((status = OK, body = Urls)))]
async fn urls(State(api): State<Api>, Extension(caller): Extension<Caller>) -> Reply<Urls> {
    caller.projects(Role::ReadOnly)?;
    let members = api.site.catalog().members().borrow().clone();
    let nodes = members.up_with_role(catalog::Role::Link);
    let urls = nodes.filter_map(|node| Some(format!("https://{}", node.api_address.as_ref()?)));
    Ok(Urls { urls: urls.collect() }.into())
}

/// Reports health, space, repair backlog and link use.
#[utoipa::path(get, path = "/v1/status", tag = "site", responses((status = OK, body = Status)))]
async fn site_status(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Reply<Status> {
    caller.whole_site(Role::ReadOnly)?;
    reply(status(&api).await)
}

pub async fn status(api: &Api) -> Result<Status, Problem> {
    let pairs = api.site.catalog().list::<PairedSite>("");
    let (health, pairs, usage, collection) = tokio::join!(
        disk::journal::health(&api.site),
        pairs,
        api.link.usage(),
        collect::status(&api.site)
    );
    let pair =
        |(site, pair): (String, PairedSite)| Pair { site, cap_bits_per_s: pair.cap_bits_per_s };
    let class = |(index, class): (usize, Class)| ClassUse {
        class: class.name().into(),
        received_bytes: usage.received_bytes[index],
        sent_bytes: usage.sent_bytes[index],
    };
    let link = LinkStatus {
        paired: pairs?.into_iter().map(pair).collect(),
        round_trip_ms: usage.round_trip_ms,
        classes: Class::ALL.into_iter().enumerate().map(class).collect(),
    };
    let mut health = health?;
    let vms = host::vm_counts(api.site.catalog()).await?;
    health.nodes.iter_mut().for_each(|node| node.vms = vms.get(&node.name).copied().unwrap_or(0));
    api.flocks.add_problems(&mut health).await?;
    let imports = api.flocks.open_imports().await?;
    Ok(Status { site: api.name.to_string(), health, link, imports, collection: collection? })
}

/// Runs one whole collection cycle.
#[utoipa::path(post, path = "/v1/gc", tag = "site", responses((status = OK, body = Collected)))]
async fn gc(State(api): State<Api>, Extension(caller): Extension<Caller>) -> Reply<Collected> {
    caller.whole_site(Role::Operator)?;
    reply(collect::run_cycle(&api.site).await.map_err(|error| Code::Failed.because(error)))
}

/// Returns every catalog record at one instant, the site's secrets among them.
#[utoipa::path(get, path = "/v1/backup", tag = "site", responses((status = OK, body = Object)))]
async fn backup(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Result<impl IntoResponse, Problem> {
    caller.whole_site(Role::Admin)?;
    let mut text = api.site.catalog().backup_text().boxed();
    // Any later failure can only cut the reply off.
    let start = text.try_next().await?.map(Ok);
    Ok(([(CONTENT_TYPE, "application/json")], Body::from_stream(stream::iter(start).chain(text))))
}

/// Says how many jobs run at once.
#[utoipa::path(get, path = "/v1/limits", tag = "site", responses((status = OK, body = Limits)))]
async fn limits(State(api): State<Api>, Extension(caller): Extension<Caller>) -> Reply<Limits> {
    caller.whole_site(Role::ReadOnly)?;
    reply(api.flocks.limits().await)
}

/// Sets how many jobs run at once.
#[utoipa::path(post, path = "/v1/limits", tag = "site", request_body = LimitsRequest,
    responses((status = OK, body = Empty)))]
async fn set_limits(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(LimitsRequest { moves, copies, request_id }): Json<LimitsRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    let set = async {
        let old = api.flocks.limits().await?;
        let new =
            Limits { moves: moves.unwrap_or(old.moves), copies: copies.unwrap_or(old.copies) };
        Ok(api.flocks.set_limits(new).await.map(drop)?)
    };
    once(&api, request_id.as_deref(), ("limits", moves, copies), set).await
}

/// Makes this site trust another. Pairing takes one such request at each.
#[utoipa::path(post, path = "/v1/pairs", tag = "site", request_body = PairRequest,
    responses((status = OK, body = Empty)))]
async fn pair(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Json(request): Json<PairRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    let (SiteInfo { name, ca_pem, link_nodes }, replace) = (&request.site, request.replace);
    if *name == api.name {
        return Err(Code::Invalid.because(format!("both sites are named {name}; pair two sites")));
    }
    let ca = CertificateDer::from_pem_slice(ca_pem.as_bytes()).ok();
    if link_nodes.is_empty() || ca.is_none_or(|ca| rustls::RootCertStore::empty().add(ca).is_err())
    {
        return Err(Code::Invalid.because(format!("site {name} needs a valid CA and a link node")));
    }
    let record = api.site.catalog().transact(|tx| async move {
        let old = tx.get::<PairedSite>(name).await?;
        if !replace && old.as_ref().is_some_and(|old| old.ca_pem != *ca_pem) {
            return Err(Code::Conflict.because(format!(
                "a different site named {name} is paired already; add --replace if it was rebuilt"
            )));
        }
        let cap_bits_per_s = old.and_then(|old| old.cap_bits_per_s);
        let (ca_pem, link_nodes) = (ca_pem.clone(), link_nodes.clone());
        tx.put(name, &PairedSite { name: name.clone(), ca_pem, link_nodes, cap_bits_per_s });
        Ok(())
    });
    once(&api, request.request_id.as_deref(), ("pair", name), record).await
}

/// Caps the bulk traffic that arrives from a paired site.
#[utoipa::path(post, path = "/v1/pairs/{site}/cap", tag = "site", params(("site" = String, Path)),
    request_body = CapRequest, responses((status = OK, body = Empty)))]
async fn cap(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(site): Path<Name>,
    Json(CapRequest { bits_per_s, request_id }): Json<CapRequest>,
) -> Reply<Empty> {
    caller.whole_site(Role::Admin)?;
    if bits_per_s == Some(0) {
        return Err(Code::Invalid.because("a cap of zero would stall every job; give a rate"));
    }
    let site = &site;
    let set = api.site.catalog().transact(|tx| async move {
        let unpaired = || Code::NotFound.because(link::LinkError::NotPaired(site.clone()));
        let old = tx.get::<PairedSite>(site).await?.ok_or_else(unpaired)?;
        tx.put(site, &PairedSite { cap_bits_per_s: bits_per_s, ..old });
        Ok(())
    });
    once(&api, request_id.as_deref(), ("cap", site, bits_per_s), set).await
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
                api.site.remove(&node, false).await
            }
            NodeAction::ForceRemove => api.site.remove(&node, true).await,
        }?)
    };
    once(&api, request_id.as_deref(), ("node", &node, action), change).await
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
    if !restart && members.is_up(&node) {
        require_no_vms(&api, &node, RESTART).await?;
        if members.up_with_role(catalog::Role::Link).all(|link| link.name == node) {
            return Err(Code::Conflict.because(format!(
                "{node} is the only link node that is up, so commands, jobs and the reads of \
                 arriving flocks would stop; start another, or {RESTART}"
            )));
        }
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
