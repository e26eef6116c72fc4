//! Changing a mask. A stretch of whole spans costs the same at any length.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use format::{
    BLOCK_BYTES, Branch, Change, FANOUT, Page, PageRef, Patch, Root, SPAN_BLOCKS, SPAN_BYTES,
};
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use rangemap::RangeSet;

use super::Stock;
use super::blocks::{Blocks, Fresh, Loaded};
use super::mask::{all_missing, bytes_changed, bytes_of, mark, marked, missing};
use crate::{ChunkSink, ChunkSource, ReadError, UpdateError};

const BLOCK: u64 = BLOCK_BYTES as u64;
const SPANS_AT_ONCE: usize = 64;
const BLOCKS_AT_ONCE: usize = 256;

/// `root` with no holes in these bytes, which its map has just been given. Nothing is sealed.
///
/// Its mask must have no patches. One that has takes a further one, from [`closing`].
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

/// What [`close`] does, as a patch for the mask. It reads only the marks of blocks written in part.
pub async fn closing(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    root: Root,
    written: &RangeSet<u64>,
) -> Result<Patch, UpdateError> {
    let padding = root.size..root.size.next_multiple_of(BLOCK);
    let (whole, partial) = split(&(written | &nonempty([padding.clone()])), BLOCK);
    let is_written = |block: &u64| written.overlaps(&(block * BLOCK..(block + 1) * BLOCK));
    let change = async |block: &u64| {
        let (first, mut marks) = (block * BLOCK, vec![0; BLOCK_BYTES]);
        for hole in missing(source, root, first..first + BLOCK).await? {
            let left = written
                .gaps(&hole)
                .map(|it| (it.start - first) as usize..(it.end - first) as usize);
            left.for_each(|bytes| marks[bytes].fill(u8::MAX));
        }
        Ok::<_, ReadError>((*block, marks))
    };
    let mut changes = Vec::from_iter(whole.into_iter().map(Change::Zeros));
    for blocks in Vec::from_iter(partial.into_iter().filter(is_written)).chunks(BLOCKS_AT_ONCE) {
        let (mut fresh, mut leaf) = (Fresh::default(), Blocks::of(None));
        for (block, marks) in try_join_all(Vec::from_iter(blocks.iter().map(change))).await? {
            let (span, within) = (block / SPAN_BLOCKS as u64, block as usize % SPAN_BLOCKS);
            leaf.write(within, marks, &mut fresh);
            let data = leaf.0[within].map(|extent| Change::Data { span, extent });
            changes.push(data.unwrap_or(Change::Zeros(block..block + 1)));
        }
        sink.put(fresh.into_chunks()).await?;
    }
    changes.sort_by_key(|change| change.blocks().start);
    Ok(Patch { changes })
}

/// The same mask with no patches, so that its count of blocks is exact.
pub(super) async fn settle(stock: &dyn Stock, mask: Root) -> Result<Root, UpdateError> {
    let listed = crate::patch_refs(stock, mask).await?;
    if listed.is_empty() {
        return Ok(mask);
    }
    // A patch may mark what no leaf does, since a salvage drops the leaves that are missing.
    let (mut opened, mut closed) = (RangeSet::new(), RangeSet::new());
    for some in listed.chunks(SPANS_AT_ONCE) {
        for change in crate::patches(stock, some).await?.iter().flat_map(|it| &it.changes) {
            closed.insert(bytes_changed(change));
            opened.extend(matches!(change, Change::Data { .. }).then(|| bytes_changed(change)));
        }
    }
    for bytes in Vec::from_iter(opened.iter().cloned()) {
        marked(stock, mask, bytes).await?.into_iter().for_each(|hole| closed.remove(hole));
    }
    let bare = crate::repatch(stock, stock, mask, BTreeMap::new(), Vec::new()).await?;
    edit(stock, stock, bare, &opened, &closed).await
}

/// Marks whole blocks of a mask that may have patches, and may lack the pages of other blocks.
pub(super) async fn reopen(
    stock: &dyn Stock,
    mask: Root,
    opened: &RangeSet<u64>,
) -> Result<Root, UpdateError> {
    if opened.is_empty() {
        return Ok(mask);
    }
    let mut listed = crate::read::listed(stock, mask).await?;
    if listed.is_empty() {
        return edit(stock, stock, mask, opened, &RangeSet::new()).await;
    }
    let blocks = opened.iter().flat_map(|it| it.start / BLOCK..it.end / BLOCK);
    let change = |block: u64| {
        let extent = mark(block as usize % SPAN_BLOCKS)?;
        Some(Change::Data { span: block / SPAN_BLOCKS as u64, extent })
    };
    let (patch, mut fresh) =
        (Patch { changes: blocks.filter_map(change).collect() }, Fresh::default());
    listed.extend(patch.paginate().iter().filter_map(|patch| fresh.page(patch.encode())));
    stock.put(fresh.into_chunks()).await?;
    crate::repatch(stock, stock, mask, BTreeMap::new(), listed).await
}

/// Marks the bytes `opened`, which are whole blocks, and then unmarks those `closed`. The mask has no patches.
pub(super) async fn edit(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    mask: Root,
    opened: &RangeSet<u64>,
    closed: &RangeSet<u64>,
) -> Result<Root, UpdateError> {
    let ((opened_spans, mut spans), (closed_spans, edges)) =
        (split(opened, SPAN_BYTES), split(closed, SPAN_BYTES));
    let ranges = Vec::from_iter(edges.iter().copied().map(bytes_of));
    spans.extend(crate::leaf_refs(source, mask, &ranges).await?.into_iter().map(|(span, _)| span));
    spans.extend(edges.into_iter().filter(|span| opened_spans.contains(span)));
    spans.retain(|span| !closed_spans.contains(span));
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
            if blocks != before || opened_spans.contains(span) {
                changed.insert(*span, blocks.encode(&mut fresh));
            }
        }
        sink.put(fresh.into_chunks()).await?;
    }
    let fresh = Fresh::default();
    let mut edit =
        Edit { source, opened: opened_spans, closed: closed_spans, leaves: changed, fresh };
    let top = edit.page(mask.level(), 0, mask.top).await?;
    if top != mask.top {
        sink.put(edit.fresh.into_chunks()).await?;
    }
    Ok(Root::new(mask.size, top))
}

/// What becomes of a mask's spans.
struct Edit<'a> {
    source: &'a dyn ChunkSource,
    opened: RangeSet<u64>,
    /// It comes before `opened`, and `leaves` before both.
    closed: RangeSet<u64>,
    leaves: BTreeMap<u64, Option<PageRef>>,
    fresh: Fresh,
}

impl Edit<'_> {
    /// What takes the place of the page that begins at span `first`.
    fn page(
        &mut self,
        level: u8,
        first: u64,
        old: Option<PageRef>,
    ) -> BoxFuture<'_, Result<Option<PageRef>, ReadError>> {
        async move {
            let spans = first..first + FANOUT.pow(level.into());
            let covers = |set: &RangeSet<u64>| set.gaps(&spans).next().is_none();
            let (opens, closes) = (self.opened.overlaps(&spans), self.closed.overlaps(&spans));
            match self.leaves.range(spans.clone()).next() {
                Some((_, leaf)) if level == 0 => return Ok(*leaf),
                None if covers(&self.closed) => return Ok(None),
                None if covers(&self.opened) && !closes => {
                    return Ok(all_missing(level, &mut self.fresh));
                }
                None if !opens && (!closes || old.is_none()) => return Ok(old),
                _ => {}
            }
            let mut children = BTreeMap::new();
            if let Some(old) = old {
                match &*self.source.pages(&[old.page]).await?[0] {
                    Page::Branch(it) if it.level == level && it.patches.is_empty() => {
                        children.clone_from(&it.children)
                    }
                    _ => return Err(ReadError::Malformed(old.page)),
                }
            }
            for slot in 0..=u8::MAX {
                let first = first + u64::from(slot) * FANOUT.pow(u32::from(level) - 1);
                let child = self.page(level - 1, first, children.remove(&slot)).await?;
                children.extend(child.map(|child| (slot, child)));
            }
            Ok(self.fresh.page(Branch::new(level, children).encode()))
        }
        .boxed()
    }
}

fn nonempty(ranges: impl IntoIterator<Item = Range<u64>>) -> RangeSet<u64> {
    ranges.into_iter().filter(|range| !range.is_empty()).collect()
}

/// The units of this length that lie wholly in `bytes`, and those that do in part.
fn split(bytes: &RangeSet<u64>, unit: u64) -> (RangeSet<u64>, BTreeSet<u64>) {
    let whole = nonempty(bytes.iter().map(|it| it.start.div_ceil(unit)..it.end / unit));
    let edges = bytes.iter().flat_map(|it| [it.start, it.end]).filter(|at| at % unit != 0);
    (whole, edges.map(|at| at / unit).collect())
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
