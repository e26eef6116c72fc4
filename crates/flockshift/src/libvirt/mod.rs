//! Disk elements for a libvirt domain that runs on a flock's served disks.

mod domain;
mod hooks;
mod xml;

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use flock::{FlockView, VmView};
use format::{Fingerprint, Name};
use nbd::{Address, Uri};
use serde_json::json;

use self::xml::escape;
use crate::args::{self, Target};
use crate::session::Session;

/// A day. QEMU holds a guest's requests this long while the host agent is away.
const RECONNECT_DELAY_S: u32 = 86_400;
/// All that a virtio disk shows of its serial number.
const SERIAL_CHARS: usize = 20;
const LARGE_SECTORS: &str = "\n  <blockio logical_block_size='4096' physical_block_size='4096'/>";

/// Print libvirt disk XML for a flock that was launched with --disks-only
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Libvirt {
    #[command(subcommand)]
    for_hook: Option<hooks::Command>,
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock, required_unless_present = "disks", conflicts_with = "disks")]
    target: Option<Target>,
    /// [default: every VM]
    vm: Option<Name>,
    #[command(flatten)]
    of_hook: Disks,
}

#[derive(clap::Args)]
struct Disks {
    /// One VM's disks, as a hook is given them. No site is asked, so no credential is needed
    #[arg(long, value_name = "URI", num_args = 1..)]
    disks: Vec<String>,
    /// Those of --disks whose sectors have 4,096 bytes, by name. A hook is given them in the variable
    #[arg(long, value_name = "DISKS", value_delimiter = ',', env = "FLOCKSHIFT_LARGE_SECTORS")]
    large_sectors: Vec<String>,
    /// The one of --disks that holds UEFI variables, if any. A hook is given it in the variable
    #[arg(long, value_name = "DISK", env = "FLOCKSHIFT_FIRMWARE_VARS", default_value = image::FIRMWARE_VARS)]
    firmware_vars: String,
    /// Leave out `<reconnect>`, which libvirt before 9.2 rejects. A restart of the host agent then
    /// pauses the guest for good
    #[arg(long)]
    no_reconnect: bool,
}

impl Disks {
    fn elements(&self) -> anyhow::Result<String> {
        let is_large = |disk: &str| self.large_sectors.iter().any(|large| large == disk);
        let is_flash = |disk: &str| disk == self.firmware_vars;
        elements(self.disks.iter().map(String::as_str), is_large, is_flash, !self.no_reconnect)
    }
}

impl Libvirt {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        if let Some(command) = self.for_hook {
            return command.run(session);
        }
        let Some(target) = &self.target else {
            let xml = self.of_hook.elements()?;
            return session.print(&json!({ "xml": xml }), xml);
        };
        let FlockView { mut vms, large_sectors, firmware_vars, .. } = session.view(target).await?;
        vms.retain(|vm| self.vm.as_ref().is_none_or(|name| vm.name == **name));
        ensure!(!vms.is_empty(), "{target} has no VM of that name; `show {target}` lists them");
        if vms.iter().any(|vm| vm.host.is_some()) {
            vms.retain(|vm| vm.host.is_some());
        }
        let mut xml = BTreeMap::new();
        for vm in &vms {
            let unserved =
                || format!("the disks are not served; run `launch {target} --disks-only`");
            xml.insert(
                &vm.name,
                disks(vm, &large_sectors, firmware_vars.as_deref(), !self.of_hook.no_reconnect)
                    .with_context(unserved)?,
            );
        }
        let text: String = xml.values().map(String::as_str).collect();
        session.print(&json!({ "vms": xml }), text)
    }
}

fn disks(
    vm: &VmView,
    large_sectors: &[String],
    firmware_vars: Option<&[String]>,
    reconnect: bool,
) -> Option<String> {
    // A comment cannot hold two dashes in a row.
    let title = format!("{} on host {}", vm.name, vm.host.as_ref()?)
        .replace("--", "- -")
        .replace("--", "- -");
    let uris: Option<Vec<_>> = vm.disks.iter().map(|disk| disk.nbd_uri.as_deref()).collect();
    let is_large = |disk: &str| large_sectors.contains(&format!("{}/{disk}", vm.name));
    let is_flash = |disk: &str| match firmware_vars {
        Some(all) => all.contains(&format!("{}/{disk}", vm.name)),
        None => disk == image::FIRMWARE_VARS,
    };
    let elements = elements(uris?.into_iter(), is_large, is_flash, reconnect).ok()?;
    Some(format!("<!-- {title} -->\n{elements}"))
}

fn elements<'a>(
    uris: impl Iterator<Item = &'a str>,
    is_large: impl Fn(&str) -> bool,
    is_flash: impl Fn(&str) -> bool,
    reconnect: bool,
) -> anyhow::Result<String> {
    let mut xml = String::new();
    let element = format!("\n    <reconnect delay='{RECONNECT_DELAY_S}'/>");
    let reconnect = if reconnect { element.as_str() } else { "" };
    let uris = parse_uris(uris)?;
    let guest_disks = uris.iter().filter(|uri| !is_flash(&uri.export));
    for (uri, letter) in guest_disks.zip('a'..='z') {
        let host = match &uri.address {
            Address::Unix(path) => {
                format!("transport='unix' socket='{}'", escape(&path.to_string_lossy()))
            }
            Address::Tcp(address) => {
                let (host, port) = address.rsplit_once(':').context("an address has no port")?;
                format!("name='{}' port='{port}'", escape(host.trim_matches(['[', ']'])))
            }
        };
        let export = escape(&uri.export);
        let serial = serial(&uri.export);
        let sectors = if is_large(&uri.export) { LARGE_SECTORS } else { "" };
        xml += &format!(
            "\
<disk type='network' device='disk'>
  <driver name='qemu' type='raw' discard='unmap' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{export}'>
    <host {host}/>{reconnect}
  </source>
  <target dev='vd{letter}' bus='virtio'/>
  <serial>{serial}</serial>{sectors}
</disk>
"
        );
    }
    Ok(xml)
}

fn parse_uris<'a>(uris: impl Iterator<Item = &'a str>) -> anyhow::Result<Vec<Uri>> {
    uris.map(|uri| uri.parse().ok().with_context(|| format!("{uri:?} is not an NBD URI"))).collect()
}

/// libvirt takes only some ASCII here. A name with more keeps what it can, and a hash tells it apart.
fn serial(disk: &str) -> String {
    let is_taken = |c: &char| c.is_ascii_alphanumeric() || "_.-".contains(*c);
    if disk.chars().take(SERIAL_CHARS).all(|c| is_taken(&c)) {
        return disk.chars().take(SERIAL_CHARS).collect();
    }
    let hash = format!("{:08x}", Fingerprint::of_data(disk.as_bytes()).prefix() as u32);
    String::from_iter(disk.chars().filter(is_taken).take(SERIAL_CHARS - hash.len())) + &hash
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_disk_but_the_flash_gets_a_serial_of_its_own_that_libvirt_takes() {
        let uris = ["root", "donn%C3%A9es", "donn%C3%A8es", "firmware-vars", "flash"]
            .map(|disk| format!("nbd+unix:///{disk}?socket=/s"));
        let uris = uris.iter().map(String::as_str);
        let xml = elements(uris, |_| false, |disk| disk == "flash", true).unwrap();
        let serials = xml.split("<serial>").skip(1).filter_map(|rest| rest.split('<').next());
        let serials = std::collections::BTreeSet::from_iter(serials);
        assert!(serials.len() == 4 && serials.iter().all(|serial| serial.is_ascii()), "{xml}");
        assert!(serials.contains("root") && serials.contains("firmware-vars"), "{xml}");
    }
}
