//! Counting what a map with patches holds, which its top page can only estimate.

use std::collections::BTreeMap;

use format::{BLOCK_BYTES, Change, Leaf, Root, SPAN_BYTES};

use crate::{ChunkSource, ReadError};

const BLOCK: u64 = BLOCK_BYTES as u64;
const LEAVES_READ_AT_ONCE: usize = 256;

/// The bytes in blocks that are not zero. It reads the patches and the leaves below their changes.
pub async fn data_bytes(source: &dyn ChunkSource, root: Root) -> Result<u64, ReadError> {
    let top = crate::read::top_branch(source, root).await?;
    let Some(top) = top.filter(|top| !top.patches.is_empty()) else {
        return Ok(root.data_bytes().min(root.size));
    };
    let mut blocks: u64 = top.children.values().map(|child| child.blocks).sum();
    let patches = crate::patches(source, &crate::unlist(source, top.patches).await?).await?;
    let changes = patches.iter().flat_map(|patch| &patch.changes).map(Change::blocks);
    let changed = Vec::from_iter(changes.map(|it| it.start * BLOCK..it.end * BLOCK));
    let below = crate::leaf_refs(source, root, &changed).await?.into_iter().map(|(span, _)| span);
    let written = patches.iter().flat_map(|patch| patch.extents().map(|(_, span, _)| span));
    let mut spans = Vec::from_iter(below.chain(written));
    spans.sort_unstable();
    spans.dedup();

    let sum = |leaves: &BTreeMap<u64, Leaf>| leaves.values().map(Leaf::blocks).sum::<u64>();
    for spans in spans.chunks(LEAVES_READ_AT_ONCE) {
        let firsts = Vec::from_iter(spans.iter().map(|it| it * SPAN_BYTES..it * SPAN_BYTES + 1));
        let mut leaves = BTreeMap::from_iter(crate::stored_leaves(source, root, &firsts).await?);
        let before = sum(&leaves);
        let range = spans[0]..spans[spans.len() - 1] + 1;
        patches.iter().for_each(|patch| patch.apply(range.clone(), &mut leaves));
        blocks = (blocks + sum(&leaves)).saturating_sub(before);
    }
    Ok(blocks.saturating_mul(BLOCK).min(root.size))
}
