//! Ending the transfers with a site that was restored or unpaired.
//!
//! The transaction that learns of it only marks the jobs, which is enough for the [rules](super::outcome)
//! to hold. Each job's runner then winds it up.

use catalog::{CatalogError, Dump, Restored, Txn};
use format::Name;
use jiff::Timestamp;
use link::PairedSite;

use crate::Result;
use crate::records::{Job, Run, Severed, Task};
use crate::runner::interrupt;

/// The jobs that have work left, of every kind.
pub async fn running(tx: &Txn) -> Result<Vec<Job>> {
    let ids = Vec::from_iter(tx.list::<Run>("").await?.into_iter().map(|(id, _)| id));
    Ok(tx.get_many::<Job>(&ids).await?.into_iter().flatten().collect())
}

/// Severs the transfers to and from `site`. One that a restored site has never answered has lost
/// nothing, and goes on.
pub async fn with_site(tx: &Txn, site: &Name, why: Severed) -> Result<()> {
    begun_before(tx, site, Timestamp::MAX, why).await
}

/// As [`with_site`], for only the transfers that are older than `time`.
pub async fn begun_before(tx: &Txn, site: &Name, time: Timestamp, why: Severed) -> Result<()> {
    let is_affected = |job: &Job| job.task.partner() == Some(site) && job.created < time;
    for job in running(tx).await?.into_iter().filter(is_affected) {
        let is_unheard = matches!(&job.task, Task::Send(task) if !task.was_heard());
        if why == Severed::Unpaired || (job.severed.is_none() && !is_unheard) {
            mark(tx, job, why.clone()).await?;
        }
    }
    Ok(())
}

/// Severs every transfer and plan in a backup that is about to become the catalog of site `me`.
pub fn in_backup(dump: &mut Dump, me: &Name) -> Result<(), CatalogError> {
    let floor = dump.get::<Restored>(Restored::KEY)?.map_or(0, |restored| restored.number_floor);
    for (id, run) in dump.list::<Run>()? {
        // No job's runner may go on from what it read in the lost catalog.
        dump.put(&id, &Run { fence: run.fence.max(floor), ..run });
        let is_shared =
            |job: &Job| job.task.partner().is_some() || matches!(job.task, Task::Plan(_));
        if let Some(mut job) = dump.get::<Job>(&id)?.filter(is_shared) {
            job.severed.get_or_insert(Severed::Restored(me.clone()));
            dump.put(&id, &job);
        }
    }
    Ok(())
}

/// For a backup's job whose pairing had been ended since. Returns whether it has severed the job.
pub async fn if_unpaired(tx: &Txn, job: &Job) -> Result<bool> {
    let partner = job.task.partner().filter(|_| job.severed != Some(Severed::Unpaired));
    match partner {
        Some(site) if tx.get::<PairedSite>(site).await?.is_none() => {
            mark(tx, job.clone(), Severed::Unpaired).await.map(|()| true)
        }
        _ => Ok(false),
    }
}

async fn mark(tx: &Txn, mut job: Job, why: Severed) -> Result<()> {
    job.severed = Some(why);
    job.save(tx);
    interrupt(tx, &job.id).await
}
