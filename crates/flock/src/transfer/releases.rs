//! Holds transfers while a link node or host of either site runs an earlier release.
//!
//! Such a node cannot read all that this release records and stores, so a flock could be handed to a
//! site that cannot run it. Each site checks itself at every offer, and guests stop only after an offer is answered.
//! The letters of a hand-over, a withdrawal or a fence are never held.

use catalog::Role;
use format::Name;
use rpc::{Call, Release};

use crate::{Error, Flocks, Result};

pub fn require_upgraded(flocks: &Flocks) -> Result<()> {
    straggler(flocks).map_or(Ok(()), |who_runs| Err(behind(who_runs)))
}

pub async fn until_upgraded(flocks: &Flocks) {
    let mut members = flocks.catalog().members();
    while straggler(flocks).is_some() && members.changed().await.is_ok() {}
}

/// Such a node would also forget which VMs are stopped and which disks were added, whenever it
/// rewrote a flock's record.
pub fn require_changeable(flocks: &Flocks) -> Result<()> {
    let refusal = |who_runs| format!("{who_runs} an earlier release; upgrade or remove it first");
    straggler(flocks).map_or(Ok(()), |who_runs| Err(Error::Conflict(refusal(who_runs))))
}

/// A node that is down counts too, since it may come back as it was.
fn straggler(flocks: &Flocks) -> Option<String> {
    let members = flocks.members();
    let mut nodes = members.with_role(Role::Link).chain(members.with_role(Role::Host));
    let node = nodes.find(|node| node.is_behind())?;
    let state = if members.is_running(&node.name) { "runs" } else { "is down, and last ran" };
    Some(format!("node {} of site {} {state}", node.name, flocks.name))
}

/// For an offer from the site `from`, whose link node cannot know of this release if it runs an earlier one.
pub fn require_both_upgraded(flocks: &Flocks, from: &Name, call: &Call) -> Result<()> {
    if call.release < Release::CURRENT {
        return Err(behind(format!("node {} of site {from} runs", call.caller)));
    }
    require_upgraded(flocks)
}

pub fn behind(who_runs: String) -> Error {
    Error::Unavailable(format!(
        "{who_runs} an earlier release; the job goes on once each link node and host of both sites \
         runs {} or has been removed",
        Release::CURRENT
    ))
}
