//! What a guest is owed when its shut-down comes to nothing.
//!
//! Marks record it, so that it outlasts the agent and whoever asked for the shut-down.

use std::sync::Arc;
use std::time::Duration;

use super::Vm;
use crate::paths::{self, Mark};
use crate::wire::Power;
use crate::{Assignment, HostError};

/// After a shut-down that failed, a guest that powers off within this time is taken to be obeying
/// it late, and is booted again.
const LATE_POWER_OFF: Duration = Duration::from_secs(600);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// Between runs of the start hook for a guest that may or may not have obeyed.
const DOUBT_PAUSE: Duration = Duration::from_secs(10);
/// The least between runs of a start hook that has brought no client. Each pause is as long as all before it.
const OWED_PAUSE_MIN: Duration = Duration::from_secs(5);

impl Vm {
    pub fn power(&self) -> Power {
        let is_off = self.dir.has(Mark::Off) || self.has_foreign_powered_off();
        match is_off && !self.dir.has(Mark::Late) {
            _ if self.dir.has(Mark::Asked) => Power::Asked,
            true => Power::Off,
            false => Power::On,
        }
    }

    /// Marks a new folder as the launch's last one was, unless the guest has been started since.
    pub async fn inherit_power(&self, power: Power) -> Result<(), HostError> {
        let mark = async {
            if power != Power::On && !self.is_on() && !self.dir.has(Mark::Started) {
                paths::create_private(&self.dir.0).map_err(|error| self.did_not_start(error))?;
                self.dir.set(Mark::Off, true);
                self.dir.set(Mark::Asked, power == Power::Asked);
            }
            Ok(())
        };
        self.exclusively(mark).await
    }

    /// Before the guest is asked to shut down.
    pub(super) fn note_asked(&self) -> std::io::Result<()> {
        if self.power() == Power::On {
            self.dir.try_set(Mark::Asked, true)?;
        }
        self.dir.try_set(Mark::Owed, false)?;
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

    /// How much longer the guest may obey a shut-down that failed.
    pub fn late_for(&self) -> Option<Duration> {
        LATE_POWER_OFF.checked_sub(self.dir.age(Mark::Late)?)
    }

    /// Goes on with the wait that the guest's last host had begun.
    pub(super) fn inherit_lateness(&self) {
        if let Some(left) = self.assignment.late_for.filter(|_| self.dir.has(Mark::Arrived)) {
            self.dir.set_aged(Mark::Late, LATE_POWER_OFF.saturating_sub(left));
            self.reprieved.notify_one();
        }
    }

    /// Has a guest run that a shut-down asked to go, if the catalog says that it was given up.
    pub async fn honour_reprieve(self: &Arc<Self>) -> Result<(), HostError> {
        let honour = async {
            // Read in the VM's turn. A later shut-down takes the reprieve back before it asks.
            let now =
                self.host.site.catalog().get::<Assignment>(&self.assignment.id().key()).await?;
            let is_due =
                now.is_some_and(|now| now.launch == self.assignment.launch && now.is_reprieved);
            if !is_due || !self.dir.has(Mark::Asked) {
                return Ok(());
            }
            self.start_again(true).await
        };
        self.exclusively(honour).await
    }

    pub(super) fn is_on(&self) -> bool {
        match self.is_steered {
            true => self.guest().is_some(),
            false => self.gate.is_in_use(),
        }
    }

    /// For a guest that is off, and is to run.
    pub(super) fn owe_boot_if_it_obeyed(&self) {
        let has_obeyed = self.dir.has(Mark::Asked) || self.dir.has(Mark::Late);
        if has_obeyed && !self.is_steered && self.host.config.start_hook.is_some() {
            self.gate.owe_boot();
            self.owed.notify_one();
        }
    }

    /// A start hook does nothing while its hypervisor still lists the guest that has just gone, so
    /// only a client shows that the boot took place. Never returns.
    pub async fn boot_while_owed(self: &Arc<Self>) {
        self.served().await;
        loop {
            let Some(age) = self.dir.age(Mark::Owed).filter(|age| *age < LATE_POWER_OFF) else {
                self.owed.notified().await;
                continue;
            };
            if tokio::time::timeout(age.max(OWED_PAUSE_MIN), self.owed.notified()).await.is_ok() {
                continue;
            }
            let boot = async {
                if !self.is_owed_boot() {
                    return Ok(());
                }
                self.dir.set(Mark::Started, false);
                self.start_now(true).await
            };
            if let Err(error) = self.exclusively(boot).await {
                tracing::warn!(%error, "cannot boot a guest again after a failed shut-down");
            }
        }
    }

    pub(super) fn is_owed_boot(&self) -> bool {
        self.dir.age(Mark::Owed).is_some_and(|age| age < LATE_POWER_OFF)
    }

    /// Never returns.
    pub async fn revive_if_late(self: &Arc<Self>) {
        self.served().await;
        // A start hook does nothing to a guest that runs.
        let is_off = || {
            self.is_foreign_in_doubt()
                || !self.is_on() && (!self.is_steered || self.dir.has(Mark::Off))
        };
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
            if was_off && self.dir.has(Mark::Late) && self.is_foreign_in_doubt() {
                tokio::time::sleep(DOUBT_PAUSE).await;
            }
        }
    }
}
