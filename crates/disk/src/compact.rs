//! Which unchanged blocks a fold cuts afresh. A slice keeps its whole chunk stored, and has all of
//! it read and sent, so a disk that is written in scattered places would otherwise grow with age.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use format::{Extent, Leaf};
use tokio::time::timeout;

use crate::cache::Reader;

const READ_TIMEOUT: Duration = Duration::from_secs(1);

/// One fold's allowance.
pub(crate) struct Compaction {
    blocks_left: AtomicU64,
}

impl Compaction {
    pub fn up_to(blocks: u64) -> Self {
        Self { blocks_left: blocks.into() }
    }

    /// The runs of blocks to cut afresh, each with its span and its first block there. They are
    /// optional, so a chunk that is slow or unreadable must not hold up the new writes.
    ///
    /// No run joins slices of two chunks. A site that has only one of them could not
    /// [make the copy again](tree::holes::copy_again), and would lose its blocks in a salvage.
    pub async fn read(
        &self,
        reader: &Reader,
        leaves: &BTreeMap<u64, Leaf>,
    ) -> Vec<(u64, usize, Bytes)> {
        let mut chosen = Vec::new();
        for (span, leaf) in leaves {
            let extents = worth_recutting(leaf);
            let blocks = extents.iter().map(|extent| u64::from(extent.blocks)).sum();
            if self
                .blocks_left
                .try_update(Relaxed, Relaxed, |left| left.checked_sub(blocks))
                .is_ok()
            {
                chosen.extend(extents.into_iter().map(|extent| (*span, extent)));
            }
        }
        let ids = Vec::from_iter(chosen.iter().map(|(_, extent)| extent.chunk));
        let Ok(Ok(chunks)) = timeout(READ_TIMEOUT, reader.chunks(&ids)).await else {
            return Vec::new();
        };
        let bytes_of = |((span, extent), chunk): ((u64, Extent), Bytes)| {
            Some((span, usize::from(extent.block), extent.slice(&chunk)?))
        };
        chosen.into_iter().zip(chunks).map(bytes_of).collect::<Option<_>>().unwrap_or_default()
    }
}

/// The extents of chunks that are at least half dead. One leaf cannot tell that of a bundle.
///
/// A clone may share the old chunk with its base, and then nothing is freed. Waiting for half
/// means that it never copies more of a chunk than its guest has overwritten.
fn worth_recutting(leaf: &Leaf) -> Vec<Extent> {
    let slices = || leaf.extents.iter().filter(|it| !it.is_bundled && it.blocks < it.chunk_blocks);
    let mut live_blocks: HashMap<_, usize> = HashMap::new();
    for slice in slices() {
        *live_blocks.entry(slice.chunk).or_default() += usize::from(slice.blocks);
    }
    let is_half_dead = |slice: &&Extent| 2 * live_blocks[&slice.chunk] <= slice.chunk_blocks.into();
    slices().filter(is_half_dead).copied().collect()
}
