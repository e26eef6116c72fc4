//! What holds for every transaction of a piece of work, whatever code makes it.

use std::sync::Arc;

use futures::future::BoxFuture;

use super::Txn;
use crate::{CatalogError, Priority};

type Proviso = Arc<dyn Fn(Txn) -> BoxFuture<'static, Result<(), CatalogError>> + Send + Sync>;

tokio::task_local! {
    static PROVISO: Proviso;
    static PRIORITY: Priority;
}

impl Priority {
    /// Runs `work`, whose handles have this priority unless they were given one. Tasks that it spawns do not.
    pub fn run<T>(self, work: impl Future<Output = T>) -> impl Future<Output = T> {
        PRIORITY.scope(self, work)
    }

    pub(super) fn of_this_work() -> Self {
        PRIORITY.try_with(|it| *it).unwrap_or_default()
    }
}

/// Runs `work`. Each of its transactions that writes ends with `proviso`, and fails if that does.
/// Tasks that it spawns are not bound.
pub async fn provided<T, F>(
    proviso: impl Fn(Txn) -> F + Send + Sync + 'static,
    work: impl Future<Output = T>,
) -> T
where
    F: Future<Output = Result<(), CatalogError>> + Send + 'static,
{
    PROVISO.scope(Arc::new(move |tx| Box::pin(proviso(tx))), work).await
}

pub(super) async fn check(tx: &Txn) -> Result<(), CatalogError> {
    match PROVISO.try_with(Arc::clone) {
        Ok(proviso) if tx.has_writes() => proviso(tx.clone()).await,
        _ => Ok(()),
    }
}
