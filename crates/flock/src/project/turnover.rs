//! What a project has imported since collection last had its chance, deleted or not.
//!
//! No quota counts deleted data, which stays for two cycles. So a project that imports far more than its
//! quota meanwhile must leave the others as much room as it has taken.

use std::ops::ControlFlow;

use catalog::{Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};
use site::Generation;

use super::uploads::QUOTA_MULTIPLE;
use super::{Quota, iec};
use crate::{Error, Flocks, Result};

const CYCLES_TO_COLLECT: u64 = 2;

/// Keyed by project and tally. Only a project with a disk quota has them.
#[derive(Serialize, Deserialize)]
pub struct Turnover {
    bytes: u64,
    /// At its last upload.
    generation: u64,
}

impl Record for Turnover {
    const TABLE: &str = "project_turnover";
}

impl Turnover {
    fn counts_in(&self, now: Generation) -> bool {
        now.g < self.generation + CYCLES_TO_COLLECT
    }
}

/// Records all that one tally has stored so far.
pub async fn note(tx: &Txn, project: &Name, key: &str, bytes: u64) -> Result<()> {
    if tx.get::<Quota>(project).await?.is_some_and(|quota| quota.disk_bytes.is_some()) {
        tx.put(key, &Turnover { bytes, generation: Generation::read(tx).await?.g });
    }
    Ok(())
}

/// The keys of the records that count no longer.
pub async fn spent(flocks: &Flocks) -> Result<Vec<String>> {
    let now = flocks.transact(|tx| async move { Ok(Generation::read(&tx).await?) }).await?;
    let all = flocks.catalog().list::<Turnover>("").await?;
    Ok(all.into_iter().filter(|(_, it)| !it.counts_in(now)).map(|(key, _)| key).collect())
}

/// Refuses an import while the project has had more than its share.
pub async fn require_modest(flocks: &Flocks, project: &Name) -> Result<()> {
    let excessive = |tx: Txn| async move {
        let quota = tx.get::<Quota>(project).await?.unwrap_or_default();
        let Some(quota_bytes) = quota.disk_bytes else { return Ok(None) };
        let (now, mut bytes) = (Generation::read(&tx).await?, 0);
        let add = |_, it: Turnover| {
            bytes += if it.counts_in(now) { it.bytes } else { 0 };
            ControlFlow::Continue(())
        };
        tx.scan(&format!("{project}/"), add).await?;
        Ok((bytes > quota_bytes.saturating_mul(QUOTA_MULTIPLE)).then_some(bytes))
    };
    if let Some(bytes) = flocks.transact(excessive).await?
        && flocks.site.room().await.is_some_and(|room| room < bytes)
    {
        return Err(Error::Conflict(format!(
            "project {project} has lately imported {}, which is over {QUOTA_MULTIPLE} times its disk \
             quota, and site {} is short of room; try again once it has collected deleted data",
            iec(bytes),
            flocks.name,
        )));
    }
    Ok(())
}
