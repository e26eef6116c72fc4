//! From byte ranges to leaves, extents and bytes.
//!
//! Leaves and extents are those of a root's own map, and say nothing of its [holes](crate::holes).

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use format::{
    BLOCK_BYTES, Branch, Chunk, Fingerprint, Leaf, Page, PageRef, Patch, PatchRef, Root, SPAN_BYTES,
};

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

/// Whether any of `spans`, which are sorted and disjoint, lies in `covered`.
fn touches(spans: &[Range<u64>], covered: Range<u64>) -> bool {
    let first = spans.partition_point(|range| range.end <= covered.start);
    spans.get(first).is_some_and(|range| range.start < covered.end)
}

/// The spans that these bytes lie in, sorted and disjoint.
fn spans_of(ranges: &[Range<u64>]) -> Vec<Range<u64>> {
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
    touched
}

/// Walks down to the leaves of `spans`, which are sorted and disjoint. `visit` sees each branch on
/// the way, with its position among the pages of its level.
pub(crate) async fn descend(
    source: &dyn ChunkSource,
    root: Root,
    spans: &[Range<u64>],
    mut visit: impl FnMut(u64, &Branch),
) -> Result<Vec<(u64, PageRef)>, ReadError> {
    let top = root.top.filter(|_| touches(spans, 0..root.spans()));
    let mut frontier: Vec<(u64, PageRef)> = top.map(|top| (0, top)).into_iter().collect();
    for level in (1..=root.level()).rev() {
        let pages = fetch(source, &frontier).await?;
        let mut below = Vec::new();
        for ((position, parent), page) in frontier.into_iter().zip(pages) {
            let may_have_patches = level == root.level();
            let branch = match &*page {
                Page::Branch(branch)
                    if branch.level == level && (may_have_patches || branch.patches.is_empty()) =>
                {
                    branch
                }
                _ => return Err(ReadError::Malformed(parent.page)),
            };
            let width = branch.spans_per_child();
            for (slot, child) in &branch.children {
                let position = position * format::FANOUT + u64::from(*slot);
                if touches(spans, position * width..(position + 1) * width) {
                    below.push((position, *child));
                }
            }
            visit(position, branch);
        }
        frontier = below;
    }
    Ok(frontier)
}

async fn fetch(
    source: &dyn ChunkSource,
    refs: &[(u64, PageRef)],
) -> Result<Vec<Arc<Page>>, ReadError> {
    source.pages(&Vec::from_iter(refs.iter().map(|(_, page)| page.page))).await
}

/// A short or reordered answer would otherwise read as zeros, or as another part of the disk.
pub(crate) async fn get(
    source: &(impl ChunkSource + ?Sized),
    ids: &[Fingerprint],
) -> Result<Vec<Chunk>, ReadError> {
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    let chunks = source.get(ids).await?;
    assert!(chunks.iter().map(Chunk::id).eq(ids.iter().copied()), "a source answers in order");
    Ok(chunks)
}

/// The stored leaf of each span that `ranges` (of bytes, in any order) touch and that has one, by
/// ascending span number. Only branch pages are read, and patches are left out.
pub async fn leaf_refs(
    source: &dyn ChunkSource,
    root: Root,
    ranges: &[Range<u64>],
) -> Result<Vec<(u64, PageRef)>, ReadError> {
    descend(source, root, &spans_of(ranges), |_, _| ()).await
}

/// As [`leaf_refs`], with the leaves read. They take about a thousandth of the bytes they describe.
pub async fn stored_leaves(
    source: &dyn ChunkSource,
    root: Root,
    ranges: &[Range<u64>],
) -> Result<Vec<(u64, Leaf)>, ReadError> {
    let refs = leaf_refs(source, root, ranges).await?;
    let pages = fetch(source, &refs).await?;
    refs.into_iter().zip(pages).map(as_leaf).collect()
}

fn as_leaf(((span, parent), page): ((u64, PageRef), Arc<Page>)) -> Result<(u64, Leaf), ReadError> {
    match Arc::unwrap_or_clone(page) {
        Page::Leaf(leaf) => Ok((span, leaf)),
        _ => Err(ReadError::Malformed(parent.page)),
    }
}

/// What the disk holds in each span that `ranges` touch and that is not all zeros: its stored leaf
/// with the map's patches applied. Patches are read together with the leaves.
pub async fn leaves(
    source: &dyn ChunkSource,
    root: Root,
    ranges: &[Range<u64>],
) -> Result<Vec<(u64, Leaf)>, ReadError> {
    let (spans, mut patches) = (spans_of(ranges), Vec::new());
    let note_patches = |_, branch: &Branch| {
        let over = branch.patches.iter().filter(|patch| touches(&spans, patch.spans()));
        patches.extend(over.cloned());
    };
    let refs = descend(source, root, &spans, note_patches).await?;
    let mut patches = unlist(source, patches).await?;
    patches.retain(|patch| touches(&spans, patch.spans()));
    let ids = refs.iter().map(|(_, leaf)| leaf.page).chain(patches.iter().map(|patch| patch.page));
    let mut pages = source.pages(&Vec::from_iter(ids)).await?.into_iter();
    let mut leaves: BTreeMap<_, _> =
        refs.into_iter().zip(&mut pages).map(as_leaf).collect::<Result<_, _>>()?;
    for (listed, page) in patches.into_iter().zip(pages) {
        let Page::Patch(patch) = &*page else { return Err(ReadError::Malformed(listed.page)) };
        let covered = listed.spans();
        let first = spans.partition_point(|range| range.end <= covered.start);
        for range in spans[first..].iter().take_while(|range| range.start < covered.end) {
            patch.apply(range.clone(), &mut leaves);
        }
    }
    Ok(leaves.into_iter().filter(|(_, leaf)| !leaf.extents.is_empty()).collect())
}

/// The map's patches, oldest first.
pub async fn patch_refs(source: &dyn ChunkSource, root: Root) -> Result<Vec<PatchRef>, ReadError> {
    unlist(source, listed(source, root).await?).await
}

/// The patches and [lists](PatchRef::is_list) that the map's top page names.
pub(crate) async fn listed(
    source: &dyn ChunkSource,
    root: Root,
) -> Result<Vec<PatchRef>, ReadError> {
    Ok(top_branch(source, root).await?.map(|top| top.patches).unwrap_or_default())
}

/// `refs` with each list's patches in its place.
pub async fn unlist(
    source: &dyn ChunkSource,
    refs: Vec<PatchRef>,
) -> Result<Vec<PatchRef>, ReadError> {
    let lists = PatchRef::lists(&refs);
    if lists.is_empty() {
        return Ok(refs);
    }
    let pages = source.pages(&lists).await?;
    Ok(PatchRef::unlist(refs, pages.iter().map(|page| &**page))?)
}

pub(crate) async fn top_branch(
    source: &dyn ChunkSource,
    root: Root,
) -> Result<Option<Branch>, ReadError> {
    let Some(top) = root.top.filter(|_| root.level() > 0) else { return Ok(None) };
    match source.pages(&[top.page]).await?.pop().map(Arc::unwrap_or_clone) {
        Some(Page::Branch(branch)) if branch.level == root.level() => Ok(Some(branch)),
        _ => Err(ReadError::Malformed(top.page)),
    }
}

pub async fn patches(source: &dyn ChunkSource, refs: &[PatchRef]) -> Result<Vec<Patch>, ReadError> {
    let ids = Vec::from_iter(refs.iter().map(|patch| patch.page));
    let as_patch = |(page, id): (Arc<Page>, &Fingerprint)| match Arc::unwrap_or_clone(page) {
        Page::Patch(patch) => Ok(patch),
        _ => Err(ReadError::Malformed(*id)),
    };
    source.pages(&ids).await?.into_iter().zip(&ids).map(as_patch).collect()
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
    crate::holes::require_arrived(source, root, range.clone()).await?;
    let extents = extents(source, root, std::slice::from_ref(&range)).await?;
    assemble(source, &extents, range).await
}

/// All of a root's bytes. The caller makes sure that its size fits in memory.
pub async fn read_blob(source: &dyn ChunkSource, root: Root) -> Result<Bytes, ReadError> {
    read(source, root, 0..root.size).await
}
