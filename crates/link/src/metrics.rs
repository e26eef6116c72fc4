//! What the link role counts.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Instant;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use rpc::metrics::register;

use crate::Class;

/// What framing and TLS add to a message, where its connection is shared and cannot say.
pub const CALL_OVERHEAD_BYTES: u64 = 40;

type ByClass = Family<[(&'static str, &'static str); 1], Counter>;

type ByStep<M> = Family<[(&'static str, &'static str); 2], M>;

pub struct Metrics {
    steps: ByStep<Counter>,
    step_seconds: ByStep<Counter<f64, AtomicU64>>,
    held: ByStep<Gauge>,
    received: ByClass,
    sent: ByClass,
    chunks: ByClass,
    pub chunks_again: Counter,
    pub chunks_early: Counter,
    pub bad_pieces: Counter,
    pub peer_failures: Counter,
    pub demand_seconds: Histogram,
    pub window: Gauge,
    pub queue: Gauge<f64, AtomicU64>,
    pub level: Gauge,
}

pub static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    steps: register("link_steps", "Steps that pieces have been through", Family::default()),
    step_seconds: register("link_step_seconds", "Time that those took", Family::default()),
    held: register("link_held_bytes", "Memory that each stage holds", Family::default()),
    received: register("link_received_bytes", "Bytes received from other sites", Family::default()),
    sent: register("link_sent_bytes", "Bytes sent to other sites", Family::default()),
    chunks: register("link_chunks", "Chunks received from other sites", Family::default()),
    chunks_again: register(
        "link_chunks_again",
        "Chunks that an unconfirmed attempt had asked for",
        Counter::default(),
    ),
    chunks_early: register(
        "link_chunks_early",
        "Chunks that came ahead of their piece, for a guest",
        Counter::default(),
    ),
    bad_pieces: register("link_bad_pieces", "Replies that failed verification", Counter::default()),
    peer_failures: register(
        "link_peer_failures",
        "Times that another site's link node stopped answering",
        Counter::default(),
    ),
    demand_seconds: register(
        "link_demand_seconds",
        "Time to fetch what a guest waits for",
        Histogram::new(exponential_buckets(0.01, 1.5, 16)),
    ),
    window: register(
        "link_window_bytes",
        "Bytes that this node may have in flight",
        Gauge::default(),
    ),
    queue: register(
        "link_queue_seconds",
        "Queueing delay on the link, as this node sees it",
        Gauge::default(),
    ),
    level: register("link_zstd_level", "The level of the last piece sent", Gauge::default()),
});

impl Metrics {
    pub fn held(&self, class: Class, stage: &'static str) -> Gauge {
        self.held.get_or_create(&[("class", class.name()), ("stage", stage)]).clone()
    }

    pub fn count_chunks(&self, class: Class, chunks: u64) {
        self.chunks.get_or_create(&[("class", class.name())]).inc_by(chunks);
    }
}

/// Awaits one step of a piece's way across the link, and counts its time.
pub async fn timed<T>(class: Class, step: &'static str, work: impl Future<Output = T>) -> T {
    let (began, labels) = (Instant::now(), [("class", class.name()), ("step", step)]);
    let done = work.await;
    METRICS.steps.get_or_create(&labels).inc();
    METRICS.step_seconds.get_or_create(&labels).inc_by(began.elapsed().as_secs_f64());
    done
}

/// One link node's bytes, by class.
#[derive(Default)]
pub struct Traffic {
    received: [AtomicU64; 3],
    sent: [AtomicU64; 3],
}

impl Traffic {
    pub fn count(&self, class: Class, received: u64, sent: u64) {
        self.received[class as usize].fetch_add(received, Relaxed);
        self.sent[class as usize].fetch_add(sent, Relaxed);
        METRICS.received.get_or_create(&[("class", class.name())]).inc_by(received);
        METRICS.sent.get_or_create(&[("class", class.name())]).inc_by(sent);
    }

    pub fn usage(&self) -> crate::Usage {
        let read =
            |counters: &[AtomicU64; 3]| counters.each_ref().map(|counter| counter.load(Relaxed));
        crate::Usage {
            received_bytes: read(&self.received),
            sent_bytes: read(&self.sent),
            round_trip_ms: None,
        }
    }
}

/// Adds to a count until it is dropped.
pub struct Counted<'a>(&'a AtomicU64, u64);

impl<'a> Counted<'a> {
    pub fn new(count: &'a AtomicU64, amount: u64) -> Self {
        count.fetch_add(amount, Relaxed);
        Counted(count, amount)
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}
