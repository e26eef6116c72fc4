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
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
    target: Target,
    /// [default: every VM]
    vm: Option<Name>,
    /// Leave out `<reconnect>`, which libvirt before 9.2 rejects. A restart of the host agent then
    /// pauses the guest for good
    #[arg(long)]
    no_reconnect: bool,
}

impl Libvirt {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        let target = &self.target;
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
    let mut xml = format!("<!-- {title} -->\n");
    let element = format!("\n    <reconnect delay='{RECONNECT_DELAY_S}'/>");
    let reconnect = if reconnect { element.as_str() } else { "" };
    let guest_disks = vm.disks.iter().filter(|disk| disk.name != image::FIRMWARE_VARS);
    for (disk, letter) in guest_disks.zip('a'..='z') {
        let uri: Uri = disk.nbd_uri.as_ref()?.parse().ok()?;
        let host = match &uri.address {
            Address::Unix(path) => format!("transport='unix' socket='{}'", escape(path.to_str()?)),
            Address::Tcp(address) => {
                let (host, port) = address.rsplit_once(':')?;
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
    Some(xml)
}

fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('\'', "&apos;")
}
