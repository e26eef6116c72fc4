//! Maps with bytes that never arrived. [`format::Holes`] says how they are stored.
//!
//! A [`Salvage`] makes holes, a write [closes](close) them, and [`fill`] puts back what belongs there.

mod blocks;
mod copied;
mod edit;
mod fill;
mod mask;
mod origin;
mod salvage;
mod shed;

use std::collections::BTreeSet;

use async_trait::async_trait;
use format::Fingerprint;

pub use self::copied::copy_again;
pub use self::edit::{close, closing};
pub use self::fill::{StandIns, blank, fill, fill_blank};
pub use self::mask::{missing, require_arrived, spans};
pub use self::origin::unannexed;
pub use self::salvage::Salvage;
pub use self::shed::shed;
use crate::{ChunkSink, ChunkSource, UpdateError};

/// A store that may lack any part of a map.
#[async_trait]
pub trait Stock: ChunkSource + ChunkSink {
    /// Whether each chunk can be had. If so it is now as safe as if it had just been stored.
    async fn secure(&self, ids: &[Fingerprint]) -> Result<Vec<bool>, UpdateError>;

    /// Whether each page is known to be as safe, with all below it. False is never wrong.
    async fn sealed(&self, pages: &[Fingerprint]) -> Result<Vec<bool>, UpdateError>;
}

/// Those of the chunks that can be had.
async fn secured(
    stock: &dyn Stock,
    ids: BTreeSet<Fingerprint>,
) -> Result<BTreeSet<Fingerprint>, UpdateError> {
    let ids = Vec::from_iter(ids);
    let held = stock.secure(&ids).await?;
    Ok(ids.into_iter().zip(held).filter(|(_, is_held)| *is_held).map(|(id, _)| id).collect())
}
