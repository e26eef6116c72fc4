//! The guard on every deletion by a keep rule, whether `prune` or a schedule applies that.

use std::collections::BTreeSet;

use catalog::Txn;
use format::Name;
use site::{Damage, Reprieve};

use super::{Keep, moves};
use crate::records::{Entry, Fitness, Flock, Schedule};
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
        let damage = &flock.damage(tx).await?;
        let doomed = keep.unkept(&among(&flock.graded(damage), covers));
        Self::guarded(tx, flock, damage, schedule.as_ref(), me, doomed).await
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
        let damage = &flock.damage(tx).await?;
        let graded = &flock.graded(damage);
        let own = among(graded, Entry::is_schedules);
        let mut doomed = rule.keep.unkept(&own);
        doomed.extend(moves::in_the_way(tx, flock, graded).await?);
        for entry in flock.snapshots.iter().filter(|entry| spares(entry)) {
            doomed.remove(&entry.label.id);
        }
        let staying = own.iter().filter(|it| !doomed.contains(&it.0.label.id)).count() as u64;
        let held_back = staying.saturating_sub(rule.keep.count_among(own.iter().map(|it| it.0)));
        Ok(Self {
            held_back,
            ..Self::guarded(tx, flock, damage, Some(schedule), me, doomed).await?
        })
    }

    /// The schedule's snapshots that `keep` would not keep, and that the rules `in_force` do. A lock or a
    /// restore only puts their deletion off.
    pub async fn given_up(
        tx: &Txn,
        flock: &Flock,
        in_force: Option<Keep>,
        keep: Keep,
    ) -> Result<BTreeSet<String>> {
        if in_force.is_some_and(|it| keep.covers(it))
            || !flock.snapshots.iter().any(Entry::is_schedules)
        {
            return Ok(BTreeSet::new());
        }
        let own = &among(&flock.graded(&flock.damage(tx).await?), Entry::is_schedules);
        Ok(&keep.unkept(own) - &in_force.map(|it| it.unkept(own)).unwrap_or_default())
    }

    async fn guarded(
        tx: &Txn,
        flock: &Flock,
        damage: &Damage,
        schedule: Option<&Schedule>,
        me: &Name,
        mut doomed: BTreeSet<String>,
    ) -> Result<Self> {
        for id in schedule.iter().flat_map(|it| it.vital(flock, damage, me)) {
            doomed.remove(id);
        }
        flock.left_out().inspect(|entry| _ = doomed.remove(&entry.label.id));
        let surplus = doomed.len();
        lock::spare(tx, flock, &mut doomed).await?;
        Ok(Self { awaits_locks: doomed.len() < surplus, doomed, held_back: 0 })
    }
}

fn among<'a>(
    graded: &[(&'a Entry, Fitness)],
    covers: impl Fn(&Entry) -> bool,
) -> Vec<(&'a Entry, Fitness)> {
    let covered = graded.iter().filter(|(entry, _)| entry.arriving.is_none() && covers(entry));
    covered.copied().collect()
}
