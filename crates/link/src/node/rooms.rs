//! The memory that a link node gives each class of what it fetches.
//!
//! Chunks spend most of their time here on the link or waiting for storage, and are compressed for
//! both. They are raw only from decoding to packing, so data that compresses well takes no more.
//! Work takes the rooms in the order below and never waits for an earlier one, so it cannot deadlock.

use crate::Class;
use crate::room::Room;

const SURVEYED_BYTES_MAX: usize = 32 << 20;
/// This and the last each hold 0.4 s of a node that carries 150 MB/s. Until a piece arrives, it
/// counts for half as much again as is expected.
const CODED_BYTES_MAX: usize = 96 << 20;
const RAW_BYTES_MAX: usize = 32 << 20;
const UNSTORED_BYTES_MAX: usize = 64 << 20;

pub struct Rooms {
    /// Leaves, and the look-ups of their chunks.
    pub surveyed: Room,
    /// Pieces that have been asked for and not yet decoded, wherever they are.
    pub coded: Room,
    /// Decoded pieces, and the bases that they are coded against.
    pub raw: Room,
    /// Packed chunks that are not yet durable.
    pub unstored: Room,
}

impl Rooms {
    pub fn new(class: Class) -> Rooms {
        Rooms {
            surveyed: Room::new(class, "surveyed", SURVEYED_BYTES_MAX),
            coded: Room::new(class, "coded", CODED_BYTES_MAX),
            raw: Room::new(class, "raw", RAW_BYTES_MAX),
            unstored: Room::new(class, "unstored", UNSTORED_BYTES_MAX),
        }
    }

    pub fn set_depth(&self, depth: usize) {
        for room in [&self.surveyed, &self.coded, &self.raw, &self.unstored] {
            room.set_depth(depth);
        }
    }
}
