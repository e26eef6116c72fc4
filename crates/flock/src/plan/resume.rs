//! How a plan's second run starts a flock that has moved, and did not start.

use std::time::Duration;

use catalog::Txn;
use format::Name;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use super::record::End;
use super::turn::Turn;
use crate::flocks::Once;
use crate::handover::Departure;
use crate::records::{Flock, Job, Key, Outcome, Task, no_such_job};
use crate::transfer::wire::{decode, encode};
use crate::{Error, Flocks, Result};

/// A launch that takes longer is asked about again.
const PATIENCE: Duration = Duration::from_secs(5);

/// Has the receiver start the flock's [unstarted](Flock::unstarted) VMs, once for each plan. The answer is
/// that launch's outcome, encoded as a letter is, or none if nothing was owed.
#[derive(Serialize, Deserialize)]
struct Resume {
    flock: Key,
    lineage: String,
    plan: String,
}

rpc::method!(Resume, "flock.resume.v1" -> Result<Option<bytes::Bytes>>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, asked: Resume| async move {
        flocks.caller(&call).await?;
        Ok(Box::pin(launch(&flocks, &asked)).await?.as_ref().map(encode))
    });
}

async fn launch(flocks: &Flocks, asked: &Resume) -> Result<Option<Outcome>> {
    let Resume { flock: key, lineage, plan } = asked;
    let begin = |tx: Txn| async move {
        let flock = Flock::find_of(&tx, key, lineage).await?;
        let Some(flock) = flock.filter(|it| it.standing.live && !it.unstarted().is_empty()) else {
            return Ok(None);
        };
        flocks.put_off_if_busy(&tx, &key.project).await?;
        flocks.launch_unstarted(&tx, flock).await
    };
    let once = Once::new("resume", key, &(), Some(&format!("{plan}-{lineage}")))?;
    let Some(id) = &flocks.once(&once, begin).await? else {
        return left_by_last_release(flocks, key, lineage).await;
    };
    let ended = flocks.catalog().wait::<Job>(id, |job| job.is_none_or(|it| it.outcome.is_some()));
    let slow = |_| Error::Unavailable(format!("job {id} is starting it at site {}", flocks.name));
    let job = tokio::time::timeout(PATIENCE, ended).await.map_err(slow)??;
    Ok(job.ok_or_else(|| no_such_job(id))?.outcome)
}

/// The failure of the move that brought the flock, if that was under 0.8.0 and nobody has launched or stopped
/// it since. That release did not store which VMs were to run, so an operator must start them.
async fn left_by_last_release(
    flocks: &Flocks,
    key: &Key,
    lineage: &str,
) -> Result<Option<Outcome>> {
    let flock = flocks.catalog().get::<Flock>(&key.path()).await?;
    if !flock.is_some_and(|it| it.lineage == lineage && it.standing.live && it.owed_vms.is_none()) {
        return Ok(None);
    }
    let jobs = flocks.board.jobs().await?;
    let runs_it = |job: &Job| match &job.task {
        Task::Receive(task) => task.launched.is_some(),
        _ if matches!(job.outcome, Some(Outcome::Failed(_))) => false,
        task => matches!(task, Task::Launch { .. } | Task::Stop(_) | Task::StopVms(..)),
    };
    let own = jobs.all.values().filter(|job| job.lineage == lineage && runs_it(job));
    Ok(match own.max_by_key(|job| job.created).map(|job| &job.task) {
        Some(Task::Receive(task)) => {
            task.launched.clone().and_then(Result::err).map(Outcome::Failed)
        }
        _ => None,
    })
}

/// Whether a move has handed the flock to `home` and then failed. 0.8.0 stored nothing else of that.
async fn has_failed_at(flocks: &Flocks, flock: &Flock, home: &Name) -> Result<bool> {
    let is_it = |job: &Job| {
        matches!((&job.outcome, &job.task), (Some(Outcome::Failed(_)), Task::Send(task))
            if job.lineage == flock.lineage
                && task.to == *home
                && task.moving.as_ref().is_some_and(|it| it.departure == Departure::Taken))
    };
    Ok(flocks.board.jobs().await?.all.values().any(|job| is_it(job)))
}

/// The end of a flock that lives at its destination already.
pub(super) async fn finish(turn: &Turn, flock: &Flock, home: &Name) -> Result<End> {
    let skipped = End::Skipped(format!("it already lives at site {home}"));
    let leaving = flock.unfinished_move();
    if leaving.is_none() && !has_failed_at(turn.flocks(), flock, home).await? {
        return Ok(skipped);
    }
    let (lineage, plan) = (flock.lineage.clone(), turn.plan.job.id.clone());
    let resume = Resume { flock: flock.key.clone(), lineage, plan };
    let answer = turn.flocks().ask(home, &resume, 2 * PATIENCE).await?;
    let end = answer.map(|bytes| decode(&bytes)).transpose()?.map_or(skipped, End::Over);
    if leaving.is_some() || !end.is_good() {
        turn.note(|item| item.note = Some("it had moved already, and had not started".into()));
    }
    if let Some(leaving) = leaving.filter(|_| end.is_good()) {
        turn.update(|tx, item| async move {
            if let Some(mut flock) = Flock::find_of(&tx, &item.flock, &item.lineage).await? {
                flock.finish_move(&leaving.job);
                flock.save(&tx);
            }
            Ok((item, ()))
        })
        .await?;
    }
    Ok(end)
}
