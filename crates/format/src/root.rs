//! What names a whole disk, or any other run of bytes.

use serde::ser::SerializeStruct;
use serde::{Deserialize, Serialize, Serializer};

use crate::{BLOCK_BYTES, FANOUT, Fingerprint, Holes, SPAN_BYTES};

/// Enough for any size that fits in 64 bits.
pub(crate) const LEVEL_MAX: u8 = 6;

/// A page, with the number of non-zero blocks below it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageRef {
    pub page: Fingerprint,
    pub blocks: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Root {
    /// The exact length in bytes. The last block is padded with zeros.
    pub size: u64,
    /// `None` if every byte is zero.
    pub top: Option<PageRef>,
    /// Present if some bytes never arrived. The map under `top` has zeros in their place.
    #[serde(default)]
    pub holes: Option<Holes>,
}

/// Only a form that names its fields can leave one out.
impl Serialize for Root {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_holes = self.holes.is_some() || !serializer.is_human_readable();
        let mut fields = serializer.serialize_struct("Root", 2 + usize::from(has_holes))?;
        fields.serialize_field("size", &self.size)?;
        fields.serialize_field("top", &self.top)?;
        if has_holes {
            fields.serialize_field("holes", &self.holes)?;
        }
        fields.end()
    }
}

impl Root {
    pub const fn new(size: u64, top: Option<PageRef>) -> Self {
        Self { size, top, holes: None }
    }

    pub const fn zeros(size: u64) -> Self {
        Self::new(size, None)
    }

    /// Its own map alone, in which holes read as zeros.
    pub const fn map(self) -> Self {
        Self::new(self.size, self.top)
    }

    /// A map that is zero except in the holes.
    pub fn mask(self) -> Self {
        Self::new(self.size, self.holes.map(|holes| holes.mask))
    }

    /// The encoded [`crate::Origin`] of the holes.
    pub fn origin(self) -> Option<Self> {
        self.holes.map(|holes| Self::new(holes.origin_bytes, Some(holes.origin)))
    }

    /// Every map that must be kept or sent with it, its own first. None has holes.
    pub fn maps(self) -> impl Iterator<Item = Self> {
        [Some(self.map()), self.holes.map(|_| self.mask()), self.origin()].into_iter().flatten()
    }

    pub fn with_holes(self, mask: Self, origin: Self) -> Self {
        let holes = |(mask, top)| Holes { mask, origin: top, origin_bytes: origin.size };
        Self { holes: mask.top.zip(origin.top).map(holes), ..self }
    }

    /// With another mask for the same origin. An empty one leaves no holes.
    pub fn with_mask(self, mask: Self) -> Self {
        self.origin().map_or(self, |origin| self.with_holes(mask, origin))
    }

    /// The bytes in blocks of which any part never arrived.
    pub fn missing_bytes(self) -> u64 {
        self.mask().data_bytes().min(self.size)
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
