//! The host's one cache of chunks and leaves, and the way past it to the site and the link.
//!
//! Everything in it is named by content, so disks share it and nothing in it is ever stale.

use std::collections::HashMap;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use format::{Chunk, Extent, Fingerprint, Leaf, Root};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter};
use tree::{ChunkSource, ReadError};

/// What an item costs beyond its bytes.
const ITEM_BYTES: usize = 160;
const TYPICAL_ITEM_BYTES: u64 = 24 << 10;
/// Items enter a probationary queue, where prefetched chunks must last until the guest asks for
/// them. The library's default would leave that queue 3% of a full cache.
const PROTECTED_SHARE: f64 = 0.5;

#[derive(Clone, PartialEq, Eq, Hash)]
enum Key {
    Chunk(Fingerprint),
    Leaf(Root, u64),
}

#[derive(Clone)]
enum Item {
    Chunk(Bytes),
    Leaf(Arc<Leaf>),
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Item> for ByBytes {
    fn weight(&self, _: &Key, item: &Item) -> u64 {
        let bytes = match item {
            Item::Chunk(bytes) => bytes.len(),
            Item::Leaf(leaf) => leaf.extents.len() * size_of::<Extent>(),
        };
        (ITEM_BYTES + bytes) as u64
    }
}

/// One request for several chunks, which any number of readers may wait on.
type Flight = Shared<BoxFuture<'static, Result<Arc<Vec<Chunk>>, ReadError>>>;

/// Who may wait on whose request. A guest must not wait behind a prefetch that is crossing the
/// link, since its own request is what hurries the chunk, nor on another transfer, which may stall.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Route {
    Site,
    Link { transfer: Arc<str>, urgent: bool },
}

pub(crate) struct Cache {
    items: quick_cache::sync::Cache<Key, Item, ByBytes>,
    flights: Mutex<HashMap<(Route, Fingerprint), (Flight, usize)>>,
}

impl Cache {
    pub fn new(bytes: u64) -> Arc<Self> {
        let options = OptionsBuilder::new()
            .weight_capacity(bytes)
            .estimated_items_capacity((bytes / TYPICAL_ITEM_BYTES) as usize)
            .shards((bytes >> 24).clamp(1, 32) as usize)
            .hot_allocation(PROTECTED_SHARE)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = Default::default();
        let items = quick_cache::sync::Cache::with_options(options, ByBytes, hasher, lifecycle);
        Arc::new(Self { items, flights: Mutex::default() })
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.items.capacity()
    }

    /// Keeps a copy, since a new chunk is a slice that would pin a far larger buffer.
    pub fn keep(&self, chunk: &Chunk) {
        let bytes = Bytes::copy_from_slice(chunk.bytes());
        self.items.insert(Key::Chunk(chunk.id()), Item::Chunk(bytes));
    }

    fn chunk(&self, id: Fingerprint) -> Option<Bytes> {
        match self.items.get(&Key::Chunk(id))? {
            Item::Chunk(bytes) => Some(bytes),
            Item::Leaf(_) => None,
        }
    }
}

/// Reads through the cache.
#[derive(Clone)]
pub(crate) struct Reader {
    pub cache: Arc<Cache>,
    pub route: Route,
    pub origin: Arc<dyn ChunkSource>,
}

impl Reader {
    /// The verified bytes of each chunk. Safe to cancel: others who wait on the same miss get it.
    pub async fn chunks(&self, ids: &[Fingerprint]) -> Result<Vec<Bytes>, ReadError> {
        let mut found: Vec<_> = ids.iter().map(|id| self.cache.chunk(*id)).collect();
        let misses = ids.iter().zip(&found).filter(|(_, found)| found.is_none());
        let flights = self.board(misses.map(|(id, _)| *id).collect());
        for (slot, (flight, seat)) in found.iter_mut().filter(|slot| slot.is_none()).zip(flights) {
            *slot = Some(flight.await?[seat].bytes().clone());
        }
        Ok(found.into_iter().map(|bytes| bytes.expect("each miss had a flight")).collect())
    }

    /// Brings chunks into the cache without counting as a use of those already there.
    pub async fn warm(&self, ids: &[Fingerprint]) -> Result<(), ReadError> {
        let misses = ids.iter().filter(|id| !self.cache.items.contains_key(&Key::Chunk(**id)));
        for (flight, _) in self.board(misses.copied().collect()) {
            flight.await?;
        }
        Ok(())
    }

    /// A place on a flight for each id, starting one flight for those that are on none.
    fn board(&self, ids: Vec<Fingerprint>) -> Vec<(Flight, usize)> {
        if ids.is_empty() {
            return Vec::new();
        }
        let key = |id: &Fingerprint| (self.route.clone(), *id);
        let mut flights = self.cache.flights.lock();
        let mut new: Vec<_> = ids.iter().filter(|id| !flights.contains_key(&key(id))).collect();
        new.sort_unstable();
        new.dedup();
        if !new.is_empty() {
            let task = tokio::spawn(self.clone().fly(new.iter().map(|id| **id).collect()));
            let stopped = |_| Err(ReadError::Unavailable("this host is shutting down".into()));
            let flight = task.map(move |done| done.unwrap_or_else(stopped)).boxed().shared();
            for (seat, id) in new.into_iter().enumerate() {
                flights.insert(key(id), (flight.clone(), seat));
            }
        }
        ids.iter().map(|id| flights[&key(id)].clone()).collect()
    }

    async fn fly(self, ids: Vec<Fingerprint>) -> Result<Arc<Vec<Chunk>>, ReadError> {
        let fetched = self.origin.get(&ids).await;
        if let Ok(chunks) = &fetched {
            assert!(chunks.iter().map(Chunk::id).eq(ids.iter().copied()), "answers are in order");
            for chunk in chunks {
                let item = Item::Chunk(chunk.bytes().clone());
                self.cache.items.insert(Key::Chunk(chunk.id()), item);
            }
        }
        let mut flights = self.cache.flights.lock();
        ids.into_iter().for_each(|id| _ = flights.remove(&(self.route.clone(), id)));
        fetched.map(Arc::new)
    }

    /// The leaf of one span, empty if the span is all zeros.
    pub async fn leaf(&self, root: Root, span: u64) -> Result<Arc<Leaf>, ReadError> {
        if let Some(Item::Leaf(leaf)) = self.cache.items.get(&Key::Leaf(root, span)) {
            return Ok(leaf);
        }
        let first_byte = span * format::SPAN_BYTES..span * format::SPAN_BYTES + 1;
        let found = tree::leaves(self, root, &[first_byte]).boxed().await?.pop();
        let leaf = Arc::new(found.map(|(_, leaf)| leaf).unwrap_or_default());
        self.cache.items.insert(Key::Leaf(root, span), Item::Leaf(leaf.clone()));
        Ok(leaf)
    }
}

/// For pages. It hashes them again, which the cache of decoded leaves keeps off the common path.
#[async_trait]
impl ChunkSource for Reader {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let verify = |(id, bytes): (&Fingerprint, Bytes)| {
            Chunk::verify(*id, bytes).map_err(|_| ReadError::Malformed(*id))
        };
        ids.iter().zip(self.chunks(ids).await?).map(verify).collect()
    }
}
