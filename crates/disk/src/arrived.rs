//! The part of an arriving disk that the site can give at once.

use async_trait::async_trait;
use format::{Chunk, Fingerprint};
use site::Site;
use tree::{ChunkSource, ReadError};

/// Most of what it lacks has yet to arrive, so it waits for no node that is down. A miss therefore
/// says nothing about a loss.
pub(crate) struct Arrived(pub Site);

#[async_trait]
impl ChunkSource for Arrived {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let miss = |id| ReadError::Unavailable(format!("chunk {id} may not have arrived yet"));
        let found = self.0.find(ids).await?.into_iter().zip(ids);
        found.map(|(chunk, id)| chunk.ok_or_else(|| miss(id))).collect()
    }
}
