//! Weighing a plan's flocks a lot at a time, while those of earlier lots are on their way.
//!
//! Each way of telling that flocks fit is tried only if the cheaper one before it has failed: their disks'
//! full sizes, what their records say that they hold, and an estimate of what the destination lacks.
//! See journal/weighing-in-lots.md.

use std::collections::{BTreeMap, BTreeSet};

use format::Name;
use futures::future::{join_all, try_join_all};

use super::foresight::{self, Costs, Rehearsed};
use super::intake::{Glance, Scarce};
use super::order::HeldBack;
use super::record::{Item, PlanTask, Purpose};
use crate::protect::admission::{Hindrance, Verdict};
use crate::protect::{candidates, readiness};
use crate::records::Flock;
use crate::transfer::room;
use crate::{Flocks, Result};

/// The flocks that have been weighed, and that their destinations may not have counted yet. By rank.
#[derive(Default)]
pub struct Scales(BTreeMap<(crate::Priority, usize, String), Load>);

struct Load {
    item: Item,
    tried: Rehearsed,
    /// It stores at most so much at its destination.
    bytes: u64,
}

/// What can be told of all a plan's flocks at once. Where neither a quota nor room can run short, that costs
/// one round trip and holds none back.
pub async fn at_first(flocks: &Flocks, task: &PlanTask, items: &[Item]) -> Result<HeldBack> {
    let open = Vec::from_iter(items.iter().filter(|item| item.end.is_none()));
    if open.len() < 2 || open.iter().all(|item| item.attempts > 0) {
        return Ok(HeldBack::default());
    }
    let paths = &Vec::from_iter(open.iter().map(|item| item.flock.path()));
    let mut bytes = 0;
    if task.purpose != Purpose::Failover {
        let all = flocks.transact(|tx| async move { Ok(tx.get_many::<Flock>(paths).await?) });
        let sizes = all.await?.into_iter().flatten().map(|flock| flock.usage().disk_bytes);
        bytes = sizes.fold(0, u64::saturating_add);
    }
    if scarce(flocks, &open, bytes).await?.is_none() {
        return Ok(HeldBack::default());
    }
    if task.purpose != Purpose::Failover {
        let unbegun = open.iter().filter(|item| item.attempts == 0);
        let unweighed = unbegun.map(|item| item.flock.path()).collect();
        return Ok(HeldBack { unweighed, ..HeldBack::default() });
    }
    let mut listed = candidates::of(flocks, &task.from, &task.scope).await?.all;
    let paths = BTreeSet::from_iter(paths);
    listed.retain(|it| paths.contains(&it.key.path()));
    Ok(held_back(Verdict {
        refused: readiness::check(flocks, &listed).await?,
        ..Verdict::default()
    }))
}

/// For flocks that could not be weighed. Those that all go to one site would race for its quota when that answers, so
/// the less urgent wait for the `first` priority. `is_silent` if that site is known not to answer.
pub async fn unweighable(
    flocks: &Flocks,
    items: &[Item],
    first: Option<crate::Priority>,
    is_silent: bool,
) -> HeldBack {
    let open = Vec::from_iter(items.iter().filter(|item| item.end.is_none()));
    let later = open.iter().filter(|item| Some(item.priority) > first && item.attempts == 0);
    let deferred = BTreeSet::from_iter(later.map(|item| item.flock.path()));
    let sites = BTreeSet::from_iter(open.iter().filter_map(|item| item.action.destination()));
    let may_race = sites.len() == 1
        && !deferred.is_empty()
        && (is_silent || scarce(flocks, &open, 0).await.is_err());
    if may_race { HeldBack { deferred, ..HeldBack::default() } } else { HeldBack::default() }
}

fn held_back(Verdict { mut refused, deferred }: Verdict) -> HeldBack {
    refused.retain(|it| matches!(it.kind, Hindrance::Quota | Hindrance::Room));
    let crowded_out = refused.into_iter().map(|it| it.flock).collect();
    HeldBack { deferred, crowded_out, ..HeldBack::default() }
}

/// What could run short, here or at a destination, if these flocks brought so many bytes.
async fn scarce(flocks: &Flocks, items: &[&Item], bytes: u64) -> Result<Option<Scarce>> {
    let projects = items.iter().map(|item| item.flock.project.clone()).collect();
    let mut glance = Glance { projects, bytes: 0 };
    let mut scarce = glance.here(flocks).await?;
    glance.bytes = bytes;
    for to in BTreeSet::from_iter(items.iter().filter_map(|item| item.action.destination())) {
        scarce = scarce.max(glance.at(flocks, &Name::new(to)?).await?);
    }
    Ok(scarce)
}

impl Scales {
    /// Takes off those whose paths do not `count` any more.
    pub fn keep(&mut self, counts: impl Fn(&String) -> bool) {
        self.0.retain(|(.., path), _| counts(path));
    }

    /// Adds a lot, and says which flocks on the scales could take a quota or room from one before them.
    pub async fn add(
        &mut self,
        flocks: &Flocks,
        task: &PlanTask,
        lot: &[Item],
    ) -> Result<HeldBack> {
        let tried = foresight::rehearse(flocks, task, lot, Costs::Unasked).await;
        let sound = lot.iter().zip(tried).filter_map(|(item, tried)| Some((item, tried.ok()??)));
        let (items, tried): (Vec<_>, Vec<_>) = sound.unzip();
        let sizes = recorded_bytes(flocks, &tried).await?;
        for ((item, tried), bytes) in items.into_iter().cloned().zip(tried).zip(sizes) {
            let (priority, place) = item.rank();
            self.0.insert((priority, place, item.flock.path()), Load { item, tried, bytes });
        }
        let items = Vec::from_iter(self.0.values().map(|load| &load.item));
        let bytes = self.0.values().map(|load| load.bytes).fold(0, u64::saturating_add);
        let Some(scarce) = scarce(flocks, &items, bytes).await? else {
            return Ok(HeldBack::default());
        };
        if scarce == Scarce::Room {
            self.estimate(flocks, task, lot).await;
        }
        for Load { tried, bytes, .. } in self.0.values_mut() {
            tried.applicant.stored_bytes = if scarce == Scarce::Room { *bytes } else { 0 };
        }
        let all = Vec::from_iter(self.0.values().map(|load| &load.tried));
        foresight::admit(flocks, &all).await.map(held_back)
    }

    /// One that has begun cannot be estimated, and keeps its recorded size. One of the `lot` that cannot will
    /// fail by itself.
    async fn estimate(&mut self, flocks: &Flocks, task: &PlanTask, lot: &[Item]) {
        let vague = self.0.iter().filter(|(_, load)| load.tried.cost.is_none());
        let (ranks, items): (Vec<_>, Vec<_>) =
            vague.map(|(rank, load)| (rank.clone(), load.item.clone())).unzip();
        let tried = foresight::rehearse(flocks, task, &items, Costs::Shown).await;
        for ((rank, item), tried) in ranks.into_iter().zip(items).zip(tried) {
            if let Ok(Some(tried)) = tried {
                self.0.insert(rank, Load { item, bytes: tried.applicant.stored_bytes, tried });
            } else if lot.iter().any(|it| it.flock == item.flock) {
                self.0.remove(&rank);
            }
        }
    }
}

/// For each, a bound that needs no fold and no round trip: what its maps hold, and what its hosts have yet to fold.
async fn recorded_bytes(flocks: &Flocks, all: &[Rehearsed]) -> Result<Vec<u64>> {
    let paths = &Vec::from_iter(all.iter().map(|it| it.flock.key.path()));
    let read = |tx| async move {
        let each = Vec::from_iter(paths.iter().map(|path| host::assignments(&tx, path)));
        Ok(try_join_all(each).await?.concat())
    };
    let vms = flocks.transact(read).await?;
    let mut unfolded = BTreeMap::<_, u64>::new();
    for (vm, bytes) in vms.iter().zip(flocks.hosts.unfolded_bytes(&vms).await) {
        let full = || vm.spec.disks.iter().map(|disk| disk.size).fold(0, u64::saturating_add);
        let sum = unfolded.entry(&vm.flock).or_default();
        *sum = sum.saturating_add(bytes.unwrap_or_else(full));
    }
    let bytes = async |(it, path): (&Rehearsed, &String)| {
        let held = room::held_bytes(flocks, &it.applicant.cargo.description).await;
        held.saturating_add(unfolded.get(path).copied().unwrap_or(0))
    };
    Ok(join_all(Vec::from_iter(all.iter().zip(paths).map(bytes))).await)
}
