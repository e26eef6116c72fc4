//! The record of the locks that a site has granted.
//!
//! Every node keeps these in its own folder too, so that restoring an older backup lifts no lock. That
//! sets the lock clock back with it, so their times stay good.

use std::collections::BTreeMap;

use catalog::{CatalogError, Dump, Record, Txn};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::policy::Policy;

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
}

impl Pledge {
    pub(super) fn extend(&mut self, id: &str, end: End) {
        let known = self.snapshots.entry(id.into()).or_insert(end);
        *known = End { at_ms: known.at_ms.max(end.at_ms), date: known.date.max(end.date) };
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

    /// Grants it again in a backup that may be older.
    pub fn repeat_in_backup(&self, key: &str, dump: &mut Dump) -> Result<(), CatalogError> {
        dump.put(key, &self.merged(dump.get(key)?));
        Clock::start_in_backup(dump)
    }

    /// As [`Self::repeat_in_backup`], once the backup has become the catalog.
    pub async fn repeat(&self, key: &str, tx: Txn) -> Result<(), CatalogError> {
        let known = tx.get::<Self>(key).await?;
        let both = self.merged(known.clone());
        if known.as_ref() != Some(&both) {
            tx.put(key, &both);
            Clock::read_or_start(&tx).await?;
        }
        Ok(())
    }
}
