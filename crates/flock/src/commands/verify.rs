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
use site::{Damage, Loss, Site};

use super::lease::Lease;
use crate::flocks::heir;
use crate::records::{Flock, Key};
use crate::{Error, Export, Flocks, Result, Verified, mend};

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
}

rpc::method!(Check, "flock.verify.v1" -> Result<Checked>);

/// As [`Check`], from the storage nodes' indexes alone.
#[derive(Serialize, Deserialize)]
struct LookUp(Check);

rpc::method!(LookUp, "flock.look-up.v1" -> Result<Checked>);

/// As [`LookUp`], at [`Depth::Presumed`].
#[derive(Serialize, Deserialize)]
struct Presume(Check);

rpc::method!(Presume, "flock.presume.v1" -> Result<Checked>);

#[derive(Clone, Copy, PartialEq)]
enum Depth {
    /// As `Index`, without waiting for nodes that are too few to have confirmed a chunk.
    Presumed,
    Index,
    /// As `Index`, passing what a node that was given up may have.
    Proven,
    Bytes,
}

#[derive(Default, Serialize, Deserialize)]
struct Checked {
    /// For each page, in order.
    pages: Vec<Found>,
    /// How many pages and chunks have each number of good copies.
    copies: BTreeMap<u8, u64>,
    bytes: u64,
}

#[derive(Serialize, Deserialize)]
enum Found {
    Branch(Vec<Fingerprint>),
    Whole,
    Damaged,
}

pub fn serve(flocks: &Flocks, router: &Router) {
    router.handle_with(&flocks.site.bulk(), |site, _, request: Check| async move {
        check(&site, &request.pages, Depth::Bytes).await
    });
    router.handle_with(&flocks.site.bulk(), |site, _, LookUp(request)| async move {
        check(&site, &request.pages, Depth::Index).await
    });
    router.handle_with(&flocks.site.bulk(), |site, _, Presume(request)| async move {
        check(&site, &request.pages, Depth::Presumed).await
    });
}

async fn check(site: &Site, ids: &[Fingerprint], depth: Depth) -> Result<Checked> {
    let site = &if depth == Depth::Presumed { site.for_mending() } else { site.clone() };
    let absentees = site.absentees();
    let is_excused = |id| depth == Depth::Proven && !absentees.that_may_have(id).is_empty();
    let found = match depth {
        Depth::Bytes => site.find(ids).await?,
        Depth::Index | Depth::Presumed | Depth::Proven => site.search(ids).await?,
    };
    let pages: Vec<_> = found.iter().map(|chunk| Page::decode(chunk.as_ref()?).ok()).collect();
    let mut sizes: BTreeMap<_, _> = ids.iter().map(|id| (*id, 0)).collect();
    for extent in pages.iter().flatten().flat_map(Page::extents) {
        sizes.insert(extent.chunk, chunk_bytes(&extent));
    }
    let all: Vec<_> = sizes.keys().copied().collect();
    let (copies, misfits) = match depth {
        Depth::Bytes => count_copies(site, ids, &pages).await?,
        Depth::Index | Depth::Presumed | Depth::Proven => {
            let counts = site.holds(&all).await?.into_iter().map(u8::from);
            (all.into_iter().zip(counts).collect(), HashSet::new())
        }
    };
    let is_good = |extent: &Extent| {
        copies[&extent.chunk] > 0 && !misfits.contains(&(extent.chunk, Some(chunk_bytes(extent))))
    };
    if depth == Depth::Bytes {
        let unread = ids.iter().zip(&found).filter(|(_, chunk)| chunk.is_none()).map(|(id, _)| id);
        let uncounted = copies.iter().filter(|(_, count)| **count == 0).map(|(id, _)| id);
        require_missing(site, &Vec::from_iter(unread.chain(uncounted).copied())).await?;
    }
    let passes = |extent: &Extent| is_good(extent) || is_excused(extent.chunk);
    let judge = |(at, page): (usize, Option<Page>)| match page {
        Some(page @ Page::Branch(_)) => Found::Branch(page.children().into_iter().collect()),
        Some(page) if page.extents().iter().all(passes) => Found::Whole,
        None if found[at].is_none() && is_excused(ids[at]) => Found::Whole,
        _ => Found::Damaged,
    };
    let mut checked = Checked {
        pages: pages.into_iter().enumerate().map(judge).collect(),
        bytes: sizes.values().sum(),
        ..Checked::default()
    };
    copies.values().for_each(|count| *checked.copies.entry(*count).or_default() += 1);
    Ok(checked)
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
) -> Result<(HashMap<Fingerprint, u8>, HashSet<(Fingerprint, Option<u64>)>)> {
    let mut due = BTreeSet::from_iter(ids.iter().map(|id| (*id, None)));
    let extents = pages.iter().flatten().flat_map(Page::extents);
    due.extend(extents.map(|extent| (extent.chunk, Some(chunk_bytes(&extent)))));
    let due = Vec::from_iter(due);
    let (mut copies, mut doubted) = (HashMap::new(), Vec::new());
    for (&(id, bytes), count) in due.iter().zip(site.copies_of_length(&due).await?) {
        copies.insert(id, count);
        doubted.extend((count == 0).then_some((id, bytes)));
    }
    // Where this finds a copy, either the length is wrong or a node has only now answered.
    let ids = Vec::from_iter(doubted.iter().map(|(id, _)| *id));
    copies.extend(ids.iter().copied().zip(site.copies(&ids).await?));
    doubted.retain(|(id, _)| copies[id] > 0);
    let again = site.copies_of_length(&doubted).await?;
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
        Ok(_) => Err(Error::Unavailable("some storage nodes did not answer; verify again".into())),
        Err(_) if are_several_down() => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Cuts pages that are in order of place into calls, between places where it can.
fn calls(level: &[(u64, Fingerprint)]) -> Vec<Check> {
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
                calls.push(Check { pages: pages.collect() });
                places = 1;
            }
        }
    }
    calls
}

impl Flocks {
    /// Damage is reported in the reply (`ok` is false), not as an error.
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
            let mut verified = self.verify_all(flock, &export).await?;
            if verified.missing > 0 {
                verified.may_be_on = self.unasked(key, &export).await?;
            }
            self.note_verified(key, &export, verified.ok, loss).await.map(|()| verified)
        };
        let verified = verify.await;
        drop(walking);
        let _ = lease.await;
        verified
    }

    /// The storage nodes that are down or given up, unless the state is known to have lost a chunk.
    async fn unasked(&self, key: &Key, export: &Export) -> Result<Vec<String>> {
        let damage = self.catalog().get::<Damage>(&key.path()).await?.unwrap_or_default();
        let (members, state) = (self.members(), Name::new(&export.snapshot).ok());
        if damage.lists(state.as_ref()) && !damage.is_out_of_reach(state.as_ref()) {
            return Ok(Vec::new());
        }
        let mut names = self.site.absentees().all();
        let stores = members.with_role(Role::Storage).map(|node| node.name.clone());
        names.extend(stores.filter(|name| !members.is_up(name)));
        Ok(names.iter().map(Name::to_string).collect())
    }

    /// Records what a walk found, as far as that still holds. `loss` is from before it began.
    async fn note_verified(&self, key: &Key, export: &Export, ok: bool, loss: Loss) -> Result<()> {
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
            mend::note(&tx, key, snapshot.as_ref(), &export.description, ok).await
        })
        .await
    }

    async fn verify_all(&self, flock: &Name, export: &Export) -> Result<Verified> {
        let mut report = Verified {
            flock: flock.to_string(),
            snapshot: export.snapshot.clone(),
            ..Default::default()
        };
        let mut roots: Vec<(String, Root)> = Vec::new();
        for (vm, disk, image) in export.description.images() {
            roots.push((format!("{vm}/{disk}"), image.root));
            roots.extend(
                image.profile.map(|profile| (format!("{vm}/{disk} (boot profile)"), profile)),
            );
        }
        for spec in export.description.specs() {
            let boot = [("kernel", spec.kernel), ("initrd", spec.initrd)];
            let files = spec.files.iter().map(|(name, root)| (name.as_str(), Some(*root)));
            let named = boot.into_iter().chain(files);
            roots.extend(
                named.filter_map(|(name, root)| Some((format!("{}/{name}", spec.name), root?))),
            );
        }
        let tops = roots.iter().filter_map(|(_, root)| Some(root.top?.page)).collect();
        let damaged = self.damaged_pages(tops, Depth::Bytes, &mut report).await?;
        roots.retain(|(_, root)| root.top.is_some_and(|top| damaged.contains(&top.page)));
        report.damaged = roots.into_iter().map(|(name, _)| name).collect();
        report.chunks = report.copies.iter().sum();
        report.missing = report.copies.first().copied().unwrap_or(0);
        report.copies_min = report.copies.iter().position(|count| *count > 0).unwrap_or(0) as u8;
        report.ok = report.damaged.is_empty() && report.missing == 0;
        Ok(report)
    }

    /// Those of `roots` that lack a chunk, by the storage nodes' indexes. No data is read.
    pub(crate) async fn broken(&self, roots: Vec<Root>) -> Result<Vec<Root>> {
        self.broken_at(roots, Depth::Index).await
    }

    /// As [`Self::broken`], but a node that is down may have the chunk. Enough to fetch it again.
    pub(crate) async fn presumed_broken(&self, roots: Vec<Root>) -> Result<Vec<Root>> {
        self.broken_at(roots, Depth::Presumed).await
    }

    /// As [`Self::broken`], and then those of them that lack a chunk which no node that was given up
    /// can have either.
    pub(crate) async fn broken_and_lost(&self, roots: Vec<Root>) -> Result<(Vec<Root>, Vec<Root>)> {
        let absentees = self.site.absentees();
        let broken = self.broken(roots).await?;
        let lost = match absentees.all().is_empty() {
            true => broken.clone(),
            false => self.broken_at(broken.clone(), Depth::Proven).await?,
        };
        Ok((broken, lost))
    }

    async fn broken_at(&self, mut roots: Vec<Root>, depth: Depth) -> Result<Vec<Root>> {
        roots.sort_unstable_by_key(|root| root.top.map(|top| top.page));
        roots.dedup();
        let tops = roots.iter().filter_map(|root| Some(root.top?.page)).collect();
        let damaged = self.damaged_pages(tops, depth, &mut Verified::default()).await?;
        roots.retain(|root| root.top.is_some_and(|top| damaged.contains(&top.page)));
        Ok(roots)
    }

    /// The pages and chunks below `roots` that are presumed lost, as far as the maps can be read.
    pub(crate) async fn lost_below(&self, roots: &[Root]) -> Result<Vec<Fingerprint>> {
        let mut lost = BTreeSet::new();
        for pages in self.incomplete_pages(roots).await? {
            lost.extend(self.absent_at(&pages).await?);
        }
        Ok(lost.into_iter().collect())
    }

    /// The pages of these maps that are presumed absent or to lack something below them, in batches.
    pub(crate) async fn incomplete_pages(&self, roots: &[Root]) -> Result<Vec<Vec<Fingerprint>>> {
        let tops = roots.iter().filter_map(|root| Some(root.top?.page)).collect();
        let damaged = self.damaged_pages(tops, Depth::Presumed, &mut Verified::default()).await?;
        Ok(Vec::from_iter(damaged).chunks(PAGES_PER_CALL).map(<[_]>::to_vec).collect())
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

    /// The pages that are damaged or have damage below them, among `tops` and their descendants.
    async fn damaged_pages(
        &self,
        tops: Vec<Fingerprint>,
        depth: Depth,
        report: &mut Verified,
    ) -> Result<HashSet<Fingerprint>> {
        let (mut damaged, mut branches) = (HashSet::new(), Vec::new());
        // A place counts the pages before it and not the holes, which is near enough among clones.
        let mut places = HashMap::new();
        let mut level: Vec<(u64, Fingerprint)> = tops.into_iter().map(|top| (0, top)).collect();
        while !level.is_empty() {
            level.retain(|&(place, page)| *places.entry(page).or_insert(place) == place);
            level.sort_unstable();
            level.dedup();
            let in_flight = self.members().up_with_role(Role::Link).count().max(1) * CALLS_PER_NODE;
            let calls = stream::iter(calls(&std::mem::take(&mut level)));
            let mut replies = calls.map(|call| self.deal(call, depth)).buffer_unordered(in_flight);
            while let Some((call, checked)) = replies.next().await.transpose()? {
                report.bytes += checked.bytes;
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
                        Found::Damaged => _ = damaged.insert(page),
                        Found::Whole => {}
                    }
                }
            }
            level.retain(|(_, page)| !places.contains_key(page));
        }
        // Maps differ in depth, so a branch may have been found after its parent or before it.
        loop {
            let above = |(_, children): &mut (_, Vec<_>)| {
                children.iter().any(|child| damaged.contains(child))
            };
            let above: Vec<_> = branches.extract_if(.., above).map(|(page, _)| page).collect();
            if above.is_empty() {
                return Ok(damaged);
            }
            damaged.extend(above);
        }
    }

    /// Has some link node do the check, or this one if that node does not answer.
    async fn deal(&self, call: Check, depth: Depth) -> Result<(Check, Checked)> {
        let peer = heir(&self.members(), &call.pages[0].to_string()).map(|node| node.peer());
        let reply = match peer.filter(|peer| peer.name != self.me && depth != Depth::Proven) {
            Some(peer) if depth == Depth::Index => {
                self.site.endpoint().call(&peer, &LookUp(call.clone()), CALL_TIMEOUT).await.ok()
            }
            Some(peer) if depth == Depth::Presumed => {
                self.site.endpoint().call(&peer, &Presume(call.clone()), CALL_TIMEOUT).await.ok()
            }
            Some(peer) => self.site.endpoint().call(&peer, &call, CALL_TIMEOUT).await.ok(),
            None => None,
        };
        let checked = match reply {
            Some(Ok(checked)) => checked,
            _ => check(&self.site.bulk(), &call.pages, depth).await?,
        };
        Ok((call, checked))
    }
}
