//! QEMU's controls for moving a guest with its memory.

use std::io;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::command::BRIDGE;
use super::features::Features;
use super::{Guest, Outflow, Phase, Wish, cell, stutter};
use crate::ForeignDisk;
use crate::paths::LaunchDir;
use crate::paths::Mark;

/// QEMU pauses a guest by itself once what is left would cross within its downtime limit, and even
/// the least limit does not hold an idle guest. From this release, it can be made to wait for a word
/// from the destination, which never comes, or for the guest to be paused. See `journal/live-hold.md`.
const ACKNOWLEDGING_RELEASE: u64 = 9;
/// Earlier ones count a block dirty bitmap as left to send until the very end. So an empty bitmap of
/// a disk that does not exist holds every guest, until [`Guest::pause_for_good`] raises the limit.
const ANCHOR: &str = "anchor";
/// The destination's last word on the return path: all is well. Said first, it ends QEMU's listening.
const FAREWELL: [u8; 8] = [0, 1, 0, 4, 0, 0, 0, 0];
/// QEMU looks for written pages again when it has a thousandth of this left to send.
const SWITCHOVER_BYTES_PER_S: u64 = 64 << 20;
/// The agent lets go of a failed move's stream a moment after that job has ended.
const EARLIER_MOVE_WAIT: Duration = Duration::from_secs(2);
/// Counts as twice what [`BYTES_PER_S_MAX`] sends in the least limit, of 1 ms.
const ANCHOR_DISK_BYTES: u64 = 4 << 30;
const BYTES_PER_S_MAX: u64 = 4 << 30;
/// Threads that load a guest's memory.
const CHANNELS: u8 = 4;
/// Later releases wait for those threads at other points of the stream, so they load with one.
const CHANNELS_RELEASE_MAX: u64 = 7;
const DOWNTIME_MS_MAX: u64 = 2_000_000;
/// QEMU measures its rate over 100 ms at a time, and heeds a new limit after each.
const MEASURING_WAIT: Duration = Duration::from_millis(150);
/// At the greatest limit, this outweighs the anchor even if QEMU measures it over 3 s.
const AMPLE_BYTES: usize = 16 << 10;
const EMULATION_MENDED_RELEASE: u64 = 9;
/// Before that release, emulation can miss writes to memory whose size is a multiple of this.
pub(super) const EMULATED_UNSAFE_MULTIPLE_BYTES: u64 = 256 << 10;
const PAUSED: &str = "it is paused; resume it first";
/// Before 9.0, QEMU would send it as running, and it would never wake.
const ASLEEP: &str = "it is suspended to RAM; try again once it is awake";

/// What a running guest has been shown of its machine. The QEMU that takes it over must show the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hardware {
    /// With its version, as in `pc-q35-7.2`.
    pub(crate) machine: String,
    pub(crate) cpu_model: String,
    /// QEMU would load a guest onto a processor that lacks some.
    #[serde(default)]
    pub(crate) features: Features,
    pub(crate) kvm: bool,
    pub(crate) memory_bytes: u64,
    /// The QEMU hook built the machine, so it must build the next.
    pub(crate) is_hooked: bool,
    /// For added disks. A guest that release 0.5.0 started has none.
    #[serde(default)]
    pub(crate) has_bridge: bool,
    /// Of its device, if it has one. Release 0.8.0 gives none under the QEMU hook.
    #[serde(default)]
    pub(crate) generation: Option<uuid::Uuid>,
    /// The guest has passed its test of readiness, which it need not pass again.
    #[serde(default)]
    pub(crate) is_ready: bool,
}

impl Hardware {
    /// Whether this machine can take over a guest that was shown `shown`. A later QEMU emulates more of
    /// the same model, which a running guest does not notice. A real processor must be the same.
    pub(crate) fn can_take(&self, shown: &Self) -> bool {
        // A QEMU hook may choose its own.
        let is_hooks = self.is_hooked && self.generation.is_some();
        let generation = if is_hooks { self.generation } else { shown.generation };
        let is_alike = *self
            == Self {
                features: self.features.clone(),
                generation,
                is_ready: self.is_ready,
                ..shown.clone()
            };
        let has_features = self.features == shown.features
            || (!self.kvm && self.features.includes(&shown.features));
        is_alike && has_features
    }
}

impl Guest {
    /// Takes in what the last host knew of the guest that is to arrive.
    pub fn inherit(&self, shown: &Hardware) {
        self.dir.set(Mark::Ready, shown.is_ready);
    }

    pub async fn hardware(&self) -> io::Result<Hardware> {
        let get =
            |path, property| self.execute("qom-get", json!({"path": path, "property": property}));
        let name = |kind: Value, suffix| kind.as_str().unwrap_or_default().replace(suffix, "");
        let cpu = self.query("query-cpus-fast").await?[0]["qom-path"].take();
        let features = get(cpu.clone(), "feature-words").await?;
        let memory = self.query("query-memory-size-summary").await?;
        let generation = self.query("query-vm-generation-id").await.ok();
        Ok(Hardware {
            is_ready: self.dir.has(Mark::Ready),
            generation: generation.and_then(|reply| reply["guid"].as_str()?.parse().ok()),
            machine: name(get("/machine".into(), "type").await?, "-machine"),
            cpu_model: name(get(cpu, "type").await?, "-x86_64-cpu"),
            features: Features::of(&features),
            kvm: self.query("query-kvm").await?["enabled"] == true,
            memory_bytes: memory["base-memory"].as_u64().unwrap_or_default(),
            is_hooked: self.is_hooked,
            has_bridge: get(format!("/machine/peripheral/{BRIDGE}").into(), "type").await.is_ok(),
        })
    }

    /// The hardware of a guest that is about to leave. Fails if it should not.
    pub async fn describe(&self) -> io::Result<Hardware> {
        if let Some(cause) = self.hindrance().await? {
            return Err(io::Error::other(cause));
        }
        let hardware = self.hardware().await?;
        let is_unsafe = !hardware.kvm
            && hardware.memory_bytes.is_multiple_of(EMULATED_UNSAFE_MULTIPLE_BYTES)
            && self.release().await? < EMULATION_MENDED_RELEASE;
        Err(io::Error::other(match self.is_hooked {
            true if *self.phase.borrow() == Phase::Stalled => PAUSED,
            true if is_unsafe => {
                "QEMU before 9.0 can corrupt an emulated guest that moves; run it under KVM or a \
                 later QEMU, or move it without --live"
            }
            false if is_unsafe => {
                "an earlier release started it in a way in which emulation can corrupt a guest \
                 that moves; `stop` and `launch` it once"
            }
            _ => return Ok(hardware),
        }))
    }

    /// Why the guest would not go on at another host as it is now.
    pub async fn hindrance(&self) -> io::Result<Option<String>> {
        if let Some(disk) = self.foreign_disk().await? {
            return Ok(Some(disk.to_string()));
        }
        let cause = match self.query("query-status").await?["status"].as_str().unwrap_or_default() {
            "suspended" => Some(ASLEEP),
            "running" | "io-error" => None,
            _ => (self.is_hooked && *self.wish.borrow() == Wish::Run).then_some(PAUSED),
        };
        Ok(cause.map(String::from))
    }

    /// Has QEMU send the guest's memory, again and again, for as long as that is read.
    pub async fn send(&self) -> io::Result<Outflow> {
        let _or_qemu_refuses = timeout(EARLIER_MOVE_WAIT, self.earlier_move_ended()).await;
        let is_acknowledging = self.release().await? >= ACKNOWLEDGING_RELEASE;
        if is_acknowledging {
            self.enable(&["return-path", "switchover-ack"]).await?;
            self.set(json!({"avail-switchover-bandwidth": SWITCHOVER_BYTES_PER_S})).await?;
        } else {
            self.drop_anchor().await?;
            // Throttling cannot be switched on later, so it begins at the least that QEMU allows.
            self.enable(&["auto-converge"]).await?;
            self.throttle(1).await?;
        }
        self.fit_latch().await?;
        self.watch_flash().await?;
        // It is still on if the guest came here live.
        self.switch(&["multifd"], false).await?;
        self.enable(&["events"]).await?;
        self.set(json!({"downtime-limit": 1, "max-bandwidth": BYTES_PER_S_MAX})).await?;
        let (mut stream, end) = Outflow::new()?;
        self.execute_with("getfd", json!({"fdname": "memory"}), Some(end)).await?;
        self.execute("migrate", json!({"uri": "fd:memory"})).await?;
        if is_acknowledging {
            stream.answer(&FAREWELL).await?;
        }
        Ok(stream)
    }

    /// Once a stream has ended, undoes what would fail the other master's own, as for `virsh save`.
    /// Whoever holds `turn` is sending the guest again.
    pub async fn tidy(&self, turn: &tokio::sync::Mutex<()>) -> io::Result<()> {
        if self.is_hooked && self.release().await? >= ACKNOWLEDGING_RELEASE {
            self.earlier_move_ended().await?;
            if let Ok(_turn) = turn.try_lock() {
                self.switch(&["return-path", "switchover-ack"], false).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn earlier_move_ended(&self) -> io::Result<()> {
        while ["setup", "active", "cancelling"]
            .map(Value::from)
            .contains(&self.migration_status().await?)
        {
            sleep(EARLIER_MOVE_WAIT / 100).await;
        }
        Ok(())
    }

    async fn migration_status(&self) -> io::Result<Value> {
        Ok(self.query("query-migrate").await?["status"].take())
    }

    async fn drop_anchor(&self) -> io::Result<()> {
        let disk = json!({"driver": "null-co", "node-name": ANCHOR, "size": ANCHOR_DISK_BYTES});
        // It is there already if an earlier move failed.
        _ = self.execute("blockdev-add", disk).await;
        let bitmap = json!({"node": ANCHOR, "name": ANCHOR, "granularity": 512});
        _ = self.execute("block-dirty-bitmap-add", bitmap).await;
        self.execute("block-dirty-bitmap-clear", json!({"node": ANCHOR, "name": ANCHOR})).await?;
        self.enable(&["dirty-bitmaps"]).await
    }

    /// Later releases freeze a guest that may be throttled whenever its stream is not read for 5 s.
    /// They are slowed from outside, for as long as the result is kept.
    pub async fn slow_by_half(&self, dir: &LaunchDir) -> io::Result<Option<UnixStream>> {
        if self.release().await? < ACKNOWLEDGING_RELEASE {
            return self.throttle(50).await.map(|()| None);
        }
        let qemu = self.process().ok_or(io::Error::from(io::ErrorKind::NotFound));
        qemu.and_then(|qemu| stutter::begin(qemu, dir)).map(Some).map_err(|error| {
            io::Error::other(format!(
                "it outruns the link, and cannot be slowed, since its QEMU takes no signal from the \
                 agent ({error}); give the node CAP_KILL. It runs on"
            ))
        })
    }

    async fn throttle(&self, percent: u8) -> io::Result<()> {
        self.set(json!({
            "cpu-throttle-initial": percent, "cpu-throttle-increment": percent, "max-cpu-throttle": percent,
        }))
        .await
    }

    /// Pauses the guest with no disk request under way, and lets QEMU end its stream. Returns false
    /// if that had ended already, as it does when something else pauses the guest for a moment. The
    /// stream is then of a guest that has run on since.
    ///
    /// Otherwise `read_on` is called, and must have the stream read.
    pub async fn pause_for_good(&self, read_on: impl Fn()) -> io::Result<bool> {
        self.wish.send_replace(Wish::Pause);
        let is_sending = self.migration_status().await? == "active";
        let read_on = || is_sending.then(&read_on);
        // These end the stream as soon as the guest stops, and answer nothing while they wait for its reader.
        if self.release().await? >= ACKNOWLEDGING_RELEASE {
            read_on();
        }
        self.query("stop").await?;
        // These do not stop a guest that has just fallen asleep.
        if self.release().await? < ACKNOWLEDGING_RELEASE && self.hindrance().await?.is_some() {
            return Ok(false);
        }
        // QEMU heeds a new limit when it has waited for its reader, or else only after 100 ms.
        self.set(json!({"downtime-limit": DOWNTIME_MS_MAX})).await?;
        read_on();
        Ok(is_sending)
    }

    /// Sees to it that the stream ends after [`Self::pause_for_good`]. Drop it once that has.
    ///
    /// A pass over a paused guest sends 29 bytes, and takes the longer the more memory it has. From
    /// about 1 GiB that can be too low a rate for the anchor to fit in any limit. With a limit of 0
    /// QEMU writes those bytes without making the pass, and so measures a rate at which it does.
    pub async fn weigh_anchor(&self, mut read_bytes: watch::Receiver<usize>) -> io::Result<()> {
        while self.release().await? < ACKNOWLEDGING_RELEASE {
            let before = *read_bytes.borrow();
            sleep(MEASURING_WAIT).await;
            let now = *read_bytes.borrow();
            if now < before + AMPLE_BYTES {
                self.set(json!({"downtime-limit": 0})).await?;
                let sped_up = read_bytes.wait_for(|total| *total >= now + AMPLE_BYTES);
                sped_up.await.map_err(io::Error::other)?;
                self.set(json!({"downtime-limit": DOWNTIME_MS_MAX})).await?;
            }
        }
        Ok(())
    }

    /// Connects to a QEMU that was started to take a guest over. Returns its main stream, and then any
    /// [further channels](memory::multifd).
    pub async fn receive(&self, dir: &LaunchDir) -> io::Result<Vec<tokio::net::UnixStream>> {
        if let Some(ForeignDisk { device, place }) = self.foreign_disk().await? {
            return Err(io::Error::other(format!(
                "at the destination its disk {device} would be {place}, which is not the flock's; \
                 take that out of the domain's XML there"
            )));
        }
        self.fit_closed_latch().await?;
        let has_channels = !self.is_hooked && self.release().await? <= CHANNELS_RELEASE_MAX;
        if has_channels {
            self.enable(&["multifd"]).await?;
            self.set(json!({"multifd-channels": CHANNELS})).await?;
        }
        self.enable(&["events", "late-block-activate"]).await?;
        // With none, QEMU frees a timer that it uses at the card's next reset. The frame waits until
        // the guest runs, so it draws no traffic here before that.
        self.set(json!({"announce-rounds": 1})).await?;
        // Its hypervisor's other QEMUs could reach any socket that it made.
        if self.is_hooked {
            let (ours, qemus) = tokio::net::UnixStream::pair()?;
            let name = json!({"fdname": "memory"});
            self.execute_with("getfd", name, Some(qemus.into_std()?.into())).await?;
            self.execute("migrate-incoming", json!({"uri": "fd:memory"})).await?;
            return Ok(vec![ours]);
        }
        let uri = format!("unix:{}", dir.incoming_socket().display());
        self.execute("migrate-incoming", json!({"uri": uri})).await?;
        let socket =
            self.process().and_then(cell::inside).as_ref().unwrap_or(dir).incoming_socket();
        let mut streams = Vec::new();
        for _ in 0..=if has_channels { CHANNELS } else { 0 } {
            streams.push(tokio::net::UnixStream::connect(&socket).await?);
        }
        Ok(streams)
    }

    /// Waits until the whole guest is in this QEMU.
    pub async fn loaded(&self) -> io::Result<()> {
        match self.reach(|phase| *phase != Phase::Loading).await {
            Phase::Gone(cause) => Err(io::Error::other(cause.unwrap_or_default())),
            _ => Ok(()),
        }
    }

    /// Tells the switches, and has the guest tell its neighbours, where its addresses are now.
    pub async fn announce(&self) -> io::Result<()> {
        let schedule = json!({"initial": 50, "max": 550, "rounds": 5, "step": 100});
        self.execute("announce-self", schedule).await.map(drop)
    }

    async fn release(&self) -> io::Result<u64> {
        let ask = async || {
            Ok(self.query("query-version").await?["qemu"]["major"].as_u64().unwrap_or_default())
        };
        self.release.get_or_try_init(ask).await.copied()
    }

    async fn enable(&self, capabilities: &[&str]) -> io::Result<()> {
        self.switch(capabilities, true).await
    }

    async fn switch(&self, capabilities: &[&str], state: bool) -> io::Result<()> {
        let each = capabilities.iter().map(|name| json!({"capability": name, "state": state}));
        let capabilities = json!({"capabilities": Vec::from_iter(each)});
        self.execute("migrate-set-capabilities", capabilities).await.map(drop)
    }

    async fn set(&self, parameters: Value) -> io::Result<()> {
        self.execute("migrate-set-parameters", parameters).await.map(drop)
    }

    async fn query(&self, command: &'static str) -> io::Result<Value> {
        self.execute(command, json!({})).await
    }
}
