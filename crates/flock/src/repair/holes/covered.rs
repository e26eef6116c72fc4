//! Finishing a transfer whose source has lost only chunks that were written over.
//!
//! A map still names what lies under its patches, so it could never be whole. The destination gives
//! each map that waits a shape without those chunks, and fetches the rest by fingerprint.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::slice;

use catalog::Txn;
use disk::DiskError;
use format::{Name, Root};
use tree::{ReadError, UpdateError};

use super::part::data_roots;
use super::salvage::{Maps, Salvage};
use super::stock::{IfAbsent, Stock};
use crate::records::{Cargo, Incoming, Job};
use crate::repair::mend::{self, stuck};
use crate::runner::{Runner, interrupt};
use crate::transfer::{dependents, hold};
use crate::{Description, Error, Flocks, Result};

type Received = Job<Incoming>;

/// Returns false, and does nothing, if the round lacks more than that. Once it is through, the runner starts again.
pub async fn shed_arrival(runner: &Runner, job: &Received) -> Result<bool> {
    let (flocks, from) = (&runner.flocks, &job.task.from);
    let sent = &flocks.transact(|tx| async move { job.cargo(&tx).await }).await?;
    let stock = &Stock::open(flocks, IfAbsent::FetchFrom(slice::from_ref(from))).await?;
    let Some(new) = &shed(stock, data_roots(&sent.description)).await? else { return Ok(false) };
    let mut whole = sent.description.clone();
    whole.replace_roots(new);
    if whole == sent.description || !complete(flocks, from, whole.roots()).await? {
        return Ok(false);
    }
    let maps = Maps::Shed { target: job.task.target.as_ref() };
    let others =
        Salvage { flocks, job: &job.id, from: from.clone(), sent: whole.clone(), stock, maps };
    for name in flocks.transact(|tx| async move { dependents::with_own(&tx, job).await }).await? {
        Box::pin(others.flock(&job.flock.sibling(&name))).await?;
    }
    let whole = &whole;
    let switch = |tx: Txn, job: Received| async move {
        let cargo = job.cargo(&tx).await?;
        if cargo.round == sent.round && !dependents::exist(&tx, &job).await? {
            stock.require(&tx).await?;
            replace_round(&tx, &job, cargo, whole, new).await?;
        }
        Ok(())
    };
    runner.update(switch).await.map(|()| true)
}

async fn replace_round(
    tx: &Txn,
    job: &Received,
    mut cargo: Cargo,
    whole: &Description,
    new: &HashMap<Root, Root>,
) -> Result<()> {
    let old = std::mem::replace(&mut cargo.description, whole.clone());
    for (before, after) in new {
        let wanted = cargo.wanted.iter_mut().filter(|wanted| wanted.root == before.map());
        wanted.for_each(|wanted| wanted.root = after.map());
    }
    tx.put(&job.id, &cargo);
    hold::give_way(tx, job, &cargo).await?;
    if let Some(mut flock) = job.find_flock(tx).await?
        && let Some(entry) = flock.snapshots.iter().find(|it| it.waits_for(&job.id)).cloned()
    {
        flock.put_snapshot(tx, &entry.label, whole, entry.arriving);
        flock.keep_former_roots(tx, &entry.label.id, old.roots(), whole);
        flock.save(tx);
    }
    interrupt(tx, &job.id).await
}

/// For each root, one with the same bytes that the site has all of.
pub(super) async fn made_whole(
    flocks: &Flocks,
    stock: &Stock<'_>,
    from: &Name,
    roots: Vec<Root>,
) -> Result<HashMap<Root, Root>> {
    match shed(stock, BTreeSet::from_iter(roots)).await? {
        Some(new) if complete(flocks, from, new.values().copied().collect()).await? => Ok(new),
        _ => Err(Error::Unavailable(format!("some chunks are neither here nor at site {from}"))),
    }
}

/// `None` if a page cannot be had.
async fn shed(stock: &Stock<'_>, roots: BTreeSet<Root>) -> Result<Option<HashMap<Root, Root>>> {
    let mut new = HashMap::new();
    for root in roots {
        match tree::holes::shed(stock, root).await {
            Err(UpdateError::Read(ReadError::Missing(_) | ReadError::Unfound { .. })) => {
                return Ok(None);
            }
            shed => new.insert(root, shed.map_err(DiskError::from)?),
        };
    }
    Ok(Some(new))
}

/// Fetches all that the roots lack, unless some of it is known to be lost. Says whether they are whole.
async fn complete(flocks: &Flocks, from: &Name, roots: Vec<Root>) -> Result<bool> {
    for root in &roots {
        if stuck::is_any_lost_below(flocks, from, *root).await? {
            return Ok(false);
        }
    }
    let wanted = || async { Ok(roots.clone()) };
    let need = mend::Need { roots: wanted, source: None, tried: &mut HashSet::new() };
    Box::pin(mend::supply(flocks, need)).await?;
    Ok(flocks.presumed_broken(roots).await?.is_empty())
}
