//! Whatever runs a launch's guest. A guest is off only if that says so, and it says so only on proof.
//!
//! Each call is one action with a time limit, or one observation. None retries, keeps a wish or
//! decides what comes next. That is up to the caller, which makes one action at a time.

#[cfg(feature = "testing")]
mod fake;
mod hooks;
mod monitor;

use std::time::Duration;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};

#[cfg(feature = "testing")]
pub use self::fake::{Deed, FakeHypervisor};
pub use self::hooks::Hooks;
pub use self::monitor::Monitor;
use crate::hook::HookError;
use crate::{Assignment, Unsaved};

#[async_trait]
pub trait Hypervisor: Send + Sync {
    fn abilities(&self) -> Abilities;

    /// Has the guest run, unless it does.
    async fn start(&self, vm: &Assignment) -> Result<(), HookError>;

    /// Asks the guest to shut down. The asking may go on after this returns or is dropped, so call
    /// [`stop_asking`](Self::stop_asking) by the end of `limit`. If it `is_forced`, the plug is pulled then.
    async fn ask_to_stop(
        &self,
        vm: &Assignment,
        limit: Duration,
        is_forced: bool,
    ) -> Result<(), HookError>;

    /// Once this returns, nothing that was begun to ask acts any more. The guest may still obey.
    async fn stop_asking(&self);

    /// Pulls the plug if it can, and returns whether the guest is known to be gone.
    async fn kill(&self) -> bool;

    /// Safe to cancel, and to call beside an action.
    async fn observe(&self, vm: &Assignment) -> Seen;

    /// Fails unless all that the guest writes goes to the flock's disks, as far as it can be asked.
    /// It may wait for ever for a hypervisor that is busy. Safe to cancel, and to call beside an action.
    async fn check_disks(&self, vm: &Assignment) -> Result<(), Unsaved>;
}

/// An action that it lacks does nothing, and is left to the operator.
#[derive(Clone, Copy)]
pub struct Abilities {
    pub starts: bool,
    pub stops: bool,
    /// The agent readies a paused QEMU for it, and hears of each change without looking.
    pub steers: bool,
    /// That QEMU has a second master, which ends it at its guest's power-off, and may bring it back.
    pub is_shared: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seen {
    /// A QEMU is there, and has yet to answer.
    Loading,
    /// A QEMU waits to be started.
    Ready,
    /// Also if it is stalled, starting or shutting down.
    On,
    /// A guest has stopped for good, with the fault if there was one. Its QEMU is left to be killed.
    Halted(Option<String>),
    /// It stays so until it is started, and a start would take effect.
    Off,
    Unknown(Doubt),
}

impl Seen {
    /// The hypervisor has given no answer, and may give one later.
    pub fn is_silence(&self) -> bool {
        matches!(self, Self::Unknown(Doubt::Status(_) | Doubt::LostMonitor(_)))
    }
}

/// Why a VM's disks may still be in use.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Doubt {
    #[error("another hypervisor or NBD client is still connected; shut it down first")]
    Connected,
    #[error("its hypervisor says that it is on; shut it down first")]
    On,
    #[error(
        "process {0} lost its connection without NBD_CMD_DISC, and may be a relay for a guest that \
         still runs; give the host a `status_hook`"
    )]
    HungUp(i32),
    #[error(
        "a client left without NBD_CMD_DISC, or the record of the clients was lost, so a guest may \
         still run; give the host a `status_hook`"
    )]
    Untraceable,
    #[error(
        "the host has a start hook, but no status hook to say when the guest is off; set \
         `status_hook` under [host] in its node.toml to a program that prints `on` or `off`, and \
         restart the node"
    )]
    NoStatusHook,
    #[error("its status hook gave no answer ({0}); try again once it does")]
    Status(HookError),
    #[error("its QEMU's monitor cannot be opened ({0}); end that QEMU")]
    Monitor(String),
    #[error(
        "its QEMU, process {0}, has lost its monitor with the host's run folder; shut the guest \
         down from inside, and end that process"
    )]
    LostMonitor(i32),
}

impl Doubt {
    /// Whether asking the guest to shut down, and waiting, may yet bring proof.
    pub(crate) fn may_pass(&self) -> bool {
        matches!(self, Self::On | Self::Connected | Self::Status(HookError::Busy))
    }
}
