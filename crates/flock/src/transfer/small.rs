//! A schedule's copy that is [`Small`]: measuring it at its source, and taking its offer.

use std::time::Duration;

use catalog::Txn;
use link::Wanted;
use tokio::time::timeout;

use super::room;
use super::wire::{Body, Letter, Small, Want};
use crate::records::{Cargo, Job, LIMITS_KEY, Outgoing, SnapshotRef, is_scheduled};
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
    let is_held =
        flocks.catalog().get::<Limits>(LIMITS_KEY).await?.is_some_and(|it| it.copies == 0);
    let mut offer = letter.clone();
    if let Body::Job(asked) = &mut offer.body {
        asked.until = Want::Nothing;
        asked.small.take_if(|_| is_held);
    }
    Ok(Some(offer))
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
        let is_shared = |base: &&SnapshotRef| {
            flock.entry_by_id(&base.id).is_some_and(|entry| entry.shared.contains(&job.task.to))
        };
        let basis = cargo.bases.iter().find(is_shared);
        let cargo = Cargo { bases: Vec::from_iter(basis.cloned()), ..cargo.clone() };
        let mut wanted = super::cargo::unpack(&cargo, tx, &job.flock, None).await?;
        wanted.retain(|it| Some(it.root) != it.basis);
        Ok(Some(Self { basis: basis.map(|it| it.id.clone()), wanted }))
    }

    /// Has the offer say so if the copy is small, and then wait for its end.
    pub async fn mark(self, flocks: &Flocks, offer: &mut Letter) {
        let measured = timeout(MEASURING_TIME_MAX, room::added_bytes(flocks, &self.wanted)).await;
        if let (Ok(Ok(added_bytes @ ..=Small::BYTES_MAX)), Body::Job(asked)) =
            (measured, &mut offer.body)
        {
            asked.small = Some(Small { basis: self.basis, added_bytes });
            asked.until = Want::ClosedSoon;
        }
    }
}
