//! What a guest is owed when its shut-down comes to nothing.
//!
//! Marks record it, so that it outlasts the agent and whoever asked for the shut-down.

use std::sync::Arc;
use std::time::Duration;

use super::Vm;
use crate::paths::Mark;
use crate::wire::Power;

/// After a shut-down that failed, a guest that powers off within this time is taken to be obeying
/// it late, and is booted again.
const LATE_POWER_OFF: Duration = Duration::from_secs(600);
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Vm {
    pub fn power(&self) -> Power {
        match self.dir.has(Mark::Off) && !self.dir.has(Mark::Late) {
            _ if self.dir.has(Mark::Asked) => Power::Asked,
            true => Power::Off,
            false => Power::On,
        }
    }

    /// Before the guest is asked to shut down.
    pub(super) fn note_asked(&self) -> std::io::Result<()> {
        if self.power() == Power::On {
            self.dir.try_set(Mark::Asked, true)?;
        }
        self.dir.try_set(Mark::Late, false)
    }

    /// The guest is to run after all. One that `was_on` may still do as it was asked.
    pub(super) fn reprieve(&self, was_on: bool) {
        if !was_on || self.dir.has(Mark::Asked) {
            self.dir.set(Mark::Late, was_on);
            self.dir.set(Mark::Asked, false);
            self.reprieved.notify_one();
        }
    }

    pub(super) fn is_on(&self) -> bool {
        match self.is_steered {
            true => self.guest().is_some(),
            false => self.dir.has(Mark::Connected),
        }
    }

    /// Never returns.
    pub async fn revive_if_late(self: &Arc<Self>) {
        self.served().await;
        let is_off = || !self.is_on() && (!self.is_steered || self.dir.has(Mark::Off));
        loop {
            match self.dir.age(Mark::Late) {
                None => self.reprieved.notified().await,
                Some(age) if age > LATE_POWER_OFF => self.dir.set(Mark::Late, false),
                Some(_) => {}
            }
            // Twice, since another hypervisor lets go of the disks before it knows the guest as off.
            let was_off = is_off();
            tokio::time::sleep(LOOK_EVERY).await;
            let revive = async {
                // A later shut-down may have asked for this after all.
                if !self.dir.has(Mark::Late) || !is_off() {
                    return Ok(());
                }
                self.dir.set(Mark::Started, false);
                self.start_now(true).await
            };
            if was_off && let Err(error) = self.exclusively(revive).await {
                tracing::warn!(%error, "cannot boot a guest that shut down late");
            }
        }
    }
}
