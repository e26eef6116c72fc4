//! A host that was paused may have lost its disks meanwhile, and their notices come later than the reads that
//! have queued up. So each disk's first reads after a pause wait for a look at its record.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout_at};

use crate::DiskError;
use crate::live::Attached;

const BEAT: Duration = Duration::from_millis(500);
/// A longer gap between beats was a pause.
const GAP_MAX: Duration = Duration::from_secs(2);
/// From the pause's end. Reads then go on without the catalog, as they do at any other time.
const PATIENCE: Duration = Duration::from_secs(10);

/// One per host. Its times are milliseconds since it `began`.
pub(crate) struct Pulse {
    began: Instant,
    last_beat: AtomicU64,
    woke: AtomicU64,
}

impl Default for Pulse {
    fn default() -> Self {
        Self { began: Instant::now(), last_beat: 0.into(), woke: 0.into() }
    }
}

impl Pulse {
    /// Never returns.
    pub async fn keep_beating(&self) {
        loop {
            self.woke();
            sleep(BEAT).await;
        }
    }

    /// When the last pause ended, or zero. It knows that even if it is the first thing to run afterwards.
    pub fn woke(&self) -> u64 {
        let now = self.began.elapsed();
        let gap = now.saturating_sub(Duration::from_millis(self.last_beat.load(SeqCst)));
        // In this order, so that whoever sees the beat sees the pause.
        if gap > GAP_MAX {
            self.woke.fetch_max(now.as_millis() as u64, SeqCst);
        }
        if gap >= BEAT {
            self.last_beat.fetch_max(now.as_millis() as u64, SeqCst);
        }
        self.woke.load(SeqCst)
    }
}

impl Attached {
    /// Fails if the disk turns out to have been taken during a pause.
    pub async fn require_held_since_waking(&self) -> Result<(), DiskError> {
        let pulse = &self.shared.notices.pulse;
        loop {
            let woke = pulse.woke();
            if woke <= self.ear.woke.load(SeqCst) {
                return Ok(());
            }
            let deadline = pulse.began + Duration::from_millis(woke) + PATIENCE;
            if timeout_at(deadline, self.look()).boxed().await == Ok(false) {
                return Err(self.lease.fenced());
            }
            self.ear.woke.fetch_max(woke, SeqCst);
        }
    }
}
