//! Sparing a repeat move the cut for its preview.
//!
//! Nothing launches a preview, so it need not be one instant. Its cut only stores the latest boot profiles, and
//! folds now what would be folded while the guests are down. A flock that its destination has held gains little
//! by the first, and a VM that has written little gains nothing by the second: its last fold takes one round of
//! writes either way. See journal/commits-of-a-move.md.

use catalog::Txn;
use format::Name;
use jiff::Timestamp;

use crate::Result;
use crate::guests::relief;
use crate::guests::vms::Cut;
use crate::records::{Flock, Job, Move};
use crate::runner::Runner;

/// For each VM, and for the flock. All of it must fit in the room that a move reserves for its last writes.
const UNFOLDED_BYTES_MAX: [u64; 2] = [1 << 20, 32 << 20];

pub fn can_do_without_cut(flock: &Flock, to: &Name, moving: &Move) -> bool {
    !moving.has_rounds()
        && moving.live.is_none()
        && flock.mode().is_some()
        && flock.committed().any(|entry| entry.shared.contains(to))
}

/// Folds the VMs that have written much, and returns the disks as the catalog then has them.
pub async fn fold_the_busy(runner: &Runner) -> Result<Cut> {
    let (hosts, began) = (&runner.flocks.hosts, Timestamp::now());
    let assigned =
        |tx: Txn, job: Job| async move { Ok(host::assignments(&tx, &job.flock.path()).await?) };
    let vms = runner.update(assigned).await?;
    let unfolded = hosts.unfolded_bytes(&vms).await;
    if unfolded.contains(&None) {
        relief::seek(runner).await;
    }
    let [vm_max, flock_max] = UNFOLDED_BYTES_MAX;
    let bytes_max = vm_max.min(flock_max / vms.len().max(1) as u64);
    let busy = vms.into_iter().zip(unfolded).filter(|(_, bytes)| *bytes > Some(bytes_max));
    // What this fails to fold is folded when the guests have stopped.
    hosts.checkpoint(&Vec::from_iter(busy.map(|(vm, _)| vm))).await;
    let describe =
        |tx: Txn, job: Job| async move { job.locked_flock(&tx).await?.live()?.describe(&tx).await };
    Ok(Cut::of_folded(runner.update(describe).await?, began))
}
