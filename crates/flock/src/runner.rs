//! Running jobs on link nodes, and taking them over.
//!
//! A runner keeps nothing that matters in memory: it reads the job, does the next step and records
//! it. Every transaction checks the job's fencing number, so a runner that was given up for dead
//! can change nothing when it wakes.

mod neighbour;
mod supervisor;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use catalog::{Priority, Txn};
use format::Name;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::watch;

pub use self::supervisor::supervise;
use crate::commands::snapshot;
use crate::guests::relief;
use crate::guests::{evacuate, launch, stop};
use crate::homes::promote;
use crate::homes::recover;
use crate::records::{Flock, Job, Kind, Lane, Outcome, Progress, Run, Step, Task};
use crate::repair::sparing;
use crate::transfer::{incoming, outgoing, sever};
use crate::{Error, Flocks, Result};

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(25);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);
/// A stall's cause is stored each time that it changes, this often. After that, changes wait.
const CAUSES_AT_ONCE: u32 = 4;
const CAUSE_PAUSE: Duration = Duration::from_secs(10);

/// Makes a job's runner drop what it is doing and start again from what this transaction stores.
pub async fn interrupt(tx: &Txn, id: &str) -> Result<()> {
    if let Some(run) = tx.get::<Run>(id).await? {
        tx.put(id, &Run { fence: tx.next_number(run.fence).await?, ..run });
    }
    Ok(())
}

/// One node's turn at one job. It is dropped, at any point, once the fencing number has risen.
pub struct Runner {
    pub flocks: Flocks,
    pub id: String,
    fence: u64,
    /// It is in no queue, or far enough up its own.
    is_due: watch::Receiver<bool>,
    /// See [`is_patient`].
    is_patient: AtomicBool,
    /// When a transfer's last report came, if it said that the flock is expected.
    pub expected: parking_lot::Mutex<Option<std::time::Instant>>,
    /// Its last attempt failed because another site could not be called.
    awaits_site: AtomicBool,
    /// The job's progress as stored, once it has been read.
    noted: tokio::sync::Mutex<Option<Progress>>,
    stalled_since: Mutex<Option<Instant>>,
}

impl Runner {
    /// That node's supervisor starts the job when it sees the new number.
    pub async fn give_to(&self, node: &Name) -> Result<()> {
        let give = |tx: Txn, _: Job| async move {
            if let Some(run) = tx.get::<Run>(&self.id).await? {
                let fence = tx.next_number(run.fence).await?;
                tx.put(&self.id, &Run { runner: node.clone(), fence, ..run });
            }
            Ok(())
        };
        self.update(give).await
    }

    async fn take_over(self) {
        while self.give_to(&self.flocks.me).await.is_err() {
            tokio::time::sleep(RETRY_PAUSE_MAX / 10).await;
        }
        tracing::info!(job = self.id, "took a job over");
    }

    async fn run(self) {
        tokio::join!(self.take_steps(), relief::watch(&self));
    }

    async fn take_steps(&self) {
        let step = || async {
            match self.step().await {
                Err(error) if !error.is_transient() => self.fail(error).await,
                stepped => stepped,
            }
        };
        // The supervisor ends this when the job's `Run` is gone.
        loop {
            if let Err(error) = self.persist(step).await {
                self.stall(&error).await;
                tokio::time::sleep(RETRY_PAUSE_MAX).await;
            }
        }
    }

    async fn step(&self) -> Result<()> {
        let job: Job = self.update(|_, job| async { Ok(job) }).await?;
        crate::transfer::expect_reads_of(self.flocks.catalog(), &job.flock);
        self.is_patient.store(is_patient(&job), Relaxed);
        let throttles = &self.flocks.throttles;
        let _place = match job.task {
            Task::Fence => Some(throttles.fences.enter().await),
            // The first attempt is what fences the old home, or shows that it cannot.
            Task::Announce(_) | Task::Confirm if !self.stalled_for().is_zero() => {
                Some(throttles.censuses.enter().await)
            }
            _ => None,
        };
        let step = match &job.task {
            Task::Snapshot { name, rescue } => snapshot::run(self, name.as_ref(), *rescue).boxed(),
            Task::Launch { disks_only, network, vms } => {
                launch::run(self, *disks_only, *network, vms).boxed()
            }
            Task::Stop(halt) => stop::run(self, *halt).boxed(),
            Task::StopVms(halt, vms) => stop::run_for(self, *halt, vms).boxed(),
            Task::Fence => promote::fence(self).boxed(),
            Task::Announce(term) => promote::announce(self, &job, term).boxed(),
            Task::Confirm => recover::confirm(self, &job).boxed(),
            Task::Spare => sparing::run(self, &job).boxed(),
            Task::Evacuate(task) => evacuate::run(self, task).boxed(),
            Task::Follow(task) => crate::commands::follow::run(self, &job, task).boxed(),
            Task::Plan(_) => crate::plan::driver::run(self).boxed(),
            Task::Rehearse(task) => crate::rehearsal::driver::step(self, task).boxed(),
            Task::Send(task) => outgoing::step(self, &job, task).boxed(),
            Task::Receive(task) => incoming::step(self, task, job.severed.is_some()).boxed(),
        };
        step.await
    }

    /// Ends the job with `error`, or returns the error if the job is one that must not give up.
    async fn fail(&self, error: Error) -> Result<()> {
        tracing::warn!(job = self.id, %error, "a job's step failed");
        let error = &error;
        self.update(|tx, mut job: Job| async move {
            let outcome = Outcome::Failed(error.clone());
            let ended = match &job.task {
                _ if sever::if_unpaired(&tx, &job).await? => true,
                Task::Fence => promote::end_needless_fence(&tx, &mut job).await?,
                Task::Announce(_) | Task::Confirm | Task::Spare | Task::Plan(_) => false,
                // Its clones must go first.
                Task::Rehearse(_) => false,
                Task::Send(_) => outgoing::abandon(&tx, &job.id, outcome).await?,
                Task::Receive(_) => incoming::abandon(&tx, &job.id, outcome).await?,
                Task::Snapshot { .. }
                | Task::Launch { .. }
                | Task::Stop(_)
                | Task::StopVms(..)
                | Task::Follow(_)
                | Task::Evacuate(_) => {
                    host::give_up_transits(&tx, &job.id).await?;
                    job.finish(&tx, job.find_flock(&tx).await?, outcome);
                    true
                }
            };
            Ok(if ended { Ok(()) } else { Err(error.clone()) })
        })
        .await?
    }

    /// Repeats `work` until it succeeds or fails for good. Meanwhile the job shows as stalled.
    pub async fn persist<T, F: Future<Output = Result<T>>>(
        &self,
        work: impl Fn() -> F,
    ) -> Result<T> {
        let mut backoff = rpc::Backoff::new(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
        let mut cause = Cause::default();
        loop {
            let mark = self.flocks.outages.mark();
            let error = match Box::pin(work()).await {
                Err(error) if error.is_transient() => error,
                done => {
                    if let Some(cause) = cause.shown.map(|(error, _)| error.to_string()) {
                        self.awaits_site.store(false, Relaxed);
                        self.note(|it| drop(it.stalled.take_if(|now| *now == cause))).await;
                    }
                    return done;
                }
            };
            let awaits_site = matches!(error, Error::Unreachable(_));
            // A first failure may come several steps after the job was found to be patient.
            let is_repeat = self.awaits_site.swap(awaits_site, Relaxed);
            self.stall(cause.after(error, mark, Instant::now())).await;
            let park = async {
                if awaits_site && is_repeat && self.is_patient.load(Relaxed) {
                    self.flocks.outages.park(mark).await;
                }
            };
            tokio::join!(backoff.wait(), park);
        }
    }

    pub fn awaits_site(&self) -> bool {
        self.awaits_site.load(Relaxed)
    }

    /// A transaction on the job, which fails if this is no longer its runner.
    pub async fn update<K, T, F>(&self, body: impl Fn(Txn, Job<K>) -> F + Sync) -> Result<T>
    where
        K: Kind + Send,
        T: Send,
        F: Future<Output = Result<T>> + Send,
    {
        let (body, began) = (&body, Instant::now());
        let fenced = |tx: Txn| async move {
            let (_, job) = tokio::try_join!(self.check_fence(&tx), Job::load(&tx, &self.id))?;
            Box::pin(body(tx, job)).await
        };
        let updated = self.flocks.transact(fenced).await;
        tracing::trace!(job = self.id, took = ?began.elapsed(), "{}", std::any::type_name::<F>());
        updated
    }

    async fn check_fence(&self, tx: &Txn) -> Result<Run> {
        match tx.get::<Run>(&self.id).await? {
            Some(run) if run.fence == self.fence => Ok(run),
            _ => {
                Err(Error::Unavailable(format!("job {} has ended or has another runner", self.id)))
            }
        }
    }

    /// Changes what `job show` says of the job's progress. A failure is made up for by the next call.
    pub async fn note(&self, change: impl FnOnce(&mut Progress)) {
        let mut noted = self.noted.lock().await;
        // Taken, so that being dropped half way leaves nothing stale.
        let stored = match noted.take() {
            Some(stored) => stored,
            None => match self.flocks.catalog().get(&self.id).await {
                Ok(stored) => stored.unwrap_or_default(),
                Err(_) => return,
            },
        };
        let mut progress = stored.clone();
        change(&mut progress);
        self.time_stall(&progress);
        let new = &progress;
        let store = |tx: Txn| async move {
            let run = self.check_fence(&tx).await?;
            let is_stalled = new.stalled.is_some() && matches!(run.queue, Some((Lane::Copies, _)));
            if is_stalled != run.is_stalled {
                tx.put(&self.id, &Run { is_stalled, ..run });
            }
            tx.put(&self.id, new);
            Ok(())
        };
        if progress == stored || Priority::Background.run(self.flocks.transact(store)).await.is_ok()
        {
            *noted = Some(progress);
        }
    }

    /// Takes note of progress that the caller has stored in a transaction of its own.
    pub async fn noted(&self, progress: Progress) {
        self.time_stall(&progress);
        *self.noted.lock().await = Some(progress);
    }

    fn time_stall(&self, progress: &Progress) {
        let mut since = self.stalled_since.lock();
        *since = progress.stalled.as_ref().map(|_| since.unwrap_or_else(Instant::now));
    }

    async fn stall(&self, error: &Error) {
        tracing::debug!(job = self.id, %error, "a job is stalled");
        self.note(|progress| progress.stalled = Some(error.to_string())).await;
    }

    /// How long this runner has seen the job stalled without a break.
    pub fn stalled_for(&self) -> Duration {
        self.stalled_since.lock().map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Shows the job as queued until `event`.
    pub async fn wait_for<T>(&self, reason: String, event: impl Future<Output = T>) -> T {
        self.note(|progress| (progress.waiting, progress.stalled) = (Some(reason), None)).await;
        let happened = event.await;
        self.note(|progress| progress.waiting = None).await;
        happened
    }

    /// Waits until the job is far enough up its queue. Costs no catalog round trip.
    pub async fn take_turn(&self) {
        let mut is_due = self.is_due.clone();
        if *is_due.borrow() {
            return self.note(|progress| progress.waiting = None).await;
        }
        let turn = async {
            if is_due.wait_for(|is_due| *is_due).await.is_err() {
                std::future::pending().await
            }
        };
        self.wait_for("earlier jobs".into(), turn).await;
    }

    /// Takes the flock's lock, waiting for any job that has it.
    pub async fn lock(&self) -> Result<Flock> {
        self.when(|job, flock| {
            let holder = flock.busy.clone().unwrap_or_default();
            if job.try_lock(flock) { None } else { Some(format!("job {holder}")) }
        })
        .await
    }

    /// Waits until all of the flock's present state is at this site.
    pub async fn arrived(&self) -> Result<Flock> {
        self.when(|_, flock| {
            flock.arriving().map(|transfer| format!("the rest of job {}", transfer.id))
        })
        .await
    }

    /// Waits until `attempt`, which may change both records, names nothing more to wait for.
    async fn when(
        &self,
        attempt: impl Fn(&mut Job, &mut Flock) -> Option<String> + Sync,
    ) -> Result<Flock> {
        let attempt = &attempt;
        let body = |tx: Txn, mut job: Job| async move {
            if job.locked {
                return Ok((job.locked_flock(&tx).await?, None));
            }
            let mut flock = job.load_flock(&tx).await?;
            flock.live()?;
            let obstacle = attempt(&mut job, &mut flock);
            if job.locked {
                job.save(&tx);
                flock.save(&tx);
            }
            Ok((flock, obstacle))
        };
        loop {
            let (flock, obstacle) = self.update(body).await?;
            let Some(obstacle) = obstacle else { return Ok(flock) };
            let path = flock.key.path();
            let changed = self.flocks.catalog().wait::<Flock>(&path, |now| now != Some(&flock));
            self.wait_for(obstacle, changed).await?;
        }
    }
}

/// Whether the job can be parked while another site is out of reach, since no guest and no deadline
/// depends on how long that lasts.
fn is_patient(job: &Job) -> bool {
    match &job.task {
        Task::Send(task) if !matches!(task.step, Step::Following | Step::Parting) => {
            task.moving.is_none() && task.detached
        }
        _ => !job.locked,
    }
}

/// Which error a stall shows. Most differ from the last only in which node was tried, and each that
/// is shown costs a commit.
#[derive(Default)]
struct Cause {
    shown: Option<(Error, Instant)>,
    /// The outages' mark at the last attempt.
    mark: u64,
    changes: u32,
}

impl Cause {
    fn after(&mut self, error: Error, mark: u64, now: Instant) -> &Error {
        let is_same_outage = std::mem::replace(&mut self.mark, mark) == mark;
        let is_outdated = |(shown, since): &mut (Error, Instant)| match (&*shown, &error) {
            (Error::Unreachable(_), Error::Unreachable(_)) => !is_same_outage,
            (Error::Unreachable(_), _) | (_, Error::Unreachable(_)) => true,
            _ => *shown != error && (self.changes < CAUSES_AT_ONCE || now - *since > CAUSE_PAUSE),
        };
        if self.shown.take_if(is_outdated).is_some() {
            self.changes += 1;
        }
        &self.shown.get_or_insert((error, now)).0
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_stall_whose_error_keeps_changing_shows_few() {
        let shown_in_a_minute = |kind: fn(String) -> Error| {
            let (mut cause, began) = (Cause::default(), Instant::now());
            let attempt = |second: u64| {
                let now = began + Duration::from_secs(second);
                cause.after(kind(second.to_string()), second / 30, now).to_string()
            };
            BTreeSet::from_iter((0..60).map(attempt)).len()
        };
        assert_eq!(shown_in_a_minute(Error::Unreachable), 2);
        assert_eq!(shown_in_a_minute(Error::Unavailable), 10);
    }
}
