//! `disk` and `vm`, which change a flock in place.

use std::path::{Path, PathBuf};

use flock::{Addition, Change, ChangeRequest, Changed, ImportRequest};
use format::Name;
use image::{FlockFile, Size};
use serde_json::json;

use crate::args::{self, Target};
use crate::images::{folder_of, upload};
use crate::session::{Session, confirm};
use crate::text;

#[derive(clap::Args)]
pub struct Vm {
    #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
    target: Target,
    vm: String,
}

#[derive(clap::Subcommand)]
pub enum DiskCommand {
    /// Add a disk, empty or from an image, also to a running VM
    Add {
        #[command(flatten)]
        at: Vm,
        disk: Name,
        /// Such as 100GiB
        #[arg(long, value_parser = args::size, required_unless_present = "image")]
        size: Option<u64>,
        /// A path or an NBD URI
        #[arg(long, value_name = "FILE", conflicts_with = "size")]
        image: Option<String>,
        /// The image's format [default: by its extension]
        #[arg(long, requires = "image", value_parser = ["raw", "qcow2", "vmdk", "vhdx", "vhd", "vdi"])]
        format: Option<String>,
        /// A file or folder outside the image's own folder that it may read from. May be repeated
        #[arg(long, value_name = "PATH", requires = "image")]
        backing: Vec<PathBuf>,
        /// The size of sector that the guest sees: 512 or 4096
        #[arg(long, value_name = "BYTES")]
        sector_size: Option<u32>,
        /// Have the VM boot from this disk
        #[arg(long)]
        boot: bool,
    },
    /// Grow a disk, also under a running guest, or shrink a stopped VM's
    Resize {
        #[command(flatten)]
        at: Vm,
        disk: String,
        /// The whole new size, such as 100GiB
        #[arg(value_parser = args::size)]
        size: u64,
        /// Do not ask before shrinking
        #[arg(long, short)]
        yes: bool,
    },
    /// Remove a stopped VM's disk. Snapshots keep theirs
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
    /// Add the VMs of a flock file, whatever its name. They are stopped until launched
    Add {
        #[arg(value_name = "SITE:FLOCK", value_parser = args::flock)]
        target: Target,
        file: PathBuf,
    },
    /// Shut a VM down and remove it with its disks. Snapshots keep theirs
    Rm {
        #[command(flatten)]
        at: Vm,
        /// Do not ask
        #[arg(long, short)]
        yes: bool,
    },
    /// Change a stopped VM's CPUs or memory
    Set {
        #[command(flatten)]
        at: Vm,
        #[arg(long, required_unless_present = "memory")]
        cpus: Option<u32>,
        /// Such as 2GiB
        #[arg(long, value_parser = args::size)]
        memory: Option<u64>,
    },
}

impl DiskCommand {
    pub async fn run(self, session: &Session) -> anyhow::Result<()> {
        match self {
            Self::Add {
                at: Vm { target, vm },
                disk,
                size,
                image,
                format,
                backing,
                sector_size,
                boot,
            } => {
                let disks = [json!({
                    "name": disk, "size": size.map(Size), "image": image, "format": format,
                    "backing": serde_json::to_value(backing)?, "sector_size": sector_size, "boot": boot,
                })];
                let file = json!({ "name": target.flock, "vm": [{ "name": vm, "disks": disks }] });
                let file = serde_json::from_value(file)?;
                add(session, &target, file, Path::new(""), Addition::Disks).await
            }
            Self::Resize { at: Vm { target, vm }, disk, size, yes } => {
                let shrink = yes || confirm_shrinking(session, &target, &vm, &disk, size).await?;
                change(session, &target, Change::ResizeDisk { vm, disk, size, shrink }).await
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
                let vms = FlockFile::read_for(target.flock.clone(), &file)?;
                add(session, &target, vms, folder_of(&file), Addition::Vms).await
            }
            Self::Rm { at: Vm { target, vm }, yes } => {
                if !yes {
                    confirm(&format!("VM {vm} of {target} with its disks"))?;
                }
                change(session, &target, Change::RemoveVm { vm }).await
            }
            Self::Set { at: Vm { target, vm }, cpus, memory: memory_bytes } => {
                change(session, &target, Change::SetVm { vm, cpus, memory_bytes }).await
            }
        }
    }
}

/// False if the disk would not shrink.
async fn confirm_shrinking(
    session: &Session,
    target: &Target,
    vm: &str,
    disk: &str,
    size: u64,
) -> anyhow::Result<bool> {
    let vms = session.view(target).await?.vms.into_iter().filter(|known| known.name == vm);
    let found = vms.flat_map(|vm| vm.disks).find(|known| known.name == disk && known.size > size);
    let Some(longer) = found else { return Ok(false) };
    confirm(&format!(
        "the last {} of disk {vm}/{disk} of {target}",
        text::size(longer.size - size)
    ))?;
    Ok(true)
}

async fn change(session: &Session, target: &Target, change: Change) -> anyhow::Result<()> {
    let request = ChangeRequest { change, before: None, typed_times: None, request_id: None };
    send(session, target, &request).await
}

pub async fn send(
    session: &Session,
    target: &Target,
    request: &ChangeRequest,
) -> anyhow::Result<()> {
    let done: Changed = session.act(target, "change", request).await?;
    let taken = done.snapshot.iter().filter(|_| request.before.is_some());
    let taken = String::from_iter(taken.map(|name| format!(" It went back to @{name}.")));
    let saved = done.saved_as.iter().map(|name| format!(" Its earlier state is saved as @{name}."));
    let caveats = crate::snapshots::caveats(&done.passed_over, done.missing_bytes);
    let text = format!(
        "Changed {}:{}.{taken}{caveats}{}",
        target.site,
        done.flock,
        String::from_iter(saved)
    );
    session.print(&done, text)
}

async fn add(
    session: &Session,
    target: &Target,
    file: FlockFile,
    folder: &Path,
    addition: Addition,
) -> anyhow::Result<()> {
    let client = session.client(&target.site)?;
    let request = ImportRequest { update: true, add: true, ..ImportRequest::default() };
    let (done, _) = upload(&client, &file, folder, request, Some(addition)).await?;
    let next = if addition == Addition::Vms { " Start them with `launch`." } else { "" };
    session.print(
        &Changed { flock: done.flock, ..Changed::default() },
        format!("Added to {target}.{next}"),
    )
}
