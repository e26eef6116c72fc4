//! Cuts for which some guests' file systems are frozen.

use std::collections::BTreeMap;

use disk::{DiskId, Unkept};
use serde::{Deserialize, Serialize};
use site::Hold;
use tokio_util::sync::CancellationToken;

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
    /// As [`cut`](Self::cut), with the guests that ask for it frozen at the cut's instant, and not
    /// while it is stored. If one was not, and the caller `insists`, the outer error says why and the
    /// next step. Otherwise the cut is made all the same, and comes with false. It has yet to be [kept](Self::keep).
    #[rpc::boxed]
    pub async fn cut_frozen(
        &self,
        vms: &[Assignment],
        hold: &Hold,
        insists: bool,
    ) -> Result<(Result<BTreeMap<DiskId, Unkept>, HostError>, bool), String> {
        let guests =
            &Vec::from_iter(vms.iter().filter(|vm| vm.spec.freeze && vm.mode != Mode::DisksOnly));
        let id = rand::random();
        let thaw = || self.each(guests, |vms| Thaw { vms, id }, wire::PATIENCE);
        let frozen = self.each(guests, |vms| Freeze { vms, id }, wire::PATIENCE).await;
        let refusal = frozen.into_iter().find_map(|(VmId { vm, .. }, answer)| match answer {
            Ok(cause) => Some(format!(
                "VM {vm} has `freeze` set, but {}; check that qemu-guest-agent runs in it",
                cause?
            )),
            Err(error) => Some(error.to_string()),
        });
        let were_frozen = refusal.is_none();
        if let Some(cause) = refusal.filter(|_| insists) {
            thaw().await;
            return Err(cause);
        }
        let noted = &CancellationToken::new();
        let cut = async {
            let _also_if_it_fails = noted.clone().drop_guard();
            Ok(self.cut_noting(vms, hold, false, noted.clone()).await)
        };
        let thawed = async {
            noted.cancelled().await;
            match thaw().await.into_iter().find(|(_, lasted)| !matches!(lasted, Ok(true))) {
                None => Ok(were_frozen),
                Some(_) if !insists => Ok(false),
                Some((VmId { vm, .. }, _)) => Err(format!(
                    "VM {vm} may have been thawed before the cut was through, so nothing was saved; try again"
                )),
            }
        };
        tokio::try_join!(cut, thawed)
    }
}
