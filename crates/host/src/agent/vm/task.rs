//! The one task that changes a guest's power. It feeds the [`Machine`], and does as that says.

use std::sync::Arc;
use std::time::Duration;

use catalog::Txn;
use futures::FutureExt;
use futures::future::{Fuse, OptionFuture};
use tokio::time::{sleep, timeout};

use super::Vm;
use super::machine::{Action, Event, Machine};
use super::state::{Life, State};
use crate::agent::persist;
use crate::hook::HookError;
use crate::hypervisor::{Doubt, Seen};
use crate::qemu::Phase;
use crate::record::VmId;
use crate::{Assignment, FailedStart, HostError, Power};

const FILE_RETRY_PAUSE: Duration = Duration::from_secs(1);
/// For QEMU to say that its guest runs. It goes on being told to.
const START_TIME_MAX: Duration = Duration::from_secs(30);

impl Vm {
    /// Never returns.
    pub async fn reconcile(self: &Arc<Self>) {
        self.await_earlier().await;
        self.recall_foreign_disk();
        self.find_guest().await;
        let vm = &self.assignment;
        let mut saved = loop {
            match State::load(&self.dir, vm, self.host.now()) {
                Some(saved) => break saved,
                None => sleep(FILE_RETRY_PAUSE).await,
            }
        };
        let now = self.host.now();
        let mut machine = Machine::new(vm, self.hypervisor.abilities(), saved.clone(), now);
        if self.is_inherited && vm.has_leaders() {
            machine.await_turn_to_boot(self.has_qemu());
        }
        let (mut wants, mut doing) = (self.wants.subscribe(), Fuse::terminated());
        let (mut event, mut phase) = (Event::Wanted(*wants.borrow_and_update()), self.phase());
        loop {
            let now = self.host.now();
            tracing::trace!(vm = %vm.spec.name, ?event);
            let action = machine.step(event, now);
            if machine.state != saved {
                match machine.state.save(&self.dir) {
                    Ok(()) => saved = machine.state.clone(),
                    Err(error) => {
                        tracing::warn!(%error, "cannot save a VM's state for the next agent")
                    }
                }
            }
            if action.is_some() || machine.doing.is_none() {
                let is_boot = machine.state.life == Life::Unbegun;
                doing =
                    action.map_or(Fuse::terminated(), |it| self.act(it, is_boot).boxed().fuse());
                self.gate.set_shut(machine.state.is_shut);
            }
            if action == Some(Action::Look) {
                phase = self.phase();
            }
            let unsaved = (machine.state != saved).then_some(FILE_RETRY_PAUSE);
            let rest = machine.alarm().map(|at| at.saturating_sub(now)).into_iter().chain(unsaved);
            self.shown.send_replace(Some(machine.clone()));
            event = tokio::select! {
                biased;
                Ok(()) = wants.changed() => Event::Wanted(*wants.borrow_and_update()),
                Some(now) = self.other_phase(phase.clone()) => {
                    phase = Some(now);
                    Event::Changed
                }
                outcome = &mut doing => outcome.unwrap_or_else(Event::Failed),
                () = self.announced.notified() => {
                    machine.state.is_unannounced = false;
                    Event::Tick
                }
                Some(()) = OptionFuture::from(rest.min().map(sleep)) => Event::Tick,
            };
        }
    }

    /// Keeps the catalog's record of the guest's power-off up to date. Never returns.
    pub async fn record_power_off(&self) {
        let (vm, mut recorded) = (&self.assignment, self.assignment.power_off.clone());
        while self.is_steered
            && let Some(machine) = self.show(|it| it.state.power_off(vm) != recorded).await
        {
            recorded = machine.state.power_off(vm);
            let power_off = &recorded;
            let write = |tx: Txn| async move {
                let now = tx.get::<Assignment>(&vm.id().key()).await?;
                if let Some(now) = now.filter(|now| now.launch == vm.launch) {
                    Assignment { power_off: power_off.clone(), ..now }.save(&tx);
                }
                Ok(())
            };
            Box::pin(persist(|| self.host.site.catalog().transact(write))).await;
        }
        std::future::pending().await
    }

    /// Tells the site of each want under which the guest did not start, as after this host's reboot. Never returns.
    pub async fn report_failed_starts(&self) {
        let (id, mut reported) = (self.assignment.id(), None);
        let failure = |it: &Machine| match it.outcome() {
            Some(Err(error @ HostError::DidNotStart { .. })) => Some(error.to_string()),
            _ => None,
        };
        while !crate::is_rehearsal(&id.flock)
            && let Some(machine) =
                self.show(|it| Some(it.want.serial) != reported && failure(it).is_some()).await
        {
            reported = Some(machine.want.serial);
            let (VmId { flock, vm, launch }, key) = (id.clone(), &id.key());
            let record =
                &FailedStart { flock, vm, launch, cause: failure(&machine).unwrap_or_default() };
            persist(|| async { Ok(self.host.site.catalog().put(key, record).await?) }).await;
        }
        std::future::pending().await
    }

    async fn other_phase(&self, known: Option<Phase>) -> Option<Phase> {
        let mut phases = self.guest.lock().as_ref()?.phase.clone();
        phases.wait_for(|now| Some(now) != known.as_ref()).await.ok().as_deref().cloned()
    }

    async fn act(self: &Arc<Self>, action: Action, is_boot: bool) -> Result<Event, HostError> {
        match action {
            Action::Serve => {
                // It may be dropped, and an attachment must not be.
                let vm = self.clone();
                tokio::spawn(async move { vm.serve().await }).await.map_err(|_| self.gone())??;
            }
            Action::Look => return Ok(Event::Seen(self.observe().await)),
            Action::Glance(limit) => {
                let silence = Seen::Unknown(Doubt::Status(HookError::Busy));
                return Ok(Event::Seen(timeout(limit, self.observe()).await.unwrap_or(silence)));
            }
            Action::Adopt => self.find_guest().await,
            Action::Load { is_patient } => return self.load(is_patient).await,
            Action::Spawn => self.spawn().await?,
            Action::Start => self.start(is_boot).await?,
            Action::Ask { limit } => {
                let is_forced =
                    matches!(self.wants.borrow().power, Power::Off { is_forced: true, .. });
                let asked = self.hypervisor.ask_to_stop(&self.revised(), limit, is_forced).await;
                if let Err(HookError::Failed(cause)) = asked {
                    let (vm, host) = (self.name(), self.host.me.clone());
                    return Err(HostError::HookFailed { vm, host, cause });
                }
            }
            Action::StopAsking => self.hypervisor.stop_asking().await,
            Action::Prove => {
                if let Some(doubt) = self.shut_gate().await {
                    return Ok(Event::Doubted(doubt));
                }
                self.left_behind()
                    .map_err(|cause| HostError::Unsaved { vm: self.name(), cause })?;
            }
            Action::Kill => _ = self.hypervisor.kill().await,
        }
        Ok(Event::Done)
    }

    async fn start(self: &Arc<Self>, is_boot: bool) -> Result<(), HostError> {
        let has_run = || match self.is_steered {
            true => {
                self.has_moved_in() || matches!(self.phase(), Some(Phase::Running | Phase::Stalled))
            }
            false => self.gate.tickets.has_user(),
        };
        if !has_run() {
            self.require_still_home(false, has_run).await?;
        }
        self.heed_grants_before_start().await?;
        if is_boot && !self.is_steered {
            // The guest would find its disks as they were before the overlay.
            self.left_behind().map_err(|cause| self.did_not_start(cause))?;
        }
        if is_boot && self.gate.is_vacant() {
            self.begin_boot();
        }
        self.hypervisor.start(&self.revised()).await.map_err(|error| self.did_not_start(error))?;
        let Some(guest) = self.guest.lock().clone() else { return Ok(()) };
        if self.has_moved_in() {
            tokio::spawn(
                self.ended.clone().run_until_cancelled_owned(self.clone().welcome(guest.clone())),
            );
        }
        drop(std::mem::take(&mut *self.loaded.lock()));
        let flash = self.served_flash()?;
        let runs = guest.reach(|phase| !matches!(phase, Phase::Loading | Phase::Waiting));
        tokio::select! {
            biased;
            phase = timeout(START_TIME_MAX, runs) => match phase {
                Ok(Phase::Gone(Some(cause))) => Err(self.did_not_start(cause)),
                _ => Ok(()),
            },
            () = flash.stalled() => Ok(()),
        }
    }

    pub(super) async fn observe(&self) -> Seen {
        let seen = self.hypervisor.observe(&self.revised()).await;
        if seen == Seen::Off {
            self.gate.tickets.forget_cut_off();
        }
        seen
    }

    /// `None` if the guest is off and no other client is at work.
    pub(super) async fn doubt(&self) -> Option<Doubt> {
        match self.observe().await {
            Seen::Off => (!self.gate.is_vacant()).then_some(Doubt::Connected),
            Seen::Unknown(doubt) => Some(doubt),
            Seen::Loading | Seen::Ready | Seen::On | Seen::Halted(_) => Some(Doubt::On),
        }
    }

    async fn shut_gate(&self) -> Option<Doubt> {
        if let doubt @ Some(_) = self.doubt().await {
            return doubt;
        }
        // Only what is seen with the gate shut is still true afterwards.
        if self.gate.shut_if_vacant() { self.doubt().await } else { Some(Doubt::Connected) }
    }
}
