//! What the packaged hooks need of XML. They run `virsh` themselves.

use std::io::{read_to_string, stdin};
use std::path::{Path, PathBuf};

use anyhow::Context;
use nbd::Address;
use serde_json::json;

use super::domain::{self, Additions};
use super::{Disks, parse_uris};
use crate::session::Session;

#[derive(clap::Subcommand)]
pub enum Command {
    /// For a hook: print a domain's whole XML, made of its template
    Domain(Box<Domain>),
    /// For a hook: read a domain's XML from standard input, and print the --monitor that it was given
    Monitor,
    /// For a hook: read a domain's XML from standard input, and print each writable disk that is none of these
    ForeignDisks {
        #[arg(value_name = "URI")]
        disks: Vec<String>,
    },
}

/// A hook's variable that is empty counts as not given.
#[derive(clap::Args)]
pub struct Domain {
    /// XML with @NAME@ for the domain's name
    template: PathBuf,
    name: String,
    #[command(flatten)]
    disks: Disks,
    /// What the guest reads as its machine's UUID
    #[arg(long, env = "FLOCKSHIFT_UUID")]
    uuid: Option<String>,
    /// In place of any that the template has
    #[arg(long, value_name = "UUID", env = "FLOCKSHIFT_GENERATION_ID")]
    generation_id: Option<String>,
    /// Give QEMU a second monitor, which listens here
    #[arg(long, value_name = "SOCKET", env = "FLOCKSHIFT_MONITOR")]
    monitor: Option<String>,
    /// Have that monitor dial this socket instead. The other then only shows that QEMU lives
    #[arg(long, value_name = "SOCKET", env = "FLOCKSHIFT_AGENT")]
    agent: Option<String>,
    /// QEMU's option for dialling it again
    #[arg(long, value_name = "OPTION", env = "FLOCKSHIFT_REDIAL", default_value = "reconnect=1")]
    redial: String,
    /// Wait for the memory of a guest that has this machine type
    #[arg(long, value_name = "MACHINE", env = "FLOCKSHIFT_MACHINE")]
    receive: Option<String>,
    /// Hold each card to its own MAC address, if it can be. The folder has the XML of libvirt's networks
    #[arg(long, value_name = "FOLDER")]
    filter_cards: Option<PathBuf>,
}

impl Command {
    pub fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Domain(domain) => {
                let xml = domain.additions()?.apply_to(&read(&domain.template)?);
                let xml =
                    xml.with_context(|| format!("cannot use {}", domain.template.display()))?;
                session.print(&json!({ "xml": xml }), xml)
            }
            Self::Monitor => {
                let path = domain::monitor(&read_to_string(stdin())?)?;
                session.print(&json!({ "monitor": path }), path.unwrap_or_default())
            }
            Self::ForeignDisks { disks } => {
                let socket = |uri: nbd::Uri| match uri.address {
                    Address::Unix(path) => Some(path.to_string_lossy().into_owned()),
                    Address::Tcp(_) => None,
                };
                let uris = parse_uris(disks.iter().map(String::as_str))?;
                let sockets = Vec::from_iter(uris.into_iter().filter_map(socket));
                let found = domain::foreign_disks(&read_to_string(stdin())?, &sockets)?;
                let lines = found.iter().map(|(device, place)| format!("{device} {place}\n"));
                session.print(&json!({ "disks": found }), String::from_iter(lines))
            }
        }
    }
}

impl Domain {
    fn additions(&self) -> anyhow::Result<Additions> {
        let given = |value: &Option<String>| value.clone().filter(|it| !it.is_empty());
        let mut qemu_arguments = Vec::new();
        let mut add = |flag: &str, value: String| qemu_arguments.extend([flag.into(), value]);
        // Not <uuid>, which no two domains of a host may share, as a VM and its clone do.
        if let Some(uuid) = given(&self.uuid) {
            add("-smbios", format!("type=1,uuid={}", domain::option_value(&uuid)));
        }
        if let Some(path) = given(&self.monitor) {
            add("-chardev", domain::listener(&path));
            // All of libvirt's QEMUs are one user, and can dial each other. The agent checks who dials it.
            let agent = given(&self.agent).map(|path| domain::option_value(&path));
            let id = if agent.is_some() { "flockshift-agent" } else { "flockshift" };
            agent
                .inspect(|it| add("-chardev", format!("socket,id={id},{},path={it}", self.redial)));
            add("-mon", format!("chardev={id},mode=control"));
        }
        let machine = given(&self.receive).inspect(|_| add("-incoming", "defer".into()));
        let read_all = |folder: &Path| folder.read_dir()?.map(|it| read(&it?.path())).collect();
        Ok(Additions {
            name: self.name.clone(),
            disks: self.disks.elements()?,
            qemu_arguments,
            generation_id: given(&self.generation_id),
            machine,
            networks: self
                .filter_cards
                .as_deref()
                .map::<anyhow::Result<_>, _>(read_all)
                .transpose()?,
        })
    }
}

fn read(file: &Path) -> anyhow::Result<String> {
    std::fs::read_to_string(file).with_context(|| format!("cannot read {}", file.display()))
}
