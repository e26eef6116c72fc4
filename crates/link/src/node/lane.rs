//! A connection that carries one zstd stream, with several pieces of it in flight.
//!
//! Requests are numbered as they leave. The source codes them in that order, and the decoder passes
//! from each piece to the next in that order here.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rpc::{Connection, RpcError, Traffic};
use tokio::sync::oneshot;

use super::Pairing;
use super::fetch::Errand;
use super::flight::Flight;
use super::join::Request;
use crate::code::Decoder;
use crate::maps::Against;
use crate::metrics::{CALL_OVERHEAD_BYTES, timed};
use crate::remote::Remote;
use crate::schedule::{LANES, LEAD_LANE};
use crate::wire::{Ask, Disk, InStream, Probe};
use crate::{LinkError, site_for};

const DECODER_IDLE_MAX: Duration = Duration::from_secs(5);
/// Lanes send no keep-alives, so they are closed before a firewall would forget them.
const CONNECTION_IDLE_MAX: Duration = Duration::from_secs(240);

/// One class's lanes. Each is locked while it is being opened.
#[derive(Default)]
pub struct Lanes([tokio::sync::Mutex<Option<Arc<Lane>>>; LANES]);

impl Lanes {
    /// Opens the lane if need be.
    pub async fn get(&self, pairing: &Pairing, index: usize) -> Result<Arc<Lane>, LinkError> {
        let remote = pairing.remote()?;
        let (asked, mut kept) = (Instant::now(), self.0[index].lock().await);
        let is_sound =
            |lane: &&Arc<Lane>| Arc::ptr_eq(&lane.remote, &remote) && !lane.connection.is_closed();
        if let Some(lane) = kept.as_ref().filter(is_sound) {
            return Ok(lane.clone());
        }
        // Those who queued behind a failed attempt do not each repeat it.
        if remote.is_down() && asked.elapsed() > Duration::from_secs(1) {
            return Err(pairing.unreachable(RpcError::TimedOut(remote.peer.name.clone())));
        }
        let connection = remote.open().await.map_err(|error| pairing.unreachable(error))?;
        let (next_turn, disk, decoder, counted) = Default::default();
        let state = Mutex::new(State { next_turn, disk, decoder, counted, used: Instant::now() });
        Ok(kept.insert(Arc::new(Lane { remote, connection, state })).clone())
    }

    pub fn is_closed(&self, index: usize) -> bool {
        self.0[index].try_lock().is_ok_and(|lane| lane.is_none())
    }

    /// Keeps the lead lane open, which saves a move its handshake.
    pub async fn keep_ready(&self, pairing: &Pairing) {
        let Ok(lane) = self.get(pairing, LEAD_LANE).await else { return };
        _ = lane.remote.call_over(&lane.connection, &Probe).await;
        // None of this is any transfer's cost.
        let mut state = lane.state.lock();
        if state.used.elapsed() > DECODER_IDLE_MAX || state.next_turn == 0 {
            (state.decoder, state.counted) = (None, lane.connection.bytes());
            state.used = Instant::now();
        }
    }

    /// Frees the decoders of idle lanes, and closes those that are long idle.
    pub fn shed_idle(&self) {
        for mut lane in self.0.iter().filter_map(|lane| lane.try_lock().ok()) {
            lane.take_if(|lane| {
                let mut state = lane.state.lock();
                let idle = state.used.elapsed();
                state.decoder.take_if(|_| idle > DECODER_IDLE_MAX);
                idle >= CONNECTION_IDLE_MAX
            });
        }
    }
}

struct State {
    next_turn: u32,
    disk: Option<Disk>,
    decoder: Option<oneshot::Receiver<Decoder>>,
    counted: Traffic,
    used: Instant,
}

pub struct Lane {
    remote: Arc<Remote>,
    connection: Connection,
    state: Mutex<State>,
}

impl Drop for Lane {
    fn drop(&mut self) {
        self.connection.close();
    }
}

impl Lane {
    /// Asks for the chunks that the flight has claimed, and receives them. Not cancel safe: the pieces
    /// behind this one would wait for its turn.
    pub async fn carry(&self, errand: &Errand, flight: &mut Flight) -> Result<(), LinkError> {
        // Only now is the size known: clones' boot sets are mostly each other's chunks.
        let (link_bytes, is_fast) = flight
            .tell(|schedule, now, trip| schedule.board(now, trip, &flight.wants, &flight.later));
        if let Some(disk) = errand.disk {
            let site = site_for(&flight.node.site, errand.class);
            timed(errand.class, "compare", flight.node.kin.find(&site, disk, &mut flight.wants))
                .await;
        }
        let ((after, receiver), mut place) = (oneshot::channel(), None);
        flight.listing.depart(|given_up| {
            flight.later.extend(flight.wants.extract_if(.., |want| given_up.contains(&want.id)));
            flight.wants.first()?;
            let mut state = self.state.lock();
            let turn = state.next_turn;
            (state.next_turn, state.used) = (turn.wrapping_add(1), Instant::now());
            let disk = errand.disk.filter(|disk| state.disk.replace(*disk) != Some(*disk));
            place = Some((turn, disk, state.decoder.replace(receiver)));
            let ids = flight.wants.iter().map(|want| want.id).collect();
            Some(Request {
                remote: self.remote.clone(),
                connection: self.connection.clone(),
                turn,
                ids,
            })
        });
        let Some((turn, disk, before)) = place else { return Ok(()) };
        let held = (0..).zip(&flight.wants).filter_map(|(position, want)| match &want.against {
            Against::Chunks { hashes, .. } => Some((position, hashes.clone())),
            _ => None,
        });
        let stream = InStream {
            turn,
            restart: before.is_none(),
            leads: errand.tier.leads(),
            is_fast: is_fast && errand.job.is_first.load(Relaxed),
            budget_bytes: (link_bytes * 3 / 2) as u32,
            disk,
            held: held.collect(),
        };
        let (gate, items) = (Some(self.remote.gate), flight.depart());
        let ask = Ask { class: errand.class, gate, items, stream: Some(stream) };
        let reply = timed(errand.class, "ask", self.remote.call_over(&self.connection, &ask)).await;
        {
            let mut state = self.state.lock();
            let counted = std::mem::replace(&mut state.counted, self.connection.bytes());
            flight.count_bytes(
                state.counted.received - counted.received,
                state.counted.sent - counted.sent,
            );
        }
        let piece = reply
            .map_err(|error| errand.job.pairing.unreachable(error))?
            .map_err(LinkError::Unavailable)?;
        let link_bytes = piece.len() as u64 + CALL_OVERHEAD_BYTES;
        flight.tell(|schedule, now, trip| schedule.on_reply(now, trip, link_bytes));

        let decoder = match before.filter(|_| !piece.starts_frame) {
            Some(before) => before.await.map_err(|_| {
                LinkError::Unavailable(format!("a stream from {} broke", self.remote.peer.name))
            }),
            None => Ok(Decoder::default()),
        };
        let pass_on = |decoder| _ = after.send(decoder);
        let arrive =
            async { flight.arrive(&self.remote, errand.disk, decoder?, piece, pass_on).await };
        // The two ends of the stream may no longer agree.
        timed(errand.class, "decode", arrive)
            .await
            .map(drop)
            .inspect_err(|_| self.connection.close())
    }
}
