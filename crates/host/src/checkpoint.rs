//! Folding running VMs' writes without a cut, so that the catalog has their disks as of now.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::client::SHORT_PATIENCE;
use crate::record::VmId;
use crate::{Assignment, HostError, Hosts};

/// A fold can wait for room or for the link.
const PATIENCE: Duration = Duration::from_secs(20);

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint(pub Vec<VmId>);

rpc::method!(Checkpoint, "host.checkpoint.v1" -> Result<Vec<()>, HostError>);

/// Answers, for each, how many bytes its disks have been given since their roots were recorded.
#[derive(Serialize, Deserialize)]
pub(crate) struct Unfolded(pub Vec<VmId>);

rpc::method!(Unfolded, "host.unfolded.v1" -> Result<Vec<u64>, HostError>);

impl Hosts {
    /// What a [checkpoint](Self::checkpoint) would take in, in the order given. `None` if the host does not say.
    #[rpc::boxed]
    pub async fn unfolded_bytes(&self, vms: &[Assignment]) -> Vec<Option<u64>> {
        let answers = self.each(&Vec::from_iter(vms), Unfolded, SHORT_PATIENCE).await;
        vms.iter().map(|vm| answers[&vm.id()].clone().ok()).collect()
    }

    /// Returns whether every disk's writes so far have been folded. The guests run on meanwhile.
    #[rpc::boxed]
    pub async fn checkpoint(&self, vms: &[Assignment]) -> bool {
        let vms = Vec::from_iter(vms);
        let folded = tokio::time::timeout(PATIENCE, self.each(&vms, Checkpoint, PATIENCE)).await;
        folded.is_ok_and(|answers| answers.values().all(Result::is_ok))
    }
}
