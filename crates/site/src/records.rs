//! The catalog records that tell collection what it must keep.

use catalog::{CatalogError, Record, Restored, Txn};
use format::Root;
use serde::{Deserialize, Serialize};

/// The collection cycle that the site has reached. Stamps and floors are generations.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub g: u64,
}

impl Record for Generation {
    const TABLE: &str = "generation";
}

impl Generation {
    pub const KEY: &str = "current";
    /// A new site starts here, so that the first floor is 1 and a stamp of 0 promises nothing.
    pub const FIRST: Self = Self { g: 2 };

    pub async fn read(tx: &Txn) -> Result<Self, CatalogError> {
        let (current, restored) =
            futures::try_join!(tx.get::<Self>(Self::KEY), tx.get::<Restored>(Restored::KEY))?;
        // A backup's generation is behind the stamps that were given out after it was taken.
        let least = restored.map_or(0, |restored| restored.number_floor);
        Ok(Self { g: current.unwrap_or(Self::FIRST).g.max(least) })
    }

    /// Starts a cycle and returns its generation. Holds that are opening meanwhile conflict and retry.
    pub async fn raise(tx: &Txn) -> Result<Self, CatalogError> {
        let raised = Self { g: Self::read(tx).await?.g + 1 };
        tx.put(Self::KEY, &raised);
        Ok(raised)
    }
}

/// While a hold is open, nothing stamped at or above its floor is collected.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Hold {
    pub id: String,
    pub floor: u64,
}

/// An open [`Hold`], keyed by its id.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldRecord {
    pub floor: u64,
    /// What the hold is for: [`Hold::TRANSFER`], `import`, `fold` and so on.
    pub purpose: String,
    /// Only for reports and for guessing that the owner has gone. Safety never rests on it.
    pub opened_at: jiff::Timestamp,
}

impl Record for HoldRecord {
    const TABLE: &str = "hold";
}

impl HoldRecord {
    /// Whether others may close the hold once its owner seems gone. That only makes the owner's commit fail.
    pub fn expires(&self) -> bool {
        !self.purpose.starts_with(Hold::TRANSFER)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum HoldError {
    #[error(
        "hold {0} was closed, so its chunks may have been collected; start the operation again"
    )]
    Gone(String),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
}

impl Hold {
    /// A hold whose purpose starts with this ends only by its job's commit or cancel.
    pub const TRANSFER: &str = "transfer";

    /// Opens the hold, or returns it unchanged if it is open already.
    pub async fn open(tx: &Txn, id: &str, purpose: &str) -> Result<Self, CatalogError> {
        let (open, generation) =
            futures::try_join!(tx.get::<HoldRecord>(id), Generation::read(tx))?;
        let floor = open.as_ref().map_or(generation.g - 1, |record| record.floor);
        if open.is_none() {
            tx.put(
                id,
                &HoldRecord {
                    floor,
                    purpose: purpose.to_owned(),
                    opened_at: jiff::Timestamp::now(),
                },
            );
        }
        Ok(Self { id: id.to_owned(), floor })
    }

    /// Makes the transaction depend on the hold being open. Call it wherever a new root is pinned.
    pub async fn require(&self, tx: &Txn) -> Result<(), HoldError> {
        match tx.get::<HoldRecord>(&self.id).await? {
            // The same id with another floor was closed and reopened, and a sweep may have run between.
            Some(record) if record.floor == self.floor => Ok(()),
            _ => Err(HoldError::Gone(self.id.clone())),
        }
    }

    pub fn close(&self, tx: &Txn) {
        tx.delete::<HoldRecord>(&self.id);
    }
}

/// Roots that collection keeps. Whoever keeps a root writes its pin in the same transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub roots: Vec<Root>,
    /// The roots are still arriving while this hold exists, so marks skip them and the hold covers them.
    #[serde(default)]
    pub covered_by: Option<String>,
}

impl Record for Pin {
    const TABLE: &str = "pin";
}
