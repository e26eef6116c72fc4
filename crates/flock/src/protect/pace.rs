//! A transfer's precedence on the link, and finding the flocks that outrun it.
//!
//! A scheduled copy **outruns** the link if its share of the link's time comes to more than its interval.
//! No order could keep such a flock fresh, so it goes last until a copy fits again. A copy that only
//! waits for others uses no such time. See journal/priorities.md.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use catalog::Txn;
use link::{LinkError, Precedence, Transfer};
use tokio::time::{Instant, sleep};

use super::{Protection, view};
use crate::records::{Cargo, Flock, Incoming, Job, Priority, Schedule, is_scheduled};
use crate::runner::Runner;
use crate::{Flocks, Result};

/// Most copies have ended before the first look.
const LOOK_PERIOD_MIN: Duration = Duration::from_secs(1);
const LOOKS_PER_INTERVAL: u32 = 8;
/// Of the time whose changes a copy brings.
const CATCHING_UP_SHARE: f64 = 0.5;

pub struct Pace<'a> {
    runner: &'a Runner,
    priority: Priority,
    /// How much of the link's time a schedule's copy may use.
    allowance: Option<Duration>,
    /// A first copy's size says nothing of how fast the flock changes.
    is_first: bool,
    last_outran: bool,
    outruns: AtomicBool,
}

impl<'a> Pace<'a> {
    pub async fn of(runner: &'a Runner, job: &Job<Incoming>, cargo: &Cargo) -> Result<Self> {
        let (flocks, path) = (&runner.flocks, &job.flock.path());
        let read = |tx: Txn| async move {
            Ok(tokio::try_join!(tx.get::<Schedule>(path), tx.get::<Flock>(path))?)
        };
        let (schedule, flock) =
            if is_scheduled(&job.id) { flocks.transact(read).await? } else { (None, None) };
        let last_outran = schedule.as_ref().is_some_and(|it| it.outruns);
        let allowance = schedule.zip(flock).and_then(|(schedule, flock)| {
            let Protection { every_s, age_s, .. } =
                view(&schedule, &flock, &site::Damage::default(), &flocks.name)?;
            // After an outage, one copy brings the changes of many intervals.
            let catching_up_s = age_s.filter(|_| !last_outran).unwrap_or(0.) * CATCHING_UP_SHARE;
            Some(Duration::from_secs_f64(every_s.max(catching_up_s)))
        });
        Ok(Self {
            runner,
            priority: job.priority,
            allowance,
            is_first: cargo.wanted.iter().all(|disk| disk.basis.is_none()),
            last_outran,
            outruns: AtomicBool::new(false),
        })
    }

    fn precedence(&self) -> Precedence {
        let outruns = self.last_outran || self.outruns.load(Relaxed);
        if outruns { Precedence::Last } else { precedence_of(self.priority) }
    }

    /// Runs `pull` at its precedence, and keeps the verdict for the flock's next copy.
    pub async fn govern(
        &self,
        transfer: &Transfer,
        pull: impl Future<Output = Result<(), LinkError>>,
    ) -> Result<()> {
        let watch = async {
            if let Some(allowance) = self.allowance {
                until_used(&self.runner.flocks, &self.runner.id, allowance).await;
                self.outruns.store(true, Relaxed);
                let _tried_again_at_the_end = self.record().await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            pulled = pull => pulled?,
            () = watch => {}
            () = self.runner.flocks.link.keep_precedence(transfer, || self.precedence()) => {}
        }
        self.record().await
    }

    async fn record(&self) -> Result<()> {
        let outruns = self.outruns.load(Relaxed) && !self.is_first;
        if outruns == self.last_outran {
            return Ok(());
        }
        let store = |tx: Txn, job: Job| async move {
            if let Some(schedule) = tx.get::<Schedule>(&job.flock.path()).await? {
                tx.put(&job.flock.path(), &Schedule { outruns, ..schedule });
            }
            Ok(())
        };
        self.runner.update(store).await
    }
}

pub fn precedence_of(priority: Priority) -> Precedence {
    match priority {
        Priority::High => Precedence::High,
        Priority::Normal => Precedence::Normal,
        Priority::Low => Precedence::Low,
    }
}

/// Returns once the job has had as much of the link as if it had been alone on it for `time`.
async fn until_used(flocks: &Flocks, job: &str, time: Duration) {
    let look = async || {
        let (stats, usage) = tokio::join!(flocks.link.stats(job), flocks.link.usage());
        (Instant::now(), stats.link_bytes, usage.received_bytes.iter().sum::<u64>())
    };
    sleep(LOOK_PERIOD_MIN).await;
    let (mut last, mut used) = (look().await, Duration::ZERO);
    while used < time {
        sleep(LOOK_PERIOD_MIN.max(time / LOOKS_PER_INTERVAL)).await;
        let now = look().await;
        // The site's count falls when a link node restarts or does not answer.
        if now.2 > last.2 {
            let share = now.1.saturating_sub(last.1) as f64 / (now.2 - last.2) as f64;
            used += (now.0 - last.0).mul_f64(share.min(1.));
        }
        last = now;
    }
}
