//! A transfer's precedence on the link, and finding the flocks that outrun it.
//!
//! A scheduled copy **outruns** the link if its share of the link's time comes to more than its [`allowance`], and
//! then goes last. One burst of writes can do that. After two such copies in a row no order could keep the flock
//! fresh, so it goes last until a copy fits again. A copy that only waits for others uses no such time. See
//! journal/priorities.md.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use catalog::Txn;
use format::Name;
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
    last: Verdict,
    outruns: AtomicBool,
}

/// What a schedule keeps of its last copies.
#[derive(Clone, Copy, Default, PartialEq)]
struct Verdict {
    outruns: bool,
    keeps_outrunning: bool,
}

impl Verdict {
    fn of(&Schedule { outruns, keeps_outrunning, .. }: &Schedule) -> Self {
        Self { outruns, keeps_outrunning }
    }

    fn then(self, outruns: bool) -> Self {
        Self { outruns, keeps_outrunning: outruns && self.outruns }
    }

    async fn store(self, tx: &Txn, path: &str) -> Result<()> {
        let Self { outruns, keeps_outrunning } = self;
        if let Some(schedule) = tx.get::<Schedule>(path).await? {
            tx.put(path, &Schedule { outruns, keeps_outrunning, ..schedule });
        }
        Ok(())
    }
}

/// For a wave's copy that has used more than its [`allowance`]. Jobs bring and judge the next.
pub async fn note_outrun(tx: &Txn, path: &str) -> Result<()> {
    Verdict::default().then(true).store(tx, path).await
}

/// How much of the link's time the next copy may use, at its standby `me`.
pub fn allowance(schedule: &Schedule, flock: &Flock, me: &Name) -> Option<Duration> {
    let Protection { every_s, age_s, .. } = view(schedule, flock, &site::Damage::default(), me)?;
    // After an outage or a slow copy, one copy brings the changes of many intervals.
    Some(Duration::from_secs_f64(every_s.max(age_s.unwrap_or(0.) * CATCHING_UP_SHARE)))
}

impl<'a> Pace<'a> {
    pub async fn of(runner: &'a Runner, job: &Job<Incoming>, cargo: &Cargo) -> Result<Self> {
        let (flocks, path) = (&runner.flocks, &job.flock.path());
        let read = |tx: Txn| async move {
            Ok(tokio::try_join!(tx.get::<Schedule>(path), tx.get::<Flock>(path))?)
        };
        let (schedule, flock) =
            if is_scheduled(&job.id) { flocks.transact(read).await? } else { (None, None) };
        let last = schedule.as_ref().map(Verdict::of).unwrap_or_default();
        let allowance =
            schedule.zip(flock).and_then(|(it, flock)| allowance(&it, &flock, &flocks.name));
        Ok(Self {
            runner,
            priority: job.priority,
            allowance,
            is_first: cargo.wanted.iter().all(|disk| disk.basis.is_none()),
            last,
            outruns: AtomicBool::new(false),
        })
    }

    fn precedence(&self) -> Precedence {
        let outruns = self.last.keeps_outrunning || self.outruns.load(Relaxed);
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
                let mut meter = Meter::start(&self.runner.flocks, &self.runner.id).await;
                while meter.used(allowance).await < allowance {}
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
        let verdict = self.last.then(self.outruns.load(Relaxed) && !self.is_first);
        if verdict == self.last {
            return Ok(());
        }
        let store = |tx: Txn, job: Job| async move { verdict.store(&tx, &job.flock.path()).await };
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

/// For how long a transfer would have had the link to itself, to get what it has.
pub struct Meter<'a> {
    flocks: &'a Flocks,
    transfer: &'a str,
    /// The time, the transfer's bytes and the site's.
    last: (Instant, u64, u64),
    used: Duration,
}

impl<'a> Meter<'a> {
    pub async fn start(flocks: &'a Flocks, transfer: &'a str) -> Self {
        sleep(LOOK_PERIOD_MIN).await;
        Self { flocks, transfer, last: look(flocks, transfer).await, used: Duration::ZERO }
    }

    /// Waits for the next look, which comes in good time for `allowance`.
    pub async fn used(&mut self, allowance: Duration) -> Duration {
        sleep(LOOK_PERIOD_MIN.max(allowance / LOOKS_PER_INTERVAL)).await;
        let now = look(self.flocks, self.transfer).await;
        let last = std::mem::replace(&mut self.last, now);
        // The site's count falls when a link node restarts or does not answer.
        if now.2 > last.2 {
            let share = now.1.saturating_sub(last.1) as f64 / (now.2 - last.2) as f64;
            self.used += (now.0 - last.0).mul_f64(share.min(1.));
        }
        self.used
    }
}

async fn look(flocks: &Flocks, transfer: &str) -> (Instant, u64, u64) {
    let (stats, usage) = tokio::join!(flocks.link.stats(transfer), flocks.link.usage());
    (Instant::now(), stats.link_bytes, usage.received_bytes.iter().sum())
}
