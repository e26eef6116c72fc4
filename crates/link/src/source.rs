//! The source's end of the link: reads what it is asked for, and codes it.
//!
//! It keeps nothing but each connection's zstd stream, so any link node can answer any request.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use catalog::Role;
use format::CHUNK_BYTES_MAX;
use parking_lot::Mutex;
use rpc::{Call, Peer, Router};
use site::Site;
use tokio::sync::Semaphore;
use tree::{ChunkSource, ReadError};

use crate::Class;
use crate::code::effort::{Effort, Step};
use crate::code::{Encoder, Input};
use crate::maps::{self, Against, Pages};
use crate::metrics::{CALL_OVERHEAD_BYTES, METRICS, Traffic};
use crate::wire::*;

/// A stream's encoder takes tens of megabytes, and is dropped after this long unused.
const ENCODER_IDLE_MAX: Duration = Duration::from_secs(5);
/// A basis that takes longer to read is done without.
const BASIS_TIME_MAX: Duration = Duration::from_secs(2);
/// Changing level starts a new frame, so a small change waits until this much has been coded.
const FRAME_BYTES_MIN: usize = 16 << 20;

#[derive(Default)]
struct Session {
    disk: Option<Disk>,
    encoder: Option<(Encoder, Instant)>,
}

pub struct Source {
    site: Site,
    pages: Pages,
    traffic: Arc<Traffic>,
    sessions: Mutex<HashMap<u64, Session>>,
    effort: Mutex<Effort>,
    cores: usize,
    /// Bulk is coded on one thread a core at most, so that it cannot crowd out a demand reply.
    coding: Semaphore,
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
        let source = Arc::new(Source {
            site,
            pages,
            traffic,
            sessions: Mutex::default(),
            effort: Mutex::default(),
            cores,
            coding: Semaphore::new(cores),
            clock: (rand::random(), Instant::now()),
        });
        crate::handle(wan_router, &source, |source, call, ask| async move {
            source.answer(call, ask).await
        });
        crate::handle(
            wan_router,
            &source,
            |source, _, weigh| async move { source.weigh(weigh).await },
        );
        crate::handle(wan_router, &source, |source, _, Probe| async move {
            Stamp { clock: source.clock.0, micros: source.clock.1.elapsed().as_micros() as u64 }
        });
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

    pub fn drop_idle_encoders(&self) {
        for session in self.sessions.lock().values_mut() {
            session.encoder.take_if(|(_, used)| used.elapsed() > ENCODER_IDLE_MAX);
        }
    }

    async fn answer(self: Arc<Self>, call: Call, ask: Ask) -> Result<Piece, String> {
        let (disk, encoder) = self.resume(&call, &ask);
        let inputs = self
            .read(ask.class, disk, &ask.items)
            .await
            .map_err(|error| format!("at the source, {error}"))?;

        let began = Instant::now();
        let now = || self.clock.1.elapsed().as_secs_f64();
        let alone = ask.stream == Stream::None;
        let step = match (alone, ask.class) {
            (true, _) => Step::QUICK,
            (_, Class::Bulk) => self.effort.lock().choose(now(), self.cores),
            _ => self.effort.lock().choose(now(), self.cores).min(Step::BOOT_MAX),
        };
        let encoder = encoder.filter(|old| {
            old.step == step
                || (old.history_bytes < FRAME_BYTES_MIN
                    && !old.step.far_above(step)
                    && !step.far_above(old.step))
        });
        let starts_frame = encoder.is_none();
        let _core = if ask.class == Class::Bulk && !alone {
            self.coding.acquire().await.ok()
        } else {
            None
        };
        let coding = tokio::task::spawn_blocking(move || {
            let mut encoder =
                encoder.unwrap_or_else(|| Encoder::new(step, alone.then(|| raw_bytes(&inputs))));
            let (count, bytes) = encoder.piece(&inputs, ask.budget_bytes as usize);
            (encoder, count, raw_bytes(&inputs[..count]), bytes)
        });
        let (encoder, count, raw_bytes, bytes) = coding.await.map_err(|error| error.to_string())?;
        if !alone {
            if !starts_frame {
                self.effort.lock().record(
                    now(),
                    encoder.step,
                    raw_bytes,
                    began.elapsed().as_secs_f64(),
                );
            }
            METRICS.level.set(encoder.step.level().into());
            if let Some(session) = self.sessions.lock().get_mut(&call.connection) {
                session.encoder = Some((encoder, Instant::now()));
            }
        }
        self.traffic.count(ask.class, 0, bytes.len() as u64 + CALL_OVERHEAD_BYTES);
        Ok(Piece { starts_frame, count: count as u32, bytes })
    }

    /// Takes the connection's encoder, so that a failed request leaves none behind.
    fn resume(self: &Arc<Self>, call: &Call, ask: &Ask) -> (Option<Disk>, Option<Encoder>) {
        if ask.stream == Stream::None {
            return (ask.disk, None);
        }
        let mut sessions = self.sessions.lock();
        let session = sessions.entry(call.connection).or_insert_with(|| {
            let (source, call) = (self.clone(), call.clone());
            tokio::spawn(async move {
                call.closed.cancelled().await;
                source.sessions.lock().remove(&call.connection);
            });
            Session::default()
        });
        session.disk = ask.disk.or(session.disk);
        let encoder = session.encoder.take().filter(|_| ask.stream == Stream::Continue);
        (session.disk, encoder.map(|(encoder, _)| encoder))
    }

    async fn weigh(&self, weigh: Weigh) -> Result<Weight, String> {
        let inputs = self
            .read(Class::Bulk, Some(weigh.disk), &weigh.items)
            .await
            .map_err(|error| error.to_string())?;
        let coding = tokio::task::spawn_blocking(move || {
            let (count, bytes) = Encoder::new(Step::BOOT_MAX, None).piece(&inputs, usize::MAX);
            Weight {
                raw_bytes: raw_bytes(&inputs[..count]) as u64,
                coded_bytes: bytes.len() as u64,
            }
        });
        coding.await.map_err(|error| error.to_string())
    }

    /// The first of the items, as many as one piece can hold, with their bases.
    async fn read(
        &self,
        class: Class,
        disk: Option<Disk>,
        items: &[Item],
    ) -> Result<Vec<Input>, ReadError> {
        let bad = |what: &str| {
            ReadError::Unavailable(format!(
                "a request named {what}; check that both sites run the same release"
            ))
        };
        if !(1..=PIECE_CHUNKS_MAX).contains(&items.len()) {
            return Err(bad("no chunks or too many"));
        }
        let spans = items.iter().filter_map(|item| match item {
            Item::At { span, .. } => Some(maps::span_range(*span)),
            _ => None,
        });
        let leaves: HashMap<_, _> = match disk {
            Some(disk) => tree::leaves(&self.pages, disk.root, &Vec::from_iter(spans))
                .await?
                .into_iter()
                .collect(),
            None => HashMap::new(),
        };
        let (mut ids, mut against, mut bytes_max) = (Vec::new(), Vec::new(), 0);
        for item in items {
            let (id, basis, bytes) = match *item {
                Item::Id(id) => (id, Against::Nothing, CHUNK_BYTES_MAX / 8),
                Item::Like { id, basis } => (id, Against::Page(basis), CHUNK_BYTES_MAX / 8),
                Item::At { span, extent } => {
                    let extent =
                        leaves.get(&span).and_then(|leaf| leaf.extents.get(usize::from(extent)));
                    let extent = extent.ok_or_else(|| bad("a place that holds no data"))?;
                    let range = Against::Range(maps::basis_range(span, extent));
                    (extent.chunk, range, usize::from(extent.chunk_blocks) * format::BLOCK_BYTES)
                }
            };
            ids.push(id);
            against.push(basis);
            bytes_max += bytes;
            if bytes_max >= PIECE_RAW_BYTES_MAX {
                break;
            }
        }
        let site = crate::site_for(&self.site, class);
        let bases = maps::bases(&site, &self.pages, disk.and_then(|disk| disk.basis), &against);
        let chunks =
            if ids.iter().all(|id| id.is_page()) { self.pages.get(&ids) } else { site.get(&ids) };
        let (chunks, bases) = tokio::join!(chunks, tokio::time::timeout(BASIS_TIME_MAX, bases));
        let bases = bases.unwrap_or_default().into_iter().chain(std::iter::repeat(None));
        Ok(chunks?.into_iter().zip(bases).collect())
    }
}

fn raw_bytes(inputs: &[Input]) -> usize {
    inputs.iter().map(|(chunk, _)| chunk.bytes().len()).sum()
}
