//! This crate's Prometheus metrics.

use std::sync::LazyLock;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use rpc::metrics::register;

pub(crate) struct Metrics {
    pub questions: Family<[(&'static str, &'static str); 1], Counter>,
    pub hedged: Counter,
    pub handed_off: Counter,
    pub bad_copies: Counter,
    pub shed: Counter,
    pub rounds_repeated: Counter,
    pub served_bytes: Counter,
    pub served_chunks: Counter,
    pub written_bytes: Counter,
    pub repaired_bytes: Counter,
    pub compared_entries: Counter,
    pub repair_partitions: Gauge,
    pub repair_chunks: Gauge,
    pub lost_chunks: Gauge,
    pub moving_partitions: Gauge,
}

pub(crate) static METRICS: LazyLock<Metrics> = LazyLock::new(|| {
    let counter = |name, help| register(name, help, Counter::default());
    let gauge = |name, help| register(name, help, Gauge::default());
    Metrics {
        questions: register(
            "site_questions",
            "Questions about chunks that this node was asked, by kind",
            Family::default(),
        ),
        hedged: counter("site_hedged_reads", "Chunks whose first copy was too slow to wait for"),
        handed_off: counter(
            "site_handed_off_chunks",
            "Chunks sent to stand-ins because too few of their owners answered",
        ),
        bad_copies: counter("site_bad_copies", "Copies received that failed their hash check"),
        shed: counter(
            "site_shed_batches",
            "Batches of third copies left to repair because their node was behind",
        ),
        rounds_repeated: counter(
            "site_repeated_rounds",
            "Batches sent again after a restart or a change of layout",
        ),
        served_bytes: counter(
            "site_served_bytes",
            "Compressed bytes that this node has served to readers",
        ),
        served_chunks: counter("site_served_chunks", "Chunks that this node has served to readers"),
        written_bytes: counter(
            "site_written_bytes",
            "Compressed bytes that writers have sent to this node",
        ),
        repaired_bytes: counter(
            "site_repaired_bytes",
            "Compressed bytes that this node has copied from its peers",
        ),
        compared_entries: counter(
            "site_compared_entries",
            "Index entries that this node has read to compare its copies with a peer's",
        ),
        repair_partitions: gauge(
            "site_repair_partitions",
            "Comparisons of a partition with a peer that are due",
        ),
        repair_chunks: gauge(
            "site_repair_chunks",
            "Copies that this node lost or has yet to see at a peer",
        ),
        lost_chunks: gauge(
            "site_lost_chunks",
            "Copies that this node lost and that no peer could supply",
        ),
        moving_partitions: gauge(
            "site_moving_partitions",
            "Partitions moving to or from this node",
        ),
    }
});
