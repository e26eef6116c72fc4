//! How much of the processor time that this host wants it gets, which placement weighs it by.
//!
//! A host loses time in two ways: its agent's threads wait behind other work or for their cgroup's
//! quota, and its own hypervisor, if it has one, gives its cores to other machines.

use std::collections::HashMap;
use std::time::Duration;

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats, ProcResult};

use super::Host;
use crate::placement::{AskRoom, Room};
use crate::record::Speed;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// What a sample's weight keeps at each later one. Queueing is often a burst of the host's own, such
/// as a launch, and is forgotten within a minute. Steal shows only under work, so it is kept for longer.
const QUEUE_DECAY: f64 = 0.9;
const STEAL_DECAY: f64 = 0.998;
/// For the same reason a new agent starts from the steal since the boot, with at most this weight.
const SINCE_BOOT_S: f64 = 10.0;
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

impl Time {
    fn times(self, weight: f64) -> Self {
        Self { had: self.had * weight, lost: self.lost * weight }
    }

    fn add_growth(&mut self, from: Self, to: Self) {
        self.had += (to.had - from.had).max(0.0);
        self.lost += (to.lost - from.lost).max(0.0);
    }

    fn share(self) -> f64 {
        (self.had + BENEFIT_S) / (self.had + BENEFIT_S + self.lost)
    }
}

/// The kernel's totals.
struct Counters {
    machine: Time,
    threads: HashMap<i32, Time>,
}

impl Counters {
    fn read() -> ProcResult<Self> {
        let cpu = KernelStats::current()?.total;
        let machine = Time {
            had: (cpu.user_ms() + cpu.nice_ms() + cpu.system_ms()) as f64 / 1e3,
            lost: cpu.steal_ms().unwrap_or(0) as f64 / 1e3,
        };
        // A thread may end while this looks.
        let threads = Process::myself()?.tasks()?.flatten().filter_map(|thread| {
            let stat = thread.schedstat().ok()?;
            let (had, lost) = (stat.sum_exec_runtime as f64 / 1e9, stat.run_delay as f64 / 1e9);
            Some((thread.tid, Time { had, lost }))
        });
        Ok(Self { machine, threads: threads.collect() })
    }
}

#[derive(Default)]
struct Meter {
    last: Option<Counters>,
    machine: Time,
    agent: Time,
}

impl Meter {
    /// Returns the share of its time that the host has lately had.
    fn update(&mut self, now: Counters) -> f64 {
        if let Some(last) = &self.last {
            self.machine = self.machine.times(STEAL_DECAY);
            self.machine.add_growth(last.machine, now.machine);
            self.agent = self.agent.times(QUEUE_DECAY);
            for (id, total) in &now.threads {
                self.agent.add_growth(last.threads.get(id).copied().unwrap_or_default(), *total);
            }
        } else {
            let weight = SINCE_BOOT_S / (now.machine.had + now.machine.lost).max(SINCE_BOOT_S);
            self.machine = now.machine.times(weight);
        }
        self.last = Some(now);
        self.machine.share() * self.agent.share()
    }
}

pub fn register(router: &rpc::Router, host: &Host) {
    let measures = host.config.measures_speed;
    router.handle(move |_, AskRoom| async move {
        if measures { Room::measure() } else { Room::default() }
    });
}

/// Keeps the host's [`Speed`] and [`Room`] in the catalog. Never returns.
pub async fn report(host: &Host) {
    if !host.config.measures_speed {
        return std::future::pending().await;
    }
    let (mut meter, mut stored) = (Meter::default(), None::<f64>);
    let mut stored_room = None;
    loop {
        // A restored catalog has an old one, and a new term.
        let room = (host.site.catalog().term(), Room::measure());
        if stored_room != Some(room) && host.site.catalog().put(&host.me, &room.1).await.is_ok() {
            room.1.shortage.inspect(|shortage| tracing::warn!("this host {shortage}"));
            stored_room = Some(room);
        }
        if let Ok(share) = Counters::read().map(|now| meter.update(now))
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
    fn queueing_is_soon_forgotten_and_steal_once_work_shows_that_it_has_ended() {
        let mut meter = Meter::default();
        let mut tenths = |samples, machine, thread| {
            let time = |(had, lost)| Time { had, lost };
            let counters =
                || Counters { machine: time(machine), threads: [(1, time(thread))].into() };
            let share = (0..samples).fold(0.0, |_, _| meter.update(counters()));
            (share * 10.0).round()
        };
        assert_eq!(tenths(1, (4000.0, 6000.0), (1.0, 9.0)), 4.0);
        assert_eq!(tenths(1, (4000.0, 6000.0), (11.0, 19.0)), 2.0);
        assert_eq!(tenths(100, (4000.0, 6000.0), (11.0, 19.0)), 4.0);
        assert_eq!(tenths(1, (4200.0, 6000.0), (11.0, 19.0)), 10.0);
    }

    #[test]
    fn the_kernel_gives_both_counters() {
        let Counters { machine, threads } = Counters::read().unwrap();
        assert!(machine.had > 0.0 && !threads.is_empty());
    }
}
