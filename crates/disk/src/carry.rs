//! Keeps a fold, and so in the end the guest's writes, from waiting for the link or a lost chunk.
//!
//! A write to part of a block cannot be stored until the rest of the block has arrived. A fold
//! leaves such writes out and journals them again, for a later fold. A cut then adds them to its own
//! root, which holds up nobody else. A block that is lost is like one that never arrives.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use catalog::Txn;
use format::Root;
use site::Hold;

use crate::DiskError;
use crate::cache::Reader;
use crate::draft::Pending;
use crate::entry::Entry;
use crate::error::Backoff;
use crate::journal::Durability;
use crate::live::{Attached, ENTRY_OVERHEAD_BYTES, State, UNFOLDED_BYTES_MAX};
use crate::overlay::Part;
use crate::record::Kept;
use crate::upkeep::Goal;

/// 65,536 sectors. A fold waits for the blocks of any more.
const CARRIED_BYTES_MAX: u64 = 48 << 20;
/// A fold that fails leaves its copy of the carried writes behind. Further copies must fit in this.
const JOURNAL_BYTES_MAX: u64 = UNFOLDED_BYTES_MAX as u64 + 2 * CARRIED_BYTES_MAX;

/// The entries that the last fold to carry any has journalled again.
#[derive(Default)]
pub(crate) struct Carried {
    /// Where they lie in the journal.
    copy: Range<u64>,
    bytes: u64,
    /// The position that the fold was for, and the blocks that it left out, in order.
    position: u64,
    blocks: Vec<Range<u64>>,
}

impl Carried {
    /// What they take of the host's memory, once the journal is folded to this position.
    pub fn bytes(&self, folded: u64) -> u64 {
        if folded <= self.copy.start { self.bytes } else { 0 }
    }

    /// The position of that fold, if it was not committed. One that stops there needs no new copy.
    pub fn unfinished(&self, folded: u64) -> Option<u64> {
        Some(self.position).filter(|position| *position > folded)
    }

    fn covers(&self, position: u64, blocks: &[Range<u64>]) -> bool {
        let has = |block: &Range<u64>| {
            self.blocks.binary_search_by_key(&block.start, |known| known.start).is_ok()
        };
        position == self.position && blocks.iter().all(has)
    }
}

/// What a part takes of a host's memory, as an entry.
fn cost((_, part): &(Range<u64>, Part)) -> u64 {
    match part {
        Part::Written(bytes) => (ENTRY_OVERHEAD_BYTES + bytes.len()) as u64,
        Part::Zeroed => ENTRY_OVERHEAD_BYTES as u64,
        Part::Inherited => 0,
    }
}

/// Entries from `position` on that make the same changes. They keep no larger buffer alive.
fn entries(mut position: u64, parts: impl Iterator<Item = (Range<u64>, Part)>) -> Vec<Arc<Entry>> {
    let entry = |(range, part)| {
        let data = match part {
            Part::Written(bytes) => Some(Bytes::copy_from_slice(&bytes)),
            Part::Zeroed => None,
            Part::Inherited => return None,
        };
        let entry = Entry::new(position, range, data);
        position = entry.end();
        Some(Arc::new(entry))
    };
    parts.filter_map(entry).collect()
}

impl Attached {
    pub fn nearby(&self) -> Reader {
        self.shared.nearby(self.state.lock().arriving.is_some())
    }

    /// Takes out of `pending` the writes that would wait, and returns them.
    pub async fn carry_over(
        &self,
        goal: Goal<'_>,
        position: u64,
        pending: &mut Pending,
    ) -> Result<Vec<Arc<Entry>>, DiskError> {
        let own_cuts = match goal {
            Goal::Background | Goal::Checkpoint => 0,
            Goal::Cut { .. } => 1,
            Goal::Detach => return Ok(Vec::new()),
        };
        let unreadable = pending.unreadable(&self.nearby()).await;
        if unreadable.iter().any(|(_, error)| error.absent().is_some()) {
            let state = self.state.lock();
            if state.arriving.is_none() {
                self.shared.site.doubt(state.root.top.map(|top| top.page));
            }
        }
        let mut blocks = Vec::from_iter(unreadable.into_iter().map(|(block, _)| block));
        let end = {
            let state = &mut *self.state.lock();
            // Another cut would lie between the fold and the new entries, and miss them.
            if blocks.is_empty() || state.cuts.len() > own_cuts || state.detaching {
                return Ok(Vec::new());
            }
            if !state.carried.covers(position, &blocks) && !self.copy(state, position, &mut blocks)
            {
                return Ok(Vec::new());
            }
            state.carried.copy.end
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

    /// Journals the writes to `blocks` again, and keeps only those that fit. Says whether it did.
    fn copy(&self, state: &mut State, position: u64, blocks: &mut Vec<Range<u64>>) -> bool {
        let (mut again, mut bytes) = (Vec::new(), 0);
        blocks.retain(|block| {
            // The block as it is now, since later writes must stay on top.
            let parts = state.overlay.parts(block.clone());
            let with_it = bytes + parts.iter().map(cost).sum::<u64>();
            let fits = with_it <= CARRIED_BYTES_MAX;
            if fits {
                again.extend(parts);
                bytes = with_it;
            }
            fits
        });
        // The first copy is never refused, since only a fold can make the journal shorter.
        let is_further = state.carried.unfinished(state.folded).is_some();
        if is_further && state.unfolded_bytes() + bytes > JOURNAL_BYTES_MAX {
            return false;
        }
        let start = state.end;
        for entry in entries(start, again.into_iter()) {
            self.append(state, entry);
        }
        state.carried = Carried { copy: start..state.end, bytes, position, blocks: blocks.clone() };
        true
    }

    /// A cut's root with the writes that its fold left out. Both are kept for as long as `hold`, and
    /// it waits for the link as long too.
    pub async fn put_back(
        &self,
        root: Root,
        left_out: &[Arc<Entry>],
        hold: &Hold,
    ) -> Result<Root, DiskError> {
        if left_out.is_empty() {
            return Ok(root);
        }
        let catalog = self.shared.site.catalog();
        let still_kept = async |tx: &Txn| {
            let record = self.lease.load(tx).await?;
            hold.require(tx).await?;
            if !record.cuts.iter().any(|cut| cut.roots.contains(&root)) {
                return Err(DiskError::Unavailable("the disk was salvaged during a cut".into()));
            }
            Ok(record)
        };
        let still_kept = &still_kept;
        self.unless_ended(async {
            let mut backoff = Backoff::default();
            let root = &loop {
                let arriving = self.state.lock().arriving.clone();
                match self.shared.add_to(arriving.as_deref(), root, left_out, hold).await {
                    Err(
                        error @ (DiskError::Unavailable(_)
                        | DiskError::Missing(_)
                        | DiskError::Unfound(_)),
                    ) => {
                        catalog.transact(|tx| async move { still_kept(&tx).await }).await?;
                        backoff.after(&self.lease.disk, "completing a cut", &error).await;
                    }
                    added => break added?,
                }
            };
            let keep = |tx: Txn| async move {
                let mut record = still_kept(&tx).await?;
                record.cuts.push(Kept { hold: hold.id.clone(), roots: vec![*root] });
                record.save(&tx, &self.lease.disk);
                Ok(*root)
            };
            catalog.transact(keep).await
        })
        .await
    }
}
