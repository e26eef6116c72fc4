//! What a guest is owed when its shut-down comes to nothing.
//!
//! Marks record it, so that it outlasts the agent and whoever asked for the shut-down.

use std::sync::Arc;
use std::time::Duration;

use super::Vm;
use crate::hypervisor::Seen;
use crate::paths::{self, Mark};
use crate::wire::Power;
use crate::{Assignment, HostError};

/// After a shut-down that failed, a guest that powers off within this time is taken to be obeying
/// it late, and is booted again.
const LATE_POWER_OFF: Duration = Duration::from_secs(600);
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Vm {
    /// By the marks alone, which do not show that someone else's guest has powered itself off.
    pub fn power(&self) -> Power {
        self.power_given(&Seen::On)
    }

    pub async fn observed_power(&self) -> Power {
        match self.power() {
            power if power == self.power_given(&Seen::Off) => power,
            _ => self.power_given(&self.observe().await),
        }
    }

    fn power_given(&self, seen: &Seen) -> Power {
        // Without a start hook, whoever starts the guest also decides whether to, and needs its disks.
        let was_started = self.dir.has(Mark::Started) && self.hypervisor.abilities().starts;
        let is_off = self.dir.has(Mark::Off) || was_started && *seen == Seen::Off;
        match is_off && !self.dir.has(Mark::Late) {
            _ if self.dir.has(Mark::Asked) => Power::Asked,
            true => Power::Off,
            false => Power::On,
        }
    }

    /// Marks a new folder as the launch's last one was, unless the guest has been started since.
    pub async fn inherit_power(&self, power: Power) -> Result<(), HostError> {
        let mark = async {
            if power != Power::On && self.is_steered && self.guest().is_none() {
                paths::create_private(&self.dir.0).map_err(|error| self.did_not_start(error))?;
                self.dir.set(Mark::Off, true);
                self.dir.set(Mark::Asked, power == Power::Asked);
            }
            Ok(())
        };
        self.exclusively(mark).await
    }

    /// Before the guest is asked to shut down.
    pub(super) fn note_asked(&self, seen: &Seen) -> std::io::Result<()> {
        if self.power_given(seen) == Power::On {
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
            self.start_now(true).await
        };
        self.exclusively(honour).await
    }

    /// Never returns.
    pub async fn revive_if_late(self: &Arc<Self>) {
        self.served().await;
        let has_obeyed = || async {
            // A later shut-down may have asked for this after all.
            self.dir.has(Mark::Late)
                && (!self.is_steered || self.dir.has(Mark::Off))
                && self.observe().await == Seen::Off
        };
        loop {
            match self.dir.age(Mark::Late) {
                None => self.reprieved.notified().await,
                Some(age) if age > LATE_POWER_OFF => self.dir.set(Mark::Late, false),
                Some(_) => {}
            }
            // Seen a while before too, which lets a forced stop that has asked first end the launch.
            let had_obeyed = has_obeyed().await;
            tokio::time::sleep(LOOK_EVERY).await;
            let revive =
                async { if has_obeyed().await { self.start_now(true).await } else { Ok(()) } };
            if had_obeyed && let Err(error) = self.exclusively(revive).await {
                tracing::warn!(%error, "cannot boot a guest that shut down late");
            }
        }
    }
}
