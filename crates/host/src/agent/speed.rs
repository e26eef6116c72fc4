//! How much of the processor time that this host wants it gets, which placement weighs it by.
//!
//! A host loses time in two ways: its agent's threads wait behind other work or for their cgroup's
//! quota, and its own hypervisor, if it has one, gives its cores to other machines.

use std::collections::HashMap;
use std::time::Duration;

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats, ProcResult};

use super::Host;
use crate::record::Speed;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// What a sample's weight keeps at each later one. A burst of the host's own, such as a launch, is
/// forgotten within a minute.
const DECAY: f64 = 0.9;
/// Counted as had, so that a few late wake-ups do not condemn an idle host.
const BENEFIT_S: f64 = 0.05;
/// Smaller changes are not worth a catalog write.
const CHANGE_MIN: f64 = 0.1;

/// Seconds of processor time.
#[derive(Clone, Copy, Default)]
struct Time {
    had: f64,
    lost: f64,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Counter {
    Machine,
    Thread(i32),
}

#[derive(Default)]
struct Meter {
    last: HashMap<Counter, Time>,
    machine: Time,
    agent: Time,
}

impl Meter {
    /// Takes in the counters' totals, and returns the share of its time that the host has lately had.
    fn update(&mut self, now: HashMap<Counter, Time>) -> f64 {
        for sum in [&mut self.machine, &mut self.agent] {
            *sum = Time { had: sum.had * DECAY, lost: sum.lost * DECAY };
        }
        for (counter, total) in &now {
            let Some(before) = self.last.get(counter) else { continue };
            let sum =
                if *counter == Counter::Machine { &mut self.machine } else { &mut self.agent };
            sum.had += (total.had - before.had).max(0.0);
            sum.lost += (total.lost - before.lost).max(0.0);
        }
        self.last = now;
        let share = |Time { had, lost }| (had + BENEFIT_S) / (had + BENEFIT_S + lost);
        share(self.machine) * share(self.agent)
    }
}

fn read() -> ProcResult<HashMap<Counter, Time>> {
    let cpu = KernelStats::current()?.total;
    let machine = Time {
        had: (cpu.user_ms() + cpu.nice_ms() + cpu.system_ms()) as f64 / 1e3,
        lost: cpu.steal_ms().unwrap_or(0) as f64 / 1e3,
    };
    // A thread may end while this looks.
    let threads = Process::myself()?.tasks()?.flatten().filter_map(|thread| {
        let stat = thread.schedstat().ok()?;
        let (had, lost) = (stat.sum_exec_runtime as f64 / 1e9, stat.run_delay as f64 / 1e9);
        Some((Counter::Thread(thread.tid), Time { had, lost }))
    });
    Ok(threads.chain([(Counter::Machine, machine)]).collect())
}

/// Keeps the host's [`Speed`] in the catalog. Never returns.
pub async fn report(host: &Host) {
    let (mut meter, mut stored) = (Meter::default(), None::<f64>);
    loop {
        if let Ok(share) = read().map(|now| meter.update(now))
            && stored.is_none_or(|stored| (share - stored).abs() >= CHANGE_MIN)
            && host.site.catalog().put(&host.me, &Speed(share)).await.is_ok()
        {
            tracing::debug!(share, "this host's speed");
            stored = Some(share);
        }
        tokio::time::sleep(SAMPLE_EVERY).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stolen_and_queued_time_both_slow_a_host_until_they_are_forgotten() {
        let sample = |machine: (f64, f64), thread: (f64, f64)| {
            let time = |(had, lost)| Time { had, lost };
            [(Counter::Machine, time(machine)), (Counter::Thread(1), time(thread))].into()
        };
        let mut meter = Meter::default();
        assert_eq!(meter.update(sample((50.0, 900.0), (1.0, 9.0))), 1.0);
        let stolen = meter.update(sample((60.0, 920.0), (11.0, 9.0)));
        assert!((0.32..0.35).contains(&stolen), "{stolen}");
        let also_queued = meter.update(sample((60.0, 920.0), (11.0, 19.0)));
        assert!((0.15..0.17).contains(&also_queued), "{also_queued}");
        let later = (0..100).map(|_| meter.update(sample((60.0, 920.0), (11.0, 19.0)))).last();
        assert!(later > Some(0.95), "{later:?}");
    }

    #[test]
    fn the_kernel_gives_both_counters() {
        let counters = read().unwrap();
        assert!(counters[&Counter::Machine].had > 0.0 && counters.len() > 1);
    }
}
