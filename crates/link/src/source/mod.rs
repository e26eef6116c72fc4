//! The source's end of the link: reads what it is asked for, and codes it.
//!
//! It keeps nothing but each connection's zstd stream, so any link node can answer any request.

mod expected;
mod read;
mod stream;

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use catalog::Role;
use format::{BLOCK_BYTES, Chunk};
use futures::future::OptionFuture;
use parking_lot::Mutex;
use rpc::{Call, Peer, Router};
use site::Site;
use tokio::sync::Semaphore;

use self::expected::Expected;
use self::stream::{Stream, Streams};
use crate::code::effort::{Effort, Means, Step};
use crate::code::{Encoder, Input, Reach};
use crate::maps::Pages;
use crate::metrics::{CALL_OVERHEAD_BYTES, METRICS, Traffic, timed};
use crate::room::Room;
use crate::wire::*;
use crate::{Class, blocking};

/// Changing level starts a new frame, so a small change waits until this much has been coded.
const FRAME_BYTES_MIN: usize = 32 << 20;
const LONG_STREAMS_MIN: usize = 6;
const LONG_STREAMS_MAX: usize = 16;
/// For each of those: the largest piece and its basis being coded, and the next being read.
const READ_BYTES_PER_STREAM: usize = 4 * PIECE_RAW_BYTES_MAX;

pub struct Source {
    site: Site,
    pages: Pages,
    expected: Expected,
    traffic: Arc<Traffic>,
    pub streams: Streams,
    effort: Mutex<Effort>,
    cores: usize,
    /// Bulk is coded on one thread a core at most, so that it cannot crowd out a demand reply.
    coding: Semaphore,
    /// One for each stream of long reach. The others look less far back, in a fifth of the memory.
    long_streams: Arc<Semaphore>,
    /// For each class, the chunks and bases that are being read or coded.
    rooms: [Room; 3],
    clock: (u16, Instant),
}

impl Source {
    pub fn serve(
        site: Site,
        pages: Pages,
        traffic: Arc<Traffic>,
        wan_router: &Router,
    ) -> Arc<Source> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let long_streams = cores.clamp(LONG_STREAMS_MIN, LONG_STREAMS_MAX);
        let room = |class| Room::new(class, "read", long_streams * READ_BYTES_PER_STREAM);
        let source = Arc::new(Source {
            expected: Expected::new(site.clone()),
            site,
            pages,
            traffic,
            streams: Streams::default(),
            effort: Mutex::default(),
            cores,
            coding: Semaphore::new(cores),
            long_streams: Arc::new(Semaphore::new(long_streams)),
            rooms: Class::ALL.map(room),
            clock: (rand::random(), Instant::now()),
        });
        crate::handle(wan_router, &source, |source, call, ask| async move {
            source.answer(call, ask, Vec::new(), false).await
        });
        crate::handle(
            wan_router,
            &source,
            |source, _, weigh| async move { source.weigh(weigh).await },
        );
        crate::handle(wan_router, &source, |source, _, expect| async move {
            timed(Class::Demand, "expect", source.expected.prepare(&source.pages, expect)).await;
        });
        crate::handle(wan_router, &source, |source, _, Probe| async move { source.stamp() });
        crate::handle(wan_router, &source, |source, _, Roster| async move {
            let members = source.site.catalog().members().borrow().clone();
            let peer = |node: &catalog::Node| {
                Some(Peer { name: node.name.clone(), address: node.wan_address.clone()? })
            };
            members.with_role(Role::Link).filter_map(peer).collect()
        });
        crate::handle(wan_router, &source, |source, _, Holds(pages)| async move {
            let found = source.site.find(&pages[..pages.len().min(PIECE_CHUNKS_MAX)]).await;
            found.unwrap_or_default().iter().map(Option::is_some).collect()
        });
        source
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { clock: self.clock.0, micros: self.clock.1.elapsed().as_micros() as u64 }
    }

    /// How long turns take tells the coder whether the link has room.
    pub async fn await_turn(&self, turn: impl Future<Output = ()>) {
        let began = Instant::now();
        turn.await;
        self.effort.lock().record_turn(began.elapsed().as_secs_f64());
    }

    pub async fn answer(
        &self,
        call: Call,
        ask: Ask,
        held: Vec<(u16, Bytes)>,
        may_forward: bool,
    ) -> Result<Piece, String> {
        let at_source = |error| format!("at the source, {error}");
        let idle_cores = self.coding.available_permits();
        let hurries = may_forward && self.effort.lock().forwards(idle_cores, self.cores);
        let read = |disk: Option<Disk>, line| {
            // A disk with a basis has its chunks opened anyway, and gains more from a stream.
            let forwards = hurries && disk.is_some_and(|disk| disk.basis.is_none());
            timed(ask.class, "read", self.read(ask.class, disk, &ask.items, &held, line, forwards))
        };
        let piece = match ask.turn {
            None => {
                let (inputs, _room) = read(ask.disk, None).await.map_err(at_source)?;
                let reach = Reach::Piece(raw_bytes(&inputs));
                let code = move || Encoder::new(Step::QUICK, reach).piece(&inputs, usize::MAX);
                blocking(ask.class, code).await
            }
            Some(turn) => {
                let place = self
                    .streams
                    .place(&call, turn, ask.disk)
                    .await
                    .ok_or("the connection has closed")?;
                let (inputs, _room) =
                    read(place.disk, Some(place.line)).await.map_err(at_source)?;
                let before = timed(ask.class, "stream", OptionFuture::from(place.before)).await;
                let withdrawn = || self.streams.begin_coding(call.connection, turn.number);
                let coding =
                    self.code(&ask, before.and_then(Result::ok), inputs, hurries, withdrawn);
                let (stream, piece) = timed(ask.class, "code", coding).await;
                _ = place.after.send(stream);
                piece
            }
        };
        self.traffic.count(ask.class, 0, piece.len() as u64 + CALL_OVERHEAD_BYTES);
        Ok(piece)
    }

    /// Codes the next piece of a stream, in a new frame if its level or its reach should change.
    async fn code(
        &self,
        ask: &Ask,
        stream: Option<Stream>,
        mut inputs: Vec<Input>,
        hurries: bool,

        withdrawn: impl FnOnce() -> Vec<u16>,
    ) -> (Stream, Piece) {
        let now = || self.clock.1.elapsed().as_secs_f64();
        let link_nodes = self.site.catalog().members().borrow().with_role(Role::Link).count();
        let step_max = match ask.class {
            _ if hurries => Step::QUICK,
            Class::Bulk => Step::MOST,
            Class::Boot | Class::Demand => Step::USUAL,
        };
        let step =
            self.effort.lock().choose(now(), Means { cores: self.cores, link_nodes }).min(step_max);
        let (mut encoder, mut long) = stream.map_or((None, None), |s| (Some(s.encoder), s.long));
        encoder.take_if(|old| {
            old.step != step
                && (old.history_bytes >= FRAME_BYTES_MIN || hurries || old.step.must_become(step))
        });
        if long.is_none() {
            long = self.long_streams.clone().try_acquire_owned().ok();
            encoder.take_if(|_| long.is_some());
        }
        let reach = if long.is_some() { Reach::Long } else { Reach::Short };
        let budget_bytes = ask.budget_bytes as usize;
        let _core = if ask.class == Class::Bulk { self.coding.acquire().await.ok() } else { None };
        for position in withdrawn() {
            if let Some(input) = inputs.get_mut(usize::from(position)) {
                *input = Input::Coded(Chunk::data(Bytes::from_static(&[0; BLOCK_BYTES])), None);
            }
        }
        let began = now();
        let (encoder, piece, raw_bytes) = blocking(ask.class, move || {
            let mut encoder = encoder.unwrap_or_else(|| Encoder::new(step, reach));
            let piece = encoder.piece(&inputs, budget_bytes);
            let coded = inputs[..piece.count as usize]
                .iter()
                .filter(|input| matches!(input, Input::Coded(..)));
            let raw_bytes: usize = coded.map(Input::len).sum();
            (encoder, piece, raw_bytes)
        })
        .await;
        // A frame's first piece also pays for clearing its tables.
        if !piece.starts_frame && raw_bytes > 0 {
            self.effort.lock().record(now(), encoder.step, raw_bytes, now() - began);
        }
        METRICS.level.set(encoder.step.level().into());
        (Stream { encoder, long }, piece)
    }

    async fn weigh(&self, weigh: Weigh) -> Result<Weight, String> {
        let read = self.read(Class::Bulk, Some(weigh.disk), &weigh.items, &[], None, false).await;
        let (inputs, _room) = read.map_err(|error| error.to_string())?;
        let _core = self.coding.acquire().await;
        let coding = blocking(Class::Bulk, move || {
            let piece = Encoder::new(Step::USUAL, Reach::Long).piece(&inputs, usize::MAX);
            let inputs = &inputs[..piece.count as usize];
            let stored = |input: &Input| match input {
                Input::Coded(chunk, _) => chunk.pack().bytes().len(),
                Input::Forwarded(packed) => packed.bytes().len(),
            };
            Weight {
                raw_bytes: raw_bytes(inputs) as u64,
                stored_bytes: inputs.iter().map(stored).sum::<usize>() as u64,
                coded_bytes: piece.len() as u64,
            }
        });
        Ok(coding.await)
    }
}

fn raw_bytes(inputs: &[Input]) -> usize {
    inputs.iter().map(Input::len).sum()
}
