//! Running jobs on link nodes, and taking them over.
//!
//! A runner keeps nothing that matters in memory: it reads the job, does the next step and records
//! it. Every transaction checks the job's fencing number, so a runner that was given up for dead
//! can change nothing when it wakes.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use catalog::{Mirror, Role, Txn};
use format::Name;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio_util::task::AbortOnDropHandle;

use crate::commands::{evacuate, launch, promote, snapshot, stop};
use crate::flocks::heir;
use crate::records::{Flock, Job, Kind, LIMITS_KEY, Lane, Outcome, Progress, Reading, Run, Task};
use crate::transfer::{incoming, outgoing, sever};
use crate::{Error, Flocks, Limits, Result, recover, relief, sparing};

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(25);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(1);

/// Keeps one task going for each job that is this node's, or that falls to it since its runner is down.
pub async fn supervise(flocks: Flocks) {
    let catalog = flocks.catalog();
    let (mut runs, limits, mut members) = tokio::join!(
        catalog.mirror::<Run>(""),
        catalog.mirror::<Limits>(""),
        catalog.members_loaded()
    );
    let mut tasks: BTreeMap<String, (u64, AbortOnDropHandle<()>)> = BTreeMap::new();
    loop {
        let (now, up) = (runs.borrow_and_update().clone(), members.borrow_and_update().clone());
        let hostless = up.up_with_role(Role::Host).next().is_none();
        let since = *flocks.hostless.lock();
        *flocks.hostless.lock() = hostless.then(|| since.unwrap_or_else(Instant::now));

        let falls_to_me = |id: &str| heir(&up, id).is_some_and(|node| node.name == flocks.me);
        let is_fit = |name: &Name| {
            up.works_as(name, Role::Link) && up.get(name).is_none_or(|node| node.has(Role::Link))
        };
        let mine = |id: &str, run: &Run| {
            run.runner == flocks.me || (!is_fit(&run.runner) && falls_to_me(id))
        };
        tasks.retain(|id, (fence, _)| {
            now.get(id).is_some_and(|run| run.fence == *fence && mine(id, run))
        });
        for (id, run) in now.iter().filter(|(id, run)| mine(id, run)) {
            tasks.entry(id.clone()).or_insert_with(|| {
                let runner = Runner {
                    flocks: flocks.clone(),
                    id: id.clone(),
                    fence: run.fence,
                    runs: runs.clone(),
                    limits: limits.clone(),
                    noted: tokio::sync::Mutex::default(),
                    stalled_since: Mutex::default(),
                    heard: Mutex::default(),
                    delivery: Mutex::default(),
                };
                let task = match run.runner == flocks.me {
                    true => tokio::spawn(runner.run()),
                    false => tokio::spawn(runner.take_over()),
                };
                (run.fence, AbortOnDropHandle::new(task))
            });
        }
        drop((now, up));
        let changed = tokio::select! {
            changed = runs.changed() => changed,
            changed = members.changed() => changed,
        };
        if changed.is_err() {
            return;
        }
    }
}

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
    runs: Mirror<Run>,
    limits: Mirror<Limits>,
    /// The job's progress as stored, once it has been read.
    noted: tokio::sync::Mutex<Option<Progress>>,
    stalled_since: Mutex<Option<Instant>>,
    /// When a move's destination last told this runner that it expects the flock.
    pub heard: Mutex<Option<Instant>>,
    /// When the last letter that was answered left, and when it arrived by its destination's clock.
    pub delivery: Mutex<Option<(Instant, Reading)>>,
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
                Task::Announce(_) | Task::Confirm | Task::Spare => false,
                Task::Send(_) => outgoing::abandon(&tx, &job.id, outcome).await?,
                Task::Receive(_) => incoming::abandon(&tx, &job.id, outcome).await?,
                Task::Snapshot { .. }
                | Task::Launch { .. }
                | Task::Stop(_)
                | Task::StopVms(..)
                | Task::Evacuate(_) => {
                    host::give_up_berths(&tx, &job.id).await?;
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
        let mut cause = None;
        loop {
            match Box::pin(work()).await {
                Err(error) if error.is_transient() => {
                    self.stall(&error).await;
                    cause = Some(error.to_string());
                }
                done => {
                    if cause.is_some() {
                        self.note(|progress| {
                            drop(progress.stalled.take_if(|now| Some(&*now) == cause.as_ref()))
                        })
                        .await;
                    }
                    return done;
                }
            }
            backoff.wait().await;
        }
    }

    /// A transaction on the job, which fails if this is no longer its runner.
    pub async fn update<K, T, F>(&self, body: impl Fn(Txn, Job<K>) -> F) -> Result<T>
    where
        K: Kind,
        F: Future<Output = Result<T>>,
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

    async fn check_fence(&self, tx: &Txn) -> Result<()> {
        match tx.get::<Run>(&self.id).await? {
            Some(run) if run.fence == self.fence => Ok(()),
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
        let store =
            |tx: Txn| async move { self.check_fence(&tx).await.map(|()| tx.put(&self.id, new)) };
        if progress == stored || self.flocks.transact(store).await.is_ok() {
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
        let (mut runs, mut limits) = (self.runs.clone(), self.limits.clone());
        let is_due = |runs: &mut Mirror<Run>, limits: &mut Mirror<Limits>| {
            let limits = limits.borrow_and_update().get(LIMITS_KEY).copied().unwrap_or_default();
            is_due(&runs.borrow_and_update(), &self.id, limits)
        };
        if is_due(&mut runs, &mut limits) {
            return self.note(|progress| progress.waiting = None).await;
        }
        let turn = async {
            while !is_due(&mut runs, &mut limits) {
                tokio::select! {
                    Ok(()) = runs.changed() => {}
                    Ok(()) = limits.changed() => {}
                    else => std::future::pending().await,
                }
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
        attempt: impl Fn(&mut Job, &mut Flock) -> Option<String>,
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

/// Whether fewer jobs than its lane's limit are ahead of job `id`.
fn is_due(runs: &BTreeMap<String, Run>, id: &str, limits: Limits) -> bool {
    let Some((lane, since)) = runs.get(id).and_then(|run| run.queue) else { return true };
    let is_ahead = |(other, run): &(&String, &Run)| {
        run.queue.is_some_and(|(its_lane, its_since)| {
            its_lane == lane && (its_since, other.as_str()) < (since, id)
        })
    };
    let limit = match lane {
        Lane::Moves => limits.moves,
        Lane::Copies => limits.copies,
    };
    runs.iter().filter(is_ahead).count() < limit as usize
}
