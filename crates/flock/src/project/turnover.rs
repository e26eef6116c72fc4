//! Counts imports and transfers toward a project's [turnover](site::turnover), and refuses them by it.

use std::collections::{BTreeMap, BTreeSet};

use catalog::Txn;
use format::Name;
use site::Generation;
pub use site::turnover::Turnover;
use site::turnover::{self, QUOTA_MULTIPLE};

use super::Quota;
use crate::records::Job;
use crate::{Error, Flocks, Result};

pub async fn disk_quota(tx: &Txn, project: &Name) -> Result<Option<u64>> {
    Ok(tx.get::<Quota>(project).await?.and_then(|quota| quota.disk_bytes))
}

/// Records all that one tally or job has stored so far.
pub async fn note(tx: &Txn, project: &Name, key: &str, bytes: u64) -> Result<()> {
    if disk_quota(tx, project).await?.is_some() {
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
        let me = self.flocks.me.clone();
        in_background(self.flocks, bytes, move |tx| {
            let (project, me) = (project.clone(), me.clone());
            async move {
                match disk_quota(&tx, &project).await? {
                    Some(_) => Ok(turnover::add(&tx, &project, &me, bytes).await?),
                    None => Ok(()),
                }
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
    if let Some(quota) = flocks.transact(|tx| async move { disk_quota(&tx, project).await }).await?
        && Box::pin(turnover::is_excessive(&flocks.site, project, quota)).await?
    {
        return Err(refusal(flocks, project, "has lately"));
    }
    Ok(())
}

/// The turnovers and disk quotas of those of some projects that have one.
pub struct Outlook(BTreeMap<Name, (u64, u64)>);

impl Outlook {
    pub async fn read(flocks: &Flocks, projects: BTreeSet<&Name>) -> Result<Self> {
        let mut shares = BTreeMap::new();
        for project in projects {
            let quota = flocks.transact(|tx| async move { disk_quota(&tx, project).await }).await?;
            if let Some(quota) = quota {
                let total = turnover::total(&flocks.site, project).await?;
                shares.insert(project.clone(), (total, quota));
            }
        }
        Ok(Self(shares))
    }

    /// Why a transfer would be refused once the project has `added` bytes, and the site has `room` left.
    pub fn refusal(&self, flocks: &Flocks, project: &Name, added: u64, room: u64) -> Option<Error> {
        let (total, quota) = self.0.get(project)?;
        (Some(room) < turnover::least_room(total.saturating_add(added), *quota))
            .then(|| refusal(flocks, project, "would, with the flocks before it, have"))
    }
}

/// The figure would tell how much of its transfers the site held already.
fn refusal(flocks: &Flocks, project: &Name, has: &str) -> Error {
    Error::Conflict(format!(
        "project {project} {has} imported or copied over {QUOTA_MULTIPLE} times its disk quota, and \
         site {} is short of room; try again once it has collected deleted data",
        flocks.name,
    ))
}
