//! A chunk store in memory, for tests and for working out a root without a site.

use std::collections::{HashMap, HashSet};

use async_trait::async_trait;
use format::{Chunk, Fingerprint};
use parking_lot::Mutex;

use crate::holes::Stock;
use crate::{ChunkSink, ChunkSource, ReadError, UpdateError, WriteError};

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

#[async_trait]
impl Stock for Memory {
    async fn secure(&self, ids: &[Fingerprint]) -> Result<Vec<bool>, UpdateError> {
        Ok(ids.iter().map(|id| self.chunks.lock().contains_key(id)).collect())
    }

    async fn sealed(&self, pages: &[Fingerprint]) -> Result<Vec<bool>, UpdateError> {
        Ok(pages.iter().map(|id| self.seals.lock().contains(id)).collect())
    }
}
