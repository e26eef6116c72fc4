//! Cutting a map short.

use std::collections::{BTreeMap, HashMap};

use format::{BLOCK_BYTES, Branch, Change, FANOUT, Patch, Root, SPAN_BLOCKS, SPAN_BYTES};

use crate::read::descend;
use crate::write::rebuild;
use crate::{ChunkSink, ChunkSource, UpdateError};

const BLOCK: u64 = BLOCK_BYTES as u64;

/// The first `size` bytes. It stores the pages along the new end, and the patches that cross it.
/// As with [`crate::update`], nothing is sealed.
pub async fn shrink(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    root: Root,
    size: u64,
) -> Result<Root, UpdateError> {
    assert!(size <= root.size, "shrinking would add bytes");
    if let Some(origin) = root.origin() {
        let [map, mask] =
            [root.map(), root.mask()].map(|it| Box::pin(shrink(source, sink, it, size)));
        return Ok(map.await?.with_holes(mask.await?, origin));
    }
    let short = Root::zeros(size);
    let Some(last) = short.spans().checked_sub(1) else { return Ok(short) };

    // The last leaf takes in its patches, so that a map of one span needs none.
    let (start, whole) = (last * SPAN_BYTES, size - size % BLOCK);
    let leaves = crate::leaves(source, root, std::slice::from_ref(&(start..size))).await?;
    let mut leaf = leaves.into_iter().next().unwrap_or_default().1;
    let end = ((whole - start) / BLOCK) as usize;
    leaf.zero(end..SPAN_BLOCKS);
    let mut chunks = Vec::new();
    if whole < size {
        let mut block = Vec::from(crate::read(source, root, whole..size).await?);
        block.resize(BLOCK_BYTES, 0);
        chunks = leaf.overwrite(end, block.into());
    }
    let (leaf, page) = leaf.encode().unzip();
    chunks.extend(page);

    let (limit, mut patches) = (start / BLOCK, Vec::new());
    for listed in crate::patch_refs(source, root).await? {
        if listed.range.end <= limit {
            patches.push(listed);
        } else if listed.range.start < limit {
            let old = crate::patches(source, &[listed]).await?.remove(0);
            let mut patch = Patch { changes: vec![Change::Zeros(limit..u64::MAX)] }.over(&old);
            patch.changes.pop();
            let (listed, page) = patch.encode().unzip();
            patches.extend(listed);
            chunks.extend(page);
        }
    }

    let mut branches = HashMap::new();
    descend(source, root, std::slice::from_ref(&(last..last + 1)), |position, branch| {
        let mut children = branch.children.clone();
        children.retain(|slot, _| u64::from(*slot) <= last / branch.spans_per_child() % FANOUT);
        branches.insert((branch.level, position), Branch::new(branch.level, children));
    })
    .await?;
    let level = short.level();
    branches.entry((level, 0)).or_insert(Branch::new(level, BTreeMap::new())).patches = patches;
    let (short, levels) = rebuild(short, branches, [(last, leaf)].into());
    chunks.extend(levels.concat());
    if !chunks.is_empty() {
        sink.put(chunks).await?;
    }
    Ok(short)
}
