//! Proof, outside the catalog, that a snapshot was finished after a backup listed it as unfinished.
//!
//! A site that restores that backup must know whether a lock covers the snapshot. Its data cannot say so,
//! since a damaged snapshot looks like one that never came. So each backup notes the unfinished snapshots
//! that it lists, and each gets a receipt in its flock's [`Pledge`] once it is finished. Every node keeps those.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use catalog::{CatalogError, Record, Txn};
use futures::future::try_join_all;
use futures::{Stream, TryStreamExt};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Pledge;
use crate::Flocks;
use crate::records::{Flock, Key};

const NOTE_TIMEOUT: Duration = Duration::from_secs(5);

/// The ids of a flock's unfinished snapshots that some backup lists. Keyed by its path.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct ReceiptsDue {
    snapshots: BTreeSet<String>,
}

impl Record for ReceiptsDue {
    const TABLE: &str = "receipts_due";
}

impl ReceiptsDue {
    /// Gives a receipt to each snapshot that `flock` has finished, and forgets those that it has dropped.
    pub fn settle(mut self, tx: &Txn, key: &Key, flock: Option<&Flock>, pledge: &mut Pledge) {
        self.snapshots.retain(|id| match flock.and_then(|it| it.entry_by_id(id)) {
            Some(entry) if entry.is_finished() => {
                pledge.add_receipt(id);
                false
            }
            entry => entry.is_some(),
        });
        match self.snapshots.is_empty() {
            true => tx.delete::<Self>(&key.path()),
            false => tx.put(&key.path(), &self),
        }
    }
}

impl Flocks {
    /// The text of a backup of the site's catalog, a few megabytes at a time.
    pub fn backup_text(&self) -> impl Stream<Item = Result<Bytes, CatalogError>> + use<> {
        let catalog = self.catalog().clone();
        catalog.backup_text::<Flock>().and_then(move |(text, mut flocks)| {
            let catalog = catalog.clone();
            flocks.retain(|flock| flock.snapshots.iter().any(|it| !it.is_finished()));
            async move {
                let notes = flocks.iter().map(|it| catalog.transact(move |tx| note(tx, it)));
                // A catalog that takes no changes needs its backup most.
                let noted = timeout(NOTE_TIMEOUT, try_join_all(Vec::from_iter(notes))).await;
                if !matches!(noted, Ok(Ok(_))) {
                    tracing::warn!("could not note which snapshots a backup lists as arriving");
                }
                Ok(text)
            }
        })
    }
}

/// The flock is as a backup has `listed` it. Its snapshots may have been finished since.
async fn note(tx: Txn, listed: &Flock) -> Result<(), CatalogError> {
    let path = &listed.key.path();
    let (flock, due, known) =
        tokio::try_join!(tx.get::<Flock>(path), tx.get::<ReceiptsDue>(path), tx.get(path))?;
    let (mut due, known): (_, Pledge) = (due.unwrap_or_default(), known.unwrap_or_default());
    let unfinished = listed.snapshots.iter().filter(|it| !it.is_finished());
    due.snapshots.extend(unfinished.map(|it| it.label.id.clone()));
    let mut pledge = known.clone();
    due.settle(&tx, &listed.key, flock.as_ref(), &mut pledge);
    if pledge != known {
        pledge.save(&tx, path);
    }
    Ok(())
}
