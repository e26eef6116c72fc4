//! Collection's catalog records.

use catalog::{CatalogError, Record, Txn};
use serde::{Deserialize, Serialize};
use site::{Loss, Site};
use utoipa::ToSchema;

use crate::rules::History;

pub const KEY: &str = "current";

impl Record for History {
    const TABLE: &str = "collection.v1";
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
#[schema(as = CollectionReport)]
pub struct Report {
    pub generation: u64,
    /// Packed bytes deleted, counting every copy.
    pub bytes_freed: u64,
    /// Copies deleted.
    pub chunks_freed: u64,
    /// Distinct map pages walked.
    pub pages_marked: u64,
    /// The open hold that kept this cycle from freeing more, if any.
    pub blocked_by: Option<String>,
    /// Nodes that sat the sweep out, and anything else that an operator should know.
    pub warnings: Vec<String>,
}

/// How collection has been going.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
#[schema(as = CollectionStatus)]
pub struct Status {
    /// The last cycle that ran to its end.
    pub last: Option<Report>,
    #[schema(value_type = Option<String>)]
    pub last_at: Option<jiff::Timestamp>,
    /// Why the newest cycle failed, if it did.
    pub error: Option<String>,
}

impl Record for Status {
    const TABLE: &str = "collection-status.v1";
}

/// What the last cycle to look found missing.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) enum Holes {
    /// The number of chunks, and the sum of their prefixes.
    Chunks { count: usize, sum: u64 },
    /// Why a map could not be walked.
    Map(String),
}

impl Record for Holes {
    const TABLE: &str = "collection-holes.v1";
}

/// Records a [`Loss`], unless the last cycle found the very same. Damage that is known does not
/// explain another hole, over which a seal may have been made since.
pub(crate) async fn note_holes(site: &Site, holes: Option<Holes>) -> Result<(), CatalogError> {
    let holes = &holes;
    let note = |tx: Txn| async move {
        match holes {
            _ if tx.get::<Holes>(KEY).await? == *holes => {}
            None => tx.delete::<Holes>(KEY),
            Some(holes) => Loss::record(&tx).await.map(|()| tx.put(KEY, holes))?,
        }
        Ok(())
    };
    site.catalog().transact(note).await
}

pub async fn status(site: &Site) -> Result<Status, CatalogError> {
    Ok(site.catalog().get(KEY).await?.unwrap_or_default())
}

/// A node that has seen a later generation than the catalog had reached, keyed by its name. The
/// catalog is then not the one that its chunks belong to, and does not become so by counting on.
#[derive(Serialize, Deserialize)]
pub(crate) struct Ahead {
    pub stamp: u64,
    pub generation: u64,
}

impl Record for Ahead {
    const TABLE: &str = "collect_ahead";
}

/// The highest stamp for which the backup's catalog refused to collect, or 0.
pub fn stamp_ahead_of(backup: &catalog::Dump) -> Result<u64, CatalogError> {
    Ok(backup.list::<Ahead>()?.iter().map(|(_, ahead)| ahead.stamp).max().unwrap_or(0))
}

impl Ahead {
    /// Forgets the nodes that have left the site, and all that a restore has overtaken.
    pub async fn require_none(tx: &catalog::Txn) -> Result<(), crate::Error> {
        let restored = tx.get::<catalog::Restored>(catalog::Restored::KEY).await?;
        for (name, Self { stamp, generation }) in tx.list::<Self>("").await? {
            let is_overtaken = restored.as_ref().is_some_and(|last| last.number_floor > stamp);
            match tx.get::<catalog::Node>(&name).await?.filter(|_| !is_overtaken) {
                Some(node) => {
                    return Err(crate::Error::CatalogBehind { node: node.name, stamp, generation });
                }
                None => tx.delete::<Self>(&name),
            }
        }
        Ok(())
    }
}
