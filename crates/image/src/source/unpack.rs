//! Downloads: compressed images, and archives that hold one disk.
//!
//! Each is unpacked into a sparse temporary file, as its extensions say from the outside in.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;
use tempfile::TempDir;

use super::raw::Raw;
use super::twice::ReadTwice;
use super::{Source, extension};
use crate::Error;

/// An archive may hold itself.
const DEPTH_MAX: usize = 4;
const COPY_BYTES: u64 = 64 << 10;
/// Extensions of what an appliance carries beside its disk.
const COMPANIONS: [&str; 16] = [
    "ovf", "mf", "cert", "nvram", "vmx", "vmxf", "vmsd", "vbox", "xml", "json", "yaml", "txt",
    "md", "log", "sha256", "asc",
];
const COMPANION_NAMES: [&str; 5] = ["vagrantfile", "readme", "license", "sha256sums", "md5sums"];

#[derive(Clone, Copy)]
enum Compression {
    Gzip,
    Xz,
    Bzip2,
    Zstd,
}

#[derive(Clone, Copy)]
enum Packing {
    Compressed(Compression),
    Tar(Option<Compression>),
    Zip,
}

fn packing(path: &Path) -> Option<Packing> {
    use Compression::{Bzip2, Gzip, Xz, Zstd};
    let compressed = |how| match extension(&path.with_extension("")).as_str() {
        "tar" | "ova" => Packing::Tar(Some(how)),
        _ => Packing::Compressed(how),
    };
    Some(match extension(path).as_str() {
        "gz" => compressed(Gzip),
        "xz" => compressed(Xz),
        "bz2" => compressed(Bzip2),
        "zst" | "zstd" => compressed(Zstd),
        "tar" | "ova" => Packing::Tar(None),
        "tgz" => Packing::Tar(Some(Gzip)),
        "txz" => Packing::Tar(Some(Xz)),
        "tbz" | "tbz2" => Packing::Tar(Some(Bzip2)),
        "tzst" => Packing::Tar(Some(Zstd)),
        "zip" => Packing::Zip,
        _ => return None,
    })
}

pub(super) fn is_packed(path: &Path) -> bool {
    packing(path).is_some()
}

/// The oldest form has nothing to show for it but its checksum.
pub(super) fn is_tar_header(sector: &[u8]) -> bool {
    if sector.len() != size_of::<tar::Header>() {
        return false;
    }
    let mut header = tar::Header::from_byte_slice(sector).clone();
    let stated = header.cksum().ok();
    header.set_cksum();
    stated == header.cksum().ok()
}

/// Returns the image's path in `folder`, and the packed file to confirm in the end.
pub(super) fn unpack(path: &Path, folder: &Path) -> Result<(PathBuf, Arc<dyn Source>), Error> {
    let packed = Arc::new(Raw::open(path)?);
    let watched: Arc<dyn Source> = if packed.hides_writes() {
        let twice = ReadTwice::new(packed.clone());
        twice.read_all().map_err(Error::reading(path.display()))?;
        Arc::new(twice)
    } else {
        packed.clone()
    };
    let unpack = || {
        let mut image = path.to_owned();
        for depth in 0..=DEPTH_MAX {
            let Some(how) = packing(&image) else { return Ok(image) };
            let into = folder.join(depth.to_string());
            fs::create_dir(&into)?;
            image = unpack_once(&image, how, &into)?;
        }
        Err(io::Error::other(format!("it is packed more than {DEPTH_MAX} deep")))
    };
    let image = unpack();
    packed.require_in_place().map_err(Error::reading(path.display()))?;
    image.map(|image| (image, watched)).map_err(|error| {
        let hint = match error.kind() {
            io::ErrorKind::Other | io::ErrorKind::Unsupported => {
                "unpack it yourself and name the disk"
            }
            io::ErrorKind::StorageFull => "set TMPDIR to a folder with room for it",
            _ => "it is damaged, cut short or not what its name says",
        };
        Error::Invalid(format!("cannot unpack {}: {error}; {hint}", path.display()))
    })
}

fn unpack_once(path: &Path, how: Packing, into: &Path) -> io::Result<PathBuf> {
    let file = BufReader::new(File::open(path)?);
    match how {
        Packing::Compressed(how) => {
            let image = into.join(path.file_stem().unwrap_or_default());
            write_sparse(decoder(file, Some(how))?, &image)?;
            return Ok(image);
        }
        Packing::Tar(how) => {
            let mut archive = tar::Archive::new(decoder(file, how)?);
            for entry in archive.entries()? {
                let mut entry = entry?;
                let (kind, name, size) =
                    (entry.header().entry_type(), entry.path()?.into_owned(), entry.size());
                let mut keys = entry.pax_extensions()?.into_iter().flatten().flatten();
                if keys.any(|key| key.key_bytes().starts_with(b"GNU.sparse.")) {
                    return Err(io::Error::other("it has a sparse file in the PAX form"));
                }
                if (kind.is_file() || kind.is_gnu_sparse())
                    && write_member(entry, &name, into)? != size
                {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
            }
            // The compression's own checksum comes last.
            io::copy(&mut archive.into_inner(), &mut io::sink())?;
        }
        Packing::Zip => {
            let mut archive = zip::ZipArchive::new(file)?;
            if archive.has_duplicate_names() {
                return Err(io::Error::other("it has two files named alike"));
            }
            for index in 0..archive.len() {
                let entry = archive.by_index(index)?;
                if entry.is_file() {
                    let name = entry.mangled_name()?;
                    write_member(entry, &name, into)?;
                }
            }
        }
    }
    only_disk(into)
}

fn decoder(file: BufReader<File>, how: Option<Compression>) -> io::Result<Box<dyn Read>> {
    Ok(match how {
        None => Box::new(file),
        Some(Compression::Gzip) => Box::new(super::gzip::Members::new(file)),
        Some(Compression::Xz) => Box::new(liblzma::bufread::XzDecoder::new_multi_decoder(file)),
        Some(Compression::Bzip2) => Box::new(bzip2::bufread::MultiBzDecoder::new(file)),
        Some(Compression::Zstd) => {
            let mut decoder = zstd::Decoder::with_buffer(file)?;
            // As `zstd --long=31` writes.
            decoder.window_log_max(31)?;
            Box::new(decoder)
        }
    })
}

/// Folders in the archive are dropped, so no name leads out of `into`.
fn write_member(bytes: impl Read, name: &Path, into: &Path) -> io::Result<u64> {
    let path = into.join(name.file_name().unwrap_or_default());
    if path.exists() {
        return Err(io::Error::other(format!("it has two files named {}", name.display())));
    }
    write_sparse(bytes, &path)
}

fn write_sparse(mut bytes: impl Read, path: &Path) -> io::Result<u64> {
    let (mut file, mut part, mut size) = (File::create_new(path)?, Vec::new(), 0);
    while bytes.by_ref().take(COPY_BYTES).read_to_end(&mut part)? > 0 {
        size += part.len() as u64;
        if part.iter().fold(0, |any, byte| any | byte) == 0 {
            file.seek(io::SeekFrom::Start(size))?;
        } else {
            file.write_all(&part)?;
        }
        part.clear();
    }
    file.set_len(size).map(|()| size)
}

fn only_disk(folder: &Path) -> io::Result<PathBuf> {
    let mut names = Vec::new();
    for entry in fs::read_dir(folder)? {
        names.push(entry?.file_name());
    }
    let lower = |name: &OsStr| name.to_string_lossy().to_ascii_lowercase();
    let mut lowered = names.iter().map(|name| lower(name));
    let has_descriptor = lowered.any(|name| name.contains(".vmdk") && !is_vmdk_extent(&name));
    names.retain(|name| {
        let lower = lower(name);
        !(COMPANIONS.contains(&&*extension(name.as_ref()))
            || COMPANION_NAMES.contains(&&*lower)
            || lower.starts_with('.')
            || (has_descriptor && is_vmdk_extent(&lower)))
    });
    names.sort();
    match &names[..] {
        [disk] => Ok(folder.join(disk)),
        [] => Err(io::Error::other("it holds no disk")),
        _ => Err(io::Error::other(format!("it holds more than one disk: {names:?}"))),
    }
}

/// Whether this is how VMware names a file that a VMDK's descriptor leads to.
pub(super) fn is_vmdk_extent(name: &str) -> bool {
    let last = name.strip_suffix(".vmdk").and_then(|stem| Some(stem.rsplit_once('-')?.1));
    last.is_some_and(|last| {
        let number = last.strip_prefix(['s', 'f']).filter(|number| number.len() == 3);
        ["flat", "delta", "sesparse"].contains(&last)
            || number.is_some_and(|number| number.bytes().all(|byte| byte.is_ascii_digit()))
    })
}

/// An image that lives as long as its temporary folder.
pub(super) struct Unpacked {
    pub packed: Arc<dyn Source>,
    pub source: Arc<dyn Source>,
    pub _folder: TempDir,
}

impl Source for Unpacked {
    fn name(&self) -> String {
        self.packed.name()
    }

    fn size(&self) -> u64 {
        self.source.size()
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        self.source.next_data(offset)
    }

    fn peek(&self, offset: u64, bytes: u64) -> io::Result<Bytes> {
        self.source.peek(offset, bytes)
    }

    fn left_behind(&self) -> Option<String> {
        self.source.left_behind()
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.source.read(range)
    }

    fn confirm(&self, progress: &crate::Progress) -> io::Result<()> {
        self.packed.confirm(progress)?;
        // It gave no cause to be read twice when it was unpacked, so there is nothing to compare it with.
        if self.packed.hides_writes() {
            return Err(super::written_to());
        }
        self.source.confirm(progress)
    }
}
