//! Slowing a VM that writes faster than the link can carry.
//!
//! Its writes are held for as long as they have just been let through, so however it writes, it loses
//! at most half of its time. The brake comes off by itself unless it is asked for again.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::record::VmId;
use crate::{Assignment, HostError, Hosts};

const LEASE: Duration = Duration::from_secs(2);
const RENEW_EVERY: Duration = Duration::from_millis(500);
/// A shorter hold would be mostly the timer's error.
const HOLD_MIN: Duration = Duration::from_millis(10);
const HOLD_MAX: Duration = Duration::from_millis(100);
const TIMER_TICK: Duration = Duration::from_millis(1);

#[derive(Serialize, Deserialize)]
pub(crate) struct Slow(pub Vec<VmId>);

rpc::method!(Slow, "host.slow.v1" -> Result<Vec<()>, HostError>);

impl Hosts {
    /// Slows the VMs' writes for as long as it is polled. A host that does not hear only costs time.
    pub async fn slow_writes(&self, vms: &[Assignment]) -> std::convert::Infallible {
        let vms = Vec::from_iter(vms);
        loop {
            tokio::join!(self.each(&vms, Slow, RENEW_EVERY), sleep(RENEW_EVERY));
        }
    }
}

/// Shared by all of one VM's disks.
#[derive(Default)]
pub(crate) struct Brake(Mutex<Option<Applied>>);

struct Applied {
    until: Instant,
    /// When the latest hold ends.
    opens: Instant,
}

impl Brake {
    pub fn apply(&self) {
        let (now, mut applied) = (Instant::now(), self.0.lock());
        let opens = applied.as_ref().map_or(now, |applied| applied.opens);
        *applied = Some(Applied { until: now + LEASE, opens });
    }

    /// Waits for a write's turn.
    pub async fn pass(&self) {
        if let Some(opens) = self.hold() {
            sleep_until(opens - TIMER_TICK).await;
        }
    }

    fn hold(&self) -> Option<Instant> {
        let mut applied = self.0.lock();
        applied.take_if(|applied| applied.until <= Instant::now());
        let (Applied { opens, .. }, now) = (applied.as_mut()?, Instant::now());
        let open_for = now.saturating_duration_since(*opens);
        if open_for >= HOLD_MIN {
            *opens = now + open_for.min(HOLD_MAX);
        }
        Some(*opens).filter(|opens| *opens > now + TIMER_TICK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn any_writer_loses_at_most_half_of_its_time_and_only_while_the_brake_is_asked_for() {
        for (work_ms, least_share) in [(1, 1.7), (20, 1.7), (100, 1.7), (500, 1.1)] {
            let (brake, work) = (Brake::default(), Duration::from_millis(work_ms));
            let slowdown = async |is_slowed: bool| {
                let began = Instant::now();
                for _ in 0..200 {
                    is_slowed.then(|| brake.apply());
                    sleep(work).await;
                    brake.pass().await;
                }
                began.elapsed().div_duration_f64(work * 200)
            };
            let slowed = slowdown(true).await;
            assert!((least_share..=2.0).contains(&slowed), "{work:?}: {slowed}");
            sleep(LEASE).await;
            assert_eq!(slowdown(false).await, 1.0);
        }
    }
}
