//! The process's Prometheus metrics. Every name gets the prefix `flockshift_`.

use std::sync::LazyLock;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::{Metric, Registry};

static REGISTRY: LazyLock<Mutex<Registry>> =
    LazyLock::new(|| Mutex::new(Registry::with_prefix("flockshift")));

/// Registers a metric and returns it. Call this once per name, from a `LazyLock`.
pub fn register<M: Metric + Clone>(name: &str, help: &str, metric: M) -> M {
    REGISTRY.lock().register(name, help, metric.clone());
    metric
}

/// Everything registered, in the OpenMetrics text format.
pub fn encode() -> String {
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &REGISTRY.lock())
        .expect("writing to memory does not fail");
    text
}

pub(crate) struct Wire {
    pub connections: Gauge,
    pub requests: Counter,
    pub answered: Family<[(&'static str, &'static str); 1], Counter>,
    pub sent: Counter,
    pub received: Counter,
}

pub(crate) static WIRE: LazyLock<Wire> = LazyLock::new(|| Wire {
    connections: register("rpc_connections", "Open connections to other nodes", Gauge::default()),
    requests: register("rpc_requests", "Requests received from other nodes", Counter::default()),
    answered: register("rpc_answered", "Requests answered, by method", Family::default()),
    sent: register("rpc_sent_bytes", "Bytes sent to other nodes", Counter::default()),
    received: register("rpc_received_bytes", "Bytes received from other nodes", Counter::default()),
});
