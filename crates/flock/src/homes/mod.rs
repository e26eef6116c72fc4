//! Which site is a flock's home when a hand-over did not settle it: after a promotion, a failover or a restore.

pub mod comeback;
pub mod fail_over;
pub mod inquiry;
pub mod probe;
pub mod promote;
pub mod recover;
pub mod retraction;
pub mod take_back;
pub mod terms;
pub mod vigil;

use crate::flocks::Wiring;

pub(crate) fn start(wiring: &Wiring) {
    probe::serve(wiring.flocks, wiring.wan);
    terms::serve(wiring.flocks, wiring.wan);
    wiring.spawn(terms::run);
    wiring.spawn(comeback::beat);
    wiring.spawn(comeback::ask_partners);
}
