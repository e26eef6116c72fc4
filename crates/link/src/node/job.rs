//! What a link node knows of one transfer, and how its counts outlive the node.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use catalog::{CatalogError, Record};
use format::Root;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use site::HoldRecord;
use tokio::sync::Semaphore;
use tokio_util::sync::DropGuard;

use super::around::GUESSES_MAX;
use super::fault::Hurried;
use super::shares::Shares;
use super::{LinkNode, Pairing};
use crate::calls::Standing;
use crate::wire::Disk;
use crate::{Class, LinkError, Stats, Transfer};

/// A node that dies takes this much of its counts with it.
const RECORD_EVERY: Duration = Duration::from_millis(250);
/// A boot set of unknown size waits behind those that are nearly through, whose guests have stopped.
const UNKNOWN_BOOT_BYTES: u64 = 64 << 20;
/// Staging asks every link node how it stands several times in this long.
const STAGING_SILENCE_MAX: Duration = Duration::from_millis(600);
const IDLE_JOB_LIFE: Duration = Duration::from_secs(600);

/// One link node's count for one transfer, under `TRANSFER/COUNT`.
#[derive(Clone, Serialize, Deserialize)]
pub struct StatsRecord {
    pub count: u64,
    pub stats: Stats,
}

impl Record for StatsRecord {
    const TABLE: &str = "link-stats";
}

pub struct Job {
    pub transfer: Transfer,
    pub pairing: Arc<Pairing>,
    /// Unique, and the name of this node's count.
    pub number: u64,
    pub remaining_bytes: AtomicU64,
    pub boot_remaining_bytes: AtomicU64,
    pub ahead_bytes: AtomicU64,
    /// Whether it is known to be the flock's first transfer, which may trade bytes for speed.
    pub is_first: AtomicBool,
    /// Cloned by each task that has yet to learn what its part of the boot set lacks.
    pub surveys: Arc<()>,
    staging_heard: Mutex<Option<Instant>>,
    /// By class, so that a boot never waits for bulk that has not yet had its turn.
    pub shares: [Shares; 3],
    pub stats: Mutex<Stats>,
    /// The basis of each root that a task has named.
    pub bases: Mutex<HashMap<Root, Root>>,
    /// See [`crate::calls::Likeness`].
    pub likes: Mutex<HashMap<Root, Root>>,
    /// The latest faults by root and cell, newest last. Dropping one ends the fetch around it.
    pub faults: Mutex<VecDeque<(Root, u64, DropGuard)>>,
    /// The latest unforeseen reads, newest first.
    pub hurried: Mutex<VecDeque<Hurried>>,
    pub guesses: Arc<Semaphore>,
}

impl Job {
    pub fn floor(&self) -> u64 {
        self.transfer.hold.floor
    }

    pub fn note_basis(&self, disk: Disk) {
        self.bases.lock().extend(disk.basis.map(|basis| (disk.root, basis)));
    }

    pub fn unasked_boot_bytes(&self, total_bytes: Option<u64>) -> Option<u64> {
        *self.staging_heard.lock() = Some(Instant::now());
        total_bytes.inspect(|bytes| self.boot_remaining_bytes.store(*bytes, Relaxed));
        let queued = || self.pairing.lanes(Class::Boot).profile_bytes(self.number);
        (Arc::strong_count(&self.surveys) == 1).then(queued)
    }

    pub fn is_staging(&self) -> bool {
        self.staging_heard.lock().is_some_and(|at| at.elapsed() < STAGING_SILENCE_MAX)
    }

    pub fn poll(&self, remaining_bytes: Option<u64>) -> Standing {
        if let Some(bytes) = remaining_bytes {
            self.remaining_bytes.store(bytes, Relaxed);
        }
        Standing {
            count: self.number,
            stats: *self.stats.lock(),
            ahead_bytes: self.ahead_bytes.load(Relaxed),
        }
    }
}

impl LinkNode {
    pub(super) async fn job(&self, transfer: &Transfer) -> Result<Arc<Job>, LinkError> {
        let pairing = self.pairing(&transfer.from).await?;
        let mut jobs = self.jobs.lock();
        // A job under another hold, or a lower floor, would store chunks at the wrong floor.
        let serves = |job: &&Arc<Job>| {
            let hold = &job.transfer.hold;
            (hold.id == transfer.hold.id && hold.floor >= transfer.hold.floor)
                && Arc::ptr_eq(&job.pairing, &pairing)
        };
        let known = jobs.get(&transfer.id).filter(serves);
        if let Some(job) = known {
            return Ok(job.clone());
        }
        let job = Arc::new(Job {
            transfer: transfer.clone(),
            pairing,
            number: rand::random::<u64>() >> 12,
            // Until its walk says otherwise a job counts as short, which most are.
            remaining_bytes: AtomicU64::new(0),
            boot_remaining_bytes: AtomicU64::new(UNKNOWN_BOOT_BYTES),
            ahead_bytes: AtomicU64::new(0),
            is_first: AtomicBool::new(false),
            surveys: Arc::default(),
            staging_heard: Mutex::default(),
            shares: Default::default(),
            stats: Mutex::default(),
            bases: Mutex::default(),
            likes: Mutex::default(),
            faults: Mutex::default(),
            hurried: Mutex::default(),
            guesses: Arc::new(Semaphore::new(GUESSES_MAX)),
        });
        jobs.insert(transfer.id.clone(), job.clone());
        Ok(job)
    }

    /// Writes the counts that have changed to the catalog, and forgets jobs that are long idle.
    pub(super) async fn record_stats(self: Arc<Self>) {
        let mut seen: HashMap<u64, (Stats, Instant)> = HashMap::new();
        loop {
            tokio::time::sleep(RECORD_EVERY).await;
            let mut changed = Vec::new();
            self.jobs.lock().retain(|_, job| {
                let stats = *job.stats.lock();
                let (recorded, at) =
                    *seen.entry(job.number).or_insert((Stats::default(), Instant::now()));
                if stats != recorded {
                    changed.push((job.transfer.clone(), StatsRecord { count: job.number, stats }));
                }
                let keep = at.elapsed() < IDLE_JOB_LIFE || Arc::strong_count(job) > 1;
                keep || seen.remove(&job.number).is_none()
            });
            if !changed.is_empty() && self.write_stats(&changed).await.is_ok() {
                seen.extend(
                    changed
                        .iter()
                        .map(|(_, record)| (record.count, (record.stats, Instant::now()))),
                );
            }
        }
    }

    /// Skips transfers whose holds have ended, since nobody would delete those records.
    async fn write_stats(&self, counts: &[(Transfer, StatsRecord)]) -> Result<(), CatalogError> {
        let holds: &Vec<_> = &counts.iter().map(|(transfer, _)| transfer.hold.id.clone()).collect();
        self.site
            .catalog()
            .transact(|tx| async move {
                for ((transfer, record), hold) in
                    counts.iter().zip(tx.get_many::<HoldRecord>(holds).await?)
                {
                    if hold.is_some() {
                        tx.put(&format!("{}/{}", transfer.id, record.count), record);
                    }
                }
                Ok(())
            })
            .await
    }
}
