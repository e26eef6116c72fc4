//! Who gets the places of a project's quota of jobs. A plan waits for one. A schedule, which would take
//! each place the instant that it falls free, leaves the last to a plan that is waiting. It also leaves it to
//! another schedule, once it has had a place since that began to wait.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Quota, Usage};
use crate::records::Key;
use crate::{Error, Flocks, Result};

/// A waiting plan or schedule asks again well within this.
const CLAIM_TIME: Duration = Duration::from_secs(15);

/// Keyed by the project. It is only a hint, which a wrong clock can make a schedule overlook.
#[derive(Serialize, Deserialize)]
pub(super) struct Awaited {
    at: Timestamp,
}

impl Record for Awaited {
    const TABLE: &str = "project_place_awaited";
}

/// A schedule that has been refused a place. Keyed by the project, and a hint like [`Awaited`].
#[derive(Serialize, Deserialize)]
pub(super) struct Next {
    flock: Name,
    /// When it last asked.
    at: Timestamp,
    /// The flocks whose schedules have had a place since it first did.
    served: BTreeSet<Name>,
}

impl Record for Next {
    const TABLE: &str = "project_next_schedule";
}

fn is_within(time: Duration, at: Timestamp) -> bool {
    Timestamp::now().duration_since(at).unsigned_abs() < time
}

async fn was_awaited(tx: &Txn, project: &Name, within: Duration) -> Result<bool> {
    Ok(tx.get::<Awaited>(project).await?.is_some_and(|it| is_within(within, it.at)))
}

impl Flocks {
    /// Fails in passing while the project's other jobs fill its quota.
    pub(crate) async fn put_off_if_busy(&self, tx: &Txn, project: &Name) -> Result<()> {
        if tx.get::<Quota>(project).await?.and_then(|quota| quota.jobs).is_none_or(|jobs| jobs == 0)
        {
            return Ok(());
        }
        let Err(error) = self.require_room(tx, project, Usage::JOB).await else { return Ok(()) };
        // Apart from `tx`, which stores nothing once this has failed.
        let claim = |tx: Txn| async move {
            if !was_awaited(&tx, project, CLAIM_TIME / 3).await? {
                tx.put(project, &Awaited { at: Timestamp::now() });
            }
            Ok(())
        };
        Box::pin(self.transact(claim)).await?;
        Err(Error::Unavailable(error.to_string()))
    }

    /// Why the flock's schedule may not start a copy from here. Unless there is a reason, it must start one.
    pub(crate) async fn seek_place(&self, tx: &Txn, key: &Key) -> Result<Option<Error>> {
        let Key { project, name } = key;
        let refusal = self.lack_of_room_for_schedule(tx, project, Usage::JOB).await?;
        if tx.get::<Quota>(project).await?.is_none_or(|quota| quota.jobs.is_none()) {
            return Ok(refusal);
        }
        let next = tx.get::<Next>(project).await?.filter(|it| is_within(CLAIM_TIME, it.at));
        let asked = |served| Next { flock: name.clone(), at: Timestamp::now(), served };
        match (next, &refusal) {
            (None, Some(_)) => tx.put(project, &asked(BTreeSet::new())),
            (Some(next), Some(_)) if next.flock == *name && !is_within(CLAIM_TIME / 5, next.at) => {
                tx.put(project, &asked(next.served));
            }
            (Some(next), None) if next.flock == *name => tx.delete::<Next>(project),
            (Some(mut next), None) => {
                if next.served.insert(name.clone()) {
                    tx.put(project, &next);
                } else if self.require_room(tx, project, Usage::JOB.plus(Usage::JOB)).await.is_err()
                {
                    return Ok(Some(Error::Conflict(format!(
                        "another schedule is waiting for a place in project {project}'s quota of jobs at site {}",
                        self.name
                    ))));
                }
            }
            _ => {}
        }
        Ok(refusal)
    }

    /// As [`Self::lack_of_room`], for a schedule's copy.
    pub(crate) async fn lack_of_room_for_schedule(
        &self,
        tx: &Txn,
        project: &Name,
        gain: Usage,
    ) -> Result<Option<Error>> {
        if tx.get::<Quota>(project).await?.is_some_and(|quota| quota.jobs.is_some())
            && was_awaited(tx, project, CLAIM_TIME).await?
            && self.require_room(tx, project, Usage::JOB.plus(Usage::JOB)).await.is_err()
        {
            return Ok(Some(Error::Conflict(format!(
                "a plan is waiting for a place in project {project}'s quota of jobs at site {}",
                self.name
            ))));
        }
        self.lack_of_room(tx, project, gain).await
    }
}
