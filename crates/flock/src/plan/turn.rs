//! What a plan gives the work on one flock.
//!
//! An [`Action`] is a function from a [`Turn`] and its [`Item`] to an [`End`]. It may be dropped at any
//! point and begun again, on any link node, from the item as last stored. So it must store, in the
//! transaction that acts, whatever says that it has acted. After a passing error it is called again, and
//! any other error ends it as failed. It is also called once the plan has an
//! [`ending`](PlanTask::ending), if it has had a job, and must then wind up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use catalog::Txn;
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;

use super::record::{Action, End, Item, PlanTask};
use super::{send, take_over};
use crate::records::{Flock, Job, Outcome, Run, no_such_job};
use crate::{Error, Flocks, Result};

const RETRY_PAUSE_MIN: Duration = Duration::from_millis(50);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(5);
/// A passing error is shown once it has lasted this long.
const STALL_TIME_MIN: Duration = Duration::from_secs(2);
/// Of jobs for one flock.
pub const ATTEMPTS_MAX: u32 = 3;

/// One link node's tenure of a plan.
pub struct Tenure {
    pub flocks: Flocks,
    /// The plan's own.
    pub job: Job,
    pub task: PlanTask,
    pub(super) fence: u64,
}

pub struct Turn {
    pub plan: Arc<Tenure>,
    pub(super) index: usize,
    pub(super) item: Mutex<Item>,
    pub(super) ups: UnboundedSender<usize>,
}

impl Turn {
    pub fn flocks(&self) -> &Flocks {
        &self.plan.flocks
    }

    pub fn item(&self) -> Item {
        self.item.lock().clone()
    }

    /// Changes the item at no cost. It is stored with the next [update](Self::update), or with its end.
    pub fn note(&self, change: impl FnOnce(&mut Item)) {
        change(&mut self.item.lock());
    }

    /// Says that the flock runs, so that those which need it can begin, and another can have its place.
    pub fn up(&self) {
        _ = self.ups.send(self.index);
    }

    /// A transaction that fails once the plan has another runner or has been given an ending. It stores the
    /// item that `body` returns, if that differs.
    pub async fn update<T: Send, F>(&self, body: impl Fn(Txn, Item) -> F + Sync) -> Result<T>
    where
        F: Future<Output = Result<(Item, T)>> + Send,
    {
        let (body, id, known) = (&body, &self.plan.job.id, &self.item());
        let key = &Item::key(id, &known.flock);
        let fenced = |tx: Txn| async move {
            let (run, stored) = tokio::try_join!(tx.get::<Run>(id), tx.get::<Item>(key))?;
            if run.is_none_or(|run| run.fence != self.plan.fence) {
                return Err(Error::Unavailable(format!("job {id} has another runner")));
            }
            // A commit that was reported as unknown may have begun a job.
            if let Some(stored) = stored.filter(|stored| stored.attempts > known.attempts) {
                *self.item.lock() = stored;
                return Err(catalog::CatalogError::Unknown.into());
            }
            let (item, reply) = Box::pin(body(tx.clone(), known.clone())).await?;
            if item != *known {
                item.save(&tx, id);
            }
            Ok((item, reply))
        };
        let (item, reply) = self.flocks().transact(fenced).await?;
        *self.item.lock() = item;
        Ok(reply)
    }

    /// As [`Self::update`], for a `body` that records a job and returns its id. That becomes the item's job,
    /// so it is begun exactly once.
    pub async fn begin<F>(&self, body: impl Fn(Txn, Item) -> F + Sync) -> Result<()>
    where
        F: Future<Output = Result<(Item, Option<String>)>> + Send,
    {
        let body = &body;
        self.update(|tx, item| async move {
            let (mut item, job) = Box::pin(body(tx.clone(), item)).await?;
            item.figures.earlier_link_bytes += std::mem::take(&mut item.figures.link_bytes);
            Ok((Item { job, attempts: item.attempts + 1, stalled: None, ..item }, ()))
        })
        .await
    }

    /// The flock, unless it has been deleted.
    pub async fn flock(&self) -> Result<Option<Flock>> {
        let Item { flock, lineage, .. } = self.item();
        let found = self.flocks().catalog().get::<Flock>(&flock.path()).await?;
        Ok(found.filter(|flock| flock.lineage == lineage))
    }

    /// Waits until a job has an outcome, or `is_far_enough`.
    pub async fn follow(&self, id: &str, is_far_enough: fn(&Job) -> bool) -> Result<Job> {
        let is_over = |job: &Job| job.outcome.is_some() || is_far_enough(job);
        let job = self.flocks().catalog().wait::<Job>(id, |job| job.is_none_or(is_over)).await?;
        job.ok_or_else(|| no_such_job(id))
    }

    /// Shows why the flock is not getting on. A failure is made up for by the next call.
    pub async fn stall(&self, cause: String) {
        let stalled = &Some(cause);
        let show = |_, item| async move { Ok((Item { stalled: stalled.clone(), ..item }, ())) };
        _ = self.update(show).await;
    }

    /// Returns the item with its end, which the caller stores.
    pub(super) async fn take(self) -> (usize, Item) {
        let mut backoff = rpc::Backoff::new(RETRY_PAUSE_MIN, RETRY_PAUSE_MAX);
        let mut failing_since = None;
        let end = loop {
            let ended = match &self.item().action {
                Action::Move(request) => Box::pin(send::move_flock(&self, request)).await,
                Action::Copy(request) => Box::pin(send::copy_flock(&self, request)).await,
                Action::TakeOver => Box::pin(take_over::run(&self)).await,
            };
            match ended {
                Err(error) if error.is_transient() => {
                    let since = *failing_since.get_or_insert_with(Instant::now);
                    if since.elapsed() > STALL_TIME_MIN && self.item().stalled.is_none() {
                        self.stall(error.to_string()).await;
                    }
                    backoff.wait().await;
                }
                Err(error) => break End::Over(Outcome::Failed(error)),
                Ok(end) => break end,
            }
        };
        (self.index, Item { end: Some(end), stalled: None, ..self.item() })
    }
}

/// Whether a job that ended so may do better if it is only begun again.
pub fn may_pass(outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Failed(error) => error.is_transient() || matches!(error, Error::Failed(_)),
        Outcome::Unknown(_) => true,
        Outcome::Done | Outcome::Cancelled => false,
    }
}
