//! The way from a fold to the site.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use format::{Chunk, Fingerprint};
use parking_lot::Mutex;
use tree::{ChunkSink, WriteError};

use crate::cache::Cache;

const PUT_BYTES: usize = 2 << 20;

/// Gathers a fold's chunks, so that a small fold waits for one round of fsyncs and not one per
/// level of the map. Nothing given to it is durable before [`Self::finish`].
pub(crate) struct Batches {
    sink: Box<dyn ChunkSink>,
    cache: Arc<Cache>,
    waiting: Mutex<(Vec<Chunk>, usize)>,
    /// The batches that have left and are not known to be durable.
    unconfirmed: AtomicUsize,
}

impl Batches {
    pub fn new(sink: impl ChunkSink + 'static, cache: Arc<Cache>) -> Arc<Self> {
        Arc::new(Self {
            sink: Box::new(sink),
            cache,
            waiting: Mutex::default(),
            unconfirmed: 0.into(),
        })
    }

    pub async fn finish(&self) -> Result<(), WriteError> {
        let (chunks, _) = std::mem::take(&mut *self.waiting.lock());
        if !chunks.is_empty() {
            self.unconfirmed.fetch_add(1, Relaxed);
            self.sink.put(chunks).await?;
            self.unconfirmed.fetch_sub(1, Relaxed);
        }
        Ok(())
    }

    /// Whether a call that failed or was dropped has taken chunks with it, which may be anyone's.
    /// Ask when no call is under way.
    pub fn has_lost_chunks(&self) -> bool {
        self.unconfirmed.load(Relaxed) > 0
    }
}

#[async_trait]
impl ChunkSink for Batches {
    async fn put(&self, chunks: Vec<Chunk>) -> Result<(), WriteError> {
        // A guest often reads back what it wrote, and the next fold starts from these pages.
        chunks.iter().for_each(|chunk| self.cache.keep(chunk));
        let is_due = {
            let (waiting, bytes) = &mut *self.waiting.lock();
            *bytes += chunks.iter().map(|chunk| chunk.bytes().len()).sum::<usize>();
            waiting.extend(chunks);
            *bytes >= PUT_BYTES
        };
        if is_due { self.finish().await } else { Ok(()) }
    }

    /// A seal is only a shortcut for later walks, and collection adds them as it marks.
    async fn seal(&self, _: &[Fingerprint]) -> Result<(), WriteError> {
        Ok(())
    }
}
