//! The first half of a fold: cutting a run of journal entries into chunks. It reads nothing but the
//! rest of each block that is written in part.

pub(crate) mod bundling;

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use format::bundle::{self, Run};
use format::{BLOCK_BYTES, Change, Chunk, Leaf, Patch, Root, SPAN_BLOCKS, is_zero};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tokio_util::task::AbortOnDropHandle;
use tree::{ChunkSink, ReadError};

use crate::DiskError;
use crate::batches::Batches;
use crate::cache::Reader;
use crate::draft::bundling::{Bundling, RUN_BLOCKS_MAX};
use crate::entry::Entry;
use crate::fold::unbundle::Worn;
use crate::live::whole_sectors;
use crate::overlay::{Overlay, Part};
use crate::read::read;

const BLOCK: u64 = BLOCK_BYTES as u64;
const SPAN: u64 = SPAN_BLOCKS as u64;
/// Runs of blocks share a round of reads and a turn on a thread until they come to this many.
const GROUP_BLOCKS: u64 = 256;
const GROUPS_IN_FLIGHT: usize = 16;

/// What the entries before `position` do to a root. Its chunks have been given to a sink.
#[derive(Clone)]
pub(crate) struct Draft {
    /// With the length that the entries leave it.
    pub parent: Root,
    pub position: u64,
    pub patch: Patch,
    /// Exactly the bytes that it changes, if the parent has holes.
    pub closed: RangeSet<u64>,
    /// All of an attachment's drafts share it.
    pub bundling: Arc<Mutex<Bundling>>,
}

/// The runs of blocks for one bundle, or one run to be cut by its content.
type Lot = Vec<Range<u64>>;

/// The entries that a draft does not have yet, by block.
pub(crate) struct Pending {
    parent: Root,
    position: u64,
    overlay: Overlay,
    /// To be cut into chunks.
    written: RangeSet<u64>,
    zeroed: RangeSet<u64>,
    /// The written blocks that keep some of the parent's bytes.
    partial: Vec<u64>,
}

impl Draft {
    /// `parent` includes everything before `position`.
    pub fn new(parent: Root, position: u64) -> Self {
        let (patch, closed, bundling) = Default::default();
        Self { parent, position, patch, closed, bundling }
    }

    /// `entries` start where the parent ends.
    pub fn pending(&self, entries: &[Arc<Entry>]) -> Result<Pending, DiskError> {
        let new = &entries[entries.partition_point(|entry| entry.position < self.position)..];
        let mut parent = self.parent;
        for entry in new {
            if entry.range.end > whole_sectors(parent.size) {
                let problem = "the journal writes past the end of its disk";
                return Err(DiskError::Damaged(problem.into()));
            }
            // The map's last block is padded with zeros already, so only the length changes.
            parent.size = entry.size_after(parent.size);
        }
        self.bundling.lock().note(new);
        let mut pending = Pending {
            parent,
            position: new.last().map_or(self.position, |entry| entry.end()),
            overlay: new.iter().cloned().collect(),
            written: RangeSet::new(),
            zeroed: RangeSet::new(),
            partial: Vec::new(),
        };
        pending.sort_blocks();
        if !pending.partial.is_empty() && new.len() < entries.len() {
            pending.overlay = entries.iter().cloned().collect();
            let partial = std::mem::take(&mut pending.partial).into_iter();
            pending.partial = partial.filter(|block| pending.inherits(*block)).collect();
        }
        Ok(pending)
    }

    pub async fn extend(
        &self,
        reader: &Reader,
        sink: &Arc<Batches>,
        pending: Pending,
    ) -> Result<Self, DiskError> {
        let pending = Arc::new(pending);
        let start = |lots| {
            let group = pending.clone().store(reader.clone(), sink.clone(), lots);
            let task = AbortOnDropHandle::new(tokio::spawn(group));
            async { task.await.map_err(stopped)? }
        };
        let groups = groups(pending.lots(&mut self.bundling.lock()));
        let groups = stream::iter(groups).map(start).buffered(GROUPS_IN_FLIGHT);
        let mut data = Patch { changes: groups.try_concat().await? };
        data.changes.sort_by_key(|change| change.blocks().start);
        // A written block that no chunk has is all zeros.
        let zeros = pending.zeroed.union(&pending.written).map(Change::Zeros).collect();
        let patch = self.under(&data.over(&Patch { changes: zeros }), reader, sink).await?;
        let mut closed = self.closed.clone();
        if pending.parent.holes.is_some() {
            let parts = pending.zeroed.union(&pending.written).flat_map(|it| pending.parts(&it));
            closed.extend(parts.filter(|it| !matches!(it.1, Part::Inherited)).map(|it| it.0));
        }
        let bundling = self.bundling.clone();
        Ok(Self { parent: pending.parent, position: pending.position, patch, closed, bundling })
    }

    /// Its own changes with `newer` on top, and without the bundles that those wear out.
    async fn under(
        &self,
        newer: &Patch,
        reader: &Reader,
        sink: &Batches,
    ) -> Result<Patch, DiskError> {
        let worn = newer.wears(self.patch.extents().map(|(_, span, extent)| (span, extent)));
        let worn = Vec::from_iter(worn.map(|(id, at)| (id, self.bundling.lock().is_calm_at(at))));
        let mut patch = newer.over(&self.patch);
        if !worn.is_empty() {
            sink.put(Worn::read(reader, &worn).await.take_out_of(&mut patch)).await?;
        }
        Ok(patch)
    }
}

pub(crate) fn stopped(error: tokio::task::JoinError) -> DiskError {
    DiskError::Unavailable(format!("a fold stopped early: {error}"))
}

impl Pending {
    fn sort_blocks(&mut self) {
        for (range, part) in self.overlay.parts(0..self.parent.size) {
            let touched = range.start / BLOCK..range.end.div_ceil(BLOCK);
            let covered = range.start.div_ceil(BLOCK)..range.end / BLOCK;
            if !matches!(part, Part::Inherited) {
                let ends = [touched.start, touched.end - 1];
                self.partial.extend(ends.into_iter().filter(|block| !covered.contains(block)));
                self.written.insert(touched);
            }
            if matches!(part, Part::Zeroed) && !covered.is_empty() {
                self.written.remove(covered.clone());
                self.zeroed.insert(covered);
            }
        }
        self.partial.dedup();
        let ends = std::mem::take(&mut self.partial).into_iter();
        self.partial = ends.filter(|block| self.inherits(*block)).collect();
    }

    fn bytes_of(&self, blocks: &Range<u64>) -> Range<u64> {
        blocks.start * BLOCK..self.parent.size.min(blocks.end * BLOCK)
    }

    fn parts(&self, blocks: &Range<u64>) -> Vec<(Range<u64>, Part)> {
        self.overlay.parts(self.bytes_of(blocks))
    }

    fn inherits(&self, block: u64) -> bool {
        self.parts(&(block..block + 1)).iter().any(|(_, part)| matches!(part, Part::Inherited))
    }

    /// The bytes of each block that is written in part, and whose rest `reader` cannot get, with the cause.
    pub async fn unreadable(&self, reader: &Reader) -> Vec<(Range<u64>, ReadError)> {
        let try_one = async |block: u64| {
            let blocks = block..block + 1;
            let found = read(reader, self.parent.map(), self.parts(&blocks)).await;
            Some((self.bytes_of(&blocks), found.err()?))
        };
        let tries = Vec::from_iter(self.partial.iter().copied().map(try_one));
        join_all(tries).await.into_iter().flatten().collect()
    }

    /// The writes to these bytes, which lie in a block that is written in part.
    pub fn writes_to(&self, bytes: &Range<u64>) -> Vec<(Range<u64>, Part)> {
        self.overlay.parts(bytes.clone())
    }

    /// Leaves the block that these bytes lie in as it was.
    pub fn leave_out(&mut self, bytes: &Range<u64>) {
        self.written.remove(bytes.start / BLOCK..bytes.end.div_ceil(BLOCK));
    }

    /// The written blocks, in runs that stay within a span.
    fn lots(&self, bundling: &mut Bundling) -> Vec<Lot> {
        let (mut lots, mut short) = (Vec::new(), Vec::new());
        for mut rest in self.written.iter().cloned() {
            let is_short = rest.end - rest.start <= RUN_BLOCKS_MAX;
            while !rest.is_empty() {
                let run = rest.start..rest.end.min((rest.start / SPAN + 1) * SPAN);
                rest.start = run.end;
                if is_short { short.push(run) } else { lots.push(vec![run]) }
            }
        }
        lots.extend(bundling.sort(&short));
        lots
    }

    async fn store(
        self: Arc<Self>,
        reader: Reader,
        sink: Arc<Batches>,
        lots: Vec<Lot>,
    ) -> Result<Vec<Change>, DiskError> {
        // Where the rest of a block is a hole, it stays one.
        let read_run = |run| read(&reader, self.parent.map(), self.parts(run));
        let reads = Vec::from_iter(lots.iter().flatten().map(read_run));
        let mut contents = try_join_all(reads).await?.into_iter();
        let cut_all = move || {
            let (mut changes, mut chunks) = (Vec::new(), Vec::new());
            for lot in lots {
                let each = lot.iter().zip(&mut contents);
                let runs =
                    each.map(|(run, slices)| Run { first_block: run.start, bytes: join(slices) });
                cut(runs.collect(), &mut changes, &mut chunks);
            }
            (changes, chunks)
        };
        let (changes, chunks) = rpc::spawn_blocking(cut_all).await.map_err(stopped)?;
        sink.put(chunks).await?;
        Ok(changes)
    }
}

fn groups(lots: Vec<Lot>) -> Vec<Vec<Lot>> {
    let (mut groups, mut group, mut blocks) = (Vec::new(), Vec::new(), 0);
    for lot in lots {
        blocks += lot.iter().map(|run| run.end - run.start).sum::<u64>();
        group.push(lot);
        if blocks >= GROUP_BLOCKS {
            groups.push(std::mem::take(&mut group));
            blocks = 0;
        }
    }
    groups.extend((!group.is_empty()).then_some(group));
    groups
}

/// Adds the changes and chunks of one lot. Zeros need no chunk, and equal runs can share one.
fn cut(runs: Vec<Run>, changes: &mut Vec<Change>, chunks: &mut Vec<Chunk>) {
    let is_for_bundle = |run: &Run| {
        !run.bytes.chunks(BLOCK_BYTES).any(is_zero)
            && runs.iter().filter(|other| other.bytes == run.bytes).count() == 1
    };
    let (mut tied, mut runs): (Vec<_>, Vec<_>) =
        runs.iter().cloned().partition(|run| runs.len() > 1 && is_for_bundle(run));
    if tied.len() > 1 {
        let (chunk, places) = bundle::tie(&tied);
        chunks.push(chunk);
        changes.extend(places);
    } else {
        runs.append(&mut tied);
    }
    for Run { first_block, bytes } in runs {
        let (span, mut leaf) = (first_block / SPAN, Leaf::default());
        chunks.extend(leaf.overwrite((first_block % SPAN) as usize, bytes));
        changes.extend(leaf.extents.into_iter().map(|extent| Change::Data { span, extent }));
    }
}

/// The slices as one buffer of whole blocks. The disk's last block is padded with zeros.
pub(crate) fn join(slices: Vec<Bytes>) -> Bytes {
    let length = slices.iter().map(Bytes::len).sum::<usize>().next_multiple_of(BLOCK_BYTES);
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
