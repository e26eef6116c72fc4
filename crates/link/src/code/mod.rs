//! Turns chunks into the bytes that cross the link, and back.
//!
//! A lane carries one long zstd frame, flushed after each piece. A piece can therefore be a
//! few kilobytes, which keeps queues and claims short on a slow link, and still be coded against
//! the megabytes that went before it.
//!
//! ```text
//! piece = zstd(entry+)
//! entry = (length * 2 + is_delta):varint body      a body is a chunk, or a delta against its basis
//! ```
//!
//! On a link that is faster than the coder, a chunk with no basis is left out of the frame and
//! **forwarded** as the source stores it. The destination checks it and stores it as it came.

mod delta;
pub mod effort;

use std::time::{Duration, Instant};

use bytes::Bytes;
use format::{CHUNK_BYTES_MAX, Chunk, Fingerprint, Packed};
use zstd::stream::raw::{self, CParameter, DParameter, InBuffer, Operation, OutBuffer};

pub use self::delta::{block_hashes, hashed_bytes, resembles};
use self::effort::Step;
use crate::wire::{PIECE_CHUNKS_MAX, PIECE_RAW_BYTES_MAX, Piece, Runs};

/// Both ends keep this much of each stream, as a power of two.
const WINDOW_LOG: u32 = 23;
const SHORT_WINDOW_LOG: u32 = 21;
/// The most that a piece can unpack to. A peer that sends more is refused.
const PLAIN_BYTES_MAX: usize = PIECE_RAW_BYTES_MAX + CHUNK_BYTES_MAX + 4 * PIECE_CHUNKS_MAX;
/// A piece ends early when the CPU is slower than its level assumed. At the least level, reading the
/// rest again would only take more of it.
const CODING_TIME_MAX: Duration = Duration::from_millis(100);

pub enum Input {
    /// A chunk, and what the destination can decode it against.
    Coded(Chunk, Option<Basis>),
    Forwarded(Packed),
}

impl Input {
    pub fn len(&self) -> usize {
        match self {
            Input::Coded(chunk, _) => chunk.bytes().len(),
            Input::Forwarded(packed) => packed.bytes().len(),
        }
    }
}

pub enum Basis {
    Bytes(Bytes),
    /// For a bundle. The destination is told where the bytes are from.
    Runs(Bytes, Runs),
    /// Bytes that only the destination holds, by their [`block_hashes`].
    Hashes(Bytes),
}

/// Whether coding some blocks against `basis` saves more than compression alone would.
pub fn helps(blocks: &[u8], basis: &[u8]) -> bool {
    let compressed = |bytes: &[u8]| zstd::bulk::compress(bytes, 1).map_or(0, |frame| frame.len());
    let delta = delta::encode(blocks, basis, false);
    delta.is_some_and(|delta| compressed(&delta) < compressed(blocks) * 15 / 16)
}

/// How far back a frame looks, which is what its memory buys.
#[derive(Clone, Copy)]
pub enum Reach {
    /// The frame ends with its first piece, of about this many bytes.
    Piece(usize),
    /// About 4 MiB at the source.
    Short,
    /// About 20 MiB.
    Long,
}

pub struct Encoder {
    zstd: raw::Encoder<'static>,
    pub step: Step,
    /// How much has gone into this frame, and would be lost by starting another.
    pub history_bytes: usize,
}

impl Encoder {
    pub fn new(step: Step, reach: Reach) -> Encoder {
        let tables = |hash, chain| [CParameter::HashLog(hash), CParameter::ChainLog(chain)];
        let window_log = match reach {
            Reach::Piece(bytes) => bytes.next_power_of_two().ilog2().clamp(12, WINDOW_LOG),
            Reach::Long if step > Step::LEAST => WINDOW_LOG,
            Reach::Short | Reach::Long => SHORT_WINDOW_LOG,
        };
        let mut parameters = vec![CParameter::WindowLog(window_log)];
        match reach {
            Reach::Piece(_) => parameters.extend(tables(window_log.min(17), window_log.min(16))),
            // It is fast because its own table fits in a core's cache.
            _ if step == Step::LEAST => {}
            Reach::Short => parameters.extend(tables(18, 17)),
            // The tables of this level forget most of the window.
            Reach::Long if step == Step::QUICK => {
                parameters.push(CParameter::EnableLongDistanceMatching(true));
            }
            // Left alone, these levels take up to 80 MiB of tables.
            Reach::Long if step > Step::USUAL => parameters.extend(tables(21, 22)),
            Reach::Long => {}
        }
        let mut zstd = raw::Encoder::new(step.level()).expect("the level exists");
        for parameter in parameters {
            zstd.set_parameter(parameter).expect("the parameter is in range");
        }
        Encoder { zstd, step, history_bytes: 0 }
    }

    /// Takes inputs until about `budget_bytes` have come out.
    pub fn piece(&mut self, inputs: &[Input], budget_bytes: usize) -> Piece {
        let (starts_frame, began) = (self.history_bytes == 0, Instant::now());
        let (mut out, mut forwarded) = (Vec::new(), Vec::new());
        let (mut raw_bytes, mut forwarded_bytes, mut unflushed) = (0, 0, 0);
        for input in inputs {
            match input {
                Input::Forwarded(packed) => {
                    forwarded_bytes += packed.bytes().len();
                    forwarded.push(Some(packed.clone()));
                }
                Input::Coded(chunk, basis) => {
                    unflushed += self.entry(chunk, basis.as_ref(), &mut out);
                    forwarded.push(None);
                }
            }
            // zstd holds back up to 128 KiB, which on a slow link is many times the budget.
            if unflushed / 4 >= budget_bytes {
                self.flush(&mut out);
                unflushed = 0;
            }
            raw_bytes += input.len();
            if out.len() + forwarded_bytes >= budget_bytes
                || raw_bytes >= PIECE_RAW_BYTES_MAX
                || (self.step > Step::LEAST && began.elapsed() > CODING_TIME_MAX)
            {
                break;
            }
        }
        self.flush(&mut out);
        self.history_bytes += raw_bytes;
        out.shrink_to_fit();
        let count = forwarded.len() as u32;
        if forwarded_bytes == 0 {
            forwarded.clear();
        }
        let mut runs = Vec::from_iter(inputs[..count as usize].iter().map(|input| match input {
            Input::Coded(_, Some(Basis::Runs(_, runs))) => runs.clone(),
            _ => Runs::default(),
        }));
        if runs.iter().all(Runs::is_empty) {
            runs.clear();
        }
        Piece { starts_frame, count, bytes: out.into(), forwarded, borrowed: Vec::new(), runs }
    }

    /// Returns the length of the entry's body.
    fn entry(&mut self, chunk: &Chunk, basis: Option<&Basis>, out: &mut Vec<u8>) -> usize {
        let delta = basis.and_then(|basis| match basis {
            Basis::Bytes(basis) | Basis::Runs(basis, _) => {
                delta::encode(chunk.bytes(), basis, chunk.id().is_page())
            }
            Basis::Hashes(hashes) => delta::encode_by_hashes(chunk.bytes(), hashes),
        });
        let (body, mut header) = (delta.as_deref().unwrap_or(chunk.bytes()), Vec::new());
        delta::put_varint(&mut header, body.len() * 2 + usize::from(delta.is_some()));
        self.feed(&header, out);
        self.feed(body, out);
        body.len()
    }

    fn flush(&mut self, out: &mut Vec<u8>) {
        while self.zstd.flush(&mut room(out)).expect("zstd takes any bytes") > 0 {}
    }

    fn feed(&mut self, bytes: &[u8], out: &mut Vec<u8>) {
        let mut input = InBuffer::around(bytes);
        while input.pos() < bytes.len() {
            self.zstd.run(&mut input, &mut room(out)).expect("zstd takes any bytes");
        }
    }
}

/// Space at the end of `out` for a zstd block at least.
fn room(out: &mut Vec<u8>) -> OutBuffer<'_, Vec<u8>> {
    out.reserve(CHUNK_BYTES_MAX + 1024);
    let used = out.len();
    OutBuffer::around_pos(out, used)
}

/// One chunk's part of a piece, not yet checked.
pub struct Entry {
    body: Bytes,
    pub is_delta: bool,
    pub is_forwarded: bool,
}

impl Entry {
    pub fn len(&self) -> usize {
        self.body.len()
    }

    /// `None` unless the entry gives exactly the chunk that was asked for.
    pub fn open(self, want: Fingerprint, basis: Option<&[u8]>) -> Option<Chunk> {
        let bytes =
            if self.is_delta { delta::decode(&self.body, basis?)?.into() } else { self.body };
        Chunk::verify(want, bytes).ok()
    }

    /// As [`Self::open`], in the form to store it in, and with its length.
    pub fn open_to_store(self, want: Fingerprint, basis: Option<&[u8]>) -> Option<(Packed, usize)> {
        if !self.is_forwarded {
            return self.open(want, basis).map(|chunk| (chunk.pack(), chunk.bytes().len()));
        }
        let packed =
            Packed::from_bytes(Some(self.body).filter(|body| body.len() <= Packed::BYTES_MAX)?);
        packed.verify(want).ok().map(|length| (packed, length))
    }
}

pub struct Decoder(raw::Decoder<'static>);

impl Default for Decoder {
    fn default() -> Decoder {
        let mut zstd = raw::Decoder::new().expect("no dictionary to load");
        zstd.set_parameter(DParameter::WindowLogMax(WINDOW_LOG))
            .expect("the parameter is in range");
        Decoder(zstd)
    }
}

impl Decoder {
    /// As [`Self::piece`], with the forwarded chunks in their places.
    pub fn entries(&mut self, piece: Piece) -> Option<Vec<Entry>> {
        let Piece { count, bytes, mut forwarded, .. } = piece;
        forwarded.resize(count as usize, None);
        let coded = forwarded.iter().filter(|stored| stored.is_none()).count();
        let mut coded = self.piece(&bytes, coded)?.into_iter();
        let entry = |stored: Option<Packed>| match stored {
            Some(stored) => {
                Some(Entry { body: stored.bytes().clone(), is_delta: false, is_forwarded: true })
            }
            None => coded.next(),
        };
        forwarded.into_iter().map(entry).collect()
    }

    /// Splits a piece into `count` entries, in bounded memory whatever the bytes are. After `None`
    /// the decoder is of no further use.
    pub fn piece(&mut self, bytes: &[u8], count: usize) -> Option<Vec<Entry>> {
        let (mut input, mut plain) = (InBuffer::around(bytes), Vec::new());
        // zstd takes a few calls with nothing to do for an error, and whole pieces may be forwarded.
        while input.pos() < bytes.len() || (!bytes.is_empty() && plain.len() == plain.capacity()) {
            self.0.run(&mut input, &mut room(&mut plain)).ok()?;
            if plain.len() > PLAIN_BYTES_MAX {
                return None;
            }
        }
        plain.shrink_to_fit();
        let plain = Bytes::from(plain);
        let mut rest = &plain[..];
        let entries = (0..count).map(|_| {
            let header = delta::take_varint(&mut rest)?;
            Some(Entry {
                body: plain.slice_ref(rest.split_off(..header / 2)?),
                is_delta: header % 2 == 1,
                is_forwarded: false,
            })
        });
        entries.collect::<Option<Vec<_>>>().filter(|_| rest.is_empty())
    }
}

#[cfg(test)]
mod tests;
