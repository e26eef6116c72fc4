//! Whether KVM works here. Inside another VM `/dev/kvm` may open and then never run a guest, so the
//! only test is to boot one.

use std::io::{self, Write};
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use super::command::{BARE, KVM};
use crate::paths::user_dir;

/// A working KVM needs about a tenth of a second.
const BOOT_TIME_MAX: Duration = Duration::from_secs(5);
/// `mov dx, 0xf4; mov al, 0x20; out dx, al; hlt`, which makes QEMU exit with `0x20 * 2 + 1`.
const BOOT_CODE: [u8; 7] = [0xba, 0xf4, 0x00, 0xb0, 0x20, 0xee, 0xf4];
const BOOTED: i32 = 0x41;
const TIMED_OUT: i32 = 124;

pub async fn kvm_works(qemu: &Path) -> io::Result<bool> {
    // A hang burns a core until the limit, so all this machine's agents share that verdict until
    // it reboots.
    let boot = std::fs::read("/proc/sys/kernel/random/boot_id")?;
    let hangs = user_dir()?.join(format!("kvm-hangs-{}", crate::paths::hash(&boot)));
    let warn = || {
        tracing::warn!(
            "a test guest did not boot under KVM in time, so guests are emulated until the next \
             reboot; if the machine was only busy, set `kvm = true` under [host] in node.toml"
        );
    };
    if hangs.exists() {
        warn();
        return Ok(false);
    }
    let mut disk = tempfile::NamedTempFile::new_in(user_dir()?)?;
    disk.write_all(&boot_sector(&BOOT_CODE))?;
    disk.as_file().set_len(1 << 20)?;
    // `timeout` ends a hung QEMU even if this process is killed first.
    let mut command = tokio::process::Command::new("timeout");
    command.arg(BOOT_TIME_MAX.as_secs().to_string()).arg(qemu).args(BARE).args(KVM);
    command.args(["-m", "32", "-no-reboot", "-device", "isa-debug-exit,iobase=0xf4", "-drive"]);
    command.arg(format!("file={},format=raw,if=virtio", disk.path().display()));
    let status =
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).status().await?;
    if status.code() == Some(TIMED_OUT) {
        warn();
        std::fs::write(hangs, "")?;
    }
    Ok(status.code() == Some(BOOTED))
}

pub(super) fn boot_sector(code: &[u8]) -> Vec<u8> {
    [code, &vec![0; 510 - code.len()], &[0x55, 0xaa]].concat()
}
