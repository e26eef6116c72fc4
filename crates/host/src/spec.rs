//! What a VM is, apart from the bytes on its disks. Stored with each snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU16;

use format::{Name, Root};
use serde::{Deserialize, Serialize};
use uuid::Uuid;

/// One VM's description.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VmSpec {
    pub name: Name,
    pub cpus: u32,
    pub memory_bytes: u64,
    /// VMs that start before this one, and shut down after it.
    #[serde(default)]
    pub after: Vec<Name>,
    /// In the order in which the guest sees them.
    pub disks: Vec<DiskSpec>,
    /// The entry of `disks` that the firmware tries first. Otherwise it is the first that can boot.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub boot_disk: Option<Name>,
    #[serde(default)]
    pub kernel: Option<Root>,
    #[serde(default)]
    pub initrd: Option<Root>,
    #[serde(default)]
    pub cmdline: Option<String>,
    /// The entry of `disks` that holds UEFI variables. The guest writes to them, so they are a
    /// disk like any other and fall in the same cut, but QEMU presents them as flash.
    #[serde(default)]
    pub firmware_vars: Option<Name>,
    /// The entries of `disks` whose sectors have 4,096 bytes and not 512.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub large_sectors: BTreeSet<Name>,
    /// The entries of `disks` that were added in place. They sit on a bridge that takes devices while
    /// the guest runs.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub added_disks: BTreeSet<Name>,
    /// How many of its other disks were removed. Their PCI slots stay empty, since a guest names its
    /// network cards by the slots that follow.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub empty_slots: u8,
    #[serde(default)]
    pub nics: Vec<Nic>,
    /// Small files that travel with the VM and are never interpreted, by file name.
    #[serde(default)]
    pub files: BTreeMap<String, Root>,
    /// The guest runs QEMU's guest agent, which freezes its file systems for each snapshot.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub freeze: bool,
    /// What the VMs that come after it wait for, beyond its start.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ready: Option<ReadyTest>,
    /// What SMBIOS tells the guest that its machine is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uuid: Option<Uuid>,
    /// The VM generation id, whose change tells a guest that its disks went back or were copied.
    /// Releases before 0.8.0 gave none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub generation: Option<Uuid>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpec {
    pub name: Name,
    pub size: u64,
}

/// A guest is ready once its QEMU guest agent answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadyTest {
    /// The agent must also show that this TCP port listens.
    pub port: Option<NonZeroU16>,
    /// After this long, the others start all the same.
    pub timeout_s: u32,
}

impl ReadyTest {
    pub const DEFAULT_TIMEOUT_S: u32 = 300;
}

/// A network card.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Nic {
    pub mac: String,
    /// In a snapshot, a network's name. In an assignment, the site's bridge for that network.
    pub bridge: String,
}

impl VmSpec {
    pub const DEFAULT_CPUS: u32 = 1;
    pub const DEFAULT_MEMORY_BYTES: u64 = 1 << 30;

    /// Whether it has a channel for QEMU's guest agent.
    pub fn has_agent(&self) -> bool {
        self.freeze || self.ready.is_some()
    }

    /// A VM of the default size with nothing but disks.
    pub fn new(name: Name, disks: Vec<DiskSpec>) -> Self {
        Self {
            name,
            cpus: Self::DEFAULT_CPUS,
            memory_bytes: Self::DEFAULT_MEMORY_BYTES,
            after: Vec::new(),
            disks,
            boot_disk: None,
            kernel: None,
            initrd: None,
            cmdline: None,
            firmware_vars: None,
            large_sectors: BTreeSet::new(),
            added_disks: BTreeSet::new(),
            empty_slots: 0,
            nics: Vec::new(),
            files: BTreeMap::new(),
            freeze: false,
            ready: None,
            uuid: None,
            generation: None,
        }
    }

    pub fn begin_generation(&mut self) {
        self.generation = Some(random_uuid());
    }

    pub fn renew_uuid(&mut self) {
        self.uuid = Some(random_uuid());
    }

    /// How many slots of the root bus are for disks.
    pub fn disk_slots(&self) -> usize {
        let elsewhere = self.added_disks.len() + self.firmware_vars.iter().len();
        self.disks.len().saturating_sub(elsewhere) + usize::from(self.empty_slots)
    }

    /// The blobs that QEMU needs whole before it can start.
    pub fn boot_blobs(&self) -> impl Iterator<Item = Root> {
        self.kernel.into_iter().chain(self.initrd)
    }

    /// Every blob that must be pinned and sent with this VM.
    pub fn blobs(&self) -> impl Iterator<Item = Root> {
        self.boot_blobs().chain(self.files.values().copied())
    }
}

fn random_uuid() -> Uuid {
    uuid::Builder::from_random_bytes(rand::random()).into_uuid()
}

pub(crate) fn is_zero<T: Default + PartialEq>(number: &T) -> bool {
    *number == T::default()
}

/// The VMs that `vm` comes after, directly or through others of `vms`.
pub fn leaders(vms: &[&VmSpec], vm: &VmSpec) -> BTreeSet<Name> {
    let (mut found, mut next) = (BTreeSet::new(), Vec::from_iter(&vm.after));
    while let Some(name) = next.pop() {
        if found.insert(name.clone()) {
            next.extend(vms.iter().filter(|vm| vm.name == *name).flat_map(|vm| &vm.after));
        }
    }
    found
}

/// Each VM's place in the start order: 0 for a VM that waits for none, otherwise one more than
/// the last VM it waits for. Names outside `vms` are ignored, and a cycle is cut somewhere.
pub fn waves(vms: &[&VmSpec]) -> Vec<usize> {
    waves_from(vms, vec![0; vms.len()])
}

/// As [`waves`], with no VM before the place that it is given.
pub(crate) fn waves_from(vms: &[&VmSpec], mut waves: Vec<usize>) -> Vec<usize> {
    let index: BTreeMap<&Name, usize> =
        vms.iter().enumerate().map(|(i, vm)| (&vm.name, i)).collect();
    let last = vms.len() + waves.iter().max().unwrap_or(&0);
    for _ in 0..vms.len() {
        let mut changed = false;
        for (i, vm) in vms.iter().enumerate() {
            let earlier = vm.after.iter().filter_map(|name| index.get(name));
            let wave = earlier.map(|&j| waves[j] + 1).fold(waves[i], usize::max).min(last);
            changed |= std::mem::replace(&mut waves[i], wave) != wave;
        }
        if !changed {
            break;
        }
    }
    waves
}
