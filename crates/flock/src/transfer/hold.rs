//! How a transfer lets collection past its hold, and still commits only what is whole.
//!
//! The round's roots are pinned as arriving, so a cycle keeps all that it can reach from them. It
//! cannot see below a page that has yet to come. A transfer that was overtaken therefore walks its
//! maps once more before it commits, which needs the link only if something did go.

use std::time::Duration;

use catalog::Txn;
use jiff::SignedDuration;
use link::Transfer;
use site::{Loss, Pin};

use super::room;
use crate::Result;
use crate::handover::Arrival;
use crate::records::{Cargo, Incoming, Job, Progress, Reached};
use crate::runner::Runner;

/// Being overtaken would add a walk to the guests' downtime, so it waits this long for a hand-over.
const HAND_OVER_GRACE: SignedDuration = SignedDuration::from_secs(60);
/// A second walk is not overtaken until it has been stalled for this long, or it might never end.
const WALK_GRACE: Duration = Duration::from_secs(8);

/// Pins the round's roots, beside those of the round before, and lets the hold give way.
pub async fn give_way(tx: &Txn, job: &Job<Incoming>, cargo: &Cargo) -> Result<()> {
    let Some(Transfer { hold, .. }) = &job.task.transfer else { return Ok(()) };
    let roots = cargo.wanted.iter().flat_map(|wanted| [Some(wanted.root), wanted.profile]);
    let pin = Pin { roots: roots.flatten().collect(), covered_by: Some(hold.id.clone()) };
    let key = pin_key(&job.id, cargo.round);
    if tx.get::<Pin>(&key).await?.as_ref() != Some(&pin) {
        tx.put(&key, &pin);
    }
    let is_near = cargo.urgent || job.task.reached == Reached::Committed;
    let is_handing_over = job.task.arrival == Some(Arrival::Expected) && is_near;
    let grace = if is_handing_over { HAND_OVER_GRACE } else { SignedDuration::ZERO };
    Ok(hold.give_way(tx, grace).await?)
}

/// As [`give_way`], unless the round is pinned already.
pub async fn catch_up(tx: &Txn, job: &Job<Incoming>, cargo: &Cargo) -> Result<()> {
    let pin = tx.get::<Pin>(&pin_key(&job.id, cargo.round)).await?;
    if pin.is_none() { give_way(tx, job, cargo).await } else { Ok(()) }
}

/// Closes the hold, with all that lasts as long.
pub fn close(tx: &Txn, transfer: &Transfer) {
    transfer.hold.close(tx);
    room::release(tx, &transfer.id);
    (0..2).for_each(|round| tx.delete::<Pin>(&pin_key(&transfer.id, round)));
}

fn pin_key(id: &str, round: u32) -> String {
    format!("{}{id}/{}", Pin::SENT, round % 2)
}

/// Whether all that a walk under this transfer was told is still true.
pub async fn is_intact(tx: &Txn, walked: &Transfer) -> Result<bool> {
    let (is_intact, loss) = tokio::join!(walked.hold.is_intact(tx), Loss::read(tx));
    Ok(is_intact? && loss?.floor <= walked.hold.floor)
}

/// Runs `walk` at the hold's present floor, until it reports that it found the hold [`is_intact`].
pub async fn until_intact<F: Future<Output = Result<bool>>>(
    runner: &Runner,
    transfer: &Transfer,
    walk: impl Fn(Transfer) -> F,
) -> Result<()> {
    let flocks = &runner.flocks;
    let renewed = async |grace: SignedDuration| {
        let hold = flocks.transact(|tx| async move { Ok(transfer.hold.renew(&tx, grace).await?) });
        Ok::<_, crate::Error>(Transfer { hold: hold.await?, ..transfer.clone() })
    };
    let grace = WALK_GRACE.try_into().expect("a few seconds");
    let stand_firm = async || loop {
        tokio::time::sleep(WALK_GRACE / 4).await;
        let progress = flocks.catalog().get::<Progress>(&runner.id).await;
        if progress.is_ok_and(|progress| progress.is_none_or(|now| now.stalled.is_none())) {
            // If this fails, the walk may have to be made once more.
            _ = renewed(grace).await;
        }
    };
    let mut is_done = walk(renewed(SignedDuration::ZERO).await?).await?;
    while !is_done {
        tracing::info!(job = runner.id, "looking for every chunk again before the commit");
        is_done = tokio::select! {
            is_done = walk(renewed(grace).await?) => is_done?,
            never = stand_firm() => never,
        };
    }
    Ok(())
}
