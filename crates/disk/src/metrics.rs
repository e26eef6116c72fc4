//! What a host's guests and prefetches wait for.

use std::pin::pin;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use futures::poll;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use rpc::metrics::register;

type ByCause<M> = Family<[(&'static str, &'static str); 1], M>;

struct Metrics {
    waits: ByCause<Counter>,
    wait_seconds: ByCause<Counter<f64, AtomicU64>>,
}

static METRICS: LazyLock<Metrics> = LazyLock::new(|| Metrics {
    waits: register("disk_waits", "Reads and prefetches that had to wait", Family::default()),
    wait_seconds: register("disk_wait_seconds", "Time that those waited", Family::default()),
});

/// Awaits `work`, and counts it unless it was done at once. Also returns how long it waited.
pub(crate) async fn timed<T>(cause: &'static str, work: impl Future<Output = T>) -> (T, Duration) {
    let mut work = pin!(work);
    if let std::task::Poll::Ready(done) = poll!(&mut work) {
        return (done, Duration::ZERO);
    }
    let (began, label) = (Instant::now(), [("cause", cause)]);
    let (done, waited) = (work.await, began.elapsed());
    METRICS.waits.get_or_create(&label).inc();
    METRICS.wait_seconds.get_or_create(&label).inc_by(waited.as_secs_f64());
    (done, waited)
}
