//! Taking back a [`Promotion`] whose flock is deleted before any other site has been reached.
//!
//! A message may arrive at any later time. So the term goes into none until another site has been heard
//! from, and the promotion has been made final.

use std::collections::BTreeSet;

use catalog::{Record, Txn};
use serde::{Deserialize, Serialize};

use crate::handover::{Promotion, Term};
use crate::records::{Flock, Job, Outcome, Outgoing, Run, is_scheduled};
use crate::{Flocks, Result};

/// Keyed by the flock's lineage. It goes when the promotion becomes final.
#[derive(Serialize, Deserialize)]
struct Untold {
    promotion: Promotion,
    /// It tells the other sites.
    job: String,
    is_retracted: bool,
}

impl Record for Untold {
    const TABLE: &str = "flock_untold_promotion";
}

/// Records that the flock has just been promoted from the term `before`.
pub fn allow(tx: &Txn, flock: &Flock, before: Term, job: String) {
    let promotion = Promotion { term: flock.standing.term.clone(), before };
    tx.put(&flock.lineage, &Untold { promotion, job, is_retracted: false });
}

/// For a flock that is being deleted. The caller saves it. A failover is never taken back, since its flock has
/// gone on in the lost site's place.
pub async fn retract(tx: &Txn, flock: &mut Flock) -> Result<()> {
    if flock.failed_over_from.is_none()
        && let Some(untold) = find(tx, &flock.lineage, &flock.standing.term).await?
        && !is_being_copied(tx, flock).await?
        && untold.promotion.retract(&mut flock.standing)
    {
        if let Some(mut job) = tx.get::<Job>(&untold.job).await?.filter(|it| it.outcome.is_none()) {
            job.finish(tx, None, Outcome::Cancelled);
        }
        tx.put(&flock.lineage, &Untold { is_retracted: true, ..untold });
    }
    Ok(())
}

/// Whether a copy will outlive the flock, and bring another site what was written under its term.
async fn is_being_copied(tx: &Txn, flock: &Flock) -> Result<bool> {
    for (id, _) in tx.list::<Run>("").await?.iter().filter(|(id, _)| !is_scheduled(id)) {
        if Job::<Outgoing>::find(tx, id).await?.is_some_and(|job| {
            job.lineage == flock.lineage
                && job.task.term == flock.standing.term
                && job.outcome.is_none()
        }) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The lineages whose promotions here stand, though no other site has heard of them.
pub async fn unannounced(flocks: &Flocks) -> Result<BTreeSet<String>> {
    let untold = flocks.catalog().list::<Untold>("").await?.into_iter();
    Ok(untold.filter(|(_, it)| !it.is_retracted).map(|(lineage, _)| lineage).collect())
}

/// The term that a message must carry in place of `term`, unless that is final.
pub async fn stand_in(flocks: &Flocks, lineage: &str, term: &Term) -> Result<Option<Term>> {
    look_up(flocks, lineage, term, |_, untold| Some(untold.promotion.before)).await
}

/// Makes `term` final, now that another site has been heard from. If it is too late for that, returns
/// the term that a message must carry in its place.
pub async fn finalise(flocks: &Flocks, lineage: &str, term: &Term) -> Result<Option<Term>> {
    let finalise = |tx: &Txn, untold: Untold| {
        if !untold.is_retracted {
            tx.delete::<Untold>(lineage);
        }
        untold.is_retracted.then_some(untold.promotion.before)
    };
    look_up(flocks, lineage, term, finalise).await
}

/// Reads the catalog only for a term that a promotion here can have made.
async fn look_up(
    flocks: &Flocks,
    lineage: &str,
    term: &Term,
    act: impl Fn(&Txn, Untold) -> Option<Term> + Sync,
) -> Result<Option<Term>> {
    if term.home != flocks.name || term.promotions == 0 || term.moves > 0 {
        return Ok(None);
    }
    let act = &act;
    let look = |tx: Txn| async move {
        Ok(find(&tx, lineage, term).await?.and_then(|untold| act(&tx, untold)))
    };
    flocks.transact(look).await
}

async fn find(tx: &Txn, lineage: &str, term: &Term) -> Result<Option<Untold>> {
    Ok(tx.get::<Untold>(lineage).await?.filter(|untold| untold.promotion.term == *term))
}
