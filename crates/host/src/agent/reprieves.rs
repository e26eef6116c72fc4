//! Starts the guests again whose shut-down was given up while this host was away.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;

use super::Agent;
use crate::Assignment;
use crate::client::start_order;
use crate::wire::Power;

/// The marks are looked at again and again, since a request to shut down may come after its reprieve.
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Agent {
    /// Never returns.
    pub(super) async fn tend_reprieves(self: &Arc<Self>) {
        let mut loads = self.loads.wait().await.clone();
        while loads.wait_for(|loads| loads.values().any(|load| load.is_reprieved)).await.is_ok() {
            tokio::time::sleep(LOOK_EVERY).await;
            let now = loads.borrow().clone();
            let reprieved = now.values().filter(|load| load.is_reprieved);
            let mut flocks = BTreeMap::<_, Vec<_>>::new();
            for vm in reprieved.filter_map(|load| self.find(&load.id)) {
                if vm.power() == Power::Asked {
                    let assignment = vm.assignment.clone();
                    flocks.entry(assignment.flock.clone()).or_default().push(assignment);
                }
            }
            join_all(flocks.values().map(|flock| self.honour_reprieves(flock))).await;
        }
        std::future::pending().await
    }

    async fn honour_reprieves(&self, flock: &[Assignment]) {
        for wave in start_order(flock) {
            let vms = Vec::from_iter(wave.into_iter().filter_map(|vm| self.find(&vm.id())));
            let honoured = join_all(vms.iter().map(|vm| vm.honour_reprieve())).await;
            for error in honoured.into_iter().filter_map(Result::err) {
                tracing::warn!(%error, "cannot restart a VM after a failed shut-down");
            }
        }
    }
}
