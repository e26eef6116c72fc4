//! Plans: one job over many flocks.
//!
//! Each command [drafts](Draft) a plan, which is then recorded in one transaction, or only checked. Its
//! [`driver`] gives each flock a [`turn`] in the right [`order`]. A turn records ordinary jobs and follows
//! them, so a plan has no say of its own in where a flock lives. See journal/plans.md.

pub mod driver;
pub mod intake;
mod list;
mod order;
pub mod probe;
pub mod record;
pub mod report;
mod request;
mod send;
pub mod site;
mod take_over;
mod trial;
pub mod turn;

use catalog::Txn;
use format::Name;
use serde::Serialize;

use self::record::{Closure, Item, PlanTask, Purpose};
pub use self::request::*;
pub use self::trial::{PlanTrial, TrialFlock};
use crate::flocks::Once;
use crate::handover::Standing;
use crate::records::{Flock, Job, Key, Outcome, Task};
use crate::runner::interrupt;
use crate::{DEFAULT_PROJECT, Error, Flocks, JobView, Result};

/// A plan that has not been recorded. Give it to [`Flocks::start_plan`] or [`Flocks::try_draft`].
pub struct Draft {
    task: PlanTask,
    items: Vec<Item>,
    once: Once,
    /// Why it must not begin, unless its request has been answered before.
    refusal: Option<Error>,
}

impl Draft {
    /// `request` is the body that asked for it.
    fn new(
        task: PlanTask,
        items: Vec<Item>,
        request: &impl Serialize,
        refusal: Option<Error>,
    ) -> Result<Self> {
        let mut request = serde_json::json!(request);
        let id = request["request_id"].as_str().map(String::from);
        // A command that is repeated with `--by 1h` asks for another time.
        ["at", "by"].into_iter().for_each(|time| drop(request[time].take()));
        let once =
            Once::new(task.purpose.word(), &key(&task), &(), id.as_ref())?.with(&Some(request));
        Ok(Self { task, items, once, refusal })
    }
}

/// What stands for a flock in the plan's job.
fn key(task: &PlanTask) -> Key {
    let name = |text| Name::new(text).expect("a valid name");
    let project = task.scope.project.clone().unwrap_or_else(|| name(DEFAULT_PROJECT));
    Key { project, name: name(task.purpose.word()) }
}

impl Flocks {
    /// Returns once the job is recorded. Follow it with [`Self::job_wait`].
    pub async fn start_plan(&self, draft: Draft) -> Result<JobView> {
        let Draft { task, items, once, refusal } = &draft;
        let begin = |tx: Txn| async move {
            refusal.clone().map_or(Ok(()), Err)?;
            let no_flock = Flock::new(key(task), String::new(), Standing::founded(&self.name));
            let mut job = Job::new(&self.name, &no_flock, Task::Plan(task.clone()));
            job.logical_bytes = items.iter().map(|item| item.figures.logical_bytes).sum();
            items.iter().for_each(|item| item.save(&tx, &job.id));
            if task.purpose == Purpose::Evacuate {
                tx.put(&job.id, &Closure(task.scope.clone()));
            }
            Ok(self.enqueue(&tx, &job, None))
        };
        self.job(None, &self.once(once, begin).await?).await
    }
}

/// Has the plan begin nothing more, and wind up what it has begun. Its unfinished flocks end with `outcome`.
pub async fn end_early(tx: &Txn, mut job: Job, outcome: Outcome) -> Result<()> {
    if let Task::Plan(PlanTask { ending: ending @ None, .. }) = &mut job.task {
        *ending = Some(outcome);
        job.save(tx);
        tx.delete::<Closure>(&job.id);
        interrupt(tx, &job.id).await?;
    }
    Ok(())
}
