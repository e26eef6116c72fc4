//! A connection that carries one zstd stream, with several pieces of it in flight.
//!
//! Requests are numbered as they leave. The source codes them in that order, and the decoder passes
//! from each piece to the next in that order here.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rpc::{Connection, Traffic};
use tokio::sync::oneshot;

use super::Pairing;
use super::fetch::Errand;
use super::flight::Flight;
use super::overtake::Request;
use crate::LinkError;
use crate::code::Decoder;
use crate::metrics::{CALL_OVERHEAD_BYTES, timed};
use crate::remote::Remote;
use crate::wire::{Ask, Disk, Probe, Turn};

const DECODER_IDLE_MAX: Duration = Duration::from_secs(5);
/// Lanes send no keep-alives, so they are closed before a firewall would forget them.
const CONNECTION_IDLE_MAX: Duration = Duration::from_secs(240);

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
    pub async fn open(pairing: &Pairing, remote: Arc<Remote>) -> Result<Arc<Lane>, LinkError> {
        let connection = remote.open().await.map_err(|error| pairing.unreachable(error))?;
        let state = State {
            next_turn: 0,
            disk: None,
            decoder: None,
            counted: Traffic::default(),
            used: Instant::now(),
        };
        Ok(Arc::new(Lane { remote, connection, state: Mutex::new(state) }))
    }

    pub fn leads_to(&self, remote: &Arc<Remote>) -> bool {
        Arc::ptr_eq(&self.remote, remote) && !self.connection.is_closed()
    }

    pub async fn keep_alive(&self) {
        _ = self.remote.watch(Some(&self.connection), self.connection.call(&Probe)).await;
        // None of this is any transfer's cost.
        let mut state = self.state.lock();
        if state.used.elapsed() > DECODER_IDLE_MAX || state.next_turn == 0 {
            (state.decoder, state.counted) = (None, self.connection.bytes());
            state.used = Instant::now();
        }
    }

    /// Frees the decoder if it is idle, and says whether to keep the lane.
    pub fn shed(&self) -> bool {
        let mut state = self.state.lock();
        let idle = state.used.elapsed();
        state.decoder.take_if(|_| idle > DECODER_IDLE_MAX);
        idle < CONNECTION_IDLE_MAX
    }

    /// Asks for the flight's chunks, receives them and returns their length. `on_reply` hears at once
    /// how many bytes crossed. Not cancel safe: the pieces behind this one would wait for its turn.
    pub async fn carry(
        &self,
        errand: &Errand,
        flight: &mut Flight,
        budget_bytes: u64,
        is_fast: bool,
        on_reply: impl FnOnce(u64),
    ) -> Result<usize, LinkError> {
        let held = match errand.disk {
            Some(disk) => timed(errand.class, "compare", flight.compare(disk)).await,
            None => Vec::new(),
        };
        let (after, receiver) = oneshot::channel();
        let (turn, disk, before) = {
            let mut state = self.state.lock();
            let before = state.decoder.replace(receiver);
            let turn = Turn { number: state.next_turn, restart: before.is_none() };
            (state.next_turn, state.used) = (turn.number.wrapping_add(1), Instant::now());
            (turn, errand.disk.filter(|disk| state.disk.replace(*disk) != Some(*disk)), before)
        };
        let ask = Ask {
            class: errand.class,
            turn: Some(turn),
            budget_bytes: budget_bytes as u32,
            disk,
            items: flight.depart(),
        };
        flight.overtaker.open(Request {
            remote: self.remote.clone(),
            connection: self.connection.clone(),
            turn: turn.number,
            ids: flight.wants.iter().map(|want| want.id).collect(),
        });
        let reply =
            self.remote.ask(&self.connection, errand.tier.leads(), is_fast, ask, held).await;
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
        on_reply(piece.len() as u64 + CALL_OVERHEAD_BYTES);
        flight.room.iter_mut().for_each(|room| room.resize(piece.len()));

        let decoder = match before.filter(|_| !piece.starts_frame) {
            Some(before) => before.await.map_err(|_| {
                LinkError::Unavailable(format!("a stream from {} broke", self.remote.peer.name))
            }),
            None => Ok(Decoder::default()),
        };
        let pass_on = |decoder| _ = after.send(decoder);
        let arrive =
            async { flight.arrive(&self.remote, errand.disk, decoder?, piece, pass_on).await };
        let arrived = timed(errand.class, "decode", arrive).await;
        // The two ends of the stream may no longer agree.
        let chunks = arrived.inspect_err(|_| self.connection.close())?;

        Ok(chunks.iter().map(|chunk| chunk.bytes().len()).sum())
    }
}
