//! Replacing a disk's root behind its writer's back, to make holes or to fill them.
//!
//! The new root has every byte that the old one could give, so the journal lies over it as before.
//! Each replacement starts an *edition*. A fold that began in an earlier one is refused, and begins again.

use catalog::Txn;
use format::Root;

use crate::live::Attached;
use crate::record::{DiskRecord, Donor};
use crate::{DiskError, DiskState};

/// Gives the disk a root that the site has all of, and ends its reads over the link. Its profile
/// goes unless it `keeps_profile`. Returns false, and does nothing, if its root is no longer as `seen`.
///
/// The transaction must require the hold that covers `root`. Cuts of an arriving disk that have
/// not become snapshots lose their pins, so it must also void those.
pub async fn replace_root(
    tx: &Txn,
    id: &str,
    seen: &DiskState,
    root: Root,
    keeps_profile: bool,
) -> Result<bool, DiskError> {
    let record = DiskRecord::load(tx, id).await?;
    let Some(mut record) = record.filter(|record| record.root == seen.root) else {
        return Ok(false);
    };
    if record.arriving.take().is_some() {
        record.cuts.clear();
    }
    if !keeps_profile && record.profile == seen.profile {
        (record.profile, record.boot_sample) = Default::default();
        tx.delete::<Donor>(id);
    }
    (record.root, record.edition) = (root, record.edition + 1);
    record.save(tx, id);
    Ok(true)
}

impl DiskRecord {
    /// Refuses what a fold has made of a root that has been replaced since.
    pub(crate) fn require_edition(&self, edition: u64) -> Result<(), DiskError> {
        if self.edition != edition {
            return Err(DiskError::Unavailable("the disk changed during a fold; try again".into()));
        }
        Ok(())
    }
}

impl Attached {
    /// Takes up each new edition, for as long as there can be one.
    pub async fn follow_editions(&self) {
        loop {
            let known = {
                let state = self.state.lock();
                if state.arriving.is_none() && state.root.holes.is_none() {
                    return;
                }
                state.edition
            };
            let is_new = |record: Option<&DiskRecord>| record.is_some_and(|it| it.edition > known);
            match self.shared.site.catalog().wait(&self.lease.disk, is_new).await {
                Ok(Some(record)) if self.lease.is_held_in(&record) => self.adopt(&record),
                _ => return,
            }
        }
    }
}
