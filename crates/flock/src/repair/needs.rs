//! What this site keeps for another, beyond the end of the job that sent it.
//!
//! A need has a pin of its own, so nothing that becomes of a flock or a snapshot here touches it. It
//! ends when its site no longer [wants](super::wants) it. If the operator gives that site up, it lasts
//! as long as the snapshot that was sent, and holds as before if the two are paired again by then.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use catalog::{Record, Txn};
use format::{Fingerprint, Name, Root};
use futures::future::join_all;
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use site::Pin;
use tokio::time::sleep;

use super::wants::{self, Debt, Lack, Want};
use crate::handover::Departure;
use crate::records::{Cargo, Entry, Flock, Job, Key, Outcome, Outgoing, Task};
use crate::repair::holes::SALVAGED;
use crate::repair::{mend, reprieve};
use crate::runner::Runner;
use crate::{Error, Flocks, GoneSite, Result};

/// Sites that answer for each other's holes in a ring would keep one another's needs for ever. Their
/// counts of hops rise instead, until they pass this.
const HOPS_MAX: u8 = 32;
const REST_MIN: Duration = Duration::from_secs(1);
/// The rest between rounds of questions is this many times as long as the quickest answer took.
const REST_FACTOR: u32 = 4;
const TIMEOUT: Duration = Duration::from_secs(5);

/// Keyed by its site, and then by its job or by the origin of its holes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Need {
    pub site: Name,
    /// The last job that sent it, with that job's flock and the id of its snapshot.
    job: String,
    pub flock: Key,
    snapshot: Option<String>,
    /// Those that earlier jobs sent with the same holes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier_snapshots: Vec<(Key, String)>,
    kept: Kept,
    /// The most that any root had in holes when it was sent.
    #[serde(default)]
    missing_bytes: u64,
    /// As the site last said.
    pub lack: Lack,
    /// See [`Want::is_exhausted`].
    #[serde(default)]
    is_exhausted: bool,
    /// The sites from which the last pass over the stand-in gained nothing.
    #[serde(default)]
    pub asked_in_vain: Vec<Name>,
    /// The site wants none of it, but [may have forgotten](crate::repair::sparing::may_recall) that it does.
    /// Or holes here may yet fill from it.
    #[serde(default)]
    is_dormant: bool,
}

impl Record for Need {
    const TABLE: &str = "need";
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kept {
    /// The very maps of a job that did not see them arrive.
    Sent(Vec<Root>),
    /// What belongs in holes that were sent as holes. This site may be the only one that can get that,
    /// and it fills its own into maps of other shapes. So it gathers a
    /// [stand-in](tree::holes::StandIns) for their origin.
    Holes { origin: Root, stand_in: Option<Box<Root>> },
}

impl Need {
    fn new(job: &Job<Outgoing>, cargo: &Cargo, kept: Kept) -> Self {
        let holed = cargo.description.with_holes();
        Self {
            site: job.task.to.clone(),
            job: job.id.clone(),
            flock: job.flock.clone(),
            snapshot: cargo.snapshot.as_ref().map(|label| label.id.clone()),
            earlier_snapshots: Vec::new(),
            kept,
            missing_bytes: holed.iter().map(|(_, root)| root.missing_bytes()).max().unwrap_or(0),
            lack: Lack::default(),
            is_exhausted: false,
            asked_in_vain: Vec::new(),
            is_dormant: false,
        }
    }

    /// For holes at `site` that no job of record has sent.
    fn untraced(site: &Name, flock: Key, origin: Root, lack: Lack) -> Self {
        Self {
            site: site.clone(),
            job: String::new(),
            flock,
            snapshot: None,
            earlier_snapshots: Vec::new(),
            kept: Kept::Holes { origin, stand_in: None },
            missing_bytes: lack.bytes,
            lack: Lack { hops: lack.hops.saturating_add(1), ..lack },
            is_exhausted: false,
            asked_in_vain: Vec::new(),
            is_dormant: false,
        }
    }

    /// The origin and any stand-in so far, while that has yet to be whole.
    pub fn unfilled(&self) -> Option<(Root, Option<Root>)> {
        self.holes().filter(|(_, stand_in)| stand_in.is_none_or(|root| root.holes.is_some()))
    }

    fn holes(&self) -> Option<(Root, Option<Root>)> {
        match &self.kept {
            Kept::Holes { origin, stand_in } => Some((*origin, stand_in.as_deref().copied())),
            Kept::Sent(_) => None,
        }
    }

    /// After the top page of its origin.
    fn stand_in(&self) -> Option<(Fingerprint, Root)> {
        self.holes().and_then(|(origin, stand_in)| Some((origin.top?.page, stand_in?)))
    }

    fn serves(&self, want: &Want) -> bool {
        match self.holes() {
            Some((origin, _)) => want.maps.contains(&origin),
            None => want.job.as_ref() == Some(&self.job),
        }
    }

    /// Whether its site has anything to gain from it as it is.
    fn is_of_use(&self) -> bool {
        let is_fuller = |root: Root| root.holes.is_none() || root.missing_bytes() < self.lack.bytes;
        match self.holes() {
            Some((_, stand_in)) => stand_in.is_some_and(is_fuller),
            None => !self.is_exhausted || self.lack.bytes > self.missing_bytes,
        }
    }

    fn roots(&self) -> Vec<Root> {
        match &self.kept {
            Kept::Sent(roots) => roots.clone(),
            Kept::Holes { origin, stand_in } => {
                [*origin].into_iter().chain(stand_in.iter().flat_map(|it| it.maps())).collect()
            }
        }
    }

    /// The snapshots that were sent and are still here.
    async fn snapshots_left(&self, tx: &Txn) -> Result<Vec<(Key, String)>> {
        let last = self.snapshot.clone().map(|id| (self.flock.clone(), id));
        let mut sent = self.earlier_snapshots.clone();
        sent.extend(last.filter(|last| !self.earlier_snapshots.contains(last)));
        let mut left = Vec::new();
        for of_one in sent.chunk_by(|a, b| a.0 == b.0) {
            if let Some(flock) = Flock::find(tx, &of_one[0].0).await? {
                left.extend(
                    of_one.iter().filter(|(_, id)| flock.entry_by_id(id).is_some()).cloned(),
                );
            }
        }
        Ok(left)
    }

    fn save(&self, tx: &Txn, key: &str) {
        tx.put(key, self);
        tx.put(&pin_key(key), &Pin { roots: self.roots(), covered_by: None });
    }
}

fn pin_key(key: &str) -> String {
    format!("needed/{key}")
}

/// What decides whether a need ends.
#[derive(Clone, Copy)]
pub struct Facts {
    /// By an answer to a question that was put after the need was read. `None` without one.
    pub is_wanted: Option<bool>,
    pub is_given_up: bool,
    /// The snapshot that was sent is still here, or holes that may have come of it are.
    pub has_use_here: bool,
}

impl Facts {
    pub fn end_need(self) -> bool {
        self.is_wanted == Some(false) || (self.is_given_up && !self.has_use_here)
    }
}

/// Takes over what the job has pinned.
pub async fn keep_sent(tx: &Txn, job: &Job<Outgoing>) -> Result<()> {
    if let Some(Pin { roots, .. }) = tx.get(&job.pin_key()).await?
        && let Some(cargo) = tx.get(&job.id).await?
    {
        Need::new(job, &cargo, Kept::Sent(roots)).save(tx, &format!("{}/{}", job.task.to, job.id));
    }
    Ok(())
}

/// Opens a need for each origin of the holes that the job is about to send.
pub async fn answer_for_holes(tx: &Txn, job: &Job<Outgoing>, cargo: &Cargo) -> Result<()> {
    for (_, root) in cargo.description.with_holes() {
        let Some((origin, holes)) = root.origin().zip(root.holes) else { continue };
        let key = format!("{}/{}", job.task.to, holes.origin.page);
        let mut need = Need::new(job, cargo, Kept::Holes { origin, stand_in: None });
        need.lack = Lack { hops: 1, bytes: root.missing_bytes() };
        if let Some(known) = tx.get::<Need>(&key).await? {
            need.earlier_snapshots = known.snapshots_left(tx).await?;
            (need.kept, need.asked_in_vain) = (known.kept, known.asked_in_vain);
        }
        need.save(tx, &key);
    }
    Ok(())
}

/// Opens the needs that 0.8.0 did not, for the holes of a snapshot that it sent on. Its salvages left no debts.
pub async fn answer_for_older_holes(tx: &Txn, flock: &Flock, entry: &Entry) -> Result<()> {
    let maker = entry.label.term.as_ref().map(|term| &term.home);
    for (_, root) in flock.contents(tx, entry).await?.with_holes() {
        let Some((origin, holes)) = root.origin().zip(root.holes) else { continue };
        if !tx.list::<Debt>(&format!("{}/", holes.origin.page)).await?.is_empty() {
            continue;
        }
        for site in entry.shared.iter().filter(|site| Some(*site) != maker) {
            let key = format!("{site}/{}", holes.origin.page);
            if tx.get::<Need>(&key).await?.is_none() && tx.get::<PairedSite>(site).await?.is_some()
            {
                let lack = Lack { hops: 0, bytes: root.missing_bytes() };
                let need = Need::untraced(site, flock.key.clone(), origin, lack);
                Need { snapshot: Some(entry.label.id.clone()), ..need }.save(tx, &key);
            }
        }
    }
    Ok(())
}

/// Opens the need for holes at `site` again, with the stand-in that it has heard of, if this site has
/// their origin and so may have sent them. Returns its key. Nothing may be swept meanwhile.
pub async fn recall(flocks: &Flocks, site: &Name, want: &Want) -> Result<Option<String>> {
    let [origin @ Root { top: Some(top), .. }] = *want.maps else { return Ok(None) };
    let flock = want.key()?;
    let maps = Vec::from_iter(want.stand_in.into_iter().chain([origin]));
    // Once every node has joined again, one that is down is not waited for.
    if !reprieve::holds_at(flocks, &flocks.name).await?
        && !Box::pin(flocks.presumed_broken(vec![origin])).await?.is_empty()
    {
        return Ok(None);
    }
    let survey = Box::pin(flocks.survey_maps(&maps)).await?;
    if survey.has_lost(&origin) {
        return Ok(None);
    }
    if survey.among(maps).iter().any(|map| !survey.has_lost(map)) {
        let text = format!("what site {site} lacks of {flock} may be on a node that is away");
        return Err(Error::Unavailable(text));
    }
    wants::take_on_debts_of(flocks, site, top.page).await?;
    let heard_of = want.stand_in.filter(|root| !survey.has_lost(root));
    let (key, new) =
        (format!("{site}/{}", top.page), &Need::untraced(site, flock, origin, want.lack));
    if let Some(known) = flocks.catalog().get(&key).await? {
        drop_lost_stand_in(flocks, &key, &known).await?;
    }
    let open = |tx: Txn| {
        let key = &key;
        async move {
            let need = tx.get::<Need>(key).await?.unwrap_or_else(|| new.clone());
            let own = need.holes().and_then(|(_, stand_in)| stand_in);
            let fullest = own.into_iter().chain(heard_of).min_by_key(|root| root.missing_bytes());
            let kept = Kept::Holes { origin, stand_in: fullest.map(Box::new) };
            Need { kept, ..need }.save(&tx, key);
            Ok(())
        }
    };
    flocks.transact(open).await?;
    Ok(Some(key))
}

/// Puts `new` in the place of `old`. Returns what is there now.
pub async fn replace_stand_in(
    tx: &Txn,
    key: &str,
    old: Option<Root>,
    new: Root,
) -> Result<Option<Root>> {
    let Some(need) = tx.get::<Need>(key).await? else { return Ok(None) };
    let Some((origin, now)) = need.holes() else { return Ok(None) };
    if now != old {
        return Ok(now);
    }
    let kept = Kept::Holes { origin, stand_in: Some(new.into()) };
    Need { kept, asked_in_vain: Vec::new(), ..need }.save(tx, key);
    Ok(Some(new))
}

pub async fn note_asked_in_vain(tx: &Txn, key: &str, sites: &[Name]) -> Result<()> {
    if let Some(need) = tx.get::<Need>(key).await?.filter(|need| need.asked_in_vain != sites) {
        tx.put(key, &Need { asked_in_vain: sites.to_vec(), ..need });
    }
    Ok(())
}

/// Whether a need pins all that `site` wants of a job.
pub async fn keeps(tx: &Txn, site: &Name, want: &Want) -> Result<bool> {
    let Some(job) = &want.job else { return Ok(false) };
    let need = tx.get::<Need>(&format!("{site}/{job}")).await?;
    let kept = wants::tops(need.iter().flat_map(Need::roots));
    Ok(need.is_some() && wants::tops(want.maps.clone()).iter().all(|top| kept.contains(top)))
}

pub async fn is_given_up(flocks: &Flocks, site: &Name) -> Result<bool> {
    Ok(flocks.catalog().get::<GoneSite>(site).await?.is_some())
}

/// Ends the needs that are over, on one link node at a time.
pub async fn run(flocks: &Flocks) {
    let mut needs = flocks.catalog().mirror::<Need>("").await;
    let settle = async |site: Name| {
        let began = Instant::now();
        if let Err(error) = settle(flocks, &site).await {
            tracing::debug!(%site, %error, "cannot tell what the site still needs");
        }
        began.elapsed()
    };
    while needs.wait_for(|needs| !needs.is_empty()).await.is_ok() {
        let mut sites = BTreeSet::from_iter(needs.borrow().values().map(|it| it.site.clone()));
        sites.retain(|_| mend::is_mine(flocks));
        let took = join_all(Vec::from_iter(sites.into_iter().map(settle))).await.into_iter().min();
        sleep((took.unwrap_or_default() * REST_FACTOR).clamp(REST_MIN, 10 * REST_MIN)).await;
    }
}

/// Asks `site` what it wants, if it is paired, and ends those of its needs that are over.
pub async fn settle(flocks: &Flocks, site: &Name) -> Result<()> {
    let needs = flocks.catalog().list::<Need>(&format!("{site}/")).await?;
    // The site cannot know of holes that are still on their way. Later jobs change the need itself.
    let sending = match needs.iter().any(|(_, need)| need.holes().is_some()) {
        true => on_their_way(flocks, site).await?,
        false => BTreeSet::new(),
    };
    let answer = match flocks.catalog().get::<PairedSite>(site).await? {
        Some(_) => wants::ask(flocks, site).await.ok(),
        None => None,
    };
    let may_recall = answer.as_ref().is_some_and(|answer| answer.may_recall);
    let wants = answer.map(|answer| answer.wants);
    // That site may have passed its holes on, and then have forgotten them or been lost.
    let mut heirs = Vec::new();
    if needs.iter().any(|(_, need)| need.holes().is_none()) {
        heirs = wants::ask_others(flocks, site).await?;
    }
    let own_origins = wants::own_origins(flocks).await?;
    let may_fill_own = wants::are_any_foreign(flocks, &own_origins).await?;
    let mut own_debts = Vec::new();
    for origin in &own_origins {
        own_debts.extend(Debt::of(flocks, *origin).await?);
    }
    for (key, seen) in &needs {
        let is_known_there = seen.holes().is_none_or(|(origin, _)| !sending.contains(&origin));
        let mut served =
            Vec::from_iter(heirs.iter().filter(|it| it.job.as_ref() == Some(&seen.job)));
        let has_heir = !served.is_empty();
        served.extend(wants.iter().flatten().filter(|want| seen.serves(want)));
        let mut lack = served.iter().map(|want| want.lack).reduce(Lack::and);
        let is_exhausted = lack.is_some() && served.iter().all(|want| want.is_exhausted());
        let is_short = lack.is_some_and(|lack| lack.bytes > seen.missing_bytes);
        if is_exhausted
            && (is_short || !seen.is_exhausted)
            && is_damaged(flocks, &seen.roots()).await
        {
            if drop_lost_stand_in(flocks, key, seen).await? {
                continue;
            }
            lack = None;
        }
        let lack = lack.filter(|lack| lack.hops < HOPS_MAX);
        let answer = (wants.is_some() && is_known_there).then_some(lack);
        let fills_own = own_debts.iter().any(|debt| debt.job == seen.job)
            || seen.stand_in().is_some_and(|(origin, _)| own_origins.contains(&origin));
        let is_dormant = (may_recall || fills_own) && answer.is_some() && served.is_empty();
        let judge = |tx: Txn| async move {
            if tx.get::<Need>(key).await?.as_ref() != Some(seen) {
                return Ok(());
            }
            let facts = Facts {
                is_wanted: answer.map(|lack| lack.is_some()),
                is_given_up: tx.get::<GoneSite>(site).await?.is_some() && !has_heir,
                has_use_here: may_fill_own
                    || fills_own
                    || !seen.snapshots_left(&tx).await?.is_empty(),
            };
            let lack = answer.flatten().map_or(seen.lack, |it| Lack { hops: it.hops + 1, ..it });
            let wanted = Need { lack, is_exhausted, is_dormant, ..seen.clone() };
            if is_dormant {
                if !seen.is_dormant {
                    tx.put(key, &Need { is_dormant, ..seen.clone() });
                }
            } else if facts.end_need() {
                tx.delete::<Need>(key);
                tx.delete::<Pin>(&pin_key(key));
            } else if answer.is_some() && wanted != *seen {
                tx.put(key, &wanted);
            }
            Ok(())
        };
        flocks.transact(judge).await?;
    }
    Ok(())
}

/// Has a stand-in gathered afresh if only that is lost, as one from a backup may be. Says whether it was.
async fn drop_lost_stand_in(flocks: &Flocks, key: &str, seen: &Need) -> Result<bool> {
    let Some((origin, Some(stand_in))) = seen.holes() else { return Ok(false) };
    if !is_damaged(flocks, &[stand_in]).await || is_damaged(flocks, &[origin]).await {
        return Ok(false);
    }
    let drop = |tx: Txn| async move {
        if let Some(need) = tx.get::<Need>(key).await?.filter(|now| now.kept == seen.kept) {
            let kept = Kept::Holes { origin, stand_in: None };
            Need { kept, asked_in_vain: Vec::new(), ..need }.save(&tx, key);
        }
        Ok(true)
    };
    flocks.transact(drop).await
}

/// Whether some chunk of these maps is proven lost. Once a site has fetched the rest, waiting brings it
/// nothing, and holds up collection here for good.
pub async fn is_damaged(flocks: &Flocks, maps: &[Root]) -> bool {
    let survey = Box::pin(flocks.survey_maps(maps)).await;
    survey.is_ok_and(|survey| maps.iter().any(|map| survey.has_lost(map)))
}

/// The maps that open jobs are sending to `site`.
async fn on_their_way(flocks: &Flocks, site: &Name) -> Result<BTreeSet<Root>> {
    let (jobs, mut maps) = (flocks.board.jobs().await?, BTreeSet::new());
    let is_sent = |job: &Job| matches!(&job.task, Task::Send(task) if task.to == *site);
    for id in Vec::from_iter(jobs.running().filter(|job| is_sent(job)).map(|job| job.id.clone())) {
        let cargo = flocks.catalog().get::<Cargo>(&id).await?;
        maps.extend(cargo.iter().flat_map(|cargo| cargo.description.roots()));
    }
    Ok(maps)
}

/// Waits until no site that is counted on has anything to fetch of the flocks that `covers` picks.
pub async fn met(runner: &Runner, covers: impl Fn(&Key) -> bool) -> Result<()> {
    while let Some(reason) = first_unmet(&runner.flocks, &covers).await? {
        runner.note(|progress| (progress.waiting, progress.stalled) = (Some(reason), None)).await;
        sleep(REST_MIN / 2).await;
    }
    runner.note(|progress| progress.waiting = None).await;
    Ok(())
}

async fn first_unmet(flocks: &Flocks, covers: impl Fn(&Key) -> bool) -> Result<Option<String>> {
    // Until such a job ends, there may be needs that have no record.
    if let Some(job) = flocks.board.jobs().await?.running().find(|job| job.task == Task::Spare) {
        return Ok(Some(format!("job {}, which keeps data for site {}", job.id, job.flock)));
    }
    for (_, need) in flocks.catalog().list::<Need>("").await? {
        let Need { site, flock, .. } = &need;
        if !covers(flock) || is_given_up(flocks, site).await? {
            continue;
        }
        if need.is_dormant
            && wants::ask(flocks, site)
                .await
                .is_ok_and(|now| !now.wants.iter().any(|it| need.serves(it)))
        {
            continue;
        }
        if let Some(source) = awaited_source(flocks, &need).await? {
            return Ok(Some(format!(
                "site {source} to give what site {site} lacks of {flock}; if {source} is lost, `site \
                 unpair --force` it"
            )));
        }
        if need.is_of_use() {
            return Ok(Some(format!(
                "site {site} to fetch what it lacks of {flock}; if that site is lost, `site unpair \
                 --force` it"
            )));
        }
    }
    first_with_older_holes(flocks, covers).await
}

/// A job that ended under 0.8.0 has left no need, so only its destination knows whether it left holes.
async fn first_with_older_holes(
    flocks: &Flocks,
    covers: impl Fn(&Key) -> bool,
) -> Result<Option<String>> {
    let jobs = flocks.board.jobs().await?;
    for (_, PairedSite { name: site, .. }) in flocks.catalog().list("").await? {
        if flocks.is_answered_by(&site).await {
            for want in wants::ask(flocks, &site).await?.wants {
                if want.maps.is_empty() && !want.is_exhausted() && covers(&want.key()?) {
                    return Ok(Some(format!(
                        "site {site} to fetch what it lacks of {}",
                        want.flock
                    )));
                }
            }
        } else if let Some(job) =
            jobs.all.values().find(|job| may_have_left_holes(job, &site) && covers(&job.flock))
        {
            return Ok(Some(format!(
                "site {site} to say whether it still lacks any of {}; if that site is lost, `site \
                 unpair --force` it",
                job.flock
            )));
        }
    }
    Ok(None)
}

fn may_have_left_holes(job: &Job, site: &Name) -> bool {
    let Task::Send(task) = &job.task else { return false };
    let was_taken = task.moving.as_ref().is_some_and(|it| it.departure == Departure::Taken);
    task.to == *site
        && match &job.outcome {
            Some(Outcome::Failed(Error::Conflict(cause))) => cause == SALVAGED,
            Some(Outcome::Unknown(_)) => was_taken,
            _ => false,
        }
}

/// A paired site that may yet add to the need's stand-in: the holes' source, or any that answers.
async fn awaited_source(flocks: &Flocks, need: &Need) -> Result<Option<Name>> {
    let Some((Root { top: Some(origin), .. }, _)) = need.unfilled() else { return Ok(None) };
    let debts = Debt::of(flocks, origin.page).await?;
    for (_, PairedSite { name, .. }) in flocks.catalog().list("").await? {
        let is_untried = name != need.site && !need.asked_in_vain.contains(&name);
        let is_source = debts.iter().any(|debt| debt.site == name);
        if is_untried && (is_source || flocks.is_answered_by(&name).await) {
            return Ok(Some(name));
        }
    }
    Ok(None)
}

#[derive(Serialize, Deserialize)]
struct ListStandIns;

rpc::method!(ListStandIns, "flock.stand_ins.v1" -> Result<Vec<(Fingerprint, Root)>>);

/// `None` if the site does not answer.
pub async fn stand_ins_at(flocks: &Flocks, site: &Name) -> Option<Vec<(Fingerprint, Root)>> {
    flocks.link.call(site, &ListStandIns, TIMEOUT).await.ok()?.ok()
}

pub async fn stand_ins(flocks: &Flocks) -> Result<Vec<(Fingerprint, Root)>> {
    let needs = flocks.catalog().list::<Need>("").await?;
    Ok(Vec::from_iter(BTreeSet::from_iter(needs.iter().filter_map(|(_, need)| need.stand_in()))))
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, ListStandIns| async move {
        flocks.caller(&call).await?;
        stand_ins(&flocks).await
    });
}
