//! Holds transfers while a link node or host of either site runs an earlier release.
//!
//! Such a node cannot read a map that has patches, so a flock could be handed to a site that cannot
//! run it. Each site checks itself at every offer, and guests stop only after an offer is answered.
//! The letters of a hand-over, a withdrawal or a fence are never held.

use catalog::Role;
use format::Name;
use rpc::{Call, Release};

use crate::{Error, Flocks, Result};

/// A node that is down counts too, since it may come back as it was.
pub fn require_upgraded(flocks: &Flocks) -> Result<()> {
    let members = flocks.members();
    let mut nodes = members.with_role(Role::Link).chain(members.with_role(Role::Host));
    let Some(node) = nodes.find(|node| node.is_behind()) else { return Ok(()) };
    let state = if members.is_up(&node.name) { "runs" } else { "is down, and last ran" };
    Err(behind(format!("node {} of site {} {state}", node.name, flocks.name)))
}

/// For an offer from the site `from`, whose link node checked nothing if it is of 0.5.0.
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
