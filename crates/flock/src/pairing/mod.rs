//! Which other sites this one knows, how it reaches them, and how a pairing ends.

pub mod acquaintance;
pub mod detour;
pub mod partner;
pub mod site_list;
pub mod unpair;
pub mod withdrawal;

use crate::flocks::Wiring;

pub(crate) fn start(wiring: &Wiring) {
    detour::serve(wiring.flocks, wiring.wan);
    site_list::serve(wiring.flocks, wiring.wan);
    unpair::serve(wiring.flocks, wiring.wan);
    wiring.spawn(site_list::run);
    wiring.spawn(unpair::parting::run);
}
