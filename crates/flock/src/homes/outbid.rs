//! A failover overrules whatever term the lost site had when it went down.
//!
//! A restore raises a term to its site's epoch, and two sites' epochs have no order. So the lost site can return with
//! a higher term than the failover's, if this site never heard of that one or has been restored since.

use std::time::Duration;

use catalog::Txn;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use super::comeback;
use crate::handover::Term;
use crate::records::{Flock, Job, Key, Task};
use crate::{Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(2);

/// Asks whether the receiver has had the flock under this term since before an outage, and has yet to hear from the
/// caller what became of it meanwhile.
#[derive(Serialize, Deserialize)]
struct IsFromBefore(Key, String, Term);

rpc::method!(IsFromBefore, "flock.is-from-before.v1" -> Result<bool>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, question: IsFromBefore| async move {
        let (caller, IsFromBefore(key, lineage, term)) = (flocks.caller(&call).await?, question);
        let Some(flock) = flocks.catalog().get::<Flock>(&key.path()).await? else {
            return Ok(false);
        };
        Ok((&flock.lineage, &flock.standing.term) == (&lineage, &term)
            && comeback::awaits(&flocks, &flock, &caller).await?)
    });
}

/// Whether hearing of `term` would undo a failover of its home.
pub fn is_challenged(flock: &Flock, term: &Term) -> bool {
    flock.standing.live
        && flock.standing.term < *term
        && flock.failed_over_from.as_ref() == Some(&term.home)
}

/// For a flock that [`is_challenged`]. It keeps the flock here, under a higher term, if the failover is the later of the
/// two. Where that cannot be told the higher term wins, and the loser's writes are saved as ever.
pub async fn defend(flocks: &Flocks, seen: &Flock, term: &Term) -> Result<()> {
    // The job of a term that was itself raised here names no snapshot, so two sites cannot outbid each other for ever.
    let is_failover = |job: &Job| {
        job.lineage == seen.lineage
            && job.task == Task::Announce(seen.standing.term.clone())
            && job.snapshot.is_some()
            && job.outcome.is_none()
    };
    let question = IsFromBefore(seen.key.clone(), seen.lineage.clone(), term.clone());
    if !flocks.board.jobs().await?.running().any(|job| is_failover(job))
        || flocks.ask(&term.home, &question, TIMEOUT).await != Ok(true)
    {
        return Ok(());
    }
    let raise = |tx: Txn| async move {
        let flock = Flock::find_of(&tx, &seen.key, &seen.lineage).await?;
        if let Some(mut flock) = flock.filter(|it| it.standing == seen.standing) {
            flocks.raise_term(&tx, &mut flock, term, None).await?;
            flock.save(&tx);
        }
        Ok(())
    };
    flocks.transact(raise).await
}
