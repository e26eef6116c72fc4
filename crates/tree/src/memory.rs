//! A chunk store in memory, for tests and for working out a root without a site.

use std::collections::{HashMap, HashSet};

use async_trait::async_trait;
use format::{Chunk, Fingerprint};
use parking_lot::Mutex;

use crate::{ChunkSink, ChunkSource, ReadError, WriteError};

#[derive(Default)]
pub struct Memory {
    pub chunks: Mutex<HashMap<Fingerprint, Chunk>>,
    pub seals: Mutex<HashSet<Fingerprint>>,
}

#[async_trait]
impl ChunkSource for Memory {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let chunks = self.chunks.lock();
        ids.iter().map(|id| chunks.get(id).cloned().ok_or(ReadError::Missing(*id))).collect()
    }
}

#[async_trait]
impl ChunkSink for Memory {
    async fn put(&self, chunks: Vec<Chunk>) -> Result<(), WriteError> {
        self.chunks.lock().extend(chunks.into_iter().map(|chunk| (chunk.id(), chunk)));
        Ok(())
    }

    async fn seal(&self, pages: &[Fingerprint]) -> Result<(), WriteError> {
        self.seals.lock().extend(pages);
        Ok(())
    }
}
