//! One class's connections to the source, and the loop that keeps them busy under credit.
//!
//! Credit comes before the claim, so a claimed chunk is never waiting for the cap or for another job.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rpc::RpcError;
use tokio::sync::{Notify, mpsc};

use super::fetch::Errand;
use super::flight::{Flight, Want};
use super::lane::Lane;
use super::queue::{LEAD_LANE, Owner, Piece, Queue, Queued, Tier};
use super::{LinkNode, Pairing};
use crate::metrics::timed;
use crate::pace::Credit;
use crate::room::{self, Held};
use crate::wire::{PIECE_CHUNKS_MAX, PIECE_RAW_BYTES_MAX};
use crate::{Class, LinkError};

/// For each class. Each in use costs the source up to 20 MiB, and carries what one core codes.
const LANES: usize = 16;
/// Opened for data across the site, and one a node at least, while a class's first pages are on
/// their way. The rest open when they are needed, since each handshake costs about 5 kB.
const WARM_LANES: usize = 6;
/// A run this long is cut in two if its stream cannot keep up. Each cut costs bytes, and saves time.
const BOOT_SPLIT_CHUNKS_MIN: usize = 256;
const BULK_SPLIT_CHUNKS_MIN: usize = 4096;
const RATIO_START: f64 = 3.0;

/// What became of one piece.
pub struct Report {
    pub landed_bytes: u64,
    pub later: Vec<Want>,
}

/// The reports on a submitted run. They end only when every chunk is accounted for.
pub struct Reports {
    receiver: mpsc::UnboundedReceiver<(usize, Result<Report, LinkError>)>,
    unaccounted: usize,
}

impl Reports {
    pub async fn next(&mut self) -> Option<Result<Report, LinkError>> {
        if self.unaccounted == 0 {
            return None;
        }
        let dropped = (0, Err(LinkError::Unavailable("the link node is stopping".into())));
        let (chunks, report) = self.receiver.recv().await.unwrap_or(dropped);
        self.unaccounted -= chunks;
        Some(report)
    }
}

#[derive(Clone)]
struct Sender {
    errand: Errand,
    reports: mpsc::UnboundedSender<(usize, Result<Report, LinkError>)>,
}

impl Owner for Sender {
    fn job(&self) -> u64 {
        self.errand.job.number
    }

    fn tier(&self) -> Tier {
        self.errand.tier
    }

    fn job_remaining_bytes(&self) -> u64 {
        let Errand { job, class, .. } = &self.errand;
        let is_bulk = *class == Class::Bulk;
        if is_bulk { &job.remaining_bytes } else { &job.boot_remaining_bytes }.load(Relaxed)
    }

    fn is_gone(&self) -> bool {
        self.reports.is_closed()
    }
}

impl Queued for Want {
    fn bytes(&self) -> usize {
        self.bytes
    }

    fn due(&self) -> u64 {
        self.due
    }

    fn is_scattered(&self) -> bool {
        self.is_scattered
    }
}

struct Slot {
    /// Locked while it is being opened.
    lane: tokio::sync::Mutex<Option<Arc<Lane>>>,
    /// Raw bytes for each byte on the link, of late: of other chunks, and of scattered ones.
    ratios: [Mutex<f64>; 2],
}

impl Slot {
    fn ratio(&self, first: &Want) -> &Mutex<f64> {
        &self.ratios[usize::from(first.is_scattered)]
    }
}

pub struct Lanes {
    class: Class,
    queue: Mutex<Queue<Sender, Want>>,
    slots: Vec<Slot>,
    changed: Notify,
}

impl Lanes {
    pub fn new(class: Class) -> Arc<Lanes> {
        let split_chunks_min =
            if class == Class::Bulk { BULK_SPLIT_CHUNKS_MIN } else { BOOT_SPLIT_CHUNKS_MIN };
        let slot = |_| Slot { lane: Default::default(), ratios: [RATIO_START; 2].map(Mutex::new) };
        let queue = Mutex::new(Queue::new(LANES, split_chunks_min));
        Arc::new(Lanes {
            class,
            queue,
            slots: (0..LANES).map(slot).collect(),
            changed: Notify::new(),
        })
    }

    /// Dropping the reports withdraws whatever has not been picked.
    pub fn submit(&self, errand: Errand, wants: Vec<Want>) -> Reports {
        let ((reports, receiver), unaccounted) = (mpsc::unbounded_channel(), wants.len());
        self.queue.lock().submit(Sender { errand, reports }, wants.into());
        self.changed.notify_one();
        Reports { receiver, unaccounted }
    }

    /// Opens this node's share of the warm lanes.
    pub fn warm(self: &Arc<Self>, node: &LinkNode, pairing: &Arc<Pairing>, link_nodes: usize) {
        for index in 0..=WARM_LANES.div_ceil(link_nodes) {
            if self.slots[index].lane.try_lock().is_ok_and(|lane| lane.is_none()) {
                let (lanes, pairing) = (self.clone(), pairing.clone());
                node.spawn(async move { _ = lanes.lane(&pairing, index).await });
            }
        }
    }

    /// Keeps the lead lane open, which saves a move its handshake.
    pub async fn keep_ready(&self, pairing: &Pairing) {
        if let Ok(lane) = self.lane(pairing, LEAD_LANE).await {
            lane.keep_alive().await;
        }
    }

    /// What is queued of the profiles that a job's walk has named.
    pub fn profile_bytes(&self, job: u64) -> u64 {
        self.queue.lock().queued_bytes(|Sender { errand, .. }| {
            errand.job.number == job && errand.tier == Tier::Profile && errand.disk.is_some()
        })
    }

    pub fn shed_idle(&self) {
        for mut lane in self.slots.iter().filter_map(|slot| slot.lane.try_lock().ok()) {
            lane.take_if(|lane| !lane.shed());
        }
    }

    /// The slot's lane, opened if need be.
    async fn lane(&self, pairing: &Pairing, index: usize) -> Result<Arc<Lane>, LinkError> {
        let remote = pairing.remote()?;
        let (asked, mut kept) = (Instant::now(), self.slots[index].lane.lock().await);
        match kept.as_ref().filter(|lane| lane.leads_to(&remote)) {
            Some(lane) => Ok(lane.clone()),
            // Those who queued behind a failed attempt do not each repeat it.
            None if remote.is_down() && asked.elapsed() > Duration::from_secs(1) => {
                Err(pairing.unreachable(RpcError::TimedOut(remote.peer.name.clone())))
            }
            None => Ok(kept.insert(Lane::open(pairing, remote).await?).clone()),
        }
    }

    pub async fn dispatch(self: &Arc<Self>, node: &Arc<LinkNode>, pairing: &Pairing) {
        loop {
            let depth = room::depth(&node.site, self.class);
            node.rooms[self.class as usize].set_depth(depth);
            self.queue.lock().depth = depth;
            // While this site's stores are behind, the rooms fill and the link slows to suit.
            node.rooms[self.class as usize].coded.take(0).await;
            let wanted_bytes = self.queue.lock().wanted_bytes();
            let Some(bytes_max) = wanted_bytes else {
                self.changed.notified().await;
                continue;
            };
            let credit = timed(self.class, "credit", pairing.pacer.borrow(self.class, bytes_max));
            self.spend(node, credit.await);
            tokio::task::consume_budget().await;
        }
    }

    fn spend(self: &Arc<Self>, node: &Arc<LinkNode>, credit: Credit) {
        let fits = |lane: usize, wants: &VecDeque<Want>| {
            let mut left = (credit.bytes as f64 * *self.slots[lane].ratio(&wants[0]).lock())
                .min(PIECE_RAW_BYTES_MAX as f64);
            // A chunk goes in if at least half of it fits, so that pieces are right on average.
            let fitting = wants.iter().take(PIECE_CHUNKS_MAX).take_while(|want| {
                left -= want.bytes as f64;
                left >= -(want.bytes as f64) / 2.0
            });
            fitting.count()
        };
        let Some(mut room) = node.rooms[self.class as usize].coded.try_take(0) else { return };
        let picked = self.queue.lock().pick(fits);
        if let Some(piece) = picked {
            let coded_bytes = self.coded_bytes(piece.lane, &piece.items);
            room.resize(budget_bytes(coded_bytes) as usize);
            node.spawn(self.clone().carry(node.clone(), piece, credit, room));
        }
    }

    /// What these chunks will take on the link, going by the lane's last pieces.
    fn coded_bytes(&self, lane: usize, wants: &[Want]) -> u64 {
        let raw_bytes: usize = wants.iter().map(|want| want.bytes).sum();
        (raw_bytes as f64 / *self.slots[lane].ratio(&wants[0]).lock()) as u64
    }

    async fn carry(
        self: Arc<Self>,
        node: Arc<LinkNode>,
        mut piece: Piece<Sender, Want>,
        credit: Credit,
        room: Held,
    ) {
        let Sender { errand, reports } = piece.owner.clone();
        let wants = std::mem::take(&mut piece.items);
        let bytes = |wants: &[Want]| wants.iter().map(|want| want.bytes as u64).sum::<u64>();
        let (mut chunks, mut taken_bytes) = (wants.len(), bytes(&wants));
        let mut flown = self.fly(&node, piece.lane, &errand, wants, credit, room).await;
        if let Ok(flight) = &mut flown {
            chunks -= flight.wants.len();
            taken_bytes -= bytes(&flight.wants);
            piece.items = std::mem::take(&mut flight.wants);
        }
        self.queue.lock().finish(piece);
        self.changed.notify_one();
        let landed = async { flown?.land().await }.await;
        _ = reports.send((
            chunks,
            landed.map(|later| Report { landed_bytes: taken_bytes - bytes(&later), later }),
        ));
    }

    async fn fly(
        &self,
        node: &Arc<LinkNode>,
        index: usize,
        errand: &Errand,
        wants: Vec<Want>,
        mut credit: Credit,
        room: Held,
    ) -> Result<Flight, LinkError> {
        let lane = self.lane(&errand.job.pairing, index).await?;
        let mut flight =
            Flight::board(node, &errand.job, self.class, rand::random(), wants, false).await?;
        if !flight.wants.is_empty() {
            // Only now is the size known: clones' boot sets are mostly each other's chunks.
            credit.expect(self.coded_bytes(index, &flight.wants));
            let (mut coded_bytes, ratio) = (1, self.slots[index].ratio(&flight.wants[0]));
            flight.room = Some(room);
            let is_fast = credit.is_fast && errand.job.is_first.load(Relaxed);
            let raw_bytes = lane
                .carry(errand, &mut flight, budget_bytes(credit.bytes), is_fast, |bytes| {
                    coded_bytes = bytes;
                    credit.spend(bytes);
                })
                .await?;
            // Slow to rise and quick to fall, because too large a piece is what builds a queue.
            let mut ratio = ratio.lock();
            *ratio = (raw_bytes as f64 / coded_bytes as f64).min(*ratio * 1.5).max(1.0);
        }
        Ok(flight)
    }
}

/// How far the source may go with a piece that should take this much.
fn budget_bytes(expected_bytes: u64) -> u64 {
    expected_bytes * 3 / 2
}
