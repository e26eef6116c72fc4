//! Gets a set of chunks here, however many trips and other people's claims that takes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Instant;

use format::{Chunk, Fingerprint};
use futures::future::join_all;
use site::Holder;

use super::flight::{Arrived, Flight, Want};
use super::queue::Tier;
use super::{Job, LinkNode};
use crate::calls::Join;
use crate::code::Decoder;
use crate::metrics::{CALL_OVERHEAD_BYTES, METRICS, timed};
use crate::pulse::hedged;
use crate::remote::Remote;
use crate::wire::{Ask, Disk};
use crate::{Class, LinkError, site_for};

/// A round ends in nothing when a claim's holder fails, or another fetch takes the claim first.
const FRUITLESS_ROUNDS_MAX: u32 = 8;
/// A demand moves on to another of the source's link nodes this often before it fails.
const DEMAND_FAILURES_MAX: u32 = 1;

/// What a set of chunks is for.
#[derive(Clone)]
pub struct Errand {
    pub job: Arc<Job>,
    pub class: Class,
    pub tier: Tier,
    pub disk: Option<Disk>,
}

/// Counts the rounds since the set of chunks last shrank.
#[derive(Default)]
struct Rounds {
    left: usize,
    fruitless: u32,
}

impl Rounds {
    fn go_on(&mut self, wants: &[Want]) -> Result<bool, LinkError> {
        self.fruitless = if std::mem::replace(&mut self.left, wants.len()) == wants.len() {
            self.fruitless + 1
        } else {
            0
        };
        if self.fruitless > FRUITLESS_ROUNDS_MAX {
            return Err(LinkError::Unavailable(format!(
                "every fetch of chunk {} has failed; check the link",
                wants[0].id
            )));
        }
        Ok(!wants.is_empty())
    }
}

impl LinkNode {
    /// The chunks, as soon as they are verified. They are stored in the background.
    pub(super) async fn demand(
        self: &Arc<Self>,
        job: &Arc<Job>,
        ids: &[Fingerprint],
    ) -> Result<Vec<Chunk>, LinkError> {
        let began = Instant::now();
        let mut wants = distinct(ids.iter().copied().map(Want::by_id));
        let (mut got, mut rounds, mut failures) = (HashMap::new(), Rounds::default(), 0);
        // The first round only glances at the site, which takes one call and not three in turn.
        let mut needs_bytes = false;
        while rounds.go_on(&wants)? {
            let needs_bytes = std::mem::replace(&mut needs_bytes, true);
            let flown = self
                .fly_alone(job, Class::Demand, rand::random(), wants.clone(), needs_bytes)
                .await;
            let mut flight = match flown {
                Ok(flight) => flight,
                Err(error) if failures == DEMAND_FAILURES_MAX => return Err(error),
                Err(_) => {
                    failures += 1;
                    continue;
                }
            };
            got.extend(flight.found.drain(..).map(|chunk| (chunk.id(), chunk)));
            wants = distinct(flight.later.drain(..).chain(wants));
            wants.retain(|want| !got.contains_key(&want.id));
            self.spawn(async move {
                if let Err(error) = flight.land().await {
                    tracing::warn!(%error, "a guest was given chunks that could not be stored");
                }
            });
            let shown = timed(Class::Demand, "others", self.wait_on_holders(&wants, true)).await;
            got.extend(shown.into_iter().map(|chunk| (chunk.id(), chunk)));
            wants.retain(|want| !got.contains_key(&want.id));
            // Without this look, each of a crowd would claim a stored chunk in turn to find it.
            let ids: Vec<_> = wants.iter().map(|want| want.id).collect();
            let found = self.site.find(&ids).await.unwrap_or_default();
            got.extend(found.into_iter().flatten().map(|chunk| (chunk.id(), chunk)));
            wants.retain(|want| !got.contains_key(&want.id));
        }
        METRICS.demand_seconds.observe(began.elapsed().as_secs_f64());
        Ok(ids.iter().map(|id| got[id].clone()).collect())
    }

    /// Makes one trip, as quick as a guest's, for those of the chunks that nobody has or is fetching.
    /// `show` gets them before they are durable.
    pub(super) async fn hurry(
        self: &Arc<Self>,
        job: &Arc<Job>,
        flight: u64,
        ids: Vec<Fingerprint>,
        show: impl FnOnce(Arrived),
    ) -> Result<(), LinkError> {
        let wants = distinct(ids.into_iter().map(Want::by_id));
        let mut flight = self.fly_alone(job, Class::Demand, flight, wants, false).await?;
        flight.found.clear();
        show(flight.arrived.clone());
        flight.land().await.map(drop)
    }

    /// Those of `wants` that are not durable here, once each.
    pub(super) async fn lacking(
        &self,
        errand: &Errand,
        wants: Vec<Want>,
    ) -> Result<Vec<Want>, LinkError> {
        let mut wants = distinct(wants);
        if wants.is_empty() {
            return Ok(wants);
        }
        let ids: Vec<_> = wants.iter().map(|want| want.id).collect();
        let site = site_for(&self.site, errand.class);
        let held =
            timed(errand.class, "look", site.have_confirmed(&ids, errand.job.floor())).await?;
        let mut held = held.into_iter();
        wants.retain(|_| held.next() == Some(false));
        wants.shrink_to_fit();
        Ok(wants)
    }

    /// Returns once the chunks, which are distinct, are durable. `landed` hears of bytes as they
    /// become so. Dropping the future stops whatever has not yet been asked for.
    pub(super) async fn fetch(
        self: &Arc<Self>,
        errand: &Errand,
        mut wants: Vec<Want>,
        mut landed: impl FnMut(u64),
    ) -> Result<(), LinkError> {
        let mut rounds = Rounds::default();
        while rounds.go_on(&wants)? {
            let later = if errand.tier == Tier::Express {
                let mut flight =
                    self.fly_alone(&errand.job, errand.class, rand::random(), wants, false).await?;
                let left_off = std::mem::take(&mut flight.wants);
                [flight.land().await?, left_off].concat()
            } else {
                let mut reports =
                    errand.job.pairing.lanes(errand.class).submit(errand.clone(), wants);
                let mut later = Vec::new();
                while let Some(report) = reports.next().await {
                    let report = report?;
                    landed(report.landed_bytes);
                    later.extend(report.later);
                }
                later
            };
            timed(errand.class, "others", self.wait_on_holders(&later, false)).await;
            wants = self.lacking(errand, later).await?;
        }
        Ok(())
    }

    /// A trip on the shared connection, which waits for no credit.
    async fn fly_alone(
        self: &Arc<Self>,
        job: &Arc<Job>,
        class: Class,
        number: u64,
        wants: Vec<Want>,
        needs_bytes: bool,
    ) -> Result<Flight, LinkError> {
        let mut flight = Flight::board(self, job, class, number, wants, needs_bytes).await?;
        if !flight.wants.is_empty() {
            let items = flight.depart();
            let asked = postcard::to_stdvec(&items).map_or(0, |bytes| bytes.len());
            let ask = async |remote: Arc<Remote>| {
                let ask = Ask::alone(class, items.clone());
                let reply =
                    remote.ask(&remote.shared().await?, true, false, ask, Vec::new()).await?;
                Ok((remote, reply))
            };
            let remotes = &job.pairing.remotes;
            let first = remotes.pick_heard().map_or_else(|| job.pairing.remote(), Ok)?;
            let second = async { ask(remotes.pick_heard()?).await.ok() };
            let reply = hedged(ask(first.clone()), first.falls_silent(), second).await;
            let (remote, piece) = reply.map_err(|error| job.pairing.unreachable(error))?;
            let piece = piece.map_err(LinkError::Unavailable)?;
            flight.count_bytes(
                piece.bytes.len() as u64 + CALL_OVERHEAD_BYTES,
                asked as u64 + CALL_OVERHEAD_BYTES,
            );
            let chunks = flight.arrive(&remote, None, Decoder::default(), piece, drop).await?;
            flight.found.extend(chunks);
        }
        Ok(flight)
    }

    /// Waits until the fetches that hold these chunks' claims end, or if `urgent`, until they have
    /// the bytes. A holder that is dead or silent ends the wait too, and is passed over next time.
    async fn wait_on_holders(&self, wants: &[Want], urgent: bool) -> Vec<Chunk> {
        let mut held: BTreeMap<&Holder, Vec<Fingerprint>> = BTreeMap::new();
        for want in wants {
            if let Some(holder) = &want.holder {
                held.entry(holder).or_default().extend(urgent.then_some(want.id));
            }
        }
        let mut joins = Vec::new();
        for (holder, urgent) in held {
            let (peer, join) =
                (self.crew.peer(&holder.node), Join { flight: holder.flight, urgent });
            joins.push(async move {
                match join.urgent.is_empty() {
                    true => self.crew.call(&peer?, &join).await.ok(),
                    false => self.crew.call_unless_silent(&peer?, &join).await,
                }
            });
        }
        let chunks = join_all(joins).await.into_iter().flatten().flatten();
        chunks.filter_map(|(id, packed)| packed.open(id).ok()).collect()
    }
}

fn distinct(wants: impl IntoIterator<Item = Want>) -> Vec<Want> {
    let mut seen = HashSet::new();
    wants.into_iter().filter(|want| seen.insert(want.id)).collect()
}
