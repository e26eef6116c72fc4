//! The parts of QEMU's migration stream that are both read and written here. Numbers are big-endian.
//!
//! ```text
//! stream   "QEVM" 3, configuration, START of RAM, PART of RAM..., END of RAM, devices
//! section  kind:u8 id:u32 [name instance:u32 version:u32, for START] records FOOTER id:u32
//! record   (offset | flags):u64 [block name, unless SAME_BLOCK] payload
//! ```

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub mod section {
    pub const START: u8 = 0x01;
    pub const PART: u8 = 0x02;
    pub const END: u8 = 0x03;
    pub const FULL: u8 = 0x04;
    pub const CONFIGURATION: u8 = 0x07;
    pub const COMMAND: u8 = 0x08;
    pub const FOOTER: u8 = 0x7e;
}

pub mod flag {
    pub const ZERO: u64 = 0x02;
    pub const BLOCK_LIST: u64 = 0x04;
    pub const PAGE: u64 = 0x08;
    pub const LAST: u64 = 0x10;
    pub const SAME_BLOCK: u64 = 0x20;
    pub const DELTA: u64 = 0x40;
    pub const MULTIFD_FLUSH: u64 = 0x200;
}

/// How a guest's stream begins. Pages are numbered through its blocks in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The stream up to its first page, which the destination's QEMU checks against its own machine.
    pub(crate) opening: Bytes,
    pub(crate) section: u32,
    pub(crate) blocks: Vec<Block>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Block {
    pub name: Vec<u8>,
    pub pages: std::ops::Range<u64>,
}

impl Layout {
    pub fn pages(&self) -> u64 {
        self.blocks.last().map_or(0, |block| block.pages.end)
    }
}
