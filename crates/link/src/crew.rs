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

use crate::calls::GetRate;
use crate::plan::basis::Pinned;
use crate::pulse::{Pulse, hedged};
use crate::stranded::Stranded;
use crate::{Class, LANE, LinkError, Tuning};

const PING_EVERY: Duration = Duration::from_millis(500);
const PING_TIME_MAX: Duration = Duration::from_secs(2);
const SUSPECT_FOR: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
pub struct Ping;

impl Method for Ping {
    const NAME: &str = "link.ping.v1";
    type Reply = ();
}

#[derive(Clone)]
pub struct Crew {
    pub site: Site,
    pub tuning: &'static Tuning,
    failed_at: Arc<Mutex<HashMap<Name, Instant>>>,
    pulses: Arc<Mutex<HashMap<Name, Pulse>>>,
    pub stranded: Stranded,
    pub pinned: Arc<Pinned>,
    /// See [`crate::Link::is_cut`].
    pub cut_off: Arc<Mutex<HashMap<Name, bool>>>,
    /// When [`crate::Link::answers`] last heard each site.
    pub heard_at: Arc<Mutex<HashMap<Name, Instant>>>,
}

impl Crew {
    pub fn new(site: Site, tuning: &'static Tuning) -> Crew {
        let (failed_at, pulses, stranded, pinned, cut_off, heard_at) = Default::default();
        Crew { site, tuning, failed_at, pulses, stranded, pinned, cut_off, heard_at }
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
                !members.works_as(&peer.name, Role::Link),
            )
        };
        let least = all.iter().map(doubt).min();
        let least = least.ok_or_else(|| {
            LinkError::Unavailable("this site has no link node; join one with the link role".into())
        })?;
        Ok(all.iter().filter(|peer| doubt(peer) <= least).cloned().collect())
    }

    pub fn peer(&self, name: &Name) -> Option<Peer> {
        self.site.catalog().members().borrow().get(name).map(catalog::Node::peer)
    }

    /// Calls the node that `key` picks, and then up to two others if that one fails. A guest's
    /// call also goes to another as soon as that one falls silent, and the first reply counts.
    pub async fn call_any<T, M: Method<Reply = Result<T, LinkError>>>(
        &self,
        towards: &Name,
        class: Class,
        key: u64,
        request: &M,
    ) -> Result<T, LinkError> {
        let call = async |node: &Peer| {
            self.call(node, request).await.inspect(|reply| self.note(node, towards, reply))
        };
        let mut tries = 0;
        loop {
            let mut nodes = self.nodes_towards(towards).await?;
            let first = (key % nodes.len() as u64) as usize + tries;
            let count = nodes.len();
            nodes.rotate_left(first % count);
            let other = async {
                let other = nodes[1..].iter().find(|node| !self.pulse(node).is_silent())?;
                call(other).await.ok()
            };
            let call = call(&nodes[0]);
            let reply = match class {
                Class::Demand => hedged(call, self.falls_silent(&nodes[0]), other).await,
                Class::Boot | Class::Bulk => call.await,
            };
            match reply {
                Err(_) if tries < 2 => tries += 1,
                reply => return reply?,
            }
        }
    }

    /// For a guest, which can do without the reply. `None` if the node fails or falls silent.
    pub async fn call_unless_silent<M: Method>(
        &self,
        node: &Peer,
        request: &M,
    ) -> Option<M::Reply> {
        tokio::select! {
            biased;
            reply = self.call(node, request) => reply.ok(),
            () = self.falls_silent(node) => None,
        }
    }

    fn pulse(&self, node: &Peer) -> Pulse {
        self.pulses.lock().entry(node.name.clone()).or_default().clone()
    }

    async fn falls_silent(&self, node: &Peer) {
        let ping = || {
            let (crew, node) = (self.clone(), node.clone());
            async move { _ = crew.call(&node, &Ping).await }
        };
        self.pulse(node).falls_silent(Duration::ZERO, ping).await;
    }

    /// How fast the link from a site is, and how many jobs' boot sets share it, if that is known.
    pub async fn rate(&self, from: &Name) -> Option<(f64, usize)> {
        for node in self.nodes().await.ok()?.iter().take(2) {
            if let Some(rate) = self.call_unless_silent(node, &GetRate(from.clone())).await {
                return rate;
            }
        }
        None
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
        reply.inspect_err(|_| self.suspect(node))
    }

    fn suspect(&self, node: &Peer) {
        self.failed_at.lock().insert(node.name.clone(), Instant::now());
    }
}
