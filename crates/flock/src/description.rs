//! What a snapshot holds: each VM's description, and a root and boot profile for each disk.

use std::collections::BTreeSet;

use format::{BLOCK_BYTES, Name, Root};
use host::VmSpec;
use serde::{Deserialize, Serialize};

use crate::{DiskView, Error, Result, VmView};

/// The most VMs in one flock, and disks in one VM. They keep a snapshot within one catalog record.
pub const VMS_MAX: usize = 1024;
pub const DISKS_PER_VM_MAX: usize = 26;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    pub vms: Vec<Vm>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vm {
    pub spec: VmSpec,
    /// One for each of `spec.disks`.
    pub disks: Vec<Image>,
}

/// One disk's bytes at one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    pub root: Root,
    #[serde(default)]
    pub profile: Option<Root>,
}

impl Description {
    /// The disk of this name in the VM of that name.
    pub fn image(&self, vm: &Name, disk: &Name) -> Option<&Image> {
        let vm = self.vms.iter().find(|candidate| candidate.spec.name == *vm)?;
        vm.disks.get(vm.spec.disks.iter().position(|candidate| candidate.name == *disk)?)
    }

    /// Every disk, with its VM's name and its own.
    pub fn images(&self) -> impl Iterator<Item = (&Name, &Name, &Image)> {
        self.vms.iter().flat_map(|vm| {
            let disks = vm.spec.disks.iter().zip(&vm.disks);
            disks.map(|(disk, image)| (&vm.spec.name, &disk.name, image))
        })
    }

    /// Everything that must be kept for this to stay readable, each root once.
    pub fn roots(&self) -> Vec<Root> {
        let disks = self.images().flat_map(|(_, _, image)| [Some(image.root), image.profile]);
        let blobs = self.vms.iter().flat_map(|vm| vm.spec.blobs());
        let mut seen = BTreeSet::new();
        let is_new = |root: &Root| root.top.is_some_and(|top| seen.insert(top.page));
        disks.flatten().chain(blobs).filter(is_new).collect()
    }

    /// The non-zero bytes of all the disks.
    pub fn logical_bytes(&self) -> u64 {
        self.images().map(|(_, _, image)| logical_bytes(&image.root)).sum()
    }

    /// Whether a guest would see the same machines and bytes. Boot profiles may differ.
    pub(crate) fn same_content(&self, other: &Self) -> bool {
        self.specs().eq(other.specs())
            && self.images().map(|disk| disk.2.root).eq(other.images().map(|disk| disk.2.root))
    }

    pub(crate) fn specs(&self) -> impl Iterator<Item = &VmSpec> {
        self.vms.iter().map(|vm| &vm.spec)
    }

    pub(crate) fn check(&self) -> Result<()> {
        let invalid = |text: String| Err(Error::Invalid(text));
        if self.vms.is_empty() || self.vms.len() > VMS_MAX {
            return invalid(format!("a flock has 1 to {VMS_MAX} VMs, not {}", self.vms.len()));
        }
        let mut names = BTreeSet::new();
        for Vm { spec, disks } in &self.vms {
            let vm = &spec.name;
            if !names.insert(vm) {
                return invalid(format!("two VMs are named {vm}; rename one"));
            }
            if spec.disks.len() > DISKS_PER_VM_MAX {
                return invalid(format!("VM {vm} has more than {DISKS_PER_VM_MAX} disks"));
            }
            if spec.disks.iter().map(|disk| &disk.name).collect::<BTreeSet<_>>().len()
                != spec.disks.len()
            {
                return invalid(format!("two disks of VM {vm} have the same name; rename one"));
            }
            if !spec
                .disks
                .iter()
                .map(|disk| disk.size)
                .eq(disks.iter().map(|image| image.root.size))
            {
                return invalid(format!("the images of VM {vm} do not match its disks' sizes"));
            }
        }
        Ok(())
    }
}

pub(crate) fn logical_bytes(root: &Root) -> u64 {
    root.top.map_or(0, |top| top.blocks.saturating_mul(BLOCK_BYTES as u64).min(root.size))
}

/// A VM that is not launched.
pub(crate) fn idle_view(spec: &VmSpec) -> VmView {
    let disk = |disk: &host::DiskSpec| DiskView {
        name: disk.name.to_string(),
        size: disk.size,
        nbd_uri: None,
    };
    VmView {
        name: spec.name.to_string(),
        host: None,
        state: None,
        console: None,
        error: None,
        disks: spec.disks.iter().map(disk).collect(),
    }
}
