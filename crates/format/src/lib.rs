//! Fingerprints, chunks, map pages and names, with no I/O.
//!
//! Everything here that produces bytes is a stored format: two sites must cut and encode the same
//! disk in the same way, in every release. `tests/golden.rs` holds them to that.

pub mod bundle;
mod chunk;
mod chunker;
mod codec;
mod fingerprint;
mod holes;
mod leaf;
mod name;
mod page;
mod patch;
mod patch_list;
pub mod profile;
mod root;

pub use chunk::{Chunk, Corrupt, Packed};
pub use chunker::{cut_points, is_zero};
pub use fingerprint::Fingerprint;
pub use holes::{Holes, Origin};
pub use leaf::{Extent, Leaf};
pub use name::{BadName, Name};
pub use page::{Branch, Malformed, Page};
pub use patch::{Change, Patch, PatchRef};
pub use profile::Profile;
pub use root::{PageRef, Root};

/// The unit that chunks are made of, and that zeros are detected in.
pub const BLOCK_BYTES: usize = 4096;
/// The most blocks in one data chunk.
pub const CHUNK_BLOCKS_MAX: usize = 32;
/// The largest chunk, data or page.
pub const CHUNK_BYTES_MAX: usize = CHUNK_BLOCKS_MAX * BLOCK_BYTES;
/// The blocks that one leaf page describes. Only a [`bundle`] has blocks of several spans.
pub const SPAN_BLOCKS: usize = 1024;
/// The bytes that one leaf page describes.
pub const SPAN_BYTES: u64 = (SPAN_BLOCKS * BLOCK_BYTES) as u64;
/// The most children of a branch page.
pub const FANOUT: u64 = 256;
