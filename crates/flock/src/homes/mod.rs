//! Which site is a flock's home when a hand-over did not settle it: after a promotion, a failover or a restore.

pub mod comeback;
pub mod fail_over;
pub mod homeless;
pub mod inquiry;
pub mod outbid;
pub mod probe;
pub mod promote;
pub mod pulse;
pub mod recover;
pub mod relay;
pub mod retraction;
pub mod take_back;
pub mod terms;
pub mod vigil;

use format::Name;
use site::Trouble;

use crate::flocks::Wiring;
use crate::{Flocks, Result};

pub(crate) fn start(wiring: &Wiring) {
    probe::serve(wiring.flocks, wiring.wan);
    terms::serve(wiring.flocks, wiring.wan);
    outbid::serve(wiring.flocks, wiring.wan);
    relay::serve(wiring.flocks, wiring.wan);
    homeless::serve(wiring.flocks, wiring.wan);
    pulse::serve(wiring.flocks, wiring.router);
    wiring.spawn(terms::run);
    wiring.spawn_across_restores(pulse::keep);
    wiring.spawn(pulse::ask_partners);
}

/// For `status`, which has found these partners `cut_off`.
#[rpc::boxed]
pub async fn problems(flocks: &Flocks, cut_off: &[Name]) -> Result<Vec<Trouble>> {
    let (held_back, uncompared, homeless) = tokio::try_join!(
        comeback::problems(flocks, cut_off),
        terms::problems(flocks, cut_off),
        homeless::problems(flocks, cut_off)
    )?;
    Ok(held_back.into_iter().chain(uncompared).chain(homeless).collect())
}
