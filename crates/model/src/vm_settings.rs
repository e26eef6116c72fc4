//! What `show` says of a VM beside its state: all that a flock file can set.

use std::collections::BTreeMap;

use host::VmSpec;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::VmView;

/// A reply has all of these or none.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VmSettings {
    pub uuid: Option<String>,
    #[schema(required = false)]
    pub cpus: u32,
    #[schema(required = false)]
    pub memory_bytes: u64,
    #[schema(required = false)]
    pub after: Vec<String>,
    /// The flock file's `ready` and `ready_timeout`.
    pub ready_test: Option<ReadyTestView>,
    pub kernel_bytes: Option<u64>,
    pub initrd_bytes: Option<u64>,
    pub cmdline: Option<String>,
    #[schema(required = false)]
    pub freeze: bool,
    /// The entry of `disks` that holds its UEFI variables.
    pub firmware_vars: Option<String>,
    /// Each file's size, by its name.
    #[schema(required = false)]
    pub files: BTreeMap<String, u64>,
    #[schema(required = false)]
    pub nics: Vec<NicView>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ReadyTestView {
    /// With none, an answer from the guest's agent is enough.
    pub port: Option<u16>,
    pub timeout_s: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NicView {
    pub mac: String,
    pub network: String,
}

impl VmView {
    pub fn with_settings(mut self, spec: &VmSpec) -> Self {
        for disk in &mut self.disks {
            let is_it = |name: &format::Name| name.as_str() == disk.name;
            let is_large = spec.large_sectors.iter().any(is_it);
            disk.boot = Some(spec.boot_disk.iter().any(is_it));
            disk.sector_size = Some(if is_large { 4096 } else { 512 });
        }
        let nic = |nic: &host::Nic| NicView { mac: nic.mac.clone(), network: nic.bridge.clone() };
        let test = |test: host::ReadyTest| ReadyTestView {
            port: test.port.map(Into::into),
            timeout_s: test.timeout_s,
        };
        self.settings = Some(VmSettings {
            uuid: spec.uuid.map(|uuid| uuid.to_string()),
            cpus: spec.cpus,
            memory_bytes: spec.memory_bytes,
            after: spec.after.iter().map(ToString::to_string).collect(),
            ready_test: spec.ready.map(test),
            kernel_bytes: spec.kernel.map(|root| root.size),
            initrd_bytes: spec.initrd.map(|root| root.size),
            cmdline: spec.cmdline.clone(),
            freeze: spec.freeze,
            firmware_vars: spec.firmware_vars.as_ref().map(ToString::to_string),
            files: spec.files.iter().map(|(name, root)| (name.clone(), root.size)).collect(),
            nics: spec.nics.iter().map(nic).collect(),
        });
        self
    }
}
