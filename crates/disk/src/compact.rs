//! Which unchanged blocks a fold cuts afresh. A slice keeps its whole chunk stored, and has all of
//! it read and sent, so a disk that is written in scattered places would otherwise grow with age.

use std::collections::HashMap;

use format::{Extent, Leaf, SPAN_BLOCKS};
use rangemap::RangeSet;

/// Freshly cut, a span has about 128 extents and never more than 512.
const EXTENTS_MAX: usize = SPAN_BLOCKS * 5 / 8;

/// The extents of chunks that are at least half dead, or all of a span that is in too many pieces.
/// `kept` is what a fold leaves of a leaf, and `dirty` the blocks that it writes there.
///
/// A clone may share the old chunk with its base, and then nothing is freed. Waiting for half
/// means that it never copies more of a chunk than its guest has overwritten.
pub(crate) fn worth_recutting(kept: &Leaf, dirty: &RangeSet<usize>) -> Vec<Extent> {
    if kept.extents.len() + dirty.len() > EXTENTS_MAX {
        return kept.extents.clone();
    }
    let slices = || kept.extents.iter().filter(|extent| extent.blocks < extent.chunk_blocks);
    let mut live_blocks: HashMap<_, usize> = HashMap::new();
    for slice in slices() {
        *live_blocks.entry(slice.chunk).or_default() += usize::from(slice.blocks);
    }
    let is_half_dead = |slice: &&Extent| 2 * live_blocks[&slice.chunk] <= slice.chunk_blocks.into();
    slices().filter(is_half_dead).copied().collect()
}
