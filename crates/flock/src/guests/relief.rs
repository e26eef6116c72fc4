//! A job whose runner cannot reach one of its hosts goes to a link node that can.
//!
//! Both nodes are up, so nothing else would move the job, or the host's VMs. A job moves only to a
//! node that reaches all its hosts, so it does not go round in circles.

use std::collections::BTreeSet;
use std::time::Duration;

use catalog::{Node, Role, Txn, reach};
use format::Name;
use futures::future::join_all;
use rpc::Peer;

use crate::records::Job;
use crate::runner::Runner;
use crate::{Flocks, Result};

/// By then a host that has died shows as down.
const STALL_MIN: Duration = Duration::from_secs(5);
/// How long a failure waits for the search for another runner.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(20);
const LIVENESS_PAUSE: Duration = Duration::from_millis(100);

pub async fn watch(runner: &Runner) {
    loop {
        tokio::time::sleep(STALL_MIN / 2).await;
        if runner.stalled_for() >= STALL_MIN
            && !runner.awaits_site()
            && let Ok(Some(other)) = better_runner(runner).await
            && runner.give_to(&other).await.is_ok()
        {
            tracing::warn!(job = runner.id, "gave a job to {other}, which can reach its hosts");
        }
    }
}

/// For a step that has failed, and would end its job without stalling. Never returns if another
/// runner takes the job, which then goes on as after this one's crash.
///
/// It takes a round trip unless a host that is up is silent. No guest may be paused meanwhile.
pub async fn seek(runner: &Runner) {
    if let Ok(Ok(Some(other))) = tokio::time::timeout(SEARCH_TIME_MAX, better_runner(runner)).await
    {
        tracing::warn!(job = runner.id, "giving a job to {other}, which can reach its hosts");
        if runner.persist(|| runner.give_to(&other)).await.is_ok() {
            std::future::pending().await
        }
    }
}

/// Passes a step's result on, after a [`seek`] if it failed.
pub async fn or_seek<T>(runner: &Runner, result: Result<T>) -> Result<T> {
    if result.is_err() {
        seek(runner).await;
    }
    result
}

async fn better_runner(runner: &Runner) -> Result<Option<Name>> {
    let read = |tx: Txn, job: Job| async move {
        let assigned = host::assignments(&tx, &job.flock.path()).await?.into_iter();
        let transits = host::transits(&tx, &job.id).await?.into_iter();
        Ok(BTreeSet::from_iter(
            assigned.map(|vm| vm.host).chain(transits.map(|transit| transit.host)),
        ))
    };
    let (names, flocks) = (runner.update(read).await?, &runner.flocks);
    let members = flocks.members();
    let running = names.iter().filter(|name| members.is_running(name));
    let hosts = Vec::from_iter(running.filter_map(|name| members.get(name)).map(Node::peer));
    let one_is_down = async {
        while hosts.iter().all(|host| flocks.members().is_running(&host.name)) {
            tokio::time::sleep(LIVENESS_PAUSE).await;
        }
    };
    tokio::select! {
        other = better_placed(flocks, &hosts) => Ok(other),
        () = one_is_down => Ok(None),
    }
}

/// A link node that reaches all of `hosts`, if this one does not.
async fn better_placed(flocks: &Flocks, hosts: &[Peer]) -> Option<Name> {
    let members = flocks.members();
    let others = members.up_with_role(Role::Link);
    let others = others.filter(|node| node.name != flocks.me);
    let others = Vec::from_iter(others.map(Node::peer));
    let pings = hosts.iter().map(|host| flocks.hosts.answers(&host.name));
    if others.is_empty() || !join_all(pings).await.contains(&false) {
        return None;
    }
    for other in others {
        let endpoint = flocks.catalog().endpoint();
        let asks = hosts.iter().map(|host| reach::reaches(endpoint, &other, host));
        if !join_all(asks).await.contains(&false) {
            return Some(other.name);
        }
    }
    None
}
