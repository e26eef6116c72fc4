//! Starting, stopping and moving a flock's VMs on this site's hosts.

mod absence;
pub mod addresses;
pub mod console;
mod cramped;
pub mod evacuate;
pub mod launch;
pub mod memory;
pub mod owed;
pub mod relief;
pub mod restart;
pub mod stop;
pub mod vms;

use crate::flocks::Wiring;

pub(crate) fn start(wiring: &Wiring) {
    wiring.spawn(vms::give_turns);
    wiring.spawn(addresses::claim_for_earlier_launches);
    wiring.spawn(cramped::finish_stops);
    wiring.spawn(owed::hear_of_failures);
    restart::start(wiring);
}
