//! The catalog records that tell collection what it must keep.

use catalog::{CatalogError, Record, Restored, Txn};
use format::Root;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use crate::loss::Loss;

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

    #[rpc::boxed]
    pub async fn read(tx: &Txn) -> Result<Self, CatalogError> {
        let (current, restored) =
            futures::try_join!(tx.get::<Self>(Self::KEY), tx.get::<Restored>(Restored::KEY))?;
        // A backup's generation is behind the stamps that were given out after it was taken.
        let least = restored.map_or(0, |restored| restored.number_floor);
        Ok(Self { g: current.unwrap_or(Self::FIRST).g.max(least) })
    }

    /// False until the first hold, cycle or loss, and so only while no store has a seal to trust.
    pub(crate) async fn was_used(tx: &Txn) -> Result<bool, CatalogError> {
        Ok(tx.get::<Self>(Self::KEY).await?.is_some())
    }

    /// Starts a cycle and returns its generation. Holds that are opening meanwhile conflict and retry.
    #[rpc::boxed]
    pub async fn raise(tx: &Txn) -> Result<Self, CatalogError> {
        let raised = Self { g: Self::read(tx).await?.g + 1 };
        tx.put(Self::KEY, &raised);
        Ok(raised)
    }
}

/// While a hold is open, nothing stamped at or above its floor is collected.
///
/// An owner that pins what it relies on lets collection **overtake** the hold, which then protects
/// nothing else. [`Hold::require`] fails until the owner has renewed it, and what the owner was told
/// at the old floor no longer counts.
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
    pub opened_at: Timestamp,
    /// From when collection may overtake the hold. With none, it never does.
    #[serde(default)]
    pub yields_at: Option<Timestamp>,
    #[serde(default)]
    pub overtaken: bool,
    /// The floor that has replaced `floor`.
    #[serde(default)]
    pub renewed: Option<u64>,
}

impl Record for HoldRecord {
    const TABLE: &str = "hold";
}

impl HoldRecord {
    pub fn new(floor: u64, purpose: &str) -> Self {
        let (purpose, opened_at) = (purpose.to_owned(), Timestamp::now());
        Self { floor, purpose, opened_at, yields_at: None, overtaken: false, renewed: None }
    }

    pub fn present_floor(&self) -> u64 {
        self.renewed.unwrap_or(self.floor)
    }

    /// Folds, cuts and journals rely only on what they store and on a parent that stays pinned.
    pub fn trusts_seals(&self) -> bool {
        ![Hold::FOLD, Hold::CUT, Hold::JOURNAL].contains(&self.purpose.as_str())
    }

    /// Whether others may close the hold once its owner seems gone. That only makes the owner's commit fail.
    pub fn expires(&self) -> bool {
        !self.purpose.starts_with(Hold::TRANSFER) && self.purpose != Hold::JOURNAL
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
    pub const IMPORT: &str = "import";
    pub const FOLD: &str = "fold";
    /// Keeps acknowledged writes that no pin reaches yet, so only their disk's fold or removal ends it.
    pub const JOURNAL: &str = "journal";
    pub const CUT: &str = "snapshot";

    /// Opens the hold, or returns it unchanged if it is open already.
    #[rpc::boxed]
    pub async fn open(tx: &Txn, id: &str, purpose: &str) -> Result<Self, CatalogError> {
        let (open, generation, was_used) = futures::try_join!(
            tx.get::<HoldRecord>(id),
            Generation::read(tx),
            Generation::was_used(tx)
        )?;
        if !was_used {
            tx.put(Generation::KEY, &generation);
        }
        let floor = open.as_ref().map_or(generation.g - 1, HoldRecord::present_floor);
        if open.is_none() {
            tx.put(id, &HoldRecord::new(floor, purpose));
        }
        Ok(Self { id: id.to_owned(), floor })
    }

    /// Makes the transaction depend on the hold having protected its floor all along. Call it
    /// wherever a new root is pinned.
    #[rpc::boxed]
    pub async fn require(&self, tx: &Txn) -> Result<(), HoldError> {
        if self.is_intact(tx).await? { Ok(()) } else { Err(HoldError::Gone(self.id.clone())) }
    }

    /// As [`Hold::require`], for an owner that renews its hold: false if it was overtaken.
    #[rpc::boxed]
    pub async fn is_intact(&self, tx: &Txn) -> Result<bool, HoldError> {
        let record = self.record(tx).await?;
        // With another floor it was renewed or reopened, and a sweep may have run between.
        Ok(record.present_floor() == self.floor && !record.overtaken)
    }

    /// Lets collection overtake the hold, once `grace` has passed. From now on the owner must keep
    /// pinned whatever it would not store again.
    #[rpc::boxed]
    pub async fn give_way(&self, tx: &Txn, grace: SignedDuration) -> Result<(), HoldError> {
        let (record, now) = (self.record(tx).await?, Timestamp::now());
        if !grace.is_zero() || record.yields_at.is_none_or(|at| at > now) {
            tx.put(&self.id, &HoldRecord { yields_at: Some(now + grace), ..record });
        }
        Ok(())
    }

    #[rpc::boxed]
    pub async fn gives_way(&self, tx: &Txn) -> Result<bool, HoldError> {
        Ok(self.record(tx).await?.yields_at.is_some())
    }

    /// The hold at a floor that it protects for `grace` at least. One that gives way gets a fresh
    /// floor if it was overtaken, or if a loss has voided the seals at its own.
    #[rpc::boxed]
    pub async fn renew(&self, tx: &Txn, grace: SignedDuration) -> Result<Self, HoldError> {
        let (record, generation, loss) =
            futures::join!(self.record(tx), Generation::read(tx), Loss::read(tx));
        let (known, fresh, loss) = (record?, generation?.g - 1, loss?);
        let mut record = known.clone();
        if let Some(yields_at) = &mut record.yields_at {
            if !grace.is_zero() {
                *yields_at = (Timestamp::now() + grace).max(*yields_at);
            }
            if known.overtaken || known.present_floor() < loss.floor {
                (record.renewed, record.overtaken) = (Some(fresh), false);
            }
        }
        if record != known {
            tx.put(&self.id, &record);
        }
        Ok(Self { id: self.id.clone(), floor: record.present_floor() })
    }

    async fn record(&self, tx: &Txn) -> Result<HoldRecord, HoldError> {
        tx.get(&self.id).await?.ok_or_else(|| HoldError::Gone(self.id.clone()))
    }

    pub fn close(&self, tx: &Txn) {
        tx.delete::<HoldRecord>(&self.id);
    }
}

/// Roots that collection keeps. Whoever keeps a root writes its pin in the same transaction.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub roots: Vec<Root>,
    /// The roots are still arriving while this hold exists, so any part of them may be absent.
    #[serde(default)]
    pub covered_by: Option<String>,
}

impl Pin {
    /// Starts the keys of snapshots' pins. They grow with time and sort after all others, so a reader
    /// that wants only what is current can stop there.
    pub const HISTORY: &str = "snapshot/";
    /// Starts the last keys of the history, whose roots a snapshot once had. Only a backup can name
    /// them, so what is left of them is kept, and nothing waits for the rest.
    pub const FORMER: &str = "snapshot/~former/";
    /// Starts the keys of transfers' own pins, whose roots are as the source sent them.
    pub const SENT: &str = "arriving/";

    /// The top pages of the maps that it keeps.
    pub fn tops(&self) -> impl Iterator<Item = format::Fingerprint> {
        self.roots.iter().copied().flat_map(Root::maps).filter_map(|root| Some(root.top?.page))
    }
}

impl Record for Pin {
    const TABLE: &str = "pin";
}

/// The most that a transfer may still store, in one copy. Copies that move about leave it that room.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reservation {
    pub bytes: u64,
}

impl Record for Reservation {
    const TABLE: &str = "reservation";
}
