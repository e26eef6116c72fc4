//! What each project has used, by month.
//!
//! One link node reads the meter twice a minute. A reading is one transaction, which adds to the months'
//! sums, deletes the events that it took in, and moves the time of the last reading. So whoever reads
//! next counts nothing twice. Other work only adds events to commits that it makes anyway. [Link bytes](link_bytes) are counted apart. See
//! journal/usage.md.

mod link_bytes;
mod report;
pub(crate) mod sizes;
mod sums;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use catalog::{Changed, Dump, Priority, Record, Txn};
use format::Name;
use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

pub use self::report::{ProjectUsage, UsageReport};
pub use self::sums::Month;
use self::sums::{Accrued, Event, Holding, LinkBytes, Sums, What};
use crate::flocks::{Wiring, heir};
use crate::project::exports;
use crate::records::{Flock, Job, Progress, Task, random_id};
use crate::{Flocks, Result};

const PERIOD: Duration = Duration::from_secs(30);
/// The most that is counted of the time since the last reading. Beyond it the site was down, or was
/// restored, or a clock is wrong.
const GAP_MAX: SignedDuration = SignedDuration::from_mins(15);

/// Keyed by the project and a random id.
impl Record for Event {
    const TABLE: &str = "usage_event";
}

/// Those that each reading changes.
pub(crate) const TABLES: [&str; 2] = [Sums::TABLE, LastReading::TABLE];

/// Keyed by the month and the project.
impl Record for Sums {
    const TABLE: &str = "usage_month";
}

#[derive(Serialize, Deserialize)]
struct LastReading(Timestamp);

impl Record for LastReading {
    const TABLE: &str = "usage_reading";
}

impl LastReading {
    const KEY: &str = "site";
}

fn post(tx: &Txn, project: &Name, at: Timestamp, what: What) {
    tx.put(&format!("{project}/{}", random_id()), &Event { project: project.clone(), at, what });
}

/// The meter starts afresh, since nothing is known to have run or existed since the backup.
pub fn after_restore(dump: &mut Dump) {
    dump.put(LastReading::KEY, &LastReading(Timestamp::MAX));
}

/// Notes when VMs, disks and a flock's first snapshot come and go. Later snapshots are only sampled, so a schedule's
/// turn writes nothing.
pub fn note(tx: &Txn, flocks: &[Changed<Flock>]) {
    for Changed { before, after } in flocks {
        let [was, is] = [before, after].map(|it| it.as_ref().map(Holding::of).unwrap_or_default());
        if let Some(flock) = after.as_ref().or(before.as_ref())
            && ((Holding { snapshot_bytes: is.snapshot_bytes, ..was }) != is
                || (was.snapshot_bytes == 0) != (is.snapshot_bytes == 0))
        {
            post(tx, &flock.key.project, Timestamp::now(), What::Changed(was, is));
        }
    }
}

/// What a copy or a move put on the link under release 0.10.0 or earlier, with its guests' memory.
fn crossed(job: &Job, progress: &Progress) -> LinkBytes {
    let with_memory = |memory_bytes: Option<u64>| match progress.is_untallied {
        true => progress.stats.link_bytes + memory_bytes.unwrap_or(0),
        false => progress.untallied_bytes.unwrap_or(0),
    };
    match &job.task {
        Task::Send(task) => {
            let live = task.moving.as_ref().and_then(|moving| moving.live.as_ref());
            LinkBytes { sent: with_memory(live.map(|live| live.memory_bytes)), received: 0 }
        }
        Task::Receive(task) => LinkBytes { sent: 0, received: with_memory(task.memory_bytes) },
        _ => LinkBytes::default(),
    }
}

/// For a transaction that deletes these jobs. Until then, reports take their bytes from their records.
pub async fn keep_link_bytes(tx: &Txn, jobs: impl Iterator<Item = &Job>) -> Result<()> {
    let ids = Vec::from_iter(jobs.filter(|it| it.task.partner().is_some()).map(|it| it.id.clone()));
    // Read again, since another node may be deleting them too.
    let (jobs, progress) = tokio::try_join!(tx.get_many::<Job>(&ids), tx.get_many(&ids))?;
    for (job, progress) in jobs.into_iter().zip(progress) {
        if let Some(job) = job
            && let bytes = crossed(&job, &progress.unwrap_or_default())
            && bytes != LinkBytes::default()
        {
            post(tx, &job.flock.project, job.created, What::Crossed(bytes));
        }
    }
    Ok(())
}

/// A site's meter.
pub struct Meter<'a>(pub &'a Flocks);

/// What has been used since the last reading.
struct Unread {
    accrued: Accrued,
    until: Timestamp,
    event_keys: Vec<String>,
}

impl Unread {
    /// Of the projects that begin with `prefix`. With no `now`, only their link bytes.
    async fn find(flocks: &Flocks, tx: &Txn, prefix: &str, now: Option<Timestamp>) -> Result<Self> {
        let last = tx.get::<LastReading>(LastReading::KEY).await?.map(|it| it.0);
        let (mut event_keys, mut events, mut held) = (Vec::new(), Vec::new(), BTreeMap::new());
        tx.scan(prefix, |key, event: Event| {
            event_keys.push(key);
            events.push(event);
            ControlFlow::Continue(())
        })
        .await?;
        let Some(now) = now else {
            let (until, accrued) =
                (Timestamp::MIN, Accrued::over([Timestamp::MIN; 2], held, events));
            return Ok(Self { accrued, until, event_keys });
        };
        let exported = exports::open(tx, prefix).await?;
        tx.scan(prefix, |path, flock: Flock| {
            let kept =
                exported.get(&path).into_iter().flat_map(|it| exports::kept_beyond(&flock, it));
            let snapshot_bytes = kept.fold(flocks.snapshot_sizes.of(&flock), u64::saturating_add);
            let sum: &mut Holding = held.entry(flock.key.project.clone()).or_default();
            *sum = sum.plus(Holding { snapshot_bytes, ..Holding::of(&flock) });
            ControlFlow::Continue(())
        })
        .await?;
        let [since, until] = stretch(last.or(events.iter().map(|event| event.at).min()), now);
        Ok(Self { accrued: Accrued::over([since, until], held, events), until, event_keys })
    }
}

/// The time to count. A clock that is a little behind the last reading waits for it, and one that is far
/// behind takes over.
fn stretch(last: Option<Timestamp>, now: Timestamp) -> [Timestamp; 2] {
    match last {
        Some(last) if last <= now => [last.max(now - GAP_MAX), now],
        Some(last) if last.duration_since(now) <= GAP_MAX => [last, last],
        _ => [now, now],
    }
}

impl Meter<'_> {
    async fn take_reading(&self, clock: impl Fn() -> Timestamp + Sync) -> Result<()> {
        let clock = &clock;
        let read = |tx: Txn| async move {
            let Unread { accrued, until, event_keys } =
                Unread::find(self.0, &tx, "", Some(clock())).await?;
            let keys = accrued.0.keys().map(|(month, project)| format!("{month}/{project}"));
            let keys = Vec::from_iter(keys);
            let stored = tx.get_many::<Sums>(&keys).await?;
            for ((key, mut sums), stored) in keys.iter().zip(accrued.0.into_values()).zip(stored) {
                sums.add(stored.unwrap_or_default());
                tx.put(key, &sums);
            }
            event_keys.iter().for_each(|key| tx.delete::<Event>(key));
            let last = tx.get::<LastReading>(LastReading::KEY).await?;
            let is_news = !keys.is_empty() || !event_keys.is_empty();
            // An empty site commits nothing.
            if is_news || last.is_some_and(|it| it.0 > until) || has_unmetered(&tx).await? {
                tx.put(LastReading::KEY, &LastReading(until));
            }
            Ok(())
        };
        self.0.transact(read).await
    }
}

/// Whether there are flocks and has been no reading, as after an upgrade.
async fn has_unmetered(tx: &Txn) -> Result<bool> {
    let mut found = false;
    if tx.get::<LastReading>(LastReading::KEY).await?.is_none() {
        tx.scan("", |_, _: Flock| {
            found = true;
            ControlFlow::Break(())
        })
        .await?;
    }
    Ok(found)
}

fn reads_meter(flocks: &Flocks) -> bool {
    heir(&flocks.members(), LastReading::TABLE).is_some_and(|node| node.name == flocks.me)
}

pub(crate) fn start(wiring: &Wiring) {
    link_bytes::serve(wiring.flocks, wiring.wan);
    wiring.spawn(run);
    wiring.spawn(sizes::run);
    wiring.spawn(link_bytes::follow);
}

async fn run(flocks: Flocks) {
    loop {
        tokio::time::sleep(PERIOD).await;
        if reads_meter(&flocks)
            && let Err(error) =
                Priority::Background.run(Meter(&flocks).take_reading(Timestamp::now)).await
        {
            tracing::debug!(%error, "could not read the meter; the next reading covers this time");
        }
    }
}
