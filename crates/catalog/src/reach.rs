//! Whether a node's port can be reached. A node that can still dial out learns this only by asking.

use std::net::SocketAddr;
use std::time::Duration;

use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rpc::{Endpoint, Peer, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

const DIAL_TIMEOUT: Duration = Duration::from_secs(3);
/// How long one way is tried alone, so that a node which can be reached costs one connection.
const HEAD_START: Duration = Duration::from_millis(500);

/// Asks whether a new connection to a node can be opened.
#[derive(Serialize, Deserialize)]
struct DialBack {
    peer: Peer,
    last_address: Option<String>,
}

rpc::method!(DialBack, "node.dial-back.v2" -> Option<Way>);

#[derive(Serialize, Deserialize)]
struct Ping;

rpc::method!(Ping, "node.ping.v1" -> ());

/// How a witness reached a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Way {
    /// It has no host name.
    Direct,
    /// By its host name, which resolved to this.
    Named(String),
    /// By the address that its host name had before.
    Remembered,
}

pub enum Finding {
    Reached(Way),
    /// By no witness. Holds each that tried, and whether it takes new connections itself.
    Unreached(Vec<(Name, bool)>),
}

impl Finding {
    /// Whether the fault is the node's own. That takes two witnesses or one of the `voters`, since
    /// any other may itself be at fault.
    ///
    /// A witness counts only if it takes new connections. A fault that stops them everywhere is best
    /// ridden out on those that are open.
    pub fn is_shut_out(&self, voters: &[Peer]) -> bool {
        let Self::Unreached(tried) = self else { return false };
        let sound = Vec::from_iter(tried.iter().filter(|(_, is_open)| *is_open).map(|it| &it.0));
        sound.len() >= 2 || voters.iter().any(|voter| sound.contains(&&voter.name))
    }
}

/// Makes this node a witness for others.
pub fn serve(endpoint: &Endpoint, router: &Router) {
    router.handle(|_, Ping| async {});
    router.handle_with(endpoint, |endpoint, _, DialBack { peer, last_address }| async move {
        if !has_host_name(&peer) {
            return can_dial(&endpoint, &peer).await.then_some(Way::Direct);
        }
        match timeout(DIAL_TIMEOUT, endpoint.locate(&peer, last_address.as_ref())).await {
            Ok(Some(address)) => Some(Way::Named(address)),
            _ => can_dial(&endpoint, &peer).await.then_some(Way::Remembered),
        }
    });
}

pub fn has_host_name(peer: &Peer) -> bool {
    peer.address.parse::<SocketAddr>().is_err()
}

async fn can_dial(endpoint: &Endpoint, peer: &Peer) -> bool {
    matches!(timeout(DIAL_TIMEOUT, endpoint.connect(peer)).await, Ok(Ok(_)))
}

/// Whether `peer` answers this node, over a connection that may be open already.
pub async fn answers(endpoint: &Endpoint, peer: &Peer) -> bool {
    endpoint.call(peer, &Ping, DIAL_TIMEOUT).await.is_ok()
}

/// Whether `witness` answers, and can open a connection to `peer`.
pub async fn reaches(endpoint: &Endpoint, witness: &Peer, peer: &Peer) -> bool {
    let ask = DialBack { peer: peer.clone(), last_address: None };
    matches!(endpoint.call(witness, &ask, 2 * DIAL_TIMEOUT).await, Ok(Some(_)))
}

/// Asks the witnesses in turn, until one has reached `me`.
pub async fn ask_witnesses(
    endpoint: &Endpoint,
    me: &Peer,
    last_address: Option<String>,
    witnesses: &[Peer],
) -> Finding {
    let ask = &DialBack { peer: me.clone(), last_address };
    let mut asks = FuturesUnordered::new();
    for (turn, witness) in (0..).zip(witnesses) {
        asks.push(async move {
            sleep(turn * HEAD_START).await;
            Some(match endpoint.call(witness, ask, 3 * DIAL_TIMEOUT).await.ok()? {
                Some(way) => Ok(way),
                None => Err((witness.name.clone(), can_dial(endpoint, witness).await)),
            })
        });
    }
    let mut tried = Vec::new();
    while let Some(answer) = asks.next().await {
        match answer {
            Some(Ok(way)) => return Finding::Reached(way),
            Some(Err(witness)) => tried.push(witness),
            None => {}
        }
    }
    Finding::Unreached(tried)
}
