//! Work of several transactions belongs to the epoch in which it began.
//!
//! What it has read may be undone by a restore, while counters and tickets in the backup look the same.

use std::time::Duration;

use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{Catalog, Txn};
use crate::{CatalogError, Epoch, Restored};

const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone)]
struct Binding {
    epoch: Epoch,
    ended: CancellationToken,
}

tokio::task_local! {
    static BINDING: Option<Binding>;
}

impl Catalog {
    /// Runs `work`, which was decided on in `epoch`. It writes nothing in any other: it is dropped
    /// first, and this returns `None`. Tasks that it spawns need [`in_same_epoch`].
    pub async fn within<T>(&self, epoch: Epoch, work: impl Future<Output = T>) -> Option<T> {
        let (ended, mut latest) = (CancellationToken::new(), self.latest_restore());
        tokio::select! {
            biased;
            () = ended.cancelled() => None,
            () = async { _ = latest.wait_for(|latest| *latest > epoch.0).await } => None,
            done = BINDING.scope(Some(Binding { epoch, ended: ended.clone() }), work) => Some(done),
        }
    }

    /// Runs `work` [within](Self::within) the present epoch, and from its beginning again after each restore.
    pub async fn in_each_epoch<F: Future>(&self, mut work: impl FnMut() -> F) -> F::Output {
        loop {
            if let Ok(epoch) = self.epoch().await
                && let Some(done) = self.within(epoch, Box::pin(work())).await
            {
                return done;
            }
            sleep(RETRY_PAUSE).await;
        }
    }
}

/// For a task that the present work spawns, and aborts when it is dropped.
pub fn in_same_epoch<F: Future>(task: F) -> impl Future<Output = F::Output> {
    BINDING.scope(present(), task)
}

fn present() -> Option<Binding> {
    BINDING.try_with(Clone::clone).ok().flatten()
}

/// The last step of each transaction. It never returns if that would write in another epoch than its work's.
pub(super) async fn check(tx: &Txn) -> Result<(), CatalogError> {
    let Some(Binding { epoch, ended }) = present().filter(|_| tx.has_writes()) else {
        return Ok(());
    };
    if !tx.presume_epoch(epoch) && Epoch::of(tx.get(Restored::KEY).await?.as_ref()) != epoch {
        ended.cancel();
        std::future::pending().await
    }
    Ok(())
}
