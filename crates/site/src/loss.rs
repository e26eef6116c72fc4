//! What a site does once it may have lost every copy of a chunk.
//!
//! A seal vouches for everything below it, and nothing leads from a chunk back to those seals. So a
//! loss voids them all, by moving the generation past the highest. Writers then look for each chunk
//! again, until a collection cycle has found all of them and resealed the maps.

use catalog::{CatalogError, Mirror, Record, Txn};
use format::{Fingerprint, Name};
use serde::{Deserialize, Serialize};

use crate::Site;
use crate::layout::{Layout, Partition};
use crate::records::{Generation, HoldRecord, Pin};

/// The latest loss that the site has found or must assume.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Seals under this may be false. A writer whose hold has a lower floor must look again before
    /// it commits.
    pub floor: u64,
    /// The last `floor` for which [`Damage`] has been recorded in full.
    pub surveyed: u64,
}

impl Record for Loss {
    const TABLE: &str = "loss";
}

impl Loss {
    pub const KEY: &str = "latest";

    pub async fn read(tx: &Txn) -> Result<Self, CatalogError> {
        Ok(tx.get(Self::KEY).await?.unwrap_or_default())
    }

    /// The lowest floor that trusts no seal given out up to generation `g`.
    pub fn floor_after(g: u64) -> u64 {
        g + 1
    }

    /// Voids every seal.
    pub async fn record(tx: &Txn) -> Result<(), CatalogError> {
        let (known, Generation { g }) = futures::try_join!(Self::read(tx), Generation::read(tx))?;
        let floor = Self::floor_after(g);
        tx.put(Generation::KEY, &Generation { g: floor + 1 });
        tx.put(Self::KEY, &Self { floor, ..known });
        Ok(())
    }
}

/// What lacks chunks in one flock. Keyed by the flock.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damage {
    pub snapshots: Vec<Name>,
    pub present_state: bool,
}

impl Record for Damage {
    const TABLE: &str = "damage";
}

/// A map under which a reader found no copy of a chunk. Keyed by its top page.
#[derive(Clone, Serialize, Deserialize)]
pub struct Doubt {
    pub top: Fingerprint,
}

impl Record for Doubt {
    const TABLE: &str = "doubt";
}

/// A storage node whose copies are gone and have not been made again. Keyed by its name.
#[derive(Clone, Serialize, Deserialize)]
struct Emptied {}

impl Record for Emptied {
    const TABLE: &str = "emptied";
}

/// Records whether a node has lost its copies, and a [`Loss`] if that leaves some partition with
/// as many emptied owners as confirm a write.
pub(crate) async fn set_emptied(tx: &Txn, node: &Name, emptied: bool) -> Result<(), CatalogError> {
    if tx.get::<Emptied>(node).await?.is_some() && !emptied {
        tx.delete::<Emptied>(node);
    }
    if !emptied {
        return Ok(());
    }
    let layout = tx.get::<Layout>(Layout::KEY).await?;
    let Some(layout) = layout.filter(|layout| layout.position(node).is_some()) else {
        return Ok(());
    };
    // Nodes of a new site all start empty, and have nothing to lose.
    if tx.list::<HoldRecord>("").await?.is_empty() && tx.list::<Pin>("").await?.is_empty() {
        return Ok(());
    }
    let others = tx.list::<Emptied>("").await?;
    tx.put(node, &Emptied {});
    let is_emptied = |owner: &usize| {
        let name = &layout.members[*owner].name;
        name == node || others.iter().any(|(other, _)| other == name.as_str())
    };
    let is_bare = |partition: Partition| {
        let owners = layout.owners(partition);
        owners.iter().filter(is_emptied).count() >= owners.quorum()
    };
    if layout.held_by(node).into_iter().any(is_bare) {
        Loss::record(tx).await?;
    }
    Ok(())
}

impl Site {
    /// Has the flocks that have these top pages checked, because a read under one met a hole. This
    /// voids nothing by itself, so a reader may be wrong, and may meet one hole any number of times.
    pub fn doubt(&self, tops: impl IntoIterator<Item = Fingerprint>) {
        let (catalog, tops) = (self.catalog().clone(), Vec::from_iter(tops));
        tokio::spawn(async move {
            let tops = &tops;
            let record = |tx: Txn| async move {
                tops.iter().for_each(|&top| tx.put(&top.to_string(), &Doubt { top }));
                Ok::<_, CatalogError>(())
            };
            if let Err(error) = catalog.transact(record).await {
                tracing::warn!(%error, "could not report a missing chunk");
            }
        });
    }

    /// What [`Self::doubt`] has recorded and nobody has settled.
    pub async fn doubts(&self) -> Mirror<Doubt> {
        self.catalog().mirror("").await
    }

    pub async fn settle_doubt(&self, top: Fingerprint) -> Result<(), CatalogError> {
        self.catalog().delete::<Doubt>(&top.to_string()).await
    }
}
