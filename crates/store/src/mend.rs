//! Packs whose files can no longer be relied on, though the process still has their bytes.
//!
//! A deleted pack lasts as long as its descriptor, and the end of one whose sync failed as long as the
//! kernel keeps its pages. Either is copied to a new file of the same name, so the index stays right.

use std::collections::BTreeSet;

use crate::Result;
use crate::node::Node;

impl Node {
    /// Makes the folder hold what the index says, or reports the chunks that it cannot. An error
    /// means that the store must not be counted on yet.
    pub fn mend(&self) -> Result<()> {
        let _alone = self.mending.lock();
        self.log.require_folder()?;
        let astray = self.packs.astray()?;
        if self.log.is_unsound() {
            let _writers = self.writers.lock();
            self.log.mend(&self.packs)?;
        }
        let mut gone = BTreeSet::new();
        for (pack, file) in astray.into_iter().filter(|(pack, _)| !self.log.is_open(*pack)) {
            let copied = file.map(|file| self.packs.copy_back(pack, &file, None)).transpose()?;
            if copied.flatten().is_some() {
                tracing::error!(pack, "a pack was deleted or replaced, and has been put back");
            } else if self.ledger.lock().live_bytes(pack) == 0 {
                self.disown_if_away(pack, u32::MAX)?;
            } else {
                tracing::error!(pack, "a pack is missing, and its chunks need repair");
                gone.insert(pack);
            }
        }
        self.drop_unreadable(&gone)?;
        if self.packs.has_strangers() {
            self.wake.signal();
        }
        Ok(())
    }
}
