//! From byte ranges to leaves, extents and bytes.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use format::{BLOCK_BYTES, Branch, Chunk, Fingerprint, Leaf, Page, PageRef, Root, SPAN_BYTES};

use crate::{ChunkSource, ReadError};

const BLOCK: u64 = BLOCK_BYTES as u64;

/// Bytes of a disk that are a slice of one chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Mapped {
    pub offset: u64,
    pub length: usize,
    pub chunk: Fingerprint,
    pub chunk_offset: usize,
}

/// Walks down to the leaves of `spans`, which are sorted and disjoint. `visit` sees each branch on
/// the way, with its position among the pages of its level.
pub(crate) async fn descend(
    source: &dyn ChunkSource,
    root: Root,
    spans: &[Range<u64>],
    mut visit: impl FnMut(u64, Branch),
) -> Result<Vec<(u64, PageRef)>, ReadError> {
    let wanted = |covered: Range<u64>| {
        let first = spans.partition_point(|range| range.end <= covered.start);
        spans.get(first).is_some_and(|range| range.start < covered.end)
    };
    let top = root.top.filter(|_| wanted(0..root.spans()));
    let mut frontier: Vec<(u64, PageRef)> = top.map(|top| (0, top)).into_iter().collect();
    for level in (1..=root.level()).rev() {
        let pages = fetch(source, &frontier).await?;
        let mut below = Vec::new();
        for ((position, parent), page) in frontier.into_iter().zip(pages) {
            let branch = match page {
                Page::Branch(branch) if branch.level == level => branch,
                _ => return Err(ReadError::Malformed(parent.page)),
            };
            let width = branch.spans_per_child();
            for (slot, child) in &branch.children {
                let position = position * format::FANOUT + u64::from(*slot);
                if wanted(position * width..(position + 1) * width) {
                    below.push((position, *child));
                }
            }
            visit(position, branch);
        }
        frontier = below;
    }
    Ok(frontier)
}

async fn fetch(source: &dyn ChunkSource, refs: &[(u64, PageRef)]) -> Result<Vec<Page>, ReadError> {
    let ids: Vec<_> = refs.iter().map(|(_, page)| page.page).collect();
    get(source, &ids).await?.iter().map(|chunk| Ok(Page::decode(chunk)?)).collect()
}

/// A short or reordered answer would otherwise read as zeros, or as another part of the disk.
async fn get(source: &dyn ChunkSource, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    let chunks = source.get(ids).await?;
    assert!(chunks.iter().map(Chunk::id).eq(ids.iter().copied()), "a source answers in order");
    Ok(chunks)
}

/// The leaf page of each span that `ranges` (of bytes, in any order) touch and that holds data,
/// by ascending span number. Only branch pages are read.
pub async fn leaf_refs(
    source: &dyn ChunkSource,
    root: Root,
    ranges: &[Range<u64>],
) -> Result<Vec<(u64, PageRef)>, ReadError> {
    let mut touched: Vec<_> = ranges
        .iter()
        .filter(|range| !range.is_empty())
        .map(|range| range.start / SPAN_BYTES..range.end.div_ceil(SPAN_BYTES))
        .collect();
    touched.sort_unstable_by_key(|spans| spans.start);
    touched.dedup_by(|next, kept| {
        let joins = next.start <= kept.end;
        if joins {
            kept.end = kept.end.max(next.end);
        }
        joins
    });
    descend(source, root, &touched, |_, _| ()).await
}

/// As [`leaf_refs`], with the leaves read. They take about a thousandth of the bytes they describe.
pub async fn leaves(
    source: &dyn ChunkSource,
    root: Root,
    ranges: &[Range<u64>],
) -> Result<Vec<(u64, Leaf)>, ReadError> {
    let refs = leaf_refs(source, root, ranges).await?;
    let pages = fetch(source, &refs).await?;
    let leaves = refs.into_iter().zip(pages).map(|((span, parent), page)| match page {
        Page::Leaf(leaf) => Ok((span, leaf)),
        Page::Branch(_) => Err(ReadError::Malformed(parent.page)),
    });
    leaves.collect()
}

/// The parts of the byte range `range` that span number `span` keeps in chunks.
pub fn map_leaf(span: u64, leaf: &Leaf, range: Range<u64>) -> impl Iterator<Item = Mapped> + '_ {
    let base = span * SPAN_BYTES;
    let start = range.start.saturating_sub(base).min(SPAN_BYTES);
    let end = range.end.saturating_sub(base).min(SPAN_BYTES);
    let blocks =
        if start < end { (start / BLOCK) as usize..end.div_ceil(BLOCK) as usize } else { 0..0 };
    leaf.overlapping(blocks).iter().map(move |extent| {
        let own = extent.block_range();
        let (first, last) = (own.start as u64 * BLOCK, own.end as u64 * BLOCK);
        let from = first.max(start);
        Mapped {
            offset: base + from,
            length: (last.min(end) - from) as usize,
            chunk: extent.chunk,
            chunk_offset: usize::from(extent.chunk_block) * BLOCK_BYTES + (from - first) as usize,
        }
    })
}

/// The extents of each byte range, clipped to it, in the order of `ranges`. Gaps are zeros.
pub async fn extents(
    source: &dyn ChunkSource,
    root: Root,
    ranges: &[Range<u64>],
) -> Result<Vec<Mapped>, ReadError> {
    let leaves = leaves(source, root, ranges).await?;
    let mut mapped = Vec::new();
    for range in ranges {
        let first = leaves.partition_point(|(span, _)| *span < range.start / SPAN_BYTES);
        let touched = leaves[first..].iter().take_while(|(span, _)| span * SPAN_BYTES < range.end);
        for (span, leaf) in touched {
            mapped.extend(map_leaf(*span, leaf, range.clone()));
        }
    }
    Ok(mapped)
}

/// The bytes of `range`, given all of its extents.
pub async fn assemble(
    source: &dyn ChunkSource,
    extents: &[Mapped],
    range: Range<u64>,
) -> Result<Bytes, ReadError> {
    let mut ids = Vec::new();
    let mut positions = HashMap::new();
    for extent in extents {
        positions.entry(extent.chunk).or_insert_with(|| {
            ids.push(extent.chunk);
            ids.len() - 1
        });
    }
    let chunks = get(source, &ids).await?;
    let length = (range.end - range.start) as usize;
    let mut bytes = Vec::new();
    for extent in extents {
        let chunk = chunks[positions[&extent.chunk]].bytes();
        let slice = extent.chunk_offset..extent.chunk_offset + extent.length;
        if slice.end > chunk.len() {
            return Err(ReadError::Malformed(extent.chunk));
        }
        if extent.length == length {
            return Ok(chunk.slice(slice));
        }
        bytes.reserve_exact(length - bytes.len());
        bytes.resize((extent.offset - range.start) as usize, 0);
        bytes.extend_from_slice(&chunk[slice]);
    }
    bytes.resize(length, 0);
    Ok(bytes.into())
}

/// The bytes of `range`, which must lie within the root's last block.
pub async fn read(
    source: &dyn ChunkSource,
    root: Root,
    range: Range<u64>,
) -> Result<Bytes, ReadError> {
    let extents = extents(source, root, std::slice::from_ref(&range)).await?;
    assemble(source, &extents, range).await
}

/// All of a root's bytes. The caller makes sure that its size fits in memory.
pub async fn read_blob(source: &dyn ChunkSource, root: Root) -> Result<Bytes, ReadError> {
    read(source, root, 0..root.size).await
}
