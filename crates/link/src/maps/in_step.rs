//! Lets the readers of many maps take each level's pages in one batch.

use std::pin::pin;
use std::task::Poll;

use format::{Chunk, Fingerprint};
use futures::channel::oneshot;
use parking_lot::Mutex;
use tree::{ChunkSource, ReadError};

use super::Pages;

type Waiter = (Vec<Fingerprint>, oneshot::Sender<Result<Vec<Chunk>, ReadError>>);

/// A source that answers only within [`InStep::run`].
#[derive(Default)]
pub struct InStep(Mutex<Vec<Waiter>>);

impl InStep {
    /// Whenever `readers` can go no further, reads all that they wait for. A page that cannot be found
    /// fails only those that asked for it.
    pub async fn run<T>(&self, pages: &Pages, readers: impl Future<Output = T>) -> T {
        let mut readers = pin!(readers);
        loop {
            if let Poll::Ready(done) = futures::poll!(&mut readers) {
                return done;
            }
            let waiters = std::mem::take(&mut *self.0.lock());
            if waiters.is_empty() {
                futures::pending!();
            }
            let found = pages.find(waiters.iter().flat_map(|(ids, _)| ids.iter().copied())).await;
            let page = |id: &Fingerprint| found.get(id).cloned().ok_or(ReadError::Missing(*id));
            for (ids, waiter) in waiters {
                _ = waiter.send(ids.iter().map(page).collect());
            }
        }
    }
}

#[async_trait::async_trait]
impl ChunkSource for InStep {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let (sender, answer) = oneshot::channel();
        self.0.lock().push((ids.to_vec(), sender));
        answer.await.expect("the readers are dropped with the run")
    }
}
