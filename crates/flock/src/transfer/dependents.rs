//! The flocks that have made disks from a transfer's data before it was whole.
//!
//! There may be thousands, coming and going, so each has a record of its own, and no transaction
//! rewrites more than a few. Adding one reads the job, and ending the job lists the records, so a hold
//! never closes past a dependent that it has not seen.

use std::ops::ControlFlow;

use catalog::{Record, Txn};
use format::Name;
use link::Transfer;
use serde::{Deserialize, Serialize};

use crate::Result;
use crate::records::{Flock, Incoming, Job, Key};
use crate::repair::holes::MayHaveHoles;
use crate::repair::mend::PassedOver;
use crate::repair::mend::stuck::Stuck;

/// Any change to a flock that a transaction has read makes it start over.
const FLOCKS_AT_ONCE: usize = 16;
/// A transaction takes on no more once it has rewritten this much.
const REWRITTEN_BYTES_MAX: usize = 2 << 20;

type Received = Job<Incoming>;

/// Keyed by the job and the flock's name. It may outlast the flock.
#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct Dependent(Name);

impl Record for Dependent {
    const TABLE: &str = "job_dependent";
}

fn key(job: &Received, name: &str) -> String {
    format!("{}/{name}", job.id)
}

/// Records that `flock` is getting disks from data that is still `arriving`. The transfer can then
/// not be cancelled, and waits in no queue.
pub async fn depend(tx: &Txn, arriving: Option<&Transfer>, flock: &Key) -> Result<()> {
    let Some(transfer) = arriving else { return Ok(()) };
    let mut job = Received::load(tx, &transfer.id).await?;
    add(tx, &mut job, &flock.name);
    job.set_lane(tx, None).await
}

pub fn add(tx: &Txn, job: &mut Received, flock: &Name) {
    if let Some(listed) = &mut job.task.dependents {
        listed.insert(flock.clone());
        job.save(tx);
    } else {
        tx.put(&key(job, flock), &Dependent(flock.clone()));
    }
}

/// The first few. Later additions do not conflict with the transaction.
async fn some(tx: &Txn, job: &Received) -> Result<Vec<Name>> {
    let mut names =
        Vec::from_iter(job.task.dependents.iter().flatten().take(FLOCKS_AT_ONCE).cloned());
    let each = |_, Dependent(name)| {
        names.push(name);
        if names.len() < FLOCKS_AT_ONCE {
            ControlFlow::Continue(())
        } else {
            ControlFlow::Break(())
        }
    };
    tx.scan(&key(job, ""), each).await?;
    Ok(names)
}

pub async fn all(tx: &Txn, job: &Received) -> Result<Vec<Name>> {
    let records = tx.list(&key(job, "")).await?.into_iter().map(|(_, Dependent(name))| name);
    Ok(job.task.dependents.iter().flatten().cloned().chain(records).collect())
}

/// The job's own flock, and then [`all`] others.
pub async fn with_own(tx: &Txn, job: &Received) -> Result<Vec<Name>> {
    let others = all(tx, job).await?.into_iter().filter(|name| *name != job.flock.name);
    Ok([job.flock.name.clone()].into_iter().chain(others).collect())
}

async fn read(tx: &Txn, job: &Received, names: &[Name]) -> Result<Vec<Option<Flock>>> {
    let paths = Vec::from_iter(names.iter().map(|name| job.flock.sibling(name).path()));
    Ok(tx.get_many(&paths).await?)
}

async fn any(tx: &Txn, job: &Received, test: impl Fn(&Flock) -> bool) -> Result<bool> {
    if read(tx, job, &some(tx, job).await?).await?.iter().flatten().any(&test) {
        return Ok(true);
    }
    for names in all(tx, job).await?.chunks(FLOCKS_AT_ONCE) {
        if read(tx, job, names).await?.iter().flatten().any(&test) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn has_disks_of(flock: &Flock, job: &Received) -> bool {
    flock.arriving().is_some_and(|transfer| transfer.id == job.id)
}

/// Whether any flock's present state needs the rest of the job's data.
pub async fn have_disks(tx: &Txn, job: &Received) -> Result<bool> {
    any(tx, job, |flock| has_disks_of(flock, job)).await
}

/// Whether a disk, or any snapshot but the one that it brings, needs the rest of the job's data.
fn depends(flock: &Flock, job: &Received) -> bool {
    let mut waiting = flock.snapshots.iter().filter(|entry| entry.waits_for(&job.id));
    has_disks_of(flock, job)
        || waiting.any(|entry| job.task.target.as_ref() != Some(&entry.label.id))
}

/// Whether any flock [`depends`] on the job.
pub async fn exist(tx: &Txn, job: &Received) -> Result<bool> {
    any(tx, job, |flock| depends(flock, job)).await
}

/// Each flock that [`depends`] on the job.
pub async fn flocks(tx: &Txn, job: &Received) -> Result<Vec<Key>> {
    let flocks = read(tx, job, &all(tx, job).await?).await?.into_iter().flatten();
    Ok(flocks.filter(|flock| depends(flock, job)).map(|flock| flock.key).collect())
}

/// Records for a few of them that all of the job's data is here. Returns true once none is left. The
/// caller saves the job.
pub async fn release_some(tx: &Txn, job: &mut Received) -> Result<bool> {
    let (names, mut rewritten) = (some(tx, job).await?, 0);
    let passed_over = tx.get::<PassedOver>(&job.id).await?;
    for (name, flock) in names.iter().zip(read(tx, job, &names).await?) {
        if let Some(mut flock) = flock {
            rewritten += record_bytes(&flock);
            // What was written over holes meanwhile is counted once they are next looked at.
            if tx.get::<MayHaveHoles>(&flock.key.path()).await?.is_some() {
                MayHaveHoles::note(tx, &flock.key);
            }
            if let Some(disks) = &mut flock.disks
                && disks.arriving.take_if(|arriving| arriving.id == job.id).is_some()
                && let Some(passed_over) = &passed_over
            {
                passed_over.make_up_for(tx, &disks.describe(tx).await?);
            }
            while let Some(entry) = flock.snapshots.iter().find(|entry| entry.waits_for(&job.id)) {
                let (label, description) = (entry.label.clone(), flock.contents(tx, entry).await?);
                flock.put_snapshot(tx, &label, &description, None);
                passed_over.iter().for_each(|it| it.make_up_for(tx, &description));
                rewritten += record_bytes(&description);
                if rewritten > REWRITTEN_BYTES_MAX {
                    flock.save(tx);
                    return Ok(false);
                }
            }
            flock.save(tx);
        }
        job.task.dependents.as_mut().map(|listed| listed.remove(name));
        tx.delete::<Dependent>(&key(job, name));
        if rewritten > REWRITTEN_BYTES_MAX {
            return Ok(false);
        }
    }
    Ok(names.len() < FLOCKS_AT_ONCE && all(tx, job).await?.is_empty())
}

/// Deletes the records of flocks that have ceased to depend on a job which is ending. The caller saves it.
pub async fn forget(tx: &Txn, job: &mut Received) -> Result<()> {
    all(tx, job).await?.iter().for_each(|name| tx.delete::<Dependent>(&key(job, name)));
    tx.delete::<PassedOver>(&job.id);
    tx.delete::<Stuck>(&job.id);
    job.task.dependents = Some(Default::default());
    Ok(())
}

fn record_bytes(record: &impl Serialize) -> usize {
    serde_json::to_vec(record).map_or(0, |json| json.len())
}
