//! A guest's memory on its way to another host. No I/O.
//!
//! The source reads QEMU's migration stream with a [`Parser`], and a [`Packer`] turns its pages into
//! [`Batch`]es that leave out what the destination can find for itself. There a [`Loader`] writes the
//! batches as a stream for another QEMU.

mod batch;
mod delta;
mod draft;
mod flash;
mod likeness;
mod loader;
pub mod multifd;
mod packer;
mod parser;
mod served;
mod stream;
#[cfg(test)]
mod tests;

pub use batch::{Batch, Receipt, Reference};
pub use draft::{Draft, Lacking, Referred};
pub use flash::{Programmed, SentFlash};
pub use likeness::Likeness;
pub use loader::Loader;
pub use packer::{Packer, Tally};
pub use parser::{Parser, Record};
pub use served::{Place, Served};
pub use stream::Layout;

pub const PAGE_BYTES: usize = 4096;

/// Says what was not understood.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Malformed(String);

/// Finds pages that are probably equal. A guest can forge it, so it is never taken as proof.
pub fn key(page: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(page)
}
