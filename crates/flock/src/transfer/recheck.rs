//! The destination's question whether a job is still offered.
//!
//! Otherwise it only answers letters, and would wait for good for a source that has forgotten the
//! job, or has ended it since the backup that the destination was restored from.

use std::time::Duration;

use catalog::Txn;

use super::wire::{Body, Letter};
use super::{incoming, word};
use crate::handover::Arrival;
use crate::records::{Incoming, Job, Outcome, Outgoing, Progress, Run};
use crate::repair::reprieve;
use crate::runner::Runner;
use crate::{Error, Flocks, Result};

const PERIOD: Duration = Duration::from_secs(5);

/// Answers [`Body::Recheck`].
pub async fn answer(flocks: &Flocks, id: &str) -> Result<()> {
    let check = |tx: Txn| async move {
        let (job, run) = (Job::<Outgoing>::find(&tx, id).await?, tx.get::<Run>(id).await?);
        match job.filter(|_| run.is_some()) {
            Some(job)
                if job.outcome.is_none()
                    && job.severed.is_none()
                    && !job.is_orphaned(&tx).await? =>
            {
                Ok(())
            }
            Some(_) => Err(Error::Unavailable(format!("job {id} is being withdrawn"))),
            None => Err(Error::NotFound(format!(
                "site {} has ended job {id}, or has lost its record of it",
                flocks.name
            ))),
        }
    };
    flocks.transact(check).await
}

/// Fails unless the sender of an offer still has its job open.
pub async fn ask(flocks: &Flocks, offer: &Letter, id: &str) -> Result<()> {
    let Letter { from, flock, lineage, term, .. } = offer;
    let body = Body::Recheck { id: id.into() };
    Letter::new(flocks, flock, lineage, term, body).send(flocks, from).await.map(drop)
}

/// Ends a move that is still expected, or a copy that can never finish, once its source has ended
/// or forgotten it. A move also ends once a third site is known to have the flock. Never returns.
pub async fn watch(runner: &Runner) -> Result<()> {
    loop {
        tokio::time::sleep(PERIOD).await;
        if let Err(error) = look(runner).await {
            tracing::debug!(job = runner.id, %error, "cannot tell whether the job is still offered");
        }
    }
}

async fn look(runner: &Runner) -> Result<()> {
    let (flocks, id) = (&runner.flocks, &runner.id);
    let write = |tx: Txn, job: Job<Incoming>| async move {
        let is_in_doubt = match job.task.arrival {
            Some(arrival) => arrival == Arrival::Expected,
            // A copy that can finish may bring work that its source has lost.
            None => tx.get::<Progress>(id).await?.is_some_and(|now| now.source_lacks),
        };
        let Some(flock) = job.find_flock(&tx).await?.filter(|_| is_in_doubt) else {
            return Ok(None);
        };
        let home = &flock.standing.term.home;
        if job.task.arrival.is_some() && ![&job.task.from, &flocks.name].contains(&home) {
            let text = format!("{} went to site {home} before the move was through", job.flock);
            incoming::abandon(&tx, id, Outcome::Failed(Error::Conflict(text))).await?;
            return Ok(None);
        }
        Ok(Some(job.task))
    };
    let Some(Incoming { from: source, arrival, .. }) = runner.update(write).await? else {
        return Ok(());
    };
    // The chunk may be on a node that has yet to join the restored site again.
    if arrival.is_none() && reprieve::holds_at(flocks, &source).await? {
        return Ok(());
    }
    if let (Some(word), None) = (&word::ask(runner).await?, arrival) {
        let end = |tx: Txn, _: Job| async move { incoming::abandon(&tx, id, word.clone()).await };
        runner.update(end).await?;
    }
    Ok(())
}
