//! Who gets the places of a project's quota of jobs. A plan waits for one. A schedule, which would take
//! each place the instant that it falls free, leaves the last to a plan that is waiting.

use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Quota, Usage};
use crate::{Error, Flocks, Result};

/// A waiting plan asks again well within this.
const CLAIM_TIME: Duration = Duration::from_secs(15);

/// Keyed by the project. It is only a hint, which a wrong clock can make a schedule overlook.
#[derive(Serialize, Deserialize)]
pub(super) struct Awaited {
    at: Timestamp,
}

impl Record for Awaited {
    const TABLE: &str = "project_place_awaited";
}

async fn was_awaited(tx: &Txn, project: &Name, within: Duration) -> Result<bool> {
    let is_recent = |it: Awaited| Timestamp::now().duration_since(it.at).unsigned_abs() < within;
    Ok(tx.get(project).await?.is_some_and(is_recent))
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
