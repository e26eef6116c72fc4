//! The files that an export writes, and the flock file that names them.

use std::path::{Component, Path, PathBuf};

use flock::{Description, Vm};
use format::{Name, Root};

use crate::{DiskEntry, Error, FlockFile, Format, NicEntry, Size, VmEntry};

/// qcow2 rounds a disk's size up to this, so other sizes are written raw.
const SECTOR_BYTES: u64 = 512;

/// A file to write, relative to the export's folder.
pub struct Planned {
    pub path: PathBuf,
    pub root: Root,
    pub format: Format,
}

pub fn plan(
    flock: &Name,
    description: &Description,
    qcow2: bool,
) -> Result<(FlockFile, Vec<Planned>), Error> {
    let mut planned = Vec::new();
    let vms = description.vms.iter().map(|vm| plan_vm(vm, qcow2, &mut planned)).collect();
    let stays_inside = |planned: &Planned| {
        planned.path.components().all(|part| matches!(part, Component::Normal(_)))
    };
    if !planned.iter().all(stays_inside) {
        return Err(Error::Damaged("a file's name is a path".into()));
    }
    Ok((FlockFile { name: flock.clone(), vms }, planned))
}

/// Adds the VM's files to `planned`.
fn plan_vm(Vm { spec, disks }: &Vm, qcow2: bool, planned: &mut Vec<Planned>) -> VmEntry {
    // No name starts with `_`.
    let is_taken = |file| spec.name.eq_ignore_ascii_case(file);
    let aside = if is_taken(super::FLOCK_FILE) || is_taken(super::MISSING_FILE) { "_" } else { "" };
    let folder = format!("{aside}{}", spec.name);
    let mut add = |name: &str, root, format| {
        let path = Path::new(&folder).join(name);
        planned.push(Planned { path: path.clone(), root, format });
        path
    };
    let nic = |nic: &host::Nic| NicEntry { mac: nic.mac.clone(), network: nic.bridge.clone() };
    let file = |(name, root): (&String, &Root)| add(&format!("files/{name}"), *root, Format::Raw);
    let mut vm = VmEntry {
        name: spec.name.clone(),
        uuid: spec.uuid,
        cpus: Some(spec.cpus),
        memory: Some(Size(spec.memory_bytes)),
        after: spec.after.clone(),
        files: spec.files.iter().map(file).collect(),
        kernel: spec.kernel.map(|root| add("kernel", root, Format::Raw)),
        initrd: spec.initrd.map(|root| add("initrd", root, Format::Raw)),
        cmdline: spec.cmdline.clone(),
        ready: spec.ready.map(crate::flock_file::Ready::of),
        ready_timeout: spec.ready.map(|test| test.timeout_s),
        freeze: spec.freeze,
        firmware_vars: None,
        monitor: None,
        domain: None,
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
            continue;
        }
        vm.disks.push(DiskEntry {
            name: disk.name.clone(),
            image: Some(path.display().to_string()),
            size: None,
            // A raw disk that says so is imported whatever its partition table claims.
            format: Some(format),
            backing: Vec::new(),
            boot: spec.boot_disk.as_ref() == Some(&disk.name),
            // Always stated, since an import refuses a disk that leaves it in doubt.
            sector_size: Some(if spec.large_sectors.contains(&disk.name) { 4096 } else { 512 }),
        });
    }
    vm
}
