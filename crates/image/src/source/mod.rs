//! Where an import's bytes come from.
//!
//! A format is stated or follows from an extension, and is never guessed from content. A guest
//! controls a raw disk's first bytes, and a header there could name any file on this machine.

mod qemu;
mod raw;
mod remote;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub(crate) use self::qemu::qemu_img;
use crate::Error;

/// A disk as its guest sees it. Methods may block, and are called from many threads at once.
pub trait Source: Send + Sync + 'static {
    /// What errors call it.
    fn name(&self) -> String;

    fn size(&self) -> u64;

    /// The first range at or after `offset` that may hold data. Everything before it is zeros.
    fn next_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        Ok((offset < self.size()).then(|| offset..self.size()))
    }

    /// Exactly the bytes of `range`, which lies within one span.
    fn read(&self, range: Range<u64>) -> io::Result<Bytes>;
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
}

impl Format {
    /// Its name in QEMU, which is also its extension.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Raw => "raw",
            Self::Qcow2 => "qcow2",
            Self::Vmdk => "vmdk",
            Self::Vhdx => "vhdx",
        }
    }

    fn named(name: &str) -> Option<Self> {
        [Self::Raw, Self::Qcow2, Self::Vmdk, Self::Vhdx]
            .into_iter()
            .find(|format| name.eq_ignore_ascii_case(format.as_str()))
    }
}

/// The first bytes of formats that must not be mistaken for a raw disk.
const SIGNATURES: [(&[u8], &str); 6] = [
    (b"QFI\xfb", "qcow2"),
    (b"KDMV", "vmdk"),
    (b"# Disk DescriptorFile", "vmdk"),
    (b"vhdxfile", "vhdx"),
    (b"conectix", "vhd"),
    (b"<<< ", "vdi"),
];

/// Opens `image`, an NBD URI or a path relative to `folder`, and keeps QEMU from writing to it.
pub async fn open(
    folder: &Path,
    image: &str,
    format: Option<Format>,
) -> Result<Arc<dyn Source>, Error> {
    if image.split_once("://").is_some_and(|(scheme, _)| scheme.starts_with("nbd")) {
        if format.is_some_and(|format| format != Format::Raw) {
            return Err(Error::Invalid(format!(
                "{image} is read as the disk itself; remove `format` and have its server decode it"
            )));
        }
        return Ok(Arc::new(remote::Remote::connect(image).await?));
    }
    let path = folder.join(image);
    let path = std::path::absolute(&path).map_err(Error::reading(path.display()))?;
    let file = raw::Raw::open(&path)?;
    let by_extension = || Format::named(path.extension()?.to_str()?);
    match format.or_else(by_extension) {
        Some(Format::Raw) => Ok(Arc::new(file)),
        Some(format) => Ok(Arc::new(qemu::Layered::open(&path, format, file).await?)),
        None => {
            let head = file.read(0..file.size().min(64)).map_err(Error::reading(path.display()))?;
            match SIGNATURES.iter().find(|(signature, _)| head.starts_with(signature)) {
                None => Ok(Arc::new(file)),
                Some((_, looks)) => Err(ambiguous(&path, looks)),
            }
        }
    }
}

/// Opens a file that is stored as it is, such as a kernel.
pub(crate) fn open_plain(path: &Path) -> Result<Arc<dyn Source>, Error> {
    Ok(Arc::new(raw::Raw::open(path)?))
}

fn ambiguous(path: &Path, looks: &str) -> Error {
    let step = match Format::named(looks) {
        Some(_) => format!("add format = \"{looks}\" to the disk"),
        None => "convert it with `qemu-img convert -O qcow2`".into(),
    };
    Error::Invalid(format!(
        "{} starts like a {looks} image, but a guest can write that into a raw disk. If it is \
         one, {step}; if it is a raw disk, add format = \"raw\"",
        path.display()
    ))
}
