//! From a snapshot to a folder of images and the flock file that imports them again.
//!
//! Files get their names only once they are whole and synced, and the flock file comes last.

mod buffer;
mod fetch;
mod loads;
mod output;
mod patches;

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use api::wire::ExportBegun;
use api::{Client, Empty, Which};
use flock::Description;
use format::{Name, Root};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tempfile::TempPath;

use self::fetch::Fetch;
use self::output::Output;
use crate::source::qemu_img;
use crate::{DiskEntry, Error, FlockFile, Format, NicEntry, Progress, Size, VmEntry, blocking};

const FLOCK_FILE: &str = "flock.toml";
/// Syncs that overlap share the file system's commits.
const SYNCS_AT_ONCE: usize = 32;
/// qcow2 rounds a disk's size up to this, so other sizes are written raw.
const SECTOR_BYTES: u64 = 512;

#[derive(Clone, Debug, Default)]
pub struct ExportOptions {
    /// By default, the flock's present state.
    pub snapshot: Option<Name>,
    /// By default, all of them.
    pub vms: Vec<Name>,
    pub qcow2: bool,
    /// Replaces files that are in the way.
    pub overwrite: bool,
}

#[derive(Clone, Debug, Serialize)]
pub struct Exported {
    pub flock: Name,
    /// `None` for a stopped flock's present state.
    pub snapshot: Option<String>,
    pub flock_file: PathBuf,
    /// The non-zero bytes of the disks.
    pub logical_bytes: u64,
}

/// A file to write, relative to the export's folder.
struct Planned {
    path: PathBuf,
    root: Root,
    format: Format,
}

pub async fn export(
    client: &Client,
    flock: &Name,
    folder: &Path,
    options: &ExportOptions,
    progress: Arc<Progress>,
    interrupted: impl Future<Output = ()>,
) -> Result<Exported, Error> {
    let client = &client.clone().with_all_nodes().await?;
    let which = Which { snapshot: options.snapshot.clone() };
    let begun: ExportBegun = client.post(&format!("/v1/flocks/{flock}/export"), &which).await?;
    let mut description = begun.description.clone();
    description.retain_vms(|name| options.vms.is_empty() || options.vms.contains(name));
    let writing = async {
        for name in &options.vms {
            description.vm(name).map_err(|error| Error::Invalid(error.to_string()))?;
        }
        write(Fetch::new(client, &begun, progress), flock, &description, folder, options).await
    };
    let written = tokio::select! {
        written = writing => written,
        () = interrupted => Err(Error::Interrupted),
    };
    // The site drops an export that nobody ends, so this may fail.
    let _ = client.post::<Empty>(&format!("/v1/exports/{}/end", begun.id), &Empty {}).await;
    written.map(|()| Exported {
        flock: flock.clone(),
        snapshot: Some(begun.snapshot).filter(|name| !name.is_empty()),
        flock_file: folder.join(FLOCK_FILE),
        logical_bytes: description.logical_bytes(),
    })
}

async fn write(
    fetch: Fetch,
    flock: &Name,
    description: &Description,
    folder: &Path,
    options: &ExportOptions,
) -> Result<(), Error> {
    let folder = std::path::absolute(folder).map_err(Error::writing(folder.display()))?;
    let (file, planned) = plan(flock, description, options.qcow2)?;
    let flock_file = folder.join(FLOCK_FILE);
    let paths: Vec<_> = planned.iter().map(|planned| folder.join(&planned.path)).collect();
    if !options.overwrite
        && let Some(path) = paths.iter().chain([&flock_file]).find(|path| path.exists())
    {
        let path = path.display();
        return Err(Error::Invalid(format!("{path} exists; name another folder, or add --force")));
    }

    let (mut outputs, mut partials) = (Vec::new(), Vec::new());
    for (path, planned) in paths.iter().zip(&planned) {
        let (file, partial) = create_beside(path)?;
        outputs.push(Arc::new(Output::new(file, &partial, path, planned.root)?));
        partials.push(partial);
    }
    fetch.write_all(outputs).await?;

    let mut finished = Vec::new();
    for ((path, planned), partial) in paths.into_iter().zip(planned).zip(partials) {
        let whole = match planned.format {
            Format::Raw => partial,
            format => convert(partial, &path, format).await?,
        };
        finished.push((whole, path));
    }
    stream::iter(finished)
        .map(|(whole, path)| blocking(move || publish(whole, &path)))
        .buffer_unordered(SYNCS_AT_ONCE)
        .try_collect::<()>()
        .await?;
    let (_, partial) = create_beside(&flock_file)?;
    let text = toml::to_string(&file).expect("paths made of names are UTF-8");
    fs::write(&partial, text).map_err(Error::writing(flock_file.display()))?;
    blocking(move || publish(partial, &flock_file)).await
}

/// A file that only its owner can read, and that is deleted unless it is published.
fn create_beside(path: &Path) -> Result<(File, TempPath), Error> {
    let folder = path.parent().expect("the path is absolute");
    fs::create_dir_all(folder)
        .and_then(|()| tempfile::Builder::new().prefix(".partial-").tempfile_in(folder))
        .map(tempfile::NamedTempFile::into_parts)
        .map_err(Error::writing(path.display()))
}

async fn convert(raw: TempPath, path: &Path, format: Format) -> Result<TempPath, Error> {
    let (_, converted) = create_beside(path)?;
    let options = ["convert", "-f", "raw", "-O", format.as_str()].map(OsStr::new);
    let args = options.into_iter().chain([raw.as_os_str(), converted.as_os_str()]);
    qemu_img(args).await.map_err(Error::writing(path.display()))?;
    Ok(converted)
}

/// A crash before the rename leaves only a `.partial-` file, never a short image.
fn publish(whole: TempPath, path: &Path) -> Result<(), Error> {
    let sync = |path: &Path| File::open(path)?.sync_all();
    sync(&whole)
        .and_then(|()| Ok(whole.persist(path)?))
        .and_then(|()| sync(path.parent().expect("the path is absolute")))
        .map_err(Error::writing(path.display()))
}

fn plan(
    flock: &Name,
    description: &Description,
    qcow2: bool,
) -> Result<(FlockFile, Vec<Planned>), Error> {
    let mut planned = Vec::new();
    let mut vms = Vec::new();
    for flock::Vm { spec, disks } in &description.vms {
        let mut add = |name: &str, root, format| {
            let path = Path::new(spec.name.as_str()).join(name);
            planned.push(Planned { path: path.clone(), root, format });
            path
        };
        let nic = |nic: &host::Nic| NicEntry { mac: nic.mac.clone(), network: nic.bridge.clone() };
        let file =
            |(name, root): (&String, &Root)| add(&format!("files/{name}"), *root, Format::Raw);
        let mut vm = VmEntry {
            name: spec.name.clone(),
            cpus: Some(spec.cpus),
            memory: Some(Size(spec.memory_bytes)),
            after: spec.after.clone(),
            files: spec.files.iter().map(file).collect(),
            kernel: spec.kernel.map(|root| add("kernel", root, Format::Raw)),
            initrd: spec.initrd.map(|root| add("initrd", root, Format::Raw)),
            cmdline: spec.cmdline.clone(),
            freeze: spec.freeze,
            firmware_vars: None,
            disks: Vec::new(),
            nics: spec.nics.iter().map(nic).collect(),
        };
        for (disk, image) in spec.disks.iter().zip(disks) {
            let is_vars = spec.firmware_vars.as_ref() == Some(&disk.name);
            let converts = qcow2 && !is_vars && disk.size.is_multiple_of(SECTOR_BYTES);
            let format = if converts { Format::Qcow2 } else { Format::Raw };
            let path = add(&format!("{}.{}", disk.name, format.as_str()), image.root, format);
            if is_vars {
                vm.firmware_vars = Some(path);
            } else {
                let image = path.display().to_string();
                let sector_size = spec.large_sectors.contains(&disk.name).then_some(4096);
                vm.disks.push(DiskEntry {
                    name: disk.name.clone(),
                    image: Some(image),
                    size: None,
                    format: None,
                    sector_size,
                });
            }
        }
        vms.push(vm);
    }
    let stays_inside = |planned: &Planned| {
        planned.path.components().all(|part| matches!(part, Component::Normal(_)))
    };
    if !planned.iter().all(stays_inside) {
        return Err(Error::Damaged("a file's name is a path".into()));
    }
    Ok((FlockFile { name: flock.clone(), vms }, planned))
}
