//! Disk elements for a libvirt domain that runs on a flock's served disks.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use flock::VmView;
use format::Name;
use nbd::{Address, Uri};
use serde_json::json;

use crate::args::{self, Target};
use crate::session::Session;

/// A day. QEMU holds a guest's requests this long while the host agent is away.
const RECONNECT_DELAY_S: u32 = 86_400;

/// Print libvirt disk XML for a flock that was launched with --disks-only
#[derive(clap::Args)]
pub struct Libvirt {
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock, required_unless_present = "disks")]
    target: Option<Target>,
    /// [default: every VM]
    vm: Option<Name>,
    /// One VM's disks, as a hook is given them. No site is asked, so no credential is needed
    #[arg(long, value_name = "URI", num_args = 1.., conflicts_with = "target")]
    disks: Vec<String>,
    /// Leave out `<reconnect>`, which libvirt before 9.2 rejects. A restart of the host agent then
    /// pauses the guest for good
    #[arg(long)]
    no_reconnect: bool,
}

impl Libvirt {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let Some(target) = &self.target else {
            let xml = elements(self.disks.iter().map(String::as_str), !self.no_reconnect)?;
            return session.print(&json!({ "xml": xml }), xml);
        };
        let mut vms = crate::flocks::view(session, target).await?.vms;
        vms.retain(|vm| self.vm.as_ref().is_none_or(|name| vm.name == **name));
        ensure!(!vms.is_empty(), "{target} has no VM of that name; `show {target}` lists them");
        let mut xml = BTreeMap::new();
        for vm in &vms {
            let unserved =
                || format!("the disks are not served; run `launch {target} --disks-only`");
            xml.insert(&vm.name, disks(vm, !self.no_reconnect).with_context(unserved)?);
        }
        let text: String = xml.values().map(String::as_str).collect();
        session.print(&json!({ "vms": xml }), text)
    }
}

fn disks(vm: &VmView, reconnect: bool) -> Option<String> {
    // A comment cannot hold two dashes in a row.
    let title = format!("{} on host {}", vm.name, vm.host.as_ref()?)
        .replace("--", "- -")
        .replace("--", "- -");
    let uris: Option<Vec<_>> = vm.disks.iter().map(|disk| disk.nbd_uri.as_deref()).collect();
    Some(format!("<!-- {title} -->\n{}", elements(uris?.into_iter(), reconnect).ok()?))
}

fn elements<'a>(uris: impl Iterator<Item = &'a str>, reconnect: bool) -> anyhow::Result<String> {
    let mut xml = String::new();
    let element = format!("\n    <reconnect delay='{RECONNECT_DELAY_S}'/>");
    let reconnect = if reconnect { element.as_str() } else { "" };
    let parse = |uri: &str| uri.parse().ok().with_context(|| format!("{uri:?} is not an NBD URI"));
    let uris: Vec<Uri> = uris.map(parse).collect::<anyhow::Result<_>>()?;
    let guest_disks = uris.iter().filter(|uri| uri.export != image::FIRMWARE_VARS);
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
        xml += &format!(
            "\
<disk type='network' device='disk'>
  <driver name='qemu' type='raw' discard='unmap' error_policy='stop' rerror_policy='stop'/>
  <source protocol='nbd' name='{export}'>
    <host {host}/>{reconnect}
  </source>
  <target dev='vd{letter}' bus='virtio'/>
</disk>
"
        );
    }
    Ok(xml)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('\'', "&apos;")
}
