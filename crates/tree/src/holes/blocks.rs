//! A leaf taken apart into single blocks, for changing it one block at a time.

use std::collections::{BTreeSet, HashMap};

use bytes::Bytes;
use format::{BLOCK_BYTES, Chunk, Extent, Fingerprint, Leaf, PageRef, SPAN_BLOCKS};

use crate::{ChunkSource, ReadError};

/// An extent of one block for each that is not zero.
#[derive(Clone, PartialEq)]
pub struct Blocks(pub Vec<Option<Extent>>);

/// Chunks that have yet to be stored, each once.
#[derive(Default)]
pub struct Fresh(HashMap<Fingerprint, Chunk>);

impl Fresh {
    pub fn add(&mut self, chunk: Chunk) {
        self.0.insert(chunk.id(), chunk);
    }

    /// Takes an encoded page, and returns its entry for the page above.
    pub fn page<T>(&mut self, encoded: Option<(T, Chunk)>) -> Option<T> {
        let (entry, chunk) = encoded?;
        self.add(chunk);
        Some(entry)
    }

    pub fn into_chunks(self) -> Vec<Chunk> {
        self.0.into_values().collect()
    }
}

impl Blocks {
    pub fn of(leaf: Option<&Leaf>) -> Self {
        let mut blocks = vec![None; SPAN_BLOCKS];
        for extent in leaf.iter().flat_map(|leaf| &leaf.extents) {
            extent.block_range().for_each(|block| blocks[block] = extent.clip(block..block + 1));
        }
        Self(blocks)
    }

    /// Slices that follow one another in their chunk become one extent again.
    pub fn encode(&self, fresh: &mut Fresh) -> Option<PageRef> {
        let mut extents = Vec::from_iter(self.0.iter().flatten().copied());
        extents.dedup_by(|next, run| {
            let joins = next.chunk == run.chunk
                && next.block_range().start == run.block_range().end
                && next.chunk_block == run.chunk_block + run.blocks;
            run.blocks += u8::from(joins);
            joins
        });
        fresh.page(Leaf { extents }.encode())
    }

    pub fn write(&mut self, block: usize, bytes: Vec<u8>, fresh: &mut Fresh) {
        let mut leaf = Leaf::default();
        leaf.overwrite(block, bytes.into()).into_iter().for_each(|chunk| fresh.add(chunk));
        self.0[block] = leaf.extents.pop();
    }
}

/// The chunks of some blocks, read in one call.
pub struct Loaded(HashMap<Fingerprint, Bytes>);

impl Loaded {
    pub async fn read(source: &dyn ChunkSource, blocks: Vec<Extent>) -> Result<Self, ReadError> {
        let ids = BTreeSet::from_iter(blocks.iter().map(|block| block.chunk));
        let chunks = crate::read::get(source, &Vec::from_iter(ids)).await?;
        Ok(Self(chunks.iter().map(|chunk| (chunk.id(), chunk.bytes().clone())).collect()))
    }

    pub fn bytes(&self, block: Option<Extent>) -> Result<Vec<u8>, ReadError> {
        let Some(Extent { chunk, chunk_block, .. }) = block else {
            return Ok(vec![0; BLOCK_BYTES]);
        };
        let bytes = self.0[&chunk].chunks(BLOCK_BYTES).nth(chunk_block.into());
        bytes.map(<[u8]>::to_vec).ok_or(ReadError::Malformed(chunk))
    }
}
