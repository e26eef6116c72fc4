//! Taking VMs that a launch has just assigned from a host that has fallen silent.
//!
//! A launch is patient with a host whose guests may be running. These have no state to lose: they were not
//! running before, and have yet to write. See journal/silent-nodes.md.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::Txn;
use futures::future::{join_all, try_join_all};
use host::Assignment;
use tokio::time::{sleep, timeout};

use super::{HOST_RETRY_PAUSE, by_liveness, require_other_hosts, standing};
use crate::Result;
use crate::records::Job;
use crate::runner::Runner;

/// A host that is paused or has lost power lets a call hang. An agent that is only restarting refuses it.
const PING_TIME: Duration = Duration::from_millis(300);

/// Returns once it has withdrawn some of these new launches, which other hosts have room for.
pub async fn withdraw_unused(runner: &Runner, new: &[Assignment]) -> Result<()> {
    let hosts = &runner.flocks.hosts;
    loop {
        sleep(HOST_RETRY_PAUSE).await;
        let (_, mut stranded) = by_liveness(runner, new);
        let down = BTreeSet::from_iter(stranded.iter().map(|vm| vm.host.clone()));
        let if_silent =
            async |host| timeout(PING_TIME, hosts.answers(host)).await.err().map(|_| host);
        let silent = join_all(Vec::from_iter(down.iter().map(if_silent))).await;
        stranded.retain(|vm| silent.contains(&Some(&vm.host)));
        let Some(Assignment { flock, .. }) = stranded.first() else { continue };
        if require_other_hosts(runner, &stranded).await.is_ok()
            && withdraw_unwritten(runner, &stranded).await?
        {
            tracing::info!(job = runner.id, "took new VMs of {flock} from a silent host");
            return Ok(());
        }
    }
}

/// It waits for no fence. A host that wakes and writes after all has its journal taken over by the next.
async fn withdraw_unwritten(runner: &Runner, vms: &[Assignment]) -> Result<bool> {
    let withdraw = |tx: Txn, job: Job| async move {
        let (_, assigned) = standing(&tx, &job, vms).await?;
        let has_written = async |vm: &Assignment| {
            let each = Vec::from_iter(vm.disks.iter().map(|id| disk::has_journal(&tx, id)));
            try_join_all(each).await.map(|each| each.contains(&true))
        };
        let written = try_join_all(Vec::from_iter(assigned.iter().map(has_written))).await?;
        let unused = assigned.into_iter().zip(written).filter(|(_, has_written)| !has_written);
        let unused = Vec::from_iter(unused.map(|(vm, _)| vm));
        host::unassign(&tx, &unused).await?;
        Ok(!unused.is_empty())
    };
    runner.update(withdraw).await
}
