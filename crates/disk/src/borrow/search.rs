//! Finds chunks anywhere on a disk, by the prefixes of their fingerprints.
//!
//! A search needs every leaf, so a digest of each is remembered: a second search of a disk, and a
//! search of a clone, read only the leaves that are new. Two chunks with one prefix would at worst
//! put a useless range in a profile.

use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use format::{Chunk, Fingerprint, Leaf, Page, PageRef, Root, SPAN_BYTES};
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::JoinSet;
use tree::{ChunkSource, Mapped, ReadError};

/// Several for each storage node of a large site, so that calls are worth making. A leaf takes
/// about 5 KB, and 38 KB at most.
const WINDOW_LEAVES: usize = 1536;
/// Over all disks. Each is a task of its own, so that they use several cores.
const WINDOWS_IN_FLIGHT: usize = 8;
/// A digest takes about 1 KB. Past this size some are forgotten, and their leaves are read again.
const DIGESTS_BYTES: u64 = 128 << 20;
/// The rest is for digests that have been used once, and are waiting for their second search.
const DIGESTS_HOT_SHARE: f64 = 0.5;
/// Disks are open together only while their digests are likely to fit in that rest.
const OPEN_LEAVES_MAX: u32 = 45_000;

/// The prefixes of a leaf's chunks.
type Digest = Arc<[u64]>;

#[derive(Clone)]
struct ByLength;

impl Weighter<Fingerprint, Digest> for ByLength {
    fn weight(&self, _: &Fingerprint, digest: &Digest) -> u64 {
        size_of_val(&digest[..]) as u64 + 128
    }
}

pub(super) struct Searcher {
    shared: Arc<Shared>,
    open_leaves: Semaphore,
}

struct Shared {
    source: Arc<dyn ChunkSource>,
    digests: Cache<Fingerprint, Digest, ByLength>,
    windows: Semaphore,
}

impl Searcher {
    pub fn new(source: Arc<dyn ChunkSource>) -> Self {
        let options = OptionsBuilder::new()
            .estimated_items_capacity(DIGESTS_BYTES as usize >> 10)
            .weight_capacity(DIGESTS_BYTES)
            .hot_allocation(DIGESTS_HOT_SHARE)
            .build()
            .expect("the options are in range");
        let digests =
            Cache::with_options(options, ByLength, Default::default(), DefaultLifecycle::default());
        let shared = Shared { source, digests, windows: Semaphore::new(WINDOWS_IN_FLIGHT) };
        Self { shared: Arc::new(shared), open_leaves: Semaphore::new(OPEN_LEAVES_MAX as usize) }
    }

    /// Waits while too many leaves are open.
    pub async fn open(&self, root: Root) -> Result<OpenDisk<'_>, ReadError> {
        let (shared, all) = (&self.shared, 0..root.size);
        let leaves = tree::leaf_refs(&shared.source, root, std::slice::from_ref(&all)).await?;
        let count = leaves.len().min(OPEN_LEAVES_MAX as usize) as u32;
        let _room = self.open_leaves.acquire_many(count).await.expect("it is never closed");
        Ok(OpenDisk { shared, leaves, _room })
    }
}

/// Dropping a search stops it.
pub(super) struct OpenDisk<'a> {
    shared: &'a Arc<Shared>,
    leaves: Vec<(u64, PageRef)>,
    _room: SemaphorePermit<'a>,
}

impl OpenDisk<'_> {
    /// The span in which each wanted chunk first appears.
    pub async fn first_spans(
        &self,
        wanted: Arc<HashSet<u64>>,
    ) -> Result<HashMap<u64, u64>, ReadError> {
        let mut tasks = JoinSet::new();
        for window in self.leaves.chunks(WINDOW_LEAVES) {
            tasks.spawn(self.shared.clone().first_spans(window.to_vec(), wanted.clone()));
        }
        let mut firsts = HashMap::default();
        while let Some(found) = tasks.join_next().await {
            let stopping = |_| ReadError::Unavailable("this node is stopping".into());
            for (prefix, span) in found.map_err(stopping)?? {
                let first = firsts.entry(prefix).or_insert(span);
                *first = span.min(*first);
            }
        }
        Ok(firsts)
    }

    /// Where each wanted chunk first appears.
    pub async fn first_places(
        &self,
        wanted: Arc<HashSet<u64>>,
    ) -> Result<HashMap<u64, Mapped>, ReadError> {
        let mut places = HashMap::default();
        if wanted.is_empty() {
            return Ok(places);
        }
        let spans: HashSet<_> = self.first_spans(wanted.clone()).await?.into_values().collect();
        let holders = self.leaves.iter().copied().filter(|(span, _)| spans.contains(span));
        for window in Vec::from_iter(holders).chunks(WINDOW_LEAVES) {
            let _turn = self.shared.windows.acquire().await;
            let ids = Vec::from_iter(window.iter().map(|(_, leaf)| leaf.page));
            for ((span, _), page) in window.iter().zip(self.shared.source.get(&ids).await?) {
                let whole = span * SPAN_BYTES..(span + 1) * SPAN_BYTES;
                for extent in tree::map_leaf(*span, &decode(&page)?, whole) {
                    if wanted.contains(&extent.chunk.prefix()) {
                        places.entry(extent.chunk.prefix()).or_insert(extent);
                    }
                }
            }
        }
        Ok(places)
    }
}

impl Shared {
    async fn first_spans(
        self: Arc<Self>,
        leaves: Vec<(u64, PageRef)>,
        wanted: Arc<HashSet<u64>>,
    ) -> Result<HashMap<u64, u64>, ReadError> {
        let _turn = self.windows.acquire().await;
        let known = Vec::from_iter(leaves.iter().map(|(_, leaf)| self.digests.get(&leaf.page)));
        let new = leaves.iter().zip(&known).filter(|(_, digest)| digest.is_none());
        let ids = Vec::from_iter(new.map(|((_, leaf), _)| leaf.page));
        let mut pages = self.source.get(&ids).await?.into_iter();
        let mut firsts = HashMap::default();
        for ((span, _), digest) in leaves.into_iter().zip(known) {
            let digest = match digest {
                Some(digest) => digest,
                None => self.remember(&pages.next().expect("one for each that is new"))?,
            };
            for prefix in digest.iter().filter(|prefix| wanted.contains(prefix)) {
                firsts.entry(*prefix).or_insert(span);
            }
            // A window takes milliseconds, and this node may be serving guests.
            tokio::task::consume_budget().await;
        }
        Ok(firsts)
    }

    fn remember(&self, page: &Chunk) -> Result<Digest, ReadError> {
        let digest: Digest = decode(page)?.extents.iter().map(|e| e.chunk.prefix()).collect();
        self.digests.insert(page.id(), digest.clone());
        Ok(digest)
    }
}

fn decode(page: &Chunk) -> Result<Leaf, ReadError> {
    match Page::decode(page)? {
        Page::Leaf(leaf) => Ok(leaf),
        _ => Err(ReadError::Malformed(page.id())),
    }
}
