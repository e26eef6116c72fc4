//! The settings of a host's operator. No API caller can change them.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

const PACKAGED_START_HOOK: &str = "/usr/share/flockshift/libvirt-start";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// The one chunk cache that all the host's disks share.
    pub cache_bytes: u64,
    /// Where sockets live. The default is a short private folder under `/tmp`, named after the
    /// data folder, because a socket's path may not exceed 107 bytes.
    pub run_dir: Option<PathBuf>,
    pub qemu: PathBuf,
    /// Makes tap devices on bridges. It needs `CAP_NET_ADMIN`, so that the agent does not.
    pub bridge_helper: PathBuf,
    /// Whether guests use KVM. The default is to find out by booting a tiny one.
    pub kvm: Option<bool>,
    // A common model lets guests move live between generations of hosts. It is unset because that
    // hides newer instructions from them. Set it if hosts differ. See journal/live-hold.md.
    /// The processor that guests are booted on, as QEMU's `-cpu` names it. The default under KVM is
    /// the host's own, and such a guest can move live only to a host with the same.
    pub cpu_model: Option<String>,
    /// The UEFI code for VMs that carry firmware variables.
    pub firmware: PathBuf,
    /// Run once a `--disks-only` VM's disks are served.
    pub start_hook: Option<PathBuf>,
    /// Run to shut a `--disks-only` VM down.
    pub stop_hook: Option<PathBuf>,
    /// Prints whether a `--disks-only` VM is `on` or `off`.
    pub status_hook: Option<PathBuf>,
    /// Prints each writable disk of a `--disks-only` VM that is not the flock's.
    pub disks_hook: Option<PathBuf>,
    /// Starts and destroys a `--disks-only` VM's QEMU, which the agent then steers and can move live.
    /// It takes the place of the start, stop and status hooks.
    pub qemu_hook: Option<PathBuf>,
    /// Run when a guest has come to this host with its memory, to move its routes.
    pub arrive_hook: Option<PathBuf>,
    /// Where the node keeps its key, and the data of its other roles.
    #[serde(skip)]
    pub node_folders: Vec<PathBuf>,
    /// Off only in the simulation, whose seeds would not replay if the real machine's load or
    /// processes counted.
    #[serde(skip)]
    pub measures_speed: bool,
    /// Takes the place of the start, stop and status hooks.
    #[cfg(feature = "testing")]
    #[serde(skip)]
    pub fake: Option<crate::testing::FakeHypervisor>,
}

impl Config {
    /// Whether it has a hook by which to shut `--disks-only` VMs down.
    pub(crate) fn stops_guests(&self) -> bool {
        self.stop_hook.is_some() || self.qemu_hook.is_some()
    }

    pub(crate) fn status_program(&self) -> Option<PathBuf> {
        self.status_hook.clone().or(self.packaged("libvirt-status"))
    }

    pub(crate) fn disks_program(&self) -> Option<PathBuf> {
        self.disks_hook.clone().or(self.packaged("libvirt-disks"))
    }

    /// A hook that the packaged start hook brings with it.
    fn packaged(&self, name: &str) -> Option<PathBuf> {
        let start = self.start_hook.as_deref().filter(|it| *it == Path::new(PACKAGED_START_HOOK));
        start.map(|it| it.with_file_name(name))
    }

    pub(crate) fn lacks_status_hook(&self) -> bool {
        self.start_hook.is_some() && self.status_program().is_none()
    }
}

impl Default for Config {
    fn default() -> Self {
        Self {
            cache_bytes: 1 << 30,
            run_dir: None,
            qemu: "qemu-system-x86_64".into(),
            bridge_helper: "/usr/lib/qemu/qemu-bridge-helper".into(),
            kvm: None,
            cpu_model: None,
            firmware: "/usr/share/OVMF/OVMF_CODE_4M.fd".into(),
            start_hook: None,
            stop_hook: None,
            status_hook: None,
            disks_hook: None,
            qemu_hook: None,
            arrive_hook: None,
            node_folders: Vec::new(),
            measures_speed: true,
            #[cfg(feature = "testing")]
            fake: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_packaged_start_hook_brings_a_status_hook_and_the_package_has_both() {
        let status = |start: &str, own: Option<&str>| {
            let (start_hook, status_hook) = (Some(start.into()), own.map(PathBuf::from));
            Config { start_hook, status_hook, ..Config::default() }.status_program()
        };
        let recipe = include_str!("../../../scripts/build-deb.sh").replace(" usr/", " /usr/");
        let default = status(PACKAGED_START_HOOK, None).unwrap();
        assert!(recipe.contains(&format!("libvirt-start.sh {PACKAGED_START_HOOK}\n")));
        assert!(recipe.contains(&format!("libvirt-status.sh {}\n", default.display())));
        let packaged = Config { start_hook: Some(PACKAGED_START_HOOK.into()), ..Config::default() };
        let disks = packaged.disks_program().unwrap();
        assert!(recipe.contains(&format!("libvirt-disks.sh {}\n", disks.display())));
        assert_eq!(status(PACKAGED_START_HOOK, Some("/own")), Some("/own".into()));
        assert_eq!(status("/opt/libvirt-start", None), None);
    }
}
