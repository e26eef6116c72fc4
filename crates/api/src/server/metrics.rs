//! Prometheus metrics of the site as a whole. Each node serves its own on a port of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicU64;

use axum::Extension;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use flock::{Exposure, JobState, JobView, Setbacks};
use jiff::Timestamp;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use site::{Health, HoldRecord, NodeHealth};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::Api;
use super::auth::Caller;
use super::totals::{Totals, is_open};
use crate::{LinkStatus, Problem, Role};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// In each series by job. The oldest that are not at zero come first.
const JOBS_NAMED_MAX: usize = 50;

pub fn routes() -> OpenApiRouter<Api> {
    OpenApiRouter::new().routes(routes!(site_metrics))
}

/// Gives the whole site's metrics, the same at any API node.
#[utoipa::path(get, path = "/metrics", tag = "site",
    responses((status = OK, description = "OpenMetrics text")))]
async fn site_metrics(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
) -> Result<impl IntoResponse, Problem> {
    caller.whole_site(Role::ReadOnly)?;
    let holds = api.site.catalog().list::<HoldRecord>("");
    let (status, jobs, protected, holds) = tokio::join!(
        Box::pin(super::status::status(&api)),
        api.flocks.jobs_of_note(),
        api.flocks.exposures(),
        holds
    );
    let (status, mut jobs, now) = (status?, jobs?, Timestamp::now());
    api.flocks.apportion(&mut jobs).await?;
    let mut gauges = Gauges(Registry::with_prefix("flockshift_status"));
    gauges.health(&status.health);
    gauges.link(&status.link);
    gauges.setbacks(&status.setbacks, &status.link);
    gauges.jobs(&jobs);
    gauges.protection(&protected?);
    gauges.collection(&status.collection, &holds?, now);
    super::usage::register(&api, &mut gauges.0).await?;
    let mut text = String::new();
    encode(&mut text, &gauges.0).expect("a string takes any text");
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text))
}

/// Label values are names or ids, which hold nothing that needs escaping.
type Labels = Vec<(&'static str, String)>;

fn flock_labels(path: &str) -> Option<Labels> {
    let (project, flock) = path.split_once('/')?;
    Some(vec![("project", project.into()), ("flock", flock.into())])
}

struct Gauges(Registry);

impl Gauges {
    fn one(&mut self, name: &str, help: &str, value: u64) {
        let gauge = Gauge::<u64, AtomicU64>::default();
        gauge.set(value);
        self.0.register(name, help, gauge);
    }

    fn each(&mut self, name: &str, help: &str, rows: impl IntoIterator<Item = (Labels, u64)>) {
        let family = Family::<Labels, Gauge<u64, AtomicU64>>::default();
        for (labels, value) in rows {
            family.get_or_create(&labels).inc_by(value);
        }
        self.0.register(name, help, family);
    }

    fn health(&mut self, health: &Health) {
        self.one("healthy", "Every node is up and no copy is missing", health.healthy.into());
        self.one("ok", "The site has no problem", (health.state == site::State::Ok).into());
        let at_risk = health.state == site::State::AtRisk;
        self.one("at_risk", "Some chunks may have one copy or none", at_risk.into());
        self.one("stored_bytes", "Compressed bytes of all copies", health.stored_bytes);
        self.one("capacity_bytes", "The size of the storage nodes' disks", health.capacity_bytes);
        self.one("free_bytes", "Free space on the storage nodes", health.free_bytes);
        self.one("repair_chunks", "Copies that are damaged or missing", health.repair_chunks);
        self.one("repair_partitions", "Partitions still to be compared", health.repair_partitions);

        let nodes = |value: fn(&NodeHealth) -> u64| {
            health
                .nodes
                .iter()
                .map(move |node| (vec![("node", node.name.to_string())], value(node)))
        };
        self.each("node_up", "The node answers", nodes(|node| node.up.into()));
        self.each("node_free_bytes", "Free space on the node", nodes(|node| node.free_bytes));
        self.each(
            "node_capacity_bytes",
            "The size of its disks",
            nodes(|node| node.capacity_bytes),
        );
        self.each("node_lost_chunks", "Chunks with no good copy", nodes(|node| node.lost_chunks));
    }

    fn link(&mut self, link: &LinkStatus) {
        let rows = link.classes.iter().flat_map(|class| {
            [("received", class.received_bytes), ("sent", class.sent_bytes)].map(|(way, bytes)| {
                (vec![("class", class.class.clone()), ("direction", way.into())], bytes)
            })
        });
        self.each("link_bytes", "Bytes on the link since the link nodes started", rows);
    }

    fn setbacks(&mut self, setbacks: &Setbacks, link: &LinkStatus) {
        let flocks = |paths: &BTreeSet<String>| {
            Vec::from_iter(paths.iter().filter_map(|path| Some((flock_labels(path)?, 1))))
        };
        let help = "A read or a write of the flock has stalled";
        self.each("flock_stalled", help, flocks(&setbacks.stalled_flocks));
        let help = "The host of some of the flock's VMs is down or has been removed";
        self.each("flock_hostless", help, flocks(&setbacks.hostless_flocks));
        let [stalled, hostless] =
            [&setbacks.stalled_flocks, &setbacks.hostless_flocks].map(|all| all.len() as u64);
        self.one("stalled_flocks", "Flocks with a read or a write that has stalled", stalled);
        self.one("hostless_flocks", "Flocks with a VM whose host is down or removed", hostless);
        self.each("protection_late", "The flock's copy is late", flocks(&setbacks.late_flocks));
        let help = "The flock has no fresh copy at another site, and nobody chose that";
        self.each(
            "flock_unprotected",
            help,
            flocks(&(&setbacks.unprotected_flocks | &setbacks.late_flocks)),
        );
        let help = "The last snapshot of the flock's schedule went without its freeze";
        self.each("protection_unfrozen", help, flocks(&setbacks.unfrozen_flocks));
        let help = "The last snapshot or copy of the flock's schedule failed";
        self.each("protection_failing", help, flocks(&setbacks.failing_flocks));
        let help = "The flock changes faster than the link can carry";
        self.each("protection_outrunning", help, flocks(&setbacks.outrunning_flocks));
        let unready = BTreeSet::from_iter(setbacks.unready.iter().map(|it| it.flock.clone()));
        self.each(
            "flock_unready",
            "The flock would not come up here in a failover",
            flocks(&unready),
        );
        self.one(
            "unready_flocks",
            "Flocks that would not come up here in a failover",
            unready.len() as u64,
        );
        let partners = link.paired.iter().map(|pair| {
            (
                vec![("partner", pair.site.clone())],
                setbacks.cut_off_sites.contains(&pair.site).into(),
            )
        });
        self.each("partner_cut_off", "No link node reaches the paired site", partners);
    }

    fn jobs(&mut self, jobs: &[JobView]) {
        let (all, totals) =
            (Vec::from_iter(jobs.iter().filter(|job| is_open(job))), Totals::of(jobs));
        self.one("jobs_open", "Jobs that have not ended, or still bring data", all.len() as u64);
        self.one("jobs_queued", "Jobs that wait their turn", totals.queued);
        self.one("jobs_stalled", "Jobs that are stalled", totals.stalled);
        let help = "Jobs from whose source a flock still reads";
        self.one("jobs_depending_on_source", help, totals.depend_on_source);
        let help = "Logical bytes that all jobs have yet to bring";
        self.one("jobs_remaining_bytes", help, totals.bytes_remaining);
        let open = |value: fn(&JobView) -> u64| {
            let mut named = all.clone();
            named.sort_by_key(|job| value(job) == 0);
            named.into_iter().take(JOBS_NAMED_MAX).map(move |job| {
                let labels = [("id", &job.job), ("project", &job.project), ("flock", &job.flock)];
                (labels.map(|(label, text)| (label, text.clone())).into(), value(job))
            })
        };
        self.each(
            "job_queued",
            "The job waits its turn",
            open(|j| (j.state == JobState::Queued).into()),
        );
        self.each("job_stalled", "The job is stalled", open(|j| j.stalled.into()));
        let depends = open(|job| job.depends_on_source.into());
        self.each("job_depends_on_source", "A flock still reads from the job's source", depends);
        let remaining = open(|job| job.bytes_remaining.unwrap_or(0));
        self.each("job_remaining_bytes", "Logical bytes that have yet to arrive", remaining);
        self.one("jobs_failed", "Failed jobs on record", totals.failed);
        let lately = Timestamp::now() - jiff::SignedDuration::from_mins(30);
        let count = Totals::of(jobs.iter().filter(|job| job.ended > Some(lately))).failed;
        self.one("jobs_failed_lately", "Jobs that failed in the last 30 minutes", count);
    }

    fn protection(&mut self, protected: &BTreeMap<String, Exposure>) {
        let schedules = |seconds: fn(&Exposure) -> f64| {
            protected
                .iter()
                .filter_map(move |(path, it)| Some((flock_labels(path)?, seconds(it) as u64)))
        };
        let ages = schedules(|it| it.age_s);
        let help = "The age of the newest complete copy, or of the schedule if there is none";
        self.each("protection_age_seconds", help, ages);
        let intervals = schedules(|it| it.every_s);
        self.each("protection_interval_seconds", "The time between scheduled snapshots", intervals);
    }

    fn collection(
        &mut self,
        collection: &collect::Status,
        holds: &[(String, HoldRecord)],
        now: Timestamp,
    ) {
        let failing = collection.error.is_some();
        self.one("collection_failing", "The last collection cycle failed", failing.into());
        let blocked = collection.last.as_ref().is_some_and(|last| last.blocked_by.is_some());
        self.one(
            "collection_blocked",
            "A hold kept the last cycle from freeing more",
            blocked.into(),
        );
        let oldest =
            holds.iter().map(|(_, hold)| now.duration_since(hold.opened_at).as_secs()).max();
        let help = "The age of the oldest hold, which keeps collection from freeing newer data";
        self.one("oldest_hold_seconds", help, oldest.unwrap_or(0).max(0) as u64);
    }
}
