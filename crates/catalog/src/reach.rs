//! Whether a node's port can be reached. A node that can still dial out learns this only by asking.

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
        timeout(LOOK_UP_TIMEOUT, endpoint.can_find(&peer)).await.ok()?.then_some(())?;
        Some(can_dial(&endpoint, &peer).await)
    });
}

async fn can_dial(endpoint: &Endpoint, peer: &Peer) -> bool {
    matches!(timeout(DIAL_TIMEOUT, endpoint.connect(peer)).await, Ok(Ok(_)))
}

/// True if no witness reached `me`, and at least two tried. One alone may itself be at fault.
/// They are asked in turn, so a node that can be reached costs one connection.
///
/// A witness counts only if it takes new connections itself. A fault that stops them everywhere is
/// best ridden out on those that are open.
pub async fn is_shut_out(endpoint: &Endpoint, me: &Peer, witnesses: &[Peer]) -> bool {
    let mut failures = 0;
    for witness in witnesses.iter().filter(|witness| witness.name != me.name) {
        match endpoint.call(witness, &DialBack(me.clone()), 2 * DIAL_TIMEOUT).await {
            Ok(Some(true)) => return false,
            Ok(Some(false)) if can_dial(endpoint, witness).await => failures += 1,
            _ => {}
        }
    }
    failures >= 2
}
