//! In a failover, urgent flocks boot before the next priority is started. See journal/admission.md.
//!
//! Nothing is stored, and the wait is bounded whatever the hosts say. So it delays flocks, and never stops one.

use std::time::Duration;

use host::Boots;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Flocks;

const TIME_MAX: Duration = Duration::from_secs(20);
/// A plan with no more than this for each core of the hosts does not crowd them, and waits for no boot.
const VMS_PER_CORE: u32 = 2;
const PAUSE: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_millis(1500);

/// For a plan of so many `vms`. Returns once the flocks that have begun `are_up`, and their guests have booted.
pub async fn give(flocks: &Flocks, vms: u32, are_up: watch::Receiver<bool>) {
    wait(vms, are_up, || flocks.hosts.boots(flocks.me.as_str(), usize::MAX, PATIENCE)).await;
}

async fn wait<F>(vms: u32, are_up: watch::Receiver<bool>, survey: impl Fn() -> F)
where
    F: Future<Output = Vec<Boots>>,
{
    let booted = async {
        for look in 0.. {
            // First, since the hosts know nothing of a flock that is not up.
            let were_up = *are_up.borrow();
            let machines = survey().await;
            let has_room = vms <= VMS_PER_CORE * machines.iter().map(|it| it.cores).sum::<u32>();
            if !has_room && look == 0 {
                tracing::info!(vms, "a failover lets its more urgent flocks boot first");
            }
            // A boot that is nearly over would still be the last to end, among ten times as many.
            if has_room || were_up && machines.iter().all(|it| it.starting + it.reading == 0) {
                return;
            }
            sleep(PAUSE).await;
        }
    };
    _ = timeout(TIME_MAX, booted).await;
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    const NEVER: u64 = 1000;

    /// In seconds. Each machine has 4 cores, and the times until which it has a boot and until which it answers.
    async fn waited(vms: u32, up_at: u64, machines: &[(u64, u64)]) -> u64 {
        let (began, (up, are_up)) = (Instant::now(), watch::channel(up_at == 0));
        let survey = || async {
            let now = began.elapsed().as_secs();
            let boots = |it: &(u64, u64)| Boots {
                cores: 4,
                starting: 0,
                reading: (up_at..it.0).contains(&now).into(),
            };
            up.send_replace(now >= up_at);
            machines.iter().filter(|it| now < it.1).map(boots).collect()
        };
        wait(vms, are_up, survey).await;
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_waits_for_the_last_urgent_boot_and_a_few_do_not() {
        let machines = &[(3, NEVER), (9, NEVER)];
        assert_eq!(waited(17, 0, machines).await, 9);
        assert_eq!(waited(17, 5, machines).await, 9);
        assert_eq!(waited(16, 0, machines).await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn no_fault_holds_the_others_up_for_long() {
        assert_eq!(waited(17, 0, &[(3, NEVER), (NEVER, 5)]).await, 5, "a host dies");
        assert_eq!(waited(17, 0, &[]).await, 0, "no host answers");
        assert_eq!(waited(17, 0, &[(NEVER, NEVER)]).await, 20, "a boot never ends");
        assert_eq!(waited(17, NEVER, &[(0, NEVER)]).await, 20, "a flock is never up");
    }
}
