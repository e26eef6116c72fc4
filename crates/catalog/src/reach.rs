//! Whether a node's port can be reached. A node that can still dial out learns this only by asking.

use std::net::SocketAddr;
use std::time::Duration;

use rpc::{Endpoint, Peer, Router};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
const LOOK_UP_TIMEOUT: Duration = Duration::from_secs(1);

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

/// Whether the witness can look up its own name. One that has only an IP address cannot show this.
async fn finds_names(endpoint: &Endpoint, witness: &Peer) -> bool {
    let itself = DialBack(witness.clone());
    witness.address.parse::<SocketAddr>().is_err()
        && matches!(endpoint.call(witness, &itself, 2 * DIAL_TIMEOUT).await, Ok(Some(_)))
}

/// True if no witness reached `me`, and at least two tried. One alone may itself be at fault.
/// They are asked in turn, so a node that can be reached costs one connection.
///
/// A witness counts only if it takes new connections itself. A fault that stops them everywhere is
/// best ridden out on those that are open. Likewise, one that cannot look up `me` counts only if it
/// finds other names.
pub async fn is_shut_out(endpoint: &Endpoint, me: &Peer, witnesses: &[Peer]) -> bool {
    let mut failures = 0;
    for witness in witnesses.iter().filter(|witness| witness.name != me.name) {
        let failed = match endpoint.call(witness, &DialBack(me.clone()), 2 * DIAL_TIMEOUT).await {
            Ok(Some(true)) => return false,
            Ok(Some(false)) => true,
            Ok(None) => finds_names(endpoint, witness).await,
            Err(_) => false,
        };
        if failed && can_dial(endpoint, witness).await {
            failures += 1;
        }
    }
    failures >= 2
}
