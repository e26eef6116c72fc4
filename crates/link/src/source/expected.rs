//! Chunks that the source reads for a guest, some of them before they are asked for.

use format::{Chunk, Fingerprint};
use futures::future::{join_all, try_join_all};
use quick_cache::sync::Cache;
use site::Site;
use tree::{ChunkSource, ReadError};

use crate::maps::{self, ByLength, Pages};
use crate::wire::Expect;

/// A request follows its notice by a few calls in the other site, so few wait at once.
const CACHE_BYTES: u64 = 8 << 20;
const RANGE_BYTES_MAX: u64 = 2 << 20;
const IDS_MAX: usize = 64;

pub struct Expected {
    site: Site,
    chunks: Cache<Fingerprint, Chunk, ByLength>,
}

impl Expected {
    pub fn new(site: Site) -> Expected {
        Expected { site, chunks: maps::cache(CACHE_BYTES) }
    }

    pub async fn prepare(&self, pages: &Pages, Expect { root, range, mut ids }: Expect) {
        ids.truncate(IDS_MAX);
        let range = range.start..range.end.min(range.start.saturating_add(RANGE_BYTES_MAX));
        let (on_the_way, data): (Vec<_>, Vec<_>) = ids.into_iter().partition(|id| id.is_page());
        let following = async {
            _ = tokio::join!(pages.get(&on_the_way), maps::leaves_in(pages, root, &range));
            let extents = maps::extents_in(pages, root, &range).await;
            join_all(extents.iter().map(|extent| self.one(extent.chunk))).await
        };
        _ = tokio::join!(self.get(&data), following);
    }

    pub async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        try_join_all(ids.iter().map(|id| self.one(*id))).await
    }

    /// Joins a read that is under way.
    async fn one(&self, id: Fingerprint) -> Result<Chunk, ReadError> {
        let read = async { Ok(self.site.get(&[id]).await?.swap_remove(0)) };
        self.chunks.get_or_insert_async(&id, read).await
    }
}
