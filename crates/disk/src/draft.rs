//! The first half of a fold: cutting a run of journal entries into chunks. It reads nothing but the
//! rest of each block that is written in part.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use format::{BLOCK_BYTES, Change, Leaf, Patch, Root, SPAN_BLOCKS};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use rangemap::RangeSet;
use tokio_util::task::AbortOnDropHandle;
use tree::{ChunkSink, ReadError};

use crate::DiskError;
use crate::batches::Batches;
use crate::cache::Reader;
use crate::entry::Entry;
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
}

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
        Self { parent, position, patch: Patch::default(), closed: RangeSet::new() }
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
        let marks = pending.partial.iter().filter(|block| pending.written.contains(block));
        try_join_all(Vec::from_iter(marks.map(|block| pending.read_marks(reader, *block)))).await?;
        let pending = Arc::new(pending);
        let start = |runs| {
            let group = pending.clone().store(reader.clone(), sink.clone(), runs);
            let task = AbortOnDropHandle::new(tokio::spawn(group));
            async { task.await.map_err(stopped)? }
        };
        let groups = stream::iter(pending.groups()).map(start).buffered(GROUPS_IN_FLIGHT);
        let data = Patch { changes: groups.try_concat().await? };
        // A written block that no chunk has is all zeros.
        let zeros = pending.zeroed.union(&pending.written).map(Change::Zeros).collect();
        let patch = data.over(&Patch { changes: zeros }).over(&self.patch);
        let mut closed = self.closed.clone();
        if pending.parent.holes.is_some() {
            let parts = pending.zeroed.union(&pending.written).flat_map(|it| pending.parts(&it));
            closed.extend(parts.filter(|it| !matches!(it.1, Part::Inherited)).map(|it| it.0));
        }
        Ok(Self { parent: pending.parent, position: pending.position, patch, closed })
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

    /// The fold will have to read which bytes of a block that is written in part are holes.
    async fn read_marks(&self, reader: &Reader, block: u64) -> Result<(), ReadError> {
        if self.parent.holes.is_some() {
            let bytes = self.bytes_of(&(block..block + 1));
            Box::pin(tree::holes::missing(reader, self.parent, bytes)).await?;
        }
        Ok(())
    }

    /// The bytes of each block that is written in part, and whose rest `reader` cannot get, with the cause.
    pub async fn unreadable(&self, reader: &Reader) -> Vec<(Range<u64>, ReadError)> {
        let try_one = async |block: u64| {
            let blocks = block..block + 1;
            let found = read(reader, self.parent.map(), self.parts(&blocks)).await;
            Some((self.bytes_of(&blocks), found.and(self.read_marks(reader, block).await).err()?))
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

    /// The written blocks, in runs that stay within a span. Each is cut by itself, so its chunks do
    /// not depend on what else was written at the time.
    fn groups(&self) -> Vec<Vec<Range<u64>>> {
        let (mut groups, mut group, mut group_blocks) = (Vec::new(), Vec::new(), 0);
        for mut rest in self.written.iter().cloned() {
            while !rest.is_empty() {
                let run = rest.start..rest.end.min((rest.start / SPAN + 1) * SPAN);
                (rest.start, group_blocks) = (run.end, group_blocks + run.end - run.start);
                group.push(run);
                if group_blocks >= GROUP_BLOCKS {
                    groups.push(std::mem::take(&mut group));
                    group_blocks = 0;
                }
            }
        }
        groups.extend((!group.is_empty()).then_some(group));
        groups
    }

    async fn store(
        self: Arc<Self>,
        reader: Reader,
        sink: Arc<Batches>,
        runs: Vec<Range<u64>>,
    ) -> Result<Vec<Change>, DiskError> {
        // Where the rest of a block is a hole, it stays one.
        let reads = runs.iter().map(|run| read(&reader, self.parent.map(), self.parts(run)));
        let contents = try_join_all(Vec::from_iter(reads)).await?;
        let cut = move || {
            let (mut changes, mut chunks) = (Vec::new(), Vec::new());
            for (run, slices) in runs.into_iter().zip(contents) {
                let (span, mut leaf) = (run.start / SPAN, Leaf::default());
                chunks.extend(leaf.overwrite((run.start % SPAN) as usize, join(slices)));
                changes
                    .extend(leaf.extents.into_iter().map(|extent| Change::Data { span, extent }));
            }
            (changes, chunks)
        };
        let (changes, chunks) = rpc::spawn_blocking(cut).await.map_err(stopped)?;
        sink.put(chunks).await?;
        Ok(changes)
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
