//! `disk` and `vm`, which change a stopped flock in place.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use flock::{Addition, Change, ChangeRequest, Changed, ImportRequest};
use format::Name;
use image::{FlockFile, Memory, Progress};
use serde_json::json;

use crate::args::{self, Target};
use crate::flocks::{act, confirm};
use crate::images::{interrupt, watch};
use crate::session::Session;

#[derive(clap::Args)]
pub struct Vm {
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
    target: Target,
    vm: String,
}

#[derive(clap::Subcommand)]
pub enum DiskCommand {
    /// Add a disk, empty or from an image
    Add {
        #[command(flatten)]
        at: Vm,
        disk: Name,
        /// Such as 100GiB
        #[arg(long, value_parser = size, required_unless_present = "image")]
        size: Option<Memory>,
        /// A path or an NBD URI
        #[arg(long, value_name = "FILE", conflicts_with = "size")]
        image: Option<String>,
    },
    /// Grow a disk
    Resize {
        #[command(flatten)]
        at: Vm,
        disk: String,
        /// Such as 100GiB
        #[arg(value_parser = size)]
        size: Memory,
    },
    /// Remove a disk. Snapshots keep theirs
    Rm {
        #[command(flatten)]
        at: Vm,
        disk: String,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(clap::Subcommand)]
pub enum VmCommand {
    /// Add the VMs of a flock file, whatever its name
    Add {
        #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
        target: Target,
        file: PathBuf,
    },
    /// Remove a VM with its disks. Snapshots keep theirs
    Rm {
        #[command(flatten)]
        at: Vm,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
    /// Change a VM's CPUs or memory
    Set {
        #[command(flatten)]
        at: Vm,
        #[arg(long, required_unless_present = "memory")]
        cpus: Option<u32>,
        /// Such as 2GiB
        #[arg(long, value_parser = size)]
        memory: Option<Memory>,
    },
}

/// As in a flock file, or else a plain number of bytes.
fn size(text: &str) -> Result<Memory, &'static str> {
    text.parse().map(Memory).or_else(|_| serde_json::from_value(text.into()).map_err(|_| SIZE_HINT))
}

const SIZE_HINT: &str = "give a size such as 512MiB or 2GiB";

impl DiskCommand {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Add { at: Vm { target, vm }, disk, size, image } => {
                let disks = [json!({ "name": disk, "size": size, "image": image })];
                let file = json!({ "name": target.flock, "vm": [{ "name": vm, "disks": disks }] });
                let file = serde_json::from_value(file)?;
                add(session, &target, file, Path::new(disk.as_str()), Addition::Disks).await
            }
            Self::Resize { at: Vm { target, vm }, disk, size: Memory(size) } => {
                change(session, &target, Change::GrowDisk { vm, disk, size }).await
            }
            Self::Rm { at: Vm { target, vm }, disk, yes } => {
                if !yes {
                    confirm(&format!("disk {vm}/{disk} of {target}"))?;
                }
                change(session, &target, Change::RemoveDisk { vm, disk }).await
            }
        }
    }
}

impl VmCommand {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Add { target, file } => {
                add(session, &target, FlockFile::read(&file)?, &file, Addition::Vms).await
            }
            Self::Rm { at: Vm { target, vm }, yes } => {
                if !yes {
                    confirm(&format!("VM {vm} of {target} with its disks"))?;
                }
                change(session, &target, Change::RemoveVm { vm }).await
            }
            Self::Set { at: Vm { target, vm }, cpus, memory } => {
                let memory_bytes = memory.map(|memory| memory.0);
                change(session, &target, Change::SetVm { vm, cpus, memory_bytes }).await
            }
        }
    }
}

pub async fn change(session: &Session, target: &Target, change: Change) -> anyhow::Result<()> {
    let request = ChangeRequest { change, request_id: None };
    let done: Changed = act(session, target, "change", &request).await?;
    let saved = done.saved_as.iter().map(|name| format!(" Its earlier state is saved as @{name}."));
    let text = format!("Changed {}:{}.{}", target.site, done.flock, String::from_iter(saved));
    session.print(&done, text)
}

/// The file's images are relative to the folder of `path`.
async fn add(
    session: &Session,
    target: &Target,
    file: FlockFile,
    path: &Path,
    addition: Addition,
) -> anyhow::Result<()> {
    let (client, progress) = (session.client(&target.site)?, Arc::<Progress>::default());
    let file = FlockFile { name: target.flock.clone(), ..file };
    let request = ImportRequest { update: true, ..ImportRequest::default() };
    let import = image::import(
        &client,
        &file,
        path,
        &request,
        Some(addition),
        progress.clone(),
        interrupt()?,
    );
    let done = watch("importing", &progress, import).await?;
    progress.notices.lock().iter().for_each(|notice| eprintln!("{notice}"));
    session.print(&done, format!("Added to {target}, which is now as in @{}.", done.snapshot))
}
