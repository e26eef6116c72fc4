//! Distributed mark and sweep by generation, with no clock.
//!
//! One storage node coordinates a cycle: it raises the generation, lists the pins and the open
//! holds, and has every storage node walk its share of the pinned maps. Marks go straight to the
//! nodes that keep the chunks. Once all are durable the marked pages are resealed, and each node
//! deletes what is neither marked nor stamped recently enough. [`rules`] holds the decisions.

mod coordinator;
mod cycle;
mod holds;
mod plan;
mod records;
mod restore_age;
pub mod rules;
mod shelter;
mod wire;
mod worker;

use std::time::Duration;

use catalog::CatalogError;
use format::Name;
use rpc::Router;
use serde::{Deserialize, Serialize};
use site::{Site, Storage};
use tokio_util::sync::CancellationToken;

pub use crate::coordinator::{run_cycle, run_cycle_in};
pub use crate::cycle::Cycle;
pub use crate::records::{Report, Status, stamp_ahead_of, status};
pub use crate::restore_age::{after_restore, restored_ms_ago, serve_restore_age};
pub use crate::shelter::LockedDamage;

#[derive(Clone, Debug)]
pub struct Options {
    /// The least rest between cycles that run by themselves. It is a tenth of this once the disks
    /// are nearly full.
    pub rest: Duration,
}

impl Default for Options {
    fn default() -> Self {
        Self { rest: Duration::from_secs(15 * 60) }
    }
}

/// A cycle that fails has deleted nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error("collection stopped because {node} failed: {cause}; run it again")]
    Node { node: Name, cause: String },
    #[error("collection cannot run: {0}; bring the storage nodes back and run it again")]
    Unavailable(String),
    #[error("a newer collection cycle took over; run it again")]
    Superseded,
    #[error(
        "collection stopped because the catalog was restored meanwhile; run it again once you are \
         sure that no newer backup exists"
    )]
    Restored,
    #[error(
        "nothing was collected, because the site has forked and its other history may need the data; \
         choose one as `status` says, or run `gc --dismiss-forks` to keep only this one"
    )]
    Forked,
    #[error(
        "nothing was collected, because the map of `{pin}` is damaged: {cause}; \
         bring back any storage node that is down, or else repair or delete what `status` names \
         as damaged"
    )]
    DamagedMap { pin: String, cause: String },
    #[error(
        "nothing was collected, because a page of `{pin}` may be on {unheard}; start or mend each, \
         or remove it if it is lost"
    )]
    UnknownMap { pin: String, unheard: tree::Unheard },
    #[error(
        "nothing was collected, because {node} has chunks stamped {stamp} and the catalog is only \
         at generation {generation}; restore the catalog from a backup, or remove that node if its disk is \
         another site's"
    )]
    CatalogBehind { node: Name, stamp: u64, generation: u64 },
}

/// Has this storage node take part in cycles, and run them when it is the coordinator.
pub fn start(
    site: &Site,
    storage: Storage,
    router: &Router,
    options: Options,
    stop: CancellationToken,
) {
    worker::serve(site.bulk(), storage, router);
    coordinator::serve(site.clone(), router, options, stop);
}

pub async fn require_no_fork(site: &Site) -> Result<(), Error> {
    let forks = site.catalog().list::<catalog::Fork>("").await?;
    if forks.is_empty() { Ok(()) } else { Err(Error::Forked) }
}
