//! What names a whole disk, or any other run of bytes.

use serde::{Deserialize, Serialize};

use crate::{BLOCK_BYTES, FANOUT, Fingerprint, SPAN_BYTES};

/// Enough for any size that fits in 64 bits.
pub(crate) const LEVEL_MAX: u8 = 6;

/// A page, with the number of non-zero blocks below it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageRef {
    pub page: Fingerprint,
    pub blocks: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Root {
    /// The exact length in bytes. The last block is padded with zeros.
    pub size: u64,
    /// `None` if every byte is zero.
    pub top: Option<PageRef>,
}

impl Root {
    pub const fn zeros(size: u64) -> Self {
        Self { size, top: None }
    }

    pub const fn spans(&self) -> u64 {
        self.size.div_ceil(SPAN_BYTES)
    }

    /// The level of the top page, which follows from the size alone: 0 for one span or less.
    pub fn level(&self) -> u8 {
        (0..LEVEL_MAX)
            .find(|level| FANOUT.pow((*level).into()) >= self.spans())
            .unwrap_or(LEVEL_MAX)
    }

    /// The bytes in blocks that are not zero. It is an estimate if the map has patches.
    pub fn data_bytes(&self) -> u64 {
        self.top.map_or(0, |top| top.blocks.saturating_mul(BLOCK_BYTES as u64))
    }
}
