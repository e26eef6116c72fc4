//! A launch whose disks are used by someone else's hypervisor, which only hooks can start and stop.

use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::{RECONNECT_GRACE, Vm};
use crate::agent::process::Process;
use crate::hook::Trace;
use crate::paths::Mark;
use crate::{HostError, hook, qemu};

/// Lets a client that has just hung up be seen to have gone.
const HANG_UP_GRACE: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(50);

impl Vm {
    pub(super) async fn start_foreign(&self, run: bool) -> Result<(), HostError> {
        self.attach().await?;
        self.occupy().await?;
        self.dir.set(Mark::Off, false);
        self.gate.open();
        if run && !self.dir.has(Mark::Started) {
            self.await_earlier_start().await;
            self.begin_boot();
            self.gate.expect_hypervisor();
            self.dir.set(Mark::Left, false);
            if let Some(program) = &self.host.config.start_hook {
                self.dir.set(Mark::Starting, true);
                // Killing it half way would leave its children to race its next run.
                let hook = self.hook(program).traced(Trace::of_start(&self.dir)).lasting();
                let ran = hook.run_within(hook::START_TIME_MAX, &self.dir).await;
                self.end_start_hook();
                ran.inspect_err(|_| self.dir.set(Mark::Owed, false))
                    .map_err(|cause| self.did_not_start(cause))?;
            }
            self.dir.set(Mark::Started, true);
            self.dir.set(Mark::Starting, false);
        }
        Ok(())
    }

    /// Lets a start hook finish that was begun before a restart or a fence, and says if there was one.
    async fn await_earlier_start(&self) -> bool {
        let trace = Trace::of_start(&self.dir);
        let exists = trace.exists();
        let _or_it_is_killed = timeout(hook::START_TIME_MAX, trace.ended()).await;
        self.end_start_hook();
        exists
    }

    /// Its children are spared if one of them may be a guest that has its disks.
    fn end_start_hook(&self) {
        Trace::of_start(&self.dir).end(self.gate.is_vacant() && !self.dir.has(Mark::Connected));
    }

    /// Without a start hook, whoever starts the guest also decides whether to, and needs its disks.
    pub(super) fn has_foreign_powered_off(&self) -> bool {
        self.host.config.start_hook.is_some()
            && self.dir.has(Mark::Started)
            && self.gate.has_hypervisor_ended()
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
            && self.gate.is_vacant()
        {
            tokio::time::sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    /// A guest that an earlier agent hung up on dials again only when it next uses a disk, as it will
    /// to shut down. Once it seems to have come and gone, or the processes that were `asked` have
    /// ended, whoever else is expected gets only a grace, which ends well before `deadline`.
    async fn await_absent_guest(&self, asked: &[Process], deadline: Instant) {
        let mut grace_end = None;
        loop {
            self.gate.vacant().await;
            if !self.gate.has_running_hypervisor() {
                let now = Instant::now();
                let have_ended = !asked.is_empty() && asked.iter().all(|it| it.has_ended());
                if have_ended || self.gate.has_sign_of_guest() {
                    grace_end.get_or_insert(now + RECONNECT_GRACE.min((deadline - now) / 2));
                }
                if !self.gate.is_in_use() || grace_end.is_some_and(|end| end <= now) {
                    return;
                }
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// Whether a guest counts as on only because nothing shows that it is off.
    pub(super) fn is_foreign_in_doubt(&self) -> bool {
        !self.is_steered
            && self.gate.is_vacant()
            && self.gate.is_in_use()
            && !self.gate.has_running_hypervisor()
    }

    /// For a fenced launch that will not be served again.
    pub fn forget_clients(&self) {
        if !self.is_steered {
            qemu::clear_away(&self.dir, true, &self.host.stop);
        }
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
        let deadline = Instant::now() + limit;
        let stop = async {
            let was_starting = self.await_earlier_start().await;
            let asked = self.gate.lasting_absentees().await;
            if !self.gate.is_vacant() {
                self.gate.note_sign_of_guest();
            }
            if was_starting || self.dir.has(Mark::Started) || self.dir.has(Mark::Connected) {
                let failed = |cause| HostError::HookFailed {
                    vm: self.name(),
                    host: self.host.me.clone(),
                    cause,
                };
                let hook = self.hook(program).traced(Trace::of_stop(&self.dir));
                hook.run(&self.dir).await.map_err(failed)?;
            }
            self.await_absent_guest(&asked, deadline).await;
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
        let guess = || {
            let qemu = Process::told_of(&self.host.run_dir.socket(&self.assignment))?;
            Some((qemu, self.assignment.spec.disks.first()?.name.clone()))
        };
        self.gate.keep_tickets(knows_all, guess).map_err(|error| self.did_not_start(error))
    }

    /// Leaves the socket to the next launch, unless a writer may yet dial it. The gate is shut.
    pub(super) async fn vacate(&self, was_unused: bool) -> Result<(), HostError> {
        // Only a shut-down shows that a start hook's hypervisor is not still on its way.
        let is_unasked =
            was_unused && self.host.config.start_hook.is_some() && self.dir.has(Mark::Started);
        if is_unasked || self.dir.has(Mark::Starting) || self.gate.may_be_dialled() {
            return Ok(());
        }
        self.occupancy.vacate(self.host.site.catalog(), &self.assignment, was_unused).await
    }
}
