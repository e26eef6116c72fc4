//! The extents of one span of a disk.

use std::ops::Range;

use bytes::Bytes;

use crate::{BLOCK_BYTES, Chunk, Fingerprint, SPAN_BLOCKS, cut_points};

/// A run of a span's blocks that is a slice of one chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Extent {
    /// The first block, counted from the start of the span.
    pub block: u16,
    pub blocks: u8,
    pub chunk: Fingerprint,
    /// Where in the chunk the slice starts.
    pub chunk_block: u8,
    /// The length of the whole chunk, which tells a transfer what fetching it costs.
    pub chunk_blocks: u8,
    /// Whether the chunk is a [bundle](crate::bundle), whose other blocks never lay beside these.
    pub is_bundled: bool,
}

impl Extent {
    /// All of a chunk of this many blocks.
    pub fn whole(block: u16, blocks: u8, chunk: Fingerprint) -> Self {
        Self { block, blocks, chunk, chunk_block: 0, chunk_blocks: blocks, is_bundled: false }
    }

    /// Its bytes, given its chunk's. `None` if those are too short.
    pub fn slice(&self, chunk: &Bytes) -> Option<Bytes> {
        let [start, length] = [self.chunk_block, self.blocks].map(|n| usize::from(n) * BLOCK_BYTES);
        Some(chunk.slice_ref(chunk.get(start..start + length)?))
    }

    /// For adding up a sample of pages: what to count only once, and its bytes. That is the chunk, or
    /// this extent's part of a bundle, since other pages have the other parts.
    pub fn share(&self) -> ((Fingerprint, u8), usize) {
        let bytes = usize::from(self.chunk_blocks) * BLOCK_BYTES;
        if !self.is_bundled {
            return ((self.chunk, 0), bytes);
        }
        let part = bytes * usize::from(self.blocks) / usize::from(self.chunk_blocks - 1);
        ((self.chunk, self.chunk_block), part)
    }

    pub fn block_range(&self) -> Range<usize> {
        usize::from(self.block)..usize::from(self.block) + usize::from(self.blocks)
    }

    /// The part that lies within `blocks`.
    pub fn clip(&self, blocks: Range<usize>) -> Option<Self> {
        let own = self.block_range();
        let (start, end) = (own.start.max(blocks.start), own.end.min(blocks.end));
        (start < end).then(|| Self {
            block: start as u16,
            blocks: (end - start) as u8,
            chunk_block: self.chunk_block + (start - own.start) as u8,
            ..*self
        })
    }
}

/// Extents in ascending order, none overlapping. Blocks in no extent are zero.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Leaf {
    pub extents: Vec<Extent>,
}

impl Leaf {
    /// Cuts up to a span of bytes, padding the last block with zeros. A pure function of the bytes.
    /// The chunks are slices of `bytes`, one for each extent and in the same order.
    pub fn cut(bytes: Bytes) -> (Self, Vec<Chunk>) {
        let padded = bytes.len().next_multiple_of(BLOCK_BYTES);
        let bytes = if padded == bytes.len() {
            bytes
        } else {
            let mut bytes = Vec::from(bytes);
            bytes.resize(padded, 0);
            bytes.into()
        };
        let mut leaf = Self::default();
        let chunks = leaf.overwrite(0, bytes);
        (leaf, chunks)
    }

    /// Replaces whole blocks from `block` on, keeping slices of the chunks around them.
    /// Returns the new chunks.
    pub fn overwrite(&mut self, block: usize, bytes: Bytes) -> Vec<Chunk> {
        let (extents, chunks): (Vec<_>, Vec<_>) = cut_points(&bytes)
            .into_iter()
            .map(|run| {
                let chunk =
                    Chunk::data(bytes.slice(run.start * BLOCK_BYTES..run.end * BLOCK_BYTES));
                (Extent::whole((block + run.start) as u16, run.len() as u8, chunk.id()), chunk)
            })
            .unzip();
        self.replace(block..block + bytes.len() / BLOCK_BYTES, extents);
        chunks
    }

    /// Replaces the extent's blocks.
    pub fn insert(&mut self, extent: Extent) {
        self.replace(extent.block_range(), [extent]);
    }

    pub fn zero(&mut self, blocks: Range<usize>) {
        self.replace(blocks, []);
    }

    /// The extents that touch `blocks`, unclipped.
    pub fn overlapping(&self, blocks: Range<usize>) -> &[Extent] {
        &self.extents[self.positions(&blocks)]
    }

    /// How many blocks are not zero.
    pub fn blocks(&self) -> u64 {
        self.extents.iter().map(|extent| u64::from(extent.blocks)).sum()
    }

    fn positions(&self, blocks: &Range<usize>) -> Range<usize> {
        if blocks.is_empty() {
            return 0..0;
        }
        self.extents.partition_point(|extent| extent.block_range().end <= blocks.start)
            ..self.extents.partition_point(|extent| extent.block_range().start < blocks.end)
    }

    fn replace(&mut self, blocks: Range<usize>, with: impl IntoIterator<Item = Extent>) {
        assert!(blocks.end <= SPAN_BLOCKS, "blocks {blocks:?} leave the span");
        let positions = self.positions(&blocks);
        let touched = &self.extents[positions.clone()];
        let before = touched.first().and_then(|extent| extent.clip(0..blocks.start));
        let after = touched.last().and_then(|extent| extent.clip(blocks.end..SPAN_BLOCKS));
        self.extents.splice(positions, before.into_iter().chain(with).chain(after));
    }
}
