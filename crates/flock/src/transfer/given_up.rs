//! Copies that their source has ended without the destination's word, as it does with the link cut.
//!
//! The source has told its user how the job ended, so the destination ends it the same way. Only a
//! copy that finished before the destination could be told is `done` there and not at its source.

use catalog::Txn;

use super::incoming::abandon;
use super::wire::{Body, Letter};
use crate::records::{Incoming, Job, Outcome, Outgoing};
use crate::runner::Runner;
use crate::{Flocks, Result};

/// Ends the copy as its source has: at once, or else when its clones have all of their data.
pub async fn follow(tx: &Txn, mut job: Job<Incoming>, ending: &Outcome) -> Result<()> {
    if !abandon(tx, &job.id, ending.clone()).await? && job.task.ending.is_none() {
        job.task.ending = Some(ending.clone());
        job.save(tx);
    }
    Ok(())
}

/// For a copy that has all arrived. Once a link heals, its last data can outrun the source's next
/// letter. A source that does not answer holds nothing up.
pub async fn ask(runner: &Runner) -> Result<()> {
    let flocks = &runner.flocks;
    let write = |tx: Txn, job: Job<Incoming>| async move {
        let Some(flock) = job.find_flock(&tx).await? else { return Ok(None) };
        let (term, body) = (&flock.standing.term, Body::Ending { id: job.id.clone() });
        Ok(Some((Letter::new(flocks, &job.flock, &job.lineage, term, body), job.task.from)))
    };
    if let Some((letter, source)) = runner.update(write).await?
        && let Ok(answer) = letter.send(flocks, &source).await
        && let Some(ending) = &answer.ending
    {
        runner.update(|tx, job| async move { follow(&tx, job, ending).await }).await?;
    }
    Ok(())
}

/// Answers [`Body::Ending`].
pub async fn answer(flocks: &Flocks, letter: &Letter, id: &str) -> Result<Option<Outcome>> {
    let job = flocks.transact(|tx| async move { Job::<Outgoing>::find(&tx, id).await }).await?;
    Ok(job.filter(|job| job.task.to == letter.from).and_then(|job| job.task.ending))
}
