//! A storage node's part in a cycle. It lives in memory, so a restart takes the node out of the cycle.

use std::collections::{BTreeSet, HashSet};
use std::sync::{Arc, OnceLock};

use format::{Chunk, Fingerprint, Page};
use futures::future::join_all;
use parking_lot::Mutex;
use rpc::Router;
use site::{Settlement, Site, Standing, Storage};
use store::{Freed, Marked, Marking, Missing};

use crate::plan::Plan;
use crate::wire::{
    self, Begin, Deliver, End, Fault, Ping, Reach, Reseal, Save, StandsBy, Visit, Walk, WasCaughtUp,
};

/// Pages read before their marks are sent. At 1,024 chunks a page, a parcel stays under 12 MiB.
const BATCH_PAGES: usize = 1024;

struct Worker {
    site: Site,
    storage: Storage,
    /// The newest cycle heard of, and this node's part in it until it ends.
    current: Mutex<(u64, Option<Arc<Part>>)>,
    /// That of the first cycle heard of. No stamp from before this node started is higher.
    first_generation: OnceLock<u64>,
}

struct Part {
    /// A node sweeps only if its stamps were up to date at the start and nothing has changed since.
    standing: Option<Standing>,
    was_caught_up: bool,
    frontier: Mutex<Frontier>,
    marking: Mutex<Option<Marking>>,
    marked: Mutex<Option<Marked>>,
}

/// Holds only the pages that this node walks, never a data chunk.
#[derive(Default)]
struct Frontier {
    seen: HashSet<Fingerprint>,
    waiting: Vec<Visit>,
}

pub fn serve(site: Site, storage: Storage, router: &Router) {
    let (current, first_generation) = Default::default();
    let worker = &Arc::new(Worker { site, storage, current, first_generation });
    router.handle(|_, Ping| async {});
    router.handle_with(worker, |worker, _, WasCaughtUp { cycle }| async move {
        Ok(worker.part(cycle)?.was_caught_up)
    });
    router.handle_with(worker, |worker, _, request| blocking(move || worker.stands_by(request)));
    router.handle_with(worker, |worker, _, request| blocking(move || worker.begin(request)));
    router.handle_with(worker, |worker, _, request| blocking(move || worker.accept(request)));
    router.handle_with(worker, |worker, _, request| async move { worker.walk(request).await });
    router.handle_with(worker, |worker, _, request| blocking(move || worker.save(request)));
    router.handle_with(worker, |worker, _, request| blocking(move || worker.reseal(request)));
    router.handle_with(worker, |worker, _, request| blocking(move || worker.end(request)));
}

async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Fault> + Send + 'static,
) -> Result<T, Fault> {
    rpc::spawn_blocking(work).await.map_err(unreachable)?
}

fn unreachable(error: impl ToString) -> Fault {
    Fault::Unreachable(error.to_string())
}

/// Puts what was `found` in the gaps, in order.
fn fill(mut pages: Vec<Option<Chunk>>, found: Vec<Option<Chunk>>) -> Vec<Option<Chunk>> {
    let gaps = pages.iter_mut().filter(|page| page.is_none());
    gaps.zip(found).for_each(|(page, found)| *page = found);
    pages
}

impl Worker {
    fn part(&self, cycle: u64) -> Result<Arc<Part>, Fault> {
        let current = self.current.lock();
        current.1.clone().filter(|_| current.0 == cycle).ok_or(Fault::NotInCycle)
    }

    fn begin(&self, Begin { cycle, keep, least_stamp }: Begin) -> Result<u64, Fault> {
        let mut current = self.current.lock();
        if cycle <= current.0 {
            return Err(Fault::NotInCycle);
        }
        *current = (cycle, None);
        self.first_generation.get_or_init(|| least_stamp + 1);
        self.storage.store().stamp_at_least(least_stamp);
        current.1 = Some(Arc::new(Part {
            standing: self.storage.standing(),
            was_caught_up: self.storage.caught_up(),
            frontier: Mutex::default(),
            marking: Some(self.storage.store().marking(cycle, &keep)?).into(),
            marked: None.into(),
        }));
        Ok(self.storage.store().highest_stamp())
    }

    fn stands_by(
        &self,
        StandsBy { cycle, denied }: StandsBy,
    ) -> Result<Option<Vec<Fingerprint>>, Fault> {
        // A node answers searches at once, but has no standing until the catalog knows of its start.
        if self.part(cycle)?.standing.is_none() {
            return Ok(None);
        }
        Ok(self.storage.stands_by(&denied)?)
    }

    fn accept(&self, Deliver { cycle, reach, data, pages, visits }: Deliver) -> Result<(), Fault> {
        let part = self.part(cycle)?;
        {
            let Frontier { seen, waiting } = &mut *part.frontier.lock();
            waiting.extend(visits.into_iter().filter(|visit| seen.insert(visit.page)));
        }
        let mut marking = part.marking.lock();
        let marking = marking.as_mut().ok_or(Fault::NotInCycle)?;
        // A mark that cannot be kept makes `save` fail, so this node will not sweep. The others can.
        let _ = match reach {
            Reach::Whole => marking.add(&data, &pages),
            Reach::Arriving | Reach::Folded => marking.spare(&data, &pages),
        };
        Ok(())
    }

    async fn walk(&self, Walk { cycle, reach, plan }: Walk) -> Result<u64, Fault> {
        let plan = Arc::new(plan.is_well_formed().then_some(plan).ok_or(Fault::NotInCycle)?);
        let mut walked = 0;
        loop {
            let batch = {
                let part = self.part(cycle)?;
                let waiting = &mut part.frontier.lock().waiting;
                waiting.split_off(waiting.len().saturating_sub(BATCH_PAGES))
            };
            if batch.is_empty() {
                return Ok(walked);
            }
            walked += batch.len() as u64;
            let mut pages = match reach {
                Reach::Whole => self.read(&self.site, &batch).await?,
                Reach::Arriving => self.read_arriving(cycle, &plan, &batch).await?,
                Reach::Folded => self.read(&self.site.for_transfers(), &batch).await?,
            };
            if reach == Reach::Folded && pages.iter().any(Option::is_none) {
                // With a node away, "absent" can be wrong, and nothing could bring a fold's data back.
                wire::require_every_node(&self.site).await?;
                pages = self.read(&self.site, &batch).await?;
                wire::require_every_node(&self.site).await?;
            }
            let routes = plan.clone();
            let parcels = blocking(move || route(cycle, reach, &routes, &batch, &pages)).await?;
            wire::deliver(&self.site, &plan, &parcels).await?;
        }
    }

    /// Does not wait for nodes that are too few to have confirmed a page, so long as the nodes that
    /// deny it cannot have forgotten it.
    async fn read_arriving(
        &self,
        cycle: u64,
        plan: &Plan,
        visits: &[Visit],
    ) -> Result<Vec<Option<Chunk>>, Fault> {
        let site = self.site.for_transfers();
        let settlement = async || site.settlement().await.map_err(unreachable);
        let before = settlement().await?;
        let (pages, is_founded) = match &before {
            Some(before) => self.presume(&site, before, cycle, plan, visits).await?,
            None => (self.read(&site, visits).await?, false),
        };
        if pages.iter().all(Option::is_some) {
            return Ok(pages);
        }
        let after = settlement().await?;
        if !before.is_some_and(|before| before.has_lasted_until(after.as_ref())) {
            wire::require_members_up(&site).await?;
            return self.read(&self.site, visits).await;
        }
        if is_founded {
            return Ok(pages);
        }
        let pages = self.read(&self.site, visits).await;
        if pages.is_err() {
            // Says better what the cycle is waiting for.
            wire::require_every_node(&self.site).await?;
        }
        pages
    }

    /// Also says whether no node that denied a page can have forgotten it, if the settlement lasts.
    async fn presume(
        &self,
        site: &Site,
        settlement: &Settlement,
        cycle: u64,
        plan: &Plan,
        visits: &[Visit],
    ) -> Result<(Vec<Option<Chunk>>, bool), Fault> {
        let (pages, absent) = self.read_here(visits).await?;
        let (found, denials) = site.search_since(settlement, &absent).await.map_err(unreachable)?;
        let mut pages = fill(pages, found);

        let absent = visits.iter().zip(&pages).filter(|(_, page)| page.is_none());
        let keepers = Vec::from_iter(absent.map(|(visit, _)| plan.keepers(visit.page.prefix())));
        let owners = BTreeSet::from_iter(keepers.iter().copied().flatten());
        let owners = owners.into_iter().map(|&at| &plan.nodes[at]);
        let request = &WasCaughtUp { cycle };
        let owners = owners.filter(|owner| !settlement.excuses(&owner.name));
        let caught_up = Vec::from_iter(owners.map(|owner| wire::call(site, owner, request)));
        let stands_by = async |(name, denied)| {
            let Some(node) = plan.nodes.iter().find(|node| node.name == name) else {
                return Ok(None);
            };
            wire::call(site, node, &StandsBy { cycle, denied }).await
        };
        let ask_all = || join_all(Vec::from_iter(denials.clone().into_iter().map(&stands_by)));
        let (caught_up, mut stand_by) = futures::join!(join_all(caught_up), ask_all());
        // A stand-in may have been repaired and have handed its copy to owners that had already answered.
        stand_by.extend(ask_all().await);
        let arrived = Option::<Vec<_>>::from_iter(stand_by.into_iter().map(|it| it.ok().flatten()));
        let is_founded = keepers.iter().all(|keepers| keepers.len() > 1)
            && caught_up.iter().all(|answer| matches!(answer, Ok(true)));
        let Some(arrived) = arrived.filter(|_| is_founded) else { return Ok((pages, false)) };

        // These may have been lost and repaired since they were denied, so nothing is presumed of them.
        let arrived: HashSet<_> = arrived.into_iter().flatten().collect();
        let slots = visits.iter().map(|visit| visit.page).zip(&mut pages);
        let (ids, slots): (Vec<_>, Vec<_>) = slots.filter(|(id, _)| arrived.contains(id)).unzip();
        let found = self.site.search(&ids).await.map_err(unreachable)?;
        slots.into_iter().zip(found).for_each(|(slot, page)| *slot = page);
        Ok((pages, true))
    }

    /// Reads pages from this node's store, or from another copy where that fails.
    async fn read(&self, site: &Site, visits: &[Visit]) -> Result<Vec<Option<Chunk>>, Fault> {
        let (pages, absent) = self.read_here(visits).await?;
        Ok(fill(pages, site.search(&absent).await.map_err(unreachable)?))
    }

    /// Also names those that are not here.
    async fn read_here(
        &self,
        visits: &[Visit],
    ) -> Result<(Vec<Option<Chunk>>, Vec<Fingerprint>), Fault> {
        let (store, ids) = (self.storage.store().clone(), visits.iter().map(|visit| visit.page));
        let wanted: Vec<_> = ids.clone().collect();
        let pages: Vec<_> = blocking(move || {
            let copies = store.get(&wanted).unwrap_or_else(|_| vec![None; wanted.len()]);
            Ok(copies.into_iter().zip(wanted).map(|(copy, id)| copy?.open(id).ok()).collect())
        })
        .await?;
        let absent: Vec<_> =
            ids.zip(&pages).filter(|(_, page)| page.is_none()).map(|(id, _)| id).collect();
        Ok((pages, absent))
    }

    fn save(&self, Save { cycle, plan }: Save) -> Result<Missing, Fault> {
        let part = self.part(cycle)?;
        let marking = part.marking.lock().take().filter(|_| plan.is_well_formed());
        *part.frontier.lock() = Frontier::default();
        let ranges = || plan.ranges(self.site.endpoint().name());
        let marked = marking.ok_or(Fault::NotInCycle)?.finish(&ranges())?;
        Ok(part.marked.lock().insert(marked).missing.clone())
    }

    fn reseal(&self, Reseal { cycle, stamp, below }: Reseal) -> Result<(), Fault> {
        let marked = self.part(cycle)?.marked.lock().take();
        if let Some((marked, stamp)) = marked.zip(stamp) {
            marked.reseal(stamp)?;
        }
        Ok(self.storage.store().expire_seals(below)?)
    }

    fn end(&self, End { cycle, sweep }: End) -> Result<Freed, Fault> {
        let part = self.part(cycle)?;
        let mut current = self.current.lock();
        if current.0 == cycle {
            current.1 = None;
        }
        drop(current);
        let Some(sweep) = sweep else { return Ok(Freed::default()) };
        let has_stamps = part.standing.is_some() && part.standing == self.storage.standing();
        if !has_stamps && !self.storage.started_in().is_some_and(|start| sweep.outdates(start)) {
            return Err(Fault::CatchingUp);
        }
        // The other owners may have failed to replay the same raises.
        let is_outdated = self.first_generation.get().is_some_and(|&first| sweep.outdates(first));
        if self.storage.store().may_lack_stamps() && !is_outdated {
            return Err(Fault::CatchingUp);
        }
        Ok(self.storage.store().sweep(sweep.below, &sweep.cycles)?)
    }
}

/// Sorts what these pages lead to by the node that must hear of it. Seals are not consulted: a fold
/// leaves its pages unsealed, and a writer's seal says nothing about this cycle's marks.
fn route(
    cycle: u64,
    reach: Reach,
    plan: &Plan,
    visits: &[Visit],
    pages: &[Option<Chunk>],
) -> Result<Vec<Deliver>, Fault> {
    let mut parcels = wire::empty_parcels(cycle, plan, reach);
    for (&Visit { page, pin }, chunk) in visits.iter().zip(pages) {
        let damaged = |cause| Fault::DamagedMap { pin, cause };
        let mut children = match (chunk.as_ref().map(Page::decode), reach) {
            (Some(Ok(decoded)), _) => decoded.children(),
            // It has yet to arrive, or no node has it.
            (_, Reach::Arriving) | (None, Reach::Folded) => Vec::new(),
            (Some(Err(error)), _) => return Err(damaged(error.to_string())),
            (None, _) => return Err(damaged(format!("no live node has page {page}"))),
        };
        children.dedup();
        plan.keepers(page.prefix()).iter().for_each(|&node| parcels[node].pages.push(page));
        for child in children {
            if child.is_page() {
                parcels[plan.walker(child)].visits.push(Visit { page: child, pin });
            } else {
                let prefix = child.prefix();
                plan.keepers(prefix).iter().for_each(|&node| parcels[node].data.push(prefix));
            }
        }
    }
    Ok(parcels)
}

#[cfg(test)]
#[path = "worker_tests.rs"]
mod tests;
