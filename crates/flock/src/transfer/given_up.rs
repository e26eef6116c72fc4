//! How a copy comes to end the same way at both sites, though its source may give it up with the link cut.
//!
//! Only the source calls a copy done, and only on the destination's report. The destination commits the
//! snapshot and lets go of everything else without waiting, but leaves the job open until it has heard.

use catalog::Txn;
use format::Name;

use super::incoming::abandon;
use super::wire::{Body, Letter, Report, Want};
use super::{answer, exchange};
use crate::handover::Standing;
use crate::records::{Incoming, Job, Outcome, Outgoing, Step};
use crate::runner::{Runner, interrupt};
use crate::{Error, Flocks, Result};

/// Ends the copy as its source has: at once, or else when its clones have all of their data.
pub async fn follow(tx: &Txn, mut job: Job<Incoming>, ending: &Outcome) -> Result<()> {
    if job.awaits_word() {
        job.finish(tx, None, ending.clone());
    } else if !abandon(tx, &job.id, ending.clone()).await? && job.task.ending.is_none() {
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

/// Ends a copy that [awaits its source's word](Job::awaits_word). It is done if the source has forgotten it.
pub async fn agree(flocks: &Flocks, id: &str) -> Result<()> {
    let write = |tx: Txn, is_knock: bool| async move {
        let job = Job::<Incoming>::load(&tx, id).await?;
        let term = match job.find_flock(&tx).await? {
            Some(flock) => flock.standing.term,
            // No name sorts earlier, so this is news to no site.
            None => Standing::founded(&Name::new("0")?).term,
        };
        let report = answer::report(&tx, &job.flock, &job.lineage, id, Want::Nothing).await?;
        let body = match is_knock {
            true => Body::Ending { id: id.into() },
            false => Body::Committed { id: id.into(), report: Box::new(report) },
        };
        Ok((Letter::new(flocks, &job.flock, &job.lineage, &term, body), job.task))
    };
    let mut ending = None;
    // A report that waited in a cut link could arrive after the job had been given up here.
    for is_knock in [true, false] {
        let (letter, task) = flocks.transact(|tx| write(tx, is_knock)).await?;
        match letter.send(flocks, &task.from).await {
            // A link node of release 0.6.0 lets a source part without ending the job.
            Err(error) if error.is_transient() && !task.parted => return Err(error),
            answer => ending = answer.ok().and_then(|answer| answer.ending).or(ending),
        }
    }
    end(flocks, id, &ending.unwrap_or(Outcome::Done)).await
}

/// `job cancel` of such a copy. Its source may have called it done already, so it is never `cancelled`.
pub async fn stop_waiting(flocks: &Flocks, id: &str) -> Result<()> {
    let Err(cause) = agree(flocks, id).await else { return Ok(()) };
    let text = format!(
        "the snapshot has all arrived, but the job was given up before its source had said whether \
         it is done or cancelled: {cause}"
    );
    end(flocks, id, &Outcome::Failed(Error::Conflict(text))).await
}

async fn end(flocks: &Flocks, id: &str, outcome: &Outcome) -> Result<()> {
    let end = |tx: Txn| async move {
        let mut job = Job::<Incoming>::load(&tx, id).await?;
        if job.awaits_word() {
            job.finish(&tx, None, outcome.clone());
        }
        Ok(())
    };
    flocks.transact(end).await
}

/// Answers [`Body::Committed`].
pub async fn decide(
    flocks: &Flocks,
    letter: &Letter,
    id: &str,
    report: &Report,
) -> Result<Option<Outcome>> {
    let decide = |tx: Txn| async move {
        let is_its_copy =
            |job: &Job<Outgoing>| job.task.to == letter.from && job.task.moving.is_none();
        let Some(mut job) = Job::find(&tx, id).await?.filter(is_its_copy) else { return Ok(None) };
        if job.task.step == Step::Following {
            let mut flock = job.find_flock(&tx).await?;
            exchange::hear(&tx, &flocks.name, &mut job, &mut flock, report).await?;
            job.save(&tx);
            tx.put(id, &report.progress);
            flock.iter().for_each(|flock| flock.save(&tx));
            interrupt(&tx, id).await?;
        }
        Ok(job.outcome)
    };
    flocks.transact(decide).await
}
