//! Telling the leader that this node is up, and hearing who else is.

use std::sync::Arc;

use rpc::Connection;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::route::{PATIENCE, Route};
use super::{mirror, restores};
use crate::protocol::{HEARTBEAT_PERIOD, Heartbeat, Leader, Presence, PresenceDelta};
use crate::{Members, Node, Priority};

pub fn follow(route: Arc<Route>) -> watch::Receiver<Arc<Members>> {
    let (sender, receiver) = watch::channel(Arc::default());
    tokio::spawn(async move {
        tokio::select! {
            biased;
            () = sender.closed() => {}
            () = keep_fresh(&route, &sender) => {}
            () = route.seek_direct_way() => {}
            () = restores::seek(&route, &sender) => {}
        }
    });
    receiver
}

async fn keep_fresh(route: &Arc<Route>, members: &watch::Sender<Arc<Members>>) {
    let mut nodes = mirror::start::<Node>(route.clone(), Priority::Guest, "").await;
    let records = async {
        loop {
            let nodes_now = nodes.borrow_and_update().clone();
            let candidates = nodes_now.values().filter(|node| node.can_vote());
            *route.candidates.lock() = candidates.map(Node::peer).collect();
            members.send_modify(|members| Arc::make_mut(members).nodes = nodes_now);
            if nodes.changed().await.is_err() {
                return;
            }
        }
    };
    let presence = async {
        let mut cursor = Presence::default();
        loop {
            let PresenceDelta { next, changes } = route.poll(&cursor).await;
            cursor = next;
            members.send_if_modified(|members| {
                let news = !members.loaded
                    || changes.iter().any(|(name, up)| members.is_running(name) != *up);
                if news {
                    let members = Arc::make_mut(members);
                    members.loaded = true;
                    let set = Arc::make_mut(&mut members.up);
                    for (name, up) in changes {
                        if up {
                            set.insert(name)
                        } else {
                            set.remove(&name)
                        };
                    }
                }
                news
            });
        }
    };
    // Biased, so that the records are in place before the first answer marks them loaded.
    tokio::select! {
        biased;
        () = records => {}
        () = presence => {}
    }
}

/// Heartbeats take no detour. A node that the leader's machine cannot reach is no place for new work.
pub async fn beat(route: Arc<Route>) {
    let mut last = None;
    loop {
        let leader = route.current().await;
        tracing::debug!(leader = %leader.peer.name, leader.ballot.term, "sending heartbeats");
        tokio::select! {
            biased;
            () = route.changed_from(Some(&leader)) => {}
            _ = beat_to(&route, &leader, &mut last) => route.doubt(&leader).await,
        }
    }
}

/// Returns when the connection or the leader fails. The connection carries nothing else, so that
/// its closing means that this task has ended, and no large reply delays a beat.
///
/// The `last` connection stays open until this one has carried a beat. It may lead to the same
/// node, elected again, which would take its closing for this node's death.
async fn beat_to(route: &Route, leader: &Leader, last: &mut Option<Connection>) -> Option<()> {
    let connection = answered(route, leader, route.endpoint.connect(&leader.peer)).await?.ok()?;
    let mut beat = Heartbeat { voters_revision: 0 };
    loop {
        if let Some(voters) = answered(route, leader, connection.call(&beat)).await?.ok()?.ok()? {
            beat.voters_revision = voters.revision;
            if *route.voter_peers.borrow() != voters.peers {
                route.voter_peers.send_replace(voters.peers.clone());
            }
            route.saw_voters(voters);
        }
        *last = Some(connection.clone());
        tokio::select! {
            biased;
            _ = connection.closed() => return None,
            () = sleep(HEARTBEAT_PERIOD) => {}
        }
    }
}

/// Waits for a slow leader while looking for its successor. This is what moves a node's idle
/// long polls away from a leader that is paused or cut off.
async fn answered<T>(route: &Route, leader: &Leader, reply: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        reply = timeout(5 * HEARTBEAT_PERIOD, reply) => reply.ok(),
        () = route.replaced(leader, PATIENCE) => None,
    }
}
