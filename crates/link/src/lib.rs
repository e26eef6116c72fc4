//! Transfers between sites.
//!
//! The destination drives everything. The node that runs a job makes a `plan` for its disks, and
//! `walk`s their `maps`, handing what no seal covers to the site's link nodes (`crew`). A host's
//! `reader` hands them its guests' misses. Each link node (`node`) enters those chunks in its
//! `schedule`, claims them ([`site::Claims`]) and asks a link node of the other site (`remote`), whose
//! `source` reads them, has them coded (`code`) and lets them onto the link. `calls` and `wire` list
//! the messages within the site and over the link, and `tuning` the sizes.
//!
//! - Every chunk is checked against its fingerprint before anyone sees it.
//! - A chunk that the destination has confirmed is never asked for again.
//! - Seals are the only record of progress, so any node may die at any point.

mod calls;
mod client;
mod code;
mod crew;
mod estimate;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod kin;
mod maps;
mod metrics;
mod node;
mod plan;
mod pulse;
mod reader;
mod remote;
mod room;
mod schedule;
mod source;
mod stranded;
#[cfg(feature = "testing")]
pub mod testing;
mod tuning;
mod types;
mod walk;
mod wire;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub use client::Link;
pub use node::{Parcel, Tally, start};
use parking_lot::Mutex;
pub use reader::LinkSource;
use rpc::{Call, Method, Router};
use site::Site;
pub use tuning::Tuning;
pub use types::*;

/// Which of an endpoint's pooled connections this crate's calls share.
const LANE: u8 = 20;

/// Registers a handler that is given its own handle on `state`.
fn handle<S, M, F>(
    router: &Router,
    state: &Arc<S>,
    handler: impl Fn(Arc<S>, Call, M) -> F + Send + Sync + 'static,
) where
    S: Send + Sync + 'static,
    M: Method,
    F: Future<Output = M::Reply> + Send + 'static,
{
    let state = state.clone();
    router.handle(move |call, request| handler(state.clone(), call, request));
}

/// Bulk keeps to its own queues inside the site too.
fn site_for(site: &Site, class: Class) -> Site {
    match class {
        Class::Demand => site.clone(),
        Class::Boot => site.gathering(),
        Class::Bulk => site.streaming(),
    }
}

/// Never zero: on a simulated clock, a wait that rounds to nothing would be repeated for ever.
fn wait_for(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds.max(1e-6))
}

/// While this node carries guests' misses, bulk gets the processor time that they leave. At other
/// times a low priority would only slow it.
async fn blocking<T: Send + 'static>(class: Class, work: impl FnOnce() -> T + Send + 'static) -> T {
    const YIELDING: Duration = Duration::from_millis(500);
    static LAST_MISS: Mutex<Option<Instant>> = Mutex::new(None);
    if class == Class::Demand {
        *LAST_MISS.lock() = Some(Instant::now());
    }
    let yields = class == Class::Bulk && LAST_MISS.lock().is_some_and(|at| at.elapsed() < YIELDING);
    rpc::joined(if yields { rpc::spawn_background(work) } else { rpc::spawn_blocking(work) }).await
}
