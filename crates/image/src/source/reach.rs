//! Which other files an image may name.
//!
//! An overlay or a descriptor can name any path, and whoever made it may not be whoever imports it.

use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;

use super::raw::Raw;
use crate::Error;

pub(super) struct Reach {
    /// Symbolic links are resolved in all of these.
    folder: Option<PathBuf>,
    listed: Vec<PathBuf>,
}

/// Refuses an image that is itself a link out of its folder, as a file that it names would be.
/// The links to devices and to open files are the machine's own.
pub(super) fn require_no_way_out(image: &Path, listed: &[PathBuf]) -> Result<(), Error> {
    let Some(folder) = image.parent().filter(|_| image.is_symlink()) else { return Ok(()) };
    let folder = real(folder)?;
    let is_machines = folder.starts_with("/proc")
        || (folder.starts_with("/dev") && !folder.starts_with("/dev/shm"));
    if is_machines {
        return Ok(());
    }
    let target = real(image)?;
    let listed = listed.iter().map(|path| real(path)).collect::<Result<_, _>>()?;
    if (Reach { folder: Some(folder), listed }).allows(image).unwrap_or(false) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{} is a link to {}, which did not come with it. If that is meant, name it in place of the link",
        image.display(),
        target.display()
    )))
}

fn real(path: &Path) -> Result<PathBuf, Error> {
    path.canonicalize().map_err(Error::reading(path.display()))
}

impl Reach {
    /// The files in the folder of `image`, and the `listed` files and folders.
    pub fn of(image: &Path, listed: &[PathBuf]) -> Result<Self, Error> {
        let listed = listed.iter().map(|path| real(path)).chain([real(image)]);
        // What lies beside a device are the machine's other devices.
        let folder = image.parent().filter(|_| image.is_file()).map(real).transpose()?;
        Ok(Self { folder, listed: listed.collect::<Result<_, _>>()? })
    }

    /// Opens a file that the image at `by` names.
    pub fn open(&self, by: &Path, path: &Path) -> Result<Raw, Error> {
        if !self.allows(path).unwrap_or(false) {
            return Err(Error::Invalid(format!(
                "{} needs {}, which did not come with it. If the disk is meant to be read from \
                 there, list that file or its folder in the disk's backing = [...], or give --backing",
                by.display(),
                path.display()
            )));
        }
        Raw::open(path)
    }

    fn allows(&self, path: &Path) -> io::Result<bool> {
        // A link such as /proc/self/cwd leads elsewhere in QEMU than in this process.
        let (flags, rule) = (OFlags::PATH | OFlags::CLOEXEC, ResolveFlags::NO_MAGICLINKS);
        match openat2(CWD, path, flags, Mode::empty(), rule) {
            Ok(_) | Err(Errno::NOENT) => {}
            Err(error) => return Err(error.into()),
        }
        // One that is missing is allowed where it would be, and is then reported as missing.
        let path = match (path.symlink_metadata(), path.parent().zip(path.file_name())) {
            (Err(_), Some((folder, name))) => folder.canonicalize()?.join(name),
            _ => path.canonicalize()?,
        };
        let is_device = path.exists() && !path.is_file();
        let mut allowed = self.listed.iter().chain(self.folder.iter().filter(|_| !is_device));
        Ok(allowed.any(|allowed| path.starts_with(allowed)))
    }
}
