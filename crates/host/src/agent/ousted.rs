//! Ending another hypervisor's guests whose VMs were restarted elsewhere while this host was silent.
//!
//! The agent kills the guests that it steers as their launches end. These it can reach only by the stop hook.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;

use super::{Agent, RETRY_PAUSE, launches_of};
use crate::Assignment;
use crate::hook::{Hook, Kind};
use crate::record::Ousted;

const TIME_MAX: Duration = Duration::from_secs(30);
const TRIES_MAX: usize = 3;

impl Agent {
    pub(super) async fn end_ousted(&self) {
        let (host, catalog) = (&self.host, self.host.site.catalog());
        if !host.config.stops_guests() {
            return;
        }
        self.is_recovered.wait().await;
        let (prefix, end) = (&format!("{}/", host.me), async |(key, Ousted(vm)): &(String, _)| {
            self.end_guest_of(vm).await;
            let _or_it_is_asked_again = catalog.delete::<Ousted>(key).await;
        });
        let mut ousted = catalog.mirror::<Ousted>(prefix).await;
        while ousted.wait_for(|all| !all.is_empty()).await.is_ok() {
            // The mirror may still have those that are done.
            let due = catalog.list::<Ousted>(prefix).await.unwrap_or_default();
            join_all(Vec::from_iter(due.iter().map(&end))).await;
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn end_guest_of(&self, vm: &Assignment) {
        let Some(program) = &self.host.config.stop_hook else { return };
        let dir = self.host.launch_dir(&vm.guest_id());
        for _ in 0..TRIES_MAX {
            // A hook may know its guest only by name, and the VM may have come back since.
            let launches = launches_of(&self.vms.lock(), &vm.id());
            if launches.iter().any(|it| it.assignment.launch != vm.launch) {
                return;
            }
            let hook = Hook::for_launch(program, vm, &dir.run_dir());
            let hook = hook.with("FLOCKSHIFT_FORCED", "1").with("FLOCKSHIFT_OUSTED", "1");
            // The launch's folder may be gone, and this kind keeps nothing there.
            let Err(cause) = hook.run(Kind::Status, TIME_MAX, &dir).await else { return };
            tracing::warn!(vm.flock, vm = %vm.spec.name, %cause, "cannot end a guest that now runs elsewhere");
            sleep(RETRY_PAUSE).await;
        }
    }
}
