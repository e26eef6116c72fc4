//! A record's value as it is held in memory and in a voter's file. See journal/a-year-of-snapshots.md.

use std::cell::RefCell;
use std::io;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zstd::bulk::{Compressor, Decompressor};

/// Smaller values, which are most of those read and written, would gain a few hundred bytes at best.
const PACK_BYTES_MIN: usize = 1024;
const LEVEL: i32 = 1;

thread_local! {
    static CODERS: RefCell<(Compressor<'static>, Decompressor<'static>)> = RefCell::default();
}

/// Large values are compressed. It is sent, logged and backed up as the plain bytes.
#[derive(Clone, Debug)]
pub struct Packed {
    plain_len: usize,
    /// Compressed if shorter than `plain_len`.
    bytes: Bytes,
}

impl Packed {
    pub fn new(plain: Bytes) -> Self {
        let compress = |(compressor, _): &mut (Compressor, _)| -> io::Result<Vec<u8>> {
            compressor.set_compression_level(LEVEL)?;
            compressor.compress(&plain)
        };
        let packed = (plain.len() >= PACK_BYTES_MIN).then(|| CODERS.with_borrow_mut(compress));
        let packed = packed.and_then(Result::ok).filter(|packed| packed.len() < plain.len());
        let plain_len = plain.len();
        // A copy, because the compressor's buffer is as large as the plain bytes.
        Self { plain_len, bytes: packed.map_or(plain, |packed| Bytes::copy_from_slice(&packed)) }
    }

    /// The bytes as they are held, and the plain length if they are compressed.
    pub fn parts(&self) -> (&Bytes, Option<usize>) {
        (&self.bytes, Some(self.plain_len).filter(|plain_len| *plain_len != self.bytes.len()))
    }

    /// `None` unless they are the [parts](Self::parts) of a value.
    pub fn from_parts(bytes: Bytes, plain_len: Option<usize>) -> Option<Self> {
        let Some(plain_len) = plain_len else { return Some(Self::new(bytes)) };
        let stated = zstd::zstd_safe::get_frame_content_size(&bytes).ok()??;
        (stated == plain_len as u64 && bytes.len() < plain_len).then_some(Self { plain_len, bytes })
    }

    pub fn plain(&self) -> Bytes {
        if self.bytes.len() == self.plain_len {
            return self.bytes.clone();
        }
        let plain = CODERS.with_borrow_mut(|(_, it)| it.decompress(&self.bytes, self.plain_len));
        plain.expect("a voter compressed these bytes, and its file has checksums").into()
    }

    pub fn plain_len(&self) -> usize {
        self.plain_len
    }

    pub fn held_len(&self) -> usize {
        self.bytes.len()
    }
}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.plain().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Bytes::deserialize(deserializer).map(Self::new)
    }
}
