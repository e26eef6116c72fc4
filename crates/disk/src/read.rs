//! The bytes of a root with an overlay on top. A range is zero only if a page or a write says so.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use format::{BLOCK_BYTES, Leaf, Page, PatchRef, Root, SPAN_BYTES};
use futures::FutureExt;
use rangemap::RangeSet;
use tree::{Mapped, ReadError};

use crate::cache::{Reader, Route};
use crate::live::{SECTOR_BYTES, whole_sectors};
use crate::overlay::Part;
use crate::windows;

static ZEROS: [u8; 128 << 10] = [0; 128 << 10];
/// One answer about block status covers no more spans of data than this.
const STATUS_SPANS_MAX: usize = 64;

/// Consecutive bytes that are all known to be zero, or else may hold data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    pub len: u64,
    pub zero: bool,
}

enum Piece {
    Ready(Bytes),
    Zeros(u64),
    Stored(Mapped),
}

/// The bytes of `parts`, as slices of the writes and chunks that hold them.
pub(crate) async fn read(
    reader: &Reader,
    root: Root,
    parts: Vec<(Range<u64>, Part)>,
) -> Result<Vec<Bytes>, ReadError> {
    let mut pieces = Vec::with_capacity(parts.len());
    for (range, part) in parts {
        match part {
            Part::Written(bytes) => pieces.push(Piece::Ready(bytes)),
            Part::Zeroed => pieces.push(Piece::Zeros(range.end - range.start)),
            Part::Inherited => {
                if root.holes.is_some() && !is_closed_by_patches(reader, root, &range).boxed().await
                {
                    tree::holes::require_arrived(reader, root, range.clone()).await?;
                }
                for part in windows::split(range) {
                    match reader.cache.windows.read(root, &part) {
                        Some(bytes) => pieces.push(Piece::Ready(bytes)),
                        None => locate(reader, root, part, &mut pieces).await?,
                    }
                }
            }
        }
    }
    let stored = pieces.iter().filter_map(|piece| match piece {
        Piece::Stored(extent) => Some(extent.chunk),
        _ => None,
    });
    let mut chunks = reader.chunks(&stored.collect::<Vec<_>>()).await?.into_iter();
    let mut slices = Vec::with_capacity(pieces.len());
    for piece in pieces {
        match piece {
            Piece::Ready(bytes) => slices.push(bytes),
            Piece::Zeros(mut left) => {
                while left > 0 {
                    let length = left.min(ZEROS.len() as u64);
                    slices.push(Bytes::from_static(&ZEROS[..length as usize]));
                    left -= length;
                }
            }
            Piece::Stored(Mapped { chunk, chunk_offset, length, .. }) => {
                let within = chunk_offset..chunk_offset + length;
                let bytes = chunks.next().filter(|bytes| bytes.len() >= within.end);
                slices.push(bytes.ok_or(ReadError::Malformed(chunk))?.slice(within));
            }
        }
    }
    Ok(slices)
}

async fn locate(
    reader: &Reader,
    root: Root,
    range: Range<u64>,
    pieces: &mut Vec<Piece>,
) -> Result<(), ReadError> {
    let mut at = range.start;
    let mut patched = match reader.route {
        Route::Site => None,
        _ => from_patches_alone(reader, root, &range).boxed().await,
    };
    for span in spans(&range) {
        let leaf = match &mut patched {
            Some(leaves) => Arc::new(leaves.remove(&span).unwrap_or_default()),
            None => reader.leaf(root, span).await?,
        };
        for extent in tree::map_leaf(span, &leaf, range.clone()) {
            pieces.extend((extent.offset > at).then(|| Piece::Zeros(extent.offset - at)));
            at = extent.offset + extent.length as u64;
            pieces.push(Piece::Stored(extent));
        }
    }
    pieces.extend((range.end > at).then(|| Piece::Zeros(range.end - at)));
    Ok(())
}

/// Whether an arriving disk can tell, without the leaves of its mask, that `range` has no hole.
async fn is_closed_by_patches(reader: &Reader, root: Root, range: &Range<u64>) -> bool {
    let is_clear =
        |(span, leaf): (&u64, &Leaf)| tree::map_leaf(*span, leaf, range.clone()).next().is_none();
    reader.route != Route::Site
        && from_patches_alone(reader, root.mask(), range)
            .await
            .is_some_and(|it| it.iter().all(is_clear))
}

/// Leaves that are right for `range`, if the newest patches cover it and are at hand. An arriving
/// disk can then read what it has written, though the stored leaves are still at the other site.
async fn from_patches_alone(
    reader: &Reader,
    root: Root,
    range: &Range<u64>,
) -> Option<BTreeMap<u64, Leaf>> {
    let top = reader.page_at_hand(root.top.filter(|_| root.level() > 0)?.page).await?;
    let Page::Branch(top) = &*top else { return None };
    let blocks = range.start / BLOCK_BYTES as u64..range.end.div_ceil(BLOCK_BYTES as u64);
    let (mut unknown, mut pages) = (RangeSet::from([blocks.clone()]), Vec::new());
    let is_over =
        |listed: &&PatchRef| listed.range.start < blocks.end && blocks.start < listed.range.end;
    let mut due = Vec::from_iter(top.patches.iter().filter(is_over).cloned());
    while let Some(listed) = due.pop() {
        if unknown.overlaps(&listed.range) {
            let page = reader.page_at_hand(listed.page).await?;
            let Page::Patch(patch) = &*page else {
                due.extend(listed.listed(&page).ok()?.iter().filter(is_over).cloned());
                continue;
            };
            let changes = &patch.changes[patch.overlapping(blocks.clone())];
            changes.iter().for_each(|change| unknown.remove(change.blocks()));
            pages.push(page);
        }
    }
    let mut leaves = unknown.is_empty().then(BTreeMap::new)?;
    for page in pages.iter().rev() {
        if let Page::Patch(patch) = &**page {
            patch.apply(spans(range), &mut leaves);
        }
    }
    Some(leaves)
}

pub(crate) fn spans(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / SPAN_BYTES..bytes.end.div_ceil(SPAN_BYTES)
}

/// Which bytes are zero, for all of `parts` or for a leading portion. It needs pages but no data.
pub(crate) async fn status(
    reader: &Reader,
    root: Root,
    parts: Vec<(Range<u64>, Part)>,
) -> Result<Vec<Run>, ReadError> {
    let (Some((first, _)), Some((last, _))) = (parts.first(), parts.last()) else {
        return Ok(Vec::new());
    };
    let mut whole = first.start..last.end;
    // Nobody knows that a hole is zero, so it counts as data.
    let maps = [root.map(), root.mask()];
    for map in maps {
        let leaves = tree::leaf_refs(reader, map, std::slice::from_ref(&whole)).await?;
        if let Some((span, _)) = leaves.get(STATUS_SPANS_MAX) {
            whole.end = span * SPAN_BYTES;
        }
    }
    let mut data = RangeSet::new();
    for map in maps {
        for extent in tree::extents(reader, map, std::slice::from_ref(&whole)).await? {
            data.insert(extent.offset..extent.offset + extent.length as u64);
        }
    }
    for (range, part) in parts {
        match part {
            Part::Written(_) => data.insert(range),
            Part::Zeroed => data.remove(range),
            Part::Inherited => {}
        }
    }
    let (mut runs, mut at) = (Vec::new(), whole.start);
    // QEMU rounds a run up to whole sectors, so a hole must not end in one that has data.
    let sectors = |it: Range<u64>| it.start - it.start % SECTOR_BYTES..whole_sectors(it.end);
    for hole in RangeSet::from_iter(data.into_iter().map(sectors)).gaps(&whole) {
        runs.push(Run { len: hole.start - at, zero: false });
        runs.push(Run { len: hole.end - hole.start, zero: true });
        at = hole.end;
    }
    runs.push(Run { len: whole.end - at, zero: false });
    runs.retain(|run| run.len > 0);
    Ok(runs)
}
