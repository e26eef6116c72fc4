//! What a host knows of the chunks that are crossing behind its guests' misses.
//!
//! They wait at the link node until they are stored. About half are never read, and sending them
//! all with the miss's own would make every miss wait for them.

use std::sync::Arc;

use format::{Chunk, Fingerprint};
use futures::future::join_all;
use quick_cache::sync::Cache;

use crate::calls::{Behind, Join};
use crate::crew::Crew;

/// A guest reads on within milliseconds or not at all.
const CHUNKS_MAX: usize = 4096;

#[derive(Clone)]
pub struct Coming(Arc<Cache<Fingerprint, Arc<Behind>>>);

impl Default for Coming {
    fn default() -> Coming {
        Coming(Arc::new(Cache::new(CHUNKS_MAX)))
    }
}

impl Coming {
    pub fn note(&self, piece: Behind) {
        let piece = Arc::new(piece);
        piece.ids.iter().for_each(|id| self.0.insert(*id, piece.clone()));
    }

    /// All that is still to be had of the pieces that hold any of `ids`.
    pub async fn take(&self, crew: &Crew, ids: &[Fingerprint]) -> Vec<Chunk> {
        let take = |id| {
            let piece = self.0.get(id)?;
            piece.ids.iter().for_each(|id| _ = self.0.remove(id));
            let join = Join { flight: piece.holder.flight, urgent: piece.ids.clone() };
            let node = crew.peer(&piece.holder.node)?;
            Some(async move { crew.call_unless_silent(&node, &join).await.unwrap_or_default() })
        };
        let chunks = join_all(Vec::from_iter(ids.iter().filter_map(take))).await.concat();
        chunks.iter().filter_map(|(id, packed)| packed.open(*id).ok()).collect()
    }
}
