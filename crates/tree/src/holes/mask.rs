//! Reading and changing a mask, in which each missing byte is 255 and each other is 0.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::slice;
use std::sync::LazyLock;

use format::{
    BLOCK_BYTES, Branch, CHUNK_BLOCKS_MAX, CHUNK_BYTES_MAX, Chunk, Extent, PageRef, Root,
    SPAN_BLOCKS, SPAN_BYTES,
};
use rangemap::RangeSet;

use super::blocks::{Blocks, Fresh, Loaded};
use crate::{ChunkSink, ChunkSource, ReadError, UpdateError};

const SPANS_AT_ONCE: usize = 64;

/// Every block that is wholly missing is a slice of this one chunk, which need never be read.
pub(super) static MARKS: LazyLock<Chunk> =
    LazyLock::new(|| Chunk::data(vec![u8::MAX; CHUNK_BYTES_MAX].into()));

pub(super) fn mark(block: usize) -> Option<Extent> {
    let (chunk_block, chunk_blocks) = ((block % CHUNK_BLOCKS_MAX) as u8, CHUNK_BLOCKS_MAX as u8);
    Some(Extent { chunk_block, chunk_blocks, ..Extent::whole(block as u16, 1, MARKS.id()) })
}

/// The page of a mask that marks all that it covers.
pub(super) fn all_missing(level: u8, fresh: &mut Fresh) -> Option<PageRef> {
    let leaf = Blocks((0..SPAN_BLOCKS).map(mark).collect()).encode(fresh)?;
    (1..=level).try_fold(leaf, |below, level| {
        fresh.page(Branch::new(level, (0..=u8::MAX).map(|slot| (slot, below)).collect()).encode())
    })
}

/// The spans that have holes, in order.
pub async fn spans(source: &dyn ChunkSource, root: Root) -> Result<Vec<u64>, ReadError> {
    let leaves = crate::leaf_refs(source, root.mask(), slice::from_ref(&(0..root.size))).await?;
    Ok(leaves.into_iter().map(|(span, _)| span).collect())
}

/// Exactly the bytes of `range` that never arrived.
pub async fn missing(
    source: &dyn ChunkSource,
    root: Root,
    range: Range<u64>,
) -> Result<RangeSet<u64>, ReadError> {
    let mut missing = RangeSet::new();
    for extent in crate::extents(source, root.mask(), &[range]).await? {
        let bytes = extent.offset..extent.offset + extent.length as u64;
        if extent.chunk == MARKS.id() {
            missing.insert(bytes);
            continue;
        }
        let mut at = bytes.start;
        for run in crate::assemble(source, &[extent], bytes).await?.chunk_by(|a, b| a == b) {
            let end = at + run.len() as u64;
            missing.extend((run[0] != 0).then_some(at..end));
            at = end;
        }
    }
    Ok(missing)
}

/// Whatever gives a root's bytes to a guest or a user calls this first.
pub async fn require_arrived(
    source: &dyn ChunkSource,
    root: Root,
    range: Range<u64>,
) -> Result<(), ReadError> {
    if root.holes.is_none() {
        return Ok(());
    }
    match Box::pin(missing(source, root, range)).await?.first() {
        Some(hole) => Err(ReadError::NeverArrived(hole.start)),
        None => Ok(()),
    }
}

/// `root` with no holes in these bytes, which its map has just been given. Nothing is sealed.
pub async fn close(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    root: Root,
    written: &RangeSet<u64>,
) -> Result<Root, UpdateError> {
    if root.holes.is_none() {
        return Ok(root);
    }
    Ok(root.with_mask(Box::pin(edit(source, sink, root.mask(), &RangeSet::new(), written)).await?))
}

/// Marks the bytes `opened`, which are whole blocks, and then unmarks those `closed`.
pub(super) async fn edit(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    mask: Root,
    opened: &RangeSet<u64>,
    closed: &RangeSet<u64>,
) -> Result<Root, UpdateError> {
    let holed = crate::leaf_refs(source, mask, &Vec::from_iter(closed.iter().cloned())).await?;
    let mut spans = BTreeSet::from_iter(holed.into_iter().map(|(span, _)| span));
    spans.extend(opened.iter().flat_map(|it| it.start / SPAN_BYTES..it.end.div_ceil(SPAN_BYTES)));
    let mut changed = BTreeMap::new();
    for spans in Vec::from_iter(spans).chunks(SPANS_AT_ONCE) {
        let ranges = Vec::from_iter(spans.iter().copied().map(bytes_of));
        let leaves = BTreeMap::from_iter(crate::stored_leaves(source, mask, &ranges).await?);
        let mut fresh = Fresh::default();
        for span in spans {
            let before = Blocks::of(leaves.get(span));
            let mut blocks = before.clone();
            by_block(*span, opened).iter().for_each(|(block, _)| blocks.0[*block] = mark(*block));
            unmark(source, &mut blocks, by_block(*span, closed), &mut fresh).await?;
            if blocks != before {
                changed.insert(*span, blocks.encode(&mut fresh));
            }
        }
        sink.put(fresh.into_chunks()).await?;
    }
    if changed.is_empty() { Ok(mask) } else { crate::update(source, sink, mask, changed).await }
}

/// A block of a span, and some of its bytes.
type Part = (usize, Range<usize>);

async fn unmark(
    source: &dyn ChunkSource,
    blocks: &mut Blocks,
    mut parts: Vec<Part>,
    fresh: &mut Fresh,
) -> Result<(), ReadError> {
    for (block, _) in parts.extract_if(.., |(_, bytes)| bytes.len() == BLOCK_BYTES) {
        blocks.0[block] = None;
    }
    let old = Vec::from_iter(parts.iter().filter_map(|(block, _)| blocks.0[*block]));
    let loaded = Loaded::read(source, old).await?;
    for parts in parts.chunk_by(|a, b| a.0 == b.0) {
        let (block, _) = parts[0];
        let mut marks = loaded.bytes(blocks.0[block])?;
        parts.iter().for_each(|(_, bytes)| marks[bytes.clone()].fill(0));
        blocks.write(block, marks, fresh);
    }
    Ok(())
}

/// Those of a disk's `bytes` that lie in the span, in order.
fn by_block(span: u64, bytes: &RangeSet<u64>) -> Vec<Part> {
    let (span, mut parts) = (bytes_of(span), Vec::new());
    for range in bytes.overlapping(&span) {
        let [start, end] = [range.start, range.end]
            .map(|at| (at.clamp(span.start, span.end) - span.start) as usize);
        for block in start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES) {
            let first = block * BLOCK_BYTES;
            parts.push((block, start.saturating_sub(first)..BLOCK_BYTES.min(end - first)));
        }
    }
    parts
}

pub(super) fn bytes_of(span: u64) -> Range<u64> {
    span * SPAN_BYTES..(span + 1) * SPAN_BYTES
}
