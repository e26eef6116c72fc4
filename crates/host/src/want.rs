//! What the catalog wants of each guest. Its host works towards that, and giving up is another write.

use std::time::Duration;

use catalog::{Record, Txn};
use format::Name;
use serde::{Deserialize, Serialize};

use crate::Assignment;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Want {
    pub power: Power,
    /// The last job to have launched the VM. A guest that powers itself off stays so until another does.
    pub boot: Author,
    /// Rises with each change, so that a late copy undoes nothing.
    pub serial: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Power {
    /// Do not begin a guest yet. One that has begun goes on.
    Wait,
    /// As `Wait`, with a paused QEMU standing by.
    Ready,
    #[default]
    Run,
    /// Ask the guest to shut down for as long as `limit`, and keep it off.
    Off {
        by: Author,
        limit: Duration,
        /// Force follows a failure, so only the end of `limit` is one.
        #[serde(default)]
        is_forced: bool,
    },
}

/// Tells one job's wants from another's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author(u64);

impl Author {
    pub fn of(job: &str) -> Self {
        let hash = blake3::hash(job.as_bytes());
        Self(u64::from_le_bytes(std::array::from_fn(|i| hash.as_bytes()[i])))
    }
}

impl Power {
    pub fn is_waiting(self) -> bool {
        matches!(self, Self::Wait | Self::Ready)
    }

    pub fn is_off(self) -> bool {
        matches!(self, Self::Off { .. })
    }
}

/// Some of a flock's VMs may be [waiting](Power::is_waiting) for their turn. Keyed by the flock.
#[derive(Clone, Serialize, Deserialize)]
pub struct Waiting {}

impl Record for Waiting {
    const TABLE: &str = "vms_waiting";
}

/// A host has failed to start a guest, maybe with no job there to hear of it. Keyed as its assignment is.
#[derive(Clone, Serialize, Deserialize)]
pub struct FailedStart {
    pub flock: String,
    pub vm: Name,
    pub launch: String,
    pub cause: String,
}

impl Record for FailedStart {
    const TABLE: &str = "host_failed_start";
}

/// Someone's right to change the wants of one flock.
pub trait Wants: Sync {
    type Error: Send;

    /// Calls [`change_wants`] in a transaction that checks the right.
    fn change(
        &self,
        change: Change,
    ) -> impl Future<Output = Result<Vec<Assignment>, Self::Error>> + Send;
}

/// Sets the wants of some of a flock's assignments, given all.
pub type Change<'a> = &'a (dyn Fn(&mut [Assignment]) + Sync);

/// `vms` are all of a flock's assignments, as read in this transaction. Returns them as they now are.
pub fn change_wants(tx: &Txn, mut vms: Vec<Assignment>, change: Change) -> Vec<Assignment> {
    let before = Vec::from_iter(vms.iter().map(|vm| vm.want));
    change(&mut vms);
    for (vm, _) in vms.iter_mut().zip(&before).filter(|(vm, before)| vm.want != **before) {
        vm.want.serial += 1;
        vm.save(tx);
    }
    if before.iter().any(|want| want.power.is_waiting())
        && !vms.iter().any(|vm| vm.want.power.is_waiting())
    {
        tx.delete::<Waiting>(&vms[0].flock);
    }
    vms
}

impl Assignment {
    /// Has the guest boot in its turn, unless it is on, or `by` has asked for that before.
    pub fn want_boot(&mut self, by: Author) {
        if std::mem::replace(&mut self.want.boot, by) != by || self.want.power.is_off() {
            self.want.power = if self.has_leaders() { Power::Ready } else { Power::Run };
        }
    }

    /// Gives a shut-down up. A guest that was on when it was asked runs again, in its turn.
    pub fn want_as_before(&mut self) {
        self.want_boot(self.want.boot);
    }

    pub(crate) fn has_leaders(&self) -> bool {
        !self.spec.after.is_empty()
    }
}
