//! The guard on every deletion by a keep rule, whether `prune` or a schedule applies that.

use std::collections::BTreeSet;

use catalog::Txn;
use format::Name;
use site::Reprieve;

use super::Keep;
use crate::records::{Entry, Flock, Schedule};
use crate::{Result, lock};

#[derive(Default)]
pub struct Pruning {
    /// The ids of the snapshots to delete.
    pub doomed: BTreeSet<String>,
    /// Whether more would go if it were not for locks.
    pub awaits_locks: bool,
    /// How many more stay than the rules count, for doubtful dates, unsound snapshots or a restore.
    pub held_back: u64,
}

impl Pruning {
    /// Of the snapshots that no schedule prunes at site `me`.
    pub async fn by_hand(tx: &Txn, flock: &Flock, keep: Keep, me: &Name) -> Result<Self> {
        let schedule = Schedule::find(tx, flock).await?;
        let has_rule = schedule.as_ref().is_some_and(|it| it.rule_at(flock, me).is_some());
        let covers = |entry: &Entry| !(has_rule && entry.is_schedules());
        Self::of(tx, flock, schedule.as_ref(), me, keep, covers, |_| false).await
    }

    /// Of the schedule's own snapshots at site `me`.
    pub async fn scheduled(
        tx: &Txn,
        flock: &Flock,
        schedule: &Schedule,
        me: &Name,
    ) -> Result<Self> {
        let Some(rule) = schedule.rule_at(flock, me) else { return Ok(Self::default()) };
        // A backup's rule may be out of date, and any of its snapshots may be what the operator needs.
        let is_reprieved = flock.backed_up.is_some() && Reprieve::holds(tx).await?;
        let spares = |Entry { label, .. }: &Entry| {
            flock.unconfirmed
                || schedule.plan.spares(label)
                || (is_reprieved && Some(label.order()) <= flock.backed_up)
        };
        Self::of(tx, flock, Some(schedule), me, rule.keep, Entry::is_schedules, spares).await
    }

    async fn of(
        tx: &Txn,
        flock: &Flock,
        schedule: Option<&Schedule>,
        me: &Name,
        keep: Keep,
        covers: impl Fn(&Entry) -> bool,
        spares: impl Fn(&Entry) -> bool,
    ) -> Result<Self> {
        let damage = flock.damage(tx).await?;
        let mut covered = flock.graded(&damage);
        covered.retain(|(entry, _)| entry.arriving.is_none() && covers(entry));
        let graded = Vec::from_iter(covered.iter().map(|(entry, it)| (&entry.label, *it)));
        let mut doomed = keep.unkept(&graded);
        for (entry, _) in covered.iter().filter(|(entry, _)| spares(entry)) {
            doomed.remove(&entry.label.id);
        }
        let counted = keep.count_among(graded.iter().map(|(label, _)| *label));
        let held_back = ((covered.len() - doomed.len()) as u64).saturating_sub(counted);
        for id in schedule.iter().flat_map(|it| it.vital(flock, &damage, me)) {
            doomed.remove(id);
        }
        let surplus = doomed.len();
        lock::spare(tx, flock, &mut doomed).await?;
        Ok(Self { awaits_locks: doomed.len() < surplus, doomed, held_back })
    }
}
