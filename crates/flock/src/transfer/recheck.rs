//! The destination's question whether a job is still offered.
//!
//! Otherwise it only answers letters, and would wait for good for a source that has forgotten the
//! job, or has ended it since the backup that the destination was restored from.

use std::time::Duration;

use catalog::Txn;
use futures::future::join_all;
use link::PairedSite;

use super::incoming;
use super::wire::{Answer, Body, Letter};
use crate::handover::{Arrival, Term};
use crate::records::{Incoming, Job, Outcome, Outgoing, Progress, Run};
use crate::runner::Runner;
use crate::{Error, Flocks, Result, recover, reprieve};

const PERIOD: Duration = Duration::from_secs(5);

/// Answers [`Body::Recheck`].
pub async fn answer(flocks: &Flocks, id: &str) -> Result<()> {
    let check = |tx: Txn| async move {
        let (job, run) = (Job::<Outgoing>::find(&tx, id).await?, tx.get::<Run>(id).await?);
        match job.filter(|_| run.is_some()) {
            Some(job) if job.outcome.is_none() && !job.is_orphaned(&tx).await? => Ok(()),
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
pub async fn ask(flocks: &Flocks, offer: &Letter, id: &str) -> Result<Answer> {
    let Letter { from, flock, lineage, term, .. } = offer;
    let body = Body::Recheck { id: id.into() };
    Letter::new(flocks, flock, lineage, term, body).send(flocks, from).await
}

/// As [`ask`], and also fails if the flock has been handed over since, which raises the source's term.
/// Otherwise the offer's term is the present one, so even a flock from a backup heeds it.
pub async fn require_held(flocks: &Flocks, offer: &Letter, id: &str) -> Result<()> {
    let Letter { from, flock, lineage, term, .. } = offer;
    if ask(flocks, offer, id).await?.term.as_ref() != Some(term) {
        return Err(Error::Unavailable(format!("this offer of {flock} is out of date")));
    }
    flocks.take_in(flock, lineage, term, Some(from)).await.map(drop)
}

/// Comes before a hand-over's refusal is reported. A restored site may have taken it, and moved
/// the flock on. So it asks its other partners, and tells the source of any later term, under which
/// that takes nothing back. With none, it needs the evidence that would confirm the flock here.
/// `round` is 0 if the backup lacked the whole move.
pub async fn trace_refused(flocks: &Flocks, letter: &Letter, id: &str, round: u32) -> Result<()> {
    let Letter { from, flock, lineage, term: given, .. } = letter;
    let is_restored = |tx| async move { recover::is_restored_move(&tx, id).await };
    if round > 0 && !flocks.transact(is_restored).await? {
        return Ok(());
    }
    let notice = |term: &Term| Letter::new(flocks, flock, lineage, term, Body::Notice);
    // The term of a hand-over that was never taken must not spread.
    let before = Term { moves: given.moves.saturating_sub(1), home: from.clone(), ..given.clone() };
    let question = notice(&before);
    // First, so that the list is complete and no host of before writes after the answers.
    let mut silence = recover::require_evidence(flocks, flock).await;
    let paired = flocks.catalog().list::<PairedSite>("").await?;
    let others = paired.iter().filter(|(_, site)| site.name != *from);
    let asking = Vec::from_iter(others.map(|(_, site)| question.send(flocks, &site.name)));
    let mut latest = given.clone();
    for answer in join_all(asking).await {
        match answer {
            Ok(answer) => {
                // A hand-over from before the restore may still be on its way there, if the offer
                // that came before it has brought this site's term.
                if let Some(id) = answer.moving.filter(|_| answer.term.as_ref() >= Some(given)) {
                    silence = Err(recover::unsettled(&id));
                }
                latest = answer.term.into_iter().fold(latest, Ord::max);
            }
            Err(error) if error.is_transient() => silence = Err(error),
            // The sites are no longer paired.
            Err(_) => {}
        }
    }
    match latest > *given {
        true => notice(&latest).send(flocks, from).await.map(drop),
        false => silence.map_err(|why| {
            Error::Unavailable(format!(
                "site {} was restored from a backup, and may have taken {flock} before: {why}",
                flocks.name
            ))
        }),
    }
}

/// Ends a move that is still expected, or a copy that can never finish, once its source has no job
/// to match it. A move also ends once a third site is known to have the flock. Never returns.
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
            None => (tx.get::<Progress>(id).await?.and_then(|now| now.stalled))
                .is_some_and(|cause| link::is_lack_at_source(&cause)),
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
        let (term, body) = (&flock.standing.term, Body::Recheck { id: id.clone() });
        Ok(Some((Letter::new(flocks, &job.flock, &job.lineage, term, body), job.task)))
    };
    let Some((letter, Incoming { from: source, arrival, .. })) = runner.update(write).await? else {
        return Ok(());
    };
    // The chunk may be on a node that has yet to join the restored site again.
    if arrival.is_none() && reprieve::holds_at(flocks, &source).await? {
        return Ok(());
    }
    let gone = &match letter.send(flocks, &source).await {
        Err(gone @ Error::NotFound(_)) => Outcome::Failed(gone),
        sent => return sent.map(drop),
    };
    let end = |tx: Txn, mut job: Job<Incoming>| async move {
        // The letter crossed the hand-over.
        if job.task.arrival != Some(Arrival::Taken) {
            job.task.parted = true;
            job.save(&tx);
            incoming::abandon(&tx, id, gone.clone()).await?;
        }
        Ok(())
    };
    runner.update(end).await
}
