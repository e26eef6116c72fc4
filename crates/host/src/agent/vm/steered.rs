//! A launch whose QEMU the agent steers through its monitor.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use format::Root;
use futures::future::OptionFuture;
use tempfile::TempPath;
use tokio::time::{sleep, timeout};

use super::machine::Event;
use super::{Disks, Vm};
use crate::agent::boot_disk::{self, SECTOR};
use crate::agent::doorway::{Behind, Doorway};
use crate::agent::flash::Flash;
use crate::agent::{ability, clock, console};
use crate::paths::{self, Mark};
use crate::process::Process;
use crate::qemu::{Guest, Machine, Phase, cell, lost, note_origin};
use crate::{HostError, Mode, bind_for_group};

const REDIAL_PAUSE: Duration = Duration::from_millis(100);
const REDIALS_MAX: usize = 50;

/// What QEMU needs, apart from the disks.
#[derive(Default)]
pub struct Loaded {
    kernel: Option<Arc<TempPath>>,
    initrd: Option<Arc<TempPath>>,
    boot_disk: usize,
}

impl Vm {
    /// A guest that waits in transit is connected already.
    pub(super) fn let_guest_in(&self, disks: &Disks) -> std::io::Result<()> {
        let behind = Behind::Disks(disks.clone(), self.served.clone(), self.throttles.clone());
        let own = self.doorway.lock().clone();
        let doorway = match own.or_else(|| self.host.transits.doorway(&self.assignment.guest_id()))
        {
            Some(doorway) => {
                doorway.lead_to(behind);
                doorway
            }
            None => {
                let (vm, mut sockets) =
                    (&self.assignment, vec![bind_for_group(&self.dir.disk_socket())?]);
                sockets.extend(self.own_qemu().and_then(cell::listen).transpose()?);
                Doorway::open(sockets, &vm.flock, &vm.spec, behind, &self.host.stop)
            }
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

    pub(super) fn served_flash(&self) -> Result<Arc<Flash>, HostError> {
        self.doorway.lock().as_ref().map(|it| it.flash.clone()).ok_or_else(|| self.gone())
    }

    /// Connects a hooked guest to the disks that it has not used since this agent began.
    pub async fn reconnect(&self, guest: &Guest) -> std::io::Result<()> {
        let doorway = self.doorway.lock().clone().filter(|_| guest.is_hooked);
        let Some((doorway, disks)) = doorway.zip(self.disks()) else { return Ok(()) };
        for _ in 0..REDIALS_MAX {
            let names = disks.iter().map(|(name, _)| name);
            let unopened = Vec::from_iter(names.filter(|name| !doorway.was_opened(name)));
            if unopened.is_empty() || !guest.redial(&unopened).await? {
                break;
            }
            sleep(REDIAL_PAUSE).await;
        }
        Ok(())
    }

    /// Takes on the QEMU that a move or an earlier agent has left here.
    pub(super) async fn find_guest(&self) {
        if !self.is_steered {
            return;
        }
        let id = self.assignment.guest_id();
        if self.assignment.guest.is_some() {
            console::keep_for(&paths::console(&self.host.consoles, &id), self.first_disk());
        }
        let guest = match self.host.transits.take_guest(&id) {
            None => Guest::adopt(&self.dir).await.map(Arc::new).inspect(|guest| {
                // An earlier agent may have died while it was sending the guest.
                let (guest, leaving) = (guest.clone(), self.leaving.clone());
                let tidy = async move { guest.tidy(&leaving).await };
                tokio::spawn(self.ended.clone().run_until_cancelled_owned(tidy));
            }),
            paused => paused,
        };
        // Its folder may have been removed or copied, and a second QEMU would share its disks.
        let may_have_run = self.is_inherited && !self.dir.has(Mark::Unsealed);
        if guest.is_none() && may_have_run && self.shown.borrow().is_none() {
            let lost = self.find_lost_qemu().await;
            *self.lost_qemu.lock() = lost.or_else(|| lost::noted(&self.dir));
        }
        *self.guest.lock() = guest;
    }

    async fn find_lost_qemu(&self) -> Option<Process> {
        let (_, qemu) = *self.host.earlier_qemus().await.get(&self.dir.name())?;
        let vm = &self.assignment;
        let hook = self.host.config.qemu_hook.as_ref().filter(|_| vm.mode == Mode::DisksOnly);
        let _or_only_this_agent_knows = lost::note(&self.dir, qemu).and_then(|()| {
            hook.map_or(Ok(()), |hook| note_origin(hook, &vm.flock, &vm.spec.name, &self.dir))
        });
        Some(qemu)
    }

    pub(super) async fn load(&self, is_patient: bool) -> Result<Event, HostError> {
        let (vm, disks) = (self.revised(), self.disks().unwrap_or_default());
        // The QEMU hook sees to all this itself.
        if vm.mode == Mode::DisksOnly {
            self.begin_boot();
            return Ok(Event::Done);
        }
        if self.is_inherited {
            drop(self.host.kvm.clone().wait_for(Option::is_some).await);
        }
        let boot_file = |blob: Option<Root>| {
            OptionFuture::from(blob.map(|blob| self.host.boot_file(blob, vm.arriving.as_ref())))
        };
        let (kernel, initrd) = tokio::join!(boot_file(vm.spec.kernel), boot_file(vm.spec.initrd));
        let (kernel, initrd) = (kernel.transpose()?, initrd.transpose()?);
        self.begin_boot();
        let sector = async |i: usize| Some(disks.get(i)?.1.read(0, SECTOR).await.ok()?.concat());
        let patience = if is_patient { Duration::MAX } else { boot_disk::TIME_MAX };
        let Ok(boot_disk) = timeout(patience, boot_disk::find(&vm.spec, sector)).await else {
            return Ok(Event::Delayed);
        };
        *self.loaded.lock() = Loaded { kernel, initrd, boot_disk };
        Ok(Event::Done)
    }

    pub(super) async fn spawn(&self) -> Result<(), HostError> {
        let Loaded { kernel, initrd, boot_disk } = std::mem::take(&mut *self.loaded.lock());
        // Held, so that a new disk is either on its command line or plugged in afterwards.
        let _turn = self.serving.lock().await;
        let (vm, config) = (self.attach().await?, &self.host.config);
        let firmware = ability::firmware_fault(&config.firmware, &vm.spec);
        let firmware = firmware.filter(|_| vm.mode != Mode::DisksOnly);
        let grants = self.grants().await?;
        if let Some(cause) = firmware.or(grants.lack(self.cards())) {
            return Err(self.did_not_start(cause));
        }
        self.dir.set(Mark::Ready, false);
        let spawned = match (vm.mode, &config.qemu_hook) {
            (Mode::Qemu { network }, _) => {
                let machine = Machine {
                    spec: &vm.spec,
                    boot_disk,
                    network,
                    is_private: crate::is_rehearsal(&vm.flock),
                    grants,
                    kvm: self.host.kvm.borrow().unwrap_or(false),
                    cpu_model: config.cpu_model.as_deref(),
                    takes_over: None,
                    kernel: kernel.as_ref().map(|file| file.to_path_buf()),
                    initrd: initrd.as_ref().map(|file| file.to_path_buf()),
                    firmware: &config.firmware,
                    console: &paths::console(&self.host.consoles, &vm.id()),
                    dir: &self.dir,
                    secrets: &self.host.secrets(),
                };
                console::begin_afresh(machine.console, self.first_disk());
                Guest::spawn(config, &machine).await
            }
            (Mode::DisksOnly, Some(program)) => {
                // The guest would find its disks as they were before the overlay.
                self.left_behind().map_err(|cause| self.did_not_start(cause))?;
                self.dir.set(Mark::Begun, false);
                Guest::spawn_by_hook(program, &vm.flock, &vm.spec, None, &self.dir).await
            }
            _ => {
                return Err(
                    self.did_not_start("the host no longer has a QEMU hook; `stop` it first")
                );
            }
        };
        *self.guest.lock() = Some(Arc::new(spawned.map_err(|error| self.did_not_start(error))?));
        // QEMU has yet to read them.
        *self.loaded.lock() = Loaded { kernel, initrd, boot_disk };
        *self.warning.lock() = None;
        self.has_spawned.store(true, Relaxed);
        self.fitted.fetch_max(vm.revision, Relaxed);
        Ok(())
    }

    /// Mends the clock of a guest that was paused, once it runs, and draws its traffic here.
    pub(super) async fn welcome(self: Arc<Self>, guest: Arc<Guest>) {
        if guest.reach(|phase| *phase == Phase::Running).await == Phase::Running {
            let (stepped, ()) = tokio::join!(clock::catch_up(&self.dir), self.announce(&guest));
            if let Err(error) = stepped {
                tracing::warn!(vm = %self.name(), %error, "cannot step a guest's clock past its pause");
            }
        }
    }

    async fn announce(&self, guest: &Guest) {
        if !self.machine().await.is_some_and(|it| it.state.is_unannounced) {
            return;
        }
        _ = guest.announce().await;
        self.run_arrive_hook(true).await;
    }

    fn first_disk(&self) -> &str {
        self.assignment.disks.first().map_or("", String::as_str)
    }
}
