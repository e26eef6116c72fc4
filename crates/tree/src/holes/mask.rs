//! Reading a mask, in which each missing byte is 255 and each other is 0.

use std::ops::Range;
use std::sync::LazyLock;

use format::{
    BLOCK_BYTES, Branch, CHUNK_BLOCKS_MAX, CHUNK_BYTES_MAX, Change, Chunk, Extent, FANOUT, Page,
    PageRef, Root, SPAN_BLOCKS, SPAN_BYTES,
};
use rangemap::RangeSet;

use super::blocks::{Blocks, Fresh};
use crate::{ChunkSource, ReadError};

/// The part of a mask whose extents are in memory at once.
const WINDOW_BYTES: u64 = 4 << 30;

/// Every block that is wholly missing is a slice of this one chunk, which need never be read.
pub(super) static MARKS: LazyLock<Chunk> =
    LazyLock::new(|| Chunk::data(vec![u8::MAX; CHUNK_BYTES_MAX].into()));

pub(super) fn mark(block: usize) -> Option<Extent> {
    let (chunk_block, chunk_blocks) = ((block % CHUNK_BLOCKS_MAX) as u8, CHUNK_BLOCKS_MAX as u8);
    Some(Extent { chunk_block, chunk_blocks, ..Extent::whole(block as u16, 1, MARKS.id()) })
}

/// By level, the pages that mark all that they cover.
static ALL_MISSING: LazyLock<Vec<(PageRef, Chunk)>> = LazyLock::new(|| {
    let mut fresh = Fresh::default();
    let leaf = Blocks((0..SPAN_BLOCKS).map(mark).collect()).encode(&mut fresh);
    let mut pages = Vec::from_iter(leaf.zip(fresh.into_chunks().pop()));
    for level in 1..=Root::zeros(u64::MAX).level() {
        let below = pages[pages.len() - 1].0;
        pages
            .extend(Branch::new(level, (0..=u8::MAX).map(|slot| (slot, below)).collect()).encode());
    }
    pages
});

/// The page of a mask that marks all that it covers.
pub(super) fn all_missing(level: u8, fresh: &mut Fresh) -> Option<PageRef> {
    ALL_MISSING[..=level.into()].iter().fold(None, |_, page| fresh.page(Some(page.clone())))
}

/// Bytes in `range` that lie under [`all_missing`] pages. None, if the mask has patches.
async fn under_full_pages(
    source: &dyn ChunkSource,
    mask: Root,
    range: &Range<u64>,
) -> Result<RangeSet<u64>, ReadError> {
    let (mut full, mut due) = (RangeSet::new(), Vec::new());
    due.extend(mask.top.map(|top| (mask.level(), 0u64, top)));
    while let Some((level, first, page)) = due.pop() {
        let [start, end] = [first, first + FANOUT.pow(level.into())]
            .map(|span| span.saturating_mul(SPAN_BYTES).clamp(range.start, range.end));
        if start < end && page == ALL_MISSING[usize::from(level)].0 {
            full.insert(start..end);
        } else if start < end
            && level > 0
            && let Page::Branch(branch) = &*source.pages(&[page.page]).await?[0]
            && branch.level == level
            && branch.patches.is_empty()
        {
            let place = |slot: u8| first + u64::from(slot) * branch.spans_per_child();
            due.extend(branch.children.iter().map(|(slot, it)| (level - 1, place(*slot), *it)));
        }
    }
    Ok(full)
}

/// The spans that have holes, and the first of each of the mask's patches.
pub(super) async fn holed_spans(
    source: &dyn ChunkSource,
    mask: Root,
) -> Result<RangeSet<u64>, ReadError> {
    let all = 0..mask.size;
    let full = under_full_pages(source, mask, &all).await?;
    let leaves = crate::leaf_refs(source, mask, &Vec::from_iter(full.gaps(&all))).await?;
    let patched = crate::read::listed(source, mask).await?.into_iter().map(|it| it.spans().start);
    let single = leaves.into_iter().map(|(span, _)| span).chain(patched).map(|span| span..span + 1);
    Ok(full.iter().map(spans_of).chain(single).collect())
}

pub(super) fn spans_of(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / SPAN_BYTES..bytes.end.div_ceil(SPAN_BYTES)
}

/// The spans that are to be [filled](super::fill), in order.
pub async fn spans(source: &dyn ChunkSource, root: Root) -> Result<Vec<u64>, ReadError> {
    Ok(holed_spans(source, root.mask()).await?.into_iter().flatten().collect())
}

/// Exactly the bytes of `range` that never arrived.
pub async fn missing(
    source: &dyn ChunkSource,
    root: Root,
    range: Range<u64>,
) -> Result<RangeSet<u64>, ReadError> {
    marked(source, root.mask(), range).await
}

pub(super) async fn marked(
    source: &dyn ChunkSource,
    mask: Root,
    range: Range<u64>,
) -> Result<RangeSet<u64>, ReadError> {
    if mask.top.is_none() || range.end.saturating_sub(range.start) <= WINDOW_BYTES {
        return marked_in_window(source, mask, range).await;
    }
    let mut marked = under_full_pages(source, mask, &range).await?;
    for gap in Vec::from_iter(marked.gaps(&range)) {
        for start in gap.clone().step_by(WINDOW_BYTES as usize) {
            let window = start..gap.end.min(start.saturating_add(WINDOW_BYTES));
            marked.extend(marked_in_window(source, mask, window).await?);
        }
    }
    Ok(marked)
}

async fn marked_in_window(
    source: &dyn ChunkSource,
    mask: Root,
    range: Range<u64>,
) -> Result<RangeSet<u64>, ReadError> {
    let mut missing = RangeSet::new();
    for extent in crate::extents(source, mask, &[range]).await? {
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

pub(super) fn bytes_changed(change: &Change) -> Range<u64> {
    let blocks = change.blocks();
    blocks.start * BLOCK_BYTES as u64..blocks.end * BLOCK_BYTES as u64
}

pub(super) fn bytes_of(span: u64) -> Range<u64> {
    span * SPAN_BYTES..(span + 1) * SPAN_BYTES
}
