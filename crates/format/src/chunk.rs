//! Verified bytes, and the compressed form in which they are stored and passed inside a site.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{BLOCK_BYTES, CHUNK_BYTES_MAX, Fingerprint, codec};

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
        verify(want, &bytes).map(|()| Self { id: want, bytes })
    }

    pub fn id(&self) -> Fingerprint {
        self.id
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// A frame is used only if it gives the bytes back, since all copies are made from this one.
    pub fn pack(&self) -> Packed {
        let gives_back =
            |frame: &[u8]| codec::peek(frame, |bytes| bytes == self.bytes) == Some(true);
        let packed = codec::compress(&self.bytes, |frame| {
            if frame.len() < self.bytes.len() && gives_back(frame) {
                [&[ZSTD], frame].concat()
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

fn verify(want: Fingerprint, bytes: &[u8]) -> Result<(), Corrupt> {
    let matches = if want.is_page() {
        bytes.len() <= CHUNK_BYTES_MAX && Fingerprint::of_page(bytes) == want
    } else {
        is_whole_blocks(bytes) && Fingerprint::of_data(bytes) == want
    };
    if matches { Ok(()) } else { Err(Corrupt(want)) }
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

    /// Unpacks and verifies, in bounded memory whatever the bytes are. The chunk shares no
    /// memory with this, which may be part of a large message.
    pub fn open(&self, want: Fingerprint) -> Result<Chunk, Corrupt> {
        let bytes = match self.0.split_first() {
            Some((&RAW, bytes)) => Bytes::copy_from_slice(bytes),
            Some((&ZSTD, frame)) => {
                let mut bytes = Vec::with_capacity(codec::length(frame).ok_or(Corrupt(want))?);
                codec::decompress(frame, &mut bytes).ok_or(Corrupt(want))?;
                bytes.into()
            }
            _ => return Err(Corrupt(want)),
        };
        Chunk::verify(want, bytes)
    }

    /// As [`Self::open`], for a caller that needs only the chunk's length. It allocates nothing.
    pub fn verify(&self, want: Fingerprint) -> Result<usize, Corrupt> {
        match self.0.split_first() {
            Some((&RAW, bytes)) => verify(want, bytes).map(|()| bytes.len()),
            Some((&ZSTD, frame)) => {
                let check = |bytes: &[u8]| verify(want, bytes).map(|()| bytes.len());
                codec::peek(frame, check).ok_or(Corrupt(want))?
            }
            _ => Err(Corrupt(want)),
        }
    }

    /// Some of its bytes, **unverified**, in the form of a chunk that is stored raw.
    pub fn part(&self, range: std::ops::Range<usize>) -> Option<Packed> {
        let cut = |bytes: &[u8]| Some(Packed([&[RAW], bytes.get(range)?].concat().into()));
        match self.0.split_first()? {
            (&RAW, bytes) => cut(bytes),
            (&ZSTD, frame) => codec::peek(frame, cut)?,
            _ => None,
        }
    }

    /// The bytes of a [`Self::part`].
    pub fn raw(&self) -> Option<Bytes> {
        (self.0.first() == Some(&RAW)).then(|| self.0.slice(1..))
    }

    /// As [`Self::open`], into the start of `out`. Returns the length, which must fit there.
    pub fn open_into(&self, want: Fingerprint, out: &mut [u8]) -> Result<usize, Corrupt> {
        let mut unpack = || match self.0.split_first()? {
            (&RAW, bytes) => {
                out.get_mut(..bytes.len())?.copy_from_slice(bytes);
                Some(bytes.len())
            }
            (&ZSTD, frame) => codec::decompress(frame, out.get_mut(..codec::length(frame)?)?),
            _ => None,
        };
        let length = unpack().ok_or(Corrupt(want))?;
        verify(want, &out[..length]).map(|()| length)
    }
}

impl From<Bytes> for Packed {
    fn from(bytes: Bytes) -> Self {
        Self(bytes)
    }
}

impl fmt::Debug for Packed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Packed({} bytes)", self.0.len())
    }
}
