//! Gets a guest its chunk out of a piece that is still waiting at the source.
//!
//! A source that is short of processors has a second or more of pieces to code. It sends the chunk by
//! itself and leaves a filler in the piece, or refuses if coding has begun. So the chunk crosses once.

use std::collections::HashMap;
use std::sync::Arc;

use format::{Chunk, Fingerprint};
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use rpc::Connection;
use tokio::sync::watch;

use crate::code::Decoder;
use crate::metrics::METRICS;
use crate::remote::Remote;

/// A request that has left, and its chunks in order.
pub struct Request {
    pub remote: Arc<Remote>,
    pub connection: Connection,
    pub turn: u32,
    pub ids: Vec<Fingerprint>,
}

/// One for each flight.
#[derive(Default)]
pub struct Overtaker {
    request: watch::Sender<Option<Arc<Request>>>,
    tries: Mutex<HashMap<Fingerprint, Shared<BoxFuture<'static, Option<Chunk>>>>>,
}

impl Overtaker {
    pub fn open(&self, request: Request) {
        self.request.send_replace(Some(Arc::new(request)));
    }

    /// Waits until the request has left. `None` unless all the chunks came ahead of their piece.
    pub async fn get(&self, ids: &[Fingerprint]) -> Option<Vec<Chunk>> {
        let request = self.request.subscribe().wait_for(Option::is_some).await.ok()?.clone()?;
        let get = |&id| {
            let first_try = || overtake(request.clone(), id).boxed().shared();
            self.tries.lock().entry(id).or_insert_with(first_try).clone()
        };
        join_all(ids.iter().map(get)).await.into_iter().collect()
    }

    /// Returns if the request has left for a node that then stops answering.
    pub async fn source_falls_silent(&self) {
        let request = self.request.subscribe().wait_for(Option::is_some).await.map(|r| r.clone());
        match request {
            Ok(Some(request)) => request.remote.falls_silent().await,
            _ => std::future::pending().await,
        }
    }

    /// For when the piece is here. It may have a filler for any of these, even one that did not come.
    pub async fn close(&self) -> HashMap<Fingerprint, Option<Chunk>> {
        self.request.send_replace(None);
        let tries = std::mem::take(&mut *self.tries.lock());
        HashMap::from_iter(join_all(tries.into_iter().map(async |(id, got)| (id, got.await))).await)
    }
}

async fn overtake(request: Arc<Request>, id: Fingerprint) -> Option<Chunk> {
    let Request { remote, connection, turn, ids } = &*request;
    let position = ids.iter().position(|other| *other == id)? as u16;
    let piece = remote.overtake(connection, *turn, position, id).await?;
    let entry = Decoder::default().piece(&piece.bytes, 1).and_then(|mut entries| entries.pop());
    let chunk = entry.and_then(|entry| entry.open(id, None));
    if chunk.is_some() { &METRICS.chunks_early } else { &METRICS.bad_pieces }.inc();
    chunk
}
