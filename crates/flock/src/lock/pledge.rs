//! The record of the locks that a site has granted.
//!
//! Every node keeps these in its own folder too, so that restoring an older backup lifts no lock. The
//! lock clock then reads as it did in that backup. If that is later than it read when a lock was
//! granted, as after an earlier restore of an older backup, the lock is put off by the difference.

use std::collections::BTreeMap;

use catalog::{CatalogError, Dump, Record, Txn};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::policy::Policy;
use crate::records::Flock;

/// Keyed by a project for its `policy`, or by a flock's path for its `snapshots`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Pledge {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) policy: Option<Policy>,
    /// By the snapshot's id.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub(super) snapshots: BTreeMap<String, End>,
}

impl Record for Pledge {
    const TABLE: &str = "lock";
}

/// A snapshot's own lock holds until both the lock clock and the date have passed this.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct End {
    pub at_ms: u64,
    pub date: Timestamp,
    /// What it counts from. Releases up to 0.8.0 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub since_ms: Option<u64>,
}

impl End {
    fn counting_from(self, start_ms: u64) -> Self {
        let delay_ms = self.since_ms.map_or(0, |since_ms| start_ms.saturating_sub(since_ms));
        Self {
            at_ms: self.at_ms + delay_ms,
            since_ms: self.since_ms.map(|it| it + delay_ms),
            ..self
        }
    }
}

impl Pledge {
    pub(super) fn extend(&mut self, id: &str, end: End) {
        let known = self.snapshots.entry(id.into()).or_insert(end);
        let later = std::cmp::max_by_key(*known, end, |it| (it.date, it.at_ms));
        *known = End { at_ms: known.at_ms.max(end.at_ms), ..later };
    }

    /// A [receipt](super::receipts) is stored as a lock that has ended.
    pub(super) fn add_receipt(&mut self, id: &str) {
        self.extend(id, End { at_ms: 0, date: Timestamp::UNIX_EPOCH, since_ms: None });
    }

    /// Only a finished snapshot gets a lock or a receipt.
    pub(super) fn shows_finished(&self, id: &str) -> bool {
        self.snapshots.contains_key(id)
    }

    pub(super) fn binds(&self, now_ms: u64) -> bool {
        self.policy.as_ref().and_then(|it| it.end_ms(now_ms)) > Some(now_ms)
            || self.snapshots.values().any(|end| now_ms < end.at_ms || Timestamp::now() < end.date)
    }

    pub(super) fn save(&self, tx: &Txn, key: &str) {
        if *self == Self::default() { tx.delete::<Self>(key) } else { tx.put(key, self) }
    }

    fn merged(&self, other: Option<Self>) -> Self {
        let mut both = other.unwrap_or_default();
        both.policy = both.policy.into_iter().chain(self.policy.clone()).reduce(Policy::merged);
        self.snapshots.iter().for_each(|(id, end)| both.extend(id, *end));
        both
    }

    /// Brings what a node has `kept` up to date. A snapshot's lock is dropped once the catalog lacks it
    /// and its date has passed.
    pub fn remember(kept: &mut BTreeMap<String, Self>, in_catalog: &BTreeMap<String, Self>) {
        let now = Timestamp::now();
        kept.retain(|_, pledge| {
            pledge.snapshots.retain(|_, end| now < end.date);
            *pledge != Self::default()
        });
        for (key, pledge) in in_catalog {
            let both = pledge.merged(kept.remove(key));
            kept.insert(key.clone(), both);
        }
    }

    /// What a catalog that has the `known` pledge, this `flock` and this `clock` must have in its
    /// place. No time that the clock has counted without a lock counts towards it.
    fn granted_again(&self, known: Option<Self>, flock: Option<&Flock>, clock: Clock) -> Self {
        let (mut again, known) = (self.clone(), known.unwrap_or_default());
        let number = known.policy.as_ref().map(|it| it.number);
        if let Some(policy) = again.policy.as_mut().filter(|it| Some(it.number) > number) {
            policy.count_from(clock.start_ms());
        }
        for (id, end) in &mut again.snapshots {
            let is_news = known.snapshots.get(id).is_none_or(|it| it.date < end.date);
            if is_news && flock.is_some_and(|flock| flock.entry_by_id(id).is_some()) {
                *end = end.counting_from(clock.start_ms());
            }
        }
        again.merged(Some(known))
    }

    /// Returns the flock if a job would have deleted one of these snapshots, and now will not.
    fn retain_in(&self, flock: Option<Flock>) -> Option<Flock> {
        let is_passing = |flock: &Flock| {
            let mut entries = self.snapshots.keys().filter_map(|id| flock.entry_by_id(id));
            entries.any(|it| it.interim_of.is_some())
        };
        let mut flock = flock.filter(is_passing)?;
        self.snapshots.keys().for_each(|id| flock.retain(id));
        Some(flock)
    }

    /// Grants it again in a backup that may lack it.
    pub fn repeat_in_backup(&self, key: &str, dump: &mut Dump) -> Result<(), CatalogError> {
        let known = dump.get::<Self>(key)?;
        if self.adds_to(&known) {
            let (flock, clock) = (dump.get(key)?, Clock::start_in_backup(dump)?);
            dump.put(key, &self.granted_again(known, flock.as_ref(), clock));
            self.retain_in(flock).inspect(|flock| dump.put(key, flock));
        }
        Ok(())
    }

    /// As [`Self::repeat_in_backup`], once the backup has become the catalog.
    #[rpc::boxed]
    pub async fn repeat(&self, key: &str, tx: Txn) -> Result<(), CatalogError> {
        let known = tx.get::<Self>(key).await?;
        if self.adds_to(&known) {
            let (flock, clock) = (tx.get(key).await?, Clock::read_or_start(&tx).await?);
            tx.put(key, &self.granted_again(known, flock.as_ref(), clock));
            self.retain_in(flock).inspect(|flock| tx.put(key, flock));
        }
        Ok(())
    }

    fn adds_to(&self, known: &Option<Self>) -> bool {
        known.as_ref() != Some(&self.merged(known.clone()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_projects_lock_lasts_its_length_whatever_the_backups_clock_reads() {
        let mut policy = Policy::default();
        policy.set(20_000, 50_000, 52_000);
        let granted = Pledge { policy: Some(policy), ..Pledge::default() };
        for (now_ms, end_ms) in [(0, 72_000), (50_000, 72_000), (900_000, 922_000)] {
            let mut backup = Dump::new();
            let mut clock = Clock::start_in_backup(&mut backup).unwrap();
            for later_ms in [0, 10_000] {
                clock.now_ms = now_ms + later_ms;
                backup.put("site", &clock);
                granted.repeat_in_backup("acme", &mut backup).unwrap();
                let policy = backup.get::<Pledge>("acme").unwrap().unwrap().policy.unwrap();
                assert_eq!(policy.end_ms(0), Some(end_ms));
            }
        }
    }
}
