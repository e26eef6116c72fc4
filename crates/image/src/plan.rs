//! From a flock file to a snapshot. Every image is opened and checked before the site is asked.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;

use api::{Client, ClientError, Code};
use flock::{Addition, Committed, Description, Image, ImportPlan, ImportRequest, Vm};
use format::{Name, Root};
use host::{DiskSpec, Nic, VmSpec};

use crate::source::{needs_large_sectors, open_plain, open_variables};
use crate::{
    Begun, DiskEntry, Error, FlockFile, ImageOptions, Import, Progress, Source, Upload, VmEntry,
    blocking, open, unless,
};

/// The disk that holds a VM's UEFI variables.
pub const FIRMWARE_VARS: &str = "firmware-vars";

/// Imports the VMs of `file`, whose paths are relative to `folder`. If it fails, or `interrupted`
/// completes, the import is aborted and leaves no flock or snapshot behind.
pub async fn import(
    client: &Client,
    file: &FlockFile,
    folder: &Path,
    mut request: ImportRequest,
    addition: Option<Addition>,
    progress: Arc<Progress>,
    interrupted: impl Future<Output = ()>,
) -> Result<Committed, Error> {
    let check = |description: &Description| {
        api::wire::check(description, addition).map_err(|problem| Error::Invalid(problem.error))
    };
    // Once with every size zero, so that a file past the limits opens no image.
    check(&describe(file, std::iter::repeat(Root::zeros(0)))?)?;
    let (mut uploads, mut interrupted) = (Vec::new(), pin!(interrupted));
    for vm in &file.vms {
        uploads.extend(unless(&mut interrupted, open_all(folder, vm)).await?);
    }
    let sized = describe(file, uploads.iter().map(|upload| Root::zeros(upload.source.size())))?;
    check(&sized)?;
    request.plan = Some(ImportPlan { description: sized, addition });

    let notices = uploads.iter().filter_map(|Upload { source, .. }| {
        Some(format!("Of {}, {} are not imported.", source.name(), source.left_behind()?))
    });
    progress.notices.lock().extend(notices);

    request.request_id.get_or_insert_with(|| client.request_id());
    let mut beginning = pin!(async {
        Import::begin(&client.clone().with_all_nodes().await?, &file.name, &request).await
    });
    let (begun, uploads) = match unless(&mut interrupted, &mut beginning).await {
        // Only the site's answer names what to abort, but the unpacked images need not wait for it.
        Err(Error::Interrupted) => {
            drop(uploads);
            (beginning.await, Err(Error::Interrupted))
        }
        begun => (begun, Ok(uploads)),
    };
    let import = match begun? {
        Begun::Open(import) => import.with_progress(progress),
        Begun::Done(committed) => return Ok(committed),
    };
    let outcome = async {
        let uploaded = unless(interrupted, import.upload_all(uploads?)).await?;
        let description = describe(file, uploaded.iter().map(|one| one.root()))?;
        import.commit_as(description, &uploaded, addition).await
    };
    match outcome.await {
        Ok(committed) => Ok(committed),
        // Another run under this request id has shared the import, and may have committed it.
        Err(Error::Site(ended)) if ended.code() == Code::NotFound => {
            match Import::begin(client, &file.name, &request).await {
                Ok(Begun::Done(committed)) => return Ok(committed),
                Ok(Begun::Open(again)) => _ = again.abort().await,
                Err(Error::Site(error)) if error.code() == Code::Unavailable => {
                    return Err(error.into());
                }
                Err(_) => {}
            }
            Err(ended.into())
        }
        Err(error) => {
            // The site drops an import that nobody aborts, so this may fail or be skipped.
            if !matches!(
                error,
                Error::Site(ClientError::Unreachable { .. } | ClientError::Unknown { .. })
            ) {
                let _ = import.abort().await;
            }
            Err(error)
        }
    }
}

/// A VM's images and files, in the order in which [`describe`] takes their roots.
async fn open_all(folder: &Path, vm: &VmEntry) -> Result<Vec<Upload>, Error> {
    let named = |disk: &Name| Some((vm.name.clone(), disk.clone()));
    let mut uploads = Vec::new();
    for disk in &vm.disks {
        let source = match (&disk.image, disk.size) {
            (Some(image), None) => {
                let DiskEntry { format, sector_size, backing, .. } = disk.clone();
                open(folder, image, &ImageOptions { format, sector_size, backing }).await?
            }
            (None, Some(size)) => Arc::new(Empty(size.0)),
            _ => {
                let (vm, disk) = (&vm.name, &disk.name);
                return Err(Error::Invalid(format!("{vm}/{disk}: give either an image or a size")));
            }
        };
        if disk.sector_size.is_none() {
            require_small_sectors(source.clone()).await?;
        }
        uploads.push(Upload { source, disk: named(&disk.name) });
    }
    if let Some(path) = &vm.firmware_vars {
        let source = open_variables(&folder.join(path)).await?;
        uploads.push(Upload { source, disk: named(&firmware_vars()) });
    }
    for path in vm.kernel.iter().chain(&vm.initrd).chain(&vm.files) {
        uploads.push(Upload { source: open_plain(&folder.join(path))?, disk: None });
    }
    Ok(uploads)
}

/// A disk of this many zeros.
struct Empty(u64);

impl Source for Empty {
    fn name(&self) -> String {
        "an empty disk".into()
    }

    fn size(&self) -> u64 {
        self.0
    }

    fn next_data(&self, _: u64) -> io::Result<Option<Range<u64>>> {
        Ok(None)
    }

    fn read(&self, range: Range<u64>) -> io::Result<bytes::Bytes> {
        Ok(vec![0; (range.end - range.start) as usize].into())
    }
}

pub(crate) async fn require_small_sectors(source: Arc<dyn Source>) -> Result<(), Error> {
    let name = source.name();
    match blocking(move || needs_large_sectors(&*source)).await.map_err(Error::reading(&name))? {
        false => Ok(()),
        true => Err(Error::Invalid(format!(
            "{name} seems to have 4,096-byte sectors, and a guest with others would find no \
             partition; add sector_size = 4096 to the disk, or sector_size = 512 if it has not \
             (for `disk add`, --sector-size)"
        ))),
    }
}

pub(crate) fn describe(
    file: &FlockFile,
    mut roots: impl Iterator<Item = Root>,
) -> Result<Description, Error> {
    let mut root = || roots.next().expect("one root for each image and file");
    let mut vms = Vec::new();
    for vm in &file.vms {
        let firmware_vars = vm.firmware_vars.as_ref().map(|_| firmware_vars());
        let names = vm.disks.iter().map(|disk| disk.name.clone()).chain(firmware_vars.clone());
        let (disks, images) = names
            .map(|name| {
                let root = root();
                (DiskSpec { name, size: root.size }, Image { root, profile: None })
            })
            .unzip();
        let mut spec = VmSpec::new(vm.name.clone(), disks);
        spec.cpus = vm.cpus.unwrap_or(spec.cpus);
        spec.memory_bytes = vm.memory.map_or(spec.memory_bytes, |memory| memory.0);
        spec.after = vm.after.clone();
        spec.kernel = vm.kernel.as_ref().map(|_| root());
        spec.initrd = vm.initrd.as_ref().map(|_| root());
        spec.cmdline = vm.cmdline.clone();
        spec.freeze = vm.freeze;
        spec.ready = vm.ready.map(|ready| ready.test(vm.ready_timeout));
        if vm.ready.is_none() && vm.ready_timeout.is_some() {
            return Err(Error::Invalid(format!("{}: ready_timeout needs `ready`", vm.name)));
        }
        spec.uuid = vm.uuid;
        spec.firmware_vars = firmware_vars;
        for disk in &vm.disks {
            if disk.boot && spec.boot_disk.replace(disk.name.clone()).is_some() {
                return Err(Error::Invalid(format!(
                    "{}: only one disk may have boot = true",
                    vm.name
                )));
            }
            match disk.sector_size {
                None | Some(512) => {}
                Some(4096) => _ = spec.large_sectors.insert(disk.name.clone()),
                Some(_) => {
                    let (vm, disk) = (&vm.name, &disk.name);
                    return Err(Error::Invalid(format!("{vm}/{disk}: sector_size is 512 or 4096")));
                }
            }
        }
        let nic = |nic: &crate::NicEntry| Nic { mac: nic.mac.clone(), bridge: nic.network.clone() };
        spec.nics = vm.nics.iter().map(nic).collect();
        for path in &vm.files {
            let name = path.file_name().unwrap_or_default().to_string_lossy();
            if spec.files.insert(name.to_string(), root()).is_some() {
                let vm = &vm.name;
                return Err(Error::Invalid(format!(
                    "VM {vm} has two files named {name}; rename one"
                )));
            }
        }
        vms.push(Vm { spec, disks: images }.fitted());
    }
    Ok(Description { vms })
}

fn firmware_vars() -> Name {
    Name::new(FIRMWARE_VARS).expect("a valid name")
}
