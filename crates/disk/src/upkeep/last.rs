//! A detach in two halves, so that the disks of many hosts share one commit.
//!
//! A host [stores](LiveDisk::store_last) a disk's last fold, and anyone may [commit](commit_last_roots) that. It is
//! the commit that the host would have made, under the same conditions. So it is as safe as a host that was paused
//! between the two, however late or often it comes. A host that gets no [`Receipt`] detaches as usual.

use catalog::{Catalog, Txn};
use format::Root;
use futures::FutureExt;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use site::Hold;

use super::{Goal, Outcome};
use crate::journal::Segment;
use crate::record::{DiskRecord, Lease, is_floor_fresh};
use crate::{DiskError, LiveDisk, boot};

/// A root with every write of one attachment, which the catalog has yet to hear of.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LastRoot {
    lease: Lease,
    edition: u64,
    parent_position: u64,
    position: u64,
    root: Root,
    profile: Option<(Root, Vec<u64>)>,
    hold: Option<Hold>,
}

/// Says that a [`LastRoot`] has been committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    lease: Lease,
    /// In JSON, since it leaves fields out.
    record: Vec<u8>,
    dropped: Vec<Segment>,
}

impl LiveDisk {
    /// Refuses further writes, and stores the last fold. `None` if the disk must [detach](Self::detach) by itself.
    pub async fn store_last(&self) -> Result<Option<LastRoot>, DiskError> {
        let disk = &self.disk;
        disk.state.lock().detaching = true;
        // Its fold may wait for the link, or leave writes in the journal.
        if disk.state.lock().arriving.is_some() || !disk.is_alone.is_cancelled() {
            return Ok(None);
        }
        disk.take_sample().await;
        let store = async {
            let _awaited = disk.folding.awaited();
            disk.store(Goal::Detach, &mut *disk.folding.turn.lock().await).await
        };
        let outcome = match disk.unless_ended(store.boxed()).await {
            Err(DiskError::Fenced(_)) => None,
            stored => stored?.filter(|it| it.advances && it.left_out.is_empty()),
        };
        Ok(outcome.map(
            |Outcome { edition, parent_position, position, root, profile, hold, .. }| {
                let lease = disk.lease.clone();
                LastRoot { lease, edition, parent_position, position, root, profile, hold }
            },
        ))
    }

    /// Ends the detach if one of the receipts is this attachment's. Returns whether it was.
    pub async fn take_receipt(&self, receipts: &[Receipt]) -> bool {
        let disk = &self.disk;
        let own = receipts.iter().find(|it| it.lease == disk.lease);
        let read = own.and_then(|it| Some((serde_json::from_slice(&it.record).ok()?, &it.dropped)));
        let Some((record, dropped)) = read else { return false };
        disk.shared.nodes.discard(dropped.clone());
        disk.adopt(&record);
        disk.ended.cancel();
        boot::teach_parent(disk).boxed().await;
        true
    }
}

impl LastRoot {
    /// `None` if anything has overtaken the fold.
    async fn commit(&self, tx: &Txn) -> Result<Option<Receipt>, DiskError> {
        let Self { lease, edition, parent_position, position, root, profile, hold } = self.clone();
        let is_held = async {
            let Some(hold) = &self.hold else { return Ok(true) };
            Ok::<_, DiskError>(is_floor_fresh(tx, hold).await? || hold.require(tx).await.is_ok())
        };
        let (record, is_held) = futures::join!(DiskRecord::load(tx, &lease.disk), is_held);
        let left_out = Vec::new();
        let outcome = Outcome {
            edition,
            parent_position,
            position,
            advances: true,
            root,
            left_out,
            profile,
            hold,
        };
        let fits = |record: &DiskRecord| {
            lease.is_held_in(record)
                && record.require_edition(edition).is_ok()
                && outcome.require_parent(record).is_ok()
        };
        let (Some(mut record), true) = (record?.filter(fits), is_held?) else { return Ok(None) };
        let before = record.journal.clone();
        outcome.save(tx, &lease.disk, &mut record, Goal::Detach);
        let dropped = before.dropped_from(&record.journal).collect();
        let record = serde_json::to_vec(&record).expect("the catalog stores it so");
        Ok(Some(Receipt { lease, record, dropped }))
    }
}

/// Commits those that are still valid, all at once. Each has its receipt in its place.
pub async fn commit_last_roots(
    catalog: &Catalog,
    roots: &[LastRoot],
) -> Result<Vec<Option<Receipt>>, DiskError> {
    let commit = |tx: Txn| async move {
        let each = join_all(Vec::from_iter(roots.iter().map(|root| root.commit(&tx)))).await;
        each.into_iter().collect::<Result<Vec<_>, _>>()
    };
    catalog.transact(commit).await
}
