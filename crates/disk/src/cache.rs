//! The host's one cache of chunks and leaves, and the way past it to the site and the link.
//!
//! Everything in it is named by content, so disks share it and nothing in it is ever stale.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use format::{Change, Chunk, Extent, Fingerprint, Leaf, Page, Root};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use link::LinkSource;
use parking_lot::Mutex;
use quick_cache::{OptionsBuilder, Weighter};
use tokio::sync::Semaphore;
use tree::{ChunkSource, ReadError};

use crate::metrics::timed;
use crate::windows::Windows;

/// What an item costs beyond its bytes.
const ITEM_BYTES: usize = 160;
const TYPICAL_ITEM_BYTES: u64 = 24 << 10;
/// Items enter a probationary queue, where prefetched chunks must last until the guest asks for
/// them. The library's default would leave that queue 3% of a full cache.
const PROTECTED_SHARE: f64 = 0.5;
/// How long a read waits on a flight that also has chunks which it does not need.
const COMPANY_PATIENCE: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq, Eq, Hash)]
enum Key {
    Chunk(Fingerprint),
    /// By the top page and length of its map, and its span.
    Leaf(Option<Fingerprint>, u64, u64),
    /// A branch or a patch, each of which serves many leaves.
    Page(Fingerprint),
}

#[derive(Clone)]
enum Item {
    Chunk(Bytes),
    Leaf(Arc<Leaf>),
    Page(Arc<Page>),
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<Key, Item> for ByBytes {
    fn weight(&self, _: &Key, item: &Item) -> u64 {
        let bytes = match item {
            Item::Chunk(bytes) => bytes.len(),
            Item::Leaf(leaf) => leaf.extents.len() * size_of::<Extent>(),
            Item::Page(page) => {
                size_of::<Change>()
                    * match &**page {
                        Page::Leaf(leaf) => leaf.extents.len(),
                        Page::Branch(branch) => branch.children.len() + branch.patches.len(),
                        Page::Patch(patch) => patch.changes.len(),
                    }
            }
        };
        (ITEM_BYTES + bytes) as u64
    }
}

/// One request for several chunks, which any number of readers may wait on.
type Flight = Shared<BoxFuture<'static, Result<Arc<Vec<Chunk>>, ReadError>>>;

/// One chunk's place on a flight.
#[derive(Clone)]
struct Seat {
    flight: Flight,
    aboard: Arc<[Fingerprint]>,
    index: usize,
}

/// Who may wait on whose request. A guest must not wait behind a prefetch that is crossing the
/// link, since its own request is what hurries the chunk, nor on another transfer, which may stall.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Route {
    Site,
    /// As `Site`, without waiting for nodes that are down.
    Arrived,
    Link {
        transfer: Arc<str>,
        urgent: bool,
    },
    /// Brings chunks as far as the site, and so carries none.
    Summons {
        transfer: Arc<str>,
    },
    /// Only those who want the same chunks by the same route, of which this is a hash.
    Alone(u64),
}

pub(crate) struct Cache {
    items: quick_cache::sync::Cache<Key, Item, ByBytes>,
    /// Among the items, they would push out the chunks that have been fetched for other scans.
    pub windows: Windows,
    flights: Mutex<HashMap<(Route, Fingerprint), Seat>>,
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
        Arc::new(Self { items, windows: Windows::default(), flights: Mutex::default() })
    }

    pub fn capacity_bytes(&self) -> u64 {
        self.items.capacity()
    }

    /// Keeps a copy, since a new chunk is a slice that would pin a far larger buffer.
    pub fn keep(&self, chunk: &Chunk) {
        let bytes = Bytes::copy_from_slice(chunk.bytes());
        self.items.insert(Key::Chunk(chunk.id()), Item::Chunk(bytes));
    }

    pub fn chunk(&self, id: Fingerprint) -> Option<Bytes> {
        match self.items.get(&Key::Chunk(id))? {
            Item::Chunk(bytes) => Some(bytes),
            _ => None,
        }
    }

    fn page(&self, id: Fingerprint) -> Option<Arc<Page>> {
        match self.items.get(&Key::Page(id))? {
            Item::Page(page) => Some(page),
            _ => None,
        }
    }

    fn absent(&self, ids: &[Fingerprint]) -> Vec<Fingerprint> {
        ids.iter().copied().filter(|id| !self.items.contains_key(&Key::Chunk(*id))).collect()
    }

    /// How many of the chunks are neither here nor on their way.
    fn unasked(&self, route: &Route, ids: &[Fingerprint]) -> usize {
        let (absent, flights) = (self.absent(ids), self.flights.lock());
        absent.into_iter().filter(|id| !flights.contains_key(&(route.clone(), *id))).count()
    }

    /// Waits until the site has those of the chunks that are not here.
    pub async fn summon(
        self: &Arc<Self>,
        transfer: &str,
        source: LinkSource,
        ids: &[Fingerprint],
    ) -> Result<(), ReadError> {
        let summon = |ids| async move {
            let summoned = source.summon(ids).await;
            summoned.map(|()| Vec::new()).map_err(|error| ReadError::Unavailable(error.to_string()))
        };
        let route = Route::Summons { transfer: transfer.into() };
        timed("prefetch_link", land(self.board(&route, self.absent(ids), summon))).await.0
    }

    /// A place on a flight for each id, starting one flight for those that are on none.
    fn board<F>(
        self: &Arc<Self>,
        route: &Route,
        ids: Vec<Fingerprint>,
        fly: impl FnOnce(Vec<Fingerprint>) -> F,
    ) -> Vec<Seat>
    where
        F: Future<Output = Result<Vec<Chunk>, ReadError>> + Send + 'static,
    {
        if ids.is_empty() {
            return Vec::new();
        }
        let key = |id: &Fingerprint| (route.clone(), *id);
        let mut flights = self.flights.lock();
        let mut seen = HashSet::new();
        let is_new = |id: &Fingerprint| !flights.contains_key(&key(id)) && seen.insert(*id);
        let new: Vec<_> = ids.iter().copied().filter(is_new).collect();
        if !new.is_empty() {
            let (cache, flying) = (self.clone(), fly(new.clone()));
            let keys: Vec<_> = new.iter().map(key).collect();
            let task = tokio::spawn(async move {
                let fetched = flying.await;
                let mut flights = cache.flights.lock();
                keys.iter().for_each(|key| _ = flights.remove(key));
                fetched.map(Arc::new)
            });
            let stopped = |_| Err(ReadError::Unavailable("this host is shutting down".into()));
            let flight = task.map(move |done| done.unwrap_or_else(stopped)).boxed().shared();
            let aboard = Arc::<[_]>::from(new);
            for (index, id) in aboard.iter().enumerate() {
                let seat = Seat { flight: flight.clone(), aboard: aboard.clone(), index };
                flights.insert(key(id), seat);
            }
        }
        ids.iter().map(|id| flights[&key(id)].clone()).collect()
    }
}

async fn land(seats: Vec<Seat>) -> Result<(), ReadError> {
    for seat in seats {
        seat.flight.await?;
    }
    Ok(())
}

async fn unload(seats: &[Seat]) -> Result<Vec<Bytes>, ReadError> {
    let mut chunks = Vec::with_capacity(seats.len());
    for seat in seats {
        chunks.push(seat.flight.clone().await?[seat.index].bytes().clone());
    }
    Ok(chunks)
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
        let misses = Vec::from_iter(misses.map(|(id, _)| *id));
        if !misses.is_empty() {
            let fetched = self.fetch(misses).boxed().await?;
            for (slot, bytes) in found.iter_mut().filter(|slot| slot.is_none()).zip(fetched) {
                *slot = Some(bytes);
            }
        }
        Ok(found.into_iter().map(|bytes| bytes.expect("each miss had a flight")).collect())
    }

    /// A flight waits and fails as a whole, perhaps for a chunk that only someone else needs.
    async fn fetch(&self, ids: Vec<Fingerprint>) -> Result<Vec<Bytes>, ReadError> {
        let seats = self.board(ids.clone());
        let failure = match tokio::time::timeout(COMPANY_PATIENCE, unload(&seats)).await {
            Ok(Ok(chunks)) => return Ok(chunks),
            late => late.ok(),
        };
        let own: HashSet<_> = ids.iter().collect();
        let mut flights = seats.chunk_by(|one, next| Arc::ptr_eq(&one.aboard, &next.aboard));
        if flights.all(|seats| seats[0].aboard.iter().all(|id| own.contains(id))) {
            return if let Some(failure) = failure { failure } else { unload(&seats).await };
        }
        let hasher = BuildHasherDefault::<DefaultHasher>::default();
        let route = Route::Alone(hasher.hash_one((&self.route, &ids)));
        let alone = self.cache.board(&route, ids, |ids| self.clone().fly(ids));
        tokio::select! {
            Ok(chunks) = unload(&seats) => Ok(chunks),
            fetched = unload(&alone) => fetched,
        }
    }

    /// Brings chunks into the cache without counting as a use of those already there.
    pub async fn warm(&self, ids: &[Fingerprint]) -> Result<(), ReadError> {
        land(self.board(self.cache.absent(ids))).await
    }

    /// As [`Self::warm`], with one of `slots` for each chunk that nobody else is reading.
    pub async fn warm_in_turn(
        &self,
        ids: &[Fingerprint],
        slots: &Arc<Semaphore>,
    ) -> Result<(), ReadError> {
        let unasked = self.cache.unasked(&self.route, ids);
        let turn = slots.clone().acquire_many_owned(unasked as u32);
        let mut taken = timed("prefetch_turn", turn).await.0.expect("it is never closed");
        let flights = self.cache.board(&self.route, self.cache.absent(ids), |ids| {
            let needed = taken.split(ids.len().min(taken.num_permits()));
            self.clone().fly(ids).inspect(|_| drop(needed))
        });
        drop(taken);
        timed("prefetch_read", land(flights)).await.0
    }

    fn board(&self, ids: Vec<Fingerprint>) -> Vec<Seat> {
        self.cache.board(&self.route, ids, |ids| self.clone().fly(ids))
    }

    async fn fly(self, ids: Vec<Fingerprint>) -> Result<Vec<Chunk>, ReadError> {
        let chunks = self.origin.get(&ids).await?;
        assert!(chunks.iter().map(Chunk::id).eq(ids), "answers are in order");
        for chunk in &chunks {
            self.cache.items.insert(Key::Chunk(chunk.id()), Item::Chunk(chunk.bytes().clone()));
        }
        Ok(chunks)
    }

    /// A branch or a patch, if it can be had without the link.
    pub async fn page_at_hand(&self, id: Fingerprint) -> Option<Arc<Page>> {
        match self.cache.page(id) {
            None if self.route == Route::Arrived || self.cache.absent(&[id]).is_empty() => {
                self.pages(&[id]).await.ok()?.pop()
            }
            page => page,
        }
    }

    /// The leaf of one span, empty if the span is all zeros.
    pub async fn leaf(&self, root: Root, span: u64) -> Result<Arc<Leaf>, ReadError> {
        let key = Key::Leaf(root.top.map(|top| top.page), root.size, span);
        if let Some(Item::Leaf(leaf)) = self.cache.items.get(&key) {
            return Ok(leaf);
        }
        let first_byte = span * format::SPAN_BYTES..span * format::SPAN_BYTES + 1;
        let found = tree::leaves(self, root, &[first_byte]).boxed().await?.pop();
        let leaf = Arc::new(found.map(|(_, leaf)| leaf).unwrap_or_default());
        self.cache.items.insert(key, Item::Leaf(leaf.clone()));
        Ok(leaf)
    }
}

/// For pages. It hashes them again, which the cache of decoded ones keeps off the common path.
#[async_trait]
impl ChunkSource for Reader {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let verify = |(id, bytes): (&Fingerprint, Bytes)| {
            Chunk::verify(*id, bytes).map_err(|_| ReadError::Malformed(*id))
        };
        ids.iter().zip(self.chunks(ids).await?).map(verify).collect()
    }

    async fn pages(&self, ids: &[Fingerprint]) -> Result<Vec<Arc<Page>>, ReadError> {
        let mut found = Vec::from_iter(ids.iter().map(|id| self.cache.page(*id)));
        let misses = ids.iter().zip(&found).filter(|(_, found)| found.is_none());
        let chunks = self.get(&Vec::from_iter(misses.map(|(id, _)| *id))).await?;
        for (slot, chunk) in found.iter_mut().filter(|slot| slot.is_none()).zip(chunks) {
            let page = slot.insert(Arc::new(Page::decode(&chunk)?));
            if !matches!(**page, Page::Leaf(_)) {
                self.cache.items.insert(Key::Page(chunk.id()), Item::Page(page.clone()));
            }
        }
        Ok(found.into_iter().map(|page| page.expect("each miss was read")).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers only for its one chunk, and for any other fails or waits.
    struct Origin {
        held: Chunk,
        fails: bool,
    }

    #[async_trait]
    impl ChunkSource for Origin {
        async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
            match ids.iter().find(|id| **id != self.held.id()) {
                None => Ok(vec![self.held.clone()]),
                Some(id) if self.fails => Err(ReadError::Missing(*id)),
                Some(_) => std::future::pending().await,
            }
        }
    }

    #[tokio::test]
    async fn a_read_does_not_share_the_fate_of_a_larger_one() {
        let [held, other] = [1, 2].map(|byte| Chunk::data(vec![byte; 4096].into()));
        for fails in [false, true] {
            let origin = Arc::new(Origin { held: held.clone(), fails });
            let reader = Reader { cache: Cache::new(1 << 20), route: Route::Site, origin };
            let both = [held.id(), other.id()];
            assert!(reader.chunks(&both).now_or_never().is_none());
            let read = tokio::time::timeout(Duration::from_secs(30), reader.chunks(&both[..1]));
            assert_eq!(read.await.unwrap().unwrap(), [held.bytes().clone()]);
        }
    }
}
