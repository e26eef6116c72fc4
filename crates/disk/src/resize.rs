//! Changing a disk's length, also behind its writer's back.
//!
//! The root grows in the catalog first, and the journal lies over it as before. Only then may the
//! writer use the new bytes, so every root that a journal is replayed on is long enough. A fold that
//! began from the shorter root is refused, and begins again.

use std::sync::atomic::Ordering::Relaxed;

use catalog::Txn;
use format::Root;
use futures::FutureExt;
use site::{Hold, Site};

use crate::record::DiskRecord;
use crate::{DiskError, LiveDisk};

/// Stores the pages that change under `hold`. Only a disk that is fenced and folded can shrink.
pub async fn resize(
    tx: &Txn,
    site: &Site,
    hold: &Hold,
    id: &str,
    size: u64,
) -> Result<(), DiskError> {
    let (mut record, sink) = (DiskRecord::require(tx, id).await?, &site.writer(hold));
    record.root = if size >= record.root.size {
        tree::grow(site, sink, record.root, size).await?
    } else if record.state().journal_open {
        return Err(DiskError::Unavailable(format!("disk {id} is in use, so it cannot shrink")));
    } else {
        tree::shrink(site, sink, record.root, size).await?
    };
    hold.require(tx).await?;
    record.tell_holder(tx, id);
    record.save(tx, id);
    Ok(())
}

impl DiskRecord {
    /// Refuses what a fold has made of a root that has grown since.
    pub(crate) fn require_length(&self, folded: Root) -> Result<(), DiskError> {
        if folded.size < self.root.size {
            return Err(DiskError::Unavailable("the disk grew during a fold; try again".into()));
        }
        Ok(())
    }
}

impl LiveDisk {
    /// Takes up the length that [`resize`] has given the disk. Reads and writes go on meanwhile.
    pub async fn lengthen(&self) -> Result<(), DiskError> {
        let root = self.disk.unless_ended(self.disk.reload().boxed()).await?;
        self.disk.size.fetch_max(root.size, Relaxed);
        Ok(())
    }
}
