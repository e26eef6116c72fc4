//! Starts the launches that take over a paused guest, if nobody asks for them.
//!
//! A move that is given up hands its guests back by new assignments, and ends without waiting for a
//! host that is away. Such an assignment is leave to run, just as it is for an agent that restarts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::Agent;
use crate::record::VmId;
use crate::{HostError, VmState};

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Until then it is left to the job, which starts a flock's guests together.
const LOOKS_WAITED: u32 = 3;

impl Agent {
    /// Sees once to each launch that is slow to start. Never returns.
    pub(super) async fn tend_heirs(self: &Arc<Self>) {
        let loads = self.loads.wait().await;
        // Recovery starts those that it found, and in their order.
        let mut looks =
            BTreeMap::from_iter(self.vms.lock().keys().map(|id| (id.clone(), LOOKS_WAITED)));
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let look = |id: &VmId| (id.clone(), looks.get(id).map_or(0, |n| n.saturating_add(1)));
            looks = loads.borrow().values().map(|load| look(&load.id)).collect();
            let is_starting =
                |id: &VmId| self.find(id).is_none_or(|vm| vm.report().state == VmState::Starting);
            let slow = looks.iter().filter(|(id, n)| **n == LOOKS_WAITED && is_starting(id));
            let slow = Vec::from_iter(slow.map(|(id, _)| id.clone()));
            if !slow.is_empty() {
                super::persist(|| self.start_heirs(&slow)).await;
            }
        }
    }

    async fn start_heirs(self: &Arc<Self>, ids: &[VmId]) -> Result<(), HostError> {
        let (loads, assigned) = (self.recovered().await?, self.read(ids).await?);
        for heir in assigned.into_iter().flatten().filter(|vm| vm.guest.is_some()) {
            let vm = self.admit(heir, loads);
            let resume = async move { super::persist(|| vm.resume()).await };
            tokio::spawn(self.host.stop.clone().run_until_cancelled_owned(resume));
        }
        Ok(())
    }
}
