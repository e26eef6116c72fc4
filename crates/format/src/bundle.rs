//! A chunk that holds several short runs of blocks, from places near one another on one disk.
//! Only release 0.8.0 wrote these. They are still read, sent, and made again when lost.
//!
//! ```text
//! bundle = contents block+                                        contents fill one block
//! contents = "FSB1" count:varint (gap:varint blocks:varint){count} 0*
//! ```
//!
//! A gap counts from the end of the run before, or from the start of the disk. No read depends on the
//! contents, since an extent says where its blocks lie in its chunk. They tell the link what to code
//! each run against, even one that has been overwritten since.

use std::ops::Range;

use bytes::Bytes;

use crate::{BLOCK_BYTES, Change, Chunk, Extent, SPAN_BLOCKS};

const MAGIC: &[u8] = b"FSB1";
const SPAN: u64 = SPAN_BLOCKS as u64;

/// Whole blocks that lie in one span, none of them zeros.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Run {
    /// Counted from the start of the disk.
    pub first_block: u64,
    pub bytes: Bytes,
}

impl Run {
    pub fn blocks(&self) -> Range<u64> {
        self.first_block..self.first_block + (self.bytes.len() / BLOCK_BYTES) as u64
    }
}

/// The bundle of `runs`, and a change for each. They ascend, and leave a chunk one block to spare.
pub fn tie(runs: &[Run]) -> (Chunk, Vec<Change>) {
    let (mut entries, mut end) = (Vec::new(), 0);
    for blocks in runs.iter().map(Run::blocks) {
        entries.push((blocks.start - end, blocks.end - blocks.start));
        end = blocks.end;
    }
    let mut contents = postcard::to_extend(&entries, MAGIC.to_vec()).expect("a vector grows");
    contents.resize(BLOCK_BYTES, 0);
    let parts = [&contents[..]].into_iter().chain(runs.iter().map(|run| &run.bytes[..]));
    let chunk = Chunk::data(Vec::from_iter(parts).concat().into());
    let mut next = 1;
    let change = |run: &Run| {
        let extent = Extent {
            block: (run.first_block % SPAN) as u16,
            blocks: (run.bytes.len() / BLOCK_BYTES) as u8,
            chunk: chunk.id(),
            chunk_block: next,
            chunk_blocks: (chunk.bytes().len() / BLOCK_BYTES) as u8,
            is_bundled: true,
        };
        next += extent.blocks;
        Change::Data { span: run.first_block / SPAN, extent }
    };
    let changes = runs.iter().map(change).collect();
    (chunk, changes)
}

/// The runs that were tied into these bytes. `None` if they are no bundle.
pub fn untie(bundle: &Bytes) -> Option<Vec<Run>> {
    let contents = bundle.get(..BLOCK_BYTES)?.strip_prefix(MAGIC)?;
    let (mut runs, mut end, mut rest) = (Vec::new(), 0u64, &bundle[BLOCK_BYTES..]);
    for (gap, blocks) in postcard::from_bytes::<Vec<(u64, u8)>>(contents).ok()? {
        let first_block = end.checked_add(gap)?;
        end = first_block.checked_add(blocks.into())?;
        end.checked_mul(BLOCK_BYTES as u64)?;
        if blocks == 0 || first_block / SPAN != (end - 1) / SPAN {
            return None;
        }
        let bytes = bundle.slice_ref(rest.split_off(..usize::from(blocks) * BLOCK_BYTES)?);
        runs.push(Run { first_block, bytes });
    }
    rest.is_empty().then_some(runs)
}
