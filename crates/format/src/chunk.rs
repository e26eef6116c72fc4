//! Verified bytes, and the compressed form in which they are stored and passed inside a site.

use std::cell::RefCell;
use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::{BLOCK_BYTES, CHUNK_BYTES_MAX, Fingerprint};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error("chunk {0} failed its hash check; try another copy")]
pub struct Corrupt(pub Fingerprint);

/// Bytes that are known to hash to their fingerprint: a run of blocks, or an encoded page.
#[derive(Clone, PartialEq, Eq)]
pub struct Chunk {
    id: Fingerprint,
    bytes: Bytes,
}

impl Chunk {
    /// Hashes a run of 1 to [`crate::CHUNK_BLOCKS_MAX`] whole blocks.
    pub fn data(bytes: Bytes) -> Self {
        assert!(is_whole_blocks(&bytes), "{} bytes are not a data chunk", bytes.len());
        Self { id: Fingerprint::of_data(&bytes), bytes }
    }

    pub(crate) fn page(bytes: Bytes) -> Self {
        Self { id: Fingerprint::of_page(&bytes), bytes }
    }

    /// Accepts bytes from a disk or a peer only if they are the chunk that was asked for.
    pub fn verify(want: Fingerprint, bytes: Bytes) -> Result<Self, Corrupt> {
        let matches = if want.is_page() {
            bytes.len() <= CHUNK_BYTES_MAX && Fingerprint::of_page(&bytes) == want
        } else {
            is_whole_blocks(&bytes) && Fingerprint::of_data(&bytes) == want
        };
        if matches { Ok(Self { id: want, bytes }) } else { Err(Corrupt(want)) }
    }

    pub fn id(&self) -> Fingerprint {
        self.id
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn pack(&self) -> Packed {
        let packed = CODEC.with_borrow_mut(|codec| {
            let Codec { compressor, scratch, .. } = codec;
            let length = compressor
                .compress_to_buffer(&self.bytes, scratch)
                .expect("the scratch buffer holds any chunk");
            if length < self.bytes.len() {
                [&[ZSTD], &scratch[..length]].concat()
            } else {
                [&[RAW], &self.bytes[..]].concat()
            }
        });
        Packed(packed.into())
    }
}

impl fmt::Debug for Chunk {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} ({} bytes)", self.id, self.bytes.len())
    }
}

fn is_whole_blocks(bytes: &[u8]) -> bool {
    (1..=CHUNK_BYTES_MAX).contains(&bytes.len()) && bytes.len().is_multiple_of(BLOCK_BYTES)
}

const RAW: u8 = 0;
const ZSTD: u8 = 1;

/// A chunk as stored, not yet verified: one codec byte, then the bytes or a zstd frame of them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed(Bytes);

impl Packed {
    /// The longest that [`Chunk::pack`] makes.
    pub const BYTES_MAX: usize = CHUNK_BYTES_MAX + 1;

    pub fn from_bytes(bytes: Bytes) -> Self {
        Self(bytes)
    }

    pub fn bytes(&self) -> &Bytes {
        &self.0
    }

    /// Unpacks and verifies, in bounded memory whatever the bytes are.
    pub fn open(&self, want: Fingerprint) -> Result<Chunk, Corrupt> {
        let bytes = match self.0.split_first() {
            Some((&RAW, _)) => self.0.slice(1..),
            Some((&ZSTD, frame)) => {
                CODEC.with_borrow_mut(|codec| codec.decompress(frame)).ok_or(Corrupt(want))?.into()
            }
            _ => return Err(Corrupt(want)),
        };
        Chunk::verify(want, bytes)
    }
}

impl fmt::Debug for Packed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Packed({} bytes)", self.0.len())
    }
}

/// Setting up a zstd context costs more than coding a chunk, so each thread keeps its own.
struct Codec {
    compressor: Compressor<'static>,
    decompressor: Decompressor<'static>,
    scratch: Vec<u8>,
}

impl Codec {
    fn decompress(&mut self, frame: &[u8]) -> Option<Vec<u8>> {
        let length = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
        if length > CHUNK_BYTES_MAX as u64 {
            return None;
        }
        let mut bytes = Vec::with_capacity(length as usize);
        self.decompressor.decompress_to_buffer(frame, &mut bytes).ok()?;
        Some(bytes)
    }
}

thread_local! {
    static CODEC: RefCell<Codec> = RefCell::new(Codec {
        compressor: Compressor::new(1).expect("level 1 exists"),
        decompressor: Decompressor::new().expect("no dictionary to load"),
        scratch: Vec::with_capacity(zstd::zstd_safe::compress_bound(CHUNK_BYTES_MAX)),
    });
}
