//! The turn of a flock that is still the same as its last snapshot.
//!
//! At a site with many schedules, such a turn only records [its time](Entry::stood), and the [check](super::stock) of
//! the standby's copy passes that on. Ages, keep rules and locks count from then. See journal/many-schedules.md.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use catalog::Txn;
use host::Mode;

use super::scheduler::slot;
use crate::records::{Entry, Flock, Job, Label, Outcome, Schedule};
use crate::{Description, Flocks, Image, Result};

/// A site with no more than this many makes a snapshot at every turn.
pub const FEW_SCHEDULES: usize = 50;
/// So that `--keep-daily` has one to keep.
const SNAPSHOT_AGE_MAX: Duration = Duration::from_secs(12 * 3600);

/// For [`Schedule::copied_as`].
pub fn manner(flock: &Flock) -> Option<(bool, bool)> {
    Some((flock.is_disks_only(), flock.isolated))
}

/// The id of the last snapshot, if that can stand for a new one with this `label`.
/// Without a `cut`, the disks' records must show it. They cannot for a guest that may be under an overlay.
pub(super) async fn stand_in(
    flocks: &Flocks,
    tx: &Txn,
    (flock, schedule): (&Flock, &Schedule),
    label: &Label,
    cut: Option<&Description>,
) -> Result<Option<String>> {
    let Some(last) = reusable(flocks, tx, flock, schedule, label).await? else { return Ok(None) };
    let is_same = match cut {
        Some(cut) => *cut == flock.contents(tx, last).await?,
        None => {
            let disks = flock.live()?;
            let (states, saved) = tokio::try_join!(disks.states(tx), flock.contents(tx, last))?;
            let folded = disks
                .describe_with(|id| Image { root: states[id].root, profile: states[id].profile });
            let may_be_diverted = async || match flock.mode() {
                Some(Mode::DisksOnly) => host::must_check_disks(tx, &flock.key.path()).await,
                _ => Ok(false),
            };
            folded == saved
                && states.values().all(|state| !state.has_journal)
                && !may_be_diverted().await?
        }
    };
    Ok(is_same.then(|| last.label.id.clone()))
}

/// The newest snapshot, if it is the one that the standby would promote, or will be once it arrives.
async fn reusable<'a>(
    flocks: &Flocks,
    tx: &Txn,
    flock: &'a Flock,
    schedule: &Schedule,
    new: &Label,
) -> Result<Option<&'a Entry>> {
    let period = |time| slot(flock, SNAPSHOT_AGE_MAX, time).0;
    if flocks.has_many_schedules.load(Relaxed)
        && let Some(rule) = schedule.rule_at(flock, &flocks.name)
        && let Some(last) = flock.history().next_back().filter(|last| last.is_schedules())
        && last.label.term.as_ref() == Some(&flock.standing.term)
        && flock.is_last_anywhere(&last.label)
        && period(last.label.created) == period(new.created)
        && last.label.is_unfrozen == new.is_unfrozen
    {
        if rule.is_local() {
            return Ok(Some(last));
        }
        if schedule.copied_as == manner(flock)
            && let Some((_, copy)) = &schedule.copy
        {
            let is_copied = match tx.get::<Job>(copy).await?.map(|job| job.outcome) {
                Some(None) => true,
                // Only a new snapshot follows a copy that has failed, and only its copy ends that failure.
                Some(Some(Outcome::Failed(_) | Outcome::Unknown(_))) => false,
                _ => last.shared.contains(rule.standby(flock)),
            };
            return Ok(is_copied.then_some(last));
        }
    }
    Ok(None)
}
