//! What this site may yet fetch from another: for its open transfers, for its holes, and for the holes
//! that it has passed on. The other site keeps its [needs](super::needs) by this answer.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use catalog::{Record, Txn};
use format::{Fingerprint, Name, Root};
use link::PairedSite;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};

use super::needs::{self, Need};
use crate::records::{Cargo, Incoming, Job, Key, Progress, Reached, Run, Task};
use crate::repair::holes::MayHaveHoles;
use crate::repair::sparing;
use crate::{Description, Flocks, Result};

const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Want {
    pub flock: String,
    /// The asking site's job that was to bring it. `None` for holes as such, whoever sent them.
    pub job: Option<String>,
    /// Those that the job sent, or else the holes' origin. None are known of a salvage by 0.8.0.
    pub maps: Vec<Root>,
    /// What the job's root had in holes when it was sent, where that is known.
    pub never_had_bytes: u64,
    /// The asking site has failed to give some of it.
    pub is_refused: bool,
    pub lack: Lack,
    /// The last that the asking site was heard to keep for holes as such.
    pub stand_in: Option<Root>,
}

impl Want {
    /// The flock that has the holes.
    pub fn key(&self) -> Result<Key> {
        let (project, name) = self.flock.split_once('/').unwrap_or_default();
        Ok(Key::new(&Name::new(project)?, &Name::new(name)?))
    }

    /// Whether it is of holes for which all that the asking site would give has been fetched.
    pub fn is_exhausted(&self) -> bool {
        self.is_refused && self.lack.bytes > 0
    }
}

/// Who lacks something, and how much of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lack {
    /// Zero at the site that has the holes, and one more at each that answers for them.
    pub hops: u8,
    /// The most that any one root has in holes.
    pub bytes: u64,
}

impl Lack {
    pub fn and(self, other: Self) -> Self {
        Self { hops: self.hops.min(other.hops), bytes: self.bytes.max(other.bytes) }
    }
}

/// The transfer that left the holes of one origin. Keyed by that origin's top page, and the job.
#[derive(Serialize, Deserialize)]
pub struct Debt {
    pub site: Name,
    pub job: String,
    /// The root as the job sent it.
    pub sent: Root,
}

impl Record for Debt {
    const TABLE: &str = "hole_debt";
}

impl Debt {
    pub async fn of(flocks: &Flocks, origin: Fingerprint) -> Result<Vec<Self>> {
        let debts = flocks.catalog().list(&format!("{origin}/")).await?;
        Ok(debts.into_iter().map(|(_, debt)| debt).collect())
    }

    /// For the transaction that records a root which has just been salvaged.
    pub fn note(&self, tx: &Txn, salvaged: Root) {
        salvaged.holes.inspect(|holes| self.note_for(tx, holes.origin.page));
    }

    fn note_for(&self, tx: &Txn, origin: Fingerprint) {
        tx.put(&format!("{origin}/{}", self.job), self);
    }
}

/// A stand-in that another site keeps for holes here. A restore can make that site forget it.
#[derive(PartialEq, Serialize, Deserialize)]
pub struct Offer {
    stand_in: Root,
}

impl Record for Offer {
    const TABLE: &str = "hole_offer";
}

impl Offer {
    fn key(origin: Fingerprint, site: &Name) -> String {
        format!("{origin}/{site}")
    }

    pub async fn note(
        flocks: &Flocks,
        site: &Name,
        origin: Fingerprint,
        stand_in: Root,
    ) -> Result<()> {
        let (key, offer) = (Self::key(origin, site), Self { stand_in });
        if flocks.catalog().get(&key).await?.as_ref() != Some(&offer) {
            flocks.catalog().put(&key, &offer).await?;
        }
        Ok(())
    }
}

#[derive(Serialize, Deserialize)]
struct ListWants;

rpc::method!(ListWants, "flock.wants.v1" -> Result<Answer>);

#[derive(Serialize, Deserialize)]
pub struct Answer {
    pub wants: Vec<Want>,
    /// See [`sparing::may_recall`].
    pub may_recall: bool,
}

pub async fn ask(flocks: &Flocks, site: &Name) -> Result<Answer> {
    flocks.ask(site, &ListWants, TIMEOUT).await
}

/// The wants of those paired sites that answer, other than `site`.
pub async fn ask_others(flocks: &Flocks, site: &Name) -> Result<Vec<Want>> {
    let mut wants = Vec::new();
    for (_, PairedSite { name, .. }) in flocks.catalog().list("").await? {
        if name != *site && flocks.is_answered_by(&name).await {
            wants.extend(ask(flocks, &name).await?.wants);
        }
    }
    Ok(wants)
}

/// Asks for the debts of the origin with this top page.
#[derive(Serialize, Deserialize)]
struct ListDebts(Fingerprint);

rpc::method!(ListDebts, "flock.debts.v1" -> Result<Vec<Debt>>);

/// Learns whose jobs left the holes that `source` is sending, so that this site can speak for itself.
pub async fn take_on_debts(flocks: &Flocks, source: &Name, sent: &Description) -> Result<()> {
    for holes in sent.with_holes().into_iter().filter_map(|(_, root)| root.holes) {
        take_on_debts_of(flocks, source, holes.origin.page).await?;
    }
    Ok(())
}

/// With those of the holes that its root had when it was sent.
pub async fn take_on_debts_of(flocks: &Flocks, site: &Name, origin: Fingerprint) -> Result<()> {
    let mut due = vec![origin];
    while let Some(origin) = due.pop() {
        if Debt::of(flocks, origin).await?.is_empty() {
            let debts = &flocks.ask(site, &ListDebts(origin), TIMEOUT).await?;
            let note = |tx| async move {
                debts.iter().for_each(|debt| debt.note_for(&tx, origin));
                Ok(())
            };
            flocks.transact(note).await?;
            due.extend(tops(debts.iter().filter_map(|debt| debt.sent.origin())));
        }
    }
    Ok(())
}

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, ListDebts(origin)| async move {
        flocks.caller(&call).await?;
        Debt::of(&flocks, origin).await
    });
    wan.handle_with(flocks, |flocks, call: Call, ListWants| async move {
        let source = &flocks.caller(&call).await?;
        let may_recall = sparing::may_recall(&flocks).await?;
        // A transfer turns into holes, and holes are passed on. Looking in that order misses nothing.
        let mut wants = of_transfers(&flocks, source).await?;
        let mut holes = own_holes(&flocks, source).await?;
        for (_, need) in flocks.catalog().list::<Need>("").await? {
            if let Some((origin, stand_in)) = need.unfilled()
                && !needs::is_given_up(&flocks, &need.site).await?
            {
                let is_refused = need.asked_in_vain.contains(source);
                let bytes = stand_in.map_or(0, Root::missing_bytes);
                add(
                    &mut holes,
                    origin,
                    &need.flock.path(),
                    Lack { bytes, ..need.lack },
                    is_refused,
                );
            }
        }
        add_earlier_origins(&flocks, &mut holes).await?;
        for (origin, want) in holes {
            let debts = Debt::of(&flocks, origin).await?;
            if debts.is_empty() {
                for job in untraced_salvages(&flocks, source, &want.flock).await? {
                    wants.push(Want { job: Some(job), maps: Vec::new(), ..want.clone() });
                }
            }
            for debt in debts {
                if debt.site == *source {
                    let (job, maps) = (Some(debt.job), debt.sent.maps().collect());
                    let never_had_bytes = debt.sent.missing_bytes();
                    wants.push(Want { job, maps, never_had_bytes, ..want.clone() });
                }
            }
            let offer = flocks.catalog().get::<Offer>(&Offer::key(origin, source)).await?;
            wants.push(Want { stand_in: offer.map(|it| it.stand_in), ..want });
        }
        Ok(Answer { wants, may_recall: may_recall || sparing::may_recall(&flocks).await? })
    });
}

async fn of_transfers(flocks: &Flocks, source: &Name) -> Result<Vec<Want>> {
    let mut wants = Vec::new();
    for (id, _) in &flocks.catalog().list::<Run>("").await? {
        let read = |tx: Txn| async move {
            let job = Job::<Incoming>::find(&tx, id).await?;
            let Some(job) = job.filter(|job| job.task.from == *source) else { return Ok(None) };
            // It goes when the transfer closes.
            let Some(cargo) = tx.get::<Cargo>(id).await? else { return Ok(None) };
            Ok((job.task.reached != Reached::Committed).then_some((job.flock, cargo.description)))
        };
        // A blank flock needs nothing, and a want without maps means another thing.
        if let Some((flock, sent)) = flocks.transact(read).await?
            && !sent.roots().is_empty()
        {
            let progress = flocks.catalog().get::<Progress>(id).await?;
            wants.push(Want {
                flock: flock.path(),
                job: Some(id.clone()),
                maps: sent.roots(),
                never_had_bytes: 0,
                is_refused: progress.is_some_and(|it| it.source_lacks),
                lack: Lack::default(),
                stand_in: None,
            });
        }
    }
    Ok(wants)
}

/// The jobs from `source` that a release without [`Debt`]s salvaged, and that may have left holes in the
/// flock at `path`. Clones stay in their project.
async fn untraced_salvages(flocks: &Flocks, source: &Name, path: &str) -> Result<Vec<String>> {
    let fits = |job: &Job| {
        matches!(&job.task, Task::Receive(task) if task.is_salvaged && task.from == *source)
            && path.starts_with(&format!("{}/", job.flock.project))
    };
    let jobs = flocks.board.jobs().await?;
    let mut ids =
        Vec::from_iter(jobs.all.values().filter(|job| fits(job)).map(|job| job.id.clone()));
    if !ids.is_empty() {
        let debts = flocks.catalog().list::<Debt>("").await?;
        ids.retain(|id| debts.iter().all(|(_, debt)| debt.job != *id));
    }
    Ok(ids)
}

/// By the top page of their origin.
type Holes = BTreeMap<Fingerprint, Want>;

/// A clone, a snapshot or a restore may carry holes to where it has looked already. Each renews its
/// flock's note, so it looks until no note is new.
async fn own_holes(flocks: &Flocks, source: &Name) -> Result<Holes> {
    let (mut holes, mut seen) = (Holes::new(), HashMap::new());
    loop {
        let mut notes = flocks.catalog().list::<MayHaveHoles>("").await?;
        notes.retain(|(path, note)| seen.get(path) != Some(note));
        if notes.is_empty() {
            return Ok(holes);
        }
        for (path, note) in &notes {
            let is_refused = note.asked_in_vain.contains(source);
            for root in flocks.roots_with_holes(path).await? {
                let lack = Lack { hops: 0, bytes: root.missing_bytes() };
                root.origin()
                    .into_iter()
                    .for_each(|origin| add(&mut holes, origin, path, lack, is_refused));
            }
        }
        seen.extend(notes);
    }
}

/// A root that was salvaged again needs what fills the holes that it was sent with, too.
async fn add_earlier_origins(flocks: &Flocks, holes: &mut Holes) -> Result<()> {
    let mut due = Vec::from_iter(holes.keys().copied());
    while let Some(origin) = due.pop() {
        let Want { flock, lack, is_refused, .. } = holes[&origin].clone();
        for earlier in Debt::of(flocks, origin).await?.iter().filter_map(|debt| debt.sent.origin())
        {
            due.extend(tops([earlier]).into_iter().filter(|top| !holes.contains_key(top)));
            add(holes, earlier, &flock, lack, is_refused);
        }
    }
    Ok(())
}

fn add(holes: &mut Holes, origin: Root, flock: &str, lack: Lack, is_refused: bool) {
    for top in tops([origin]) {
        let new = Want {
            flock: flock.into(),
            job: None,
            maps: vec![origin],
            never_had_bytes: 0,
            is_refused,
            lack,
            stand_in: None,
        };
        let want = holes.entry(top).or_insert(new);
        (want.lack, want.is_refused) = (want.lack.and(lack), want.is_refused && is_refused);
    }
}

/// The top pages of the origins of this site's own holes.
pub async fn own_origins(flocks: &Flocks) -> Result<Vec<Fingerprint>> {
    let mut holes = own_holes(flocks, &flocks.name).await?;
    add_earlier_origins(flocks, &mut holes).await?;
    Ok(holes.into_keys().collect())
}

/// Whether what belongs in such holes may be what this site keeps for another, since a flock can come back.
pub async fn are_any_foreign(flocks: &Flocks, origins: &[Fingerprint]) -> Result<bool> {
    for &origin in origins {
        let may_lead_here = |debt: &Debt| debt.site == flocks.name || debt.sent.holes.is_some();
        if Debt::of(flocks, origin).await?.iter().all(may_lead_here) {
            return Ok(true);
        }
    }
    Ok(false)
}

pub fn tops(maps: impl IntoIterator<Item = Root>) -> Vec<Fingerprint> {
    maps.into_iter().filter_map(|map| Some(map.top?.page)).collect()
}
