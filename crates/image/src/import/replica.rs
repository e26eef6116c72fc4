//! A disk that changes while it is uploaded: the spans that the site has, and those that must be read again.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use api::wire::{self, Receipt, Uploaded};
use format::{BLOCK_BYTES, FANOUT, Root, SPAN_BYTES};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;

use super::{BATCHES_MAX, BATCHES_SPARE, Batch, Import, Level, REQUESTS_IN_FLIGHT, Upload};
use crate::{Error, Source, blocking, cores, spawn};

/// Bounds the batches that have let go of their spans, and wait for the site.
const BATCHES_OPEN_MAX: usize = 64;

/// It equals the disk if every write since it was made has been [marked](Self::mark), and it has
/// [caught up](Import::catch_up) since the last of them.
pub(crate) struct Replica {
    pub source: Arc<dyn Source>,
    /// Any span may differ.
    is_doubted: bool,
    pending: BTreeSet<u64>,
    /// By span. One of zeros has none.
    leaves: BTreeMap<u64, Receipt>,
    /// The pages above the leaves. They are kept, so that a cutover need not go over the whole disk.
    branches: BTreeMap<u64, Receipt>,
    outdated_branches: BTreeSet<u64>,
}

impl Replica {
    pub fn new(source: Arc<dyn Source>) -> Self {
        let (pending, leaves, branches, outdated_branches) = Default::default();
        Self { source, is_doubted: true, pending, leaves, branches, outdated_branches }
    }

    pub fn mark(&mut self, bytes: Range<u64>) {
        let end = bytes.end.min(self.source.size());
        self.pending.extend(bytes.start / SPAN_BYTES..end.div_ceil(SPAN_BYTES));
    }

    /// For when a write may have been missed.
    pub fn doubt(&mut self) {
        self.is_doubted = true;
    }

    pub fn is_doubted(&self) -> bool {
        self.is_doubted
    }

    pub fn pending_bytes(&self) -> u64 {
        self.pending.len() as u64 * SPAN_BYTES
    }

    /// The bytes that are not zero, as of the last time that it caught up.
    pub fn data_bytes(&self) -> u64 {
        let pages = if self.has_branches() { &self.branches } else { &self.leaves };
        pages.values().map(|receipt| receipt.page.blocks * BLOCK_BYTES as u64).sum()
    }

    fn has_branches(&self) -> bool {
        Root::zeros(self.source.size()).level() > 0
    }

    /// If it is doubted, marks every span that has data, here or on the disk.
    pub async fn survey(&mut self) -> Result<(), Error> {
        if !self.is_doubted {
            return Ok(());
        }
        let source = self.source.clone();
        let data = blocking(move || {
            source.forget_cache()?;
            let (mut data, mut offset) = (Vec::new(), 0);
            while let Some(range) = source.next_data(offset)? {
                offset = range.end.next_multiple_of(SPAN_BYTES);
                data.push(range);
            }
            Ok(data)
        });
        let data = data.await.map_err(Error::reading(self.source.name()))?;
        data.into_iter().for_each(|range| self.mark(range));
        self.pending.extend(self.leaves.keys());
        self.is_doubted = false;
        Ok(())
    }

    fn take(&mut self, spans: &[u64], stored: Level) {
        for span in spans {
            self.pending.remove(span);
            self.leaves.remove(span);
            self.outdated_branches.insert(span / FANOUT);
        }
        self.leaves.extend(stored);
    }
}

impl Import {
    /// Reads and stores the pending spans, telling `stored` of their bytes. If this fails or is dropped,
    /// those that were not stored stay pending.
    pub(crate) async fn catch_up(
        &self,
        replicas: &mut [&mut Replica],
        stored: impl Fn(u64),
    ) -> Result<(), Error> {
        let mut batches = Vec::new();
        for (index, replica) in replicas.iter().enumerate() {
            let upload = Upload { source: replica.source.clone(), disk: None };
            let spans = Vec::from_iter(replica.pending.iter().copied());
            let batch =
                |spans: &[u64]| Batch { index, upload: upload.clone(), spans: spans.into() };
            batches.extend(spans.chunks(wire::SPANS_MAX).map(batch));
        }
        let turns = Arc::new(Semaphore::new(BATCHES_MAX.min(cores() + BATCHES_SPARE)));
        let sent = stream::iter(batches)
            .then(|batch| turns.clone().acquire_owned().map(|turn| (batch, turn)))
            .map(|(batch, turn)| {
                let (import, index, spans) = (self.clone(), batch.index, batch.spans.clone());
                let turn = turn.expect("it is never closed");
                spawn(
                    async move { Ok::<_, Error>((index, spans, import.send(batch, turn).await?)) },
                )
            })
            .buffer_unordered(BATCHES_OPEN_MAX);
        let mut sent = std::pin::pin!(sent);
        while let Some((index, spans, receipts)) = sent.try_next().await? {
            replicas[index].take(&spans, receipts);
            stored(spans.len() as u64 * SPAN_BYTES);
        }
        let renewals = Vec::from_iter(replicas.iter_mut().map(|it| self.renew_branches(it)));
        stream::iter(renewals).buffer_unordered(REQUESTS_IN_FLIGHT).try_collect().await
    }

    async fn renew_branches(&self, replica: &mut Replica) -> Result<(), Error> {
        if replica.has_branches() {
            let below = |at: &u64| replica.leaves.range(at * FANOUT..(at + 1) * FANOUT);
            let leaves = replica.outdated_branches.iter().flat_map(below);
            let leaves = Level::from_iter(leaves.map(|(span, leaf)| (*span, *leaf)));
            let renewed = self.branches(leaves).await?;
            replica.branches.retain(|at, _| !replica.outdated_branches.contains(at));
            replica.branches.extend(renewed);
        }
        replica.outdated_branches.clear();
        Ok(())
    }

    /// The disks' roots. Each must have caught up.
    pub(crate) async fn tops(&self, replicas: &[&mut Replica]) -> Result<Vec<Uploaded>, Error> {
        let level = |pages: &BTreeMap<u64, Receipt>| Level::from_iter(pages.clone());
        let tops = replicas.iter().map(|it| {
            assert!(!it.is_doubted && it.pending.is_empty() && it.outdated_branches.is_empty());
            let leaves = if it.has_branches() { Level::new() } else { level(&it.leaves) };
            self.finish(it.source.size(), leaves, level(&it.branches))
        });
        stream::iter(Vec::from_iter(tops)).buffered(REQUESTS_IN_FLIGHT).try_collect().await
    }
}
