//! The site's nodes, with those that need a look first.

use std::collections::BTreeMap;

use axum::Extension;
use axum::extract::State;
use catalog::NodeState;
use serde::{Deserialize, Serialize};
use site::NodeHealth;
use utoipa::{IntoParams, ToSchema};

use super::Sight;
use super::slice::{Search, Slice};
use crate::Role;
use crate::server::Api;
use crate::server::auth::Caller;
use crate::server::extract::{Query, Reply};

#[derive(Default, Serialize, ToSchema)]
pub struct NodeCounts {
    total: usize,
    down: usize,
    /// Up, but unreached, full, catching up, failing to repair, or not active.
    troubled: usize,
}

impl NodeCounts {
    pub fn of<'a>(nodes: impl IntoIterator<Item = &'a NodeHealth>) -> Self {
        nodes.into_iter().fold(Self::default(), |counts, node| Self {
            total: counts.total + 1,
            down: counts.down + usize::from(!node.up),
            troubled: counts.troubled + usize::from(node.up && is_troubled(node)),
        })
    }
}

fn is_troubled(node: &NodeHealth) -> bool {
    let is_behind = node.catching_up || node.last_error.is_some();
    !node.up || node.unreached || node.full || is_behind || node.state != NodeState::Active
}

fn roles(node: &NodeHealth) -> impl Iterator<Item = String> {
    node.roles.iter().map(|role| format!("{role:?}").to_lowercase())
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Wanted {
    /// Words that are all in a node's name, rack or roles.
    search: Option<String>,
    /// Only those that are down or troubled.
    #[serde(default)]
    troubled: bool,
    #[serde(default)]
    offset: usize,
}

#[derive(Serialize, ToSchema)]
pub struct NodeRows {
    /// Those that are down first, and then the troubled ones.
    nodes: Vec<NodeHealth>,
    slice: Slice,
    /// Of all nodes, whatever was searched for.
    roles: BTreeMap<String, NodeCounts>,
}

/// Gives the web page 25 nodes, and counts of them all by role.
#[utoipa::path(get, path = "/v1/overview/nodes", tag = "page", params(Wanted),
    responses((status = OK, body = NodeRows)))]
pub async fn overview_nodes(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Query(wanted): Query<Wanted>,
) -> Reply<NodeRows> {
    caller.whole_site(Role::ReadOnly)?;
    let (sight, search) = (Sight::of(&api, &caller).await?, Search::new(wanted.search.as_deref()));
    let all = &sight.survey.status.health.nodes;
    let mut found = Vec::from_iter(all.iter().filter(|node| {
        (!wanted.troubled || is_troubled(node))
            && search.is_in(|| {
                format!("{} {} {}", node.name, node.rack, Vec::from_iter(roles(node)).join(" "))
            })
    }));
    found.sort_by_key(|node| (node.up, !is_troubled(node)));
    let (nodes, slice) = Slice::of(found, wanted.offset);
    let mut by_role = BTreeMap::<_, Vec<_>>::new();
    for node in all {
        roles(node).for_each(|role| by_role.entry(role).or_default().push(node));
    }
    let roles = by_role.into_iter().map(|(role, nodes)| (role, NodeCounts::of(nodes))).collect();
    Ok(NodeRows { nodes: nodes.into_iter().cloned().collect(), slice, roles }.into())
}
