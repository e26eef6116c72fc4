//! A plan's job has a place in its project's quota of jobs here while it waits for one at its destination.
//! So that no sites wait for each other in a circle, it gives that place up to a plan's offer from a site
//! whose name sorts before this one's. Every circle has such a step.

use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use jiff::Timestamp;
use serde::{Deserialize, Serialize};

use super::Usage;
use crate::records::{Job, Move, Outgoing};
use crate::runner::Runner;
use crate::{Error, Flocks, Result};

/// An offer that was put off comes again well within this.
const CLAIM_TIME: Duration = Duration::from_secs(15);

/// Such an offer was put off. Keyed by the project.
#[derive(Serialize, Deserialize)]
pub(super) struct Offered {
    at: Timestamp,
}

impl Record for Offered {
    const TABLE: &str = "project_place_offered";
}

async fn was_offered(tx: &Txn, project: &Name, within: Duration) -> Result<bool> {
    let is_recent = |it: Offered| Timestamp::now().duration_since(it.at).unsigned_abs() < within;
    Ok(tx.get(project).await?.is_some_and(is_recent))
}

/// At the destination of a plan's job. Fails in passing if the offer `is_refused` while no place is free.
pub async fn meet_offer(
    flocks: &Flocks,
    tx: &Txn,
    project: &Name,
    from: &Name,
    is_refused: bool,
) -> Result<()> {
    let met = if is_refused { flocks.put_off_if_busy(tx, project).await } else { Ok(()) };
    if *from > flocks.name {
        return met;
    }
    if met.is_err() {
        // Apart from `tx`, which stores nothing once this has failed.
        let claim = |tx: Txn| async move {
            if !was_offered(&tx, project, CLAIM_TIME / 3).await? {
                tx.put(project, &Offered { at: Timestamp::now() });
            }
            Ok(())
        };
        flocks.transact(claim).await?;
    } else if tx.get::<Offered>(project).await?.is_some() {
        // Any other offer that waits claims again.
        tx.delete::<Offered>(project);
    }
    met
}

/// Whether an offer waits here, and fewer than `places` are free.
async fn is_wanted(flocks: &Flocks, tx: &Txn, project: &Name, places: u64) -> Result<bool> {
    Ok(was_offered(tx, project, CLAIM_TIME).await?
        && flocks.require_room(tx, project, Usage { jobs: places, ..Usage::NONE }).await.is_err())
}

/// For a plan's job whose own offer has just been put off.
pub async fn give_way(runner: &Runner) -> Result<()> {
    let give = |tx: Txn, mut job: Job<Outgoing>| async move {
        if !job.task.was_heard() && is_wanted(&runner.flocks, &tx, &job.flock.project, 1).await? {
            job.task.has_given_way = true;
            job.save(&tx);
            // A job behind it in its queue may have the place that it will need again.
            job.set_lane(&tx, None).await?;
        }
        Ok(())
    };
    runner.update(give).await
}

/// Fails in passing until a job that has given way has a place again.
pub async fn come_back(runner: &Runner) -> Result<()> {
    let flocks = &runner.flocks;
    let take = |tx: Txn, mut job: Job<Outgoing>| async move {
        let project = &job.flock.project;
        flocks.put_off_if_busy(&tx, project).await?;
        if is_wanted(flocks, &tx, project, 2).await? {
            return Err(Error::Unavailable(format!(
                "another site's plan is waiting for a place in project {project}'s quota of jobs at site {}",
                flocks.name
            )));
        }
        job.task.has_given_way = false;
        job.save(&tx);
        job.set_lane(&tx, job.task.moving.as_ref().and_then(Move::lane)).await?;
        flocks.enforce_quota(&tx).await
    };
    runner.update(take).await?;
    runner.take_turn().await;
    Ok(())
}
