//! Finishing a `stop` that ended its VMs, and then failed for lack of room to fold their disks.
//!
//! Until that is done the flock keeps its mode, and so shows as running.

use std::time::Duration;

use catalog::{Record, Txn};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::stop::{is_at_rest, is_off};
use crate::commands::unfolded;
use crate::flocks::heir;
use crate::records::Flock;
use crate::{Error, Flocks, Result};

/// A fold that fails takes room for a moment, which collection needs.
const PAUSE: Duration = Duration::from_secs(10);

/// Keyed by the flock.
#[derive(Clone, Serialize, Deserialize)]
struct Cramped {}

impl Record for Cramped {
    const TABLE: &str = "stop_cramped";
}

pub fn note(tx: &Txn, flock: &Flock) {
    tx.put(&flock.key.path(), &Cramped {});
}

pub fn explain(error: Error) -> Error {
    match error {
        Error::Full(_) => {
            error.and("the VMs have stopped, and their last writes are stored once there is room")
        }
        other => other,
    }
}

pub async fn finish_stops(flocks: Flocks) {
    let mut cramped = flocks.catalog().mirror::<Cramped>("").await;
    while cramped.wait_for(|all| !all.is_empty()).await.is_ok() {
        sleep(PAUSE).await;
        let (paths, members) = (cramped.borrow().clone(), flocks.members());
        let is_mine = |path: &&String| heir(&members, path).is_some_and(|it| it.name == flocks.me);
        for path in paths.keys().filter(is_mine) {
            if let Err(error) = Box::pin(finish(&flocks, path)).await {
                tracing::debug!(flock = path, %error, "cannot finish a stop yet");
            }
        }
    }
}

async fn finish(flocks: &Flocks, path: &str) -> Result<()> {
    // Returns the folds that are left, unless a job has the flock.
    let look = |tx: Txn| async move {
        // Once a VM has been launched again, the flock runs, and the next `stop` folds the rest.
        let Some(mut flock) =
            tx.get::<Flock>(path).await?.filter(|it| it.mode().is_some() && is_off(it))
        else {
            tx.delete::<Cramped>(path);
            return Ok(Default::default());
        };
        if flock.busy.is_some() || flock.moving.is_some() {
            return Ok(Default::default());
        }
        if is_at_rest(&tx, &flock).await? {
            flock.set_mode(None);
            flock.save(&tx);
            tx.delete::<Cramped>(path);
        }
        unfolded::unsettled(&tx, &flock).await
    };
    for (id, attachment) in flocks.transact(look).await? {
        disk::fence(&flocks.site, &flocks.link, &id, Some(attachment)).await?;
    }
    flocks.transact(look).await.map(drop)
}
