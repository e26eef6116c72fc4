//! `stop`.

use std::time::Duration;

use catalog::Txn;
use format::Name;

use super::unfolded;
use crate::flocks::{Once, names};
use crate::records::{Flock, Halt, Job, Key, Outcome, Task};
use crate::runner::{Runner, interrupt};
use crate::transfer::outgoing;
use crate::{Error, Flocks, Result, StopRequest, Stopped, recover, vms};

/// How long `stop` waits for an arriving flock's folds before it leaves them to its job.
const FOLD_PATIENCE: Duration = Duration::from_secs(10);

impl Flocks {
    /// Stops the VMs and keeps their writes. With `force` it overrides any job that has the flock,
    /// unless only some VMs are named: that job may have halted the others.
    pub async fn stop(
        &self,
        project: &Name,
        flock: &Name,
        request: StopRequest,
    ) -> Result<Stopped> {
        let key = &Key::new(project, flock);
        let halt = Halt::new(request.force, request.timeout_s)?;
        let once = Once::new("stop", key, &request, request.request_id.as_ref())?;
        let vms = &names(&request.vms)?;
        let begin = |tx: Txn| async move {
            let mut flock = Flock::load(&tx, key).await?;
            let disks = flock.own_disks()?;
            for name in vms {
                disks.vm(name).and(flock.require_staying())?;
            }
            let task =
                if vms.is_empty() { Task::Stop(halt) } else { Task::StopVms(halt, vms.clone()) };
            let overrides = request.force && vms.is_empty();
            let mut job = Job::new(&self.name, &flock, task);
            if overrides || flock.busy.is_none() {
                job.seize(&mut flock);
            }
            if job.locked || unfolded::overtake(&tx, &mut job, &mut flock).await? {
                flock.save(&tx);
            }
            Ok(self.enqueue(&tx, &job, None))
        };
        let id = self.once(&once, begin).await?;
        let finishing_job = tokio::select! {
            job = self.completed(&id) => job.map(|_| None)?,
            () = self.only_folds_are_left(key, &id) => Some(id),
        };
        Ok(Stopped { flock: flock.to_string(), finishing_job })
    }

    /// Returns once job `id` has stopped a flock that is still arriving, but is slow to fold it.
    /// A fold may need pages from the other site, and the link may stay cut for long.
    async fn only_folds_are_left(&self, key: &Key, id: &str) {
        let check = async || {
            let read = |tx: Txn| async move {
                let flock = Flock::load(&tx, key).await?;
                let is_due = flock.busy.as_deref() == Some(id) && flock.arriving().is_some();
                let stopped = unfolded::stopped_vms(&tx, &flock).await?.filter(|_| is_due);
                Ok(flock.disks.zip(stopped).map(|(disks, vms)| disks.only(|vm| vms.contains(vm))))
            };
            let Some(disks) = self.transact(read).await? else { return Ok(false) };
            for id in disks.vms.iter().flat_map(|vm| disks.ids(vm)) {
                if !disk::is_silenced(&self.site, &self.link, &id).await? {
                    return Ok(false);
                }
            }
            Ok::<_, Error>(true)
        };
        tokio::time::sleep(FOLD_PATIENCE).await;
        while !matches!(check().await, Ok(true)) {
            tokio::time::sleep(FOLD_PATIENCE / 5).await;
        }
    }
}

pub async fn run(runner: &Runner, halt: Halt) -> Result<()> {
    unfolded::lock(runner).await?;
    if !matches!(halt, Halt::Ask(_)) {
        runner.update(end_live_move).await?;
    }
    keep_off_if_unfolded(runner, vms::halt(runner, halt).await).await?;
    let finish = |tx: Txn, mut job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        flock.set_mode(None);
        // The job that confirms a restored flock does this itself, unless it could not fold the disks.
        if flock.own_disks().is_ok() {
            recover::salvage(&tx, &mut flock).await?;
        }
        job.finish(&tx, Some(flock), Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

/// A stop that fails at its folds has ended its VMs all the same, and only `launch` may start them.
async fn keep_off_if_unfolded(runner: &Runner, halted: Result<()>) -> Result<()> {
    let record = |tx: Txn, job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        if let Some(stopped) = unfolded::stopped_vms(&tx, &flock).await? {
            unfolded::count_as_off(&mut flock, stopped);
            flock.save(&tx);
        }
        Ok(())
    };
    if halted.as_ref().is_err_and(|error| !error.is_transient()) {
        runner.update(record).await?;
    }
    halted
}

/// Its berths would keep the guests, paused, for as long as the other site does not answer.
async fn end_live_move(tx: Txn, job: Job) -> Result<()> {
    let Some(id) = &job.locked_flock(&tx).await?.moving else { return Ok(()) };
    let cause = Error::Conflict(format!("{} was stopped by force during its move", job.flock));
    if host::berths(&tx, id).await?.iter().any(|berth| berth.landing.is_none())
        && outgoing::abandon(&tx, id, Outcome::Failed(cause)).await?
    {
        interrupt(&tx, id).await?;
    }
    Ok(())
}

pub async fn run_for(runner: &Runner, halt: Halt, vms: &[Name]) -> Result<()> {
    unfolded::lock(runner).await?;
    keep_off_if_unfolded(runner, vms::halt_only(runner, halt, vms).await).await?;
    let finish = |tx: Txn, mut job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        if let Some(disks) = &mut flock.disks {
            // One may have been removed while the job waited.
            let left = vms.iter().filter(|name| disks.vm(name).is_ok());
            disks.turn_off(&Vec::from_iter(left.cloned()));
        }
        job.finish(&tx, Some(flock), Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}
