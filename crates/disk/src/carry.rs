//! Keeps a fold, and so in the end the guest's writes, from waiting for the link.
//!
//! A write to part of a block cannot be stored until the rest of the block has arrived. A fold
//! leaves such writes out and journals them again, for a later fold. A cut then adds them to its own
//! root, which holds up nobody else.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use catalog::Txn;
use format::Root;
use site::Hold;

use crate::DiskError;
use crate::disks::Need;
use crate::draft::{Draft, Pending};
use crate::entry::Entry;
use crate::fold::Fold;
use crate::journal::Durability;
use crate::live::{Attached, ENTRY_OVERHEAD_BYTES};
use crate::overlay::Part;
use crate::record::Kept;
use crate::runs::Effort;
use crate::upkeep::{FOLD_BYTES, Goal};

/// About 16,000 sectors. More would soon call for the next fold by themselves.
const CARRIED_BYTES_MAX: usize = FOLD_BYTES as usize * 3 / 4;

/// Entries from `position` on that make the same changes. They keep no larger buffer alive.
fn entries(mut position: u64, parts: impl Iterator<Item = (Range<u64>, Part)>) -> Vec<Arc<Entry>> {
    let entry = |(range, part)| {
        let data = match part {
            Part::Written(bytes) => Some(Bytes::copy_from_slice(&bytes)),
            Part::Zeroed => None,
            Part::Inherited => return None,
        };
        let entry = Entry { position, range, data, _budget: None };
        position = entry.end();
        Some(Arc::new(entry))
    };
    parts.filter_map(entry).collect()
}

impl Attached {
    /// Takes out of `pending` the writes that would wait, and returns them.
    pub async fn carry_over(
        &self,
        goal: Goal<'_>,
        pending: &mut Pending,
    ) -> Result<Vec<Arc<Entry>>, DiskError> {
        let own_cuts = match goal {
            Goal::Background | Goal::Checkpoint => 0,
            Goal::Cut { .. } => 1,
            Goal::Detach => return Ok(Vec::new()),
        };
        let blocks = pending.unreadable(&self.shared.reader(None, Need::Ahead)).await;
        let end = {
            let mut state = self.state.lock();
            // The blocks as they are now, since later writes must stay on top.
            let parts = blocks.iter().flat_map(|block| state.overlay.parts(block.clone()));
            let again = entries(state.end, parts);
            let cost =
                |entry: &Arc<Entry>| ENTRY_OVERHEAD_BYTES + (entry.end() - entry.position) as usize;
            // Another cut would lie between the fold and the new entries, and miss them.
            let is_needed_now = state.cuts.len() > own_cuts || state.detaching;
            let is_too_much = again.iter().map(cost).sum::<usize>() > CARRIED_BYTES_MAX;
            if blocks.is_empty() || is_too_much || is_needed_now {
                return Ok(Vec::new());
            }
            again.into_iter().for_each(|entry| _ = self.append(&mut state, entry));
            state.end
        };
        let left_out = entries(0, blocks.iter().flat_map(|block| pending.writes_to(block)));
        blocks.iter().for_each(|block| pending.leave_out(block));
        let (reader, root) = self.ahead();
        tokio::spawn(self.ended.clone().run_until_cancelled_owned(async move {
            let extents = tree::extents(&reader, root, &blocks).await?;
            reader.warm(&Vec::from_iter(extents.iter().map(|extent| extent.chunk))).await
        }));
        // The commit lets go of the first copies, which may have been flushed.
        self.journal.reach(end, Durability::Synced).await?;
        Ok(left_out)
    }

    /// A cut's root with the writes that its fold left out. Both are kept for as long as `hold`.
    pub async fn put_back(
        &self,
        root: Root,
        left_out: &[Arc<Entry>],
        hold: &Hold,
    ) -> Result<Root, DiskError> {
        if left_out.is_empty() {
            return Ok(root);
        }
        let arriving = self.state.lock().arriving.clone();
        let reader = &self.shared.reader(arriving.as_deref(), Need::Ahead);
        let (nearby, sink) =
            (&self.shared.reader(None, Need::Ahead), &self.shared.sink(hold, true));
        self.unless_ended(async {
            let draft = Draft::new(root, 0);
            let draft = draft.extend(reader, sink, draft.pending(left_out)?).await?;
            let catalog = self.shared.site.catalog();
            let fold = Fold { reader, nearby, sink, effort: Effort::Least, catalog };
            let root = fold.root(draft).await?;
            sink.finish().await?;
            let keep = |tx: Txn| async move {
                let mut record = self.lease.load(&tx).await?;
                hold.require(&tx).await?;
                record.cuts.push(Kept { hold: hold.id.clone(), roots: vec![root] });
                record.save(&tx, &self.lease.disk);
                Ok(root)
            };
            catalog.transact(keep).await
        })
        .await
    }
}
