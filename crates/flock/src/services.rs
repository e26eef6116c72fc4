//! Starting a link node's part in flocks. Each folder starts its own services and loops.

use format::Name;
use link::Link;
use rpc::Router;
use site::Site;
use tokio_util::sync::CancellationToken;

use crate::flocks::{Wiring, clock, outages, queue};
use crate::{
    Flocks, commands, guests, homes, lock, pairing, plan, protect, repair, runner, tidy, transfer,
    wave,
};

/// Runs jobs and answers other sites until `stop`, on link node `me` of the site `site_name`.
pub fn start(
    site_name: Name,
    me: Name,
    site: Site,
    link: Link,
    router: &Router,
    wan: &Router,
    stop: CancellationToken,
) -> Flocks {
    let flocks = Flocks::new(site_name, me, site, link);
    let wiring = Wiring { flocks: &flocks, router, wan, stop };
    clock::serve(router);
    queue::serve(&flocks, wan);
    crate::overview::plans::serve(&flocks, wan);
    outages::serve(&flocks, wan);
    commands::verify::serve(&flocks, router);
    wiring.spawn_across_restores(outages::run);
    wiring.spawn(runner::supervise);
    wiring.spawn_across_restores(crate::admission::keep_measuring);
    wiring.spawn(lock::clock::run);
    wiring.spawn(tidy::run);
    wiring.spawn(crate::template::damage::run);
    wiring.spawn_across_restores(commands::health::partners::keep_asking);
    guests::start(&wiring);
    pairing::start(&wiring);
    repair::start(&wiring);
    transfer::start(&wiring);
    homes::start(&wiring);
    protect::start(&wiring);
    wave::start(&wiring);
    plan::start(&wiring);
    crate::usage::start(&wiring);
    flocks
}
