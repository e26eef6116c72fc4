//! What a process of guests has done, and how its machine has spent its time. All counts only grow.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::time::Duration;

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

use super::disk::{Load, Request, WRITE_BYTES};

const STEPS_PER_DOUBLING: f64 = 16.0;

/// Times, each rounded up by at most 4.5%.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Latencies(BTreeMap<u16, i64>);

impl Latencies {
    pub fn note(&mut self, time: Duration) {
        let step = (time.as_micros().max(1) as f64).log2() * STEPS_PER_DOUBLING;
        *self.0.entry(step.ceil() as u16).or_default() += 1;
    }

    /// Adds those that are in `now` and were not in `before`.
    pub fn add(&mut self, now: &Self, before: &Self) {
        for (step, count) in &now.0 {
            *self.0.entry(*step).or_default() += count - before.0.get(step).unwrap_or(&0);
        }
    }

    pub fn count(&self) -> i64 {
        self.0.values().sum()
    }

    /// In seconds.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let mut left = (self.count() as f64 * share).ceil().max(1.0) as i64;
        let (step, _) = self.0.iter().find(|(_, count)| {
            left -= **count;
            left <= 0
        })?;
        Some((f64::from(*step) / STEPS_PER_DOUBLING).exp2() / 1e6)
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Readings {
    /// From when each write was due until it was acknowledged, and flushed if it was to be.
    pub writes: Latencies,
    /// How late idle guests woke for their next write, which is none of the product's doing.
    pub wakings: Latencies,
    pub written_bytes: u64,
    /// Writes that were given up because their guest had fallen too far behind.
    pub skipped_writes: u64,
    /// The guests whose disks have failed them. This alone may shrink.
    pub off: Vec<u64>,
    pub processor_s: f64,
    pub cores: usize,
    /// The seconds of the machine's processors, by what they did.
    pub time: BTreeMap<String, f64>,
    pub sent_bytes: u64,
    /// Of the machine's busiest disk.
    pub disk_busy_s: f64,
}

impl Readings {
    pub fn with_machine(self) -> anyhow::Result<Self> {
        let (own, kernel) = (Process::myself()?.stat()?, KernelStats::current()?);
        let seconds = |ticks: u64| ticks as f64 / procfs::ticks_per_second() as f64;
        let all = kernel.total;
        let time = [
            ("computing", all.user + all.nice),
            ("kernel", all.system),
            ("network_interrupts", all.softirq.unwrap_or(0) + all.irq.unwrap_or(0)),
            ("awaiting_disk", all.iowait.unwrap_or(0)),
            ("stolen", all.steal.unwrap_or(0)),
            ("idle", all.idle),
        ];
        // A tunnel's bytes also cross the device under it, so the devices are not summed.
        let sent = procfs::net::dev_status().into_iter().flatten().map(|(_, it)| it.sent_bytes);
        let busy_ms = procfs::diskstats().into_iter().flatten().map(|disk| disk.time_in_progress);
        Ok(Self {
            processor_s: seconds(own.utime + own.stime),
            cores: kernel.cpu_time.len(),
            time: time.into_iter().map(|(name, ticks)| (name.into(), seconds(ticks))).collect(),
            sent_bytes: sent.max().unwrap_or(0),
            disk_busy_s: busy_ms.max().unwrap_or(0) as f64 / 1e3,
            ..self
        })
    }
}

/// The processor seconds that a boot's requests and replies take through a bare socket, at both ends.
pub fn bare_boot_s(load: &Load) -> anyhow::Result<f64> {
    const HEADER_BYTES: usize = 28;
    const PIECE_BYTES: usize = 32 << 10;
    let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime));
    let ((mut guest, mut host), began) = (UnixStream::pair()?, now()?);
    let mut buffer = vec![1; PIECE_BYTES];
    for request in load.boot(0) {
        let mut left = match request {
            Request::ReadBase(range) => range.count(),
            Request::ReadSlot(_) | Request::Write => WRITE_BYTES as usize,
            Request::Flush => HEADER_BYTES,
        };
        guest.write_all(&buffer[..HEADER_BYTES])?;
        host.read_exact(&mut buffer[..HEADER_BYTES])?;
        while left > 0 {
            let piece = &mut buffer[..left.min(PIECE_BYTES)];
            host.write_all(piece)?;
            guest.read_exact(piece)?;
            left -= piece.len();
        }
    }
    Ok((now()? - began).as_secs_f64())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_leaves_out_what_came_before() {
        let (mut all, mut since) = (Latencies::default(), Latencies::default());
        all.note(Duration::from_secs(9));
        let before = all.clone();
        (1..=100).for_each(|ms| all.note(Duration::from_millis(ms)));
        since.add(&all, &before);
        for (share, time) in [(0.5, 0.05), (0.99, 0.099), (1.0, 0.1)] {
            assert!((time..time * 1.045).contains(&since.quantile(share).unwrap()), "{share}");
        }
        assert_eq!(Latencies::default().quantile(0.5), None);
    }
}
