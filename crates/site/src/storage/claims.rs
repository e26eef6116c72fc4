//! A storage node's table of claims, which lets one link node at a time fetch a chunk.
//!
//! A claim lives in memory until its holder releases it or disconnects.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use format::Fingerprint;
use quick_cache::unsync::Cache;

use crate::wire::{Answer, CLAIM_WAIT_MAX, Holder};

/// How many unconfirmed fetches a node remembers, for counting chunks that are sent again.
const ABANDONED_MAX: usize = 1 << 16;
/// A release is remembered for one to two of these. Nobody uses an answer to a claim that is as old.
const RELEASE_MEMORY: Duration = CLAIM_WAIT_MAX.saturating_mul(2);

#[derive(Default)]
pub(super) struct Table {
    /// With the connection that each claim came on.
    claims: HashMap<Fingerprint, (Holder, u64)>,
    pub connections: HashSet<u64>,
    abandoned: Option<Cache<u64, ()>>,
    /// Prefixes, the younger set first.
    released: [HashSet<u64>; 2],
    turned: Option<Instant>,
}

impl Table {
    pub fn claim(
        &mut self,
        id: Fingerprint,
        me: Holder,
        connection: u64,
        passed_over: Option<&Holder>,
    ) -> Answer {
        let held = self.claims.get(&id).map(|(holder, _)| holder);
        if let Some(holder) = held.filter(|&holder| Some(holder) != passed_over) {
            return Answer::Held(holder.clone());
        }
        let stalled = self.claims.insert(id, (me, connection)).is_some();
        let abandoned = self.abandoned.as_ref().is_some_and(|ids| ids.peek(&id.prefix()).is_some());
        let released = self.released.iter().any(|ids| ids.contains(&id.prefix()));
        Answer::Granted { again: stalled || abandoned, contested: stalled || released }
    }

    pub fn release(&mut self, now: Instant, id: Fingerprint, me: &Holder, abandoned: bool) {
        if self.claims.get(&id).is_none_or(|(holder, _)| holder != me) {
            return;
        }
        self.claims.remove(&id);
        if self.turned.is_none_or(|turned| now > turned + RELEASE_MEMORY) {
            self.released = [HashSet::new(), std::mem::take(&mut self.released[0])];
            self.turned = Some(now);
        }
        self.released[0].insert(id.prefix());
        if abandoned {
            self.abandoned.get_or_insert_with(|| Cache::new(ABANDONED_MAX)).insert(id.prefix(), ());
        }
    }

    pub fn disconnect(&mut self, now: Instant, connection: u64) {
        self.connections.remove(&connection);
        let held = self.claims.iter().filter(|(_, (_, on))| *on == connection);
        for (id, holder) in Vec::from_iter(held.map(|(id, (holder, _))| (*id, holder.clone()))) {
            self.release(now, id, &holder, true);
        }
    }
}

#[cfg(test)]
#[path = "claims_tests.rs"]
mod tests;
