//! What a map needs from whatever holds its chunks.

use std::collections::BTreeSet;
use std::sync::Arc;

use async_trait::async_trait;
use format::{Chunk, Fingerprint, Malformed, Name, Page};
use serde::{Deserialize, Serialize};

use crate::{Unheard, Why};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum ReadError {
    /// Every node that reads ask has denied it. Giving data up takes a proof as well.
    #[error("no good copy of chunk {0} was found; `status` will name what is damaged")]
    Missing(Fingerprint),
    /// Worth retrying. The text names the cause.
    #[error("{0}")]
    Unavailable(String),
    #[error("{}", Malformed(*.0))]
    Malformed(Fingerprint),
    /// It is probably missing. That is reason to look for it elsewhere, but not to call it lost.
    #[error(
        "chunk {id} is on no storage node that answers, but may be on {unheard}; start any that \
         is down, or remove it if it is lost"
    )]
    Unfound { id: Fingerprint, unheard: Unheard },
    /// The byte at this offset lies in a [hole](crate::holes).
    #[error("byte {0} never arrived before the flock was salvaged; see `status`")]
    NeverArrived(u64),
}

impl ReadError {
    /// For a chunk that every node has denied, but for those that were `given_up`.
    pub fn missing_unless_on(id: Fingerprint, given_up: &BTreeSet<Name>) -> Self {
        let unheard = given_up.iter().map(|name| (name.clone(), Why::GivenUp)).collect();
        if given_up.is_empty() { Self::Missing(id) } else { Self::Unfound { id, unheard } }
    }

    /// The chunk that is missing, or is presumed to be.
    pub fn absent(&self) -> Option<Fingerprint> {
        match self {
            Self::Missing(id) | Self::Unfound { id, .. } => Some(*id),
            Self::Unavailable(_) | Self::Malformed(_) | Self::NeverArrived(_) => None,
        }
    }
}

impl From<Malformed> for ReadError {
    fn from(error: Malformed) -> Self {
        Self::Malformed(error.0)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum WriteError {
    /// The text names the nodes.
    #[error("the disk is full on {0}; delete snapshots and run `gc`, or add storage nodes")]
    Full(String),
    /// Worth retrying. The text names the cause.
    #[error("{0}")]
    Unavailable(String),
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum UpdateError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Write(#[from] WriteError),
}

#[async_trait]
pub trait ChunkSource: Send + Sync {
    /// One chunk for each id, in the same order. An id may be repeated.
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError>;

    /// As [`Self::get`], decoded. A source may keep what it has decoded.
    async fn pages(&self, ids: &[Fingerprint]) -> Result<Vec<Arc<Page>>, ReadError> {
        let chunks = crate::read::get(self, ids).await?;
        chunks.iter().map(|chunk| Ok(Arc::new(Page::decode(chunk)?))).collect()
    }
}

#[async_trait]
pub trait ChunkSink: Send + Sync {
    /// Returns once every chunk is durable. A chunk may be repeated.
    async fn put(&self, chunks: Vec<Chunk>) -> Result<(), WriteError>;

    /// Records that these stored pages, and everything below them, are durable.
    async fn seal(&self, pages: &[Fingerprint]) -> Result<(), WriteError>;
}

#[async_trait]
impl<S: ChunkSource + ?Sized> ChunkSource for Arc<S> {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        S::get(self, ids).await
    }

    async fn pages(&self, ids: &[Fingerprint]) -> Result<Vec<Arc<Page>>, ReadError> {
        S::pages(self, ids).await
    }
}
