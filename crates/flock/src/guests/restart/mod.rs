//! Starting a lost host's VMs on other hosts, by themselves or at an operator's word.
//!
//! [`model::restart`] says when. What follows is an ordinary launch. See journal/restarts.md.

mod begin;
mod relaunch;
pub mod report;
mod retry;
pub mod setting;
mod watch;

use catalog::Record;
use serde::{Deserialize, Serialize};

pub use self::relaunch::{RelaunchedFlock, RelaunchedFlocks};
use crate::flocks::Wiring;

/// The host vanished among too many others, so its VMs wait for it or for an operator. Keyed by the host.
///
/// It is stored so that the last few hosts of a crowd that returns one by one are not taken for a lost rack.
#[derive(Clone, Serialize, Deserialize)]
struct Vanished {}

impl Record for Vanished {
    const TABLE: &str = "host_vanished";
}

pub(super) fn start(wiring: &Wiring) {
    wiring.spawn(watch::run);
    wiring.spawn(retry::run);
    wiring.spawn(report::take_up_earlier_records);
}
