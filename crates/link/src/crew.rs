//! Calls to this site's link nodes.
//!
//! Work over a slow link may take any time, so these calls have no limit. A node that stops
//! answering pings ends them instead, and is passed over for a while.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catalog::Role;
use format::Name;
use parking_lot::Mutex;
use rpc::{Connection, Method, Peer, RpcError};
use serde::{Deserialize, Serialize};
use site::Site;

use crate::calls::{Brought, Fault};
use crate::lags::{LAG_MAX, Lags};
use crate::{Class, LANE, LinkError};

const PING_EVERY: Duration = Duration::from_millis(500);
const PING_TIME_MAX: Duration = Duration::from_secs(2);
const SUSPECT_FOR: Duration = Duration::from_secs(3);
const CREW_WITH_QUIET_MIN: usize = 8;
const NODES_PER_QUIET: usize = 4;

#[derive(Serialize, Deserialize)]
pub struct Ping;

impl Method for Ping {
    const NAME: &str = "link.ping.v1";
    type Reply = ();
}

#[derive(Clone)]
pub struct Crew {
    pub site: Site,
    failed_at: Arc<Mutex<HashMap<Name, Instant>>>,
    lags: Arc<Mutex<Lags>>,
}

impl Crew {
    pub fn new(site: Site) -> Crew {
        Crew { site, failed_at: Arc::default(), lags: Arc::default() }
    }

    /// The link nodes worth calling, in order of name; or all of them, if none seems so.
    pub async fn nodes(&self) -> Result<Vec<Peer>, LinkError> {
        let members =
            tokio::time::timeout(PING_TIME_MAX, self.site.catalog().members_loaded()).await;
        let members = members.map_err(|_| {
            LinkError::Unavailable(
                "this site's catalog does not answer; check `flockshift status`".into(),
            )
        })?;
        let members = members.borrow().clone();
        let all: Vec<Peer> = members.with_role(Role::Link).map(catalog::Node::peer).collect();
        let failed_at = self.failed_at.lock();
        let doubt = |peer: &Peer| {
            (
                failed_at.get(&peer.name).is_some_and(|at| at.elapsed() < SUSPECT_FOR),
                !members.is_up(&peer.name),
            )
        };
        let least = all.iter().map(doubt).min();
        let least = least.ok_or_else(|| {
            LinkError::Unavailable("this site has no link node; join one with the link role".into())
        })?;
        Ok(all.iter().filter(|peer| doubt(peer) <= least).cloned().collect())
    }

    /// Those of them that work for a class. In a large crew the first few are kept for guests, so that a
    /// miss meets idle processors and no queue but the shared link's.
    pub async fn nodes_for(&self, class: Class) -> Result<Vec<Peer>, LinkError> {
        let mut nodes = self.nodes().await?;
        let quiet =
            if nodes.len() < CREW_WITH_QUIET_MIN { 0 } else { nodes.len() / NODES_PER_QUIET };
        match class {
            Class::Demand if quiet > 0 => nodes.truncate(quiet),
            Class::Bulk => drop(nodes.drain(..quiet)),
            Class::Demand | Class::Boot => {}
        }
        Ok(nodes)
    }

    pub fn peer(&self, name: &Name) -> Option<Peer> {
        self.site.catalog().members().borrow().get(name).map(catalog::Node::peer)
    }

    /// Calls the node that `key` picks, and then up to two others if that one fails.
    pub async fn call_any<M: Method>(
        &self,
        class: Class,
        key: u64,
        request: &M,
    ) -> Result<M::Reply, LinkError> {
        Ok(self.call_one(class, key, request).await?.1)
    }

    /// As [`Self::call_any`], and learns how slow the node is.
    pub async fn fault(
        &self,
        key: u64,
        fault: &Fault,
    ) -> Result<Result<Brought, LinkError>, LinkError> {
        let began = Instant::now();
        let (node, brought) = self.call_one(Class::Demand, key, fault).await?;
        let (now, took) = (Instant::now(), began.elapsed());
        let lag = |brought: &Brought| took.checked_sub(brought.round_trip).unwrap_or(took);
        self.lags.lock().note(now, &node.name, brought.as_ref().map_or(LAG_MAX, lag));
        Ok(brought)
    }

    async fn call_one<M: Method>(
        &self,
        class: Class,
        key: u64,
        request: &M,
    ) -> Result<(Peer, M::Reply), LinkError> {
        let mut tries = 0;
        loop {
            let mut nodes = self.nodes_for(class).await?;
            let mut home = (key % nodes.len() as u64) as usize;
            if class == Class::Demand {
                home = self.lags.lock().choose(Instant::now(), &nodes, home);
            }
            let node = nodes.swap_remove((home + tries) % nodes.len());
            match self.call(&node, request).await {
                Err(_) if tries < 2 => tries += 1,
                reply => return Ok((node, reply?)),
            }
        }
    }

    /// Calls the first node that answers, which is the one that acts for the whole site. Two may
    /// do so for a moment, which only lengthens a queue.
    pub async fn call_first<M: Method>(&self, request: &M) -> Result<(Peer, M::Reply), LinkError> {
        let mut tries = 0;
        loop {
            let first = self.nodes().await?.swap_remove(0);
            match self.call(&first, request).await {
                Err(_) if tries < 2 => tries += 1,
                reply => return Ok((first, reply?)),
            }
        }
    }

    /// The replies of those nodes that give one promptly.
    pub async fn call_all<M: Method>(&self, request: &M) -> Vec<M::Reply> {
        let nodes = self.nodes().await.unwrap_or_default();
        let calls = Vec::from_iter(
            nodes
                .iter()
                .map(|node| self.site.endpoint().call_on(LANE, node, request, PING_TIME_MAX)),
        );
        futures::future::join_all(calls).await.into_iter().flatten().collect()
    }

    pub async fn call<M: Method>(&self, node: &Peer, request: &M) -> Result<M::Reply, RpcError> {
        let connection = self.connect(node, self.site.endpoint().pooled(LANE, node)).await?;
        self.call_over(node, &connection, request).await
    }

    /// A connection of the caller's own. Closing it ends the work asked for over it.
    pub async fn open(&self, node: &Peer) -> Result<Connection, RpcError> {
        self.connect(node, self.site.endpoint().connect(node)).await
    }

    async fn connect(
        &self,
        node: &Peer,
        dial: impl Future<Output = Result<Connection, RpcError>>,
    ) -> Result<Connection, RpcError> {
        let silent = |_| RpcError::Unreachable(format!("link node {}: no answer", node.name));
        let connection = tokio::time::timeout(PING_TIME_MAX, dial).await.map_err(silent).flatten();
        connection.inspect_err(|_| self.suspect(node))
    }

    pub async fn call_over<M: Method>(
        &self,
        node: &Peer,
        connection: &Connection,
        request: &M,
    ) -> Result<M::Reply, RpcError> {
        let falls_silent = async {
            loop {
                tokio::time::sleep(PING_EVERY).await;
                if connection.idle_for() >= PING_EVERY {
                    _ = tokio::time::timeout(PING_TIME_MAX, connection.call(&Ping)).await;
                }
                if connection.idle_for() >= PING_EVERY + PING_TIME_MAX {
                    connection.close();
                    return Err(RpcError::TimedOut(node.name.clone()));
                }
            }
        };
        let reply = tokio::select! {
            biased;
            reply = connection.call(request) => reply,
            silence = falls_silent => silence,
        };
        // An earlier release refuses a newer call. Passing it over would give the site two pacers.
        if let Err(RpcError::Refused(_)) = reply
            && let Ok(Ok(_)) = tokio::time::timeout(PING_TIME_MAX, connection.call(&Ping)).await
        {
            return reply;
        }
        reply.inspect_err(|_| self.suspect(node))
    }

    fn suspect(&self, node: &Peer) {
        self.failed_at.lock().insert(node.name.clone(), Instant::now());
    }
}
