//! Cuts for which some guests' file systems are frozen.

use serde::{Deserialize, Serialize};

use crate::record::VmId;
use crate::{Assignment, HostError, Hosts, Mode, wire};

/// Answers, for each guest, why it is not frozen. Each thaws by itself at a deadline.
#[derive(Serialize, Deserialize)]
pub struct Freeze {
    pub vms: Vec<VmId>,
    pub id: u64,
}

rpc::method!(Freeze, "host.freeze.v1" -> Result<Vec<Option<String>>, HostError>);

/// Answers, for each guest, whether that freeze had lasted until now.
#[derive(Serialize, Deserialize)]
pub struct Thaw {
    pub vms: Vec<VmId>,
    pub id: u64,
}

rpc::method!(Thaw, "host.thaw.v1" -> Result<Vec<bool>, HostError>);

impl Hosts {
    /// Does `work` while the guests that ask for it are frozen. Fails, with the cause and the next
    /// step, unless they all were throughout.
    pub async fn frozen<T>(
        &self,
        vms: &[Assignment],
        work: impl Future<Output = T>,
    ) -> Result<T, String> {
        let vms =
            Vec::from_iter(vms.iter().filter(|vm| vm.spec.freeze && vm.mode != Mode::DisksOnly));
        let id = rand::random();
        let frozen = self.each(&vms, |vms| Freeze { vms, id }, wire::PATIENCE).await;
        let refusal = frozen.into_iter().find_map(|(VmId { vm, .. }, answer)| match answer {
            Ok(cause) => Some(format!(
                "VM {vm} has `freeze` set, but {}; check that qemu-guest-agent runs in it",
                cause?
            )),
            Err(error) => Some(error.to_string()),
        });
        let done = match refusal {
            None => Ok(work.await),
            Some(cause) => Err(cause),
        };
        let thawed = self.each(&vms, |vms| Thaw { vms, id }, wire::PATIENCE).await;
        let early = thawed.into_iter().find(|(_, lasted)| !matches!(lasted, Ok(true)));
        match (done?, early) {
            (done, None) => Ok(done),
            (_, Some((VmId { vm, .. }, _))) => Err(format!(
                "VM {vm} may have been thawed before the cut was through, so nothing was saved; try again"
            )),
        }
    }
}
