//! Snapshots of an arriving flock whose roots lack writes to parts of blocks that have not come.
//!
//! Such a snapshot is listed when it is cut, with those writes stored beside it, so its instant depends
//! on no runner, host or lock. They are added once their blocks arrive, or are salvaged. Until then its
//! transfer does not commit, and no disks are made from it.

use std::time::Duration;

use catalog::{Record, Txn};
use format::{Name, Root};
use futures::future::{join_all, try_join_all};
use link::Transfer;
use serde::{Deserialize, Serialize};
use site::{Hold, Pin};
use tokio::time::{sleep, timeout};

use crate::records::{Entry, Flock, Key};
use crate::repair::holes::stock::{IfAbsent, Stock};
use crate::repair::mend;
use crate::{Description, Error, Flocks, Result};

/// Blocks that have come stay, so a try that is cut short is not wasted.
const TRY_TIME: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Keyed by the transfer that the snapshot waits for, and the snapshot's id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenCut {
    flock: Key,
    snapshot: String,
    left_out: LeftOut,
}

/// The stored writes of each disk that has any, after its place among the description's images.
pub type LeftOut = Vec<(usize, Root)>;

impl Record for OpenCut {
    const TABLE: &str = "open_cut";
}

fn key(entry: &Entry) -> Option<String> {
    Some(format!("{}/{}", entry.arriving.as_ref()?.id, entry.label.id))
}

fn pin_key(key: &str) -> String {
    format!("left-out/{key}")
}

fn forget(tx: &Txn, key: &str) {
    tx.delete::<OpenCut>(key);
    tx.delete::<Pin>(&pin_key(key));
}

impl OpenCut {
    /// For the transaction that lists the snapshot.
    pub fn note(tx: &Txn, flock: &Key, entry: &Entry, left_out: &LeftOut) -> Result<()> {
        if left_out.is_empty() {
            return Ok(());
        }
        let ended = || Error::Unavailable(format!("{flock} ceased to arrive during the cut"));
        let (key, snapshot) = (key(entry).ok_or_else(ended)?, entry.label.id.clone());
        let cut = Self { flock: flock.clone(), snapshot, left_out: left_out.clone() };
        tx.put(&pin_key(&key), &Pin { roots: cut.stored_writes(), covered_by: None });
        tx.put(&key, &cut);
        Ok(())
    }

    pub async fn of(tx: &Txn, entry: &Entry) -> Result<Option<Self>> {
        let Some(key) = key(entry) else { return Ok(None) };
        Ok(tx.get(&key).await?)
    }

    /// For the transaction that gives the snapshot the contents from [`Self::add_to`].
    pub fn close(tx: &Txn, entry: &Entry) {
        key(entry).inspect(|key| forget(tx, key));
    }

    pub fn stored_writes(&self) -> Vec<Root> {
        self.left_out.iter().map(|(_, writes)| *writes).collect()
    }

    pub async fn add_to(
        &self,
        flocks: &Flocks,
        contents: &mut Description,
        transfer: Option<&Transfer>,
        hold: &Hold,
    ) -> Result<()> {
        let mut adds = Vec::new();
        for (place, image) in contents.vms.iter_mut().flat_map(|vm| &mut vm.disks).enumerate() {
            if let Some(&(_, writes)) = self.left_out.iter().find(|(it, _)| *it == place) {
                adds.push(async move {
                    let here = (&flocks.site, &flocks.link);
                    let whole = disk::complete_cut(here, transfer, image.root, writes, hold);
                    whole.await.map(|root| image.root = root)
                });
            }
        }
        Ok(try_join_all(adds).await.map(drop)?)
    }
}

/// Call it before making disks from a snapshot that may be arriving.
pub async fn require_closed(tx: &Txn, entry: &Entry) -> Result<()> {
    match (OpenCut::of(tx, entry).await?, &entry.arriving) {
        (Some(OpenCut { flock, .. }), Some(Transfer { id, from, .. })) => {
            Err(Error::Conflict(format!(
                "{flock}@{} waits for some blocks from site {from}, in job {id}; try again once those \
             have come, or `salvage` it if that site is lost",
                entry.label.name
            )))
        }
        _ => Ok(()),
    }
}

/// Waits until disks can be made from the snapshot.
pub async fn closed(flocks: &Flocks, flock: &Key, snapshot: &Name) -> Result<()> {
    if let Some(key) = flocks.flock(flock).await?.entry(snapshot).ok().and_then(key) {
        flocks.catalog().wait::<OpenCut>(&key, |cut| cut.is_none()).await?;
    }
    Ok(())
}

pub async fn wait_for(tx: &Txn, job: &str) -> Result<bool> {
    Ok(!tx.list::<OpenCut>(&format!("{job}/")).await?.is_empty())
}

/// Completes the cuts, on one link node at a time.
pub async fn run(flocks: &Flocks) {
    let mut cuts = flocks.catalog().mirror::<OpenCut>("").await;
    let attempt = async |(key, cut): (String, OpenCut)| {
        if let Ok(Err(error)) = timeout(TRY_TIME, Box::pin(complete(flocks, &key, &cut))).await {
            tracing::debug!(flock = %cut.flock, %error, "cannot complete a cut yet");
        }
    };
    while cuts.wait_for(|cuts| !cuts.is_empty()).await.is_ok() {
        if mend::is_mine(flocks) {
            let all =
                Vec::from_iter(cuts.borrow().iter().map(|(key, it)| (key.clone(), it.clone())));
            join_all(Vec::from_iter(all.into_iter().map(attempt))).await;
        }
        sleep(RETRY_PAUSE).await;
    }
}

async fn complete(flocks: &Flocks, key: &str, cut: &OpenCut) -> Result<()> {
    let if_open = &async |tx: &Txn| {
        if tx.get::<OpenCut>(key).await?.is_none() {
            return Ok(None);
        }
        let flock = Flock::find(tx, &cut.flock).await?;
        let entry = flock.as_ref().and_then(|flock| flock.entry_by_id(&cut.snapshot)).cloned();
        let Some((flock, entry)) = flock.zip(entry) else {
            forget(tx, key);
            return Ok(None);
        };
        Ok::<_, Error>(Some((flock.contents(tx, &entry).await?, entry, flock)))
    };
    let read = |tx| async move { if_open(&tx).await };
    let Some((seen, entry, _)) = &flocks.transact(read).await? else { return Ok(()) };
    let (stock, mut whole) = (&Stock::open(flocks, IfAbsent::Prove).await?, seen.clone());
    cut.add_to(flocks, &mut whole, entry.arriving.as_ref(), stock.hold()).await?;
    let whole = &whole;
    let commit = |tx: Txn| async move {
        if let Some((_, entry, mut flock)) = if_open(&tx).await?.filter(|(now, ..)| now == seen) {
            stock.require(&tx).await?;
            OpenCut::close(&tx, &entry);
            flock.put_snapshot(&tx, &entry.label, whole, entry.arriving);
            let old = [seen.roots(), cut.stored_writes()].concat();
            flock.keep_former_roots(&tx, &cut.snapshot, old, whole);
            flock.save(&tx);
        }
        Ok(())
    };
    flocks.transact(commit).await
}
