//! One cycle, from the coordinator's side. Its own work grows with the pins and the nodes only.

use std::collections::{BTreeSet, HashSet};
use std::ops::ControlFlow;

use catalog::{CatalogError, Restored, Txn};
use format::Name;
use futures::future::join_all;
use rpc::{Method, Peer};
use site::{Generation, HoldRecord, Partition, Pin, Reprieve, Site};
use tree::Why;

use crate::holds::{self, Holds};
use crate::plan::Plan;
use crate::records::{Ahead, Holes, KEY, note_holes};
use crate::rules::{Bounds, Finished, Floor, History, Sweep, accounted_below};
use crate::shelter::{LockedDamage, LostPages, Shelter};
use crate::wire::{
    self, Begin, End, Fault, HasMarks, MarkAll, Reach, Reseal, Save, Visit, Walk, Walked,
};
use crate::{Error, Report};

const ROOTS_PER_DELIVERY: usize = 65_536;

/// A cycle that has marked and resealed. It is safe to sweep it at any later time, or never.
pub struct Cycle {
    site: Site,
    number: u64,
    nodes: Vec<Peer>,
    sweep: Option<Sweep>,
    accounted_below: u64,
    /// `None` if a lost page fails the cycle.
    lost: Option<LostPages>,
    report: Report,
}

/// Each pin's key with its top pages.
type Pins = Vec<(String, Vec<format::Fingerprint>)>;

/// The pins and holds at one instant.
struct Listing {
    whole: Pins,
    /// The pins whose transfers are still open.
    arriving: Pins,
    /// Those that have not been overtaken.
    holds: Holds,
    /// Whether every transfer's hold has protected its first floor all along.
    are_transfers_held: bool,
    /// The floors at which all the open holds began.
    first_floors: Vec<u64>,
}

impl Cycle {
    /// Runs a cycle up to its sweep, taking over from any other. Most callers want
    /// [`crate::run_cycle`], which takes turns instead.
    pub async fn mark(site: &Site) -> Result<Self, Error> {
        Self::mark_without(site, &[]).await
    }

    pub(crate) async fn mark_without(site: &Site, left_out: &[Name]) -> Result<Self, Error> {
        let mut cycle = Self {
            site: site.clone(),
            number: 0,
            nodes: Vec::new(),
            sweep: None,
            accounted_below: 0,
            lost: None,
            report: Report::default(),
        };
        let marked = cycle.run(left_out).await;
        if marked.is_err() {
            // Frees the nodes' memory and temporary files.
            cycle.ask_all(&End { cycle: cycle.number, sweep: None, accounted_below: 0 }).await;
        }
        let hole = match &marked {
            Err(Error::DamagedMap { cause, .. }) => Some(cause.clone()),
            // Seals must not vouch for what may stay out of reach.
            Err(error @ Error::UnknownMap { unheard, pin })
                if !pin.starts_with(Pin::SENT)
                    && (unheard.has(Why::GivenUp) || unheard.has(Why::ReadErrors)) =>
            {
                Some(error.to_string())
            }
            _ => None,
        };
        if let Some(cause) = hole {
            note_holes(site, Some(Holes::Map(cause))).await?;
        }
        marked.map(|()| cycle)
    }

    /// False if a hold made it pointless, so that it asked no node for anything.
    pub fn has_run(&self) -> bool {
        self.number != 0
    }

    /// Has every node that is able to delete its garbage.
    pub async fn sweep(mut self) -> Report {
        let (sweep, accounted_below) = (self.sweep.take(), self.accounted_below);
        let request = End { cycle: self.number, sweep, accounted_below };
        let answers = self.ask_all(&request).await;
        for freed in self.warn_of_faults(answers, "did not sweep").into_iter().flatten() {
            self.report.bytes_freed += freed.bytes;
            self.report.chunks_freed += freed.chunks;
        }
        self.report
    }

    async fn run(&mut self, left_out: &[Name]) -> Result<(), Error> {
        let site = self.site.clone();
        let catalog = site.catalog();
        let survey = catalog.transact(|tx| async move {
            futures::try_join!(history(&tx), Generation::read(&tx), tx.list::<HoldRecord>(""))
        });
        let (past, Generation { g }, holds) = survey.await?;
        crate::require_no_fork(&site).await?;
        catalog.transact(|tx| async move { Ahead::require_none(&tx).await }).await?;
        let holds = holds::close_abandoned(&site, holds, g).await?;
        let firm = holds.iter().filter(|(_, hold)| hold.trusts_seals() && !holds::gives_way(hold));
        if let Some((id, _)) =
            oldest(firm).filter(|(_, hold)| past.is_blocked_by(hold.present_floor()))
        {
            (self.report.generation, self.report.blocked_by) = (g, Some(id.clone()));
            self.report.warnings.push("no cycle ran, and none will until then".into());
            return Ok(());
        }

        let (past, generation) = catalog.transact(claim).await?;
        (self.number, self.report.generation) = (past.cycle, generation);
        // After the claim, so no other cycle changes the shelter unless this one comes to nothing.
        let read = |tx: Txn| async move {
            futures::try_join!(tx.get::<Shelter>(KEY), LockedDamage::exists(&tx))
        };
        let (shelter, passes_lost) = catalog.transact(read).await?;
        self.lost = passes_lost.then(LostPages::default);
        let keep = shelter.iter().map(|it| it.cycle).chain(past.cycles()).collect();
        let plan = self.begin(keep, left_out).await?;
        holds::overtake(&site, &holds, generation).await?;
        // After the claim, so a hold that this misses has either pinned its roots or got a new floor.
        let Listing { whole, arriving, holds, are_transfers_held, first_floors } =
            list(&site).await?;
        let floor = |hold: &HoldRecord| Floor {
            floor: hold.present_floor(),
            trusts_seals: hold.trusts_seals(),
        };
        let bounds = Bounds::new(generation, holds.iter().map(|(_, hold)| floor(hold)));
        let stale = holds.iter().filter(|(_, hold)| holds::holds_back(hold, generation));
        self.report.blocked_by = oldest(stale).map(|(id, _)| id.clone());
        // In this order, since a page is walked only once.
        let (former, whole) = whole.into_iter().partition(|(key, _)| key.starts_with(Pin::FORMER));
        self.walk(&plan, &whole, Reach::Whole).await?;
        let (sent, folded) = arriving.into_iter().partition(|(key, _)| key.starts_with(Pin::SENT));
        let reach = if are_transfers_held { Reach::Held } else { Reach::Sent };
        let sent = self.walk(&plan, &sent, reach).await?;
        let reach =
            if sent.pages > 0 && !sent.were_some_absent { Reach::Own } else { Reach::Folded };
        let folded = self.walk(&plan, &folded, reach).await?;
        self.walk(&plan, &former, Reach::Held).await?;
        let shelter = self.shelter(&plan, shelter).await?;
        let saved = self.ask_all(&Save { cycle: self.number, plan: plan.clone() }).await;
        let saved = self.warn_of_faults(saved, "could not keep its marks");
        let faulty = self.nodes.iter().zip(&saved).filter_map(|(peer, saved)| {
            saved.as_ref()?.has_read_errors.then_some(peer.name.clone())
        });
        let faulty = BTreeSet::from_iter(faulty);
        let missing = Vec::from_iter(saved.into_iter().map(|saved| Some(saved?.missing)));
        let (mut unfound, layout) = (plan.unfound(&missing), site.fresh_layout().await?);
        let confirmed = unfound.is_empty() && shelter.is_none();
        unfound.retain(|&at| layout.iter().all(|layout| plan.all_looked(layout, at, &missing)));
        let (count, sum) = (unfound.len(), unfound.iter().copied().fold(0, u64::wrapping_add));

        let finished = Finished { cycle: self.number, generation };
        self.sweep = catalog.transact(|tx| finish(tx, finished, bounds, shelter)).await?;
        if let Some(sweep) = &self.sweep {
            let is_all_found = confirmed && folded.pages == 0;
            self.accounted_below = accounted_below(sweep, is_all_found, first_floors);
        }
        if confirmed {
            note_holes(&site, None).await?;
        } else if count == 0 {
            let warning = "not every node could say what it has, so no map was resealed";
            self.report.warnings.push(warning.into());
        } else {
            note_holes(&site, Some(Holes::Chunks { count, sum })).await?;
            self.report.warnings.push(describe_unfound(&site, &unfound, &faulty));
        }
        let stamp = confirmed.then_some(generation);
        let reseal = Reseal { cycle: self.number, stamp, below: bounds.seals };
        let resealed = self.ask_all(&reseal).await;
        self.warn_of_faults(resealed, "did not reseal");
        Ok(())
    }

    /// Enlists the storage nodes that answer and are up.
    async fn begin(&mut self, keep: Vec<u64>, left_out: &[Name]) -> Result<Plan, Error> {
        let layout = self.site.fresh_layout().await?;
        let layout = layout.ok_or(Error::Unavailable("the site has no storage yet".into()))?;
        let members = self.site.catalog().members_loaded().await.borrow().clone();
        self.nodes =
            layout.members().iter().filter_map(|m| Some(members.get(&m.name)?.peer())).collect();
        let least_stamp = self.report.generation - 1;
        let request = &Begin { cycle: self.number, keep, least_stamp };
        let enlist = async |peer: &Peer| {
            if left_out.contains(&peer.name) {
                return Err(Fault::Unreachable("it failed twice in the walk".into()));
            }
            let stamp = wire::call(&self.site, peer, request).await?;
            wire::require_up(&self.site, peer).await.map(|()| stamp)
        };
        let answers = join_all(Vec::from_iter(self.nodes.iter().map(enlist))).await;
        let stamps = self.warn_of_faults(answers, "took no part");
        // Read again, since a loss moves the generation too.
        let read = |tx| async move { Generation::read(&tx).await };
        let Generation { g: generation } = self.site.catalog().transact(read).await?;
        let mut joined = Vec::new();
        for (peer, stamp) in self.nodes.iter().zip(stamps) {
            let Some(stamp) = stamp else { continue };
            if stamp > generation {
                self.site.catalog().put(&peer.name, &Ahead { stamp, generation }).await?;
            }
            joined.push(peer.clone());
        }
        self.site.catalog().transact(|tx| async move { Ahead::require_none(&tx).await }).await?;
        self.nodes = joined;
        let plan = Plan::new(&layout, self.nodes.clone());
        let plan = plan.ok_or_else(|| Error::Unavailable(self.report.warnings.join("; ")))?;
        self.nodes = plan.nodes.clone();
        Ok(plan)
    }

    /// Marks everything below the pins, in rounds. Any failure here ends the cycle.
    async fn walk(&mut self, plan: &Plan, pins: &Pins, reach: Reach) -> Result<Walked, Error> {
        let mut all = Walked::default();
        if pins.is_empty() {
            return Ok(all);
        }
        let tops = (0..)
            .zip(pins)
            .flat_map(|(pin, (_, tops))| tops.iter().map(move |&page| Visit { page, pin }));
        let tops: Vec<_> = tops.collect();
        for visits in tops.chunks(ROOTS_PER_DELIVERY) {
            let mut parcels = wire::empty_parcels(self.number, plan, reach);
            visits.iter().for_each(|&visit| parcels[plan.walker(visit.page)].visits.push(visit));
            let delivered = wire::deliver(&self.site, plan, &parcels).await;
            delivered.map_err(|fault| Error::Unavailable(fault.to_string()))?;
        }
        let request = Walk {
            cycle: self.number,
            plan: plan.clone(),
            reach,
            passes_lost: self.lost.is_some(),
        };
        let key = |pin: u32| pins.get(pin as usize).map(|(key, _)| key.clone()).unwrap_or_default();
        // In a round where nobody walks, nobody delivers either, so nothing is left waiting.
        loop {
            let before = all.pages;
            for (answer, peer) in self.ask_all(&request).await.into_iter().zip(&self.nodes) {
                let walked = answer.map_err(|fault| match fault {
                    Fault::DamagedMap { pin, cause } => Error::DamagedMap { pin: key(pin), cause },
                    Fault::Unknown { pin, unheard } => Error::UnknownMap { pin: key(pin), unheard },
                    fault => Error::Node { node: peer.name.clone(), cause: fault.to_string() },
                })?;
                all.pages += walked.pages;
                all.were_some_absent |= walked.were_some_absent;
                self.lost = self.lost.map(|lost| lost.and(walked.lost));
            }
            if all.pages == before {
                self.report.pages_marked += all.pages;
                return Ok(all);
            }
        }
    }

    /// The shelter for the pages that the walks have missed: the `last` one if that still serves.
    async fn shelter(
        &mut self,
        plan: &Plan,
        last: Option<Shelter>,
    ) -> Result<Option<Shelter>, Error> {
        let Some(lost) = self.lost.filter(|lost| lost.count > 0) else { return Ok(None) };
        self.report.warnings.push(
            "a locked snapshot is damaged and a map has lost a page, so only what was stored after that \
             was found is freed; mend what `status` names as damaged"
                .into(),
        );
        let layout = self.site.fresh_layout().await?;
        let are_all_here = layout.as_ref().is_some_and(|layout| {
            layout.members().iter().all(|it| self.nodes.iter().any(|node| node.name == it.name))
        });
        if let Some(last) = last.filter(|last| last.lost == lost) {
            // A node without its marks sweeps nothing, which is safe.
            let answers = self.ask_all(&HasMarks { cycle: last.cycle, plan: plan.clone() }).await;
            if !are_all_here || answers.iter().all(|has| !matches!(has, Ok(false))) {
                return Ok(Some(last));
            }
        }
        if !are_all_here {
            return Err(Error::Unavailable(
                "a map has lost a page, and not every node took part".into(),
            ));
        }
        // Under one layout a chunk moves at most once, so it cannot slip between the nodes twice.
        for _ in 0..2 {
            let answers = self.ask_all(&MarkAll { cycle: self.number, plan: plan.clone() }).await;
            for (answer, peer) in answers.into_iter().zip(&self.nodes) {
                answer.map_err(|fault| Error::Node {
                    node: peer.name.clone(),
                    cause: fault.to_string(),
                })?;
            }
        }
        if self.site.fresh_layout().await?.map(|it| it.version()) != layout.map(|it| it.version()) {
            return Err(Error::Unavailable("the storage nodes changed during the cycle".into()));
        }
        Ok(Some(Shelter { cycle: self.number, lost }))
    }

    async fn ask_all<T, M>(&self, request: &M) -> Vec<Result<T, Fault>>
    where
        M: Method<Reply = Result<T, Fault>>,
    {
        let calls: Vec<_> =
            self.nodes.iter().map(|peer| wire::call(&self.site, peer, request)).collect();
        join_all(calls).await
    }

    /// For steps that a node may fail without harm to the rest.
    fn warn_of_faults<T>(&mut self, answers: Vec<Result<T, Fault>>, what: &str) -> Vec<Option<T>> {
        let warnings = &mut self.report.warnings;
        let answers = self.nodes.iter().zip(answers).map(|(peer, answer)| {
            answer.inspect_err(|fault| warnings.push(format!("{} {what}: {fault}", peer.name))).ok()
        });
        answers.collect()
    }
}

/// The `faulty` nodes give read errors.
fn describe_unfound(site: &Site, prefixes: &BTreeSet<u64>, faulty: &BTreeSet<Name>) -> String {
    let partitions = BTreeSet::from_iter(prefixes.iter().map(|&at| Partition::of_prefix(at)));
    let absentees = site.absentees();
    let unasked =
        Vec::from_iter(partitions.into_iter().map(|it| &absentees.and_stand_ins_for(it) | faulty));
    if unasked.iter().any(BTreeSet::is_empty) {
        return "some pinned chunks were found on no node, so no map was resealed; `status` names \
                the damaged snapshots"
            .into();
    }
    let names = BTreeSet::from_iter(unasked.iter().flatten().map(Name::as_str));
    format!(
        "some pinned chunks are out of reach, and may be on {}, so no map was resealed; start each, \
         or remove it if it is lost",
        Vec::from_iter(names).join(" or ")
    )
}

pub(crate) async fn history(tx: &Txn) -> Result<History, CatalogError> {
    Ok(tx.get(KEY).await?.unwrap_or_default())
}

/// Fences off earlier cycles, and settles this one's generation.
async fn claim(tx: Txn) -> Result<(History, u64), CatalogError> {
    let (mut history, mut generation) = futures::try_join!(history(&tx), Generation::read(&tx))?;
    if history.needs_new_generation(generation.g) {
        generation = Generation::raise(&tx).await?;
    }
    history.cycle = tx.next_number(history.cycle).await?;
    tx.put(KEY, &history);
    // After a restore only the operator starts the first cycle.
    tx.delete::<Reprieve>(Reprieve::KEY);
    site::LostWitnesses::dismiss(&tx).await?;
    Ok((history, generation.g))
}

async fn finish(
    tx: Txn,
    finished: Finished,
    bounds: Bounds,
    shelter: Option<Shelter>,
) -> Result<Option<Sweep>, Error> {
    let (mut history, restored) =
        futures::try_join!(history(&tx), tx.get::<Restored>(Restored::KEY))?;
    let mut sweep = history.finish(finished, bounds).ok_or(Error::Superseded)?;
    tx.put(KEY, &history);
    match shelter {
        Some(shelter) => tx.put(KEY, &shelter),
        None => tx.delete::<Shelter>(KEY),
    }
    if let Some(shelter) = shelter.filter(|it| !sweep.cycles.contains(&it.cycle)) {
        sweep.cycles.insert(0, shelter.cycle);
    }
    // A hold from before a restore may trust the seals of cycles that the backup never heard of.
    Ok(restored.is_none_or(|restored| sweep.below + 1 >= restored.number_floor).then_some(sweep))
}

async fn list(site: &Site) -> Result<Listing, CatalogError> {
    let read = |tx: Txn| async move {
        let mut holds = tx.list::<HoldRecord>("").await?;
        let open: HashSet<_> = holds.iter().map(|(id, _)| id).collect();
        let (mut whole, mut arriving) = (Pins::new(), Pins::new());
        let sort = |key, pin: Pin| {
            let is_arriving = pin.covered_by.as_ref().is_some_and(|id| open.contains(id));
            let tops = pin.tops().collect();
            if is_arriving { &mut arriving } else { &mut whole }.push((key, tops));
            ControlFlow::Continue(())
        };
        tx.scan("", sort).await?;
        let first_floors = holds.iter().map(|(_, hold)| hold.floor).collect();
        let mut transfers = holds.iter().map(|(_, hold)| hold).filter(|hold| !hold.expires());
        let are_transfers_held = transfers.all(|hold| !hold.overtaken && hold.renewed.is_none());
        holds.retain(|(_, hold)| !hold.overtaken);
        Ok(Listing { whole, arriving, holds, are_transfers_held, first_floors })
    };
    site.catalog().transact(read).await
}

fn oldest<'a>(
    holds: impl IntoIterator<Item = &'a (String, HoldRecord)>,
) -> Option<&'a (String, HoldRecord)> {
    holds.into_iter().min_by_key(|(_, hold)| hold.present_floor())
}
