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
    /// Runs a loop until the node stops.
    pub fn spawn<F: Future<Output = ()> + Send + 'static>(&self, run: impl FnOnce(Flocks) -> F) {
        tokio::spawn(self.stop.clone().run_until_cancelled_owned(run(self.flocks.clone())));
    }
}
