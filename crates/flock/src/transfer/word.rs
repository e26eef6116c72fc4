//! Getting the source's [word](super::outcome) to the destination.
//!
//! The source's letters carry it. The destination also asks, since a source may be unable to dial it, or
//! may have told it before a restore.

use std::time::Duration;

use catalog::Txn;

use super::destination::Event;
use super::wire::{Body, Letter, Report, Want};
use super::{answer, exchange, incoming};
use crate::pairing::partner::Epochs;
use crate::records::{Incoming, Job, Outcome, Outgoing};
use crate::runner::Runner;
use crate::{Flocks, Result};

/// The source's last letter nearly always comes sooner.
const ASK_PERIOD: Duration = Duration::from_secs(1);

type Received = Job<Incoming>;

/// The step of a job that has nothing left to do but hear.
pub async fn wait(runner: &Runner) -> Result<()> {
    tokio::time::sleep(ASK_PERIOD).await;
    ask(runner).await.map(drop)
}

/// Asks the source once, and follows any word that it has.
pub async fn ask(runner: &Runner) -> Result<Option<Outcome>> {
    let flocks = &runner.flocks;
    let write = |tx: Txn, job: Received| async move {
        let report = answer::report(&tx, &job.flock, &job.lineage, &job.id, Want::Nothing).await?;
        let body = Body::Outcome { id: job.id.clone(), report: Box::new(report) };
        Ok((Letter::with_no_term(flocks, &job.flock, &job.lineage, body), job.task.from))
    };
    let (letter, source) = runner.update(write).await?;
    let word = letter.send(flocks, &source).await?.outcome;
    if let Some(word) = &word {
        incoming::tell(runner, Event::Word(word.clone())).await?;
    }
    Ok(word)
}

/// Answers [`Body::Outcome`].
pub async fn answer(
    flocks: &Flocks,
    letter: &Letter,
    id: &str,
    report: &Report,
) -> Result<Option<Outcome>> {
    let epochs = letter.epochs.map(|it| Epochs { from: it.to, to: it.from });
    let decide = |tx: Txn| async move {
        let mut job = Job::<Outgoing>::find(&tx, id).await?.filter(|it| it.task.to == letter.from);
        if let Some(job) = &mut job {
            exchange::end_copy(&tx, &flocks.name, job, report, epochs).await?;
        }
        Ok(Job::word(job.as_ref()))
    };
    flocks.transact(decide).await
}
