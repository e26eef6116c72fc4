//! Pruning what nobody will ask for again: old jobs, old request ids and idle leases.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use catalog::{Priority, Record, Txn};
use format::Name;
use futures::future::try_join_all;
use jiff::{SignedDuration, Timestamp};
use link::Link;
use tokio::time::Instant;

use crate::commands::lease::{self, Lease, Purpose};
use crate::flocks::heir;
use crate::guests::restart;
use crate::partner_deletion::{self, PartnerDeletion};
use crate::project::turnover::{self, Turnover};
use crate::protect::deletion::LastPlan;
use crate::records::{
    Horizon, Job, Outcome, Placed, Progress, Receipt, SCHEDULED, Task, is_scheduled,
};
use crate::{Flocks, Result};

const PERIOD: Duration = Duration::from_secs(60);
/// Schedules' jobs are pruned in every period, and the rest this often.
const TIDY_EVERY: Duration = Duration::from_secs(15 * 60);
const KEEP: SignedDuration = SignedDuration::from_hours(7 * 24);
/// For a schedule's jobs that went well. A week of them would be most of the catalog.
const KEEP_SCHEDULED: SignedDuration = SignedDuration::from_hours(1);
/// Beyond this many of those the oldest go early, but not before [`KEEP_SCHEDULED_MIN`].
const SCHEDULED_MAX: usize = 5000;
const KEEP_SCHEDULED_MIN: SignedDuration = SignedDuration::from_mins(5);
/// Of a flock's scheduled snapshots that did not go well, and of its copies, only this many stay for long.
const SETBACKS_MAX: usize = 10;
const DELETIONS_PER_COMMIT: usize = 256;

/// When this node first saw each lease, by its id and [`Lease::touched`].
pub type Sightings = BTreeMap<(String, Timestamp), Instant>;

pub async fn run(flocks: Flocks) {
    let mut tidied = Instant::now();
    loop {
        tokio::time::sleep(PERIOD).await;
        if heir(&flocks.members(), "tidy").is_none_or(|node| node.name != flocks.me) {
            continue;
        }
        let tidy = async {
            if tidied.elapsed() < TIDY_EVERY {
                return flocks.prune_jobs(Timestamp::now(), SignedDuration::MAX).await;
            }
            tidied = Instant::now();
            flocks.tidy(Timestamp::now()).await
        };
        if let Err(error) = Priority::Background.run(tidy).await {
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
        let mut receipts = catalog.list::<Receipt>("").await?;
        receipts.retain(|(_, receipt)| is_old(receipt.at));
        self.delete_all::<Receipt>(receipts.into_iter().map(|(key, _)| key).collect()).await?;
        self.delete_all::<PartnerDeletion>(partner_deletion::surplus(self, now, KEEP).await?)
            .await?;
        self.delete_all::<crate::Restart>(restart::report::surplus(self, now, KEEP).await?).await?;
        self.delete_all::<Turnover>(turnover::spent(self).await?).await?;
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
        self.prune_jobs(now, KEEP).await?;
        self.prune_twins(now).await
    }

    async fn delete_all<R: Record>(&self, keys: Vec<String>) -> Result<()> {
        for some in keys.chunks(DELETIONS_PER_COMMIT) {
            self.transact(|tx| async move {
                some.iter().for_each(|key| tx.delete::<R>(key));
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    /// `keep` is for all but a schedule's jobs that went well, or that others like them have followed.
    async fn prune_jobs(&self, now: Timestamp, keep: SignedDuration) -> Result<()> {
        let jobs = self.board.jobs().await?;
        let is_routine = |job: &Job| is_scheduled(&job.id) && job.outcome == Some(Outcome::Done);
        let ends = jobs.all.values().filter(|job| is_routine(job)).filter_map(|job| job.ended);
        let keep_routine = keep_scheduled(ends.map(|ended| now.duration_since(ended)).collect());
        let setbacks = jobs.all.values().filter(|job| is_scheduled(&job.id) && !is_routine(job));
        let repeats = repeats(setbacks.map(|job| &**job));
        let old = Vec::from_iter(jobs.all.values().filter(|job| {
            let keep = match job.task {
                _ if is_routine(job) => keep_routine,
                _ if !repeats.contains(&*job.id) => keep,
                // No other site will ask about it.
                Task::Snapshot { .. } => SignedDuration::ZERO,
                _ => KEEP_SCHEDULED_MIN,
            };
            let is_old = |time: Timestamp| now.duration_since(time) > keep;
            // A time from a clock that was ahead would make the horizon refuse every new job.
            let is_misdated = matches!(job.task, Task::Receive(_)) && !is_old(job.created);
            job.ended.is_some_and(is_old) && !is_misdated && !jobs.runs.contains_key(&job.id)
        }));
        for some in old.chunks(DELETIONS_PER_COMMIT) {
            self.transact(|tx| async move {
                let arrivals = some.iter().filter(|job| matches!(job.task, Task::Receive(_)));
                try_join_all(Vec::from_iter(arrivals.map(|job| Link::forget(&tx, &job.id))))
                    .await?;
                crate::usage::keep_link_bytes(&tx, some.iter().map(|job| &***job)).await?;
                for job in some {
                    delete_job(&tx, job).await?;
                }
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    fn sight(&self, leases: &[(String, Lease)], now: Instant) -> Sightings {
        let mut known = self.lease_sightings.lock();
        let keys = leases.iter().map(|(id, lease)| (id.clone(), lease.touched));
        *known = keys.map(|key| (key.clone(), *known.get(&key).unwrap_or(&now))).collect();
        known.clone()
    }
}

/// The ids of all but the last [`SETBACKS_MAX`] that have ended, for each flock and kind.
fn repeats<'a>(setbacks: impl Iterator<Item = &'a Job>) -> BTreeSet<&'a str> {
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for job in setbacks.filter(|job| job.ended.is_some()) {
        alike.entry((job.flock.path(), job.task.partner())).or_default().push(job);
    }
    alike.values_mut().for_each(|jobs| jobs.sort_by_key(|job| Reverse(job.ended)));
    alike
        .into_values()
        .flat_map(|jobs| jobs.into_iter().skip(SETBACKS_MAX))
        .map(|job| &*job.id)
        .collect()
}

fn keep_scheduled(mut ages: Vec<SignedDuration>) -> SignedDuration {
    ages.sort_unstable();
    ages.get(SCHEDULED_MAX)
        .map_or(KEEP_SCHEDULED, |&age| age.clamp(KEEP_SCHEDULED_MIN, KEEP_SCHEDULED))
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
    if !crate::rehearsal::forget(tx, job).await? {
        return Ok(());
    }
    if let Task::Receive(incoming) = &job.task {
        let key = horizon_key(&incoming.from, &job.id);
        let first = Horizon { created: job.created, prunings: 0 };
        let Horizon { created, prunings } = tx.get(&key).await?.unwrap_or(first);
        tx.put(&key, &Horizon { created: created.max(job.created), prunings: prunings + 1 });
    }
    if let Task::Plan(_) = job.task {
        crate::plan::record::Item::delete_all(tx, &job.id).await?;
        tx.delete::<crate::plan::forecast::Trail>(&job.id);
    }
    tx.delete::<Job>(&job.id);
    tx.delete::<Progress>(&job.id);
    tx.delete::<Placed>(&job.id);
    tx.delete::<LastPlan>(&job.id);
    Ok(())
}
