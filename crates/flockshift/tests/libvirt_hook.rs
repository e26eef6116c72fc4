//! The packaged start hook, with stand-ins for the programs that it runs.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::{env, fs};

use anyhow::Result;

const HOOK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/libvirt-start.sh");

/// The arguments that the hook gives `flockshift` on a German host with this release of libvirt.
fn arguments_under(libvirt: &str) -> Result<String> {
    let virsh = format!(
        "case $1 in
           --version) echo {libvirt} ;;
           version) echo 'Verwende Bibliothek: libvirt {libvirt}' ;;
         esac"
    );
    let dir = tempfile::tempdir()?;
    for (name, body) in [("virsh", virsh.as_str()), ("flockshift", "echo \"$@\" >&2; exit 1")] {
        let program = dir.path().join(name);
        fs::write(&program, format!("#!/bin/sh\n{body}\n"))?;
        fs::set_permissions(&program, fs::Permissions::from_mode(0o755))?;
    }
    let path = format!("{}:{}", dir.path().display(), env::var("PATH")?);
    let hook = Command::new("sh").args([HOOK, "p/shop", "vm", "URI"]).env("PATH", path).output()?;
    Ok(String::from_utf8(hook.stderr)?)
}

#[test]
fn disks_reconnect_wherever_libvirt_can_in_any_language() -> Result<()> {
    assert_eq!(arguments_under("9.0.0")?, "libvirt --no-reconnect --disks URI\n");
    assert_eq!(arguments_under("9.2.0")?, "libvirt --disks URI\n");
    assert_eq!(arguments_under("10.0.0")?, "libvirt --disks URI\n");
    Ok(())
}
