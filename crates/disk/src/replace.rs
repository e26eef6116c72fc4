//! Replacing a disk's root behind its writer's back, to make holes or to fill them.
//!
//! The new root has every byte that the old one could give, so the journal lies over it as before.
//! Each replacement starts an *edition*. A fold that began in an earlier one is refused, and begins again.

use std::time::Duration;

use catalog::Txn;
use format::Root;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use crate::live::{Attached, State};
use crate::record::{DiskRecord, Donor};
use crate::{DiskError, DiskState};

const LOOK_PERIOD: Duration = Duration::from_millis(10);

/// A pause in the folds that nobody waits for. Its host takes it once, and ends it at the next edition.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rest {
    id: u64,
    at_most: Duration,
}

/// Has the disk's root stay as it is after its next fold, so that it can be replaced.
pub async fn ask_for_rest(tx: &Txn, id: &str, at_most: Duration) -> Result<(), DiskError> {
    if let Some(mut record) = DiskRecord::load(tx, id).await? {
        record.rest = Some(Rest { id: rand::random(), at_most });
        record.save(tx, id);
    }
    Ok(())
}

impl Attached {
    /// Takes any rest that the `record` of a fold asks for, unless it is the one last `taken`.
    pub(crate) async fn rest(&self, record: &DiskRecord, taken: &mut Option<Rest>) {
        if let Some(rest) = record.rest.filter(|rest| taken.replace(*rest) != Some(*rest)) {
            let began = Instant::now();
            while self.state.lock().edition == record.edition && began.elapsed() < rest.at_most {
                sleep(LOOK_PERIOD).await;
            }
        }
    }
}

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
    let former = [record.root].into_iter().chain(record.profile).collect();
    if record.arriving.take().is_some() {
        record.cuts.clear();
    }
    if !keeps_profile && record.profile == seen.profile {
        (record.profile, record.boot_sample) = Default::default();
        tx.delete::<Donor>(id);
    }
    (record.root, record.edition, record.rest) = (root, record.edition + 1, None);
    // It may lack what the old root lacked. The next fence makes it again.
    record.journal.past_damage = None;
    record.pin_former(tx, id, former);
    record.tell_holder(tx, id);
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

impl State {
    /// Whether there can be another edition.
    pub fn may_be_replaced(&self) -> bool {
        self.arriving.is_some() || self.root.holes.is_some()
    }
}
