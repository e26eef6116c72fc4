//! What a transfer has cost so far and has left, as its destination counts it. Its source only copies that.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use link::Stats;

use crate::project::turnover;
use crate::records::{Incoming, Job, Progress};
use crate::runner::Runner;

const PERIOD_MIN: Duration = Duration::from_millis(400);
/// A node stores the figures of one transfer or another at most this often.
const GAP_MIN: Duration = Duration::from_millis(200);
/// Figures are not worth holding a commit up for.
const STATS_TIMEOUT: Duration = Duration::from_secs(1);

static PACERS: AtomicU32 = AtomicU32::new(0);

/// One transfer's share of the commits that this node spends on figures.
pub struct Pacer(());

impl Pacer {
    pub fn start() -> Self {
        PACERS.fetch_add(1, Ordering::Relaxed);
        Self(())
    }

    pub async fn tick(&self) {
        let mut waited = Duration::ZERO;
        while waited < GAP_MIN * PACERS.load(Ordering::Relaxed) {
            tokio::time::sleep(PERIOD_MIN).await;
            waited += PERIOD_MIN;
        }
    }
}

impl Drop for Pacer {
    fn drop(&mut self) {
        PACERS.fetch_sub(1, Ordering::Relaxed);
    }
}

/// For the end of a round.
pub async fn stats(runner: &Runner) -> Stats {
    let stats = ask(runner).await;
    turnover::note_transfer(&runner.flocks, &runner.id, stats.landed_bytes, 0);
    stats
}

async fn ask(runner: &Runner) -> Stats {
    let stats = runner.flocks.link.stats(&runner.id);
    tokio::time::timeout(STATS_TIMEOUT, stats).await.unwrap_or_default()
}

pub fn count(progress: &mut Progress, stats: Stats, job: &Job<Incoming>) {
    if std::mem::take(&mut progress.is_untallied) {
        progress.untallied_bytes =
            Some(progress.stats.link_bytes + job.task.memory_bytes.unwrap_or(0));
    }
    // A link node that restarts forgets its last few.
    if stats.link_bytes >= progress.stats.link_bytes {
        // The walk learns late of what boot sets and guests bring, so that is counted off here.
        let landed = stats.landed_bytes.saturating_sub(progress.stats.landed_bytes);
        let left = progress.bytes_remaining.unwrap_or(job.logical_bytes);
        if landed > 0 && left > 0 {
            progress.bytes_remaining = Some(left.saturating_sub(landed).max(1));
        }
        progress.stats = stats;
    }
}

/// Notes what the job has cost so far, along with `change`. If neither is news, nothing is stored.
pub async fn report(runner: &Runner, job: &Job<Incoming>, change: impl FnOnce(&mut Progress)) {
    let stats = ask(runner).await;
    // A transfer that is cancelled has stored its data too. The slack keeps these commits few.
    turnover::note_transfer(&runner.flocks, &job.id, stats.landed_bytes, stats.landed_bytes / 8);
    let note = |progress: &mut Progress| {
        count(progress, stats, job);
        change(progress);
    };
    runner.note(note).await;
}
