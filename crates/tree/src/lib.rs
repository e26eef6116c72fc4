//! Reading and writing Merkle maps over any chunk store.
//!
//! Every function works a whole level at a time, so its round trips follow the map's depth.

mod changed;
mod compare;
mod count;
mod differences;
pub mod holes;
mod likeness;
mod memory;
mod read;
mod scrub;
mod shrink;
mod store;
mod unheard;
mod write;

pub use changed::{ChangedPage, ChangedPages, PageLimits, changed_pages};
pub use compare::added_bytes;
pub use count::data_bytes;
pub use differences::differences;
pub use likeness::{Likeness, likeness};
pub use memory::Memory;
pub use read::{
    Mapped, assemble, extents, leaf_refs, leaves, map_leaf, patch_refs, patches, read, read_blob,
    stored_leaves, unlist,
};
pub use scrub::scrub;
pub use shrink::shrink;
pub use store::{ChunkSink, ChunkSource, ReadError, UpdateError, WriteError};
pub use unheard::{Unheard, Why};
pub use write::{build, grow, repatch, update, write_blob, write_span};
