//! Finds blocks that a disk's basis has in another place, as after a guest has copied or defragmented files.
//! Each of the disk's [lenders](crate::kin::lenders) is searched as if it were the basis.
//!
//! No index is kept. As new data passes, a small share as much of the basis is read, from all over. A span
//! that turns out to have any of the new data is read whole, with its neighbours, and the destination
//! [borrows](super::blocks) their blocks. What that saves pays for further spans. See journal/moved-blocks.md.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use format::{BLOCK_BYTES, Extent, Fingerprint, Leaf, Root, SPAN_BLOCKS};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, UnitWeighter};
use site::Site;
use tokio::sync::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::blocks::Place;
use crate::maps::{self, Pages};
use crate::wire::{Subject, Turn};
use crate::{Class, blocking};

/// 2 GB of data, in about 40 MB.
const TABLE_ENTRIES_MAX: usize = 1 << 19;
/// The table should forget in about the order that it learnt.
const TABLE_HOT_SHARE: f64 = 0.1;
const SEARCHES_MAX: usize = 1024;
/// For so many new blocks, one of the basis's leaves is read, and one of its chunks.
const BLOCKS_PER_LEAF: u64 = 16;
const BLOCKS_PER_CHUNK: u64 = 512;
/// The first chunks are read sooner, since all that passes before the first find crosses whole.
const EAGER_CHUNKS: u64 = 128;
const BLOCKS_PER_EAGER_CHUNK: u64 = 2;
/// One fingerprint in this many is an anchor, by which a leaf shows where data has come from.
const ANCHOR_ONE_IN: u64 = 4;
/// Spans that may be read before any has paid, and the blocks that pay for one more.
const SPANS_ON_TRUST: u64 = 4;
const BLOCKS_PER_SPAN: u64 = SPAN_BLOCKS as u64 / 64;
/// Each span that is found to be a source has so many of the nearest unread ones read.
const NEIGHBOURS: usize = 4;
/// With this many read in vain so far, it is one. They would otherwise push each other out of the table.
const UNUSED_SPANS_MAX: usize = 128;
const SPANS_AT_ONCE: usize = 4;
/// A disk that would cross unopened is opened for this many blocks, and for so many more for each
/// that is found. After that one piece in so many is.
const OPENED_BLOCKS: u64 = 16 << 10;
const OPENED_ONE_IN: u64 = 16;

pub struct Moved {
    site: Site,
    pages: Pages,
    /// By a block's hash or an anchor, mixed with the search's key: its span, and a block's place.
    table: Cache<u64, (u64, Option<Place>)>,
    searches: Cache<u64, Arc<Mutex<Search>>>,
    /// By disk and scope, the blocks that have been searched for and that no find has paid for.
    unpaid: Cache<(Root, u32), u64>,
}

/// What is known of one basis in one transfer.
#[derive(Default)]
struct Search {
    new_blocks: u64,
    found_blocks: u64,
    leaves_sampled: u64,
    chunks_sampled: u64,
    /// The spans that new data has come from, and those of them whose neighbours are yet to be read.
    sources: HashSet<u64>,
    leads: Vec<u64>,
    read: HashSet<u64>,
    /// Those of them that are not in the table yet. A piece that gives up leaves them to the next.
    due: Vec<u64>,
}

/// One piece's question.
pub struct Sought {
    pub root: Root,
    pub basis: Root,
    /// How many searches share one's allowance of samples.
    pub sharers: u64,
    /// Seeds the hashes.
    pub scope: u32,
    pub spans: BTreeSet<u64>,
    pub hashes: Vec<u64>,
    /// How many of the blocks lie in long runs. Scattered ones are seldom copies, and start no search.
    pub dense_blocks: u64,
}

impl Sought {
    fn key(&self) -> u64 {
        self.basis.top.map_or(0, |top| top.page.prefix()) ^ u64::from(self.scope)
    }
}

fn anchors(leaf: &Leaf) -> impl Iterator<Item = u64> {
    let whole = leaf.extents.iter().filter(|extent| !extent.is_bundled);
    whole.map(|extent| extent.chunk.prefix()).filter(|it| it.is_multiple_of(ANCHOR_ONE_IN))
}

impl Moved {
    pub fn new(site: &Site, pages: &Pages) -> Moved {
        let options = OptionsBuilder::new()
            .estimated_items_capacity(TABLE_ENTRIES_MAX)
            .weight_capacity(TABLE_ENTRIES_MAX as u64)
            .hot_allocation(TABLE_HOT_SHARE)
            .build()
            .expect("the options are in range");
        let (hasher, lifecycle) = (Default::default(), DefaultLifecycle::default());
        Moved {
            site: site.bulk().hasty(),
            pages: pages.clone(),
            table: Cache::with_options(options, UnitWeighter, hasher, lifecycle),
            searches: Cache::new(SEARCHES_MAX),
            unpaid: Cache::new(SEARCHES_MAX),
        }
    }

    /// Whether to look for a piece's blocks even on a link with room, where it would cross as it is stored.
    pub fn is_worth_opening(&self, subject: &Subject, scope: u32, turn: Turn) -> bool {
        let unpaid = self.unpaid.get(&(subject.disk.root, scope)).unwrap_or(0);
        !subject.lenders.is_empty()
            && (unpaid < OPENED_BLOCKS || turn.number.is_multiple_of(OPENED_ONE_IN))
    }

    pub fn note_yield(&self, root: Root, scope: u32, sought_blocks: u64, found_blocks: u64) {
        let unpaid =
            (self.unpaid.get(&(root, scope)).unwrap_or(0) + sought_blocks).min(OPENED_BLOCKS);
        self.unpaid.insert((root, scope), unpaid.saturating_sub(found_blocks * OPENED_ONE_IN));
    }

    /// Where the basis has each block, as far as it has been read.
    pub fn known(&self, sought: &Sought) -> Vec<Option<Place>> {
        sought.hashes.iter().map(|hash| self.table.get(&(hash ^ sought.key()))?.1).collect()
    }

    /// Reads as much more of the basis as the piece gives reason to. Safe to cancel.
    pub async fn search(&self, sought: &Sought) {
        let new = || (sought.dense_blocks > 0).then(Arc::default).ok_or(());
        let Ok(search) = self.searches.get_or_insert_with(&sought.key(), new) else { return };
        let mut turn = search.lock().await;
        let is_eager = turn.chunks_sampled < EAGER_CHUNKS;
        let (spans, chunks) = turn.next_sample(sought);
        // Or a whole window of pieces would pass while the first samples were being read.
        let turn = is_eager.then_some(turn);
        let (anchors, ()) =
            tokio::join!(self.new_anchors(sought), self.sample(sought, spans, chunks));
        drop(turn);
        let find = |key: &u64| self.table.get(&(key ^ sought.key()));
        let sources = || anchors.iter().chain(&sought.hashes).filter_map(find).map(|it| it.0);
        // Other pieces wait for these spans, since they probably need them too.
        let (mut search, mut counted) = (search.lock().await, 0);
        loop {
            let found = sought.hashes.iter().filter_map(find).count().max(counted);
            search.found_blocks += (found - std::mem::replace(&mut counted, found)) as u64;
            let spans = search.next_spans(sources(), sought.basis.spans());
            search.due.extend(spans);
            if search.due.is_empty() {
                return;
            }
            let leaves = self.leaves(sought.basis, &search.due).await;
            let each =
                leaves.iter().flat_map(|(span, it)| it.extents.iter().map(|it| (*span, *it)));
            self.enter_blocks(sought, each.collect()).await;
            search.due.clear();
        }
    }

    /// Those that the piece's spans have gained.
    async fn new_anchors(&self, sought: &Sought) -> Vec<u64> {
        let spans = Vec::from_iter(sought.spans.iter().copied());
        let (new, old) =
            tokio::join!(self.leaves(sought.root, &spans), self.leaves(sought.basis, &spans));
        let old = HashSet::<_>::from_iter(old.iter().flat_map(|(_, leaf)| anchors(leaf)));
        new.iter().flat_map(|(_, leaf)| anchors(leaf)).filter(|it| !old.contains(it)).collect()
    }

    /// Enters the anchors of all these spans, and the blocks of one chunk for each of `chunks`.
    async fn sample(&self, sought: &Sought, mut spans: Vec<u64>, chunks: Vec<u64>) {
        spans.extend(&chunks);
        let leaves = HashMap::<_, _>::from_iter(self.leaves(sought.basis, &spans).await);
        for (span, leaf) in &leaves {
            anchors(leaf).for_each(|it| self.table.insert(it ^ sought.key(), (*span, None)));
        }
        let any = |span: u64| {
            let extents = &leaves.get(&span)?.extents;
            Some((span, extents[rand::random_range(0..extents.len())]))
        };
        self.enter_blocks(sought, chunks.into_iter().filter_map(any).collect()).await;
    }

    /// None is empty. A search only saves bytes, so no failure is an error.
    async fn leaves(&self, root: Root, spans: &[u64]) -> Vec<(u64, Leaf)> {
        let ranges = Vec::from_iter(spans.iter().copied().map(maps::span_range));
        tree::leaves(&self.pages, root, &ranges).await.unwrap_or_default()
    }

    async fn enter_blocks(&self, sought: &Sought, extents: Vec<(u64, Extent)>) {
        let spans =
            HashMap::<Fingerprint, _>::from_iter(extents.iter().map(|it| (it.1.chunk, it.0)));
        if spans.is_empty() {
            return;
        }
        let chunks = self.site.find(&Vec::from_iter(spans.keys().copied())).await;
        let seed = sought.scope.into();
        let hash_all = move || {
            let mut blocks = Vec::new();
            for chunk in chunks.into_iter().flatten().flatten() {
                let each = (0..).zip(chunk.bytes().chunks_exact(BLOCK_BYTES));
                blocks.extend(each.map(|(at, it)| (xxh3_64_with_seed(it, seed), (chunk.id(), at))));
            }
            blocks
        };
        for (hash, place) in blocking(Class::Bulk, hash_all).await {
            self.table.insert(hash ^ sought.key(), (spans[&place.0], Some(place)));
        }
    }
}

impl Search {
    /// The spans whose leaves are now due to be read, and those of which a chunk is.
    fn next_sample(&mut self, sought: &Sought) -> (Vec<u64>, Vec<u64>) {
        self.new_blocks += sought.dense_blocks;
        let (blocks, spans) = (self.new_blocks, sought.basis.spans());
        let shared = blocks / sought.sharers;
        let leaves = spans.next_power_of_two().min(shared / BLOCKS_PER_LEAF);
        let chunks = EAGER_CHUNKS.min(blocks / BLOCKS_PER_EAGER_CHUNK) + shared / BLOCKS_PER_CHUNK;
        // Counting with the bits reversed spreads any number of them evenly.
        let spread = |it: u64| ((u128::from(it.reverse_bits()) * u128::from(spans)) >> 64) as u64;
        let next = |done: &mut u64, due| (std::mem::replace(done, due)..due).map(spread).collect();
        (next(&mut self.leaves_sampled, leaves), next(&mut self.chunks_sampled, chunks))
    }

    /// Takes note of some sources, and returns the spans to read now. They count as read.
    fn next_spans(&mut self, sources: impl Iterator<Item = u64>, end: u64) -> Vec<u64> {
        self.leads.extend(sources.filter(|span| self.sources.insert(*span)));
        let (afforded, mut spans) =
            (SPANS_ON_TRUST + self.found_blocks / BLOCKS_PER_SPAN, Vec::new());
        while (self.read.len() as u64) < afforded
            && spans.len() < SPANS_AT_ONCE
            && let Some(lead) = self.leads.pop()
        {
            let is_sparing = self.read.len() > self.sources.len() + UNUSED_SPANS_MAX;
            let around = (0..end).flat_map(|by| [lead + by, lead.wrapping_sub(by + 1)]);
            let unread = around.filter(|span| *span < end && self.read.insert(*span));
            spans.extend(unread.take(if is_sparing { 1 } else { NEIGHBOURS }));
        }
        spans
    }
}
