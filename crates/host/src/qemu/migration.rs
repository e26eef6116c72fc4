//! QEMU's controls for moving a guest with its memory.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{Guest, Phase, Wish};

/// QEMU pauses a guest by itself once what is left would cross within its downtime limit, and even
/// the least limit does not hold an idle guest. But it counts a block dirty bitmap as left to send
/// until the very end. So an empty bitmap of a disk that does not exist holds every guest, until
/// [`Guest::pause_for_good`] raises the limit. See `journal/live-hold.md`.
const ANCHOR: &str = "anchor";
/// Later releases would not look for written pages while it holds them, so no round would end.
const ANCHOR_RELEASE_MAX: u64 = 8;
/// Counts as twice what [`BYTES_PER_S_MAX`] sends in the least limit, of 1 ms.
const ANCHOR_DISK_BYTES: u64 = 4 << 30;
const BYTES_PER_S_MAX: u64 = 4 << 30;
const DOWNTIME_MS_MAX: u64 = 2_000_000;
/// Before release 9.0, emulation can miss writes to memory whose size is a multiple of this.
pub const EMULATED_UNSAFE_MULTIPLE_BYTES: u64 = 256 << 10;

/// What a running guest has been shown of its machine. The QEMU that takes it over must show the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hardware {
    /// With its version, as in `pc-q35-7.2`.
    pub(crate) machine: String,
    pub(crate) cpu_model: String,
    /// A hash of the processor's features. QEMU would load a guest onto one that lacks some.
    pub(crate) cpu_features: String,
    pub(crate) kvm: bool,
    pub(crate) memory_bytes: u64,
}

impl Guest {
    pub async fn hardware(&self) -> io::Result<Hardware> {
        let get =
            |path, property| self.execute("qom-get", json!({"path": path, "property": property}));
        let name = |kind: Value, suffix| kind.as_str().unwrap_or_default().replace(suffix, "");
        let cpu = self.query("query-cpus-fast").await?[0]["qom-path"].take();
        let features = get(cpu.clone(), "feature-words").await?;
        let memory = self.query("query-memory-size-summary").await?;
        Ok(Hardware {
            machine: name(get("/machine".into(), "type").await?, "-machine"),
            cpu_model: name(get(cpu, "type").await?, "-x86_64-cpu"),
            cpu_features: hash_features(&features),
            kvm: self.query("query-kvm").await?["enabled"] == true,
            memory_bytes: memory["base-memory"].as_u64().unwrap_or_default(),
        })
    }

    /// Has QEMU send the guest's memory to `socket`, again and again, for as long as that is read.
    pub async fn send_to(&self, socket: &Path) -> io::Result<()> {
        if self.query("query-version").await?["qemu"]["major"].as_u64() > Some(ANCHOR_RELEASE_MAX) {
            let cause = "only QEMU 7 and 8 can move a guest live so far; move it without --live";
            return Err(io::Error::other(cause));
        }
        let disk = json!({"driver": "null-co", "node-name": ANCHOR, "size": ANCHOR_DISK_BYTES});
        // It is there already if an earlier move failed.
        _ = self.execute("blockdev-add", disk).await;
        let bitmap = json!({"node": ANCHOR, "name": ANCHOR, "granularity": 512});
        _ = self.execute("block-dirty-bitmap-add", bitmap).await;
        self.execute("block-dirty-bitmap-clear", json!({"node": ANCHOR, "name": ANCHOR})).await?;
        self.enable(&["events", "dirty-bitmaps", "auto-converge"]).await?;
        self.set(json!({"downtime-limit": 1, "max-bandwidth": BYTES_PER_S_MAX})).await?;
        // Throttling cannot be switched on later, so it begins at the least that QEMU allows.
        self.throttle(1).await?;
        self.execute("migrate", uri(socket)).await.map(drop)
    }

    pub async fn throttle(&self, percent: u8) -> io::Result<()> {
        self.set(json!({
            "cpu-throttle-initial": percent, "cpu-throttle-increment": percent, "max-cpu-throttle": percent,
        }))
        .await
    }

    /// How often QEMU has collected the pages that were written. It does so when it has nearly sent
    /// all that it collected before.
    pub async fn passes(&self) -> io::Result<u64> {
        let state = self.query("query-migrate").await?;
        Ok(state["ram"]["dirty-sync-count"].as_u64().unwrap_or_default())
    }

    /// Pauses the guest with no disk request under way, and lets QEMU end its stream.
    pub async fn pause_for_good(&self) -> io::Result<()> {
        self.wish.send_replace(Wish::Pause);
        self.query("stop").await?;
        self.set(json!({"downtime-limit": DOWNTIME_MS_MAX})).await
    }

    /// Has a QEMU that was started to take a guest over listen at `socket`.
    pub async fn receive_at(&self, socket: &Path) -> io::Result<()> {
        self.enable(&["events", "late-block-activate"]).await?;
        // It would draw the guest's traffic here as soon as it had loaded.
        self.set(json!({"announce-rounds": 0})).await?;
        self.execute("migrate-incoming", uri(socket)).await.map(drop)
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

    async fn enable(&self, capabilities: &[&str]) -> io::Result<()> {
        let on = capabilities.iter().map(|name| json!({"capability": name, "state": true}));
        let capabilities = json!({"capabilities": Vec::from_iter(on)});
        self.execute("migrate-set-capabilities", capabilities).await.map(drop)
    }

    async fn set(&self, parameters: Value) -> io::Result<()> {
        self.execute("migrate-set-parameters", parameters).await.map(drop)
    }

    async fn query(&self, command: &'static str) -> io::Result<Value> {
        self.execute(command, json!({})).await
    }
}

/// Later releases list more words, in another order.
fn hash_features(words: &Value) -> String {
    let words = words.as_array().into_iter().flatten().filter(|word| word["features"] != 0);
    let fields = ["cpuid-input-eax", "cpuid-input-ecx", "cpuid-register", "features"];
    let mut lines = Vec::from_iter(words.map(|word| fields.map(|field| word[field].to_string())));
    lines.sort();
    crate::paths::hash(json!(lines).to_string().as_bytes())
}

fn uri(socket: &Path) -> Value {
    json!({"uri": format!("unix:{}", socket.display())})
}
