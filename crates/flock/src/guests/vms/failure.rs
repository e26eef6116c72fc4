//! What a start that has failed leaves in the records.

use catalog::Txn;
use format::Name;
use host::{Awaited, VmState, VmStatus};

use super::{current, halt};
use crate::guests::owed;
use crate::records::{Halt, Job, Task};
use crate::runner::Runner;
use crate::{Error, Result};

/// Keeps owing a start to each VM that was meant, and has not begun. With `may_stop`, a flock in which
/// nothing has begun is left stopped. Only an operator's launch of VMs that were stopped then leaves no wish.
pub async fn record(runner: &Runner, only: &[Name], error: &Error, may_stop: bool) -> Result<()> {
    let hosts = &runner.flocks.hosts;
    let (_, disks, all) = match current(runner).await {
        Err(error) if error.is_transient() => return Err(error),
        // It has lost the flock, and whoever has that now decides.
        Err(_) => return Ok(()),
        Ok(found) => found,
    };
    let is_idle = |vm: &VmStatus| {
        (vm.state == VmState::Off || vm.state == VmState::Starting && vm.is_unbegun)
            && vm.awaits != Some(Awaited::Sectors)
    };
    let (statuses, begun) = &tokio::join!(hosts.status(&all), hosts.begun(&all));
    // Only its launch remembers that a guest has left writes outside the flock.
    let stops = may_stop && statuses.iter().all(is_idle) && hosts.check_disks(&all).await.is_ok();
    // A host that is silent may have a guest.
    let is_unknown =
        |name: &Name| statuses.iter().any(|it| it.name == *name && it.state == VmState::Unknown);
    let is_meant = |vm: &Name| only.is_empty() || only.contains(vm);
    // The flock's stop would also take those that wait for their turn.
    let meant = disks.launched().map(|vm| vm.name.clone());
    let meant = meant.filter(|vm| (stops || is_meant(vm)) && !is_unknown(vm));
    let (begun, due): &(Vec<_>, Vec<_>) = &meant.partition(|vm| begun.contains(vm));
    let tried =
        all.iter().zip(statuses).filter(|(_, it)| due.contains(&it.name) && it.awaits.is_none());
    let (tried, cause) = (&Vec::from_iter(tried.map(|(vm, _)| vm.clone())), &error.to_string());
    let note = |tx: Txn, job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        let (is_asked, owed) = (matches!(job.task, Task::Launch { .. }), flock.unstarted());
        let is_wanted = |vm: &&Name| owed.contains(vm) || !(is_asked && stops && is_meant(vm));
        let due = Vec::from_iter(due.iter().filter(is_wanted).cloned());
        if !due.is_empty() {
            owed::note_failure(&tx, &mut flock, &due, tried, cause).await?;
            if !begun.is_empty() {
                flock.settle_launch(begun);
            }
            flock.save(&tx);
        }
        Ok(())
    };
    runner.update(note).await?;
    if stops {
        halt(runner, Halt::Force).await?;
        let mark_stopped = |tx: Txn, job: Job| async move {
            let mut flock = job.locked_flock(&tx).await?;
            flock.set_mode(None);
            flock.save(&tx);
            Ok(())
        };
        runner.update(mark_stopped).await?;
    }
    Ok(())
}
