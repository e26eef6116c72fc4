//! Clocks of this site that a project's client has found to be behind its own.
//!
//! A clock that is wrong from its node's start puts no date out of order, so only another machine
//! can tell. Each project has its own record, so a client with a wrong clock misleads no other.

use catalog::{Record, Txn};
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

use super::dates::Lag;
use crate::{Flocks, Result};

/// Machines that keep time by NTP agree far better than this.
const TOLERANCE: SignedDuration = SignedDuration::from_secs(2);
/// The oldest are forgotten.
const RUNS_MAX: usize = 256;

/// Keyed by the project. It has the worst lag of each process, oldest first.
#[derive(Default, Serialize, Deserialize)]
struct Lags(Vec<Lag>);

impl Record for Lags {
    const TABLE: &str = "clock_lag";
}

/// For a request that its client made at `asked`. While the clocks agree, this does no I/O.
#[rpc::boxed]
pub async fn note(flocks: &Flocks, project: &Name, asked: Option<Timestamp>) -> Result<()> {
    let is_ahead = |asked: &Timestamp| asked.duration_since(Timestamp::now()) > TOLERANCE;
    let Some(asked) = asked.filter(is_ahead) else { return Ok(()) };
    let seen = flocks.read_clocks().await.into_iter().map(|stamp| Lag { stamp, asked });
    let seen = &Vec::from_iter(seen.filter(|lag| lag.at(&lag.stamp) > TOLERANCE));
    let add = |tx: Txn| async move {
        let Lags(mut lags) = tx.get(project).await?.unwrap_or_default();
        for new in seen {
            let is_same_run = |old: &Lag| old.stamp.run == new.stamp.run;
            let is_as_bad = |old: &Lag| old.at(&new.stamp) + TOLERANCE >= new.at(&new.stamp);
            if !lags.iter().any(|old| is_same_run(old) && is_as_bad(old)) {
                lags.retain(|old| !is_same_run(old));
                lags.push(*new);
                lags.drain(..lags.len().saturating_sub(RUNS_MAX));
                tx.put(project, &Lags(lags.clone()));
            }
        }
        Ok(())
    };
    flocks.transact(add).await
}

pub async fn of(flocks: &Flocks, project: &Name) -> Result<Vec<Lag>> {
    Ok(flocks.catalog().get::<Lags>(project).await?.unwrap_or_default().0)
}
