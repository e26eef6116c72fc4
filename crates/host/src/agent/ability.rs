//! What a host can tell about a VM's start without starting it.

use std::collections::BTreeMap;
use std::fs::Metadata;
use std::path::Path;

use crate::grant::Senders;
use crate::qemu::open_tap;
use crate::{Config, VmSpec};

/// For each VM, why QEMU could not start it here, with the next step.
pub async fn obstacles(
    config: &Config,
    vms: &[VmSpec],
    network: bool,
    filtered_bridges: &[String],
) -> Vec<Option<String>> {
    let mut bridges = BTreeMap::new();
    for nic in vms.iter().flat_map(|vm| &vm.nics).filter(|_| network) {
        if !bridges.contains_key(&nic.bridge) {
            let is_filtered = filtered_bridges.contains(&nic.bridge);
            let senders = if is_filtered { Senders::None } else { Senders::Any };
            bridges.insert(&nic.bridge, bridge_fault(config, &nic.bridge, &senders).await);
        }
    }
    let unplugged = |vm: &VmSpec| vm.nics.iter().find_map(|nic| bridges.get(&nic.bridge)?.clone());
    vms.iter().map(|vm| missing_file(config, vm).or_else(|| unplugged(vm))).collect()
}

/// Only a trial shows whether the helper has its rights and is allowed this bridge.
async fn bridge_fault(config: &Config, bridge: &str, senders: &Senders) -> Option<String> {
    if !has_interface(bridge) {
        return Some(format!("it has no bridge {bridge}; create it there"));
    }
    match open_tap(&config.bridge_helper, bridge, senders).await {
        Ok(tap) => {
            // The kernel takes tens of milliseconds to delete the device.
            tokio::task::spawn_blocking(|| drop(tap));
            None
        }
        Err(fault) => Some(fault),
    }
}

fn missing_file(config: &Config, vm: &VmSpec) -> Option<String> {
    if !is_installed(&config.qemu) {
        return Some(format!("it has no {}; install QEMU there", config.qemu.display()));
    }
    firmware_fault(&config.firmware, vm)
}

/// OVMF is built as one image whose size is a power of two, and is split into variables and code.
/// With variables of another size it stores none, or hangs.
pub fn firmware_fault(firmware: &Path, vm: &VmSpec) -> Option<String> {
    let has = vm.disks.iter().find(|disk| vm.firmware_vars.as_ref() == Some(&disk.name))?.size;
    let (code, path) = (firmware.metadata().ok().filter(Metadata::is_file), firmware.display());
    let Some(code) = code else { return Some(format!("it has no {path}; install OVMF there")) };
    let needs = code.len().next_power_of_two() - code.len();
    (has != needs).then(|| {
        format!(
            "its firmware {path} needs a raw store of UEFI variables of {needs} bytes, and the VM's \
             has {has}; set the host's `firmware` to the code that the store came with, or import \
             a store of that size"
        )
    })
}

fn is_installed(program: &Path) -> bool {
    if program.components().count() > 1 {
        return program.is_file();
    }
    let path = std::env::var_os("PATH").unwrap_or_else(|| "/bin:/usr/bin".into());
    std::env::split_paths(&path).any(|folder| folder.join(program).is_file())
}

/// Unlike `/sys/class/net`, this list follows the agent's network namespace.
fn has_interface(name: &str) -> bool {
    let Ok(list) = std::fs::read_to_string("/proc/self/net/dev") else { return true };
    list.lines().filter_map(|line| line.split_once(':')).any(|(found, _)| found.trim() == name)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DiskSpec, Nic};

    async fn obstacle(config: &Config, vm: &VmSpec, network: bool) -> Option<String> {
        obstacles(config, std::slice::from_ref(vm), network, &[]).await.remove(0)
    }

    #[tokio::test]
    async fn names_what_is_missing_and_only_if_the_vm_needs_it() {
        let (qemu, firmware, bridge_helper) = ("sh".into(), "/none.fd".into(), "false".into());
        let mut config = Config { qemu, firmware, bridge_helper, ..Config::default() };
        let mut vm = VmSpec::new("vm".parse().unwrap(), vec![]);
        assert_eq!(obstacle(&config, &vm, true).await, None);
        for (bridge, fault) in [("lo", "cannot use bridge lo"), ("absent0", "no bridge absent0")] {
            vm.nics = vec![Nic { mac: "52:54:00:00:00:01".into(), bridge: bridge.into() }];
            assert!(obstacle(&config, &vm, true).await.unwrap().contains(fault));
            assert_eq!(obstacle(&config, &vm, false).await, None);
        }
        vm.firmware_vars = Some("vars".parse().unwrap());
        vm.disks.push(DiskSpec { name: "vars".parse().unwrap(), size: 0 });
        assert!(obstacle(&config, &vm, false).await.unwrap().contains("/none.fd"));
        let code = tempfile::NamedTempFile::new().unwrap();
        config.firmware = code.path().into();
        for (code_bytes, fitting) in [(1_966_080, 131_072), (3_653_632, 540_672)] {
            code.as_file().set_len(code_bytes).unwrap();
            for size in [131_072, 540_672, 1 << 20, 4 << 20] {
                vm.disks[0].size = size;
                assert_eq!(obstacle(&config, &vm, false).await.is_none(), size == fitting);
            }
        }
        config.qemu = "absent-qemu".into();
        assert!(obstacle(&config, &vm, false).await.unwrap().contains("absent-qemu"));
    }
}
