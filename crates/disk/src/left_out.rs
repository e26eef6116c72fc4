//! Storing the writes that a cut's fold has [left out](crate::carry), where their blocks are slow to come.
//!
//! The cut then needs neither this host nor its flock's lock any longer, and any node can complete it.

use std::sync::Arc;
use std::time::Duration;

use format::Root;
use futures::FutureExt;
use link::{Link, Transfer};
use site::{Hold, Site};

use crate::DiskError;
use crate::disks::{Need, Shared};
use crate::draft::Draft;
use crate::entry::Entry;
use crate::fold::Fold;
use crate::live::Attached;
use crate::record::Arriving;
use crate::runs::Effort;

const PATIENCE: Duration = Duration::from_secs(1);
const CACHE_BYTES: u64 = 16 << 20;

impl Attached {
    /// Stores the writes as a journal's stream, once they have kept a cut of an arriving disk waiting.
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
        let (mut stream, sink) = (Vec::new(), self.shared.sink(hold, true));
        writes.iter().for_each(|write| write.encode(&mut stream));
        let stored = tree::write_blob(&*sink, stream.into()).await?;
        sink.finish().await?;
        Ok(stored)
    }
}

impl Shared {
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
