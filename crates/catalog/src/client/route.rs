//! Finding the leader, and following it when it changes.

use std::any::{Any, TypeId};
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::RngExt;
use rand::rngs::StdRng;
use rpc::{Endpoint, Method, Peer, RpcError};
use tokio::sync::{Mutex, watch};
use tokio::time::{Instant, sleep, timeout_at};

use super::detour::{self, Detour};
use super::session::Session;
use super::window::Window;
use crate::CatalogError;
use crate::epoch::witness::Witness;
use crate::protocol::{FIND_WAIT, Find, LONG_POLL, Leader, NotLeader, Priority, Sighting, Voters};

/// How long a request rides out elections and restarts before it fails.
pub const DEADLINE: Duration = Duration::from_secs(20);
/// A leader that takes longer may be paused or cut off, so the other voters are asked who leads.
pub const PATIENCE: Duration = Duration::from_millis(400);
pub const LAST_TRY: Duration = Duration::from_secs(1);
pub const RETRY_PAUSE: Duration = Duration::from_millis(25);
/// Keeps a search small in a site that gives every node the catalog role.
pub(super) const CANDIDATES_MAX: usize = 8;
pub const FIND_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Route {
    pub endpoint: Endpoint,
    seeds: Vec<Peer>,
    pub leader: watch::Sender<Option<Leader>>,
    /// See [`super::Catalog::latest_restore`]. `leader` is never from before it.
    pub restore: watch::Sender<u64>,
    /// Set if this is a node's own client.
    pub witness: OnceLock<Witness>,
    pub restore_heard_at: parking_lot::Mutex<Instant>,
    /// The term of the last leader that was passed over for that reason, so that it is logged once.
    passed_over: AtomicU64,
    pub voters: watch::Sender<Voters>,
    /// The voters as a leader last gave them. Only these are fit to save: a rolled-back node's
    /// would undo the seeds' record of what it has forgotten.
    pub voter_peers: watch::Sender<Vec<Peer>>,
    /// Every node with the catalog role. This is news sooner than `voters`, and includes spares.
    pub candidates: parking_lot::Mutex<Vec<Peer>>,
    pub detour: Detour,
    pub windows: [Window; Priority::COUNT],
    pub session: parking_lot::Mutex<Session>,
    /// See [`super::Catalog::table`].
    pub tables: parking_lot::Mutex<HashMap<TypeId, Arc<dyn Any + Send + Sync>>>,
    /// Held while the leader is suspected of being late.
    pub suspicion: Arc<Mutex<()>>,
    searching: Mutex<()>,
    rounds: AtomicU64,
    /// The highest revision that this client has heard of.
    revision: AtomicU64,
    /// The client's id and retry jitter. Simulations seed it.
    pub rng: parking_lot::Mutex<StdRng>,
}

impl Route {
    pub fn new(endpoint: Endpoint, seeds: Vec<Peer>) -> Self {
        Self {
            endpoint,
            voter_peers: watch::Sender::new(seeds.clone()),
            seeds,
            leader: watch::Sender::new(None),
            restore: watch::Sender::new(0),
            witness: OnceLock::new(),
            restore_heard_at: Instant::now().into(),
            passed_over: AtomicU64::new(0),
            voters: watch::Sender::new(Voters::default()),
            candidates: parking_lot::Mutex::default(),
            detour: Detour::default(),
            windows: Default::default(),
            session: parking_lot::Mutex::default(),
            tables: parking_lot::Mutex::default(),
            suspicion: Arc::default(),
            searching: Mutex::new(()),
            rounds: AtomicU64::new(0),
            revision: AtomicU64::new(0),
            rng: parking_lot::Mutex::new(rand::make_rng()),
        }
    }

    pub fn random(&self) -> u64 {
        self.rng.lock().random()
    }

    /// A random part of a pause, so that those who failed together do not return together.
    pub fn some_of(&self, pause: Duration) -> Duration {
        pause.mul_f64(self.rng.lock().random())
    }

    pub fn revision(&self) -> u64 {
        self.revision.load(Ordering::Relaxed)
    }

    pub fn saw_revision(&self, revision: u64) {
        self.revision.fetch_max(revision, Ordering::Relaxed);
    }

    pub fn saw_voters(&self, voters: Voters) {
        self.voters.send_if_modified(|known| {
            let newer = voters.revision > known.revision;
            if newer {
                *known = voters;
            }
            newer
        });
    }

    /// Keeps a long poll open until it is answered, however long the catalog is away.
    pub async fn poll<M, T>(&self, request: &M) -> T
    where
        M: Method<Reply = Result<T, NotLeader>>,
    {
        loop {
            let deadline = Instant::now() + 2 * LONG_POLL;
            if let Ok(reply) = self.send(request, LONG_POLL + PATIENCE, deadline, &mut false).await
            {
                return reply;
            }
        }
    }

    /// Sets `unanswered` if a copy of the request may have reached a leader that did not reply.
    pub async fn send<M, T>(
        &self,
        request: &M,
        patience: Duration,
        deadline: Instant,
        unanswered: &mut bool,
    ) -> Result<T, CatalogError>
    where
        M: Method<Reply = Result<T, NotLeader>>,
    {
        let attempts = async {
            loop {
                let leader = self.current().await;
                let before = std::mem::replace(unanswered, true);
                // A connection can die silently while its leader lives, so an attempt has its own limit.
                let limit = patience + DEADLINE / 4;
                let via = self.detour.via(&leader);
                let result = tokio::select! {
                    biased;
                    result = self.attempt(&leader, via.as_ref(), request, limit) => result,
                    () = self.detour.changed_from(&leader, via.as_ref()) => continue,
                    () = self.replaced(&leader, patience) => continue,
                };
                match result {
                    Ok(Ok(reply)) => {
                        *unanswered = before;
                        return reply;
                    }
                    Ok(Err(NotLeader)) | Err(RpcError::Unreachable { .. }) => *unanswered = before,
                    Err(error) => tracing::debug!(%error, method = M::NAME, "catalog call failed"),
                }
                self.doubt(&leader).await;
                // A try that the deadline cut short would leave a refused request's fate unknown.
                if !*unanswered && Instant::now() + LAST_TRY > deadline {
                    std::future::pending().await
                }
            }
        };
        timeout_at(deadline, attempts).await.map_err(|_| CatalogError::Unavailable)
    }

    /// Sends one copy of a request to the leader.
    pub async fn attempt<M: Method>(
        &self,
        leader: &Leader,
        via: Option<&Peer>,
        request: &M,
        limit: Duration,
    ) -> Result<M::Reply, RpcError> {
        let Some(via) = via else {
            let reply = self.endpoint.call(&leader.peer, request, limit).await;
            return reply.inspect(|_| self.detour.end());
        };
        let reply = self.endpoint.call(via, &detour::wrap(leader, request), limit).await;
        reply.and_then(detour::unwrap::<M>).inspect_err(|_| self.detour.failed(via))
    }

    /// Ends each detour once the leader can be reached again.
    pub async fn seek_direct_way(&self) {
        loop {
            self.detour.taken().await;
            let leader = self.current().await;
            let _ = self.attempt(&leader, None, &Find { known: None }, FIND_TIMEOUT).await;
            sleep(FIND_TIMEOUT).await;
        }
    }

    pub fn sighting(&self) -> Sighting {
        let leader = self.leader.borrow().clone();
        Sighting { leader, voters: self.voters.borrow().clone() }
    }

    /// The last known leader, searching for as long as there is none.
    pub async fn current(&self) -> Leader {
        loop {
            if let Some(leader) = self.leader.borrow().clone() {
                return leader;
            }
            self.search(None).await;
        }
    }

    /// Looks once for a successor to a leader that failed a request.
    pub async fn doubt(&self, leader: &Leader) {
        tokio::select! {
            biased;
            () = self.changed_from(Some(leader)) => {}
            () = self.search(Some(leader)) => {}
        }
    }

    /// Returns once another leader is known, and looks for one each time `patience` runs out.
    pub async fn replaced(&self, leader: &Leader, patience: Duration) {
        while tokio::time::timeout(patience, self.changed_from(Some(leader))).await.is_err() {
            self.doubt(leader).await;
        }
    }

    pub async fn changed_from(&self, leader: Option<&Leader>) {
        let _ = self.leader.subscribe().wait_for(|now| now.as_ref() != leader).await;
    }

    /// Returns after a whole round has ended. Callers that arrive during one share it.
    async fn search(&self, known: Option<&Leader>) {
        let rounds = self.rounds.load(Ordering::Relaxed);
        // A caller may leave its future unpolled in the middle of a round, so the wait has a limit.
        let _turn = tokio::time::timeout(FIND_TIMEOUT, self.searching.lock()).await;
        if self.rounds.load(Ordering::Relaxed) == rounds {
            self.ask_around(known).await;
            self.rounds.fetch_add(1, Ordering::Relaxed);
        }
    }

    async fn ask_around(&self, known: Option<&Leader>) {
        let started = Instant::now();
        let mut peers = self.voters.borrow().peers.clone();
        let round = self.rounds.load(Ordering::Relaxed) as usize;
        let candidates = {
            let all = self.candidates.lock();
            let asked_before = round * CANDIDATES_MAX % all.len().max(1);
            Vec::from_iter(all.iter().cycle().skip(asked_before).take(CANDIDATES_MAX).cloned())
        };
        for peer in self.seeds.iter().chain(&candidates).chain(known.map(|leader| &leader.peer)) {
            if !peers.contains(peer) {
                peers.push(peer.clone());
            }
        }
        let find = Find { known: known.map(|leader| leader.ballot) };
        let ask = async |peer| match self.endpoint.call(peer, &find, FIND_TIMEOUT).await {
            Ok(sighting) if self.may_follow(peer, sighting.highest()).await => {
                (peer, Some(sighting))
            }
            _ => (peer, None),
        };
        let mut replies: FuturesUnordered<_> = peers.iter().map(ask).collect();
        // Silent nodes are waited for only while nobody has answered: one of them may be the old leader.
        let (mut until, mut followers) = (started + FIND_TIMEOUT, Vec::new());
        while let Ok(Some((peer, reply))) = timeout_at(until, replies.next()).await {
            let Some(sighting) = reply else { continue };
            until = until.min(Instant::now() + FIND_WAIT / 4).max(started + FIND_WAIT);
            self.saw_voters(sighting.voters);
            let Some(seen) = sighting.leader else { continue };
            let is_known = known == Some(&seen);
            let confirmed = is_known && seen.peer.name == peer.name;
            if self.saw_leader(seen) {
                return self.detour.end();
            }
            if confirmed {
                self.detour.end();
                return sleep(RETRY_PAUSE).await;
            }
            followers
                .extend((is_known && peer.name != *self.endpoint.name()).then(|| peer.clone()));
        }
        if let Some(leader) = known {
            self.detour.missed(leader, &followers, round);
        }
        // When every node refuses connections at once, this keeps the search from spinning.
        tokio::time::sleep_until(started + FIND_WAIT / 4).await;
    }

    /// Whatever another node says of a later epoch must pass this first. See [`crate::epoch::fork`].
    pub async fn may_follow(&self, peer: &Peer, number: u64) -> bool {
        let Some(witness) = self.witness.get() else { return true };
        witness.may_follow(&self.endpoint, peer, number).await
    }

    /// Returns whether this is news.
    pub fn saw_restore(&self, restore: u64) -> bool {
        let mut is_news = false;
        // Under the leader's lock, so that no search slips an earlier leader in.
        self.leader.send_if_modified(|known| {
            is_news = self.restore.send_if_modified(|latest| {
                std::mem::replace(latest, restore.max(*latest)) < restore
            });
            if is_news {
                *self.restore_heard_at.lock() = Instant::now();
            }
            known.take_if(|known| known.ballot.term < restore).is_some()
        });
        is_news
    }

    pub fn saw_leader(&self, seen: Leader) -> bool {
        self.leader.send_if_modified(|known| {
            let (restore, term) = (*self.restore.borrow(), seen.ballot.term);
            if term < restore && self.passed_over.fetch_max(term, Ordering::Relaxed) < term {
                tracing::warn!(leader = %seen.peer.name, "passing over a catalog from before the last restore");
            }
            let newer = seen.ballot.displaces(known.as_ref().map(|known| known.ballot), restore)
                && known.as_ref() != Some(&seen);
            if newer {
                *known = Some(seen);
            }
            newer
        })
    }
}
