//! How a host keeps its right to answer reads while it cannot ask the catalog, and how that right is ended.
//!
//! Whoever has taken a disk from a host **recalls** it: it tells enough storage nodes so, and waits out
//! [`READ_LEASE`]. A host without a catalog asks so many that the rest are not enough. A node keeps recalls only
//! in memory, so its start counts as one for every host. See journal/read-lease.md.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use format::Name;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rpc::{Peer, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::lease::ROSTER_LEASE;
use super::roster::{Roster, Vouchers};
use super::rounds::{CALL_TIMEOUT, LANE};
use super::witness::Vouch;
use crate::{Catalog, CatalogError, Priority};

/// How long after asking a host may answer reads.
pub const READ_LEASE: Duration = Duration::from_secs(3);
/// Two machines' clocks may differ in rate by one part in this many.
const DRIFT: u32 = 500;

#[derive(Serialize, Deserialize)]
struct Recall(Name);

// The answer is the node's key.
rpc::method!(Recall, "catalog.recall.v1" -> Option<u64>);

/// Asks how long the node has run without a recall of this host.
#[derive(Serialize, Deserialize)]
struct SinceRecall(Name, Vouch);

// With the node's key.
rpc::method!(SinceRecall, "catalog.since-recall.v1" -> Option<(u64, Duration)>);

/// When a recall began, and when the leases from before it are over.
type Round = Option<(Instant, Instant)>;

pub struct Recalls {
    began: Instant,
    heard: Mutex<HashMap<Name, Instant>>,
    /// This node's last of each host, which all the disks that it has taken share.
    made: Mutex<HashMap<Name, Arc<tokio::sync::Mutex<Round>>>>,
}

impl Default for Recalls {
    fn default() -> Self {
        Self { began: Instant::now(), heard: Mutex::default(), made: Mutex::default() }
    }
}

impl Roster {
    /// Whether a recall is complete once it has `told` these members. It is wherever a guest can write.
    fn is_recalled_by(&self, told: impl Fn(&Name) -> bool) -> bool {
        let count = self.members.keys().filter(|name| told(name)).count();
        self.serves_with(told) && (count >= 2 || self.members.len() <= 2)
    }

    /// Whether no recall can have taken effect in the last `time`, if the members that are `quiet` heard of none.
    fn rules_out_recall(&self, quiet: impl Fn(&Name) -> bool, time: Duration) -> bool {
        let is_recent = time + READ_LEASE < ROSTER_LEASE && !self.is_under_notice;
        self.is_shown_current_by(&quiet) || (is_recent && !self.is_recalled_by(|it| !quiet(it)))
    }
}

impl Catalog {
    pub(super) fn hear_recalls(&self, router: &Router) {
        router.handle_with(self, |catalog, _, Recall(host)| async move {
            let witness = catalog.own_witness()?;
            witness.recalls.heard.lock().insert(host, Instant::now());
            Some(witness.key)
        });
        router.handle_with(self, |catalog, _, SinceRecall(host, vouch)| async move {
            let key = catalog.vouch(&vouch).await.ok()?;
            let Recalls { began, heard, .. } = &catalog.own_witness()?.recalls;
            Some((key, heard.lock().get(&host).unwrap_or(began).elapsed()))
        });
    }

    /// Any other client holds no lease, and waits none out.
    pub fn is_of_node(&self) -> bool {
        self.own_witness().is_some()
    }

    /// Whether the storage nodes show that no [recall](Self::recall) of this host which began after
    /// `since` can end within [`READ_LEASE`] of this call.
    #[rpc::boxed]
    pub async fn is_unrecalled(&self, since: Instant) -> bool {
        let Some(witness) = self.own_witness() else { return true };
        let Some(vouchers) = witness.vouchers.lock().clone() else { return false };
        let roster = &vouchers.roster;
        let request = &SinceRecall(self.endpoint().name().clone(), Vouch::for_lease(roster));
        let ask = async |peer: Peer| {
            let answer = self.endpoint().call_on(LANE, &peer, request, CALL_TIMEOUT).await;
            let (key, quiet) = answer.ok()??;
            (quiet - quiet / DRIFT >= since.elapsed()).then_some((peer.name, key))
        };
        let enough =
            |keys: &_| roster.rules_out_recall(|name| roster.is_among(name, keys), since.elapsed());
        enough(&gather(Vec::from_iter(roster.peers().map(ask)), enough).await)
    }

    /// Returns once `host` can answer no read without having seen all that the catalog held at the call.
    #[rpc::boxed]
    pub async fn recall(&self, host: &Name) -> Result<(), CatalogError> {
        let Some(witness) = self.own_witness() else { return Ok(()) };
        let needed = Instant::now();
        let last = witness.recalls.made.lock().entry(host.clone()).or_default().clone();
        let mut last = last.lock().await;
        let (_, end) = match last.filter(|(began, _)| *began >= needed) {
            Some(round) => round,
            None => *last.insert((Instant::now(), self.tell_of_recall(host).await?)),
        };
        drop(last);
        sleep_until(end).await;
        Ok(())
    }

    /// Returns when the host's last lease is over.
    async fn tell_of_recall(&self, host: &Name) -> Result<Instant, CatalogError> {
        let vouchers = self.with_priority(Priority::Guest).get::<Vouchers>(Vouchers::KEY).await?;
        let (vouchers, request) = (vouchers.unwrap_or_default(), &Recall(host.clone()));
        let tell = async |peer: Peer| {
            let key = self.endpoint().call_on(LANE, &peer, request, CALL_TIMEOUT).await.ok()??;
            Some((peer.name, key))
        };
        let enough = |keys: &_| {
            vouchers.rosters().all(|it| it.is_recalled_by(|name| it.is_among(name, keys)))
        };
        let peers = BTreeSet::from_iter(vouchers.rosters().flat_map(Roster::peers));
        let told = gather(Vec::from_iter(peers.into_iter().map(tell)), enough).await;
        if !vouchers.accept(&told) {
            return Err(CatalogError::Unavailable);
        }
        let lease = if enough(&told) { READ_LEASE } else { ROSTER_LEASE };
        Ok(Instant::now() + lease + lease / DRIFT)
    }
}

/// The keys of the nodes that agree, once they are `enough` or all have answered.
async fn gather(
    calls: Vec<impl Future<Output = Option<(Name, u64)>>>,
    enough: impl Fn(&BTreeMap<Name, u64>) -> bool,
) -> BTreeMap<Name, u64> {
    let (mut calls, mut keys) = (FuturesUnordered::from_iter(calls), BTreeMap::new());
    while !enough(&keys)
        && let Some(answer) = calls.next().await
    {
        keys.extend(answer);
    }
    keys
}

#[cfg(test)]
mod tests {
    use super::super::roster::tests::{number, roster};
    use super::*;

    #[test]
    fn every_renewal_meets_every_recall_that_does_not_outwait_it() {
        for racks in [".", "..", "...", "....", ".....", "aabbc", "aaabbb", "aaaaab.", "aabbccdd"] {
            let racked = racks.chars().map(|rack| rack.to_string().replace('.', ""));
            let (roster, sets) = (roster(racked.enumerate()), 0..1_u32 << racks.len());
            let has = |set: u32| move |name: &Name| set >> number(name) & 1 == 1;
            assert!(roster.rules_out_recall(has(sets.end - 1), Duration::from_secs(86_400)));
            for told in sets.clone().filter(|told| roster.serves_with(has(*told))) {
                let is_complete = roster.is_recalled_by(has(told));
                assert!(is_complete || told.count_ones() < 2, "{racks} {told:b}");
                let soonest = if is_complete { Duration::ZERO } else { ROSTER_LEASE - READ_LEASE };
                assert!(!roster.rules_out_recall(has(!told), soonest), "{racks} {told:b}");
            }
        }
    }
}
