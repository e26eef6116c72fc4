//! Storing the writes that a cut's fold has [left out](crate::carry), where their blocks are slow to come.
//!
//! The cut then needs neither this host nor its flock's lock any longer, and any node can complete it.

use std::sync::Arc;
use std::time::Duration;

use format::Root;
use futures::FutureExt;
use link::{Link, Transfer};
use site::{Hold, Site};

use crate::disks::{Need, Shared};
use crate::draft::Draft;
use crate::entry::Entry;
use crate::fold::Fold;
use crate::live::Attached;
use crate::record::{Arriving, DiskRecord};
use crate::runs::Effort;
use crate::{CutRoot, DiskError};

const PATIENCE: Duration = Duration::from_secs(1);
const CACHE_BYTES: u64 = 16 << 20;

impl Attached {
    /// Stores the writes, once they have kept a cut of an arriving disk waiting.
    pub(crate) async fn store_when_late(
        &self,
        writes: &[Arc<Entry>],
        hold: &Hold,
    ) -> Result<Root, DiskError> {
        loop {
            tokio::time::sleep(PATIENCE).await;
            let load = |tx| async move { self.lease.load(&tx).await };
            if !writes.is_empty() && self.shared.catalog.transact(load).await?.arriving.is_some() {
                break;
            }
        }
        self.shared.store_writes(writes, hold).await
    }
}

impl Shared {
    /// Stores the writes as a journal's stream.
    async fn store_writes(&self, writes: &[Arc<Entry>], hold: &Hold) -> Result<Root, DiskError> {
        let (mut stream, sink) = (Vec::new(), self.sink(hold, true));
        for write in writes {
            let (range, data) = (write.range.clone(), write.slice(&write.range));
            Entry::new(stream.len() as u64, range, data).encode(&mut stream);
        }
        let stored = tree::write_blob(&*sink, stream.into()).await?;
        sink.finish().await?;
        Ok(stored)
    }

    /// `root` with these writes. It waits for the link if their blocks have yet to arrive.
    pub(crate) async fn add_to(
        &self,
        arriving: Option<&Arriving>,
        root: Root,
        writes: &[Arc<Entry>],
        hold: &Hold,
    ) -> Result<Root, DiskError> {
        let (reader, nearby) =
            (&self.reader(arriving, Need::Ahead), &self.nearby(arriving.is_some()));
        let sink = &self.sink(hold, true);
        let draft = Draft::new(root, 0);
        let draft = draft.extend(reader, sink, draft.pending(writes)?).await?;
        let root = Fold { reader, nearby, sink, effort: Effort::Least }.root(draft).await?;
        sink.finish().await?;
        Ok(root)
    }
}

/// The cut of a disk whose [fence](crate::fence) has taken it from its writer, and has kept the cut
/// waiting. All of its journal is left out. The result is safe for as long as `hold` is open.
pub async fn cut_when_late(
    (site, link): (&Site, &Link),
    id: &str,
    hold: &Hold,
) -> Result<CutRoot, DiskError> {
    let keep = |tx| async move {
        let mut record = DiskRecord::require(&tx, id).await?;
        if record.holder.is_some() || (record.arriving.is_none() && record.state().journal_open) {
            return Ok(None);
        }
        hold.require(&tx).await?;
        record.keep(&hold.id);
        record.save(&tx, id);
        Ok::<_, DiskError>(Some(record))
    };
    let record = loop {
        tokio::time::sleep(PATIENCE).await;
        if let Some(record) = site.catalog().transact(keep).await? {
            break record;
        }
    };
    let shared = Shared::new(site.clone(), link.clone(), CACHE_BYTES);
    let left_out = match &*shared.recover(id, &record).boxed().await? {
        [] => None,
        writes => Some(shared.store_writes(writes, hold).await?),
    };
    let DiskRecord { root, profile, attachment, .. } = record;
    Ok(CutRoot { root, profile, attachment, left_out })
}

/// A cut's `root`, or what a salvage has made of it, with the writes that were
/// [left out](crate::CutRoot::left_out). Both must stay pinned, or under `hold`, until the result is.
pub async fn complete_cut(
    (site, link): (&Site, &Link),
    transfer: Option<&Transfer>,
    root: Root,
    left_out: Root,
    hold: &Hold,
) -> Result<Root, DiskError> {
    let writes = Entry::decode_all(0, &[tree::read_blob(site, left_out).await?]);
    if writes.last().map(Entry::end) != Some(left_out.size) {
        return Err(DiskError::Damaged("the last writes of a cut cannot be read".into()));
    }
    let writes = Vec::from_iter(writes.into_iter().map(Arc::new));
    let arriving = transfer.map(|transfer| Arriving { transfer: transfer.clone(), root });
    let shared = Shared::new(site.clone(), link.clone(), CACHE_BYTES);
    shared.add_to(arriving.as_ref(), root, &writes, hold).boxed().await
}
