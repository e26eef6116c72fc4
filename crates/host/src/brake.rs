//! Slowing a VM that writes faster than the link can carry.
//!
//! Its writes are held for a multiple of the time for which they have just been let through, so however it
//! writes, it is slowed by at most the brake's factor. The brake comes off unless it is asked for again.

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
pub(crate) struct Slow(pub Vec<VmId>, pub u32);

rpc::method!(Slow, "host.slow.v1" -> Result<Vec<()>, HostError>);

impl Hosts {
    /// Slows the VMs' writes for as long as it is polled. A host that does not hear only costs time.
    #[rpc::boxed]
    pub async fn slow_writes(&self, vms: &[Assignment], factor: u32) -> std::convert::Infallible {
        let vms = Vec::from_iter(vms);
        loop {
            tokio::join!(self.each(&vms, |ids| Slow(ids, factor), RENEW_EVERY), sleep(RENEW_EVERY));
        }
    }
}

/// Shared by all of one VM's disks.
#[derive(Default)]
pub(crate) struct Brake(Mutex<Option<Applied>>);

struct Applied {
    factor: u32,
    until: Instant,
    /// When the latest hold ends.
    opens: Instant,
}

impl Brake {
    pub fn apply(&self, factor: u32) {
        let (now, mut applied) = (Instant::now(), self.0.lock());
        let opens = applied.as_ref().map_or(now, |applied| applied.opens);
        *applied = Some(Applied { factor, until: now + LEASE, opens });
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
        let (Applied { factor, opens, .. }, now) = (applied.as_mut()?, Instant::now());
        let open_for = now.saturating_duration_since(*opens);
        if open_for >= HOLD_MIN {
            *opens = now + open_for.min(HOLD_MAX) * factor.saturating_sub(1);
        }
        Some(*opens).filter(|opens| *opens > now + TIMER_TICK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn any_writer_is_slowed_by_at_most_the_factor_and_only_while_the_brake_is_asked_for() {
        for (work_ms, least_share) in [(1, 1.7), (20, 1.7), (100, 1.7), (500, 1.1)] {
            let (brake, work) = (Brake::default(), Duration::from_millis(work_ms));
            let slowdown = async |factor: Option<u32>| {
                let began = Instant::now();
                for _ in 0..200 {
                    factor.inspect(|factor| brake.apply(*factor));
                    sleep(work).await;
                    brake.pass().await;
                }
                began.elapsed().div_duration_f64(work * 200)
            };
            let slowed = slowdown(Some(2)).await;
            assert!((least_share..=2.0).contains(&slowed), "{work:?}: {slowed}");
            let slowed = slowdown(Some(4)).await;
            assert!((3.0 * least_share - 2.0..=4.0).contains(&slowed), "{work:?}: {slowed}");
            sleep(LEASE).await;
            assert_eq!(slowdown(None).await, 1.0);
        }
    }
}
