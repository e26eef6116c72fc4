//! QEMU's command line. Users' text goes into JSON, or is escaped where QEMU takes no JSON.

use std::os::fd::RawFd;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};

use super::Hardware;
use crate::grant::Grants;
use crate::paths::LaunchDir;
use crate::{Nic, VmSpec};

/// How long a guest's requests wait for a restarting agent. After it their reads would fail.
const RECONNECT_DELAY_SECONDS: u32 = 10 * 365 * 24 * 60 * 60;

/// The root bus takes no device while the guest runs, so added disks sit behind this. It is a spare
/// function of the chipset, which leaves the root bus all its slots.
pub const BRIDGE: &str = "added";

pub const FIRST_TAP: RawFd = 3;

/// Shared with the KVM probe, so that it tries the machine that guests get.
pub const BARE: [&str; 8] = [
    "-machine",
    "q35,sata=off",
    "-nodefaults",
    "-no-user-config",
    "-display",
    "none",
    "-sandbox",
    "on,obsolete=deny,resourcecontrol=deny",
];
pub const KVM: [&str; 4] = ["-accel", "kvm", "-cpu", "host"];
/// The oldest model that today's distributions all accept. Newer ones are slower to emulate.
const EMULATED_CPU: &str = "Westmere";
/// See [`super::migration::EMULATED_UNSAFE_MULTIPLE_BYTES`].
const EMULATED_EXTRA_BYTES: u64 = 8 << 10;

/// A VM as one host will run it.
pub struct Machine<'a> {
    pub spec: &'a VmSpec,
    /// Which of its disks the firmware tries first.
    pub boot_disk: usize,
    pub network: bool,
    /// Its cards are on [private networks](crate::rehearsal), whatever `network` says.
    pub is_private: bool,
    pub grants: Grants,
    pub kvm: bool,
    pub cpu_model: Option<&'a str>,
    /// The guest will not boot, but come from a QEMU that has this.
    pub takes_over: Option<&'a Hardware>,
    pub kernel: Option<PathBuf>,
    pub initrd: Option<PathBuf>,
    pub firmware: &'a Path,
    pub console: &'a Path,
    pub dir: &'a LaunchDir,
    /// Folders that QEMU must not see even while it starts.
    pub secrets: &'a [PathBuf],
}

impl Machine<'_> {
    /// QEMU starts paused, expects QMP's listening socket as its standard input, and stays when the
    /// guest powers off, so that an agent that was away can tell that from a crash.
    pub fn arguments(&self) -> Vec<String> {
        let spec = self.spec;
        let mut all: Vec<_> =
            BARE.into_iter().chain(["-S", "-no-shutdown"]).map(String::from).collect();
        let mut add = |flag: &str, value: String| all.extend([flag.to_owned(), value]);
        add("-name", format!("guest={}", escape(&spec.name)));
        add("-smp", spec.cpus.to_string());
        let (kvm, cpu_model, memory_bytes) = self.processor_and_memory();
        add("-accel", if kvm { "kvm" } else { "tcg" }.into());
        add("-cpu", escape(cpu_model));
        add("-m", format!("{memory_bytes}B"));
        if let Some(hardware) = self.takes_over {
            add("-machine", format!("type={}", escape(&hardware.machine)));
            add("-incoming", "defer".into());
        }
        spec.uuid.iter().for_each(|uuid| add("-uuid", uuid.to_string()));
        if let Some(id) = self.takes_over.map_or(spec.generation, |hardware| hardware.generation) {
            add("-device", format!("vmgenid,guid={id}"));
        }
        add("-pidfile", text(&self.dir.pid_file()));
        add("-chardev", "socket,id=qmp,fd=0,server=on,wait=off".into());
        add("-mon", "chardev=qmp,mode=control".into());
        let [input, log] = [&text(&super::keyboard::stem(self.dir)), &text(self.console)];
        let (input, log) = (escape(input), escape(log));
        add("-chardev", format!("pipe,id=console,path={input},logappend=on,logfile={log}"));
        add("-serial", "chardev:console".into());

        if let Some(kernel) = &self.kernel {
            add("-kernel", text(kernel));
            self.initrd.iter().for_each(|initrd| add("-initrd", text(initrd)));
            spec.cmdline.iter().for_each(|cmdline| add("-append", cmdline.clone()));
        } else {
            // Some boot loaders reset the machine if they find no screen.
            add("-device", "VGA".into());
        }
        if self.takes_over.is_none_or(|hardware| hardware.has_bridge) {
            add("-device", format!("pci-bridge,id={BRIDGE},chassis_nr=1,shpc=on,addr=1f.4"));
        }
        for (i, disk) in spec.disks.iter().enumerate() {
            let node = format!("disk{i}");
            add("-blockdev", nbd_node(self.dir, &node, &disk.name).to_string());
            if spec.firmware_vars.as_ref() == Some(&disk.name) {
                let code = json!({
                    "driver": "file", "node-name": "code", "filename": text(self.firmware), "read-only": true,
                });
                add("-blockdev", code.to_string());
                add("-machine", format!("pflash0=code,pflash1={node}"));
            } else {
                let mut device = disk_device(spec, i, &node);
                if let Some(index) = device.get_mut("bootindex").filter(|_| i <= self.boot_disk) {
                    *index = ((i + 1) % (self.boot_disk + 1)).into();
                }
                add("-device", device.to_string());
            }
        }
        let first_slot = 1 + usize::from(self.kernel.is_none()) + spec.disk_slots();
        for (i, (tap, nic)) in self.cards().enumerate() {
            add(
                "-netdev",
                match self.is_private {
                    true => format!("stream,id=net{i},server=on,addr.type=fd,addr.str={tap}"),
                    false => format!("tap,id=net{i},fd={tap}"),
                },
            );
            let netdev = format!("net{i}");
            let device = json!({
                "driver": "virtio-net-pci", "netdev": netdev, "mac": nic.mac, "romfile": "",
                "addr": format!("{:x}", first_slot + i),
            });
            add("-device", device.to_string());
        }
        if spec.has_agent() {
            add("-chardev", format!("socket,id=agent,server=on,wait=off,fd={}", self.agent_fd()));
            // QEMU makes what is not given in JSON first, which moves each disk up a slot. Running
            // guests have it so, except where the last disk would land on the first card.
            let slot = match self.cards().count() {
                cards @ 1.. if spec.empty_slots == 0 => format!(",addr={:x}", first_slot + cards),
                _ => String::new(),
            };
            add("-device", format!("virtio-serial-pci,max_ports=2{slot}"));
            add("-device", "virtserialport,chardev=agent,name=org.qemu.guest_agent.0".into());
        }
        all
    }

    fn processor_and_memory(&self) -> (bool, &str, u64) {
        let bytes = self.spec.memory_bytes.div_ceil(1 << 20).saturating_mul(1 << 20);
        match self.takes_over {
            Some(hardware) => (hardware.kvm, &hardware.cpu_model, hardware.memory_bytes),
            None if self.kvm => (true, self.cpu_model.unwrap_or("host"), bytes),
            None => (false, self.cpu_model.unwrap_or(EMULATED_CPU), bytes | EMULATED_EXTRA_BYTES),
        }
    }

    /// Where QEMU expects the socket at which it listens for the guest's agent.
    pub fn agent_fd(&self) -> RawFd {
        self.cards().last().map_or(FIRST_TAP, |(tap, _)| tap + 1)
    }

    /// The network cards, each with the descriptor at which QEMU expects its tap device or socket.
    pub fn cards(&self) -> impl Iterator<Item = (RawFd, &Nic)> {
        (FIRST_TAP..).zip(&self.spec.nics).filter(|_| self.network || self.is_private)
    }
}

pub fn nbd_node(dir: &LaunchDir, node: &str, export: &str) -> Value {
    json!({
        "driver": "nbd",
        "node-name": node,
        "server": {"type": "unix", "path": text(&dir.disk_socket())},
        "export": export,
        "reconnect-delay": RECONNECT_DELAY_SECONDS,
        "discard": "unmap",
    })
}

/// The same whether the guest boots with disk number `i` or is given it later.
pub fn disk_device(spec: &VmSpec, i: usize, node: &str) -> Value {
    let name = &spec.disks[i].name;
    let mut device = json!({
        "driver": "virtio-blk-pci", "drive": node, "serial": name,
        "rerror": "enospc", "werror": "stop",
    });
    if spec.large_sectors.contains(name) {
        device["logical_block_size"] = 4096.into();
        device["physical_block_size"] = 4096.into();
    }
    if spec.kernel.is_none() {
        device["bootindex"] = i.into();
    }
    if spec.added_disks.contains(name) {
        device["bus"] = BRIDGE.into();
        device["addr"] = format!("{:x}", i + 1).into();
    }
    device
}

fn text(path: &Path) -> String {
    path.to_string_lossy().into_owned()
}

pub fn escape(value: &str) -> String {
    value.replace(',', ",,")
}
