//! Keeps a transfer from starting while either site is being upgraded.
//!
//! A link node or host of release 0.5.0 cannot read a map that has patches, so a flock could be
//! handed to a site that cannot run it. Hand-overs that have begun, and fencing, are not held up.

use std::time::Duration;

use catalog::Role;
use format::Name;
use futures::future::join_all;
use rpc::{Method, Release, Router, RpcError};
use serde::{Deserialize, Serialize};

use super::wire;
use crate::{Error, Flocks, Result};

const CONNECT_TIME_MAX: Duration = Duration::from_secs(1);
const ASK_TIME_MAX: Duration = Duration::from_secs(5);

/// Asks for one of a site's link nodes and hosts that runs an earlier release.
#[derive(Serialize, Deserialize)]
struct Behind;

impl Method for Behind {
    const NAME: &str = "flock.wan.behind.v1";
    type Reply = Option<Name>;
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    let flocks = flocks.clone();
    wan.handle(move |_, Behind| {
        let flocks = flocks.clone();
        async move { behind(&flocks).await }
    });
}

/// A node that does not answer is taken to be upgraded, since it will be before it works again.
async fn behind(flocks: &Flocks) -> Option<Name> {
    let (members, endpoint) = (flocks.members(), flocks.site.endpoint());
    let nodes = members.with_role(Role::Link).chain(members.with_role(Role::Host));
    let is_behind = |peer: rpc::Peer| async move {
        let connection = tokio::time::timeout(CONNECT_TIME_MAX, endpoint.connect(&peer)).await;
        (connection.ok()?.ok()?.release() < Release::CURRENT).then_some(peer.name)
    };
    let up =
        Vec::from_iter(nodes.filter(|node| members.is_up(&node.name)).map(catalog::Node::peer));
    join_all(up.into_iter().map(is_behind)).await.into_iter().flatten().next()
}

/// Releases only go forward, so each node asks until it has once heard that all is well.
pub async fn require_same(flocks: &Flocks, other: &Name) -> Result<()> {
    if flocks.upgraded.lock().contains(other) {
        return Ok(());
    }
    let (here, there) =
        tokio::join!(behind(flocks), flocks.link.call(other, &Behind, ASK_TIME_MAX));
    let behind = match (here, there) {
        (Some(node), _) => format!("node {node} of site {} runs", flocks.name),
        (None, Ok(Some(node))) => format!("node {node} of site {other} runs"),
        (None, Err(RpcError::Refused(why))) if why.contains(Behind::NAME) => {
            format!("site {other} is starting, or runs")
        }
        (None, Err(error)) => return Err(wire::unanswered(flocks, other, error).await),
        (None, Ok(None)) => {
            flocks.upgraded.lock().insert(other.clone());
            return Ok(());
        }
    };
    Err(Error::Unavailable(format!(
        "{behind} an earlier release; the job goes on once both sites' link nodes and hosts run {}",
        Release::CURRENT
    )))
}
