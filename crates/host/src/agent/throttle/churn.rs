//! Counts guests' writes toward their project's [turnover](site::turnover), and slows them while that is
//! excessive. A write waits before it is journalled, so nothing that was confirmed is ever held up.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use catalog::{CatalogError, Mirror, Record};
use format::Name;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use site::{Site, turnover};
use tokio::time::{Instant, sleep_until, timeout};

/// A host reports when a project has written this part of its quota there, or the least amount.
const REPORTS_PER_QUOTA: u64 = 64;
const REPORT_BYTES_MIN: u64 = 4 << 20;
/// And this often while it slows the project.
const REVIEW_EVERY: Duration = Duration::from_secs(5);
/// Writes wait this long for a report. It then goes on behind them, so they need no catalog.
const REPORT_WAIT_MAX: Duration = Duration::from_millis(500);
/// A slowed project may write its quota in this time, which is the shortest rest between collections.
const CYCLE_S: u64 = 15 * 60;
const SLOWED_BYTES_PER_S_MIN: u64 = 128 << 10;

/// What a host reads of a project's quota.
#[derive(Clone, Serialize, Deserialize)]
struct Quota {
    disk_bytes: Option<u64>,
}

impl Record for Quota {
    const TABLE: &str = "project_quota";
}

/// Slows nobody until it has been connected.
#[derive(Default)]
pub struct Churn {
    context: OnceLock<(Site, Name, Mirror<Quota>)>,
    projects: Mutex<HashMap<String, Arc<Project>>>,
}

#[derive(Default)]
struct Project {
    /// The queue of its writes.
    turn: tokio::sync::Mutex<()>,
    tally: Mutex<Tally>,
}

#[derive(Default)]
struct Tally {
    unreported_bytes: u64,
    is_reporting: bool,
    /// When the turnover was last found to be excessive, unless it has been found modest since.
    slowed: Option<Instant>,
    /// Up to when its allowance is spent.
    paid: Option<Instant>,
}

impl Churn {
    pub async fn connect(&self, site: &Site, me: &Name) {
        _ = self.context.set((site.clone(), me.clone(), site.catalog().mirror("").await));
    }

    /// Returns when the project may write `bytes`.
    pub async fn admit(&self, name: &str, bytes: u64) {
        let Some((site, me, quotas)) = self.context.get() else { return };
        let quota = || quotas.borrow().get(name).and_then(|it| it.disk_bytes);
        if quota().is_none() {
            return;
        }
        let project = self.projects.lock().entry(name.into()).or_default().clone();
        let _turn = project.turn.lock().await;
        let (now, paid) = (Instant::now(), project.tally.lock().paid);
        let from = paid.max(now.checked_sub(super::BURST)).unwrap_or(now);
        project.tally.lock().unreported_bytes += bytes;
        let mut changes = quotas.clone();
        changes.mark_unchanged();
        while let Some(quota) = quota() {
            let rate = (quota / CYCLE_S).max(SLOWED_BYTES_PER_S_MIN);
            let due = from + super::time_for(bytes, rate.try_into().ok());
            if let Some(bytes) = project.begin_report(quota) {
                let report =
                    project.clone().report(site.clone(), me.clone(), name.into(), quota, bytes);
                _ = timeout(REPORT_WAIT_MAX, tokio::spawn(report)).await;
            }
            if project.tally.lock().slowed.is_none() {
                return;
            }
            if due <= Instant::now() {
                project.tally.lock().paid = Some(due);
                return;
            }
            tokio::select! {
                () = sleep_until(due.min(Instant::now() + REVIEW_EVERY)) => {}
                Ok(()) = changes.changed() => {}
            }
        }
    }
}

impl Project {
    /// The bytes to report, if a report is due.
    fn begin_report(&self, quota: u64) -> Option<u64> {
        let mut tally = self.tally.lock();
        let is_due = tally.unreported_bytes >= (quota / REPORTS_PER_QUOTA).max(REPORT_BYTES_MIN)
            || tally.slowed.is_some_and(|since| since.elapsed() >= REVIEW_EVERY);
        (is_due && !std::mem::replace(&mut tally.is_reporting, true))
            .then(|| std::mem::take(&mut tally.unreported_bytes))
    }

    async fn report(self: Arc<Self>, site: Site, me: Name, name: String, quota: u64, bytes: u64) {
        let (site, me, name) = (&site, &me, &name);
        let judge = async {
            let add = |tx| async move { turnover::add(&tx, name, me, bytes).await };
            site.catalog().transact(add).await?;
            turnover::is_excessive(site, name, quota).await
        };
        let is_excessive = judge.await.unwrap_or_else(|error: CatalogError| {
            tracing::debug!(%error, project = name, "guests' writes were not counted");
            false
        });
        let mut tally = self.tally.lock();
        if is_excessive && tally.slowed.is_none() {
            tracing::warn!(
                project = name,
                "slowing a project's writes until collection makes room"
            );
        }
        (tally.is_reporting, tally.slowed) = (false, is_excessive.then(Instant::now));
    }
}
