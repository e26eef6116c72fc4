//! Content-defined cut points on block boundaries, so that a file matches at any block offset.

use std::ops::Range;

use twox_hash::XxHash3_64;

use crate::{BLOCK_BYTES, CHUNK_BLOCKS_MAX};

const CHUNK_BLOCKS_MIN: usize = 2;
/// One block in this many ends a chunk, which makes chunks average eight blocks.
const CUT_ODDS: u64 = 7;

pub fn is_zero(bytes: &[u8]) -> bool {
    static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];
    bytes.chunks(BLOCK_BYTES).all(|block| block == &ZEROS[..block.len()])
}

/// The runs of blocks that `bytes`, a whole number of blocks, is cut into. Zero blocks are in none.
pub fn cut_points(bytes: &[u8]) -> Vec<Range<usize>> {
    assert!(bytes.len().is_multiple_of(BLOCK_BYTES), "only whole blocks are cut");
    let mut runs = Vec::new();
    let mut start = 0;
    for (index, block) in bytes.chunks_exact(BLOCK_BYTES).enumerate() {
        let length = index + 1 - start;
        if is_zero(block) {
            runs.push(start..index);
        } else if length == CHUNK_BLOCKS_MAX
            || (length >= CHUNK_BLOCKS_MIN && XxHash3_64::oneshot(block).is_multiple_of(CUT_ODDS))
        {
            runs.push(start..index + 1);
        } else {
            continue;
        }
        start = index + 1;
    }
    runs.push(start..bytes.len() / BLOCK_BYTES);
    runs.retain(|run| !run.is_empty());
    runs
}
