//! Packs whose files can no longer be relied on, though the process still has their bytes.
//!
//! A deleted pack lasts as long as its descriptor, and the end of one whose sync failed as long as the
//! kernel keeps its pages. Either is copied to a new file of the same name, so the index stays right.

use std::collections::BTreeSet;
use std::fs;

use crate::node::Node;
use crate::{Error, Result};

impl Node {
    /// Makes the folder hold what the index says, or reports the chunks that it cannot. An error
    /// means that the store must not be counted on yet.
    pub fn mend(&self) -> Result<()> {
        let _alone = self.mending.lock();
        if !self.folder_lock.is_at(&self.dir) {
            return Err(Error::Failed(format!("{} was deleted or replaced", self.dir.display())));
        }
        if fs::create_dir(self.dir.join("packs")).is_ok() {
            fs::File::open(&self.dir)?.sync_all()?;
        }
        let astray = self.packs.astray()?;
        if self.log.is_unsound(&self.packs) {
            let _writers = self.writers.lock();
            self.log.mend(&self.packs)?;
        }
        let mut gone = BTreeSet::new();
        for (pack, file) in astray.into_iter().filter(|(pack, _)| !self.log.is_open(*pack)) {
            let copied = file.map(|file| self.packs.copy_back(pack, &file, None)).transpose()?;
            if copied.flatten().is_some() {
                tracing::error!(pack, "a pack was deleted or replaced, and has been put back");
            } else if self.ledger.lock().live_bytes(pack) > 0 {
                tracing::error!(pack, "a pack was deleted, and its chunks need repair");
                gone.insert(pack);
            }
        }
        self.drop_unreadable(&gone)?;
        if !gone.is_empty() {
            // Compaction forgets them, once a checkpoint has their raises and deletions.
            self.wake.signal();
        }
        Ok(())
    }
}
