//! What each project has stored since collection last had its chance, deleted or not.
//!
//! No quota counts deleted data, which stays for two cycles. So a project that imports, copies or writes far
//! more than its quota meanwhile must leave the others as much room as it has taken. See journal/turnover.md.

use std::ops::ControlFlow;

use catalog::{CatalogError, Record, Txn};
use serde::{Deserialize, Serialize};

use crate::{Generation, Site};

/// A project may store this many times its disk quota, however little room there is.
pub const QUOTA_MULTIPLE: u64 = 2;
const CYCLES_TO_COLLECT: u64 = 2;

/// Keyed by the project and a name of its writer's. Only a project with a disk quota has them.
#[derive(Serialize, Deserialize)]
pub struct Turnover {
    pub bytes: u64,
    /// When it last grew.
    pub generation: u64,
}

impl Record for Turnover {
    const TABLE: &str = "project_turnover";
}

impl Turnover {
    pub fn counts_in(&self, now: Generation) -> bool {
        now.g < self.generation + CYCLES_TO_COLLECT
    }
}

/// Adds to a count of `node`'s own, so that nodes do not conflict.
pub async fn add(tx: &Txn, project: &str, node: &str, bytes: u64) -> Result<(), CatalogError> {
    let generation = Generation::read(tx).await?.g;
    let key = format!("{project}/node/{node}/{generation}");
    let earlier = tx.get::<Turnover>(&key).await?.map_or(0, |known| known.bytes);
    tx.put(&key, &Turnover { bytes: earlier + bytes, generation });
    Ok(())
}

/// Whether the project has had more than its share.
pub async fn is_excessive(
    site: &Site,
    project: &str,
    quota_bytes: u64,
) -> Result<bool, CatalogError> {
    Ok(match least_room(total(site, project).await?, quota_bytes) {
        Some(least) => site.room().await.is_some_and(|room| room < least),
        None => false,
    })
}

/// The room that the site must have left if a project with this turnover is to store more.
pub fn least_room(bytes: u64, quota_bytes: u64) -> Option<u64> {
    (bytes > quota_bytes.saturating_mul(QUOTA_MULTIPLE)).then_some(bytes)
}

pub async fn total(site: &Site, project: &str) -> Result<u64, CatalogError> {
    let sum = |tx: Txn| async move {
        let (now, mut bytes) = (Generation::read(&tx).await?, 0);
        let add = |_, it: Turnover| {
            bytes += if it.counts_in(now) { it.bytes } else { 0 };
            ControlFlow::Continue(())
        };
        tx.scan(&format!("{project}/"), add).await.map(|()| bytes)
    };
    site.catalog().transact(sum).await
}
