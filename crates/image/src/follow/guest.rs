//! One VM under someone else's QEMU: its disks' changes, and stopping it so that it can be started again.
//!
//! A guest that has been stopped for a cutover is *held*: a QEMU has its disks open and locked, and runs nothing.

use std::io;
use std::path::Path;
use std::time::Duration;

use format::{Name, SPAN_BYTES};
use serde_json::json;
use tokio::time::Instant;

use super::drives::{Drive, Wanted};
use super::monitor::{Domain, Monitor};
use super::tap::{self, Tap};
use super::witness::Witness;
use super::{definition, fitness};
use crate::import::Replica;
use crate::{Error, VmEntry};

const LOOK_PAUSE: Duration = Duration::from_millis(50);
/// A guest that is still booting misses the power button.
const PRESS_PERIOD: Duration = Duration::from_secs(10);
/// QEMU resets in the turn of its main loop that follows the request, and each look takes a turn.
const RESET_LOOKS: usize = 10;
const FIRMWARE_TIME_MAX: Duration = Duration::from_secs(30);

pub struct Guest {
    pub name: Name,
    /// One for each disk with an image, and then for the firmware's variables.
    pub replicas: Vec<Replica>,
    pub images: Vec<Wanted>,
    monitor: Monitor,
    /// `None` while no QEMU has one.
    tap: Option<Tap>,
    /// Stays set if taking them failed or was dropped, since some may then be lost.
    is_taking_changes: bool,
    witness: Option<Witness>,
    /// It has been asked to shut down, and has not been seen off.
    is_asked: bool,
    /// The follower has stopped it, and owes it a start.
    is_held: bool,
    /// QEMU has been told to stay when its guest shuts down.
    has_set_action: bool,
    /// libvirt would start it with its host, but for the follower.
    is_owed_autostart: bool,
}

impl Guest {
    /// Leaves its QEMU as it is.
    pub async fn find(folder: &Path, vm: &VmEntry) -> Result<Self, Error> {
        let name = &vm.name;
        let images = vm.disks.iter().filter_map(|disk| disk.image.clone());
        let images = images.chain(vm.firmware_vars.iter().map(|it| it.display().to_string()));
        let images =
            Vec::from_iter(images.map(|it| Wanted { path: folder.join(&it), spelling: it }));
        let unfit = |error| unfit(name, error);
        let monitor = match (&vm.monitor, &vm.domain) {
            (Some(socket), None) => {
                let socket = folder.join(socket);
                let named = |error| io::Error::other(format!("{}: {error}", socket.display()));
                Monitor::connect(&socket).await.map_err(named).map_err(unfit)?
            }
            (None, Some(domain)) => Monitor::Libvirt(Domain::find(domain).await.map_err(unfit)?),
            _ => {
                let hint =
                    "give it either `monitor`, a QMP socket, or `domain`, its name in libvirt";
                return Err(unfit(io::Error::other(hint)));
            }
        };
        Ok(Self {
            name: name.clone(),
            replicas: Vec::new(),
            images,
            monitor,
            tap: None,
            is_taking_changes: false,
            witness: None,
            is_asked: false,
            is_held: false,
            has_set_action: false,
            is_owed_autostart: false,
        })
    }

    /// The drive of each image, if all that the guest stores can be followed.
    pub async fn examine(&mut self) -> io::Result<Vec<Drive>> {
        fitness::examine(&mut self.monitor, &self.images).await
    }

    pub async fn attach(&mut self) -> io::Result<()> {
        let (tap, sources) = Tap::open(&mut self.monitor, &self.images).await?;
        (self.tap, self.replicas) = (Some(tap), sources.into_iter().map(Replica::new).collect());
        Ok(())
    }

    /// Marks what has been written since the last call.
    pub async fn note_changes(&mut self) -> io::Result<()> {
        let tap = self.tap.as_mut().ok_or_else(lost)?;
        // Until they are marked, the changes are only here.
        if std::mem::replace(&mut self.is_taking_changes, true) {
            return Err(lost());
        }
        let changes = tap.take_changes(&mut self.monitor).await?;
        for (replica, changes) in self.replicas.iter_mut().zip(changes) {
            changes.into_iter().for_each(|range| replica.mark(range));
        }
        self.is_taking_changes = false;
        Ok(())
    }

    pub async fn dirty_bytes(&mut self) -> io::Result<u64> {
        self.tap.as_ref().ok_or_else(lost)?.dirty_bytes(&mut self.monitor).await
    }

    /// Sees to it that the writes of a shutdown will be known, and returns whether that takes a witness.
    /// The guest does not notice.
    pub async fn prepare_shutdown(&mut self) -> io::Result<bool> {
        let Monitor::Libvirt(domain) = &self.monitor else { return Ok(false) };
        let tap = self.tap.as_ref().ok_or_else(lost)?;
        definition::require_restartable(domain, &tap.drives).await?;
        self.witness = Some(Witness::start(&mut self.monitor, tap).await?);
        Ok(true)
    }

    /// Presses the power button. Returns whether the guest went off in time, and is now held.
    pub async fn shut_down(&mut self, deadline: Instant) -> io::Result<bool> {
        if self.monitor.status().await? == "shutdown" {
            return Ok(true);
        }
        self.check_witness().await;
        self.is_asked = true;
        if let Monitor::Socket { arguments, .. } = &self.monitor {
            let stays = |it: &String| it.ends_with("-no-shutdown") || it.contains("shutdown=pause");
            self.has_set_action = !arguments.iter().any(stays);
            self.monitor.call("set-action", json!({ "shutdown": "pause" })).await?;
        }
        self.press_button().await?;
        let mut pressed = Instant::now();
        while !self.hold_if_off().await? {
            if Instant::now() > deadline {
                return Ok(false);
            }
            if pressed.elapsed() > PRESS_PERIOD {
                // It may have gone off just now.
                _ = self.press_button().await;
                pressed = Instant::now();
            }
            tokio::time::sleep(LOOK_PAUSE).await;
        }
        Ok(true)
    }

    async fn press_button(&mut self) -> io::Result<()> {
        match &self.monitor {
            Monitor::Libvirt(domain) => domain.run("shutdown", &[]).await.map(drop),
            Monitor::Socket { .. } => self.monitor.query("system_powerdown").await.map(drop),
        }
    }

    /// Gives up a witness whose mirror has ended while the guest can still write.
    async fn check_witness(&mut self) {
        let has_parted = self.witness.as_ref().is_some_and(Witness::has_parted);
        if has_parted && self.monitor.status().await.is_ok_and(|status| status != "shutdown") {
            self.witness = None;
        }
    }

    async fn hold_if_off(&mut self) -> io::Result<bool> {
        let Monitor::Libvirt(domain) = &self.monitor else {
            let is_off = self.monitor.status().await? == "shutdown";
            (self.is_held, self.is_asked) = (self.is_held || is_off, !is_off);
            return Ok(is_off);
        };
        let domain = domain.clone();
        if !domain.is_shut_off().await? {
            self.check_witness().await;
            return Ok(false);
        }
        // A QEMU that never runs its guest reads any kind of disk, and keeps others from starting it.
        self.tap = None;
        let witness = self.witness.take();
        let written = match witness {
            Some(witness) => witness.conclude().await,
            None => None,
        };
        domain.run("start", &["--paused"]).await?;
        (self.is_held, self.is_asked) = (true, false);
        let (tap, sources) = Tap::open(&mut self.monitor, &self.images).await?;
        self.tap = Some(tap);
        for (index, (replica, source)) in self.replicas.iter_mut().zip(sources).enumerate() {
            if std::mem::replace(&mut replica.source, source).size() != replica.source.size() {
                _ = self.tap.take().expect("just set").close(&mut self.monitor).await;
                return Err(io::Error::other("a disk has changed its size"));
            }
            let Some(written) = &written else {
                replica.doubt();
                continue;
            };
            let Some(writes) = written.get(&index) else { continue };
            for span in writes.spans() {
                replica.mark(span * SPAN_BYTES..(span + 1) * SPAN_BYTES);
            }
            // A hook of libvirt's may have reset or replaced the image between the two QEMUs.
            if !writes.are_on(replica.source.clone()).await {
                replica.doubt();
            }
        }
        Ok(true)
    }

    /// Stops the guest's processors, unless they have stopped. QEMU finishes its writes first.
    pub async fn pause(&mut self) -> io::Result<()> {
        if self.monitor.status().await? != "running" {
            return Ok(());
        }
        self.is_held = true;
        match &self.monitor {
            Monitor::Libvirt(domain) => domain.run("suspend", &[]).await.map(drop),
            Monitor::Socket { .. } => self.monitor.query("stop").await.map(drop),
        }
    }

    /// Fails unless the guest is stopped, and has written nothing since its changes were noted.
    pub async fn require_still(&mut self) -> io::Result<()> {
        self.examine().await?;
        let is_stopped =
            ["paused", "shutdown", "prelaunch"].contains(&&*self.monitor.status().await?);
        match is_stopped && self.dirty_bytes().await? == 0 {
            true => Ok(()),
            false => {
                Err(io::Error::other("it is not stopped, or was written to after it had stopped"))
            }
        }
    }

    /// Sees to it that a host which dies from now on does not start the guest beside its flock.
    pub async fn disable_autostart(&mut self) -> io::Result<()> {
        let Monitor::Libvirt(domain) = &self.monitor else { return Ok(()) };
        if domain.info().await?.starts_with_host {
            self.is_owed_autostart = true;
            domain.run("autostart", &["--disable"]).await?;
        }
        Ok(())
    }

    async fn restore_autostart(&mut self) -> io::Result<()> {
        if let (Monitor::Libvirt(domain), true) = (&self.monitor, self.is_owed_autostart) {
            domain.run("autostart", &[]).await?;
            self.is_owed_autostart = false;
        }
        Ok(())
    }

    /// Undoes a cutover. Each step is tried whatever came of the one before.
    pub async fn resume(&mut self) -> io::Result<()> {
        let held = if self.is_asked { self.hold_if_off().await.map(drop) } else { Ok(()) };
        let started = self.start().await;
        self.is_asked = false;
        let tidied = match (&self.monitor, &self.tap) {
            (Monitor::Socket { .. }, _) if std::mem::take(&mut self.has_set_action) => {
                self.monitor.call("set-action", json!({ "shutdown": "poweroff" })).await.map(drop)
            }
            (Monitor::Libvirt(_), Some(tap)) => tap::end_jobs(&mut self.monitor, &tap.tag).await,
            _ => Ok(()),
        };
        self.witness = None;
        started.and(held).and(tidied).and(self.restore_autostart().await)
    }

    async fn start(&mut self) -> io::Result<()> {
        match &self.monitor {
            Monitor::Libvirt(domain) if self.is_held => _ = domain.run("resume", &[]).await?,
            Monitor::Libvirt(domain) if self.is_asked && domain.is_shut_off().await? => {
                domain.run("start", &[]).await?;
            }
            Monitor::Socket { .. } if self.is_held => {
                if self.monitor.status().await? == "shutdown" && !self.reset().await? {
                    self.boot_despite_no_reboot().await?;
                }
                tap::insist(&mut self.monitor, "cont", json!({})).await?;
            }
            _ => {}
        }
        self.is_held = false;
        Ok(())
    }

    /// Under `-no-reboot` a reset is one more shutdown, and the firmware answers ours with one of its own. So
    /// the option is off until the guest has read a disk, or for good if it reads none in time.
    async fn boot_despite_no_reboot(&mut self) -> io::Result<()> {
        let reads = async |monitor: &mut Monitor| {
            let drives = monitor.list("query-blockstats").await?;
            io::Result::Ok(Vec::from_iter(drives.iter().map(|it| it["stats"]["rd_bytes"].clone())))
        };
        self.monitor.call("set-action", json!({ "reboot": "reset" })).await?;
        self.reset().await?;
        let (before, deadline) =
            (reads(&mut self.monitor).await?, Instant::now() + FIRMWARE_TIME_MAX);
        tap::insist(&mut self.monitor, "cont", json!({})).await?;
        while Instant::now() < deadline {
            if reads(&mut self.monitor).await? != before {
                return self
                    .monitor
                    .call("set-action", json!({ "reboot": "shutdown" }))
                    .await
                    .map(drop);
            }
            tokio::time::sleep(LOOK_PAUSE).await;
        }
        Ok(())
    }

    /// Returns whether that has brought the machine out of its shutdown.
    async fn reset(&mut self) -> io::Result<bool> {
        self.monitor.query("system_reset").await?;
        for _ in 0..RESET_LOOKS {
            if self.monitor.status().await? != "shutdown" {
                return Ok(true);
            }
            tokio::time::sleep(LOOK_PAUSE).await;
        }
        Ok(false)
    }

    /// Takes out of QEMU all that the follower has put there.
    pub async fn detach(mut self) -> io::Result<()> {
        self.replicas.clear();
        match self.tap {
            Some(tap) => tap.close(&mut self.monitor).await,
            None => Ok(()),
        }
    }

    /// Ends the QEMU of a guest whose place the flock has taken. It closes its files in order.
    pub async fn end(mut self) -> io::Result<()> {
        self.replicas.clear();
        match &self.monitor {
            Monitor::Libvirt(domain) => domain.run("destroy", &["--graceful"]).await.map(drop),
            // It may hang up before it answers.
            Monitor::Socket { .. } => match self.monitor.query("quit").await {
                Err(error) if self.monitor.status().await.is_ok() => Err(error),
                _ => Ok(()),
            },
        }
    }
}

pub fn unfit(vm: &Name, error: io::Error) -> Error {
    Error::Invalid(format!("cannot follow VM {vm}: {error}"))
}

fn lost() -> io::Error {
    io::Error::other("its writes can no longer be followed")
}
