//! Whether a node's port can be reached. A node that can still dial out learns this only by asking.

use std::net::SocketAddr;
use std::time::Duration;

use rpc::{Endpoint, Peer, Router};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(1);
/// More than a site has voters, whose names alone may be in every node's hosts file.
const NAMES_TRIED_MAX: usize = 8;
const NAMES_PER_MISSING: usize = 5;

/// Asks whether a new connection to this node can be opened. A witness that cannot look up its
/// name does not say.
#[derive(Serialize, Deserialize)]
struct DialBack(Peer);

rpc::method!(DialBack, "node.dial-back.v1" -> Option<bool>);

/// Makes this node a witness for others.
pub fn serve(endpoint: &Endpoint, router: &Router) {
    router.handle_with(endpoint, |endpoint, _, DialBack(peer)| async move {
        if can_dial(&endpoint, &peer).await {
            return Some(true);
        }
        timeout(LOOK_UP_TIMEOUT, endpoint.can_find(&peer)).await.ok()?.then_some(false)
    });
}

async fn can_dial(endpoint: &Endpoint, peer: &Peer) -> bool {
    matches!(timeout(DIAL_TIMEOUT, endpoint.connect(peer)).await, Ok(Ok(_)))
}

/// Whether `witness` answers, and can open a connection to `peer`.
pub async fn reaches(endpoint: &Endpoint, witness: &Peer, peer: &Peer) -> bool {
    let answer = endpoint.call(witness, &DialBack(peer.clone()), 2 * DIAL_TIMEOUT).await;
    matches!(answer, Ok(Some(true)))
}

/// Whether the witness can look up nearly all of the first few host names among `others`, if there are any.
async fn finds_names(endpoint: &Endpoint, witness: &Peer, others: &[Peer]) -> Option<bool> {
    let named = others.iter().filter(|peer| peer.address.parse::<SocketAddr>().is_err());
    let asks = Vec::from_iter(named.take(NAMES_TRIED_MAX).cloned().map(DialBack));
    let mut missing = 0;
    for ask in &asks {
        let is_found = matches!(endpoint.call(witness, ask, 2 * DIAL_TIMEOUT).await, Ok(Some(_)));
        missing += usize::from(!is_found);
        if missing > asks.len() / NAMES_PER_MISSING {
            return Some(false);
        }
    }
    (!asks.is_empty()).then_some(true)
}

/// What the witnesses made of a node that none of them reached.
#[derive(Default)]
pub struct Findings {
    /// At least two tried. One alone may itself be at fault.
    pub is_shut_out: bool,
    /// One could not look up its name, whether or not that counts against it.
    pub name_is_gone: bool,
}

/// The witnesses are asked in turn, so a node that can be reached costs one connection.
///
/// A witness counts only if it takes new connections itself. A fault that stops them everywhere is
/// best ridden out on those that are open. Likewise, one that cannot look up `me` counts only if it
/// finds the names of `others`. If they have none, it counts only against a node that `is_spare`.
pub async fn check(
    endpoint: &Endpoint,
    me: &Peer,
    witnesses: &[Peer],
    others: &[Peer],
    is_spare: bool,
) -> Findings {
    let (mut failures, mut name_is_gone) = (0, false);
    for witness in witnesses.iter().filter(|witness| witness.name != me.name) {
        let answer = endpoint.call(witness, &DialBack(me.clone()), 2 * DIAL_TIMEOUT).await;
        let failed = match answer {
            Ok(Some(true)) => return Findings::default(),
            Ok(Some(false)) => true,
            Ok(None) => finds_names(endpoint, witness, others).await.unwrap_or(is_spare),
            Err(_) => continue,
        };
        if can_dial(endpoint, witness).await {
            failures += usize::from(failed);
            name_is_gone |= answer == Ok(None);
        }
    }
    Findings { is_shut_out: failures >= 2, name_is_gone }
}
