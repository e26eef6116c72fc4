//! Turning a root and a run of journal entries into a new root.
//!
//! The blocks that changed are cut into new chunks, with any that [`crate::compact`] chooses. The
//! rest of each span keeps its slices of the parent's chunks, which are neither read nor checked.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use format::{
    BLOCK_BYTES, Chunk, Extent, Fingerprint, Leaf, PageRef, Root, SPAN_BLOCKS, SPAN_BYTES,
};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;
use tree::{ChunkSink, WriteError};

use crate::DiskError;
use crate::cache::{Cache, Reader};
use crate::compact::worth_recutting;
use crate::entry::Entry;
use crate::live::whole_sectors;
use crate::overlay::{Overlay, Part};
use crate::read::{read, spans};

const BLOCK: u64 = BLOCK_BYTES as u64;
const GROUPS_IN_FLIGHT: usize = 16;
/// The writes that make a group of spans. It is at most 256 spans, and so about as much in leaves.
const GROUP_BYTES: usize = 1 << 20;
const PUT_BYTES: usize = 2 << 20;
const COMPACTION_READ_TIMEOUT: Duration = Duration::from_secs(1);

/// Gathers a fold's chunks, so that a small fold waits for one round of fsyncs and not one per
/// level of the map. Nothing given to it is durable before [`Self::finish`].
pub(crate) struct Batches {
    sink: Box<dyn ChunkSink>,
    cache: Arc<Cache>,
    waiting: Mutex<(Vec<Chunk>, usize)>,
}

impl Batches {
    pub fn new(sink: impl ChunkSink + 'static, cache: Arc<Cache>) -> Arc<Self> {
        Arc::new(Self { sink: Box::new(sink), cache, waiting: Mutex::default() })
    }

    pub async fn finish(&self) -> Result<(), WriteError> {
        let (chunks, _) = std::mem::take(&mut *self.waiting.lock());
        if chunks.is_empty() { Ok(()) } else { self.sink.put(chunks).await }
    }
}

#[async_trait]
impl ChunkSink for Batches {
    async fn put(&self, chunks: Vec<Chunk>) -> Result<(), WriteError> {
        // A guest often reads back what it wrote, and the next fold starts from these pages.
        chunks.iter().for_each(|chunk| self.cache.keep(chunk));
        let is_due = {
            let (waiting, bytes) = &mut *self.waiting.lock();
            *bytes += chunks.iter().map(|chunk| chunk.bytes().len()).sum::<usize>();
            waiting.extend(chunks);
            *bytes >= PUT_BYTES
        };
        if is_due { self.finish().await } else { Ok(()) }
    }

    /// A seal is only a shortcut for later walks, and collection adds them as it marks.
    async fn seal(&self, _: &[Fingerprint]) -> Result<(), WriteError> {
        Ok(())
    }
}

struct Fold {
    reader: Reader,
    sink: Arc<Batches>,
    parent: Root,
    overlay: Overlay,
    compaction_blocks_left: AtomicUsize,
}

/// What a fold does to one span.
struct Edit {
    span: u64,
    /// The extents that stay.
    leaf: Leaf,
    /// The blocks to cut into new chunks, from their present bytes.
    dirty: RangeSet<usize>,
}

/// `parent` with `entries` applied. Up to `compaction_bytes` of unchanged data are cut afresh too.
pub(crate) async fn fold(
    reader: &Reader,
    sink: &Arc<Batches>,
    mut parent: Root,
    entries: &[Arc<Entry>],
    compaction_bytes: u64,
) -> Result<Root, DiskError> {
    for entry in entries {
        if entry.range.end > whole_sectors(parent.size) {
            return Err(DiskError::Damaged("the journal writes past the end of its disk".into()));
        }
        // The map's last block is padded with zeros already, so only the length changes.
        if entry.range.end > parent.size && entry.data.is_some() {
            parent.size = whole_sectors(parent.size);
        }
    }
    let overlay: Overlay = entries.iter().cloned().collect();
    let (mut written_bytes, mut zeroed) = (BTreeMap::new(), Vec::new());
    for (range, part) in overlay.parts(0..parent.size) {
        match part {
            Part::Written(bytes) => {
                spans(&range)
                    .for_each(|span| *written_bytes.entry(span).or_default() += bytes.len());
            }
            Part::Zeroed => zeroed.push(range),
            Part::Inherited => {}
        }
    }
    // Zeroing a huge range costs only as much as the data that was in it.
    for (span, _) in tree::leaf_refs(reader, parent, &zeroed).await? {
        written_bytes.entry(span).or_default();
    }

    let (reader, sink) = (reader.clone(), sink.clone());
    let compaction_blocks_left = AtomicUsize::new((compaction_bytes / BLOCK) as usize);
    let fold = Arc::new(Fold { reader, sink, parent, overlay, compaction_blocks_left });
    let start = |spans| AbortOnDropHandle::new(tokio::spawn(fold.clone().group(spans)));
    let mut done =
        stream::iter(groups(written_bytes)).map(start).buffer_unordered(GROUPS_IN_FLIGHT);
    let mut changed = BTreeMap::new();
    while let Some(leaves) = done.next().await {
        changed.extend(leaves.map_err(stopped)??);
    }
    Ok(tree::update(&fold.reader, &*fold.sink, parent, changed).await?)
}

/// Neighbouring spans share a walk down the map, a round of reads and a turn on a thread.
fn groups(written_bytes: BTreeMap<u64, usize>) -> Vec<Vec<u64>> {
    let (mut groups, mut group, mut group_bytes) = (Vec::new(), Vec::new(), 0);
    for (span, bytes) in written_bytes {
        group.push(span);
        group_bytes += BLOCK_BYTES.max(bytes);
        if group_bytes >= GROUP_BYTES {
            groups.push(std::mem::take(&mut group));
            group_bytes = 0;
        }
    }
    groups.extend((!group.is_empty()).then_some(group));
    groups
}

fn stopped(error: tokio::task::JoinError) -> DiskError {
    DiskError::Unavailable(format!("a fold stopped early: {error}"))
}

impl Fold {
    /// Stores the new leaves of these spans, and their chunks.
    async fn group(
        self: Arc<Self>,
        spans: Vec<u64>,
    ) -> Result<Vec<(u64, Option<PageRef>)>, DiskError> {
        let inherits = |bytes: &Range<u64>| {
            self.overlay
                .parts(bytes.clone())
                .iter()
                .any(|(_, part)| matches!(part, Part::Inherited))
        };
        let wholes = spans.iter().map(|span| self.bytes_of(*span, &(0..SPAN_BLOCKS)));
        let inheriting: Vec<_> = wholes.filter(inherits).collect();
        let mut leaves =
            BTreeMap::from_iter(tree::leaves(&self.reader, self.parent, &inheriting).await?);
        let edit = |span| self.edit(span, leaves.remove(&span).unwrap_or_default());
        let mut edits: Vec<_> = spans.into_iter().map(edit).collect();
        self.compact(&mut edits).await;

        let mut reads = Vec::new();
        for Edit { span, dirty, .. } in &edits {
            let parts = dirty.iter().map(|blocks| self.overlay.parts(self.bytes_of(*span, blocks)));
            reads.extend(parts.map(|parts| read(&self.reader, self.parent, parts)));
        }
        let mut runs = futures::future::try_join_all(reads).await?.into_iter();
        let cut = move || {
            let (mut pages, mut chunks) = (Vec::new(), Vec::new());
            for Edit { span, mut leaf, dirty } in edits {
                for (blocks, slices) in dirty.into_iter().zip(&mut runs) {
                    chunks.extend(leaf.overwrite(blocks.start, join(slices, blocks.len())));
                }
                let (page, encoded) = leaf.encode().unzip();
                pages.push((span, page));
                chunks.extend(encoded);
            }
            (pages, chunks)
        };
        let (pages, chunks) = rpc::spawn_blocking(cut).await.map_err(stopped)?;
        self.sink.put(chunks).await?;
        Ok(pages)
    }

    fn bytes_of(&self, span: u64, blocks: &Range<usize>) -> Range<u64> {
        let offset = |block: usize| self.parent.size.min(span * SPAN_BYTES + block as u64 * BLOCK);
        offset(blocks.start)..offset(blocks.end)
    }

    fn edit(&self, span: u64, mut leaf: Leaf) -> Edit {
        let (whole, mut dirty) = (self.bytes_of(span, &(0..SPAN_BLOCKS)), RangeSet::new());
        for (range, part) in self.overlay.parts(whole.clone()) {
            let (from, to) = (range.start - whole.start, range.end - whole.start);
            let touched = (from / BLOCK) as usize..to.div_ceil(BLOCK) as usize;
            let covered = from.div_ceil(BLOCK) as usize..(to / BLOCK) as usize;
            if !matches!(part, Part::Inherited) {
                leaf.zero(touched.clone());
                dirty.insert(touched);
            }
            if matches!(part, Part::Zeroed) && !covered.is_empty() {
                dirty.remove(covered);
            }
        }
        Edit { span, leaf, dirty }
    }

    /// Adds the extents that are worth cutting afresh. That is optional, so a chunk that is slow or
    /// unreadable must not hold up the new writes.
    async fn compact(&self, edits: &mut [Edit]) {
        let mut chosen = Vec::new();
        for edit in edits {
            let extents = worth_recutting(&edit.leaf, &edit.dirty);
            let blocks = extents.iter().map(|extent| usize::from(extent.blocks)).sum();
            let (left, order) = (&self.compaction_blocks_left, Ordering::Relaxed);
            if blocks > 0 && left.try_update(order, order, |left| left.checked_sub(blocks)).is_ok()
            {
                chosen.push((edit, extents));
            }
        }
        let ids = chosen.iter().flat_map(|(_, extents)| extents).map(|extent| extent.chunk);
        let ids: Vec<_> = ids.collect();
        if let Ok(Ok(())) = timeout(COMPACTION_READ_TIMEOUT, self.reader.warm(&ids)).await {
            for (edit, extents) in chosen {
                edit.dirty.extend(extents.iter().map(Extent::block_range));
            }
        }
    }
}

/// The slices as one buffer. The disk's last block is padded with zeros.
fn join(slices: Vec<Bytes>, blocks: usize) -> Bytes {
    let length = blocks * BLOCK_BYTES;
    if let [only] = &slices[..]
        && only.len() == length
    {
        return only.clone();
    }
    let mut joined = Vec::with_capacity(length);
    slices.iter().for_each(|slice| joined.extend_from_slice(slice));
    joined.resize(length, 0);
    joined.into()
}
