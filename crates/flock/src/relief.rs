//! A job whose runner cannot reach one of its hosts goes to a link node that can.
//!
//! Both nodes are up, so nothing else would move the job, or the host's VMs. A job moves only to a
//! node that reaches all its hosts, so it does not go round in circles.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::{Node, Role, Txn, reach};
use format::Name;
use futures::future::join_all;

use crate::Result;
use crate::records::Job;
use crate::runner::Runner;

/// By then a host that has died shows as down.
const STALL_MIN: Duration = Duration::from_secs(5);

pub async fn watch(runner: &Runner) {
    loop {
        tokio::time::sleep(STALL_MIN / 2).await;
        if runner.stalled_for() >= STALL_MIN
            && let Ok(Some(other)) = better_runner(runner).await
            && runner.give_to(&other).await.is_ok()
        {
            tracing::warn!(job = runner.id, "gave a job to {other}, which can reach its hosts");
        }
    }
}

async fn better_runner(runner: &Runner) -> Result<Option<Name>> {
    let read = |tx: Txn, job: Job| async move {
        let assigned = host::assignments(&tx, &job.flock.path()).await?.into_iter();
        let berths = host::berths(&tx, &job.id).await?.into_iter();
        Ok(BTreeSet::from_iter(assigned.map(|vm| vm.host).chain(berths.map(|berth| berth.host))))
    };
    let (names, flocks) = (runner.update(read).await?, &runner.flocks);
    let members = flocks.members();
    let running = names.iter().filter(|name| members.is_running(name));
    let hosts = Vec::from_iter(running.filter_map(|name| members.get(name)).map(Node::peer));
    if !join_all(hosts.iter().map(|host| flocks.hosts.answers(&host.name))).await.contains(&false) {
        return Ok(None);
    }
    let others = members.up_with_role(Role::Link);
    let others = others.filter(|node| node.name != flocks.me && !node.is_behind());
    for other in Vec::from_iter(others.map(Node::peer)) {
        let endpoint = flocks.catalog().endpoint();
        let asks = hosts.iter().map(|host| reach::reaches(endpoint, &other, host));
        if !join_all(asks).await.contains(&false) {
            return Ok(Some(other.name));
        }
    }
    Ok(None)
}
