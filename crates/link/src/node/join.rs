//! Lets others wait on this node's trips, and gets a guest its chunk out of a slower one.
//!
//! A trip that has not left gives the chunk up. One whose piece is waiting at the source has the
//! chunk **overtake** it: the source sends it by itself and leaves a filler in the piece, or refuses
//! if coding has begun. Either way the chunk crosses once.
//!
//! A chunk belongs to its trip however slow that is. A guest asks for it again only on evidence of a
//! failure: the trip has ended, the overtaking has failed, or the source's node is silent and another is not.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use format::{Chunk, Fingerprint, Packed};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::Pairing;
use crate::Class;
use crate::calls::Join;
use crate::code::Decoder;
use crate::metrics::METRICS;
use crate::remote::Remote;
use crate::schedule::Want;
use crate::wire::{Overtake, Turn};

/// A piece on TCP that a guest has awaited for this long may be starving behind other guests' reads.
const STARVED_AFTER: Duration = Duration::from_millis(700);

pub type Arrived = Arc<Vec<(Fingerprint, Packed)>>;

/// A request that has left on a lane, and its chunks in order.
pub struct Request {
    pub remote: Arc<Remote>,
    pub turn: Turn,
    /// Whether its piece comes as guests' replies do, and so as fast.
    pub is_prompt: bool,
    pub ids: Vec<Fingerprint>,
    /// Stores a chunk that has overtaken the piece, which may never come.
    pub keep: Box<dyn Fn(Chunk) + Send + Sync>,
    /// Counts the bytes of the reply that brought it.
    pub count: Box<dyn Fn(u64) + Send + Sync>,
}

/// How a try to overtake a piece has ended.
#[derive(Clone)]
enum Early {
    Came(Chunk),
    /// The piece has the chunk.
    TooLate,
    Failed,
}

impl Early {
    fn chunk(self) -> Option<Chunk> {
        if let Early::Came(chunk) = self { Some(chunk) } else { None }
    }
}

enum Stage {
    /// With the chunks that guests have taken back.
    Boarding(HashSet<Fingerprint>),
    /// With the tries to overtake it.
    Asked(Arc<Request>, HashMap<Fingerprint, Shared<BoxFuture<'static, Early>>>),
    /// Its piece is here.
    Unstoppable,
    /// It is a guest's own, so no other trip would be quicker, and it sees to a silent source itself.
    Hurried,
}

#[derive(Clone)]
pub struct SharedStage(Arc<Mutex<Stage>>);

type Listed = (SharedStage, watch::Receiver<Option<Arrived>>, Arc<Pairing>);

/// This node's trips, by number.
#[derive(Clone, Default)]
pub struct Flights(Arc<Mutex<HashMap<u64, Listed>>>);

/// Lists a trip until it is dropped.
pub struct Listing {
    flights: Flights,
    pub number: u64,
    pub stage: SharedStage,
    pub arrived: watch::Sender<Option<Arrived>>,
}

impl Flights {
    pub fn list(&self, number: u64, class: Class, pairing: Arc<Pairing>) -> Listing {
        let stage =
            if class == Class::Demand { Stage::Hurried } else { Stage::Boarding(HashSet::new()) };
        let (stage, (arrived, receiver)) =
            (SharedStage(Arc::new(Mutex::new(stage))), watch::channel(None));
        self.0.lock().insert(number, (stage.clone(), receiver, pairing));
        Listing { flights: self.clone(), number, stage, arrived }
    }

    pub async fn join(&self, Join { flight, urgent }: Join) -> Option<Vec<(Fingerprint, Packed)>> {
        let Some((stage, mut arrived, pairing)) = self.0.lock().get(&flight).cloned() else {
            return Some(Vec::new());
        };
        if urgent.is_empty() {
            while arrived.changed().await.is_ok() {}
            return Some(Vec::new());
        }
        let asked = match &mut *stage.0.lock() {
            Stage::Boarding(given_up) => {
                given_up.extend(&urgent);
                return None;
            }
            Stage::Asked(request, _) if !urgent.iter().any(|id| request.ids.contains(id)) => {
                return None;
            }
            Stage::Asked(request, tries) => {
                let first_try =
                    |id| overtake(request.clone(), pairing.clone(), id).boxed().shared();
                let tries = urgent
                    .iter()
                    .map(|id| tries.entry(*id).or_insert_with(|| first_try(*id)).clone());
                Some((request.clone(), join_all(Vec::from_iter(tries))))
            }
            Stage::Unstoppable | Stage::Hurried => None,
        };
        let early = async {
            let Some((request, tries)) = asked else { return std::future::pending().await };
            let overtaken = async {
                let tries = tries.await;
                let any = |kind: fn(&Early) -> bool| tries.iter().any(kind);
                if any(|it| matches!(it, Early::TooLate)) && !any(|it| matches!(it, Early::Failed))
                {
                    tokio::time::sleep(STARVED_AFTER).await;
                    let _starving = (!request.is_prompt).then(|| pairing.window.starve());
                    std::future::pending::<()>().await;
                }
                Vec::from_iter(tries.into_iter().filter_map(Early::chunk))
            };
            tokio::select! {
                chunks = overtaken => chunks,
                _ = pairing.remotes.stand_in_for(&request.remote) => Vec::new(),
            }
        };
        tokio::select! {
            biased;
            _ = arrived.wait_for(Option::is_some) => {}
            early = early => return Some(early.iter().map(|chunk| (chunk.id(), chunk.pack())).collect()),
        }
        let chunks = arrived.borrow().clone().unwrap_or_default();
        Some(chunks.iter().filter(|(id, _)| urgent.contains(id)).cloned().collect())
    }
}

impl SharedStage {
    /// `ask` is given the chunks that guests have taken back, and makes the request without them.
    pub fn depart(&self, ask: impl FnOnce(&HashSet<Fingerprint>) -> Option<Request>) {
        let mut stage = self.0.lock();
        if let Stage::Boarding(given_up) = &*stage
            && let Some(request) = ask(given_up)
        {
            *stage = Stage::Asked(Arc::new(request), HashMap::new());
        }
    }

    /// For when the piece is here. It may have a filler for any of these, even one that did not come.
    pub async fn early(&self) -> HashMap<Fingerprint, Option<Chunk>> {
        let stage = std::mem::replace(&mut *self.0.lock(), Stage::Unstoppable);
        let Stage::Asked(_, tries) = stage else { return HashMap::new() };
        let tries = tries.into_iter().map(async |(id, early)| (id, early.await.chunk()));
        HashMap::from_iter(join_all(tries).await)
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.flights.0.lock().remove(&self.number);
    }
}

async fn overtake(request: Arc<Request>, pairing: Arc<Pairing>, id: Fingerprint) -> Early {
    let Request { remote, turn, ids, .. } = &*request;
    let Some(position) = ids.iter().position(|other| *other == id) else { return Early::TooLate };
    let overtake = Overtake { gate: remote.gate, turn: *turn, position: position as u16, id };
    let pass = pairing.window.push_in(Want::by_id(id).bytes as u64);
    let Ok(piece) = remote.call(&overtake).await else { return Early::Failed };
    pass.land();
    let Some(piece) = piece else { return Early::TooLate };
    (request.count)(piece.len() as u64);
    let entry = Decoder::default().piece(&piece.bytes, 1).and_then(|mut entries| entries.pop());
    let chunk = entry.and_then(|entry| entry.open(id, None));
    if chunk.is_some() { &METRICS.chunks_early } else { &METRICS.bad_pieces }.inc();
    chunk.inspect(|chunk| (request.keep)(chunk.clone())).map_or(Early::Failed, Early::Came)
}
