//! After a [`Loss`]: naming the snapshots that lack chunks, and fetching those from paired sites.
//!
//! One link node does this. It needs nothing from its memory, so any other can take over.

mod covered;
mod locked;
mod recut;
mod rest;
pub mod stuck;
mod supply;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Instant;

use catalog::{Record, Restored, Txn};
use format::{Fingerprint, Name, Root};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use site::{Damage, Doubt, Generation, Loss, Reprieve};
use tokio::time::sleep;

use self::rest::{REST_MIN, Rest};
pub use self::supply::{Need, fetch, supply};
use crate::commands::verify::Broken;
use crate::flocks::heir;
use crate::records::{Flock, Key, Label};
use crate::{Description, Error, Flocks, Result};

/// Keeps the record of a flock with thousands of damaged snapshots small.
const RECORDED_ROOTS_MAX: usize = 1024;

pub async fn run(flocks: Flocks) {
    tokio::join!(
        settle_doubts(&flocks),
        mend(&flocks),
        keep_current(&flocks),
        locked::run(&flocks),
        crate::repair::holes::fill::run(&flocks)
    );
}

pub fn is_mine(flocks: &Flocks) -> bool {
    heir(&flocks.members(), "mend").is_some_and(|node| node.name == flocks.me)
}

/// Apart from [`mend`], whose rests would leave a new loss unrecorded for minutes.
async fn settle_doubts(flocks: &Flocks) {
    let mut doubts = flocks.site.doubts().await;
    while doubts.wait_for(|doubts| !doubts.is_empty()).await.is_ok() {
        let doubted = Vec::from_iter(doubts.borrow().values().map(|doubt| doubt.top));
        if is_mine(flocks)
            && let Err(error) = look_into(flocks, &doubted).await
        {
            tracing::warn!(%error, "could not look into a missing chunk; trying again");
        }
        sleep(REST_MIN).await;
    }
}

async fn mend(flocks: &Flocks) {
    let catalog = flocks.catalog();
    let (mut losses, mut damage, mut members) = tokio::join!(
        catalog.mirror::<Loss>(""),
        catalog.mirror::<Damage>(""),
        catalog.members_loaded()
    );
    let (mut seen, mut rest) = (Seen::default(), Rest::default());
    loop {
        let loss = losses.borrow_and_update().get(Loss::KEY).copied().unwrap_or_default();
        let is_due = loss.surveyed < loss.floor || !damage.borrow_and_update().is_empty();
        let began = Instant::now();
        if is_due
            && is_mine(flocks)
            && let Err(error) = pass(flocks, loss, &mut seen).await
        {
            tracing::warn!(%error, "could not look for damaged snapshots; trying again");
        }
        let rest_time = rest.after(began.elapsed());
        tokio::select! {
            Ok(()) = losses.changed() => rest = Rest::default(),
            Ok(()) = members.changed() => {}
            Ok(()) = damage.changed(), if !is_due => {}
            () = sleep(rest_time), if is_due => {}
            else => return,
        }
    }
}

/// Looks again at a flock once something damaged in it is deleted, saved or replaced. Apart from
/// [`mend`], whose rounds and rests can take minutes.
async fn keep_current(flocks: &Flocks) {
    let (mut damage, mut seen) = (flocks.catalog().mirror::<Damage>("").await, Seen::default());
    let mut rest = Rest::default();
    while damage.wait_for(|damage| !damage.is_empty()).await.is_ok() {
        let began = Instant::now();
        let damaged = match is_mine(flocks) {
            true => damaged_flocks(flocks).await.unwrap_or_default(),
            false => Vec::new(),
        };
        let rest_time = rest.after(began.elapsed());
        let outdated = damaged.into_iter().filter(|(_, flock, damage)| {
            is_partly_deleted(flock.as_ref(), damage) || has_unexamined(flock.as_ref(), damage)
        });
        let paths = Vec::from_iter(outdated.map(|(path, ..)| path));
        if !paths.is_empty()
            && let Err(error) = record_afresh(flocks, &paths, &mut seen).await
        {
            tracing::warn!(%error, "could not look at a damaged flock; trying again");
        }
        sleep(rest_time).await;
    }
}

/// Whether there are snapshots of damaged states that have yet to be looked at.
pub async fn is_behind(flocks: &Flocks) -> Result<bool> {
    let damaged = damaged_flocks(flocks).await?;
    Ok(damaged.iter().any(|(_, flock, damage)| has_unexamined(flock.as_ref(), damage)))
}

async fn damaged_flocks(flocks: &Flocks) -> Result<Vec<(String, Option<Flock>, Damage)>> {
    let read = |tx: Txn| async move {
        let all = tx.list::<Damage>("").await?;
        let found = try_join_all(Vec::from_iter(all.iter().map(|(path, _)| tx.get(path)))).await?;
        Ok(all
            .into_iter()
            .zip(found)
            .map(|((path, damage), flock)| (path, flock, damage))
            .collect())
    };
    flocks.transact(read).await
}

/// Whether the flock, or one of its damaged snapshots, has been deleted.
fn is_partly_deleted(flock: Option<&Flock>, damage: &Damage) -> bool {
    flock.is_none_or(|flock| damage.snapshots.iter().any(|name| flock.entry(name).is_err()))
}

fn has_unexamined(flock: Option<&Flock>, damage: &Damage) -> bool {
    let newest = flock.and_then(|flock| flock.committed().next_back());
    damage.present_state
        && newest.is_some_and(|entry| Some(&entry.label.name) != damage.newest_examined.as_ref())
}

/// A later snapshot may take the name of the last that was examined.
pub async fn note_removed(tx: &Txn, key: &Key, removed: &[crate::records::Entry]) -> Result<()> {
    let is_removed = |name: &mut Name| removed.iter().any(|entry| entry.label.name == *name);
    if let Some(mut damage) = tx.get::<Damage>(&key.path()).await?
        && damage.newest_examined.take_if(is_removed).is_some()
    {
        save(tx, &key.path(), &damage).await?;
    }
    Ok(())
}

/// What has been looked at since the latest loss. Forgetting it only costs another look.
#[derive(Default)]
struct Seen {
    loss_floor: u64,
    /// By path and lineage. Only a new loss can damage a flock that has been found whole.
    flocks: HashSet<(String, String)>,
    /// For each damaged flock, the disks from which its chunks could not all be cut again.
    donors: HashMap<String, HashSet<Root>>,
}

impl Seen {
    fn forget_unless_since(&mut self, loss: Loss) {
        if self.loss_floor != loss.floor {
            *self = Self { loss_floor: loss.floor, ..Self::default() };
        }
    }
}

/// Surveys every flock after a new loss, and then mends those that are damaged.
///
/// Only a record needs certainty, which a node that is down can deny. So a flock that cannot be
/// examined is mended all the same, and holds up no other.
async fn pass(flocks: &Flocks, loss: Loss, seen: &mut Seen) -> Result<()> {
    let catalog = flocks.catalog();
    seen.forget_unless_since(loss);
    let mut outcome = survey_loss(flocks, loss, seen).await;
    let mut due = BTreeMap::from_iter(catalog.list::<Damage>("").await?);
    if outcome.is_err() {
        for (path, flock) in catalog.list::<Flock>("").await? {
            if !seen.flocks.contains(&(path.clone(), flock.lineage)) {
                due.entry(path).or_default();
            }
        }
    }
    let (mut whole, mut rest) = (Vec::new(), Vec::new());
    for (path, damage) in due {
        match mend_flock(flocks, &path, &damage, seen).await {
            Err(error) => outcome = Err(error),
            Ok(_) if damage == Damage::default() => {}
            Ok(true) => whole.push(path),
            Ok(false) => rest.push(path),
        }
    }
    for paths in [whole, rest].iter().filter(|paths| !paths.is_empty()) {
        record_afresh(flocks, paths, seen).await?;
    }
    outcome
}

async fn survey_loss(flocks: &Flocks, loss: Loss, seen: &mut Seen) -> Result<()> {
    if loss.surveyed >= loss.floor {
        return Ok(());
    }
    survey_new(flocks, seen).await?;
    let done = |tx: Txn| async move {
        let now = Loss::read(&tx).await?;
        tx.put(Loss::KEY, &Loss { surveyed: now.surveyed.max(loss.floor), ..now });
        Ok(())
    };
    flocks.transact(done).await
}

/// Returns whether the flock is whole now.
async fn mend_flock(flocks: &Flocks, path: &str, damage: &Damage, seen: &mut Seen) -> Result<bool> {
    let roots = || roots_of(flocks, path);
    let need = Need { roots, source: None, tried: seen.donors.entry(path.into()).or_default() };
    let is_deleted = |flock: Option<&Flock>| is_partly_deleted(flock, damage);
    tokio::select! {
        biased;
        Ok(_) = flocks.catalog().wait(path, is_deleted) => {}
        supplied = Box::pin(supply(flocks, need)) => supplied.map(drop)?,
    }
    Box::pin(covered::shed(flocks, path, damage)).await?;
    Ok(flocks.presumed_broken(roots().await?).await?.is_empty())
}

async fn roots_of(flocks: &Flocks, path: &str) -> Result<Vec<Root>> {
    Ok(states(flocks, path).await?.into_iter().flat_map(|state| state.roots).collect())
}

/// Replaces these flocks' records of damage, or deletes them.
async fn record_afresh(flocks: &Flocks, paths: &[String], seen: &mut Seen) -> Result<()> {
    let mut left = Vec::new();
    for path in paths {
        let recorded = flocks.catalog().get::<Damage>(path).await?;
        left.push((examine(flocks, path, Profiles::DropUnlessReprieved).await?, path, recorded));
    }
    seen.forget_unless_since(flocks.catalog().get(Loss::KEY).await?.unwrap_or_default());
    // Before any record goes: what was deleted may have been cloned first.
    survey_new(flocks, seen).await?;
    for (damage, path, recorded) in &left {
        replace(flocks, path, recorded.as_ref(), damage).await?;
    }
    Ok(())
}

/// A record that is no longer as `recorded` comes from a later look than this one, and stays.
async fn replace(
    flocks: &Flocks,
    path: &str,
    recorded: Option<&Damage>,
    damage: &Damage,
) -> Result<()> {
    let replace = |tx: Txn| async move {
        match tx.get::<Damage>(path).await?.as_ref() == recorded {
            true => save(&tx, path, damage).await,
            false => Ok(()),
        }
    };
    flocks.transact(replace).await
}

/// Records the damage of each flock that has not been looked at. None is taken off the list here.
async fn survey_new(flocks: &Flocks, seen: &mut Seen) -> Result<()> {
    for (path, flock) in flocks.catalog().list::<Flock>("").await? {
        let id = (path, flock.lineage);
        if !seen.flocks.contains(&id) {
            let (path, damage) =
                (&id.0, &examine(flocks, &id.0, Profiles::DropUnlessReprieved).await?);
            if *damage != Damage::default() {
                flocks.transact(|tx| async move { save(&tx, path, damage).await }).await?;
            }
            seen.flocks.insert(id);
        }
    }
    Ok(())
}

/// No hold is opened. The snapshot's pin keeps all that a repair stores, and it commits nothing, so
/// it need not delay the freeing of anything, even of that snapshot.
async fn repair_floor(flocks: &Flocks) -> Result<u64> {
    flocks.transact(|tx| async move { Ok(Generation::read(&tx).await?.g - 1) }).await
}

/// Records a loss if a snapshot or present state that a reader doubts is damaged, and was not known to be.
/// Where that cannot be told the doubt stays, and the paired sites are asked for what seems lost.
async fn look_into(flocks: &Flocks, doubted: &[Fingerprint]) -> Result<()> {
    let mut outcome = Ok(());
    for (_, flock) in flocks.catalog().list::<Flock>("").await? {
        let states = states(flocks, &flock.key.path()).await?;
        let mut roots: Vec<_> = states.iter().flat_map(|state| state.roots.clone()).collect();
        roots.retain(|root| root.top.is_some_and(|top| doubted.contains(&top.page)));
        let survey = match flocks.survey_maps(&roots).await {
            Ok(found) => found,
            Err(error) => {
                let (path, doubted) = (&flock.key.path(), &roots);
                let roots = || async move {
                    let kept = roots_of(flocks, path).await?.into_iter();
                    Ok(kept.filter(|root| doubted.contains(root)).collect())
                };
                let need = Need { roots, source: None, tried: &mut HashSet::new() };
                outcome = Box::pin(supply(flocks, need)).await.and(Err(error));
                continue;
            }
        };
        let broken = survey.among(roots);
        let lost = Vec::from_iter(broken.iter().copied().filter(|root| survey.has_lost(root)));
        let lost = lacking(&states, &lost);
        for name in lacking(&states, &broken) {
            let (key, finding) = (&flock.key, Finding::of(true, lost.contains(&name)));
            flocks.transact(|tx| async move { note_lack(&tx, key, name, finding).await }).await?;
        }
    }
    outcome?;
    for top in doubted {
        flocks.site.settle_doubt(*top).await?;
    }
    Ok(())
}

/// A snapshot, or with no name the present state.
struct State {
    name: Option<Name>,
    /// The snapshot's or the disks'. They stay when a fold or a filling changes the roots.
    ids: Vec<String>,
    roots: Vec<Root>,
    /// The roots that are only boot profiles.
    profiles: Vec<Root>,
}

impl State {
    fn new(name: Option<Name>, ids: Vec<String>, mut description: Description) -> Self {
        let roots = description.roots();
        description.vms.iter_mut().flat_map(|vm| &mut vm.disks).for_each(|it| it.profile = None);
        let data = HashSet::<_>::from_iter(description.roots());
        let profiles = roots.iter().copied().filter(|root| !data.contains(root)).collect();
        Self { name, ids, roots, profiles }
    }

    fn has_data_among(&self, roots: &[Root]) -> bool {
        self.roots.iter().any(|root| roots.contains(root) && !self.profiles.contains(root))
    }
}

/// Those of a flock's states that should be whole.
async fn states(flocks: &Flocks, path: &str) -> Result<Vec<State>> {
    let read = |tx: Txn| async move {
        let Some(flock) = tx.get::<Flock>(path).await? else { return Ok(Vec::new()) };
        let mut states = Vec::new();
        for entry in flock.committed() {
            let Label { name, id, .. } = entry.label.clone();
            states.push(State::new(Some(name), vec![id], flock.contents(&tx, entry).await?));
        }
        if let Some(disks) = flock.disks.as_ref().filter(|disks| disks.arriving.is_none()) {
            states.push(State::new(None, flock.disk_ids(), disks.describe(&tx).await?));
        }
        Ok(states)
    };
    flocks.transact(read).await
}

/// Keyed by a transfer, if a survey has left out states that waited for it. The transfer checks only
/// what it brings, and not what guests have written over that.
#[derive(Serialize, Deserialize)]
pub struct PassedOver {}

impl Record for PassedOver {
    const TABLE: &str = "job_passed_over";
}

impl PassedOver {
    async fn note(tx: &Txn, path: &str) -> Result<()> {
        let Some(flock) = tx.get::<Flock>(path).await? else { return Ok(()) };
        let waiting = flock.snapshots.iter().filter_map(|entry| entry.arriving.as_ref());
        for transfer in waiting.chain(flock.arriving()) {
            if tx.get::<Self>(&transfer.id).await?.is_none() {
                tx.put(&transfer.id, &Self {});
            }
        }
        Ok(())
    }

    /// Has a state looked at that has now arrived.
    pub fn make_up_for(&self, tx: &Txn, state: &Description) {
        for top in state.roots().into_iter().filter_map(|root| Some(root.top?.page)) {
            tx.put(&top.to_string(), &Doubt { top });
        }
    }
}

fn lacking<'a>(states: &'a [State], broken: &[Root]) -> Vec<Option<&'a Name>> {
    let lacks = |state: &&State| state.roots.iter().any(|root| broken.contains(root));
    states.iter().filter(lacks).map(|state| state.name.as_ref()).collect()
}

impl Flocks {
    /// Drops the lost boot profiles that a restore has spared until `gc`, since a cycle stops at them.
    #[rpc::boxed]
    pub async fn drop_spared_profiles(&self) -> Result<()> {
        if self.catalog().get::<Reprieve>(Reprieve::KEY).await?.is_none() {
            return Ok(());
        }
        self.transact(|tx| async move { Ok(site::LostWitnesses::dismiss(&tx).await?) }).await?;
        for (path, recorded) in &self.catalog().list::<Damage>("").await? {
            let damage = examine(self, path, Profiles::Drop).await?;
            replace(self, path, Some(recorded), &damage).await?;
        }
        Ok(())
    }
}

/// What becomes of boot profiles that lack chunks.
#[derive(Clone, Copy, PartialEq)]
enum Profiles {
    Drop,
    /// After a restore, their chunks may be on nodes that have yet to join again.
    DropUnlessReprieved,
}

/// What is damaged in the flock at `path`. A profile that is spared is among the roots at fault, but
/// damages no snapshot or state.
async fn examine(flocks: &Flocks, path: &str, profiles: Profiles) -> Result<Damage> {
    flocks.transact(|tx| async move { PassedOver::note(&tx, path).await }).await?;
    let (floor, before) = (repair_floor(flocks).await?, states(flocks, path).await?);
    let roots = Vec::from_iter(before.iter().flat_map(|state| state.roots.clone()));
    let survey = &flocks.survey_maps(&roots).await?;
    let mut broken = survey.among(roots);
    let mut lost = Vec::from_iter(broken.iter().copied().filter(|root| survey.has_lost(root)));
    let present = before.iter().find(|state| state.name.is_none());
    if let Some(State { roots: whole, .. }) =
        present.filter(|it| it.roots.iter().all(|root| !broken.contains(root)))
    {
        flocks.transact(|tx| async move { note_whole_disks(&tx, path, whole).await }).await?;
    }
    // A node that has been given up since had already denied their chunks.
    let known = flocks.catalog().get::<Damage>(path).await?.unwrap_or_default();
    lost.extend(known.roots.iter().take(known.roots_proven).filter(|root| broken.contains(root)));
    let mut damage = Damage::default();
    let mut needed = HashSet::new();
    for seen in before.iter().filter(|it| it.roots.iter().any(|root| broken.contains(root))) {
        let name = seen.name.as_ref();
        let drop = |tx| async move { drop_profiles(&tx, path, name, survey, profiles).await };
        let Some(left) = flocks.transact(drop).await? else { continue };
        // A root that has been folded over counts, since its successor may lack the same chunk. But
        // it is no longer pinned, so after another cycle it may only have been collected.
        let data = seen.roots.iter().filter(|root| !seen.profiles.contains(root));
        let has_moved_on = data.clone().any(|it| broken.contains(it) && !left.roots.contains(it));
        if has_moved_on && (left.ids != seen.ids || repair_floor(flocks).await? != floor) {
            return Err(Error::Unavailable(format!(
                "{path} changed while it was checked; try again"
            )));
        }
        needed.extend(data.chain(&left.roots).copied());
        let finding = Finding::of(seen.has_data_among(&broken), seen.has_data_among(&lost));
        mark(&mut damage, name, finding);
    }
    broken.retain(|root| needed.contains(root));
    broken.sort_by_cached_key(|root| !lost.contains(root));
    damage.roots = broken.iter().copied().take(RECORDED_ROOTS_MAX).collect();
    damage.roots_proven = damage.roots.iter().filter(|root| lost.contains(root)).count();
    if damage.roots_proven < damage.roots.len() {
        damage.may_be_on.clone_from(&survey.may_be_on);
    }
    if damage.present_state {
        damage.newest_examined = before.into_iter().rev().find_map(|state| state.name);
    }
    Ok(damage)
}

/// Does nothing if the disks have changed since the look, as by a `restore` of a collected snapshot.
async fn note_whole_disks(tx: &Txn, path: &str, whole: &[Root]) -> Result<()> {
    if tx.get::<Restored>(Restored::KEY).await?.is_some()
        && let Some(disks) = tx.get::<Flock>(path).await?.and_then(|flock| flock.disks)
        && disks.describe(tx).await?.roots() == whole
    {
        let ids = Vec::from_iter(disks.vms.iter().flat_map(|vm| disks.ids(vm)));
        try_join_all(Vec::from_iter(ids.iter().map(|id| disk::DiskState::note_whole(tx, id))))
            .await?;
    }
    Ok(())
}

/// Takes boot profiles that are proven lost out of a snapshot, or else the present state. They are only
/// hints, and no import could bring one back. Returns what is left.
async fn drop_profiles(
    tx: &Txn,
    path: &str,
    name: Option<&Name>,
    survey: &Broken,
    profiles: Profiles,
) -> Result<Option<State>> {
    let Some(mut flock) = tx.get::<Flock>(path).await? else { return Ok(None) };
    let entry = flock.committed().find(|entry| Some(&entry.label.name) == name).cloned();
    let (ids, known) = match (&entry, &flock.disks) {
        (Some(entry), _) => (vec![entry.label.id.clone()], flock.contents(tx, entry).await?),
        (None, Some(disks)) if name.is_none() => (flock.disk_ids(), disks.describe(tx).await?),
        _ => return Ok(None),
    };
    if profiles == Profiles::DropUnlessReprieved && Reprieve::holds(tx).await? {
        return Ok(Some(State::new(name.cloned(), ids, known)));
    }
    let mut kept = known.clone();
    for vm in &mut kept.vms {
        for (disk, image) in vm.spec.disks.iter().zip(&mut vm.disks) {
            if image.profile.take_if(|profile| survey.has_lost(profile)).is_some()
                && let Some(disks) = flock.disks.as_ref().filter(|_| name.is_none())
            {
                disk::DiskState::forget_profile(tx, &disks.id_of(&vm.spec.name, &disk.name))
                    .await?;
            }
        }
    }
    if let Some(entry) = entry.filter(|_| kept != known) {
        flock.put_snapshot(tx, &entry.label, &kept, None);
    }
    Ok(Some(State::new(name.cloned(), ids, kept)))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Finding {
    Whole,
    /// See [`Damage::out_of_reach`].
    OutOfReach,
    Lost,
}

impl Finding {
    fn of(is_broken: bool, is_certain: bool) -> Self {
        match (is_broken, is_certain) {
            (false, _) => Self::Whole,
            (true, false) => Self::OutOfReach,
            (true, true) => Self::Lost,
        }
    }
}

/// Takes in that a snapshot, or else the present state, has just been found whole or damaged.
pub async fn note(
    tx: &Txn,
    key: &Key,
    snapshot: Option<&Name>,
    contents: &Description,
    is_whole: bool,
) -> Result<()> {
    if !is_whole {
        return note_lack(tx, key, snapshot, Finding::Lost).await;
    }
    let mut damage = tx.get::<Damage>(&key.path()).await?.unwrap_or_default();
    if damage.lists(snapshot) {
        mark(&mut damage, snapshot, Finding::Whole);
        // Any root may have been mended with it. But a proof cannot be repeated once a node is given up.
        let (whole, lists_more) = (contents.roots(), !damage.is_of_profiles_only());
        damage.roots.truncate(damage.roots_proven);
        damage.roots.retain(|root| lists_more && !whole.contains(root));
        damage.roots_proven = damage.roots.len();
    }
    save(tx, &key.path(), &damage).await
}

pub async fn note_lack(
    tx: &Txn,
    key: &Key,
    snapshot: Option<&Name>,
    finding: Finding,
) -> Result<()> {
    let known = tx.get::<Damage>(&key.path()).await?.unwrap_or_default();
    let mut damage = known.clone();
    mark(&mut damage, snapshot, finding);
    if damage != known {
        Loss::record(tx).await?;
    }
    save(tx, &key.path(), &damage).await
}

/// Makes a new clone as damaged as what it was made from.
pub async fn inherit(tx: &Txn, from: &Key, snapshot: Option<&Name>, clone: &Key) -> Result<()> {
    let known = tx.get::<Damage>(&from.path()).await?.unwrap_or_default();
    if known.lists(snapshot) {
        let out_of_reach = known.is_out_of_reach(snapshot).then_some(None).into_iter().collect();
        let damage = Damage { snapshots: Vec::new(), present_state: true, out_of_reach, ..known };
        tx.put(&clone.path(), &damage);
    }
    Ok(())
}

/// Refuses to send a snapshot, or else the present state, that is known to lack chunks. The job would
/// never end, and a moved flock would depend on its source for ever.
pub async fn require_undamaged(tx: &Txn, key: &Key, snapshot: Option<&Name>) -> Result<()> {
    let damage = tx.get::<Damage>(&key.path()).await?.unwrap_or_default();
    let mut is_derived = false;
    if !damage.roots.is_empty() {
        let (mut description, _) = Flock::load(tx, key).await?.state(tx, snapshot).await?;
        // A transfer leaves out a boot profile that it cannot read.
        description.vms.iter_mut().flat_map(|vm| &mut vm.disks).for_each(|it| it.profile = None);
        is_derived = description.roots().iter().any(|root| damage.roots.contains(root));
    }
    let what = match snapshot {
        None if is_derived || damage.present_state => key.to_string(),
        Some(name) if is_derived || damage.snapshots.contains(name) => format!("{key}@{name}"),
        _ => return Ok(()),
    };
    let is_unexamined = !damage.lists(snapshot) && !damage.out_of_reach.is_empty();
    if is_unexamined || damage.is_out_of_reach(snapshot) {
        return Err(Error::Conflict(format!(
            "{what} lacks chunks that may be on a storage node that was given up or gives read errors; \
             mend it as `status` says, or send another snapshot"
        )));
    }
    Err(Error::Conflict(format!(
        "{what} is damaged, because every copy of some chunks is lost; mend it as `status` says, \
         or send another snapshot"
    )))
}

fn mark(damage: &mut Damage, snapshot: Option<&Name>, finding: Finding) {
    match finding {
        // It may be known to have lost a chunk of another disk.
        Finding::OutOfReach if damage.lists(snapshot) => {}
        Finding::OutOfReach => _ = damage.out_of_reach.insert(snapshot.cloned()),
        Finding::Whole | Finding::Lost => _ = damage.out_of_reach.remove(&snapshot.cloned()),
    }
    let is_whole = finding == Finding::Whole;
    match snapshot {
        None => {
            damage.present_state = !is_whole;
            damage.newest_examined.take_if(|_| is_whole);
        }
        Some(name) if is_whole => damage.snapshots.retain(|other| other != name),
        Some(name) if !damage.snapshots.contains(name) => damage.snapshots.push(name.clone()),
        Some(_) => {}
    }
}

async fn save(tx: &Txn, path: &str, damage: &Damage) -> Result<()> {
    match tx.get::<Damage>(path).await?.unwrap_or_default() {
        known if known == *damage => {}
        _ if *damage == Damage::default() => tx.delete::<Damage>(path),
        _ => tx.put(path, damage),
    }
    Ok(())
}
