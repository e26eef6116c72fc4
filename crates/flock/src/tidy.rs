//! Pruning what nobody will ask for again: old jobs, old request ids and idle leases.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::Txn;
use format::Name;
use jiff::{SignedDuration, Timestamp};
use tokio::time::Instant;

use crate::commands::lease::{self, Lease, Purpose};
use crate::flocks::heir;
use crate::protect::deletion::LastPlan;
use crate::records::{
    Horizon, Job, Outcome, Placed, Progress, Receipt, Run, SCHEDULED, Task, is_scheduled,
};
use crate::{Flocks, Result};

const PERIOD: Duration = Duration::from_secs(15 * 60);
const KEEP: SignedDuration = SignedDuration::from_hours(7 * 24);
/// For a schedule's jobs that went well. A week of them would be most of the catalog.
const KEEP_SCHEDULED: SignedDuration = SignedDuration::from_hours(1);

/// When this node first saw each lease, by its id and [`Lease::touched`].
pub type Sightings = BTreeMap<(String, Timestamp), Instant>;

pub async fn run(flocks: Flocks) {
    loop {
        tokio::time::sleep(PERIOD).await;
        if heir(&flocks.members(), "tidy").is_some_and(|node| node.name == flocks.me)
            && let Err(error) = flocks.tidy(Timestamp::now()).await
        {
            tracing::warn!(%error, "could not prune old jobs; trying again later");
        }
    }
}

impl Flocks {
    /// Prunes what is old as of `now`. One link node does this by itself every quarter of an hour.
    pub async fn tidy(&self, now: Timestamp) -> Result<()> {
        let catalog = self.catalog();
        let is_old = |time: Timestamp| now.duration_since(time) > KEEP;
        // Receipts go first, so that none names a job or an import that is gone.
        for (key, _) in
            catalog.list::<Receipt>("").await?.iter().filter(|(_, receipt)| is_old(receipt.at))
        {
            catalog.delete::<Receipt>(key).await?;
        }
        let leases = catalog.list::<Lease>("").await?;
        let sighted = Instant::now();
        let sightings = self.sight(&leases, sighted);
        let is_idle = |lease: &Lease| match lease.purpose {
            Purpose::Imported(_) => is_old(lease.touched),
            // Another node's clock may have dated it, so this one watches it lie idle.
            _ => (sightings.get(&(lease.id.clone(), lease.touched)))
                .is_some_and(|since| sighted - *since >= lease::IDLE_MAX.unsigned_abs()),
        };
        for (id, _) in leases.iter().filter(|(_, lease)| is_idle(lease)) {
            self.transact(|tx| async move {
                tx.get::<Lease>(id).await?.filter(is_idle).iter().for_each(|lease| lease.end(&tx));
                Ok(())
            })
            .await?;
        }
        let (jobs, runs) = catalog.snapshot2::<Job, Run>().await?;
        let running: BTreeSet<_> = runs.into_iter().map(|(id, _)| id).collect();
        for (id, job) in jobs.iter().filter(|(id, _)| !running.contains(id)) {
            let is_routine = is_scheduled(id) && job.outcome == Some(Outcome::Done);
            let keep = if is_routine { KEEP_SCHEDULED } else { KEEP };
            let is_old = |time: Timestamp| now.duration_since(time) > keep;
            // A time from a clock that was ahead would make the horizon refuse every new job.
            let is_misdated = matches!(job.task, Task::Receive(_)) && !is_old(job.created);
            if job.ended.is_some_and(is_old) && !is_misdated {
                self.link.forget(id).await;
                self.transact(|tx| async move { delete_job(&tx, job).await }).await?;
            }
        }
        self.prune_twins(now).await
    }

    fn sight(&self, leases: &[(String, Lease)], now: Instant) -> Sightings {
        let mut known = self.lease_sightings.lock();
        let keys = leases.iter().map(|(id, lease)| (id.clone(), lease.touched));
        *known = keys.map(|key| (key.clone(), *known.get(&key).unwrap_or(&now))).collect();
        known.clone()
    }
}

/// Schedules have a horizon of their own, or theirs would refuse any move that had queued for an hour.
pub fn horizon_key(from: &Name, job_id: &str) -> String {
    if is_scheduled(job_id) { format!("{from}/{SCHEDULED}") } else { from.to_string() }
}

/// Whether a job is behind the horizon only because that was set while the clocks were ahead.
pub fn is_wrongly_behind(horizon: &Horizon, created: Timestamp, now: Timestamp) -> bool {
    now < horizon.created && now.duration_since(created) < KEEP
}

async fn delete_job(tx: &Txn, job: &Job) -> Result<()> {
    if let Task::Receive(incoming) = &job.task {
        let key = horizon_key(&incoming.from, &job.id);
        let first = Horizon { created: job.created, prunings: 0 };
        let Horizon { created, prunings } = tx.get(&key).await?.unwrap_or(first);
        tx.put(&key, &Horizon { created: created.max(job.created), prunings: prunings + 1 });
    }
    tx.delete::<Job>(&job.id);
    tx.delete::<Progress>(&job.id);
    tx.delete::<Placed>(&job.id);
    tx.delete::<LastPlan>(&job.id);
    Ok(())
}
