//! Makes up for the letter with which a source parts from a refused hand-over.
//!
//! It is sent once, so a restore at either site can lose it. The question here carries no term, and
//! so has no say in where the flock lives.

use std::time::Duration;

use catalog::{Restored, Txn};
use rpc::Router;
use serde::{Deserialize, Serialize};

use crate::handover::Arrival;
use crate::records::{Incoming, Job, Run};
use crate::{Flocks, Result};

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const REST_MIN: Duration = Duration::from_secs(1);
const REST_MAX: Duration = Duration::from_secs(60);

/// Asks a job's source whether it has stopped running it.
#[derive(Serialize, Deserialize)]
struct HasParted(String);

rpc::method!(HasParted, "flock.parted.v1" -> Result<bool>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, _, HasParted(id)| async move {
        Ok(flocks.catalog().get::<Run>(&id).await?.is_none())
    });
}

/// A refused hand-over is not over until the source has started the flock again, and says so.
pub fn is_awaited(task: &Incoming) -> bool {
    task.arrival == Some(Arrival::Refused) && task.stopped.is_some() && !task.parted
}

/// After each restore, asks until no source is awaited.
pub async fn run(flocks: Flocks) {
    let mut restores = flocks.catalog().mirror::<Restored>("").await;
    loop {
        let (is_restored, mut rest) = (!restores.borrow_and_update().is_empty(), REST_MIN);
        while is_restored && ask(&flocks).await != Ok(true) {
            tokio::time::sleep(rest).await;
            rest = REST_MAX.min(rest + REST_MIN);
        }
        if restores.changed().await.is_err() {
            return;
        }
    }
}

/// Asks each source that is awaited. Returns whether all have parted.
pub async fn ask(flocks: &Flocks) -> Result<bool> {
    let mut have_all = true;
    for (id, job) in &flocks.catalog().list::<Job>("").await? {
        let Some(job) = job.narrow::<Incoming>().filter(|job| is_awaited(&job.task)) else {
            continue;
        };
        if flocks.ask(&job.task.from, &HasParted(id.clone()), CALL_TIMEOUT).await != Ok(true) {
            have_all = false;
            continue;
        }
        let part = |tx: Txn| async move {
            if let Some(mut job) = Job::<Incoming>::find(&tx, id).await? {
                job.task.parted = true;
                job.save(&tx);
            }
            Ok(())
        };
        flocks.transact(part).await?;
    }
    Ok(have_all)
}
