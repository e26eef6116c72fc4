//! A site's inventory: the flocks that live there, as it tells each of its partners.
//!
//! A partner has records of only the flocks that were copied to it. The inventory lets it name the others.

use std::collections::BTreeMap;

use catalog::{Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};

use super::{Flock, Key, Plan, Priority, random_id};
use crate::handover::Term;

/// One flock of an inventory. It has nothing that a snapshot or a copy changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listed {
    pub key: Key,
    pub lineage: String,
    pub term: Term,
    pub runs: bool,
    pub priority: Priority,
    pub cover: Cover,
}

/// What keeps a copy of a flock at another site.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cover {
    /// A schedule copies it to this site.
    Standby(Name),
    /// Nothing, by `protect --off` or its project's `--protect off`.
    Waived,
    /// Nothing, and nobody chose that.
    Missing,
}

impl Cover {
    pub fn of(flock: &Flock, plan: Option<&Plan>) -> Self {
        match plan {
            Some(Plan { rule: Some(rule), .. }) if !rule.is_local() => {
                Self::Standby(rule.standby(flock).clone())
            }
            Some(Plan { is_waived: true, .. }) => Self::Waived,
            _ => Self::Missing,
        }
    }
}

impl Listed {
    /// `None` unless the flock lives at this site.
    pub fn of(flock: &Flock, plan: Option<&Plan>) -> Option<Self> {
        flock.standing.live.then(|| Self {
            key: flock.key.clone(),
            lineage: flock.lineage.clone(),
            term: flock.standing.term.clone(),
            runs: flock.manner().is_some_and(|it| it.running),
            priority: flock.priority,
            cover: Cover::of(flock, plan),
        })
    }
}

/// What this site holds of a partner's inventory. Keyed by the partner's name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InventoryHead {
    /// Drawn anew at every change.
    pub stamp: String,
    /// Of each page that has flocks, by its number.
    pub digests: BTreeMap<u8, u64>,
}

impl Record for InventoryHead {
    const TABLE: &str = "inventory_head";
}

/// Keyed by the partner's name and the page's number.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct InventoryPage(pub Vec<Listed>);

impl Record for InventoryPage {
    const TABLE: &str = "inventory_page";
}

/// Changes whenever this site's own inventory may have. Its writers do not read it, so they never conflict.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct InventoryMark(String);

impl Record for InventoryMark {
    const TABLE: &str = "inventory_mark";
}

impl InventoryMark {
    pub const KEY: &str = "site";

    pub fn note(tx: &Txn) {
        tx.put(Self::KEY, &Self(random_id()));
    }
}
