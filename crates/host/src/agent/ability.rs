//! What a host can tell about a VM's start without starting it.

use std::collections::BTreeMap;
use std::path::Path;

use crate::qemu::open_tap;
use crate::{Config, VmSpec};

/// For each VM, why QEMU could not start it here, with the next step.
pub async fn obstacles(config: &Config, vms: &[VmSpec], network: bool) -> Vec<Option<String>> {
    let mut bridges = BTreeMap::new();
    for nic in vms.iter().flat_map(|vm| &vm.nics).filter(|_| network) {
        if !bridges.contains_key(&nic.bridge) {
            bridges.insert(&nic.bridge, bridge_fault(config, &nic.bridge).await);
        }
    }
    let unplugged = |vm: &VmSpec| vm.nics.iter().find_map(|nic| bridges.get(&nic.bridge)?.clone());
    vms.iter().map(|vm| missing_file(config, vm).or_else(|| unplugged(vm))).collect()
}

/// Only a trial shows whether the helper has its rights and is allowed this bridge.
async fn bridge_fault(config: &Config, bridge: &str) -> Option<String> {
    if !has_interface(bridge) {
        return Some(format!("it has no bridge {bridge}; create it there"));
    }
    match open_tap(&config.bridge_helper, bridge).await {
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
    if vm.firmware_vars.is_some() && !config.firmware.is_file() {
        return Some(format!("it has no {}; install OVMF there", config.firmware.display()));
    }
    None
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
    use crate::Nic;

    async fn obstacle(config: &Config, vm: &VmSpec, network: bool) -> Option<String> {
        obstacles(config, std::slice::from_ref(vm), network).await.remove(0)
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
        assert!(obstacle(&config, &vm, false).await.unwrap().contains("/none.fd"));
        config.qemu = "absent-qemu".into();
        assert!(obstacle(&config, &vm, false).await.unwrap().contains("absent-qemu"));
    }
}
