//! `verify`: every copy of every chunk is read and hashed on the node that stores it.
//!
//! The node that was asked walks the maps from the top and deals pages out to all link nodes. No
//! data crosses the network, and that node remembers only two fingerprints for each 4 MiB.
//!
//! The pages that all disks have at one place go out together, so a chunk that clones share is read
//! once and not once for each.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use catalog::Role;
use format::{BLOCK_BYTES, Extent, FANOUT, Fingerprint, Name, Page, Root};
use futures::{StreamExt, stream};
use rpc::Router;
use serde::{Deserialize, Serialize};
use site::{Damage, Lookup, Loss, Reprieve, Site};
use tree::{ReadError, Why};

use super::lease::Lease;
use crate::flocks::heir;
use crate::records::{Flock, Key};
use crate::repair::mend;
use crate::repair::mend::Finding;
use crate::{Error, Export, Flocks, Result, Verified};

/// Up to 64 MiB of data for one disk, and 256 MiB for many that share nothing, in all its copies.
const PLACES_PER_CALL: usize = 16;
const PAGES_PER_CALL: usize = 64;
const CALLS_PER_NODE: usize = 4;
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
const BRIEF_SEARCH: Duration = Duration::from_secs(2);
const RENEW_PERIOD: Duration = Duration::from_secs(600);

#[derive(Clone, Serialize, Deserialize)]
struct Check {
    pages: Vec<Fingerprint>,
    depth: Depth,
}

rpc::method!(Check, "flock.verify.v1" -> Result<Checked>);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Depth {
    /// As `Index`, without waiting for nodes that are too few to have confirmed a chunk. It proves no loss.
    Presumed,
    /// From the storage nodes' indexes alone.
    Index,
    Bytes,
}

/// The maps that lack chunks.
#[derive(Default)]
pub(crate) struct Broken {
    /// Each page that lacks something below it, or is lacking itself.
    pages: HashMap<Fingerprint, Finding>,
    /// The nodes that may have what is out of reach.
    pub may_be_on: BTreeMap<Name, Why>,
}

impl Broken {
    fn finding(&self, root: &Root) -> Finding {
        let findings = root.maps().filter_map(|map| self.pages.get(&map.top?.page).copied());
        findings.max().unwrap_or(Finding::Whole)
    }

    /// Whether a chunk of the map has been proven absent.
    pub fn has_lost(&self, root: &Root) -> bool {
        self.finding(root) == Finding::Lost
    }

    /// Those of `roots` that lack a chunk, once each.
    pub fn among(&self, mut roots: Vec<Root>) -> Vec<Root> {
        roots.retain(|root| self.finding(root) != Finding::Whole);
        roots.sort_unstable_by_key(|root| root.top.map(|top| top.page));
        roots.dedup();
        roots
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Checked {
    /// For each page, in order.
    pages: Vec<Found>,
    /// How many pages and chunks have each number of good copies.
    copies: BTreeMap<u8, u64>,
    bytes: u64,
    may_be_on: BTreeMap<Name, Why>,
    /// See [`Verified::uncounted`].
    uncounted: BTreeSet<Name>,
}

#[derive(Serialize, Deserialize)]
enum Found {
    Branch(Vec<Fingerprint>),
    /// It leads to no other page, or cannot be read.
    End(Finding),
}

pub fn serve(flocks: &Flocks, router: &Router) {
    router.handle_with(&flocks.site.bulk(), |site, _, request: Check| async move {
        check(&site, &request.pages, request.depth).await
    });
}

async fn check(site: &Site, ids: &[Fingerprint], depth: Depth) -> Result<Checked> {
    let site = &if depth == Depth::Presumed { site.for_mending() } else { site.clone() };
    let found = match depth {
        Depth::Bytes => site.find(ids).await?,
        Depth::Index | Depth::Presumed => site.search(ids).await?,
    };
    let pages: Vec<_> = found.iter().map(|chunk| Page::decode(chunk.as_ref()?).ok()).collect();
    let mut sizes: BTreeMap<_, _> = ids.iter().map(|id| (*id, 0)).collect();
    for extent in pages.iter().flatten().flat_map(Page::extents) {
        sizes.insert(extent.chunk, chunk_bytes(&extent));
    }
    let all: Vec<_> = sizes.keys().copied().collect();
    let mut uncounted = BTreeSet::new();
    let (copies, misfits) = match depth {
        Depth::Bytes => count_copies(site, ids, &pages, &mut uncounted).await?,
        Depth::Index | Depth::Presumed => {
            let counts = site.holds(&all).await?.into_iter().map(u8::from);
            (all.into_iter().zip(counts).collect(), HashSet::new())
        }
    };
    let unread = ids.iter().zip(&found).filter(|(_, chunk)| chunk.is_none()).map(|(id, _)| id);
    let unfound = copies.iter().filter(|(_, count)| **count == 0).map(|(id, _)| id);
    let missed = Vec::from_iter(BTreeSet::from_iter(unread.chain(unfound).copied()));
    let (lacks, may_be_on) = look_into(site, &missed, depth).await?;
    let of_extent = |extent: &Extent| match lacks.get(&extent.chunk) {
        Some(lack) => *lack,
        None if misfits.contains(&(extent.chunk, Some(chunk_bytes(extent)))) => Finding::Lost,
        None => Finding::Whole,
    };
    let judge = |(at, page): (usize, Option<Page>)| match page {
        Some(page @ Page::Branch(_)) => Found::Branch(page.children().into_iter().collect()),
        Some(page) => {
            Found::End(page.extents().iter().map(of_extent).max().unwrap_or(Finding::Whole))
        }
        // One that was read is malformed.
        None => Found::End(lacks.get(&ids[at]).copied().unwrap_or(Finding::Lost)),
    };
    let mut checked = Checked {
        pages: pages.into_iter().enumerate().map(judge).collect(),
        bytes: sizes.values().sum(),
        may_be_on,
        uncounted,
        ..Checked::default()
    };
    copies.values().for_each(|count| *checked.copies.entry(*count).or_default() += 1);
    Ok(checked)
}

/// Tells those of the `missed` chunks that are lost from those that are out of reach, and names the nodes
/// that may have these.
async fn look_into(
    site: &Site,
    missed: &[Fingerprint],
    depth: Depth,
) -> Result<(HashMap<Fingerprint, Finding>, BTreeMap<Name, Why>)> {
    let mut lacks = HashMap::from_iter(missed.iter().map(|&id| (id, Finding::OutOfReach)));
    let mut may_be_on = BTreeMap::new();
    match depth {
        Depth::Presumed => return Ok((lacks, may_be_on)),
        Depth::Index => {}
        Depth::Bytes => require_missing(site, missed).await?,
    }
    for (&id, lookup) in missed.iter().zip(site.look_up(missed).await?) {
        match lookup {
            Lookup::Present => return Err(answered_late()),
            Lookup::Absent(proof) => _ = lacks.insert(proof.chunk(), Finding::Lost),
            // It returns or is given up soon, so there is nothing to record yet.
            Lookup::Unknown(unheard) if depth == Depth::Index && unheard.has(Why::OwnerSilent) => {
                return Err(ReadError::Unfound { id, unheard }.into());
            }
            Lookup::Unknown(unheard) => may_be_on.extend(unheard.0),
        }
    }
    Ok((lacks, may_be_on))
}

fn answered_late() -> Error {
    Error::Unavailable("some storage nodes did not answer; verify again".into())
}

fn chunk_bytes(extent: &Extent) -> u64 {
    u64::from(extent.chunk_blocks) * BLOCK_BYTES as u64
}

/// The good copies of the pages and their chunks, and the lengths that the pages give wrongly.
/// Releases before 0.7.0 took in such maps, which cannot be read.
async fn count_copies(
    site: &Site,
    ids: &[Fingerprint],
    pages: &[Option<Page>],
    uncounted: &mut BTreeSet<Name>,
) -> Result<(HashMap<Fingerprint, u8>, HashSet<(Fingerprint, Option<u64>)>)> {
    let mut due = BTreeSet::from_iter(ids.iter().map(|id| (*id, None)));
    let extents = pages.iter().flatten().flat_map(Page::extents);
    due.extend(extents.map(|extent| (extent.chunk, Some(chunk_bytes(&extent)))));
    let due = Vec::from_iter(due);
    let (mut copies, mut doubted) = (HashMap::new(), Vec::new());
    let (counts, unheard) = site.copies_of_length(&due).await?;
    uncounted.extend(unheard);
    for (&(id, bytes), count) in due.iter().zip(counts) {
        copies.insert(id, count);
        doubted.extend((count == 0).then_some((id, bytes)));
    }
    // Where this finds a copy, either the length is wrong or a node has only now answered.
    let ids = Vec::from_iter(doubted.iter().map(|(id, _)| *id));
    copies.extend(ids.iter().copied().zip(site.copies(&ids).await?));
    doubted.retain(|(id, _)| copies[id] > 0);
    let (again, _) = site.copies_of_length(&doubted).await?;
    let misfits = doubted.into_iter().zip(again).filter(|(_, count)| *count == 0);
    Ok((copies, misfits.map(|(misfit, _)| misfit).collect()))
}

/// A count passes over the nodes that do not answer, and so does this node if it is the one that is
/// cut off. Unless the site has lost several nodes, only a search that waits for them can tell.
async fn require_missing(site: &Site, ids: &[Fingerprint]) -> Result<()> {
    let are_several_down = || {
        let members = site.catalog().members().borrow().clone();
        members.with_role(Role::Storage).count() > members.up_with_role(Role::Storage).count() + 1
    };
    if ids.is_empty() {
        return Ok(());
    }
    // Just after the catalog has started, nodes that answer still count as down.
    let site = if are_several_down() { site.with_patience(BRIEF_SEARCH) } else { site.clone() };
    match site.search(ids).await {
        Ok(found) if found.iter().all(Option::is_none) => Ok(()),
        Ok(_) => Err(answered_late()),
        Err(_) if are_several_down() => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Cuts pages that are in order of place into calls, between places where it can.
fn calls(level: &[(u64, Fingerprint)], depth: Depth) -> Vec<Check> {
    let (mut calls, mut places) = (Vec::<Check>::new(), 0);
    for alike in level.chunk_by(|a, b| a.0 == b.0).flat_map(|place| place.chunks(PAGES_PER_CALL)) {
        let pages = alike.iter().map(|(_, page)| *page);
        match calls.last_mut() {
            Some(call)
                if places < PLACES_PER_CALL && call.pages.len() + alike.len() <= PAGES_PER_CALL =>
            {
                call.pages.extend(pages);
                places += 1;
            }
            _ => {
                calls.push(Check { pages: pages.collect(), depth });
                places = 1;
            }
        }
    }
    calls
}

impl Flocks {
    /// Damage is reported in the reply (`ok` is false), not as an error.
    #[rpc::boxed]
    pub async fn verify(
        &self,
        project: &Name,
        flock: &Name,
        snapshot: Option<&Name>,
    ) -> Result<Verified> {
        let key = &Key::new(project, flock);
        let export = self.pin_state(key, snapshot, false).await?;
        let (flocks, project, id) = (self.clone(), project.clone(), export.id.clone());
        let (walking, mut walked) = tokio::sync::oneshot::channel::<()>();
        // Apart from the walk, so that the pin goes even if the client does.
        let lease = tokio::spawn(async move {
            while tokio::time::timeout(RENEW_PERIOD, &mut walked).await.is_err() {
                let _ = flocks.export(&project, &id).await;
            }
            flocks.export_end(&project, &id).await
        });
        let verify = async {
            let loss = self.catalog().get::<Loss>(Loss::KEY).await?.unwrap_or_default();
            let (mut verified, mut broken) = self.verify_all(flock, &export, &[]).await?;
            // A backup's profiles may have been collected, and none is dropped until `gc`.
            let profiles = export.description.images().filter_map(|(_, _, image)| image.profile);
            let lost = Vec::from_iter(profiles.filter(|profile| broken.has_lost(profile)));
            if !lost.is_empty()
                && self.transact(|tx| async move { Ok(Reprieve::holds(&tx).await?) }).await?
            {
                (verified, broken) = self.verify_all(flock, &export, &lost).await?;
            }
            let finding = broken.pages.values().copied().max().unwrap_or(Finding::Whole);
            if finding == Finding::OutOfReach && !self.is_known_lost(key, &export).await? {
                verified.may_be_on = broken.may_be_on.keys().map(Name::to_string).collect();
            }
            if verified.ok || finding != Finding::Whole {
                self.note_verified(key, &export, finding, loss).await?;
            }
            // Holes are no damage to record, since their maps are whole.
            verified.missing_bytes = export.description.missing_bytes();
            verified.ok &= verified.missing_bytes == 0;
            for (name, _) in export.description.with_holes() {
                if !verified.damaged.contains(&name) {
                    verified.damaged.push(name);
                }
            }
            Ok(verified)
        };
        let verified = verify.await;
        drop(walking);
        let _ = lease.await;
        verified
    }

    /// A node that is silent now may have denied the chunk earlier.
    async fn is_known_lost(&self, key: &Key, export: &Export) -> Result<bool> {
        let damage = self.catalog().get::<Damage>(&key.path()).await?.unwrap_or_default();
        let state = Name::new(&export.snapshot).ok();
        Ok(damage.lists(state.as_ref()) && !damage.is_out_of_reach(state.as_ref()))
    }

    /// Records what a walk found, as far as that still holds. `loss` is from before it began.
    async fn note_verified(
        &self,
        key: &Key,
        export: &Export,
        finding: Finding,
        loss: Loss,
    ) -> Result<()> {
        let ok = finding == Finding::Whole;
        let (members, snapshot) = (self.members(), &Name::new(&export.snapshot).ok());
        // With a node down, a chunk that has no copy within reach need not be lost.
        let are_all_up = members.with_role(Role::Storage).all(|node| members.is_up(&node.name));
        self.transact(|tx| async move {
            // Without its pin, the walk may have missed what was only collected.
            Lease::find(&tx, &key.project, &export.id).await?.ok_or_else(|| {
                Error::NotFound(format!(
                    "this `verify` of {key} was ended, as by the flock's deletion"
                ))
            })?;
            let holds = if ok { Loss::read(&tx).await?.floor == loss.floor } else { are_all_up };
            if !holds {
                return Ok(());
            }
            if let Some(name) = snapshot {
                let flock = Flock::load(&tx, key).await?;
                let is_same = match flock.entry(name) {
                    Ok(entry) => {
                        flock.contents(&tx, entry).await?.same_content(&export.description)
                    }
                    Err(_) => false,
                };
                if !is_same {
                    // The name means something else now, but other snapshots may share what is lost.
                    return if ok { Ok(()) } else { Ok(Loss::record(&tx).await?) };
                }
            }
            match ok {
                true => mend::note(&tx, key, snapshot.as_ref(), &export.description, true).await,
                false => mend::note_lack(&tx, key, snapshot.as_ref(), finding).await,
            }
        })
        .await
    }

    async fn verify_all(
        &self,
        flock: &Name,
        export: &Export,
        lost_profiles: &[Root],
    ) -> Result<(Verified, Broken)> {
        let mut report = Verified {
            flock: flock.to_string(),
            snapshot: export.snapshot.clone(),
            ..Default::default()
        };
        let mut roots: Vec<(String, Root)> = Vec::new();
        for (vm, disk, image) in export.description.images() {
            roots.push((format!("{vm}/{disk}"), image.root));
            let profile = image.profile.filter(|profile| !lost_profiles.contains(profile));
            roots.extend(profile.map(|profile| (format!("{vm}/{disk} (boot profile)"), profile)));
        }
        for spec in export.description.specs() {
            let boot = [("kernel", spec.kernel), ("initrd", spec.initrd)];
            let files = spec.files.iter().map(|(name, root)| (name.as_str(), Some(*root)));
            let named = boot.into_iter().chain(files);
            roots.extend(
                named.filter_map(|(name, root)| Some((format!("{}/{name}", spec.name), root?))),
            );
        }
        let all = Vec::from_iter(roots.iter().map(|(_, root)| *root));
        let broken = self.walk_maps(&all, Depth::Bytes, &mut report).await?;
        roots.retain(|(_, root)| broken.finding(root) != Finding::Whole);
        report.damaged = roots.into_iter().map(|(name, _)| name).collect();
        report.chunks = report.copies.iter().sum();
        report.missing = report.copies.first().copied().unwrap_or(0);
        report.copies_min = report.copies.iter().position(|count| *count > 0).unwrap_or(0) as u8;
        report.ok = report.damaged.is_empty() && report.missing == 0;
        Ok((report, broken))
    }

    /// Those of `roots` that lack a chunk, by the storage nodes' indexes. No data is read.
    pub(crate) async fn broken(&self, roots: Vec<Root>) -> Result<Vec<Root>> {
        Ok(self.survey_maps(&roots).await?.among(roots))
    }

    /// As [`Self::broken`], but a node that is down may have the chunk. Enough to fetch it again.
    pub(crate) async fn presumed_broken(&self, roots: Vec<Root>) -> Result<Vec<Root>> {
        Ok(self.walk_maps(&roots, Depth::Presumed, &mut Verified::default()).await?.among(roots))
    }

    /// As [`Self::broken`], and also tells what is lost from what is out of reach.
    pub(crate) async fn survey_maps(&self, roots: &[Root]) -> Result<Broken> {
        self.walk_maps(roots, Depth::Index, &mut Verified::default()).await
    }

    /// The pages of these maps that are presumed absent or to lack something below them, in batches.
    pub(crate) async fn incomplete_pages(&self, roots: &[Root]) -> Result<Vec<Vec<Fingerprint>>> {
        let broken = self.walk_maps(roots, Depth::Presumed, &mut Verified::default()).await?;
        Ok(Vec::from_iter(broken.pages.into_keys())
            .chunks(PAGES_PER_CALL)
            .map(<[_]>::to_vec)
            .collect())
    }

    /// Those of a batch of pages, and of their own chunks, that are presumed absent.
    pub(crate) async fn absent_at(&self, pages: &[Fingerprint]) -> Result<Vec<Fingerprint>> {
        let site = self.site.bulk().for_mending();
        let (mut absent, mut chunks) = (Vec::new(), Vec::new());
        for (id, found) in pages.iter().zip(site.search(pages).await?) {
            match found.and_then(|chunk| Page::decode(&chunk).ok()) {
                Some(page) => chunks.extend(page.extents().iter().map(|extent| extent.chunk)),
                None => absent.push(*id),
            }
        }
        let held = site.holds(&chunks).await?;
        absent.extend(chunks.into_iter().zip(held).filter(|(_, held)| !held).map(|(id, _)| id));
        Ok(absent)
    }

    async fn walk_maps(
        &self,
        roots: &[Root],
        depth: Depth,
        report: &mut Verified,
    ) -> Result<Broken> {
        let tops =
            roots.iter().copied().flat_map(Root::maps).filter_map(|root| Some(root.top?.page));
        let (mut broken, mut branches) = (Broken::default(), Vec::new());
        // A place counts the pages before it and not the holes, which is near enough among clones.
        let mut places = HashMap::new();
        let mut level: Vec<(u64, Fingerprint)> = tops.map(|top| (0, top)).collect();
        while !level.is_empty() {
            level.retain(|&(place, page)| *places.entry(page).or_insert(place) == place);
            level.sort_unstable();
            level.dedup();
            let in_flight = self.members().up_with_role(Role::Link).count().max(1) * CALLS_PER_NODE;
            let calls = stream::iter(calls(&std::mem::take(&mut level), depth));
            let mut replies = calls.map(|call| self.deal(call)).buffer_unordered(in_flight);
            while let Some((call, checked)) = replies.next().await.transpose()? {
                report.bytes += checked.bytes;
                broken.may_be_on.extend(checked.may_be_on);
                report.uncounted.extend(checked.uncounted.iter().map(Name::to_string));
                for (copies, count) in checked.copies {
                    report.copies.resize(report.copies.len().max(usize::from(copies) + 1), 0);
                    report.copies[usize::from(copies)] += count;
                }
                for (page, found) in call.pages.into_iter().zip(checked.pages) {
                    match found {
                        Found::Branch(children) => {
                            level.extend((places[&page] * FANOUT..).zip(children.iter().copied()));
                            branches.push((page, children));
                        }
                        Found::End(Finding::Whole) => {}
                        Found::End(lack) => _ = broken.pages.insert(page, lack),
                    }
                }
            }
            level.retain(|(_, page)| !places.contains_key(page));
        }
        // Maps differ in depth, so a branch may have been found after its parent or before it.
        loop {
            let mut has_risen = false;
            for (page, children) in branches.iter().rev() {
                let worst = children.iter().filter_map(|child| broken.pages.get(child)).max();
                if let Some(&worst) = worst {
                    has_risen |= broken.pages.insert(*page, worst) != Some(worst);
                }
            }
            if !has_risen {
                return Ok(broken);
            }
        }
    }

    /// Has some link node do the check, or this one if that node does not answer, or misses a
    /// storage node.
    async fn deal(&self, call: Check) -> Result<(Check, Checked)> {
        let peer = heir(&self.members(), &call.pages[0].to_string()).map(|node| node.peer());
        let reply = match peer.filter(|peer| peer.name != self.me) {
            Some(peer) => self.site.endpoint().call(&peer, &call, CALL_TIMEOUT).await.ok(),
            None => None,
        };
        let checked = match reply {
            Some(Ok(checked)) if checked.uncounted.is_empty() => checked,
            _ => check(&self.site.bulk(), &call.pages, call.depth).await?,
        };
        Ok((call, checked))
    }
}
