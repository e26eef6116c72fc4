//! A schedule's copy that is [`Small`]: measuring it at its source, and taking its offer.

use std::time::Duration;

use catalog::Txn;
use format::Name;
use link::Wanted;
use tokio::time::timeout;

use super::room;
use super::wire::{Body, Letter, Small, Want};
use crate::records::{Cargo, Flock, Job, LIMITS_KEY, Outgoing, SnapshotRef, is_scheduled};
use crate::{Flocks, Limits, Result};

/// A copy that takes longer to measure counts as large.
const MEASURING_TIME_MAX: Duration = Duration::from_secs(2);

/// If the letter offers a small copy, the same offer to be answered at once. It is not small while the
/// operator holds the queue.
pub async fn without_waiting(flocks: &Flocks, letter: &Letter) -> Result<Option<Letter>> {
    let Body::Job(asked) = &letter.body else { return Ok(None) };
    if asked.until != Want::ClosedSoon {
        return Ok(None);
    }
    let is_held = is_queue_held(flocks).await?;
    let mut offer = letter.clone();
    if let Body::Job(asked) = &mut offer.body {
        asked.until = Want::Nothing;
        asked.small.take_if(|_| is_held);
    }
    Ok(Some(offer))
}

pub async fn is_queue_held(flocks: &Flocks) -> Result<bool> {
    Ok(flocks.catalog().get::<Limits>(LIMITS_KEY).await?.is_some_and(|it| it.copies == 0))
}

/// What a copy's disks are to be compared with.
pub struct Unmeasured {
    basis: Option<String>,
    wanted: Vec<Wanted>,
}

impl Unmeasured {
    /// `None` unless the letter is the offer of a schedule's copy.
    pub async fn of(tx: &Txn, job: &Job<Outgoing>, letter: &Letter) -> Result<Option<Self>> {
        let Body::Job(asked) = &letter.body else { return Ok(None) };
        let offered =
            asked.cargo.as_ref().filter(|_| is_scheduled(&job.id) && !job.task.is_unoffered);
        let Some(cargo) = offered else { return Ok(None) };
        let Some(flock) = job.find_flock(tx).await? else { return Ok(None) };
        Self::against_shared(tx, &flock, &job.task.to, cargo).await.map(Some)
    }

    /// Compares them with the flock's newest snapshot that site `to` holds.
    pub async fn against_shared(tx: &Txn, flock: &Flock, to: &Name, cargo: &Cargo) -> Result<Self> {
        let is_shared = |base: &&SnapshotRef| {
            flock.entry_by_id(&base.id).is_some_and(|entry| entry.shared.contains(to))
        };
        let basis = cargo.bases.iter().find(is_shared);
        let cargo = Cargo { bases: Vec::from_iter(basis.cloned()), ..cargo.clone() };
        let mut wanted = super::cargo::unpack(&cargo, tx, &flock.key, None).await?;
        wanted.retain(|it| Some(it.root) != it.basis);
        Ok(Self { basis: basis.map(|it| it.id.clone()), wanted })
    }

    /// `None` unless the copy is found to be small within this time.
    pub async fn measure(self, flocks: &Flocks, time: Duration) -> Option<Small> {
        let added_bytes =
            timeout(time, room::added_bytes(flocks, &self.wanted)).await.ok()?.ok()?;
        (added_bytes <= Small::BYTES_MAX).then_some(Small { basis: self.basis, added_bytes })
    }

    /// Has the offer say so if the copy is small, and then wait for its end.
    pub async fn mark(self, flocks: &Flocks, offer: &mut Letter) {
        if let (Some(small), Body::Job(asked)) =
            (self.measure(flocks, MEASURING_TIME_MAX).await, &mut offer.body)
        {
            (asked.small, asked.until) = (Some(small), Want::ClosedSoon);
        }
    }
}
