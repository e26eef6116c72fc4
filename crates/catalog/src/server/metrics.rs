//! The load on a catalog node.

use std::sync::LazyLock;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use rpc::metrics::register;

pub struct Metrics {
    pub reads: Counter,
    pub conflicts: Counter,
    pub refusals: Counter,
    pub repeats: Counter,
    pub heartbeats: Counter,
    pub poll_replies: Counter,
    pub leader_changes: Counter,
    pub commit_seconds: Histogram,
    pub sync_seconds: Histogram,
    pub leading: Gauge,
    pub abstaining: Gauge,
    pub voters: Gauge,
    pub nodes_up: Gauge,
    pub polls: Gauge,
    pub records: Gauge,
    pub record_bytes: Gauge,
    pub reserve_bytes: Gauge,
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| {
    let counter = |name, help| register(name, help, Counter::default());
    let gauge = |name, help| register(name, help, Gauge::default());
    let seconds =
        |name, help| register(name, help, Histogram::new(exponential_buckets(0.00025, 2.0, 15)));
    Metrics {
        reads: counter("catalog_reads", "Read requests"),
        conflicts: counter("catalog_conflicts", "Transactions that had to run again"),
        refusals: counter(
            "catalog_refusals",
            "Requests that were sent back because the leader was busy",
        ),
        repeats: counter("catalog_repeats", "Repeated transactions that were not logged again"),
        heartbeats: counter("catalog_heartbeats", "Heartbeats from nodes"),
        poll_replies: counter("catalog_poll_replies", "Long polls answered after waiting"),
        leader_changes: counter("catalog_leader_changes", "Leaders that this node has known"),
        commit_seconds: seconds("catalog_commit_seconds", "Time to commit a transaction"),
        sync_seconds: seconds("catalog_sync_seconds", "Time to write and sync a group of updates"),
        leading: gauge("catalog_leading", "1 on the leader"),
        abstaining: gauge(
            "catalog_abstaining",
            "1 until enough voters have answered after a start",
        ),
        voters: gauge("catalog_voters", "Voters, as this node knows them"),
        nodes_up: gauge("catalog_nodes_up", "Nodes sending heartbeats, on the leader"),
        polls: gauge("catalog_polls", "Open long polls"),
        records: gauge("catalog_records", "Records in all tables"),
        record_bytes: gauge("catalog_record_bytes", "Size of all keys and values"),
        reserve_bytes: gauge("catalog_reserve_bytes", "Space held back for a full disk"),
    }
});
