//! Data that a site lacks: finding it, fetching it from other sites, and keeping what they may still ask for.

pub mod holes;
pub mod mend;
pub mod needs;
#[cfg(test)]
mod needs_model;
pub mod reprieve;
pub mod sparing;
pub mod wants;

use crate::flocks::Wiring;

pub(crate) fn start(wiring: &Wiring) {
    reprieve::serve(wiring.flocks, wiring.wan);
    mend::stuck::serve(wiring.flocks, wiring.wan);
    sparing::serve(wiring.flocks, wiring.wan);
    wiring.spawn(mend::run);
}
