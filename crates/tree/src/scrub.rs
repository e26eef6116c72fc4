//! Rewriting a map so that its chunks hold nothing but what the disk shows.
//!
//! A write leaves the chunk around it in the map, and a patch leaves the whole leaf below it. So whoever may read a
//! map's chunks can read much of what was overwritten or discarded. See `journal/scrubbing-templates.md`.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use format::{Chunk, Extent, Leaf, PageRef, Root, SPAN_BYTES};
use futures::{StreamExt, TryStreamExt, stream};

use crate::{ChunkSink, ChunkSource, ReadError, UpdateError};

const LEAVES_READ_AT_ONCE: usize = 256;
const SPANS_IN_FLIGHT: usize = 4;
/// Up to 16 MiB.
const CHUNKS_READ_AT_ONCE: usize = 128;

/// The same bytes, in a map that has no patches and uses each of its chunks whole. It is a pure function of `root`,
/// which has no holes. As with [`crate::update`], nothing is sealed.
pub async fn scrub(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    root: Root,
) -> Result<Root, UpdateError> {
    assert!(root.holes.is_none(), "a hole's origin names what lay there");
    let patches = crate::patches(source, &crate::patch_refs(source, root).await?).await?;
    let stored = crate::leaf_refs(source, root, std::slice::from_ref(&(0..root.size))).await?;
    let patched = patches.iter().flat_map(|patch| patch.extents().map(|(_, span, _)| span));
    let spans = BTreeSet::from_iter(stored.iter().map(|(span, _)| *span).chain(patched));

    let mut changed = BTreeMap::new();
    for spans in Vec::from_iter(spans).chunks(LEAVES_READ_AT_ONCE) {
        let range = spans[0]..spans[spans.len() - 1] + 1;
        let bytes = range.start * SPAN_BYTES..range.end * SPAN_BYTES;
        let stored = BTreeMap::from_iter(crate::stored_leaves(source, root, &[bytes]).await?);
        let mut shown = stored.clone();
        patches.iter().for_each(|patch| patch.apply(range.clone(), &mut shown));
        let mut rewrites = Vec::new();
        for &span in spans {
            let leaf = shown.remove(&span).unwrap_or_default();
            if stored.get(&span) != Some(&leaf) || !leaf.extents.iter().all(is_whole) {
                rewrites.push(rewrite(source, sink, span, leaf));
            }
        }
        let rewritten = stream::iter(rewrites).buffer_unordered(SPANS_IN_FLIGHT);
        changed.extend(rewritten.try_collect::<Vec<_>>().await?);
    }
    if changed.is_empty() && patches.is_empty() {
        return Ok(root);
    }
    crate::repatch(source, sink, root, changed, Vec::new()).await
}

fn is_whole(extent: &Extent) -> bool {
    extent.blocks == extent.chunk_blocks
}

/// Stores the leaf, with a chunk of its own for each extent that is a part of one.
async fn rewrite(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    span: u64,
    mut leaf: Leaf,
) -> Result<(u64, Option<PageRef>), UpdateError> {
    let mut parts = Vec::from_iter(leaf.extents.iter_mut().filter(|it| !is_whole(it)));
    let mut chunks = Vec::new();
    for parts in parts.chunks_mut(CHUNKS_READ_AT_ONCE) {
        let ids = Vec::from_iter(parts.iter().map(|part| part.chunk));
        for (part, whole) in parts.iter_mut().zip(crate::read::get(source, &ids).await?) {
            let bytes = part.slice(whole.bytes()).ok_or(ReadError::Malformed(part.chunk))?;
            let chunk = Chunk::data(Bytes::copy_from_slice(&bytes));
            **part = Extent::whole(part.block, part.blocks, chunk.id());
            chunks.push(chunk);
        }
    }
    let Some((page, encoded)) = leaf.encode() else { return Ok((span, None)) };
    chunks.push(encoded);
    sink.put(chunks).await?;
    Ok((span, Some(page)))
}

#[cfg(test)]
mod tests {
    use format::{BLOCK_BYTES, Change, Page, Patch, SPAN_BLOCKS};

    use super::*;
    use crate::Memory;

    /// Each block of each chunk that can be reached from the root.
    async fn reachable(store: &Memory, root: Root) -> BTreeSet<Vec<u8>> {
        let (mut ids, mut blocks) = (vec![root.top.unwrap().page], BTreeSet::new());
        while let Some(id) = ids.pop() {
            let chunk = store.get(&[id]).await.unwrap().remove(0);
            match id.is_page() {
                true => ids.extend(Page::decode(&chunk).unwrap().children()),
                false => blocks.extend(chunk.bytes().chunks(BLOCK_BYTES).map(Vec::from)),
            }
        }
        blocks
    }

    #[test]
    fn only_the_blocks_that_the_disk_shows_can_be_reached() {
        futures::executor::block_on(scrub_a_used_disk());
    }

    async fn scrub_a_used_disk() {
        let (store, span) = (&Memory::default(), SPAN_BLOCKS as u64);
        let block = |number: u64| (number + 1).to_le_bytes().repeat(BLOCK_BYTES / 8);
        let mut bytes = Vec::from_iter((0..3 * span).flat_map(block));
        bytes.resize(4 * SPAN_BYTES as usize, 0);
        let imported = crate::write_blob(store, bytes.into()).await.unwrap();
        assert_eq!(scrub(store, store, imported).await.unwrap(), imported);

        // One leaf is overwritten in part. Patches clear some of another, all of a third, and fill a fourth.
        let mut leaf = crate::leaves(store, imported, &[0..1, 1..2]).await.unwrap().remove(0).1;
        let mut chunks = leaf.overwrite(100, block(9000).into());
        leaf.zero(200..203);
        let added = Chunk::data([block(9001), block(9002)].concat().into());
        let extent = Extent::whole(4, 2, added.id()).clip(5..6).unwrap();
        let changes = vec![
            Change::Zeros(span + 7..span + 9),
            Change::Zeros(2 * span..3 * span),
            Change::Data { span: 3, extent },
        ];
        let ((leaf, leaf_page), (patch, patch_page)) =
            (leaf.encode().unwrap(), Patch { changes }.encode().unwrap());
        chunks.extend([added, leaf_page, patch_page]);
        store.put(chunks).await.unwrap();
        let used = crate::repatch(store, store, imported, [(0, Some(leaf))].into(), vec![patch]);
        let used = used.await.unwrap();

        let shown = crate::read_blob(store, used).await.unwrap();
        let mut blocks = BTreeSet::from_iter(shown.chunks(BLOCK_BYTES).map(Vec::from));
        blocks.remove(&vec![0; BLOCK_BYTES]);
        assert!(reachable(store, used).await.len() > blocks.len() + SPAN_BLOCKS);
        let bytes = (blocks.len() * BLOCK_BYTES) as u64;
        assert_eq!(crate::data_bytes(store, used).await, Ok(bytes));
        let scrubbed = scrub(store, store, used).await.unwrap();
        assert!(crate::read_blob(store, scrubbed).await.unwrap() == shown);
        assert!(reachable(store, scrubbed).await == blocks);
        assert_eq!(scrubbed.top.unwrap().blocks, blocks.len() as u64);
    }
}
