//! Collecting beside a map that has lost a page, and that nobody may delete.
//!
//! The page may name any chunk that was stored before it was missed, and no other. So one cycle marks
//! all that the site has, and its marks count in every sweep until no page is missing.

use catalog::{CatalogError, Record, Txn};
use format::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::records::KEY;

/// Present while a damaged snapshot is locked. Without it a lost page fails the cycle, since mending
/// or deleting its map frees more.
#[derive(Clone, Serialize, Deserialize)]
pub struct LockedDamage {}

impl Record for LockedDamage {
    const TABLE: &str = "collection-locked-damage.v1";
}

impl LockedDamage {
    pub async fn exists(tx: &Txn) -> Result<bool, CatalogError> {
        Ok(tx.get::<Self>(KEY).await?.is_some())
    }

    pub async fn set(tx: &Txn, exists: bool) -> Result<(), CatalogError> {
        match (Self::exists(tx).await?, exists) {
            (false, true) => tx.put(KEY, &Self {}),
            (true, false) => tx.delete::<Self>(KEY),
            _ => {}
        }
        Ok(())
    }
}

/// Tells one set of lost pages from another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostPages {
    pub count: u64,
    sum: u64,
}

impl LostPages {
    pub fn one(page: Fingerprint) -> Self {
        Self { count: 1, sum: page.prefix() }
    }

    pub fn and(self, other: Self) -> Self {
        Self { count: self.count + other.count, sum: self.sum.wrapping_add(other.sum) }
    }
}

/// The cycle that marked all that was stored once these pages had been missed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Shelter {
    pub cycle: u64,
    pub lost: LostPages,
}

impl Record for Shelter {
    const TABLE: &str = "collection-shelter.v1";
}
