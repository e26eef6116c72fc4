//! Admitting a transfer only if there is room for it beside those that were admitted before.
//!
//! A flock that runs out of room while it arrives stalls its guests, so each transfer reserves what
//! it may still store. That starts as the flock's whole size, which costs no round trip. Only when
//! the site seems short is anything measured: first the distinct data that the source adds to any
//! bases, which costs one, then what this site lacks, and last how large that would be when stored.

use std::collections::HashMap;
use std::time::Duration;

use bytesize::ByteSize;
use catalog::{Record, Txn};
use futures::{StreamExt, stream};
use link::{Transfer, Wanted};
use serde::{Deserialize, Serialize};

use super::wire::{Body, Letter};
use crate::records::{Cargo, Incoming, Job, Progress};
use crate::runner::Runner;
use crate::{Error, Flocks, Result};

/// How many pages of one level a source reads, over all disks, to measure their changes.
const PAGES_PER_LEVEL: usize = 512;
const PAGES_PER_DISK_MIN: usize = 8;
const MEASURED_AT_ONCE: usize = 8;
/// A transfer whose source is out of reach keeps what it has reserved.
const MEASURING_TIME_MAX: Duration = Duration::from_secs(10);

/// The most that a transfer may still store, in one copy. Keyed by the job.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reservation {
    bytes: u64,
}

impl Record for Reservation {
    const TABLE: &str = "reservation";
}

/// Reserves room for the job's first round, or refuses it. Later rounds bring only changes.
pub async fn admit(runner: &Runner, transfer: &Transfer, cargo: &Cargo) -> Result<()> {
    let flocks = &runner.flocks;
    let (admitted, room) =
        tokio::join!(flocks.catalog().get::<Reservation>(&runner.id), flocks.site.room());
    if admitted?.is_some() {
        return Ok(());
    }
    // Says how much is left if that is too little.
    let reserve = |room: Option<u64>, bytes| {
        runner.update(move |tx, _: Job| async move {
            let reserved = reserved(&tx, &runner.id).await?;
            let short = room.filter(|room| bytes > room.saturating_sub(reserved));
            if short.is_none() {
                tx.put(&runner.id, &Reservation { bytes });
            }
            Ok(short.map(|room| too_full(flocks, bytes, room, reserved)))
        })
    };
    if reserve(room, cargo.description.logical_bytes()).await?.is_none() {
        return Ok(());
    }
    if let Some(added) = Box::pin(ask_source(runner, transfer, &cargo.wanted)).await
        && reserve(room, added).await?.is_none()
    {
        return Ok(());
    }
    let missing = Box::pin(flocks.link.missing_bytes(transfer, &cargo.wanted)).await?;
    if reserve(room, missing).await?.is_none() {
        return Ok(());
    }
    let (estimate, measured) = tokio::join!(
        Box::pin(flocks.link.estimate(&transfer.from, &cargo.wanted)),
        Box::pin(measure_all(flocks))
    );
    let needed = measured.and(Ok(estimate?.stored_bytes))?.min(missing);
    reserve(flocks.site.room().await.or(room), needed).await?.map_or(Ok(()), Err)
}

/// What the source says that `wanted` adds to its bases. It reads the maps in milliseconds, where
/// this site needs a round trip for each of their levels.
async fn ask_source(runner: &Runner, transfer: &Transfer, wanted: &[Wanted]) -> Option<u64> {
    let write = |tx: Txn, job: Job| async move {
        let (term, body) = (job.load_flock(&tx).await?.standing.term, Body::Measure(wanted.into()));
        Ok(Letter::new(&runner.flocks, &job.flock, &job.lineage, &term, body))
    };
    let letter = runner.update(write).await.ok()?;
    letter.send(&runner.flocks, &transfer.from).await.ok()?.added_bytes
}

/// Answers [`Body::Measure`].
pub async fn added_bytes(flocks: &Flocks, wanted: &[Wanted]) -> Result<u64> {
    let sampled = (PAGES_PER_LEVEL / wanted.len().max(1)).max(PAGES_PER_DISK_MIN);
    let disks = Vec::from_iter(wanted.iter().map(|wanted| (wanted.root, wanted.basis)));
    Ok(tree::added_bytes(&flocks.site, &disks, sampled).await?)
}

/// Fails as [`admit`] would for the copy that `letter` asks about, by figures that are no greater.
/// For one that `must_queue` no reservation counts, since those transfers may bring its data or end early.
pub async fn foresee(
    flocks: &Flocks,
    letter: &Letter,
    cargo: &Cargo,
    wanted: &[Wanted],
    must_queue: bool,
) -> Result<()> {
    let refusal = async |bytes| match must_queue {
        true => Ok(refusal_beside(flocks, bytes, 0).await),
        false => refusal(flocks, bytes).await,
    };
    if refusal(cargo.description.logical_bytes()).await?.is_none() {
        return Ok(());
    }
    let Letter { from, flock, lineage, term, .. } = letter;
    let measure = Letter::new(flocks, flock, lineage, term, Body::Measure(wanted.into()));
    if let Some(added) = Box::pin(measure.send(flocks, from)).await?.added_bytes
        && refusal(added).await?.is_none()
    {
        return Ok(());
    }
    let estimate = Box::pin(flocks.link.estimate(from, wanted)).await?;
    let needed = estimate.stored_bytes.min(estimate.missing_bytes);
    match must_queue {
        true => refusal(needed).await?.map_or(Ok(()), Err),
        false => require(flocks, needed).await,
    }
}

/// Fails if `bytes` more would take room that is reserved. It reserves nothing itself.
pub async fn require(flocks: &Flocks, bytes: u64) -> Result<()> {
    if refusal(flocks, bytes).await?.is_none() {
        return Ok(());
    }
    Box::pin(measure_all(flocks)).await?;
    refusal(flocks, bytes).await?.map_or(Ok(()), Err)
}

async fn refusal(flocks: &Flocks, bytes: u64) -> Result<Option<Error>> {
    let reserved = flocks.transact(|tx| async move { reserved(&tx, "").await }).await?;
    Ok(refusal_beside(flocks, bytes, reserved).await)
}

async fn refusal_beside(flocks: &Flocks, bytes: u64, reserved: u64) -> Option<Error> {
    let room = if bytes > 0 { flocks.site.room().await } else { None };
    let short = room.filter(|room| bytes > room.saturating_sub(reserved));
    short.map(|room| too_full(flocks, bytes, room, reserved))
}

/// What all transfers but one may still store.
async fn reserved(tx: &Txn, but: &str) -> Result<u64> {
    let reservations = tx.list::<Reservation>("").await?.into_iter();
    let others = reservations.filter(|(id, _)| id != but);
    Ok(others.fold(0, |sum, (_, reservation)| reservation.bytes.saturating_add(sum)))
}

/// Lowers every reservation to what its transfer still lacks.
async fn measure_all(flocks: &Flocks) -> Result<()> {
    let (reservations, progress) = flocks.catalog().snapshot2::<Reservation, Progress>().await?;
    let progress: &HashMap<_, _> = &progress.into_iter().collect();
    let measure = |(id, _): (String, Reservation)| async move {
        let measured = tokio::time::timeout(MEASURING_TIME_MAX, missing_bytes(flocks, &id)).await;
        let reported = || progress.get(&id)?.bytes_remaining;
        let Some(bytes) = measured.ok().and_then(Result::ok).or_else(reported) else {
            return Ok(());
        };
        let id = &id;
        let lower = |tx: Txn| async move {
            if tx.get::<Reservation>(id).await?.is_some_and(|known| known.bytes > bytes) {
                tx.put(id, &Reservation { bytes });
            }
            Ok(())
        };
        flocks.transact(lower).await
    };
    let lowered = stream::iter(reservations).map(measure).buffer_unordered(MEASURED_AT_ONCE);
    lowered.collect::<Vec<_>>().await.into_iter().collect()
}

async fn missing_bytes(flocks: &Flocks, id: &str) -> Result<u64> {
    let read = |tx: Txn| async move {
        let job = Job::<Incoming>::load(&tx, id).await?;
        Ok((job.cargo(&tx).await?, job.task.transfer))
    };
    match flocks.transact(read).await? {
        (cargo, Some(transfer)) => Ok(flocks.link.missing_bytes(&transfer, &cargo.wanted).await?),
        (_, None) => Ok(0),
    }
}

/// The figures go only to the log. Any project may see the error, and they depend on what others have stored.
fn too_full(flocks: &Flocks, needed: u64, room: u64, reserved: u64) -> Error {
    let [needed, room, reserved] = [needed, room, reserved].map(ByteSize);
    tracing::info!(%needed, %room, %reserved, "a transfer does not fit, as measured so far");
    Error::Full(format!(
        "site {} is too full for this, beside any room that arriving flocks have reserved; delete \
         snapshots there and run `gc` twice, or add storage nodes",
        flocks.name
    ))
}
