//! Which blocks of a disk differ from another version of it, from their maps alone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use format::{BLOCK_BYTES, Fingerprint, Leaf, Root, SPAN_BLOCKS, SPAN_BYTES};

use crate::{ChunkSource, ReadError, leaf_refs, leaves, patch_refs};

/// The parts of the byte range `range` in which `root` may differ from `earlier`, ascending and apart.
///
/// It leaves out no byte that differs. It includes all past the end of `earlier`, and blocks that were
/// stored again with the same bytes. Only the leaves that differ or lie under different patches are read.
pub async fn differences(
    source: &dyn ChunkSource,
    root: Root,
    earlier: Root,
    range: Range<u64>,
) -> Result<Vec<Range<u64>>, ReadError> {
    let shared = range.start..earlier.size.clamp(range.start, range.end);
    let spans = suspects(source, root, earlier, &shared).await?;
    let ranges = Vec::from_iter(spans.iter().map(|span| span * SPAN_BYTES..span * SPAN_BYTES + 1));
    let (new, old) =
        futures::try_join!(leaves(source, root, &ranges), leaves(source, earlier, &ranges))?;
    let (new, old) = (BTreeMap::from_iter(new), BTreeMap::from_iter(old));

    let mut found: Vec<Range<u64>> = Vec::new();
    let mut add = |bytes: Range<u64>| match found.last_mut() {
        _ if bytes.is_empty() => {}
        Some(last) if last.end == bytes.start => last.end = bytes.end,
        _ => found.push(bytes),
    };
    for span in spans {
        let pairs = places(new.get(&span)).into_iter().zip(places(old.get(&span)));
        for (block, _) in pairs.enumerate().filter(|(_, (new, old))| new != old) {
            let start = span * SPAN_BYTES + (block * BLOCK_BYTES) as u64;
            add(start.max(shared.start)..shared.end.min(start + BLOCK_BYTES as u64));
        }
    }
    add(shared.end..range.end);
    Ok(found)
}

/// The spans of `range` that do not have the same leaf and the same patches in both maps.
async fn suspects(
    source: &dyn ChunkSource,
    root: Root,
    earlier: Root,
    range: &Range<u64>,
) -> Result<BTreeSet<u64>, ReadError> {
    if range.is_empty() || root == earlier {
        return Ok(BTreeSet::new());
    }
    let ranges = std::slice::from_ref(range);
    let (new, old, new_patches, old_patches) = futures::try_join!(
        leaf_refs(source, root, ranges),
        leaf_refs(source, earlier, ranges),
        patch_refs(source, root),
        patch_refs(source, earlier)
    )?;
    let (new, old) = (BTreeSet::from_iter(new), BTreeSet::from_iter(old));
    let mut spans = BTreeSet::from_iter(new.symmetric_difference(&old).map(|(span, _)| *span));
    let same = new_patches.iter().zip(&old_patches).take_while(|(a, b)| a.page == b.page).count();
    let (first, end) = (range.start / SPAN_BYTES, range.end.div_ceil(SPAN_BYTES));
    for patch in new_patches[same..].iter().chain(&old_patches[same..]) {
        spans.extend(patch.spans().start.max(first)..patch.spans().end.min(end));
    }
    Ok(spans)
}

/// For each block of a span, its chunk and its place in that. `None` for zeros.
fn places(leaf: Option<&Leaf>) -> Vec<Option<(Fingerprint, u8)>> {
    let mut places = vec![None; SPAN_BLOCKS];
    for extent in leaf.iter().flat_map(|leaf| &leaf.extents) {
        for (place, block) in places[extent.block_range()].iter_mut().zip(extent.chunk_block..) {
            *place = Some((extent.chunk, block));
        }
    }
    places
}
