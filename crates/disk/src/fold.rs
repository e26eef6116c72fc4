//! Turning a root and a run of journal entries into a new root.
//!
//! Only the blocks that changed are cut into new chunks. The rest of each span keeps its slices
//! of the parent's chunks, which are neither read nor checked.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use format::{BLOCK_BYTES, Chunk, Fingerprint, Leaf, PageRef, Root, SPAN_BLOCKS, SPAN_BYTES};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio_util::task::AbortOnDropHandle;
use tree::{ChunkSink, WriteError};

use crate::DiskError;
use crate::cache::{Cache, Reader};
use crate::entry::Entry;
use crate::overlay::{Overlay, Part};
use crate::read::{read, spans};

const BLOCK: u64 = BLOCK_BYTES as u64;
const SPANS_IN_FLIGHT: usize = 16;
const PUT_BYTES: usize = 2 << 20;
/// Freshly cut, a span has about 128 extents and never more than 512.
const EXTENTS_MAX: usize = SPAN_BLOCKS * 5 / 8;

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
    rewrites_left: AtomicU64,
}

/// `parent` with `entries` applied. Up to `rewrites_max` fragmented spans are cut afresh.
pub(crate) async fn fold(
    reader: &Reader,
    sink: &Arc<Batches>,
    parent: Root,
    entries: &[Arc<Entry>],
    rewrites_max: u64,
) -> Result<Root, DiskError> {
    if entries.iter().any(|entry| entry.range.end > parent.size) {
        return Err(DiskError::Damaged("the journal writes past the end of its disk".into()));
    }
    let overlay: Overlay = entries.iter().cloned().collect();
    let (mut touched, mut zeroed) = (Vec::new(), Vec::new());
    for (range, part) in overlay.parts(0..parent.size) {
        match part {
            Part::Written(_) => touched.extend(spans(&range)),
            Part::Zeroed => zeroed.push(range),
            Part::Inherited => {}
        }
    }
    // Zeroing a huge range costs only as much as the data that was in it.
    touched.extend(tree::leaf_refs(reader, parent, &zeroed).await?.iter().map(|(span, _)| span));
    touched.sort_unstable();
    touched.dedup();

    let (reader, rewrites_left) = (reader.clone(), AtomicU64::new(rewrites_max));
    let fold = Arc::new(Fold { reader, sink: sink.clone(), parent, overlay, rewrites_left });
    let start = |span| AbortOnDropHandle::new(tokio::spawn(fold.clone().span(span)));
    let mut leaves = stream::iter(touched).map(start).buffer_unordered(SPANS_IN_FLIGHT);
    let mut changed = BTreeMap::new();
    while let Some(leaf) = leaves.next().await {
        changed.extend([leaf.map_err(stopped)??]);
    }
    Ok(tree::update(&fold.reader, &**sink, parent, changed).await?)
}

fn stopped(error: tokio::task::JoinError) -> DiskError {
    DiskError::Unavailable(format!("a fold stopped early: {error}"))
}

impl Fold {
    async fn span(self: Arc<Self>, span: u64) -> Result<(u64, Option<PageRef>), DiskError> {
        let start = span * SPAN_BYTES;
        let whole = start..self.parent.size.min(start + SPAN_BYTES);
        let parts = self.overlay.parts(whole.clone());
        let mut leaf = Leaf::default();
        if parts.iter().any(|(_, part)| matches!(part, Part::Inherited)) {
            leaf.clone_from(&*self.reader.leaf(self.parent, span).await?);
        }

        let mut dirty = RangeSet::new();
        for (range, part) in parts {
            let (from, to) = (range.start - start, range.end - start);
            let covered = from.div_ceil(BLOCK) as usize..(to / BLOCK) as usize;
            if !matches!(part, Part::Inherited) {
                dirty.insert((from / BLOCK) as usize..to.div_ceil(BLOCK) as usize);
            }
            if matches!(part, Part::Zeroed) && !covered.is_empty() {
                leaf.zero(covered.clone());
                dirty.remove(covered);
            }
        }
        let (mut leaf, mut chunks) = self.overwrite(leaf, &whole, dirty).await?;

        let take_one = |left: u64| left.checked_sub(1);
        if is_fragmented(&leaf)
            && self.rewrites_left.try_update(Ordering::Relaxed, Ordering::Relaxed, take_one).is_ok()
        {
            let blocks = 0..(whole.end - start).div_ceil(BLOCK) as usize;
            // Tidying is optional, so an unreadable neighbour must not hold up the new writes.
            if let Ok(tidy) = self.overwrite(Leaf::default(), &whole, [blocks]).await {
                (leaf, chunks) = tidy;
            }
        }
        let (page, encoded) = leaf.encode().unzip();
        chunks.extend(encoded);
        self.sink.put(chunks).await?;
        Ok((span, page))
    }

    /// Cuts these runs of the span's blocks from their present bytes.
    async fn overwrite(
        &self,
        mut leaf: Leaf,
        span: &Range<u64>,
        runs: impl IntoIterator<Item = Range<usize>>,
    ) -> Result<(Leaf, Vec<Chunk>), DiskError> {
        let offset = |block: usize| span.end.min(span.start + block as u64 * BLOCK);
        let mut reads = Vec::new();
        for blocks in runs {
            let parts = self.overlay.parts(offset(blocks.start)..offset(blocks.end));
            reads.push(async move {
                read(&self.reader, self.parent, parts).await.map(|slices| (blocks, slices))
            });
        }
        let runs = futures::future::try_join_all(reads).await?;
        let cut = move || {
            let mut chunks = Vec::new();
            for (blocks, slices) in runs {
                chunks.extend(leaf.overwrite(blocks.start, join(slices, blocks.len())));
            }
            (leaf, chunks)
        };
        rpc::spawn_blocking(cut).await.map_err(stopped)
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

/// Whether reading the span takes far more chunks, or far more bytes, than it would if cut afresh.
fn is_fragmented(leaf: &Leaf) -> bool {
    let chunks: HashMap<_, _> = leaf.extents.iter().map(|e| (e.chunk, e.chunk_blocks)).collect();
    let fetched_blocks: u64 = chunks.values().map(|blocks| u64::from(*blocks)).sum();
    leaf.extents.len() > EXTENTS_MAX || fetched_blocks > 2 * leaf.blocks() + SPAN_BLOCKS as u64 / 8
}
