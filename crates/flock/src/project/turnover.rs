//! What a project has brought to the site since collection last had its chance, deleted or not.
//!
//! No quota counts deleted data, which stays for two cycles. So a project that imports or copies far more than its
//! quota meanwhile must leave the others as much room as it has taken.

use std::ops::ControlFlow;

use catalog::{Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};
use site::Generation;

use super::Quota;
use super::uploads::QUOTA_MULTIPLE;
use crate::records::Job;
use crate::{Error, Flocks, Result};

const CYCLES_TO_COLLECT: u64 = 2;

/// Keyed by project, and by tally or job. Only a project with a disk quota has them.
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

/// Records in the background that a transfer has stored `bytes`, unless over `bytes - slack` are on record.
pub fn note_transfer(flocks: &Flocks, id: &str, bytes: u64, slack: u64) {
    let id = id.to_owned();
    in_background(flocks, bytes, move |tx| {
        let id = id.clone();
        async move {
            let Some(job) = tx.get::<Job>(&id).await? else { return Ok(()) };
            let key = format!("{}/job/{id}", job.flock.project);
            match tx.get::<Turnover>(&key).await? {
                Some(known) if known.bytes + slack >= bytes => Ok(()),
                _ => note(&tx, &job.flock.project, &key, bytes).await,
            }
        }
    });
}

/// What an upload carries, which is stored before any tally counts it. Dropping this records it, so a
/// client gains nothing by hanging up in between.
pub struct Uncounted<'a> {
    pub flocks: &'a Flocks,
    pub project: &'a Name,
    pub bytes: u64,
}

impl Drop for Uncounted<'_> {
    fn drop(&mut self) {
        let (project, bytes) = (self.project.clone(), self.bytes);
        let key = format!("{project}/uncounted/{}", self.flocks.me);
        in_background(self.flocks, bytes, move |tx| {
            let (project, key) = (project.clone(), key.clone());
            async move {
                let key = format!("{key}/{}", Generation::read(&tx).await?.g);
                let earlier = tx.get::<Turnover>(&key).await?.map_or(0, |known| known.bytes);
                note(&tx, &project, &key, earlier + bytes).await
            }
        });
    }
}

fn in_background<F: Future<Output = Result<()>> + Send>(
    flocks: &Flocks,
    bytes: u64,
    record: impl Fn(Txn) -> F + Send + Sync + 'static,
) {
    if bytes > 0 {
        let flocks = flocks.clone();
        tokio::spawn(async move {
            if let Err(error) = flocks.transact(record).await {
                tracing::warn!(%error, bytes, "could not count what a project has stored");
            }
        });
    }
}

/// The keys of the records that count no longer.
pub async fn spent(flocks: &Flocks) -> Result<Vec<String>> {
    let now = flocks.transact(|tx| async move { Ok(Generation::read(&tx).await?) }).await?;
    let all = flocks.catalog().list::<Turnover>("").await?;
    Ok(all.into_iter().filter(|(_, it)| !it.counts_in(now)).map(|(key, _)| key).collect())
}

/// Refuses an import or a transfer while the project has had more than its share.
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
        // The figure would tell how much of its transfers the site held already.
        tracing::info!(%project, bytes, "a project has lately stored too much");
        return Err(Error::Conflict(format!(
            "project {project} has lately imported or copied over {QUOTA_MULTIPLE} times its disk \
             quota, and site {} is short of room; try again once it has collected deleted data",
            flocks.name,
        )));
    }
    Ok(())
}
