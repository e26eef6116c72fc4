//! What a host can tell about a VM's start without starting it.

use std::path::Path;

use crate::{Config, VmSpec};

/// Why QEMU could not start `vm` here, with the next step.
pub fn obstacle(config: &Config, vm: &VmSpec, network: bool) -> Option<String> {
    if !is_installed(&config.qemu) {
        return Some(format!("it has no {}; install QEMU there", config.qemu.display()));
    }
    if vm.firmware_vars.is_some() && !config.firmware.is_file() {
        return Some(format!("it has no {}; install OVMF there", config.firmware.display()));
    }
    let mut nics = vm.nics.iter().filter(|_| network);
    let missing = nics.find(|nic| !has_interface(&nic.bridge))?;
    Some(format!("it has no bridge {}; create it there", missing.bridge))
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

    #[test]
    fn names_what_is_missing_and_only_if_the_vm_needs_it() {
        let mut config =
            Config { qemu: "sh".into(), firmware: "/none.fd".into(), ..Config::default() };
        let mut vm = VmSpec::new("vm".parse().unwrap(), vec![]);
        let nic = |bridge: &str| Nic { mac: "52:54:00:00:00:01".into(), bridge: bridge.into() };
        vm.nics.push(nic("lo"));
        assert_eq!(obstacle(&config, &vm, true), None);
        vm.nics.push(nic("absent0"));
        assert!(obstacle(&config, &vm, true).unwrap().contains("absent0"));
        assert_eq!(obstacle(&config, &vm, false), None);
        vm.firmware_vars = Some("vars".parse().unwrap());
        assert!(obstacle(&config, &vm, false).unwrap().contains("/none.fd"));
        config.qemu = "absent-qemu".into();
        assert!(obstacle(&config, &vm, false).unwrap().contains("absent-qemu"));
    }
}
