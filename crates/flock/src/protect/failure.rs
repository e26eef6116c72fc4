//! Why a schedule's last snapshot or copy failed. That stands until one of the same kind succeeds,
//! also while the next try runs and after the failed job's record has been pruned.

use catalog::Txn;

use crate::Result;
use crate::records::{Failures, Job, Outcome, Schedule};

/// The schedule's failures, brought up to date with what its present jobs have come to.
pub fn now<'a>(schedule: &Schedule, outcome: impl Fn(&str) -> Option<&'a Outcome>) -> Failures {
    let after = |job: Option<&String>, earlier: &Option<String>| match job
        .and_then(|id| Some((id, outcome(id)?)))
    {
        Some((id, Outcome::Failed(error))) => Some(format!("job {id}: {error}")),
        Some((id, Outcome::Unknown(why))) => Some(format!("job {id}: {why}")),
        Some((_, Outcome::Done)) => None,
        Some((_, Outcome::Cancelled)) | None => earlier.clone(),
    };
    let Schedule { cut, copy, failures, .. } = schedule;
    Failures {
        cut: after(cut.as_ref().and_then(|(_, job)| job.as_ref()), &failures.cut),
        copy: after(copy.as_ref().map(|(_, job)| job), &failures.copy),
    }
}

pub async fn read(tx: &Txn, schedule: &Schedule) -> Result<Failures> {
    let jobs = tx.get_many::<Job>(&Vec::from_iter(schedule.jobs())).await?;
    let outcome = |id: &str| jobs.iter().flatten().find(|job| job.id == id)?.outcome.as_ref();
    Ok(now(schedule, outcome))
}
