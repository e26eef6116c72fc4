//! One class's connections to the source, and the loop that keeps them busy under credit.
//!
//! A lane is a connection with one zstd stream and one piece in flight. Credit comes before the
//! claim, so a claimed chunk is never waiting for the cap or for its turn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rpc::{Connection, Peer, Traffic};
use tokio::sync::{Notify, mpsc};

use super::fetch::Errand;
use super::flight::{Flight, Want};
use super::queue::{Owner, Queue, Run, Tier};
use super::{LinkNode, Pairing};
use crate::code::Decoder;
use crate::pace::{Borrow, Grant, Settle};
use crate::remote::Remote;
use crate::wire::{Ask, Disk, PIECE_CHUNKS_MAX, PIECE_RAW_BYTES_MAX, Stream};
use crate::{Class, LinkError};

const LANES_MAX: usize = 48;
/// Opened across the site as soon as a class has work, while its first pages are on their way.
const WARM_LANES: usize = 24;
const GRANTS_AT_ONCE_MAX: usize = 8;
const DECODER_IDLE_MAX: Duration = Duration::from_secs(5);
/// Lanes send no keep-alives, so they are closed before a firewall would forget them.
const CONNECTION_IDLE_MAX: Duration = Duration::from_secs(240);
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
        self.errand.job.remaining_bytes.load(Relaxed)
    }

    fn is_gone(&self) -> bool {
        self.reports.is_closed()
    }
}

/// An open lane. After any failure it is dropped, since its two ends may no longer agree.
struct Lane {
    remote: Arc<Remote>,
    connection: Connection,
    decoder: Option<Decoder>,
    disk: Option<Disk>,
    counted: Traffic,
    used: Instant,
}

impl Lane {
    async fn open(pairing: &Pairing, remote: Arc<Remote>) -> Result<Lane, LinkError> {
        let connection = remote.open().await.map_err(|error| pairing.unreachable(error))?;
        Ok(Lane {
            remote,
            connection,
            decoder: None,
            disk: None,
            counted: Traffic::default(),
            used: Instant::now(),
        })
    }
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.connection.close();
    }
}

struct Slot {
    /// Locked while it is being opened or used.
    lane: tokio::sync::Mutex<Option<Lane>>,
    /// Raw bytes for each byte on the link, of late.
    ratio: Mutex<f64>,
}

/// Credit, which goes back to its lender when dropped.
struct Credit {
    node: Arc<LinkNode>,
    lender: Peer,
    settle: Option<Settle>,
    bytes: u64,
}

impl Credit {
    fn spend(mut self, bytes: u64) {
        self.settle.iter_mut().for_each(|settle| settle.used_bytes = bytes);
    }
}

impl Drop for Credit {
    fn drop(&mut self) {
        let (crew, lender, settle) = (
            self.node.crew.clone(),
            self.lender.clone(),
            self.settle.take().expect("dropped once"),
        );
        self.node.spawn(async move { _ = crew.call(&lender, &settle).await });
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
        let slots = (0..LANES_MAX)
            .map(|_| Slot { lane: Default::default(), ratio: Mutex::new(RATIO_START) });
        Arc::new(Lanes {
            class,
            queue: Mutex::new(Queue::new(LANES_MAX)),
            slots: slots.collect(),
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
        for index in 0..WARM_LANES.div_ceil(link_nodes) {
            if self.slots[index].lane.try_lock().is_ok_and(|lane| lane.is_none()) {
                let (lanes, pairing) = (self.clone(), pairing.clone());
                node.spawn(async move {
                    if let (Ok(mut lane), Ok(remote)) =
                        (lanes.slots[index].lane.try_lock(), pairing.remote(index))
                        && lane.is_none()
                        && !remote.is_down()
                    {
                        *lane = Lane::open(&pairing, remote).await.ok();
                    }
                });
            }
        }
    }

    pub fn shed_idle(&self) {
        for mut lane in self.slots.iter().filter_map(|slot| slot.lane.try_lock().ok()) {
            lane.take_if(|lane| lane.used.elapsed() > CONNECTION_IDLE_MAX);
            if let Some(lane) = lane.as_mut().filter(|lane| lane.used.elapsed() > DECODER_IDLE_MAX)
            {
                lane.decoder = None;
            }
        }
    }

    pub async fn dispatch(self: &Arc<Self>, node: &Arc<LinkNode>, pairing: &Pairing) {
        loop {
            let (pieces, bytes_max) = {
                let mut queue = self.queue.lock();
                let pieces = queue.pickable().min(GRANTS_AT_ONCE_MAX);
                (
                    pieces as u8,
                    queue.items().take(PIECE_CHUNKS_MAX).map(|want| want.bytes as u64).sum(),
                )
            };
            if pieces == 0 {
                self.changed.notified().await;
                continue;
            }
            match borrow(
                node,
                Borrow { from: pairing.from.clone(), class: self.class, pieces, bytes_max },
            )
            .await
            {
                Ok(credits) => credits.into_iter().for_each(|credit| self.spend(node, credit)),
                Err(error) => {
                    let waiting = self.queue.lock().drain();
                    waiting
                        .iter()
                        .for_each(|sender| _ = sender.reports.send((0, Err(error.clone()))));
                }
            }
        }
    }

    fn spend(self: &Arc<Self>, node: &Arc<LinkNode>, credit: Credit) {
        let fits = |lane: usize, wants: &VecDeque<Want>| {
            let mut left = (credit.bytes as f64 * *self.slots[lane].ratio.lock())
                .min(PIECE_RAW_BYTES_MAX as f64);
            // A chunk goes in if at least half of it fits, so that pieces are right on average.
            let fitting = wants.iter().take(PIECE_CHUNKS_MAX).take_while(|want| {
                left -= want.bytes as f64;
                left >= -(want.bytes as f64) / 2.0
            });
            fitting.count()
        };
        let picked = self.queue.lock().pick(fits);
        if let Some((lane, piece)) = picked {
            node.spawn(self.clone().carry(node.clone(), lane, piece, credit));
        }
    }

    async fn carry(
        self: Arc<Self>,
        node: Arc<LinkNode>,
        index: usize,
        mut piece: Run<Sender, Want>,
        credit: Credit,
    ) {
        let Sender { errand, reports } = piece.owner.clone();
        let wants = Vec::from(std::mem::take(&mut piece.items));
        let bytes = |wants: &[Want]| wants.iter().map(|want| want.bytes as u64).sum::<u64>();
        let (mut chunks, mut taken_bytes) = (wants.len(), bytes(&wants));
        let mut flown = self.fly(&node, index, &errand, wants, credit).await;
        let mut room = None;
        if let Ok(flight) = &mut flown {
            // The lane stays busy while the site's stores are behind, which slows the link to suit.
            room = Some(flight.room().await);
            chunks -= flight.wants.len();
            taken_bytes -= bytes(&flight.wants);
            piece.items = std::mem::take(&mut flight.wants).into();
        }
        self.queue.lock().finish(index, piece);
        self.changed.notify_one();
        let landed = async { flown?.land().await }.await;
        drop(room);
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
        credit: Credit,
    ) -> Result<Flight, LinkError> {
        let (pairing, slot) = (&errand.job.pairing, &self.slots[index]);
        let mut kept = slot.lane.lock().await;
        let remote = pairing.remote(index)?;
        let mut lane = match kept
            .take()
            .filter(|lane| Arc::ptr_eq(&lane.remote, &remote) && !lane.connection.is_closed())
        {
            Some(lane) => lane,
            None => Lane::open(pairing, remote).await?,
        };
        let mut flight = Flight::board(node, &errand.job, self.class, wants).await?;
        if !flight.wants.is_empty() {
            let ask = Ask {
                class: self.class,
                stream: if lane.decoder.is_some() { Stream::Continue } else { Stream::Start },
                budget_bytes: (credit.bytes * 3 / 2) as u32,
                disk: errand.disk.filter(|disk| lane.disk.replace(*disk) != Some(*disk)),
                items: flight.depart(),
            };
            let reply = lane.remote.watch(Some(&lane.connection), lane.connection.call(&ask)).await;
            let before = std::mem::replace(&mut lane.counted, lane.connection.bytes());
            let received = lane.counted.received - before.received;
            flight.count_bytes(received, lane.counted.sent - before.sent);
            let piece = reply
                .map_err(|error| pairing.unreachable(error))?
                .map_err(LinkError::Unavailable)?;
            credit.spend(received);

            let coded_bytes = piece.bytes.len();
            lane.decoder =
                Some(flight.arrive(&lane.remote, errand.disk, lane.decoder.take(), piece).await?);
            let raw_bytes: usize = flight.arrived.iter().map(|chunk| chunk.bytes().len()).sum();
            let seen = (raw_bytes as f64 / coded_bytes.max(1) as f64).max(1.0);
            // Slow to rise and quick to fall, because too large a piece is what builds a queue.
            let mut ratio = slot.ratio.lock();
            *ratio = seen.min(*ratio * 2.0);
        }
        lane.used = Instant::now();
        *kept = Some(lane);
        Ok(flight)
    }
}

/// Asks the first link node that answers. Two may pace for a moment, which only lengthens a queue.
async fn borrow(node: &Arc<LinkNode>, borrow: Borrow) -> Result<Vec<Credit>, LinkError> {
    let mut tries = 0;
    loop {
        let lender = node.crew.nodes().await?.swap_remove(0);
        let credit = |grant: Grant| Credit {
            node: node.clone(),
            lender: lender.clone(),
            settle: Some(Settle { from: borrow.from.clone(), grant: grant.id, used_bytes: 0 }),
            bytes: grant.bytes,
        };
        match node.crew.call(&lender, &borrow).await {
            Err(_) if tries < 2 => tries += 1,
            reply => return Ok(reply??.into_iter().map(credit).collect()),
        }
    }
}
