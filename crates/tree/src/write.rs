//! From bytes to leaves, and from leaves to roots.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use format::{Branch, Chunk, FANOUT, Leaf, PageRef, PatchRef, Root, SPAN_BYTES};
use futures::{StreamExt, TryStreamExt, stream};

use crate::read::{descend, top_branch};
use crate::{ChunkSink, ChunkSource, UpdateError, WriteError};

const BLOB_SPANS_IN_FLIGHT: usize = 8;

/// Cuts, stores and seals up to one span of bytes. `None` if they are all zero.
pub async fn write_span(sink: &dyn ChunkSink, bytes: Bytes) -> Result<Option<PageRef>, WriteError> {
    let (leaf, mut chunks) = Leaf::cut(bytes);
    let Some((page, encoded)) = leaf.encode() else { return Ok(None) };
    chunks.push(encoded);
    sink.put(chunks).await?;
    sink.seal(&[page.page]).await?;
    Ok(Some(page))
}

/// Stores and seals the branches over `leaves`, which are sealed already and given by span number.
pub async fn build(
    sink: &dyn ChunkSink,
    size: u64,
    leaves: impl IntoIterator<Item = (u64, PageRef)>,
) -> Result<Root, WriteError> {
    let changed = leaves.into_iter().map(|(span, leaf)| (span, Some(leaf))).collect();
    let (root, levels) = rebuild(Root::zeros(size), HashMap::new(), changed);
    // Bottom-up: a crash must never leave a seal above a page that is not durable.
    for pages in levels.into_iter().filter(|pages| !pages.is_empty()) {
        let ids: Vec<_> = pages.iter().map(Chunk::id).collect();
        sink.put(pages).await?;
        sink.seal(&ids).await?;
    }
    Ok(root)
}

/// Replaces the stored leaves of some spans (`None` for zeros), and stores the branches that change.
/// The map's patches stay, and so lie over the new leaves.
///
/// The caller stores the new leaves and their chunks. Nothing is sealed, because what the new
/// branches inherit from `root` has not been checked.
pub async fn update(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    root: Root,
    changed: BTreeMap<u64, Option<PageRef>>,
) -> Result<Root, UpdateError> {
    repatch(source, sink, root, changed, crate::patch_refs(source, root).await?).await
}

/// As [`update`], with `patches` in place of the map's. A map of one span can have none.
pub async fn repatch(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    root: Root,
    changed: BTreeMap<u64, Option<PageRef>>,
    patches: Vec<PatchRef>,
) -> Result<Root, UpdateError> {
    let spans: Vec<_> = changed.keys().map(|span| *span..span + 1).collect();
    let (level, mut branches) = (root.level(), HashMap::new());
    assert!(level > 0 || patches.is_empty(), "a leaf cannot list patches");
    descend(source, root, &spans, |position, branch| {
        branches.insert((branch.level, position), branch.clone());
    })
    .await?;
    let children = top_branch(source, root).await?.map(|top| top.children).unwrap_or_default();
    branches.insert((level, 0), Branch { level, children, patches });
    let (root, levels) = rebuild(root, branches, changed);
    let pages = levels.concat();
    if !pages.is_empty() {
        sink.put(pages).await?;
    }
    Ok(root)
}

/// The same bytes followed by zeros up to `size`. It stores a page for each level that the map gains.
/// As with [`update`], nothing is sealed.
pub async fn grow(
    source: &dyn ChunkSource,
    sink: &dyn ChunkSink,
    root: Root,
    size: u64,
) -> Result<Root, UpdateError> {
    assert!(size >= root.size, "growing would drop bytes");
    let mut grown = Root { size, ..root };
    if root.holes.is_some() {
        grown = grown.with_mask(Box::pin(grow(source, sink, root.mask(), size)).await?);
    }
    let Some(top) = root.top.filter(|_| grown.level() > root.level()) else { return Ok(grown) };
    let mut pages = Vec::new();
    let mut store = |branch: Branch| {
        let (page, chunk) = branch.encode().unzip();
        pages.extend(chunk);
        page
    };
    // Only a top page may list patches, so they move up.
    let mut patches = Vec::new();
    let old = format::Page::decode(&source.get(&[top.page]).await?[0]);
    if let format::Page::Branch(mut old) = old.map_err(crate::ReadError::from)? {
        patches = std::mem::take(&mut old.patches);
        grown.top = store(old);
    }
    for level in root.level() + 1..=grown.level() {
        let mut branch =
            Branch::new(level, grown.top.map(|below| (0, below)).into_iter().collect());
        if level == grown.level() {
            branch.patches = std::mem::take(&mut patches);
        }
        grown.top = store(branch);
    }
    sink.put(pages).await?;
    Ok(grown)
}

/// The new root and its new pages by level, given the top and every old branch above a changed leaf.
pub(crate) fn rebuild(
    root: Root,
    mut old: HashMap<(u8, u64), Branch>,
    mut changed: BTreeMap<u64, Option<PageRef>>,
) -> (Root, Vec<Vec<Chunk>>) {
    assert!(changed.keys().all(|span| *span < root.spans()), "a leaf lies past the end");
    let mut levels = Vec::new();
    for level in 1..=root.level() {
        let top = if level == root.level() { old.remove(&(level, 0)) } else { None };
        let mut branches = BTreeMap::from_iter(top.map(|top| (0, top)));
        for (position, child) in changed {
            let (parent, slot) = (position / FANOUT, (position % FANOUT) as u8);
            let branch = branches.entry(parent).or_insert_with(|| {
                old.remove(&(level, parent)).unwrap_or(Branch::new(level, BTreeMap::new()))
            });
            match child {
                Some(child) => branch.children.insert(slot, child),
                None => branch.children.remove(&slot),
            };
        }
        let mut pages = Vec::new();
        changed = BTreeMap::new();
        for (position, mut branch) in branches {
            pages.extend(branch.make_room());
            let (page, chunk) = branch.encode().unzip();
            pages.extend(chunk);
            changed.insert(position, page);
        }
        levels.push(pages);
    }
    (Root { top: changed.remove(&0).unwrap_or(root.top), ..root }, levels)
}

/// Stores and seals bytes that fit in memory, such as a kernel or a boot profile.
pub async fn write_blob(sink: &dyn ChunkSink, bytes: Bytes) -> Result<Root, WriteError> {
    let span_bytes = SPAN_BYTES as usize;
    let spans: Vec<_> = bytes.chunks(span_bytes).map(|span| bytes.slice_ref(span)).collect();
    let writes: Vec<_> = spans.into_iter().map(|span| write_span(sink, span)).collect();
    let leaves: Vec<_> = stream::iter(writes).buffered(BLOB_SPANS_IN_FLIGHT).try_collect().await?;
    let leaves: Vec<_> = (0..).zip(leaves).filter_map(|(span, leaf)| Some((span, leaf?))).collect();
    build(sink, bytes.len() as u64, leaves).await
}
