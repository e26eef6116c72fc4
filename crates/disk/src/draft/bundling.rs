//! Which scattered writes a draft ties into [bundles](format::bundle).
//!
//! A bundle is stored and sent for the price of one chunk, but keeps its overwritten blocks until it
//! is [taken apart](crate::fold::unbundle). So only blocks that are likely to stay go in: those written
//! for the first time, in a region where few have been written twice. See journal/bundles.md.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use format::bundle::REGION_BLOCKS;
use format::{BLOCK_BYTES, Fingerprint};
use roaring::RoaringBitmap;

use crate::entry::Entry;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// A longer run is worth a chunk of its own.
pub(crate) const RUN_BLOCKS_MAX: u64 = 4;
/// As long as an imported chunk is on average, so a cold read costs the same.
const BUNDLE_BLOCKS_MAX: u64 = 8;
/// A guest with fewer in a draft has nothing to save.
const DRAFT_RUNS_MIN: usize = 32;
/// A region is calm while no more than one of its scattered blocks in this many has been rewritten.
const REWRITTEN_ONE_IN: u64 = 24;
const WORN_MAX: usize = 8192;

/// What one attachment knows of its disk's writes. Losing it costs only space and link bytes.
#[derive(Default)]
pub(crate) struct Bundling {
    regions: HashMap<u64, Region>,
    /// The entries before this position have been noted.
    position: u64,
    /// Bundles of which a fold has dropped some blocks, each with one of its places.
    worn: HashMap<Fingerprint, u64>,
    /// In the last draft.
    pub runs_per_chunk: f64,
}

#[derive(Default)]
struct Region {
    /// The blocks that have been drafted in short runs, and those of them that were then written again.
    written: RoaringBitmap,
    rewritten: RoaringBitmap,
}

impl Region {
    fn is_calm(&self) -> bool {
        self.rewritten.len() * REWRITTEN_ONE_IN <= self.written.len()
    }
}

fn within(region: u64, blocks: &Range<u64>) -> Range<u32> {
    let at = |block: u64| block.saturating_sub(region * REGION_BLOCKS).min(REGION_BLOCKS) as u32;
    at(blocks.start)..at(blocks.end)
}

impl Bundling {
    /// Takes note of the entries that are about to be drafted, once each however often that is tried.
    pub fn note(&mut self, entries: &[Arc<Entry>]) {
        for entry in &entries[entries.partition_point(|entry| entry.position < self.position)..] {
            self.position = entry.end();
            let blocks = entry.range.start / BLOCK..entry.range.end.div_ceil(BLOCK);
            for number in blocks.start / REGION_BLOCKS..blocks.end.div_ceil(REGION_BLOCKS) {
                if let Some(Region { written, rewritten }) = self.regions.get_mut(&number) {
                    rewritten.extend(written.range(within(number, &blocks)));
                }
            }
        }
    }

    /// Splits short runs, which ascend, into those of each bundle. One that is left alone gets none.
    pub fn sort(&mut self, runs: &[Range<u64>]) -> Vec<Vec<Range<u64>>> {
        let mut sorted = Vec::new();
        for near in runs.chunk_by(|a, b| a.start / REGION_BLOCKS == b.start / REGION_BLOCKS) {
            let number = near[0].start / REGION_BLOCKS;
            let region = self.regions.entry(number).or_default();
            let may_bundle = runs.len() >= DRAFT_RUNS_MIN && region.is_calm();
            let (mut bundle, mut blocks) = (Vec::new(), 0);
            for run in near {
                region.written.insert_range(within(number, run));
                if !may_bundle || region.rewritten.range_cardinality(within(number, run)) > 0 {
                    sorted.push(vec![run.clone()]);
                    continue;
                }
                if blocks + run.end - run.start > BUNDLE_BLOCKS_MAX {
                    sorted.push(std::mem::take(&mut bundle));
                    blocks = 0;
                }
                bundle.push(run.clone());
                blocks += run.end - run.start;
            }
            sorted.extend((!bundle.is_empty()).then_some(bundle));
        }
        self.runs_per_chunk = runs.len() as f64 / sorted.len().max(1) as f64;
        sorted
    }

    pub fn is_calm_at(&self, block: u64) -> bool {
        self.regions.get(&(block / REGION_BLOCKS)).is_none_or(Region::is_calm)
    }

    /// These count as rewrites too, which is how it learns that earlier attachments' bundles do not last.
    /// One that there is no room for is noted when it loses its next block.
    pub fn note_worn(&mut self, worn: impl Iterator<Item = (Fingerprint, u64)>) {
        for (id, block) in worn {
            let region = self.regions.entry(block / REGION_BLOCKS).or_default();
            region.rewritten.insert((block % REGION_BLOCKS) as u32);
            self.worn.extend((self.worn.len() < WORN_MAX).then_some((id, block)));
        }
    }

    /// Up to `count` worn bundles, near one another, each with whether its region is calm.
    pub fn worn(&self, count: usize, even_if_calm: bool) -> Vec<(Fingerprint, bool)> {
        let mut worn = Vec::from_iter(&self.worn);
        worn.sort_unstable_by_key(|(_, block)| **block);
        let judged = worn.into_iter().map(|(id, block)| (*id, self.is_calm_at(*block)));
        judged.filter(|(_, is_calm)| even_if_calm || !is_calm).take(count).collect()
    }

    pub fn forget_worn(&mut self, seen_to: &[(Fingerprint, bool)]) {
        seen_to.iter().for_each(|(id, _)| _ = self.worn.remove(id));
    }
}
