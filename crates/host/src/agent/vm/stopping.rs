//! Shutting a guest down. That succeeds only once its hypervisor says that it is off.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout_at};

use super::Vm;
use crate::HostError;
use crate::hook::HookError;
use crate::hypervisor::{Doubt, Seen};
use crate::paths::{self, Mark};
use crate::qemu::Phase;

/// Lets a client that has just left be seen to have gone, and a last observation finish.
const GRACE: Duration = Duration::from_secs(2);
const LOOK_PAUSE_MIN: Duration = Duration::from_millis(2);
const LOOK_PAUSE_MAX: Duration = Duration::from_millis(250);

fn unnoted(error: std::io::Error) -> HostError {
    HostError::Unavailable(error.to_string())
}

impl Vm {
    /// Fails if a shut-down could bring no proof, so that no guest of the flock is asked in vain.
    pub async fn check_shut_down(&self) -> Result<(), HostError> {
        let can_ask = self.hypervisor.abilities().stops;
        let look = || async { self.doubt().await.filter(|doubt| !(can_ask && doubt.may_pass())) };
        self.await_no(look, Instant::now() + GRACE).await.map_err(|doubt| self.in_use(doubt))
    }

    /// If it fails, a guest that obeys all the same is booted again, unless force is to follow.
    pub async fn shut_down(
        self: &Arc<Self>,
        number: u32,
        limit: Duration,
        is_forced: bool,
    ) -> Result<(), HostError> {
        self.shut_downs.fetch_max(number, Relaxed);
        let limit = self.await_inherited(limit).await?;
        let shut_down = async {
            // There is no folder yet if the host has just rebooted and is about to boot the guest.
            paths::create_private(&self.dir.0).map_err(unnoted)?;
            self.wake_paused().boxed().await?;
            let (seen, was_late, was_put_off) =
                (self.observe().await, self.late_for().is_some(), self.is_put_off());
            self.note_asked(&seen).map_err(unnoted)?;
            self.mark_put_off(false);
            let gone = self.power_off(&seen, limit).await;
            self.hypervisor.stop_asking().await;
            self.set_put_off(was_put_off && gone.is_err() && self.dir.has(Mark::Unbegun));
            let may_obey = seen != Seen::Off && self.hypervisor.abilities().stops;
            if gone.is_err() && !is_forced {
                self.reprieve(may_obey || was_late);
            }
            gone?;
            self.dir.set(Mark::Off, true);
            self.dir.set(Mark::Started, false);
            Ok(())
        };
        self.exclusively(shut_down.boxed()).await
    }

    /// Marks the launch as a shut-down under way may have, before a reboot took its folder.
    pub(super) async fn stay_off(&self) -> Result<(), HostError> {
        paths::create_private(&self.dir.0).map_err(unnoted)?;
        self.dir.try_set(Mark::Asked, true).map_err(unnoted)?;
        if self.shut_gate_if_off().await.is_none() {
            self.dir.set(Mark::Off, true);
        }
        Ok(())
    }

    /// On success the gate is shut.
    async fn power_off(&self, before: &Seen, limit: Duration) -> Result<(), HostError> {
        let look = || self.shut_gate_if_off();
        if !self.hypervisor.abilities().stops {
            return self.await_no(look, Instant::now() + GRACE).await.map_err(|it| self.in_use(it));
        }
        let (vm, deadline) = (self.name(), Instant::now() + limit);
        let gone = async {
            // A stop hook may have tidying to do after a guest that has powered itself off.
            if (*before != Seen::Off || self.dir.has(Mark::Started))
                && let Err(HookError::Failed(cause)) =
                    self.hypervisor.ask_to_stop(&self.revised(), limit).await
            {
                return Err(HostError::HookFailed {
                    vm: self.name(),
                    host: self.host.me.clone(),
                    cause,
                });
            }
            Ok(self.await_no(look, deadline).await)
        };
        let gone = timeout_at(deadline + GRACE, gone).await.unwrap_or(Ok(Err(Doubt::On)))?;
        self.gate.set_shut(gone.is_ok() || self.dir.has(Mark::Off));
        gone.map_err(|doubt| match doubt {
            Doubt::On => HostError::StillRunning { vm, timeout: limit },
            doubt => self.in_use(doubt),
        })
    }

    pub(super) async fn observe(&self) -> Seen {
        let seen = self.hypervisor.observe(&self.revised()).await;
        if seen == Seen::Off {
            self.gate.tickets.forget_cut_off();
        }
        seen
    }

    /// `None` if the guest is off and no other client is at work.
    async fn doubt(&self) -> Option<Doubt> {
        match self.observe().await {
            Seen::On => Some(Doubt::On),
            Seen::Off => (!self.gate.is_vacant()).then_some(Doubt::Connected),
            Seen::Unknown(doubt) => Some(doubt),
        }
    }

    async fn shut_gate_if_off(&self) -> Option<Doubt> {
        if let doubt @ Some(_) = self.doubt().await {
            return doubt;
        }
        if !self.gate.shut_if_vacant() {
            return Some(Doubt::Connected);
        }
        // Only what is seen with the gate shut is still true afterwards.
        self.doubt().await.inspect(|_| self.gate.set_shut(false))
    }

    /// Looks until there is no doubt, and at least once after `deadline`.
    async fn await_no<F: Future<Output = Option<Doubt>>>(
        &self,
        look: impl Fn() -> F,
        deadline: Instant,
    ) -> Result<(), Doubt> {
        let mut pause = LOOK_PAUSE_MIN;
        while let Some(doubt) = look().await {
            let left = deadline.saturating_duration_since(Instant::now());
            if left.is_zero() {
                return Err(doubt);
            }
            // A move's downtime runs from the guest's end, so QEMU's is not left to the next look.
            match self.guest() {
                Some(guest) => {
                    _ = tokio::time::timeout(pause.min(left), guest.reach(|_| false)).await
                }
                None => sleep(pause.min(left)).await,
            }
            pause = LOOK_PAUSE_MAX.min(pause * 2);
        }
        Ok(())
    }

    /// A guest that has yet to answer a new agent cannot be asked anything, and a start that waits
    /// for it holds the VM's turn. Returns what is left of `limit`.
    async fn await_inherited(&self, limit: Duration) -> Result<Duration, HostError> {
        let Some(guest) = self.guest().filter(|guest| guest.is_inherited) else { return Ok(limit) };
        let (began, answer) = (Instant::now(), guest.reach(|phase| *phase != Phase::Loading));
        match tokio::time::timeout(limit, self.ended.run_until_cancelled(answer)).await {
            Ok(_) => Ok(limit.saturating_sub(began.elapsed())),
            Err(_) => Err(HostError::StillRunning { vm: self.name(), timeout: limit }),
        }
    }

    fn in_use(&self, doubt: Doubt) -> HostError {
        HostError::InUse { vm: self.name(), host: self.host.me.clone(), doubt }
    }
}
