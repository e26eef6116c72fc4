//! Where an import's bytes come from.
//!
//! A format is stated or follows from an extension, and is never guessed from content. A guest
//! controls a raw disk's first bytes, and a header there could name any file on this machine.

mod gzip;
mod headers;
mod layer;
mod lease;
mod partitions;
mod qemu;
mod raw;
mod reach;
mod remote;
mod twice;
mod unpack;

use std::fs::Permissions;
use std::io;
use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::partitions::needs_large_sectors;
pub(crate) use self::qemu::qemu_img;
pub use self::qemu::wind_up;
use self::reach::Reach;
pub(crate) use self::remote::Remote;
use crate::{Error, Progress};

/// A disk as its guest sees it. Methods may block, and are called from many threads at once.
pub trait Source: Send + Sync + 'static {
    /// What errors call it.
    fn name(&self) -> String;

    fn size(&self) -> u64;

    /// The first range at or after `offset` that may hold data. Everything before it is zeros.
    fn next_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        Ok((offset < self.size()).then(|| offset..self.size()))
    }

    /// What the image holds besides the disk, and the import leaves behind.
    fn left_behind(&self) -> Option<String> {
        None
    }

    /// Whether the image itself says that its sectors have 4,096 bytes.
    fn has_large_sectors(&self) -> bool {
        false
    }

    /// A few bytes, or those of them that the disk has, long before it is read.
    fn peek(&self, offset: u64, bytes: u64) -> io::Result<Bytes> {
        match offset < self.size() {
            true => self.read(offset..self.size().min(offset + bytes)),
            false => Ok(Bytes::new()),
        }
    }

    /// Exactly the bytes of `range`, which lies within one span.
    fn read(&self, range: Range<u64>) -> io::Result<Bytes>;

    /// Fails unless the disk is as it was read. It is called once, after an import has read all its disks.
    fn confirm(&self, _: &Progress) -> io::Result<()> {
        Ok(())
    }

    /// Whether it may have been written to since it was opened, in a way that only reading it again would tell.
    fn hides_writes(&self) -> bool {
        false
    }

    /// Has later reads ask the disk itself.
    fn forget_cache(&self) -> io::Result<()> {
        Ok(())
    }
}

fn written_to() -> io::Error {
    io::Error::other("it was written to during the import; stop what writes it, and import again")
}

impl Source for Bytes {
    fn name(&self) -> String {
        "bytes in memory".into()
    }

    fn size(&self) -> u64 {
        self.len() as u64
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        Ok(self.slice(range.start as usize..range.end as usize))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    Raw,
    Qcow2,
    Vmdk,
    Vhdx,
    Vhd,
    Vdi,
}

impl Format {
    const ALL: [Self; 6] = [Self::Raw, Self::Qcow2, Self::Vmdk, Self::Vhdx, Self::Vhd, Self::Vdi];

    /// Its name in a flock file, which is also its extension.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Raw => "raw",
            Self::Qcow2 => "qcow2",
            Self::Vmdk => "vmdk",
            Self::Vhdx => "vhdx",
            Self::Vhd => "vhd",
            Self::Vdi => "vdi",
        }
    }

    fn in_qemu(self) -> &'static str {
        if self == Self::Vhd { "vpc" } else { self.as_str() }
    }

    fn named(name: &str) -> Option<Self> {
        let name = name.to_ascii_lowercase();
        Self::ALL.into_iter().find(|format| name == format.as_str() || name == format.in_qemu())
    }
}

/// Bytes, at their offsets, of what must not be mistaken for a raw disk.
const SIGNATURES: [(usize, &[u8], &str); 36] = [
    (0, b"QFI\xfb", "qcow2"),
    (0, b"KDMV", "vmdk"),
    (0, b"COWD", "vmdk"),
    (0, b"# Disk DescriptorFile", "vmdk"),
    (0, b"vhdxfile", "vhdx"),
    (0, b"conectix", "vhd"),
    (0, b"<<< ", "vdi"),
    (64, b"\x7f\x10\xda\xbe", "vdi"),
    (0, b"QED\0", "QED"),
    (0, b"WithoutFreeSpace", "Parallels"),
    (0, b"WithouFreSpacExt", "Parallels"),
    (0, b"VMA\0", "Proxmox VMA"),
    (0, b"EVF\t\r\n\xff\0", "EnCase"),
    (0, b"EVF2\r\n\x81\0", "EnCase"),
    (0, b"MSWIM\0\0\0", "WIM"),
    (0, b"rbd image v2\n", "Ceph export"),
    (0, b"rbd diff v", "Ceph export"),
    (0, b"\x1f\x8b\x08", "gz"),
    (0, b"\xfd7zXZ\0", "xz"),
    (4, b"1AY&SY", "bz2"),
    (0, b"\x28\xb5\x2f\xfd", "zst"),
    (0, b"PK\x03\x04", "zip"),
    (257, b"ustar", "tar"),
    (0, b"7z\xbc\xaf\x27\x1c", "7z"),
    (0, b"\x04\x22\x4d\x18", "LZ4"),
    (0, b"\x89LZO\0", "lzop"),
    // As `pzstd` begins.
    (0, b"P*M\x18\x04\0\0\0", "zst"),
    (0, b"\x5d\0\0", "LZMA"),
    (0, b"LZIP\x01", "lzip"),
    (0, b"\x1f\x9d\x90", "compress"),
    (0, b"Rar!\x1a\x07", "RAR"),
    (0, b"070701", "cpio"),
    (0, b"070702", "cpio"),
    (0, b"070707", "cpio"),
    (0, b"-----BEGIN PGP", "PGP"),
    (0, b"age-encryption.org/", "age"),
];
/// The same for the last 512 bytes.
const FOOTERS: [(&[u8], &str); 2] = [(b"conectix", "vhd"), (b"koly\0\0\0\x04", "DMG")];
/// Extensions of files that describe a disk, or hold it in a way that is not read.
const NOT_IMAGES: [&str; 16] = [
    "ovf", "vmx", "vbox", "avhd", "avhdx", "rar", "lz", "lzma", "lz4", "7z", "xva", "z", "cpio",
    "gpg", "pgp", "age",
];
const SECTOR_BYTES: u64 = 512;

/// What a flock file may say of a disk's image.
#[derive(Clone, Debug, Default)]
pub struct ImageOptions {
    pub format: Option<Format>,
    pub sector_size: Option<u32>,
    /// Files and folders outside the image's own folder that it may read from.
    pub backing: Vec<PathBuf>,
}

/// Opens `image`, an NBD URI or a path relative to `folder`, and keeps QEMU from writing to it.
pub async fn open(
    folder: &Path,
    image: &str,
    options: &ImageOptions,
) -> Result<Arc<dyn Source>, Error> {
    if image.split_once("://").is_some_and(|(scheme, _)| scheme.starts_with("nbd")) {
        if options.format.is_some_and(|format| format != Format::Raw) {
            return Err(Error::Invalid(format!(
                "{image} is read as the disk itself; remove `format` and have its server decode it"
            )));
        }
        return Ok(watched(Arc::new(remote::Remote::connect(image).await?)));
    }
    if options.backing.iter().any(|path| path.as_os_str().is_empty()) {
        return Err(Error::Invalid(format!(
            "the backing of {image} has an empty path; name a file or a folder"
        )));
    }
    let backing = Vec::from_iter(options.backing.iter().map(|path| folder.join(path)));
    open_path(&folder.join(image), Stated::Disk(options), &backing).await
}

/// Opens a store of UEFI variables, which libvirt keeps raw or as qcow2.
pub(crate) async fn open_variables(path: &Path) -> Result<Arc<dyn Source>, Error> {
    open_path(path, Stated::Variables, &[]).await
}

/// Makes [`Source::confirm`] see every write.
fn watched(source: Arc<dyn Source>) -> Arc<dyn Source> {
    Arc::new(twice::ReadTwice::new(source))
}

/// What a flock file says of an image. Only a disk has keys for that.
#[derive(Clone, Copy)]
enum Stated<'a> {
    Disk(&'a ImageOptions),
    Variables,
}

impl Stated<'_> {
    fn format(self) -> Option<Format> {
        if let Self::Disk(options) = self { options.format } else { None }
    }

    fn sector_bytes(self) -> u64 {
        match self {
            Self::Disk(ImageOptions { sector_size: Some(4096), .. }) => 4096,
            _ => SECTOR_BYTES,
        }
    }

    fn how_to_state(self, format: &str) -> String {
        match self {
            Self::Disk(_) => {
                format!("add format = \"{format}\" to the disk (for `disk add`, --format {format})")
            }
            Self::Variables => format!("end its name with .{format}"),
        }
    }
}

async fn open_path(
    path: &Path,
    stated: Stated<'_>,
    backing: &[PathBuf],
) -> Result<Arc<dyn Source>, Error> {
    let path = std::path::absolute(path).map_err(Error::reading(path.display()))?;
    reach::require_no_way_out(&path, backing)?;
    if !unpack::is_packed(&path) {
        return open_file(&path, stated, backing, false).await;
    }
    // The folder stays out of the thread, so that it goes at once if this is cancelled.
    let folder = private_folder().map_err(Error::writing(std::env::temp_dir().display()))?;
    let (packed, into) = (path.clone(), folder.path().to_owned());
    let (inner, packed) = crate::blocking(move || unpack::unpack(&packed, &into)).await?;
    let inside = |error| Error::Invalid(format!("in {}: {error}", path.display()));
    let source = open_file(&inner, stated, backing, true).await.map_err(inside)?;
    Ok(Arc::new(unpack::Unpacked { packed, source, _folder: folder }))
}

/// A temporary folder that other users cannot enter.
pub(crate) fn private_folder() -> io::Result<tempfile::TempDir> {
    tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir()
}

async fn open_file(
    path: &Path,
    stated: Stated<'_>,
    backing: &[PathBuf],
    was_packed: bool,
) -> Result<Arc<dyn Source>, Error> {
    let file = raw::Raw::open(path)?;
    match stated.format().or_else(|| Format::named(&extension(path))) {
        Some(Format::Raw) if stated.format().is_some() => {}
        Some(Format::Raw) => {
            // A download's name does not tell that it was packed twice.
            let is_packing = |looks: &&str| was_packed && Format::named(looks).is_none();
            require_raw(path, &file, stated, is_packing)?;
        }
        Some(format) => {
            let (reach, sector_bytes) = (Reach::of(path, backing)?, stated.sector_bytes());
            let layered = qemu::Layered::open(path, format, file, &reach, sector_bytes).await?;
            return Ok(watched(Arc::new(layered)));
        }
        None if NOT_IMAGES.contains(&&*extension(path)) => {
            return Err(Error::Invalid(format!(
                "{} is not a kind of image that can be imported; name the disk that it holds or describes",
                path.display()
            )));
        }
        None => require_raw(path, &file, stated, |_| true)?,
    }
    Ok(watched(Arc::new(file)))
}

/// Refuses a file that is cut short, or looks like a kind that `is_suspect`.
fn require_raw(
    path: &Path,
    file: &dyn Source,
    stated: Stated,
    is_suspect: impl Fn(&&str) -> bool,
) -> Result<(), Error> {
    let unread = || Error::reading(path.display());
    if let Some(looks) = looks_like(file).map_err(unread())?.filter(is_suspect) {
        return Err(ambiguous(path, looks, stated));
    }
    let Some(end) = partitions::missing_end(file, stated.sector_bytes()).map_err(unread())? else {
        return Ok(());
    };
    Err(Error::Invalid(format!(
        "{} seems cut short: it has {} bytes, and what is on it needs {end}. Copy it again; if the \
         disk was shrunk on purpose, {}",
        path.display(),
        file.size(),
        stated.how_to_state("raw")
    )))
}

fn extension(path: &Path) -> String {
    path.extension().unwrap_or_default().to_string_lossy().to_ascii_lowercase()
}

fn looks_like(file: &dyn Source) -> io::Result<Option<&'static str>> {
    let head = file.read(0..file.size().min(SECTOR_BYTES))?;
    let found = SIGNATURES.iter().find(|(at, bytes, _)| partitions::has(&head, (*at, bytes)));
    if let Some((.., looks)) = found {
        return Ok(Some(looks));
    }
    if unpack::is_tar_header(&head) {
        return Ok(Some("tar"));
    }
    let foot = file.read(file.size().saturating_sub(SECTOR_BYTES)..file.size())?;
    Ok(FOOTERS.iter().find(|(bytes, _)| foot.starts_with(bytes)).map(|(_, looks)| *looks))
}

/// Opens a file that is stored as it is, such as a kernel.
pub(crate) fn open_plain(path: &Path) -> Result<Arc<dyn Source>, Error> {
    let path = &std::path::absolute(path).map_err(Error::reading(path.display()))?;
    reach::require_no_way_out(path, &[])?;
    Ok(watched(Arc::new(raw::Raw::open(path)?)))
}

fn ambiguous(path: &Path, looks: &str, stated: Stated) -> Error {
    let step = match Format::named(looks) {
        Some(_) => stated.how_to_state(looks),
        None if unpack::is_packed(&path.with_extension(looks)) => {
            format!("end its name with .{looks}")
        }
        None => "unpack it, or convert it with `qemu-img convert -O qcow2`".into(),
    };
    Error::Invalid(format!(
        "{} looks like a {looks} file, but a guest can write that into a raw disk. If it is \
         one, {step}; if it is a raw disk, {}",
        path.display(),
        stated.how_to_state("raw")
    ))
}
