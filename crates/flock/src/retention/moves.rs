//! Clearing the snapshots that moves make for their own use, so that they do not eat a quota.

use std::collections::BTreeSet;

use catalog::Txn;

use crate::records::{Entry, Fitness, Flock};
use crate::{Result, project};

/// More than a move that is going well makes.
const OPEN_ROUNDS: usize = 8;
/// What a schedule needs beyond its rule: the standby's copy, and the next one.
const SPARE_PLACES: u64 = 2;

impl Flock {
    fn rounds<'a>(&'a self, job: &'a str) -> impl DoubleEndedIterator<Item = &'a Entry> {
        self.snapshots.iter().filter(move |it| it.interim_of.as_deref() == Some(job))
    }

    /// Deletes the rounds that an open move has no more use for.
    pub fn drop_old_rounds(&mut self, tx: &Txn, job: &str) {
        let old = self.rounds(job).rev().skip(OPEN_ROUNDS).filter(|it| it.arriving.is_none());
        let old = BTreeSet::from_iter(old.map(|it| it.label.id.clone()));
        self.remove_snapshots(tx, |entry| old.contains(&entry.label.id));
    }

    /// Deletes what a job made on its way. A move that is not done leaves one round, which spares the
    /// next move what has crossed.
    pub fn drop_rounds(&mut self, tx: &Txn, job: &str, is_done: bool) {
        let useful = self.rounds(job).filter(|it| !is_done && !it.is_private());
        let best = useful.max_by_key(|it| (it.arriving.is_none(), !it.shared.is_empty()));
        let left = best.map(|it| it.label.id.clone());
        self.remove_snapshots(tx, |entry| {
            entry.interim_of.as_deref() == Some(job)
                && Some(&entry.label.id) != left.as_ref()
                && (is_done || entry.arriving.is_none())
        });
    }
}

/// Releases before 0.9.0, which made no stamps, did not mark those that may fill another site's holes.
fn is_moves_own(entry: &Entry) -> bool {
    entry.label.is_of_move() && !entry.is_recalled && entry.label.stamp.is_some()
}

/// The ids of ended moves' snapshots that a sound one has followed, if a schedule needs their places.
pub async fn in_the_way(
    tx: &Txn,
    flock: &Flock,
    graded: &[(&Entry, Fitness)],
) -> Result<Vec<String>> {
    let followed = graded.iter().rposition(|it| it.1 == Fitness::Sound).unwrap_or(0);
    let has_ended =
        |it: &Entry| it.is_finished() || (it.arriving.is_none() && flock.moving.is_none());
    let spent = graded[..followed].iter().filter(|(it, _)| is_moves_own(it) && has_ended(it));
    let spent = Vec::from_iter(spent.map(|(it, _)| it.label.id.clone()));
    let is_needed =
        !spent.is_empty() && project::lacks_places(tx, &flock.key.project, SPARE_PLACES).await?;
    Ok(if is_needed { spent } else { Vec::new() })
}
