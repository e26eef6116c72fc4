//! `stop`.

use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};

use crate::commands::unfolded;
use crate::flocks::{Once, names};
use crate::guests::{cramped, vms};
use crate::homes::recover;
use crate::records::{Flock, Halt, Job, Key, Outcome, Task};
use crate::runner::{Runner, interrupt};
use crate::transfer::outgoing;
use crate::{Error, Flocks, Result, StopRequest, Stopped};

/// How long `stop` waits for an arriving flock's folds before it leaves them to its job.
const FOLD_PATIENCE: Duration = Duration::from_secs(10);
/// How long it keeps such a flock's lock meanwhile. Any other's it keeps for [`FOLD_PATIENCE`].
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

/// The last stop to have given up a flock's lock, while it has folds left. Keyed by the flock.
#[derive(Clone, Serialize, Deserialize)]
struct Folding {
    job: String,
}

impl Record for Folding {
    const TABLE: &str = "stop_folding";
}

impl Flocks {
    /// Stops the VMs and keeps their writes. With `force` it overrides any job that has the flock,
    /// unless only some VMs are named: that job may have halted the others.
    #[rpc::boxed]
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
            if flock.settle_launch(vms) || job.locked {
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
                let task = Job::<Task>::load(&tx, id).await?.task;
                let is_due = matches!(task, Task::StopVms(_, left) if left.is_empty())
                    && flock.arriving().is_some();
                Ok(flock
                    .disks
                    .filter(|_| is_due)
                    .map(|disks| disks.only(|vm| disks.off.contains(vm))))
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
    if !halt_and_fold(runner, halt, None).await? {
        return Ok(());
    }
    let finish = |tx: Txn, mut job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        flock.set_mode(None);
        // A launch that it has waited for may have failed.
        flock.settle_launch(&[]);
        // The job that confirms a restored flock does this itself, unless it could not fold the disks.
        if flock.own_disks().is_ok() {
            recover::salvage(&tx, &mut flock).await?;
        }
        job.finish(&tx, Some(flock), Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

/// Returns false if the folds are slow. The job has then given up the lock, and has no VM left to stop.
///
/// One that fails at its folds has ended its VMs all the same, and only `launch` may start them.
async fn halt_and_fold(runner: &Runner, halt: Halt, only: Option<&[Name]>) -> Result<bool> {
    let (flock, ended) = vms::end_launches(runner, halt, only).await?;
    let patience = match flock.live() {
        _ if flock.mode().is_none() => return Ok(true),
        Ok(disks) if !disks.is_mixed => {
            Some(flock.arriving().map_or(FOLD_PATIENCE, |_| LOCK_PATIENCE))
        }
        // After a restore, its writes are saved under the lock.
        _ => None,
    };
    let folds =
        tokio::time::timeout(patience.unwrap_or(Duration::MAX), vms::release(runner, &ended));
    let failure = &match folds.await {
        Ok(Ok(())) => return Ok(true),
        Ok(Err(error)) if error.is_transient() && patience.is_none() => return Err(error),
        folded => folded.ok().and_then(Result::err).filter(|error| !error.is_transient()),
    };
    let record = |tx: Txn, mut job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        // The flock keeps its mode, since these VMs' disks are not folded.
        let all = flock.live().into_iter().flat_map(|disks| &disks.vms).map(|vm| vm.name.clone());
        let stopped = all.filter(|vm| only.is_none_or(|only| only.contains(vm)));
        flock.set_off(stopped.chain(flock.off()).collect());
        flock.settle_launch(only.unwrap_or_default());
        if failure.is_none() {
            job.task = Task::StopVms(halt, Vec::new());
            tx.put(&job.flock.path(), &Folding { job: job.id.clone() });
            job.unlock(&tx, Some(&mut flock));
            job.save(&tx);
        } else if let Some(Error::Full(_)) = failure {
            cramped::note(&tx, &flock);
        }
        flock.save(&tx);
        Ok(())
    };
    runner.update(record).await?;
    failure.clone().map(cramped::explain).map_or(Ok(false), Err)
}

/// Finishes the folds beside any other job. If no VM has been launched since, the flock is then stopped.
async fn fold_unlocked(runner: &Runner) -> Result<()> {
    let fold = async {
        vms::release(runner, &[]).await?;
        let read = |tx: Txn, job: Job| async move { job.load_flock(&tx).await };
        if is_off(&runner.update(read).await?) {
            runner.lock().await?;
        }
        Ok::<_, Error>(())
    };
    let outcome = &match fold.await {
        Ok(()) => Outcome::Done,
        Err(error) if error.is_transient() => return Err(error),
        Err(error) => Outcome::Failed(error),
    };
    let finish = |tx: Txn, mut job: Job| async move {
        let (mut flock, path) = (job.find_flock(&tx).await?, job.flock.path());
        if let Some(flock) = &mut flock
            && flock.busy.as_ref() == Some(&job.id)
            && is_at_rest(&tx, flock).await?
        {
            flock.set_mode(None);
        }
        if tx.get::<Folding>(&path).await?.is_some_and(|folding| folding.job == job.id) {
            tx.delete::<Folding>(&path);
        }
        if let (Some(flock), Outcome::Failed(Error::Full(_))) = (&flock, outcome) {
            cramped::note(&tx, flock);
        }
        job.finish(&tx, flock, outcome.clone());
        Ok(())
    };
    runner.update(finish).await
}

/// Ends a stop that lacks only the flock's lock, for the job that has that. Until then the flock
/// looks like one whose guests have all powered off, which a move leaves off.
pub async fn end_if_folded(tx: &Txn, flock: &mut Flock) -> Result<()> {
    let path = flock.key.path();
    if is_off(flock)
        && let Some(Folding { job }) = tx.get(&path).await?
        && let Some(mut job) = Job::<Task>::find(tx, &job).await?
        && job.outcome.is_none()
        && job.lineage == flock.lineage
        && is_at_rest(tx, flock).await?
    {
        tx.delete::<Folding>(&path);
        job.finish(tx, None, Outcome::Done);
        flock.set_mode(None);
        flock.save(tx);
    }
    Ok(())
}

pub(super) fn is_off(flock: &Flock) -> bool {
    flock.live().is_ok_and(|disks| disks.launched().next().is_none())
}

pub(super) async fn is_at_rest(tx: &Txn, flock: &Flock) -> Result<bool> {
    Ok(is_off(flock) && unfolded::unsettled(tx, flock).await?.is_empty())
}

/// Its transits would keep the guests, paused, for as long as the other site does not answer.
async fn end_live_move(tx: Txn, job: Job) -> Result<()> {
    let Some(id) = &job.locked_flock(&tx).await?.moving else { return Ok(()) };
    let cause = Error::Conflict(format!("{} was stopped by force during its move", job.flock));
    if host::transits(&tx, id).await?.iter().any(|transit| transit.landing.is_none())
        && outgoing::abandon(&tx, id, Outcome::Failed(cause)).await?
    {
        interrupt(&tx, id).await?;
    }
    Ok(())
}

pub async fn run_for(runner: &Runner, halt: Halt, vms: &[Name]) -> Result<()> {
    if vms.is_empty() {
        return fold_unlocked(runner).await;
    }
    unfolded::lock(runner).await?;
    if !halt_and_fold(runner, halt, Some(vms)).await? {
        return Ok(());
    }
    let finish = |tx: Txn, mut job: Job| async move {
        let mut flock = job.locked_flock(&tx).await?;
        flock.settle_launch(vms);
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
