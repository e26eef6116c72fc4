//! Stores the entries that are ready at one time in one commit.

use std::time::Duration;

use catalog::{Catalog, CatalogError};
use tokio::sync::{mpsc, oneshot, watch};

use super::retention;
use crate::AuditEntry;

const ENTRIES_PER_COMMIT_MAX: usize = 128;
/// How long an outcome waits to share the commit of another request's entry.
pub const LINGER: Duration = Duration::from_millis(20);

struct Write {
    key: String,
    entry: AuditEntry,
    stored: oneshot::Sender<Result<(), CatalogError>>,
}

pub struct Writer {
    writes: mpsc::Sender<Write>,
    added: watch::Sender<usize>,
}

impl Writer {
    pub fn start(catalog: Catalog) -> Self {
        let (sender, writes) = mpsc::channel(ENTRIES_PER_COMMIT_MAX);
        let (added, written) = watch::channel(0);
        tokio::spawn(retention::keep_trimmed(catalog.clone(), written));
        tokio::spawn(write(catalog, writes));
        Self { writes: sender, added }
    }

    /// As [`Self::put`], for a new entry.
    pub async fn add(&self, key: &str, entry: &AuditEntry) -> Result<(), CatalogError> {
        self.added.send_modify(|count| *count += 1);
        self.put(key, entry).await
    }

    pub async fn put(&self, key: &str, entry: &AuditEntry) -> Result<(), CatalogError> {
        let (stored, outcome) = oneshot::channel();
        _ = self.writes.send(Write { key: key.into(), entry: entry.clone(), stored }).await;
        outcome.await.unwrap_or(Err(CatalogError::Unknown))
    }
}

async fn write(catalog: Catalog, mut writes: mpsc::Receiver<Write>) {
    let mut batch = Vec::<Write>::new();
    while writes.recv_many(&mut batch, ENTRIES_PER_COMMIT_MAX).await > 0 {
        if batch.iter().all(|write| write.entry.outcome.is_some()) {
            let room = ENTRIES_PER_COMMIT_MAX - batch.len();
            _ = tokio::time::timeout(LINGER, writes.recv_many(&mut batch, room)).await;
        }
        let put = |tx: catalog::Txn| {
            batch.iter().for_each(|write| tx.put(&write.key, &write.entry));
            std::future::ready(Ok::<_, CatalogError>(()))
        };
        let stored = catalog.transact(put).await;
        batch.drain(..).for_each(|write| _ = write.stored.send(stored.clone()));
    }
}
