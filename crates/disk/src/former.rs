//! The roots that a disk had before one was [replaced](crate::replace).
//!
//! A backup may name them, and to its user the disk has not changed since. So they stay pinned until
//! it does, or goes.

use catalog::{CatalogError, Txn};
use format::Root;
use serde::{Deserialize, Serialize};
use site::Pin;

use crate::record::DiskRecord;

/// Keeps a fold's commit small. Filling a disk leaves a pin for each 128 MiB.
const UNPINNED_AT_ONCE: u64 = 1024;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Former {
    pins: u64,
    /// The root that took their place.
    until: Root,
}

impl Former {
    /// Deletes some of the pins if the disk's root is `now` another. Returns what is left.
    pub fn unless_outdated(self, tx: &Txn, id: &str, now: Root) -> Option<Self> {
        let pins = self.pins.saturating_sub(if now == self.until { 0 } else { UNPINNED_AT_ONCE });
        (pins..self.pins).for_each(|number| tx.delete::<Pin>(&pin_key(id, number)));
        (pins > 0).then_some(Self { pins, ..self })
    }

    pub fn unpin(self, tx: &Txn, id: &str) {
        (0..self.pins).for_each(|number| tx.delete::<Pin>(&pin_key(id, number)));
    }
}

impl DiskRecord {
    /// Call it once the record has its new root.
    pub(crate) fn pin_former(&mut self, tx: &Txn, id: &str, roots: Vec<Root>) {
        let number = self.former.map_or(0, |former| former.pins);
        tx.put(&pin_key(id, number), &Pin { roots, covered_by: None });
        self.former = Some(Former { pins: number + 1, until: self.root });
    }
}

/// Keeps other roots, such as a kernel's, for as long as the disk's own former ones.
pub async fn keep_former_roots(tx: &Txn, id: &str, roots: Vec<Root>) -> Result<(), CatalogError> {
    if let Some(mut record) = DiskRecord::load(tx, id).await? {
        record.pin_former(tx, id, roots);
        record.save(tx, id);
    }
    Ok(())
}

fn pin_key(id: &str, number: u64) -> String {
    format!("{}~disk/{id}/{number}", Pin::FORMER)
}
