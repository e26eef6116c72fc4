//! Running cycles one at a time, on request and by themselves.
//!
//! The coordinator is the first storage node that is up. Two nodes may both think so for a while:
//! the later cycle then fences the earlier one off.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use catalog::{CatalogError, Epoch, Members, Priority, Restored, Role};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use rpc::metrics::register;
use rpc::{Peer, Router};
use site::Site;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::cycle::history;
use crate::records::KEY;
use crate::wire::{self, RunCycle};
use crate::{Cycle, Error, Options, Report, Status};

const ATTEMPTS: usize = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// The rest after a cycle is at least this many times its length, unless space is short.
const REST_PER_CYCLE_TIME: u32 = 10;

struct Metrics {
    cycles: Counter,
    failures: Counter,
    freed: Counter,
    blocked: Gauge,
}

static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    cycles: register("collect_cycles", "Collection cycles that this node ran", Counter::default()),
    failures: register("collect_failures", "Collection cycles that failed", Counter::default()),
    freed: register("collect_freed_bytes", "Bytes that those cycles freed", Counter::default()),
    blocked: register("collect_blocked", "1 if a hold held back the last cycle", Gauge::default()),
});

/// The storage nodes that are up, in the order in which they coordinate.
fn candidates(members: &Members) -> Vec<Peer> {
    members.up_with_role(Role::Storage).take(ATTEMPTS).map(|node| node.peer()).collect()
}

/// Runs one whole cycle that starts after this call, from any node of the site.
///
/// What was pinned during the last cycle is freed by the second cycle from now.
pub async fn run_cycle(site: &Site) -> Result<Report, Error> {
    run_cycle_in(site, site.catalog().epoch().await?).await
}

/// As [`run_cycle`], for an order that was given in `epoch`. It does not end a later restore's reprieve.
pub async fn run_cycle_in(site: &Site, epoch: Epoch) -> Result<Report, Error> {
    let members = site.catalog().members_loaded().await.borrow().clone();
    let mut failure = Error::Unavailable("no storage node is up".into());
    for peer in candidates(&members) {
        match wire::call(site, &peer, &RunCycle(epoch)).await {
            Ok(outcome) => return outcome,
            Err(fault) => failure = Error::Node { node: peer.name, cause: fault.to_string() },
        }
    }
    Err(failure)
}

struct Coordinator {
    site: Site,
    /// Held during a cycle.
    last: tokio::sync::Mutex<Option<Outcome>>,
}

struct Outcome {
    epoch: Epoch,
    started: Instant,
    ended: Instant,
    result: Result<Report, Error>,
}

pub fn serve(site: Site, router: &Router, options: Options, stop: CancellationToken) {
    let coordinator = Arc::new(Coordinator { site, last: None.into() });
    let (shared, stopped) = (coordinator.clone(), stop.clone());
    router.handle(move |_, RunCycle(epoch)| {
        let (coordinator, stop) = (shared.clone(), stopped.clone());
        async move {
            stop.run_until_cancelled(coordinator.run(epoch)).await.ok_or(wire::Fault::NotInCycle)
        }
    });
    tokio::spawn(
        stop.run_until_cancelled_owned(async move { coordinator.run_for_ever(options).await }),
    );
}

impl Coordinator {
    /// Callers that arrive during one cycle share the next.
    async fn run(&self, epoch: Epoch) -> Result<Report, Error> {
        let asked = Instant::now();
        let mut last = self.last.lock().await;
        if let Some(shared) =
            last.as_ref().filter(|last| last.started > asked && last.epoch == epoch)
        {
            return shared.result.clone();
        }
        let started = Instant::now();
        let result = self.site.catalog().within(epoch, Box::pin(self.collect())).await;
        let result = result.unwrap_or(Err(Error::Restored));
        last.insert(Outcome { epoch, started, ended: Instant::now(), result }).result.clone()
    }

    async fn collect(&self) -> Result<Report, Error> {
        let mut marked = Cycle::mark(&self.site).await;
        let (mut failed, mut left_out) = (Vec::new(), Vec::new());
        for _ in 1..ATTEMPTS {
            // A node that fell over during the walk takes no part in the next attempt. One that is
            // up may have failed for a peer's fault, so it has a second chance.
            if let Err(Error::Node { node, .. }) = &marked {
                if failed.contains(node) { &mut left_out } else { &mut failed }.push(node.clone());
            }
            if matches!(
                marked,
                Err(Error::Node { .. }
                    | Error::Unavailable(_)
                    | Error::Superseded
                    | Error::UnknownMap { .. })
            ) {
                sleep(RETRY_PAUSE).await;
                marked = Cycle::mark_without(&self.site, &left_out).await;
            }
        }
        let has_run = marked.as_ref().is_ok_and(Cycle::has_run);
        let result = match marked {
            Ok(cycle) => Ok(cycle.sweep().await),
            Err(error) => Err(error),
        };
        self.publish(&result, has_run).await;
        result
    }

    async fn publish(&self, result: &Result<Report, Error>, has_run: bool) {
        match result {
            Ok(_) if !has_run => _ = METRICS.blocked.set(1),
            Ok(report) => {
                tracing::info!(?report, "collected");
                METRICS.cycles.inc();
                METRICS.freed.inc_by(report.bytes_freed);
                METRICS.blocked.set(report.blocked_by.is_some().into());
            }
            Err(error) => {
                tracing::warn!(%error, "collection failed");
                METRICS.failures.inc();
            }
        }
        let saved = self.site.catalog().transact(|tx| async move {
            let before: Status = tx.get(KEY).await?.unwrap_or_default();
            let status = match result {
                // The hold may have changed since the last cycle that ran.
                Ok(Report { blocked_by, .. }) if !has_run => {
                    let last = before.last.clone().unwrap_or_default();
                    let last = Some(Report { blocked_by: blocked_by.clone(), ..last });
                    Status { last, last_at: before.last_at, error: None }
                }
                Ok(report) => Status {
                    last: Some(report.clone()),
                    last_at: Some(jiff::Timestamp::now()),
                    error: None,
                },
                Err(error) => Status { error: Some(error.to_string()), ..before.clone() },
            };
            if status != before {
                tx.put(KEY, &status);
            }
            Ok::<_, CatalogError>(())
        });
        if let Err(error) = saved.await {
            tracing::warn!(%error, "could not record how collection went");
        }
    }

    async fn run_for_ever(&self, options: Options) {
        let mut appointed = Instant::now();
        loop {
            sleep(options.rest / 10).await;
            let first = candidates(&self.site.catalog().members().borrow()).into_iter().next();
            if first.is_none_or(|first| first.name != *self.site.endpoint().name()) {
                METRICS.blocked.set(0);
                appointed = Instant::now();
                continue;
            }
            let (since, took) = match &*self.last.lock().await {
                Some(last) => (last.ended.max(appointed), last.ended - last.started),
                None => (appointed, Duration::ZERO),
            };
            let is_due = since.elapsed() >= (took * REST_PER_CYCLE_TIME).max(options.rest)
                || (since.elapsed() >= took.max(options.rest / 10)
                    && self.site.has_a_node_short_of_room().await);
            if is_due && let Ok(Some(epoch)) = self.epoch_to_collect().await {
                // `publish` has reported any failure.
                let _ = Priority::Background.run(self.run(epoch)).await;
            }
        }
    }

    /// After a restore, the first cycle is left to the operator. It deletes whatever was stored after
    /// the backup, and with it the chance to restore a newer one.
    async fn epoch_to_collect(&self) -> Result<Option<Epoch>, CatalogError> {
        let read = self.site.catalog().transact(|tx| async move {
            futures::try_join!(history(&tx), tx.get::<Restored>(Restored::KEY))
        });
        let (history, restored) = read.await?;
        Ok(Some(Epoch::of(restored.as_ref())).filter(|epoch| history.cycle >= epoch.0))
    }
}
