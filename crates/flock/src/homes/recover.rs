//! Flocks in a catalog that has been restored from a backup.
//!
//! A flock may have moved away since the backup, so the restored record alone does not make this
//! site its writer. Each flock that lived here is stopped, and stays unusable until a
//! [census](crate::census) has found that it has no other home, or an operator takes it by force.

use std::collections::{BTreeMap, BTreeSet};

use catalog::{Catalog, CatalogError, Dump, Epoch, Node, Record, Role, Txn};
use format::Name;
use futures::future::try_join_all;
use link::PairedSite;
use serde::{Deserialize, Serialize};

use crate::census::{Claim, Recovery, Verdict};
use crate::commands::lease::Lease;
use crate::guests::vms;
use crate::handover::{Standing, Term};
use crate::homes::inquiry::Inquiry;
use crate::homes::promote::tell_all;
use crate::homes::take_back::{self, HandedOver};
use crate::pairing::acquaintance;
use crate::pairing::partner::Partner;
use crate::records::{Flock, Halt, Job, Outcome, Rescue, Run, Schedule, Task, random_id};
use crate::repair::sparing;
use crate::runner::Runner;
use crate::{GoneSite, Result};

/// Their records change while nobody does anything, so they alone make no log worth keeping.
pub const TICKING_TABLES: [&str; 5] = [
    crate::LockClock::TABLE,
    model::outage::Pulse::TABLE,
    super::vigil::Returns::TABLE,
    crate::usage::TABLES[0],
    crate::usage::TABLES[1],
];

/// A site that this one has been paired with, though the backup does not say so. Keyed by its name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ForgottenSite {}

impl Record for ForgottenSite {
    const TABLE: &str = "forgotten_site";
}

/// Present from a restore until the [`catalog::partners`] that it found have been taken in.
#[derive(Serialize, Deserialize)]
struct PartnersUnread {}

impl Record for PartnersUnread {
    const TABLE: &str = "restore_partners_unread";
}

impl PartnersUnread {
    const KEY: &str = "site";

    async fn take(tx: &Txn) -> Result<BTreeSet<Name>, CatalogError> {
        if tx.get::<Self>(Self::KEY).await?.is_none() {
            return Ok(BTreeSet::new());
        }
        tx.delete::<Self>(Self::KEY);
        acquaintance::recall(tx).await
    }
}

/// A node that a restored backup lists, or that has spoken up since, keyed by its name. The node that
/// restored it may have been down since before a pairing, but most nodes of a site that went on
/// working were not. A storage node closes its journal segments before it is heard.
#[derive(Serialize, Deserialize)]
struct Witness {
    heard: bool,
}

impl Record for Witness {
    const TABLE: &str = "restore_witness";
}

/// The nodes of the backup whose names no other machine has taken. One of them must report, since a
/// new folder knows no more than the backup.
#[derive(Serialize, Deserialize)]
struct Elders {
    nodes: BTreeSet<String>,
}

impl Record for Elders {
    const TABLE: &str = "restore_elders";
}

impl Elders {
    const KEY: &str = "site";

    fn are_silent(&self, witnesses: &[(String, Witness)]) -> bool {
        !witnesses.iter().any(|(node, witness)| witness.heard && self.nodes.contains(node))
    }
}

/// The partners' epochs when this site was last sure to be the home of the flocks that it now doubts.
#[derive(Default, Serialize, Deserialize)]
struct LastKnown {
    epochs: BTreeMap<Name, Epoch>,
}

impl Record for LastKnown {
    const TABLE: &str = "restore_epochs";
}

impl LastKnown {
    const KEY: &str = "site";
}

pub async fn epochs_in_backup(catalog: &Catalog) -> Result<BTreeMap<Name, Epoch>> {
    Ok(catalog.get::<LastKnown>(LastKnown::KEY).await?.unwrap_or_default().epochs)
}

/// How a flock came to be confirmed, keyed by its path. A node that speaks up late can undo that.
#[derive(Serialize, Deserialize)]
struct Confirmed {
    lineage: String,
    /// As in the backup.
    before: Term,
    after: Term,
    schedule: Option<Schedule>,
}

impl Record for Confirmed {
    const TABLE: &str = "restore_confirmed";
}

/// Keyed by the path of a flock whose disks a restore left [mixed](crate::records::Disks::is_mixed),
/// so that `status` need not read every flock. They may have been replaced since.
#[derive(Serialize, Deserialize)]
struct Mixed {}

impl Record for Mixed {
    const TABLE: &str = "restore_mixed";
}

pub async fn mixed(catalog: &Catalog) -> Result<Vec<Flock>> {
    let read = |tx: Txn| async move {
        let paths = tx.list::<Mixed>("").await?;
        let flocks =
            try_join_all(Vec::from_iter(paths.iter().map(|(path, _)| tx.get(path)))).await?;
        let is_mixed = |flock: &Flock| flock.disks.as_ref().is_some_and(|disks| disks.is_mixed);
        Ok(flocks.into_iter().flatten().filter(is_mixed).collect())
    };
    catalog.transact(read).await
}

impl ForgottenSite {
    /// Whether the node `me` has [reported](Self::report) since the last restore.
    #[rpc::boxed]
    pub async fn has_heard(catalog: &Catalog, me: &Name) -> Result<bool, CatalogError> {
        Ok(catalog.get::<Witness>(me).await?.is_some_and(|witness| witness.heard))
    }

    /// For a node that joins with a key that the catalog does not have under its name.
    #[rpc::boxed]
    pub async fn note_new_machine(tx: &Txn, node: &Name) -> Result<(), CatalogError> {
        if tx.get::<Witness>(node).await?.is_some_and(|witness| !witness.heard)
            && let Some(mut elders) = tx.get::<Elders>(Elders::KEY).await?
        {
            elders.nodes.remove(node.as_str());
            tx.put(Elders::KEY, &elders);
        }
        Ok(())
    }

    /// Records those of the sites that the node `me` of site `home` has seen paired, and the catalog has not.
    #[rpc::boxed]
    pub async fn report(
        catalog: &Catalog,
        home: &Name,
        me: &Name,
        seen: &[Name],
    ) -> Result<(), CatalogError> {
        let report = |tx: Txn| async move {
            Self::take_in(&tx, home, seen).await?;
            tx.put(me, &Witness { heard: true });
            Ok(())
        };
        catalog.transact(report).await
    }

    /// Records the sites that the backup lacks, of the roster's and those `seen`. Call it before any
    /// change to a pairing, which the roster's would otherwise undo.
    pub(crate) async fn take_in(tx: &Txn, home: &Name, seen: &[Name]) -> Result<(), CatalogError> {
        let mut is_news = false;
        let recalled = PartnersUnread::take(tx).await?;
        // Any of these that the backup calls gone has been paired since.
        recalled.iter().for_each(|site| tx.delete::<GoneSite>(site));
        for site in BTreeSet::from_iter(recalled.iter().chain(seen)) {
            let (None, known, None) = tokio::try_join!(
                tx.get::<PairedSite>(site),
                tx.get::<Self>(site),
                tx.get::<GoneSite>(site)
            )?
            else {
                continue;
            };
            if known.is_none() {
                tx.put(site, &Self {});
                let (job, hold) = sparing::begin(home, site);
                tx.put(&job.cut_hold(), &hold);
                tx.put(&job.id, &job);
                tx.put(&job.id, &unassigned());
                is_news = true;
            }
        }
        if is_news {
            doubt_again(tx).await?;
        }
        Ok(())
    }
}

/// Stops the flocks that were confirmed without the word of a site that has only now come to light.
/// Each gets its old term back, or the new one would fence that site when the two are paired again.
async fn doubt_again(tx: &Txn) -> Result<(), CatalogError> {
    for (path, confirmed) in tx.list::<Confirmed>("").await? {
        tx.delete::<Confirmed>(&path);
        let standing = Standing { term: confirmed.after, live: true };
        let is_same =
            |flock: &Flock| flock.lineage == confirmed.lineage && flock.standing == standing;
        if let Some(mut flock) = tx.get::<Flock>(&path).await?.filter(is_same) {
            flock.standing.term = confirmed.before;
            match &confirmed.schedule {
                Some(schedule) => tx.put(&path, schedule),
                None => tx.delete::<Schedule>(&path),
            }
            let job = doubt(&mut flock);
            tx.put(&path, &flock);
            tx.put(&job.id, &job);
            tx.put(&job.id, &unassigned());
        }
    }
    Ok(())
}

/// Returns the job that will stop the flock and ask about it. The caller saves both.
fn doubt(flock: &mut Flock) -> Job {
    let mut job = Job::new(&flock.standing.term.home, flock, Task::Confirm);
    job.seize(flock);
    flock.unconfirmed = true;
    job
}

/// No node has this name, so the first link node to come up takes the job over.
fn unassigned() -> Run {
    let runner = Name::new(format!("nobody-{}", &random_id()[..16])).expect("a valid name");
    Run { runner, fence: 0, queue: None, priority: Default::default(), is_stalled: false }
}

/// How far the site's nodes have reported, if it is in `epoch`.
pub async fn recovery(catalog: &Catalog, epoch: Epoch) -> Result<Recovery> {
    if epoch == Epoch::default() {
        return Ok(Recovery::Done);
    }
    if !awaited_nodes(catalog).await?.is_empty() {
        return Ok(Recovery::Waiting);
    }
    let (witnesses, elders) = catalog.snapshot2::<Witness, Elders>().await?;
    let is_unknown = elders.iter().any(|(_, elders)| elders.are_silent(&witnesses));
    Ok(if is_unknown { Recovery::PartnersUnknown } else { Recovery::Done })
}

pub async fn awaited_nodes(catalog: &Catalog) -> Result<Vec<String>> {
    let (witnesses, nodes) = catalog.snapshot2::<Witness, Node>().await?;
    let (nodes, elders) = (BTreeMap::from_iter(nodes), catalog.get::<Elders>(Elders::KEY).await?);
    let is_elder =
        |node: &Node| elders.as_ref().is_none_or(|it| it.nodes.contains(node.name.as_str()));
    let witnesses = witnesses.iter().filter_map(|(name, one)| Some((nodes.get(name)?, one.heard)));
    Ok(awaited(witnesses, is_elder).into_iter().map(|node| node.name.to_string()).collect())
}

/// The silent nodes, if they are too many. A host from before the restore can go on writing to any
/// two storage nodes, or to a site's only one.
fn awaited<'a>(
    witnesses: impl Iterator<Item = (&'a Node, bool)>,
    is_elder: impl Fn(&Node) -> bool,
) -> Vec<&'a Node> {
    let (heard, mut silent): (Vec<_>, Vec<_>) = witnesses.partition(|(_, heard)| *heard);
    if silent.len() < heard.iter().filter(|(node, _)| is_elder(node)).count() {
        silent.retain(|(node, _)| node.has(Role::Storage));
        if silent.len() == 1 && heard.iter().any(|(node, _)| node.has(Role::Storage)) {
            silent.clear();
        }
    }
    silent.into_iter().map(|(node, _)| node).collect()
}

/// Edits a backup that is about to become a site's catalog. The caller also drops the hosts'
/// assignments, so that no VM starts by itself.
///
/// `ever_paired` must come from outside the backup, which may be older than a pairing. `new_node` is
/// the one that restores it, if its folder is newer than the backup.
pub fn after_restore(
    dump: &mut Dump,
    me: &Name,
    ever_paired: &[Name],
    new_node: Option<&Name>,
) -> Result<(), CatalogError> {
    sparing::note_backup(dump)?;
    crate::transfer::sever::in_backup(dump, me)?;
    Lease::end_all_in(dump)?;
    crate::usage::after_restore(dump);
    crate::guests::addresses::after_restore(dump)?;
    crate::guests::owed::after_restore(dump)?;
    crate::protect::inventory::after_restore(dump)?;
    dump.put(PartnersUnread::KEY, &PartnersUnread {});
    let (known, gone) = (dump.list::<PairedSite>()?, dump.list::<GoneSite>()?);
    let ever_paired = ever_paired.iter().filter(|site| gone.iter().all(|it| it.0 != site.as_str()));
    for site in ever_paired.clone().filter(|site| known.iter().all(|known| known.1.name != **site))
    {
        dump.put(site, &ForgottenSite {});
    }
    let known = known.iter().map(|(_, site)| &site.name);
    for site in BTreeSet::from_iter(known.chain(ever_paired)) {
        let (job, hold) = sparing::begin(me, site);
        dump.put(&job.cut_hold(), &hold);
        dump.put(&job.id, &job);
        dump.put(&job.id, &unassigned());
    }
    let names = dump.list::<Node>()?.into_iter().map(|(name, _)| name);
    let nodes = names.filter(|name| new_node.is_none_or(|new| new.as_str() != name)).collect();
    // A backup that was taken while flocks waited for the elders knows no more than the one before.
    let is_waiting = dump.list::<Flock>()?.iter().any(|(_, flock)| flock.unconfirmed);
    let witnesses = dump.list()?;
    let earlier =
        dump.get::<Elders>(Elders::KEY)?.filter(|it| is_waiting && it.are_silent(&witnesses));
    dump.put(Elders::KEY, &earlier.unwrap_or(Elders { nodes }));
    // These are of an earlier restore.
    witnesses.iter().for_each(|(node, _)| dump.delete::<Witness>(node));
    dump.list::<Confirmed>()?.iter().for_each(|(path, _)| dump.delete::<Confirmed>(path));
    for (node, _) in dump.list::<Node>()? {
        dump.put(&node, &Witness { heard: false });
    }
    acquaintance::after_restore(dump, !is_waiting)?;
    if !is_waiting {
        let partners = dump.list::<Partner>()?.into_iter();
        let epochs = partners.filter_map(|(site, it)| Some((Name::new(site).ok()?, it.epoch)));
        dump.put(LastKnown::KEY, &LastKnown { epochs: epochs.collect() });
    }
    for (path, mut flock) in dump.list::<Flock>()? {
        if flock.standing.live {
            let job = doubt(&mut flock);
            dump.put(&job.id, &job);
            dump.put(&job.id, &unassigned());
        }
        flock.begin_generation();
        crate::lock::arrivals::doubt(dump, &mut flock)?;
        flock.backed_up = flock.last_order();
        // Those of a flock that was being fenced are about to be saved as a snapshot.
        if let Some(disks) = &mut flock.disks {
            // A journal is replayed to its end if it survives, and not at all if it does not. Which
            // writes the other disks had by then is recorded nowhere.
            let ids = Vec::from_iter(disks.vms.iter().flat_map(|vm| disks.ids(vm)));
            for id in &ids {
                disks.is_mixed |= disk::had_journal(dump, id)?
                    && (ids.len() > 1 || disk::had_left_out(dump, id)?);
            }
            if disks.is_mixed {
                dump.put(&path, &Mixed {});
            }
        }
        dump.put(&path, &flock);
    }
    Ok(())
}

pub async fn confirm(runner: &Runner, job: &Job) -> Result<()> {
    let (flocks, key, lineage) = (&runner.flocks, &job.flock, &*job.lineage);
    if let Some(given) = flocks.catalog().get::<HandedOver>(&job.id).await? {
        return Box::pin(take_back::run(runner, job, &given)).await;
    }
    if job.locked {
        // The site may be full, or a root of the backup's collected. The flock then keeps its mode, so
        // that nothing takes its roots for all of it, until a `stop` works or it is restored.
        let is_folded = match vms::halt(runner, Halt::Force).await {
            Err(error) if error.is_transient() => return Err(error),
            Err(error) => {
                tracing::warn!(flock = %job.flock, %error, "could not fold a flock's last writes");
                false
            }
            Ok(()) => true,
        };
        let unlock = |tx: Txn, mut job: Job| async move {
            let mut flock =
                job.find_flock(&tx).await?.filter(|flock| flock.busy.as_ref() == Some(&job.id));
            job.unlock(&tx, flock.as_mut());
            job.save(&tx);
            if let Some(mut flock) = flock {
                flock.set_mode(flock.mode().filter(|_| !is_folded));
                flock.save(&tx);
            }
            Ok(())
        };
        return runner.update(unlock).await;
    }
    let doubtful = |tx: Txn, job: Job| async move {
        Ok(job.find_flock(&tx).await?.filter(|flock| flock.unconfirmed && flock.standing.live))
    };
    let finding = &match runner.update(doubtful).await? {
        Some(flock) => {
            // The answers bring back any schedule that was set after the backup.
            let told = tell_all(flocks, job, &flock.standing.term).await;
            let finding = Inquiry { flocks, key, lineage }.judge(&Claim::Restored).await?;
            told.map(|()| Some(finding))?
        }
        None => None,
    };
    let finish = |tx: Txn, mut job: Job| async move {
        let mut flock = doubtful(tx.clone(), job.clone()).await?;
        if let (Some(flock), Some(finding)) = (&mut flock, finding) {
            match finding.verdict(&tx, key, lineage).await? {
                Verdict::GiveWay(term) => flocks.give_way(&tx, flock, term).await?,
                Verdict::Take(latest) => {
                    let (before, schedule) =
                        (flock.standing.term.clone(), Schedule::find(&tx, flock).await?);
                    flocks.raise_term(&tx, flock, latest, None).await?;
                    let (lineage, after) = (flock.lineage.clone(), flock.standing.term.clone());
                    tx.put(&flock.key.path(), &Confirmed { lineage, before, after, schedule });
                    job.snapshot = salvage(&tx, flock).await?;
                }
            }
        }
        job.finish(&tx, flock, Outcome::Done);
        Ok(())
    };
    runner.update(finish).await
}

/// Saves folded disks that are mixed, and names the snapshot that holds them. Disks that equal one
/// which was not salvaged are of its instant, and so are not mixed after all.
pub(crate) async fn salvage(tx: &Txn, flock: &mut Flock) -> Result<Option<Name>> {
    let Some(disks) = flock.disks.as_ref().filter(|it| it.is_mixed && it.mode.is_none()) else {
        return Ok(None);
    };
    match flock.holding(tx, &disks.describe(tx).await?).await? {
        None => flock.save_disks(tx, Rescue::Salvaged).await,
        Some(label) if label.is_salvaged() => Ok(Some(label.name.clone())),
        Some(_) => {
            flock.disks.iter_mut().for_each(|disks| disks.is_mixed = false);
            Ok(None)
        }
    }
}
