//! The packaged hooks, with stand-ins for the programs that they run.

use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output};
use std::{env, fs};

use anyhow::Result;

const HOOKS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging");

/// The arguments that the hook gives `flockshift` on a German host with this release of libvirt.
fn arguments_under(libvirt: &str) -> Result<String> {
    let virsh = format!(
        "case $1 in
           --version) echo {libvirt} ;;
           version) echo 'Verwende Bibliothek: libvirt {libvirt}' ;;
         esac"
    );
    let said = String::from_utf8(run("start", &virsh)?.stderr)?;
    let words = said.split(' ').filter(|word| !word.starts_with("--filter-cards="));
    Ok(Vec::from_iter(words)
        .join(" ")
        .replace(" /etc/flockshift/domains/p/shop/vm.xml p:shop:vm", ""))
}

fn run(hook: &str, virsh: &str) -> Result<Output> {
    run_with(hook, virsh, &[])
}

fn run_with(hook: &str, virsh: &str, variables: &[(&str, &str)]) -> Result<Output> {
    let dir = tempfile::tempdir()?;
    for (name, body) in [("virsh", virsh), ("flockshift", "echo \"$@\" >&2; exit 1")] {
        let program = dir.path().join(name);
        fs::write(&program, format!("#!/bin/sh\n{body}\n"))?;
        fs::set_permissions(&program, fs::Permissions::from_mode(0o755))?;
    }
    let path = format!("{}:{}", dir.path().display(), env::var("PATH")?);
    let hook = format!("{HOOKS}/libvirt-{hook}.sh");
    Ok(Command::new("sh")
        .args([&hook, "p/shop", "vm", "URI"])
        .env("PATH", path)
        .envs(variables.iter().copied())
        .output()?)
}

#[test]
fn disks_reconnect_wherever_libvirt_can_in_any_language() -> Result<()> {
    assert_eq!(arguments_under("9.0.0")?, "libvirt domain --no-reconnect --disks URI\n");
    assert_eq!(arguments_under("9.2.0")?, "libvirt domain --disks URI\n");
    assert_eq!(arguments_under("10.0.0")?, "libvirt domain --disks URI\n");
    Ok(())
}

#[test]
fn a_domain_is_off_only_if_libvirt_answers_and_does_not_list_it() -> Result<()> {
    assert_eq!(run("status", "echo p:shop:vm")?.stdout, b"on\n");
    assert_eq!(run("status", "echo p:shop:vm2")?.stdout, b"off\n");
    let silent = run("status", "exit 1")?;
    assert!(!silent.status.success() && silent.stdout.is_empty());
    Ok(())
}

#[test]
fn a_domain_of_an_earlier_launch_does_not_pass_for_this_ones() -> Result<()> {
    let on = |socket| run("start", &format!("[ $1 = list ] && echo p:shop:vm || echo /{socket}"));
    assert!(on("URI")?.status.success());
    let stale = on("old")?;
    assert!(!stale.status.success() && String::from_utf8(stale.stderr)?.contains("destroy it"));
    Ok(())
}

#[test]
fn an_ousted_domain_is_destroyed_only_if_it_has_that_launchs_disks() -> Result<()> {
    let is_destroyed = |running: &str, socket: &str| {
        let virsh = format!(
            "case $1 in list) echo {running} ;; dumpxml) echo /run/{socket} ;; *) echo $@ ;; esac"
        );
        let done = run_with("stop", &virsh, &[("FLOCKSHIFT_OUSTED", "1")])?;
        anyhow::ensure!(done.status.success(), "{done:?}");
        Ok(done.stdout == b"destroy p:shop:vm\n")
    };
    assert!(is_destroyed("p:shop:vm", "URI")?);
    assert!(!is_destroyed("p:shop:vm", "later")?);
    assert!(!is_destroyed("other", "URI")?);
    Ok(())
}
