//! How a turn's cut ends. A job, a [wave](crate::wave) and a turn that asks no host all end here, so they leave the
//! same records. See journal/one-end-for-a-turn.md.
//!
//! A project's lock [follows](crate::lock::seal) from those records.

use catalog::Txn;

use super::{idle, scheduler};
use crate::records::{Flock, Label, Schedule, Stood};
use crate::{Description, Flocks, Result};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum End {
    /// The last snapshot stands for the turn.
    Unchanged,
    Listed,
    /// The records do not show the flock to be unchanged, and nothing has been done.
    NeedsCut,
}

/// Records that the flock was as its `cut` shows, or else its disks' records, at the time of `label`. The caller saves both.
pub async fn end(
    flocks: &Flocks,
    tx: &Txn,
    (flock, schedule): (&mut Flock, &mut Schedule),
    label: &Label,
    cut: Option<&Description>,
) -> Result<End> {
    let end = match (idle::stand_in(flocks, tx, (flock, schedule), label, cut).await?, cut) {
        (Some(id), _) => {
            flock.note_stood(&id, Stood { until: label.created, stamp: label.stamp });
            End::Unchanged
        }
        (None, Some(cut)) => {
            flock.require_free(&label.name)?;
            flock.put_snapshot(tx, label, cut, flock.arriving().cloned());
            End::Listed
        }
        (None, None) => return Ok(End::NeedsCut),
    };
    (schedule.failures.cut, schedule.retries) = (None, None);
    // In this transaction, so that a quota need have no room for both the snapshot and the one that it displaces.
    scheduler::prune(tx, flock, schedule, &flocks.name).await?;
    Ok(end)
}
