//! Reads the blocks that a piece borrows from chunks that crossed before it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use format::{BLOCK_BYTES, CHUNK_BYTES_MAX, Chunk, Fingerprint};
use futures::future::BoxFuture;

use super::{Job, LinkNode};
use crate::wire::Borrowed;

const CHUNK_BLOCKS_MAX: usize = CHUNK_BYTES_MAX / BLOCK_BYTES;
/// After a failure the source may name a chunk that is now in this very piece, or in one that waits
/// for it. Pieces that either site knows to repeat a chunk borrow nothing, but both can forget.
const WAIT_MAX: Duration = Duration::from_secs(20);

impl LinkNode {
    /// The bytes of each list. One that is not sound, or whose chunks cannot be had, is left short.
    pub(super) fn borrow<'a>(
        self: &'a Arc<Self>,
        job: &'a Arc<Job>,
        lists: &'a [Vec<Borrowed>],
    ) -> BoxFuture<'a, Vec<Vec<u8>>> {
        let is_sound = |list: &&Vec<Borrowed>| {
            list.iter().map(|run| usize::from(run.blocks.max(1))).sum::<usize>() <= CHUNK_BLOCKS_MAX
        };
        Box::pin(async move {
            let mut runs = BTreeMap::<Fingerprint, Vec<_>>::new();
            for run in lists.iter().filter(is_sound).flatten() {
                runs.entry(run.chunk).or_default().push(*run);
            }
            // A chunk may be many times as long as what is wanted of it, so none is kept.
            let mut bytes = HashMap::new();
            let mut copy = |chunk: Chunk, runs: &mut BTreeMap<_, Vec<Borrowed>>| {
                for run in runs.remove(&chunk.id()).unwrap_or_default() {
                    let [first, blocks] =
                        [run.first, run.blocks].map(|blocks| usize::from(blocks) * BLOCK_BYTES);
                    bytes.extend(
                        chunk
                            .bytes()
                            .get(first..first + blocks)
                            .map(|blocks| (run, blocks.to_vec())),
                    );
                }
            };
            let found = self.site.hasty().find(&Vec::from_iter(runs.keys().copied())).await;
            found.into_iter().flatten().flatten().for_each(|chunk| copy(chunk, &mut runs));
            // To fetch one of these would cost a whole chunk for a block, and pass the cap.
            let held = runs.iter().filter(|(_, runs)| runs.iter().any(|run| run.is_held));
            let held = Vec::from_iter(held.map(|(id, _)| *id));
            if !held.is_empty() {
                let found = self.site.find(&held).await;
                found.into_iter().flatten().flatten().for_each(|chunk| copy(chunk, &mut runs));
                let gone = held.iter().filter_map(|id| runs.remove(id)).count();
                job.lacks_held.fetch_or(gone > 0, Relaxed);
            }
            // The rest are still on their way.
            let rest = Vec::from_iter(runs.keys().copied());
            let rest = tokio::time::timeout(WAIT_MAX, self.demand(job, &rest)).await;
            let rest = rest.ok().and_then(Result::ok).unwrap_or_default();
            rest.iter()
                .flat_map(|(id, packed)| packed.open(*id))
                .for_each(|chunk| copy(chunk, &mut runs));
            let blocks = |list: &Vec<Borrowed>| {
                list.iter()
                    .map_while(|run| bytes.get(run))
                    .flatten()
                    .copied()
                    .take(CHUNK_BYTES_MAX)
                    .collect()
            };
            lists.iter().map(blocks).collect()
        })
    }
}
