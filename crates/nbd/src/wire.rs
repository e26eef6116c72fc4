//! The protocol's numbers and fixed headers. All integers are big-endian.

use std::io;

use bytes::{Buf, BufMut};

/// The largest read or write, which is also QEMU's.
pub const PAYLOAD_BYTES_MAX: u32 = 32 << 20;
/// Room for the longest export name that the protocol allows, and a few queries.
pub const OPTION_BYTES_MAX: u32 = 8 << 10;

pub const GREETING_MAGIC: u64 = u64::from_be_bytes(*b"NBDMAGIC");
pub const OPTION_MAGIC: u64 = u64::from_be_bytes(*b"IHAVEOPT");
pub const OPTION_REPLY_MAGIC: u64 = 0x0003_e889_0455_65a9;
pub const REQUEST_MAGIC: u32 = 0x2560_9513;
pub const SIMPLE_REPLY_MAGIC: u32 = 0x6744_6698;
pub const STRUCTURED_REPLY_MAGIC: u32 = 0x668e_33ef;

pub const FIXED_NEWSTYLE: u16 = 1;
pub const NO_ZEROES: u16 = 2;

pub const INFO_EXPORT: u16 = 0;
pub const INFO_BLOCK_SIZE: u16 = 3;

pub const ALLOCATION: &[u8] = b"base:allocation";
pub const ALLOCATION_ID: u32 = 1;
pub const STATE_HOLE: u32 = 1;
pub const STATE_ZERO: u32 = 2;

/// QEMU's context for changed blocks, which a bitmap's name follows.
pub const BITMAP: &str = "qemu:dirty-bitmap:";
pub const BITMAP_ID: u32 = 2;
pub const STATE_DIRTY: u32 = 1;

/// One extent of a block status, in any context.
#[derive(Clone, Copy, Debug)]
pub struct Status {
    pub len: u32,
    pub state: u32,
}

pub mod option {
    pub const EXPORT_NAME: u32 = 1;
    pub const ABORT: u32 = 2;
    pub const LIST: u32 = 3;
    pub const INFO: u32 = 6;
    pub const GO: u32 = 7;
    pub const STRUCTURED_REPLY: u32 = 8;
    pub const LIST_META_CONTEXT: u32 = 9;
    pub const SET_META_CONTEXT: u32 = 10;
}

/// Replies to options.
pub mod answer {
    pub const ACK: u32 = 1;
    pub const SERVER: u32 = 2;
    pub const INFO: u32 = 3;
    pub const META_CONTEXT: u32 = 4;
    pub const ERROR: u32 = 1 << 31;
    pub const UNSUPPORTED: u32 = ERROR | 1;
    pub const INVALID: u32 = ERROR | 3;
    pub const UNKNOWN: u32 = ERROR | 6;
    pub const TOO_BIG: u32 = ERROR | 9;
}

/// An export's transmission flags.
pub mod can {
    pub const HAS_FLAGS: u16 = 1;
    pub const ONLY_READ: u16 = 1 << 1;
    pub const FLUSH: u16 = 1 << 2;
    pub const FUA: u16 = 1 << 3;
    pub const TRIM: u16 = 1 << 5;
    pub const WRITE_ZEROES: u16 = 1 << 6;
    pub const MULTI_CONN: u16 = 1 << 8;
}

pub mod command {
    pub const READ: u16 = 0;
    pub const WRITE: u16 = 1;
    pub const DISCONNECT: u16 = 2;
    pub const FLUSH: u16 = 3;
    pub const TRIM: u16 = 4;
    pub const WRITE_ZEROES: u16 = 6;
    pub const BLOCK_STATUS: u16 = 7;

    pub const FLAG_FUA: u16 = 1;
    pub const FLAG_NO_HOLE: u16 = 1 << 1;
    pub const FLAG_ONE_EXTENT: u16 = 1 << 3;
}

/// The parts of a structured reply.
pub mod part {
    pub const NONE: u16 = 0;
    pub const DATA: u16 = 1;
    pub const HOLE: u16 = 2;
    pub const BLOCK_STATUS: u16 = 5;
    pub const IS_ERROR: u16 = 1 << 15;
    pub const ERROR: u16 = IS_ERROR | 1;

    pub const FLAG_DONE: u16 = 1;
}

/// `magic: u32, flags: u16, command: u16, cookie: u64, offset: u64, len: u32`, then a write's data.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub flags: u16,
    pub command: u16,
    pub cookie: u64,
    pub offset: u64,
    pub len: u32,
}

impl Request {
    pub const BYTES: usize = 28;

    /// Takes a header off `input`, if a whole one is there.
    pub fn decode(input: &mut impl Buf) -> io::Result<Option<Self>> {
        if input.remaining() < Self::BYTES {
            return Ok(None);
        }
        if input.get_u32() != REQUEST_MAGIC {
            return Err(broken("a request has the wrong magic number"));
        }
        Ok(Some(Self {
            flags: input.get_u16(),
            command: input.get_u16(),
            cookie: input.get_u64(),
            offset: input.get_u64(),
            len: input.get_u32(),
        }))
    }

    pub fn encode(&self, out: &mut impl BufMut) {
        out.put_u32(REQUEST_MAGIC);
        out.put_u16(self.flags);
        out.put_u16(self.command);
        out.put_u64(self.cookie);
        out.put_u64(self.offset);
        out.put_u32(self.len);
    }
}

/// Writes `len: u32` and the bytes.
pub fn put_string(out: &mut Vec<u8>, text: &[u8]) {
    out.put_u32(text.len() as u32);
    out.put_slice(text);
}

/// The peer broke the protocol, so the stream cannot be read any further.
pub fn broken(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}
