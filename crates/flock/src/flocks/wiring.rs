//! What a folder needs to start its services and loops.

use rpc::Router;
use tokio_util::sync::CancellationToken;

use crate::Flocks;

pub(crate) struct Wiring<'a> {
    pub flocks: &'a Flocks,
    /// Calls from this site's nodes.
    pub router: &'a Router,
    /// Calls from other sites.
    pub wan: &'a Router,
    pub stop: CancellationToken,
}

impl Wiring<'_> {
    /// Runs a loop until the node stops. It begins again after each restore of the catalog.
    pub fn spawn<F: Future<Output = ()> + Send + 'static>(&self, run: fn(Flocks) -> F) {
        self.spawn_across_restores(move |flocks| async move {
            flocks.catalog().in_each_epoch(|| run(flocks.clone())).await
        });
    }

    /// For a loop that must also run while the catalog is away, and keeps nothing that a restore could undo.
    pub fn spawn_across_restores<F>(&self, run: impl FnOnce(Flocks) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(run(self.flocks.clone())));
    }
}
