//! The processor time and memory that this node's process uses, as metrics.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use procfs::process::Process;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use rpc::metrics::register;

struct Usage {
    cpu: Counter<f64, AtomicU64>,
    resident: Gauge<u64, AtomicU64>,
    peak: Gauge<u64, AtomicU64>,
}

static USAGE: LazyLock<Usage> = LazyLock::new(|| Usage {
    cpu: register("process_cpu_seconds", "Processor time, user and system", Counter::default()),
    resident: register("process_resident_bytes", "Resident memory", Gauge::default()),
    peak: register("process_peak_bytes", "The most resident memory so far", Gauge::default()),
});

pub(crate) fn refresh() -> procfs::ProcResult<()> {
    let process = Process::myself()?;
    let (stat, status) = (process.stat()?, process.status()?);
    let seconds = (stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64;
    USAGE.cpu.inner().store(seconds.to_bits(), Relaxed);
    USAGE.resident.set(status.vmrss.unwrap_or(0) << 10);
    USAGE.peak.set(status.vmhwm.unwrap_or(0) << 10);
    Ok(())
}
