//! A launch whose QEMU the agent steers through its monitor.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use format::Root;
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::time::timeout;

use super::{Disks, Vm};
use crate::agent::boot_disk::{self, SECTOR};
use crate::agent::doorway::{Behind, Doorway};
use crate::agent::flash::Flash;
use crate::agent::{ability, clock, console};
use crate::hook::{Hook, Kind};
use crate::paths::{self, Mark};
use crate::qemu::{Guest, Machine, Phase, Wish};
use crate::{Assignment, HostError, Mode, VmSpec, grant, hook};

impl Vm {
    /// A guest that waits in a berth is connected already.
    pub(super) fn let_guest_in(&self, disks: &Disks) -> std::io::Result<()> {
        let behind = Behind::Disks(disks.clone(), self.served.clone(), self.throttles.clone());
        let own = self.doorway.lock().clone();
        let doorway = match own.or_else(|| self.host.berths.doorway(&self.assignment.guest_id())) {
            Some(doorway) => {
                doorway.lead_to(behind);
                doorway
            }
            None => Doorway::open(
                &self.dir.disk_socket(),
                &self.assignment.spec,
                behind,
                &self.host.stop,
            )?,
        };
        *self.doorway.lock() = Some(doorway);
        Ok(())
    }

    /// Serves the disks first, if a new agent has yet to.
    pub async fn flash(&self) -> Result<Arc<Flash>, HostError> {
        if self.disks().is_none() {
            self.serve().await?;
        }
        self.served_flash()
    }

    fn served_flash(&self) -> Result<Arc<Flash>, HostError> {
        self.doorway.lock().as_ref().map(|it| it.flash.clone()).ok_or_else(|| self.gone())
    }

    /// A guest that is refused stays off.
    async fn check_boot(&self, vm: &Assignment) -> Result<(), HostError> {
        let firmware = ability::firmware_fault(&self.host.config.firmware, &vm.spec);
        let firmware = firmware.filter(|_| vm.mode != Mode::DisksOnly);
        let Some(cause) = firmware.or(grant::lack(self.host.site.catalog(), vm).await?) else {
            return Ok(());
        };
        self.dir.set(Mark::Off, true);
        Err(self.give_boot_up(cause))
    }

    fn give_boot_up(&self, cause: impl ToString) -> HostError {
        self.set_put_off(false);
        self.did_not_start(cause)
    }

    pub(super) async fn start_qemu(self: &Arc<Self>, run: bool) -> Result<(), HostError> {
        let revised = self.revised();
        let spec = &revised.spec;
        let has_powered_off = self.dir.has(Mark::Ran) && self.dir.has(Mark::Off);
        let has_lost_memory = self.awaits_guest() && !has_powered_off;
        let running = self.guest();
        let boot_file = |blob: Option<Root>| {
            let blob =
                blob.filter(|_| running.is_none() && self.assignment.mode != Mode::DisksOnly);
            OptionFuture::from(
                blob.map(|blob| self.host.boot_file(blob, self.assignment.arriving.as_ref())),
            )
        };
        let (attached, kernel, initrd) =
            tokio::join!(self.attach(), boot_file(spec.kernel), boot_file(spec.initrd));
        attached?;
        let (kernel, initrd) = (kernel.transpose()?, initrd.transpose()?);
        let must_wait = run && self.must_wait().boxed().await?;
        let put_off = || {
            if run {
                self.set_put_off(true);
            }
            Ok(())
        };
        let guest = match running {
            Some(_) if must_wait => return put_off(),
            Some(guest) => guest,
            None => {
                let was_put_off = self.dir.has(Mark::Unbegun) && !self.dir.has(Mark::Off);
                self.check_boot(&revised).await?;
                self.dir.set(Mark::Off, false);
                self.begin_boot();
                self.dir.set(Mark::Arrived, false);
                if !was_put_off {
                    self.dir.set(Mark::Rebooted, has_lost_memory);
                }
                self.dir.set(Mark::Unbegun, true);
                if must_wait {
                    return put_off();
                }
                let Ok(boot_disk) = timeout(boot_disk::TIME_MAX, self.boot_disk(spec)).await else {
                    return put_off();
                };
                let machine = Machine {
                    spec,
                    boot_disk,
                    network: self.assignment.mode == Mode::Qemu { network: true },
                    kvm: self.host.kvm.borrow().unwrap_or(false),
                    cpu_model: self.host.config.cpu_model.as_deref(),
                    takes_over: None,
                    kernel: kernel.as_ref().map(|file| file.to_path_buf()),
                    initrd: initrd.as_ref().map(|file| file.to_path_buf()),
                    firmware: &self.host.config.firmware,
                    console: &paths::console(&self.host.consoles, &self.assignment.id()),
                    dir: &self.dir,
                };
                let spawned = self.spawn(&machine).await;
                let guest = Arc::new(spawned.map_err(|error| self.give_boot_up(error))?);
                self.fitted.fetch_max(revised.revision, Relaxed);
                self.guest.lock().insert(guest).clone()
            }
        };
        let earlier = run.then(|| *guest.wish.borrow());
        if run {
            self.hypervisor.start(&revised).await.map_err(|error| self.did_not_start(error))?;
        }
        if matches!(earlier, Some(Wish::Pause | Wish::Wait)) && self.assignment.guest.is_some() {
            tokio::spawn(self.clone().welcome(guest.clone()));
        }
        let is_ready = |phase: &_| *phase != Phase::Loading && !(run && *phase == Phase::Waiting);
        let flash = self.served_flash()?;
        tokio::select! {
            biased;
            phase = guest.reach(is_ready) => match phase {
                Phase::Gone(Some(cause)) => return Err(self.give_boot_up(cause)),
                _ if run => self.dir.set(Mark::Ran, true),
                _ => {}
            },
            () = flash.stalled() => {}
        }
        if run {
            self.set_put_off(false);
        }
        Ok(())
    }

    pub(super) async fn boot_disk(&self, spec: &VmSpec) -> usize {
        // The QEMU hook chooses for itself.
        if self.assignment.mode == Mode::DisksOnly {
            return 0;
        }
        let disks = self.disks().unwrap_or_default();
        let sector = async |i: usize| Some(disks.get(i)?.1.read(0, SECTOR).await.ok()?.concat());
        boot_disk::find(spec, sector).await
    }

    async fn spawn(&self, machine: &Machine<'_>) -> std::io::Result<Guest> {
        let (vm, config) = (&self.assignment, &self.host.config);
        if vm.mode != Mode::DisksOnly {
            console::begin_afresh(machine.console, self.first_disk());
            return Guest::spawn(config, machine).await;
        }
        let gone = || std::io::Error::other("the host no longer has a QEMU hook; `stop` it first");
        self.dir.set(Mark::Begun, false);
        let program = config.qemu_hook.as_ref().ok_or_else(gone)?;
        Guest::spawn_by_hook(program, &vm.flock, machine.spec, None, &self.dir).await
    }

    fn awaits_guest(&self) -> bool {
        self.guest.lock().is_none() && self.assignment.guest.is_some()
    }

    /// Finds the paused guest that a move has left here. If it is gone, the VM boots as after a crash.
    pub(super) async fn take_over(&self) {
        if !self.awaits_guest() {
            return;
        }
        self.await_earlier().await;
        let id = self.assignment.guest_id();
        console::keep_for(&paths::console(&self.host.consoles, &id), self.first_disk());
        match self.host.berths.take_guest(&id) {
            Some(guest) if matches!(*guest.phase.borrow(), Phase::Gone(_)) => {}
            Some(guest) => *self.guest.lock() = Some(guest),
            None => self.adopt().await,
        }
    }

    /// Lets a guest go on that lies paused for this launch. One that has gone is not booted.
    pub(super) async fn wake_paused(self: &Arc<Self>) -> Result<(), HostError> {
        self.take_over().boxed().await;
        let is_paused = self.guest().is_some_and(|guest| *guest.wish.borrow() != Wish::Run);
        if self.assignment.guest.is_some() && is_paused && !self.dir.has(Mark::Off) {
            self.start_now(true).boxed().await?;
        }
        Ok(())
    }

    /// Mends the clock of a guest that was paused, once it runs, and draws its traffic here.
    async fn welcome(self: Arc<Self>, guest: Arc<Guest>) {
        if guest.reach(|phase| *phase == Phase::Running).await == Phase::Running {
            let (stepped, ()) = tokio::join!(clock::catch_up(&self.dir), self.announce(&guest));
            if let Err(error) = stepped {
                tracing::warn!(vm = %self.name(), %error, "cannot step a guest's clock past its pause");
            }
        }
    }

    async fn announce(&self, guest: &Guest) {
        if !self.dir.has(Mark::Arrived) {
            return;
        }
        _ = guest.announce().await;
        if let Some(program) = &self.host.config.arrive_hook {
            let hook = Hook::for_launch(program, &self.revised(), &self.host.run_dir);
            if let Err(cause) = hook.run(Kind::Start, hook::START_TIME_MAX, &self.dir).await {
                tracing::warn!(vm = %self.name(), %cause, "the arrive hook failed");
                *self.error.lock() = Some(format!("its arrive hook failed: {cause}"));
            }
        }
        self.dir.set(Mark::Arrived, false);
    }

    fn first_disk(&self) -> &str {
        self.assignment.disks.first().map_or("", String::as_str)
    }
}
