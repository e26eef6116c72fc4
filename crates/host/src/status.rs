//! What hosts report, and how their work fails.

use std::time::Duration;

use format::Name;
use serde::{Deserialize, Serialize};

use crate::Doubt;

/// What is said of a guest that [has lost its memory](VmStatus::has_lost_memory).
pub const MEMORY_LOST: &str =
    "its memory was lost with its host, so it booted as after a power cut";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmStatus {
    pub name: Name,
    pub host: Name,
    pub state: VmState,
    pub disks: Vec<DiskStatus>,
    /// The file on `host` that receives the guest's serial console.
    pub console: Option<String>,
    /// Why the VM is not running, if something went wrong.
    pub error: Option<String>,
    /// What keeps it from booting, which it then does with no further command.
    pub awaits: Option<Awaited>,
    /// It was moved live, but could not go on.
    pub has_lost_memory: bool,
    /// Its host knows that it has no guest yet. One that is `Starting` may have a guest that waits for its disks.
    pub is_unbegun: bool,
    /// For a guest that runs and has a [test](crate::ReadyTest).
    pub is_ready: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Awaited {
    #[error("it boots once the first sectors of its disks can be read")]
    Sectors,
    #[error("it boots once the VMs that it comes after have, and any with `ready` is so")]
    Turn,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VmState {
    /// Assigned, but the disks are not served yet or the guest has not been started.
    #[default]
    Starting,
    Running,
    /// Paused on a disk error. It resumes by itself once the disk answers.
    Stalled,
    /// The guest has powered off or QEMU has died. The disks are still attached.
    Off,
    /// The disks are served for someone else's hypervisor.
    Serving,
    /// The host did not answer.
    Unknown,
}

impl VmState {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Running => "running",
            Self::Stalled => "stalled",
            Self::Off => "off",
            Self::Serving => "serving",
            Self::Unknown => "unknown",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskStatus {
    pub name: Name,
    pub size: u64,
    /// Valid on the VM's host. `None` until its socket listens.
    pub nbd_uri: Option<String>,
}

/// A guest's writable disk whose writes do not reach the flock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error(
    "its disk {device} writes to {place}, which is not the flock's; merge an overlay with \
     `virsh blockcommit DOMAIN {device} --active --pivot`, or detach a local disk"
)]
pub struct ForeignDisk {
    pub device: String,
    pub place: String,
}

/// Why the flock's disks may lack some of a guest's writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Unsaved {
    #[error("{0}. `stop --force` goes on without those writes")]
    Foreign(ForeignDisk),
    #[error(
        "its guest ended while its disk {} wrote to {}, which is not the flock's; keep that file \
         if you need those writes, and `stop --force` the VM",
        .0.device, .0.place
    )]
    Left(ForeignDisk),
    /// Worth trying again.
    #[error("its hypervisor does not say where it writes ({0}); try again, or use `stop --force`")]
    Unknown(String),
}

/// One disk's share of a cut.
pub type CutDisk = disk::CutRoot;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum HostError {
    #[error("this site has no host that is up and active; start a node with the host role")]
    NoHosts,
    #[error(
        "a hook starts this flock's guests, and no host with such a hook is up and active; bring one back"
    )]
    NoHookedHosts,
    /// Worth trying again.
    #[error(
        "host {host} did not answer ({cause}); try again once it is back, or go on without it \
         by `stop --force` or `move --force`"
    )]
    Unreachable { host: Name, cause: String },
    /// The catalog, storage or the link failed for now. Worth trying again.
    #[error("{0}")]
    Unavailable(String),
    #[error("VM {vm} was stopped or launched again meanwhile; check the flock with `show`")]
    NotAssigned { vm: Name },
    #[error("a disk of VM {vm} failed: {cause}")]
    Disk { vm: Name, cause: disk::DiskError },
    #[error("VM {vm} did not start on host {host}: {cause}")]
    DidNotStart { vm: Name, host: Name, cause: String },
    #[error(
        "VM {vm} did not shut down within {timeout:?} and is still running; \
         give it a longer --timeout, or use --force"
    )]
    StillRunning { vm: Name, timeout: Duration },
    #[error("VM {vm} on host {host} cannot be stopped safely: {doubt}, or use --force")]
    InUse { vm: Name, host: Name, doubt: Doubt },
    #[error("the stop hook of host {host} failed for VM {vm}: {cause}; fix it, or use --force")]
    HookFailed { vm: Name, host: Name, cause: String },
    #[error("the flock may lack writes of VM {vm}: {cause}")]
    Unsaved { vm: Name, cause: Unsaved },
    /// No VM is left paused. Worth trying again.
    #[error("the cut failed at host {host} ({cause}), so nothing was saved; try again")]
    CutVoided { host: Name, cause: String },
    #[error("the memory of VM {vm} cannot be moved: {cause}")]
    Immovable { vm: Name, cause: String },
    #[error("the guest of VM {vm} cannot be given its changed disks: {cause}")]
    Unfitted { vm: Name, cause: String },
    #[error(
        "part of a kernel or initrd never arrived before the flock was salvaged; `import` that file \
         again under any name, which fills it within minutes, or use --disks-only"
    )]
    BootFileHasHoles,
}

impl HostError {
    /// Whether the same call may well succeed later with nothing changed by the user.
    pub fn is_transient(&self) -> bool {
        matches!(
            self,
            Self::Unreachable { .. }
                | Self::Unavailable(_)
                | Self::CutVoided { .. }
                | Self::Unsaved { cause: Unsaved::Unknown(_), .. }
        )
    }
}

impl From<catalog::CatalogError> for HostError {
    fn from(error: catalog::CatalogError) -> Self {
        Self::Unavailable(error.to_string())
    }
}
