//! A launch whose disks are used by someone else's hypervisor, which only hooks can start and stop.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, timeout};

use super::Vm;
use crate::paths::Mark;
use crate::{HostError, hook};

/// Lets a client that has just hung up be seen to have gone.
const HANG_UP_GRACE: Duration = Duration::from_secs(2);

impl Vm {
    pub(super) async fn start_foreign(&self, run: bool) -> Result<(), HostError> {
        self.attach().await?;
        self.occupy().await?;
        self.dir.set(Mark::Off, false);
        self.gate.open();
        if run && !self.dir.has(Mark::Started) {
            self.begin_boot();
            self.dir.set(Mark::Left, false);
            if let Some(program) = &self.host.config.start_hook {
                let ran = self.hook(program).run_within(hook::START_TIME_MAX, &self.dir).await;
                ran.map_err(|cause| self.did_not_start(cause))?;
            }
            self.dir.set(Mark::Started, true);
        }
        Ok(())
    }

    /// Fails while a hypervisor is connected that the agent has no means to stop.
    pub async fn check_shut_down(&self) -> Result<(), HostError> {
        if self.is_steered || self.host.config.stop_hook.is_some() {
            return Ok(());
        }
        self.await_returning_client().await?;
        timeout(HANG_UP_GRACE, self.gate.vacant()).await.map_err(|_| self.in_use())
    }

    async fn await_returning_client(&self) -> Result<(), HostError> {
        if self.dir.has(Mark::Connected) {
            self.serve().await?;
        }
        while self.expected_back.get().is_some_and(|until| Instant::now() < *until)
            && self.dir.has(Mark::Connected)
            && self.gate.vacant().now_or_never().is_some()
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        Ok(())
    }

    fn in_use(&self) -> HostError {
        HostError::InUse { vm: self.name(), host: self.host.me.clone() }
    }

    pub(super) async fn shut_down_foreign(&self, limit: Duration) -> Result<(), HostError> {
        let Some(program) = &self.host.config.stop_hook else {
            return timeout(HANG_UP_GRACE, self.gate.shut_when_vacant())
                .await
                .map_err(|_| self.in_use());
        };
        let stop = async {
            if self.dir.has(Mark::Started) || self.dir.has(Mark::Connected) {
                let failed = |cause| HostError::HookFailed {
                    vm: self.name(),
                    host: self.host.me.clone(),
                    cause,
                };
                self.hook(program).run(&self.dir).await.map_err(failed)?;
            }
            self.gate.shut_when_vacant().await;
            self.dir.set(Mark::Started, false);
            Ok(())
        };
        timeout(limit, stop)
            .await
            .unwrap_or(Err(HostError::StillRunning { vm: self.name(), timeout: limit }))
    }

    pub(super) async fn occupy(&self) -> Result<(), HostError> {
        self.occupancy.occupy(self.host.site.catalog(), &self.assignment).await?;
        let knows_all = self.occupancy.has_seen_every_writer();
        self.gate.keep_tickets(knows_all).map_err(|error| self.did_not_start(error))
    }

    /// Leaves the socket to the next launch, unless a writer may yet dial it. The gate is shut.
    pub(super) async fn vacate(&self, was_unused: bool) -> Result<(), HostError> {
        if self.gate.may_be_dialled() {
            return Ok(());
        }
        self.occupancy.vacate(self.host.site.catalog(), &self.assignment, was_unused).await
    }
}
