//! Reaching the leader through another voter, for a client that is cut off from the leader alone.
//!
//! The others still hear the leader, so they would never replace it.

use std::time::Duration;

use rpc::{Method, Peer, RpcError};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::protocol::{Ballot, Leader, Relay};

/// A leader that is dead or paused has been replaced by then.
const DETOUR_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Detour(watch::Sender<Option<Silence>>);

/// A leader that others name, and that has not answered this client.
struct Silence {
    ballot: Ballot,
    since: Instant,
    via: Option<Peer>,
}

fn via_in<'a>(silence: &'a Option<Silence>, leader: &Leader) -> Option<&'a Peer> {
    silence.as_ref().filter(|silence| silence.ballot == leader.ballot)?.via.as_ref()
}

impl Detour {
    /// The voter that passes calls on, if one has to.
    pub fn via(&self, leader: &Leader) -> Option<Peer> {
        via_in(&self.0.borrow(), leader).cloned()
    }

    pub async fn changed_from(&self, leader: &Leader, via: Option<&Peer>) {
        let _ = self.0.subscribe().wait_for(|now| via_in(now, leader) != via).await;
    }

    pub async fn taken(&self) {
        let is_taken = |now: &Option<Silence>| now.as_ref().is_some_and(|now| now.via.is_some());
        let _ = self.0.subscribe().wait_for(is_taken).await;
    }

    /// The leader itself has answered, or has been replaced.
    pub fn end(&self) {
        self.0.send_if_modified(|silence| silence.take().is_some());
    }

    /// A search heard of the leader only from these `followers`. `turn` chooses among them.
    pub fn missed(&self, leader: &Leader, followers: &[Peer], turn: usize) {
        self.0.send_if_modified(|silence| {
            silence.take_if(|silence| silence.ballot != leader.ballot);
            let new = Silence { ballot: leader.ballot, since: Instant::now(), via: None };
            let Silence { since, via, .. } = silence.get_or_insert(new);
            let stays = via.as_ref().is_some_and(|via| followers.contains(via));
            let changes = !stays && !followers.is_empty() && since.elapsed() >= DETOUR_AFTER;
            if changes {
                *via = Some(followers[turn % followers.len()].clone());
            }
            changes
        });
    }

    /// A call through this voter has failed, so the next search chooses again.
    pub fn failed(&self, via: &Peer) {
        self.0.send_if_modified(|silence| {
            silence.as_mut().and_then(|silence| silence.via.take_if(|now| now == via)).is_some()
        });
    }
}

pub fn wrap<M: Method>(leader: &Leader, request: &M) -> Relay {
    let request = postcard::to_stdvec(request).expect("a request has an encoding").into();
    Relay { leader: leader.peer.clone(), method: M::NAME.into(), request }
}

pub fn unwrap<M: Method>(reply: <Relay as Method>::Reply) -> Result<M::Reply, RpcError> {
    postcard::from_bytes(&reply?).map_err(|error| RpcError::Refused(error.to_string()))
}
