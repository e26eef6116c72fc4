//! Lets one link node at a time fetch a chunk.
//!
//! A claim lives in the memory of the chunk's first live storage node, until its holder releases
//! it or disconnects. It only saves bytes: no promise but "a chunk crosses once" rests on it, so a
//! fetch goes ahead without one when that node does not answer.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use format::{Fingerprint, Name};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use rpc::{Call, Method, Peer, Router};
use serde::{Deserialize, Serialize};
use site::Site;

use crate::LANE;

/// How many unconfirmed fetches a node remembers, for counting chunks that are sent again.
const ABANDONED_MAX: usize = 1 << 16;
const RELEASE_TIME_MAX: Duration = Duration::from_secs(10);

/// The fetch that holds a claim. Whoever else wants the chunk asks that link node for it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    pub node: Name,
    pub flight: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// `again` if an earlier holder may have had the chunk sent, and never confirmed it.
    Granted {
        again: bool,
    },
    Held(Holder),
}

/// A chunk, and a holder that was found to be gone or stalled and may be passed over.
pub type Bid = (Fingerprint, Option<Holder>);

#[derive(Serialize, Deserialize)]
struct Claim {
    flight: u64,
    bids: Vec<Bid>,
}

impl Method for Claim {
    const NAME: &str = "link.claim.v1";
    type Reply = Vec<Verdict>;
}

#[derive(Serialize, Deserialize)]
struct Release {
    flight: u64,
    /// Each chunk, and whether it was asked for and not confirmed.
    chunks: Vec<(Fingerprint, bool)>,
}

impl Method for Release {
    const NAME: &str = "link.release.v1";
    type Reply = ();
}

#[derive(Default)]
struct Table {
    /// With the connection that each claim came on.
    claims: HashMap<Fingerprint, (Holder, u64)>,
    connections: HashSet<u64>,
    abandoned: Option<Cache<u64, ()>>,
}

impl Table {
    fn claim(&mut self, me: &Holder, connection: u64, (id, passed_over): Bid) -> Verdict {
        let held = self.claims.get(&id).map(|(holder, _)| holder);
        if let Some(holder) = held.filter(|holder| Some(*holder) != passed_over.as_ref()) {
            return Verdict::Held(holder.clone());
        }
        let stalled = self.claims.insert(id, (me.clone(), connection)).is_some();
        let abandoned = self.abandoned.as_ref().is_some_and(|ids| ids.peek(&id.prefix()).is_some());
        Verdict::Granted { again: stalled || abandoned }
    }

    fn release(&mut self, me: &Holder, id: Fingerprint, abandoned: bool) {
        if self.claims.get(&id).is_some_and(|(holder, _)| holder == me) {
            self.claims.remove(&id);
            if abandoned {
                self.abandoned
                    .get_or_insert_with(|| Cache::new(ABANDONED_MAX))
                    .insert(id.prefix(), ());
            }
        }
    }

    fn disconnect(&mut self, connection: u64) {
        self.connections.remove(&connection);
        let held = self.claims.iter().filter(|(_, (_, on))| *on == connection);
        for (id, holder) in Vec::from_iter(held.map(|(id, (holder, _))| (*id, holder.clone()))) {
            self.release(&holder, id, true);
        }
    }
}

/// Starts a storage node's table of claims.
pub fn serve_claims(router: &Router) {
    let table = Arc::new(Mutex::new(Table::default()));
    crate::handle(router, &table, |shared, call: Call, claim: Claim| {
        let mut table = shared.lock();
        if table.connections.insert(call.connection) {
            let (shared, call) = (shared.clone(), call.clone());
            tokio::spawn(async move {
                call.closed.cancelled().await;
                shared.lock().disconnect(call.connection);
            });
        }
        let me = Holder { node: call.caller, flight: claim.flight };
        std::future::ready(
            claim.bids.into_iter().map(|bid| table.claim(&me, call.connection, bid)).collect(),
        )
    });
    crate::handle(router, &table, |table, call: Call, release: Release| {
        let (mut table, me) = (table.lock(), Holder { node: call.caller, flight: release.flight });
        release.chunks.into_iter().for_each(|(id, abandoned)| table.release(&me, id, abandoned));
        std::future::ready(())
    });
}

/// One fetch's claims. Dropping them releases them.
pub struct Claims {
    site: Site,
    flight: u64,
    homes: Vec<(Peer, Vec<Fingerprint>)>,
    /// Chunks that have been asked for and are not yet durable.
    pub unconfirmed: HashSet<Fingerprint>,
}

impl Claims {
    /// One verdict for each bid, whose chunks are distinct.
    pub async fn take(
        site: &Site,
        flight: u64,
        bids: Vec<Bid>,
        patience: Duration,
    ) -> (Claims, Vec<Verdict>) {
        let mut verdicts = vec![Verdict::Granted { again: false }; bids.len()];
        let mut by_home: BTreeMap<Peer, Vec<usize>> = BTreeMap::new();
        for (index, (id, _)) in bids.iter().enumerate() {
            if let Ok(home) = site.home(*id).await {
                by_home.entry(home).or_default().push(index);
            }
        }
        let homes = by_home
            .iter()
            .map(|(home, indices)| (home.clone(), indices.iter().map(|i| bids[*i].0).collect()));
        let claims = Claims {
            site: site.clone(),
            flight,
            homes: homes.collect(),
            unconfirmed: HashSet::new(),
        };
        let calls = by_home.iter().map(|(home, indices)| {
            let claim = Claim { flight, bids: indices.iter().map(|i| bids[*i].clone()).collect() };
            async move { site.endpoint().call_on(LANE, home, &claim, patience).await }
        });
        let replies = futures::future::join_all(Vec::from_iter(calls)).await;
        for (indices, reply) in by_home.values().zip(replies) {
            for (index, verdict) in indices.iter().zip(reply.unwrap_or_default()) {
                verdicts[*index] = verdict;
            }
        }
        (claims, verdicts)
    }

    /// Splits off the claims on chunks that are not on their way.
    pub fn split_off_idle(&mut self) -> Claims {
        let idle = |(home, ids): &mut (Peer, Vec<Fingerprint>)| {
            let ids: Vec<_> = ids.extract_if(.., |id| !self.unconfirmed.contains(id)).collect();
            (!ids.is_empty()).then(|| (home.clone(), ids))
        };
        let homes = self.homes.iter_mut().filter_map(idle).collect();
        self.homes.retain(|(_, ids)| !ids.is_empty());
        Claims { site: self.site.clone(), flight: self.flight, homes, unconfirmed: HashSet::new() }
    }

    /// As dropping them, but returns once the storage nodes know.
    pub async fn release(mut self) {
        futures::future::join_all(self.spawn_releases()).await;
    }

    fn spawn_releases(&mut self) -> Vec<tokio::task::JoinHandle<()>> {
        let release = |(home, ids): (Peer, Vec<Fingerprint>)| {
            let chunks = ids.into_iter().map(|id| (id, self.unconfirmed.contains(&id))).collect();
            let (endpoint, release) =
                (self.site.endpoint().clone(), Release { flight: self.flight, chunks });
            // A claim that outlives its fetch is passed over by the next to want the chunk.
            tokio::spawn(async move {
                _ = endpoint.call_on(LANE, &home, &release, RELEASE_TIME_MAX).await
            })
        };
        std::mem::take(&mut self.homes).into_iter().map(release).collect()
    }
}

impl Drop for Claims {
    fn drop(&mut self) {
        self.spawn_releases();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holder(flight: u64) -> Holder {
        Holder { node: "link".parse().unwrap(), flight }
    }

    #[test]
    fn only_the_named_holder_is_passed_over() {
        let (mut table, id) = (Table::default(), Fingerprint::of_data(b"x"));
        assert_eq!(table.claim(&holder(1), 1, (id, None)), Verdict::Granted { again: false });
        assert_eq!(table.claim(&holder(2), 2, (id, None)), Verdict::Held(holder(1)));
        assert_eq!(
            table.claim(&holder(2), 2, (id, Some(holder(1)))),
            Verdict::Granted { again: true }
        );
        assert_eq!(table.claim(&holder(3), 3, (id, Some(holder(1)))), Verdict::Held(holder(2)));
        table.release(&holder(1), id, false);
        assert_eq!(table.claim(&holder(3), 3, (id, None)), Verdict::Held(holder(2)));
    }

    #[test]
    fn a_disconnect_ends_that_connections_claims() {
        let (mut table, ids) =
            (Table::default(), [b"a", b"b"].map(|bytes| Fingerprint::of_data(bytes)));
        table.claim(&holder(1), 1, (ids[0], None));
        table.claim(&holder(2), 2, (ids[1], None));
        table.disconnect(1);
        assert_eq!(table.claim(&holder(3), 3, (ids[0], None)), Verdict::Granted { again: true });
        assert_eq!(table.claim(&holder(3), 3, (ids[1], None)), Verdict::Held(holder(2)));
    }
}
