//! A storage node's part in a cycle. It lives in memory, so a restart takes the node out of the cycle.

use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use format::{Chunk, Fingerprint, Page};
use parking_lot::Mutex;
use rpc::{Crew, Router};
use site::{Lookup, Site, Standing, Storage};
use store::{Freed, Marked, Marking};

use crate::plan::Plan;
use crate::shelter::LostPages;
use crate::wire::{
    self, Begin, Deliver, End, Fault, HasMarks, MarkAll, Ping, Reach, Reseal, Save, Saved, Visit,
    Walk, Walked,
};

/// Pages read before their marks are sent. At 1,024 chunks a page, a parcel stays under 12 MiB.
const BATCH_ENTRIES: usize = 65_536;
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

/// A page, or the reason why nothing below it need be marked.
enum Sought {
    Found(Chunk),
    Absent(site::Proof),
    /// See [`Reach::Held`], and [`crate::shelter`].
    Held,
}

pub fn serve(site: Site, storage: Storage, router: &Router) {
    let (current, first_generation) = Default::default();
    let worker = &Arc::new(Worker { site, storage, current, first_generation });
    router.handle(|_, Ping| async {});
    router.handle_with(worker, |worker, _, request| blocking(move || worker.begin(request)));
    // Every other node sends these at once, and they take turns at one lock.
    let accepting = Crew::new(1);
    router.handle_with(worker, move |worker, _, request| {
        accepting.run(move || worker.accept(request))
    });
    router.handle_with(worker, |worker, _, request| async move { worker.walk(request).await });
    router.handle_with(worker, |worker, _, request| blocking(move || worker.has_marks(request)));
    router.handle_with(worker, |worker, _, request| async move { worker.mark_all(request).await });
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

impl Worker {
    fn part(&self, cycle: u64) -> Result<Arc<Part>, Fault> {
        let current = self.current.lock();
        let is_current = current.0 == cycle && self.is_of_this_epoch(cycle);
        current.1.clone().filter(|_| is_current).ok_or(Fault::NotInCycle)
    }

    /// A restored catalog may pin what the one before it called garbage.
    fn is_of_this_epoch(&self, cycle: u64) -> bool {
        cycle >= *self.site.catalog().latest_restore().borrow()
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
            frontier: Mutex::default(),
            marking: Some(self.storage.store().marking(cycle, &keep)?).into(),
            marked: None.into(),
        }));
        Ok(self.storage.store().highest_stamp())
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
            Reach::Sent | Reach::Held | Reach::Folded | Reach::Own => marking.spare(&data, &pages),
        };
        Ok(())
    }

    async fn walk(&self, Walk { cycle, reach, plan, passes_lost }: Walk) -> Result<Walked, Fault> {
        let plan = Arc::new(plan.is_well_formed().then_some(plan).ok_or(Fault::NotInCycle)?);
        let mut walked = Walked::default();
        loop {
            let batch = {
                let part = self.part(cycle)?;
                let waiting = &mut part.frontier.lock().waiting;
                waiting.split_off(waiting.len().saturating_sub(BATCH_PAGES))
            };
            if batch.is_empty() {
                return Ok(walked);
            }
            let mut pages = self.read(&batch, reach).await?;
            walked.pages += batch.len() as u64;
            walked.were_some_absent |= pages.iter().any(|page| !matches!(page, Sought::Found(_)));
            for page in pages.iter_mut().filter(|_| passes_lost) {
                if let (Sought::Absent(proof), Reach::Whole | Reach::Own) = (&*page, reach) {
                    walked.lost = walked.lost.and(LostPages::one(proof.chunk()));
                    *page = Sought::Held;
                }
            }
            let routes = plan.clone();
            let parcels = blocking(move || route(cycle, reach, &routes, &batch, &pages)).await?;
            wire::deliver(&self.site, &plan, &parcels).await?;
        }
    }

    fn has_marks(&self, HasMarks { cycle, plan }: HasMarks) -> Result<bool, Fault> {
        let plan = plan.is_well_formed().then_some(plan).ok_or(Fault::NotInCycle)?;
        Ok(self.storage.store().has_marks(cycle, &plan.ranges(self.site.endpoint().name())))
    }

    async fn mark_all(&self, MarkAll { cycle, plan }: MarkAll) -> Result<(), Fault> {
        let (plan, mut after) =
            (plan.is_well_formed().then_some(plan).ok_or(Fault::NotInCycle)?, None);
        loop {
            let store = self.storage.store().clone();
            let entries =
                blocking(move || Ok(store.list(0..=u64::MAX, after, BATCH_ENTRIES)?)).await?;
            let Some(last) = entries.last() else { return Ok(()) };
            after = Some(last.id);
            let mut parcels = wire::empty_parcels(cycle, &plan, Reach::Held);
            for prefix in entries.iter().map(|entry| entry.id.prefix()) {
                plan.keepers(prefix).iter().for_each(|&node| parcels[node].data.push(prefix));
            }
            wire::deliver(&self.site, &plan, &parcels).await?;
        }
    }

    /// Fails unless each page is found or can be done without.
    async fn read(&self, visits: &[Visit], reach: Reach) -> Result<Vec<Sought>, Fault> {
        let (site, ids) = (&self.site, Vec::from_iter(visits.iter().map(|visit| visit.page)));
        let mut pages = self.read_here(ids.clone()).await?;
        let missed = |pages: &[Option<Sought>]| -> (Vec<usize>, Vec<Fingerprint>) {
            (0..ids.len()).filter(|&at| pages[at].is_none()).map(|at| (at, ids[at])).unzip()
        };
        let (places, wanted) = missed(&pages);
        for (at, page) in places.into_iter().zip(site.find(&wanted).await.map_err(unreachable)?) {
            pages[at] = page.map(Sought::Found).or((reach == Reach::Held).then_some(Sought::Held));
        }
        let (places, wanted) = missed(&pages);
        let lookups = match reach {
            Reach::Sent => site.look_up_sent(&wanted).await,
            _ => site.look_up(&wanted).await,
        };
        for (at, lookup) in places.into_iter().zip(lookups.map_err(unreachable)?) {
            pages[at] = match lookup {
                Lookup::Present => None,
                Lookup::Absent(proof) => Some(Sought::Absent(proof)),
                Lookup::Unknown(unheard) => {
                    return Err(Fault::Unknown { pin: visits[at].pin, unheard });
                }
            };
        }
        let (places, wanted) = missed(&pages);
        for (at, page) in places.into_iter().zip(site.search(&wanted).await.map_err(unreachable)?) {
            pages[at] = page.map(Sought::Found);
        }
        Option::from_iter(pages)
            .ok_or_else(|| unreachable("a page is on its way between two nodes"))
    }

    async fn read_here(&self, ids: Vec<Fingerprint>) -> Result<Vec<Option<Sought>>, Fault> {
        let store = self.storage.store().clone();
        blocking(move || {
            let copies = store.get(&ids).unwrap_or_else(|_| vec![None; ids.len()]);
            let pages = copies.into_iter().zip(ids).map(|(copy, id)| copy?.open(id).ok());
            Ok(pages.map(|page| page.map(Sought::Found)).collect())
        })
        .await
    }

    fn save(&self, Save { cycle, plan }: Save) -> Result<Saved, Fault> {
        let part = self.part(cycle)?;
        let marking = part.marking.lock().take().filter(|_| plan.is_well_formed());
        *part.frontier.lock() = Frontier::default();
        let ranges = || plan.ranges(self.site.endpoint().name());
        let marked = marking.ok_or(Fault::NotInCycle)?.finish(&ranges())?;
        let missing = part.marked.lock().insert(marked).missing.clone();
        Ok(Saved { missing, has_read_errors: self.storage.store().has_read_errors() })
    }

    fn reseal(&self, Reseal { cycle, stamp, below }: Reseal) -> Result<(), Fault> {
        let marked = self.part(cycle)?.marked.lock().take();
        if let Some((marked, stamp)) = marked.zip(stamp) {
            marked.reseal(stamp)?;
        }
        Ok(self.storage.store().expire_seals(below)?)
    }

    fn end(&self, End { cycle, sweep, accounted_below }: End) -> Result<Freed, Fault> {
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
        if self.first_generation.get().is_some_and(|&first| first < accounted_below) {
            self.storage.store().write_off_gaps()?;
        }
        Ok(self
            .storage
            .store()
            .sweep_while(sweep.below, &sweep.cycles, || self.is_of_this_epoch(cycle))?)
    }
}

/// Sorts what these pages lead to by the node that must hear of it. Seals are not consulted: a fold
/// leaves its pages unsealed, and a writer's seal says nothing about this cycle's marks.
fn route(
    cycle: u64,
    reach: Reach,
    plan: &Plan,
    visits: &[Visit],
    pages: &[Sought],
) -> Result<Vec<Deliver>, Fault> {
    let mut parcels = wire::empty_parcels(cycle, plan, reach);
    for (&Visit { page, pin }, chunk) in visits.iter().zip(pages) {
        let damaged = |cause| Fault::DamagedMap { pin, cause };
        let mut children = match (chunk, reach) {
            (Sought::Found(chunk), _) => match Page::decode(chunk) {
                Ok(decoded) => decoded.children(),
                // Its transfer fails on it too.
                Err(_) if matches!(reach, Reach::Sent | Reach::Held) => Vec::new(),
                Err(error) => return Err(damaged(error.to_string())),
            },
            (Sought::Absent(proof), Reach::Whole | Reach::Own) => {
                return Err(damaged(format!("no node has page {}", proof.chunk())));
            }
            (Sought::Absent(_) | Sought::Held, _) => Vec::new(),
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
