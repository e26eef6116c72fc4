//! What others may ask about a guest. None of it changes anything, or waits for an action.

use std::time::Duration;

use tokio::time::{Instant, timeout};

use super::Vm;
use super::machine::{GRACE, LOOKS, Machine};
use super::readiness::Readiness;
use super::state::{LATE_POWER_OFF, Life};
use crate::agent::freezer::Presence;
use crate::hypervisor::{Doubt, Seen};
use crate::qemu::Phase;
use crate::status::MEMORY_LOST;
use crate::wire::Report;
use crate::{Awaited, HostError, Unsaved, VmState, Want};

const CUT_OFF: &str = "its disks were fenced under a client, which then got errors; if the guest hangs, destroy it, and `launch` it";

impl Vm {
    /// Waits until the task has found out what an earlier agent or launch has left.
    pub async fn machine(&self) -> Option<Machine> {
        self.show(|_| true).await
    }

    /// `None` if the launch ends first.
    pub(super) async fn show(&self, is_awaited: impl Fn(&Machine) -> bool) -> Option<Machine> {
        let mut shown = self.shown.subscribe();
        let awaited =
            async { shown.wait_for(|it| it.as_ref().is_some_and(&is_awaited)).await.ok()?.clone() };
        self.ended.run_until_cancelled(awaited).await?
    }

    /// Reports once something has come of `want`, or another has replaced it, or `patience` is over.
    pub async fn follow(&self, want: Want, patience: Duration) -> Report {
        self.want(want);
        let is_settled =
            |it: &Machine| (it.want.serial, it.outcome().is_some()) > (want.serial, false);
        let outcome = match timeout(patience, self.show(is_settled)).await {
            Ok(Some(machine)) => {
                machine.outcome().filter(|_| machine.want.serial == want.serial).cloned()
            }
            Ok(None) => Some(Err(self.gone())),
            Err(_) => None,
        };
        Report { outcome, ..self.report() }
    }

    /// Fails if a shut-down could bring no proof, or would leave writes behind. Returns whether there is a way to ask the guest.
    pub async fn check_shut_down(&self) -> Result<bool, HostError> {
        self.machine().await;
        // A busy hypervisor has until the guest's end, when this is checked again.
        self.check_disks(GRACE, false).await?;
        let (can_ask, deadline) = (self.hypervisor.abilities().stops, Instant::now() + GRACE);
        let mut pauses = LOOKS;
        while let Some(doubt) = self.doubt().await.filter(|it| !(can_ask && it.may_pass())) {
            if Instant::now() >= deadline {
                return Err(HostError::InUse {
                    vm: self.name(),
                    host: self.host.me.clone(),
                    doubt,
                });
            }
            pauses.wait().await;
        }
        Ok(can_ask)
    }

    /// Whether the guest is known to be off though nobody asked it to be.
    pub async fn has_powered_off(&self) -> bool {
        let Some(machine) = self.machine().await else { return false };
        let may_have = !self.is_steered
            && self.hypervisor.abilities().starts
            && machine.state.life == Life::Begun
            && !machine.state.may_obey(self.host.now());
        (machine.is_over() || may_have)
            && self.left_behind().is_ok()
            && matches!(self.observe().await, Seen::Off | Seen::Halted(_))
    }

    /// Whether it has proof that no guest is on, and that no client has the disks.
    pub async fn is_vacant(&self) -> bool {
        self.machine().await.is_some() && self.doubt().await.is_none()
    }

    /// Whether only the stop hook can end what it leaves.
    pub fn may_leave_guest(&self) -> bool {
        !self.is_steered && !self.shown.borrow().as_ref().is_some_and(|it| it.state.is_shut)
    }

    pub fn is_unbegun(&self) -> bool {
        self.shown.borrow().as_ref().is_some_and(|it| it.state.life == Life::Unbegun)
            && self.lost_qemu.lock().is_none()
    }

    /// With or without its monitor.
    pub(super) fn has_qemu(&self) -> bool {
        self.guest().is_some() || self.lost_qemu.lock().is_some_and(|it| !it.has_ended())
    }

    pub async fn presence(&self) -> Presence {
        let is_known = self.machine().await.is_some();
        match self.is_unbegun() {
            true => Presence::Unbegun,
            false if is_known && !self.has_qemu() => Presence::Off,
            false => Presence::MayRun,
        }
    }

    /// How much longer the guest may obey a shut-down that was given up.
    pub fn late_for(&self) -> Option<Duration> {
        let until = self.shown.borrow().as_ref()?.state.obeys_until?;
        Some(until.checked_sub(self.host.now())?.min(LATE_POWER_OFF))
    }

    pub fn report(&self) -> Report {
        let Some(machine) = self.shown.borrow().clone() else { return Report::default() };
        let (Machine { state: known, want, .. }, is_served) = (&machine, self.disks().is_some());
        let is_stalled = self.doorway.lock().as_ref().is_some_and(|it| it.flash.is_stalled());
        let state = match self.phase() {
            Some(Phase::Gone(_)) => VmState::Off,
            Some(_) if is_stalled => VmState::Stalled,
            Some(Phase::Running) if is_served => VmState::Running,
            Some(Phase::Running | Phase::Stalled) => VmState::Stalled,
            // Its QEMU has yet to answer a new agent. One that is starting has no memory to lose.
            Some(Phase::Loading) if known.life != Life::Unbegun => VmState::Stalled,
            None if known.is_shut || machine.is_over() => VmState::Off,
            None if is_served && self.has_qemu() => VmState::Stalled,
            None if !self.is_steered && is_served => VmState::Serving,
            None | Some(Phase::Loading | Phase::Waiting) => VmState::Starting,
        };
        let awaits = match known.life {
            Life::Unbegun if machine.is_delayed && !want.power.is_off() => Some(Awaited::Sectors),
            Life::Unbegun if want.power.is_waiting() => Some(Awaited::Turn),
            _ => None,
        };
        let last_words = if let Some(Phase::Gone(fault)) = self.phase() { fault } else { None };
        let readiness = self.readiness();
        let has_failed =
            known.life == Life::Failed || (known.life == Life::Ended && known.has_died);
        let error = (last_words.or(machine.disk_fault.clone()).or(machine.fault.clone()))
            .or(has_failed.then(|| "its QEMU died or did not start; `launch` it again".into()))
            .or(awaits.map(|it| it.to_string()))
            .or_else(|| self.foreign_disk_warning(state))
            .or(self.network_fault.lock().clone())
            .or(self.warning.lock().clone())
            .or(readiness.as_ref().and_then(Readiness::complaint))
            .or(known.has_lost_memory.then(|| MEMORY_LOST.into()))
            .or_else(|| self.advice().filter(|_| !known.is_shut));
        let stop = known.stop.filter(|(serial, _)| *serial == want.serial);
        let time_left = stop.map(|(_, end)| end.saturating_sub(self.host.now()));
        let has_lost_memory = known.has_lost_memory;
        // Someone else's guest may be owed a start, and be on all the same.
        let is_untouched =
            || !self.was_foreign && !is_served && self.gate.tickets.doubt().is_none();
        let is_unbegun = matches!(known.life, Life::Unbegun | Life::Failed)
            && (self.is_steered || known.is_shut || is_untouched())
            && self.left_behind().is_ok();
        Report {
            state,
            is_served,
            awaits,
            has_lost_memory,
            is_unbegun,
            has_begun: matches!(known.life, Life::Begun | Life::Ended),
            is_ready: readiness.as_ref().map(|it| *it == Readiness::Ready),
            is_awaited: readiness == Some(Readiness::Awaited) && !self.has_moved_in(),
            error,
            time_left,
            outcome: None,
        }
    }

    fn foreign_disk_warning(&self, state: VmState) -> Option<String> {
        let disk = self.last_foreign_disk()?;
        Some(if state == VmState::Off { Unsaved::Left(disk).to_string() } else { disk.to_string() })
    }

    /// What the operator should know of someone else's guest.
    fn advice(&self) -> Option<String> {
        let lack = self.host.config.lacks_status_hook().then(|| Doubt::NoStatusHook.to_string());
        self.gate
            .tickets
            .has_cut_off()
            .then(|| CUT_OFF.into())
            .or(lack)
            .filter(|_| !self.is_steered)
    }
}
