//! A flock that had been handed over when a restore, at either site, severed its move.
//!
//! The destination's refusal no longer shows that it never had the flock. So the source takes it back
//! only as any other site could, after a [census](crate::census) that finds no home.

use catalog::{Record, Txn};
use host::Mode;
use serde::{Deserialize, Serialize};
use site::Pin;

use crate::census::{Claim, Verdict};
use crate::handover::{Departure, Term};
use crate::homes::inquiry::Inquiry;
use crate::records::{Cargo, Flock, Job, Outcome, Outgoing, Task};
use crate::runner::Runner;
use crate::{Flocks, Result};

/// Keyed by a job of [`Task::Confirm`], which is the flock's [move](Flock::moving) meanwhile.
#[derive(Serialize, Deserialize)]
pub struct HandedOver {
    term: Term,
    was_taken: bool,
    /// The flock as it left.
    cargo: Cargo,
    mode: Option<Mode>,
}

impl Record for HandedOver {
    const TABLE: &str = "job_handed_over";
}

/// For a move that is about to be wound up.
pub async fn begin(flocks: &Flocks, tx: &Txn, sent: &Job<Outgoing>) -> Result<()> {
    let (Some(moving), Some(mut flock)) = (&sent.task.moving, sent.find_flock(tx).await?) else {
        return Ok(());
    };
    let term = flock.standing.term.clone();
    let was_taken = moving.departure == Departure::Taken;
    let is_last = (was_taken && term == sent.task.term.moved_to(&sent.task.to))
        || moving.departure == Departure::Given(term.clone());
    if is_last
        && flock.moving.as_ref().is_none_or(|mover| *mover == sent.id)
        && let Some(cargo) = tx.get::<Cargo>(&sent.id).await?
    {
        let job = Job::new(&flocks.name, &flock, Task::Confirm);
        tx.put(&job.pin_key(), &Pin { roots: cargo.description.roots(), covered_by: None });
        tx.put(&job.id, &HandedOver { term, was_taken, cargo, mode: moving.was });
        flock.moving = Some(flocks.enqueue(tx, &job, None));
        flock.save(tx);
    }
    Ok(())
}

pub async fn run(runner: &Runner, job: &Job, given: &HandedOver) -> Result<()> {
    let (flocks, key, lineage) = (&runner.flocks, &job.flock, &*job.lineage);
    // A promotion ends it.
    let awaited = |tx: Txn, job: Job| async move {
        Ok(job.find_flock(&tx).await?.filter(|flock| flock.moving.as_ref() == Some(&job.id)))
    };
    let claim = Claim::Given { term: given.term.clone(), was_taken: given.was_taken };
    let finding = &match runner.update(awaited).await? {
        Some(_) => Some(Inquiry { flocks, key, lineage }.judge(&claim).await?),
        None => None,
    };
    let finish = |tx: Txn, mut job: Job| async move {
        let mut flock = awaited(tx.clone(), job.clone()).await?;
        if let (Some(flock), Some(finding)) = (&mut flock, finding) {
            flock.moving = None;
            match finding.verdict(&tx, key, lineage).await? {
                Verdict::GiveWay(term) => flocks.give_way(&tx, flock, term).await?,
                Verdict::Take(latest) => take(flocks, &tx, flock, latest, given).await?,
            }
        }
        tx.delete::<Pin>(&job.pin_key());
        tx.delete::<HandedOver>(&job.id);
        job.finish(&tx, flock, Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

async fn take(
    flocks: &Flocks,
    tx: &Txn,
    flock: &mut Flock,
    latest: &Term,
    given: &HandedOver,
) -> Result<()> {
    let Cargo { description, off, .. } = &given.cargo;
    flock.set_disks(tx, description, None).await?;
    // The guests may have run on at the destination.
    flock.begin_generation();
    flocks.raise_term(tx, flock, latest, None).await?;
    let vms = description.specs().map(|vm| vm.name.clone()).filter(|vm| !off.contains(vm));
    let vms = Vec::from_iter(vms);
    // Guests that are known to have run at the destination would go back in time.
    if let Some(mode) = given.mode.filter(|_| !given.was_taken && !vms.is_empty()) {
        let task = Task::Launch { disks_only: mode == Mode::DisksOnly, network: false, vms };
        flocks.enqueue(tx, &Job::new(&flocks.name, flock, task), None);
    }
    Ok(())
}
