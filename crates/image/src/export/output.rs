//! One file of an export.
//!
//! Long runs bypass the page cache. They are never read back, and filling it takes more CPU than
//! all the rest of an export.

use std::fs::File;
use std::io::{self, IoSlice, Seek, SeekFrom, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use format::Root;
use nix::libc;
use tokio::sync::{Mutex, MutexGuard};

use crate::Error;

/// A direct write waits for the device, so shorter runs are left for the kernel to gather.
const DIRECT_BYTES_MIN: usize = 256 << 10;

/// A file to fill. It is all holes, and has its full length.
pub struct Blank {
    path: PathBuf,
    name: PathBuf,
    pub root: Root,
}

/// It stays open until it is synced, since a delayed write reports its failure only to the
/// descriptor that made it.
pub struct Output {
    name: PathBuf,
    pub root: Root,
    turn: Mutex<()>,
    file: File,
    /// `None` on a file system that has no direct writes.
    direct: Option<File>,
}

impl Blank {
    /// `file` is empty and lies at `path`. Errors call it `name`.
    pub fn new(file: File, path: &Path, name: &Path, root: Root) -> Result<Self, Error> {
        file.set_len(root.size).map_err(Error::writing(name.display()))?;
        Ok(Self { path: path.into(), name: name.into(), root })
    }

    pub fn open(&self) -> Result<Output, Error> {
        let open = |flags| File::options().write(true).custom_flags(flags).open(&self.path);
        let file = open(libc::O_NOFOLLOW).map_err(Error::writing(self.name.display()))?;
        let direct = open(libc::O_NOFOLLOW | libc::O_DIRECT).ok();
        Ok(Output {
            name: self.name.clone(),
            root: self.root,
            turn: Mutex::default(),
            file,
            direct,
        })
    }
}

impl Output {
    /// Writers wait here, since they would spin on the kernel's lock.
    pub async fn turn(&self) -> MutexGuard<'_, ()> {
        self.turn.lock().await
    }

    pub fn sync(&self) -> Result<(), Error> {
        let mut files = self.direct.iter().chain([&self.file]);
        files.try_for_each(File::sync_all).map_err(Error::writing(self.name.display()))
    }

    /// Writes whole blocks from `offset` on, less the padding past the file's end. The caller holds
    /// the [`Self::turn`].
    pub fn write(&self, offset: u64, slices: &[&[u8]]) -> Result<(), Error> {
        let mut room = self.root.size.saturating_sub(offset);
        let inside = slices.iter().map(|slice| {
            let inside = &slice[..room.min(slice.len() as u64) as usize];
            room -= inside.len() as u64;
            IoSlice::new(inside)
        });
        let inside = Vec::from_iter(inside.filter(|slice| !slice.is_empty()));
        let length: usize = inside.iter().map(|slice| slice.len()).sum();

        let direct = self.direct.as_ref().filter(|_| length >= DIRECT_BYTES_MIN);
        match direct.map(|file| write_all(file, &inside, offset)) {
            // The kernel refuses a direct write that does not fit the device's sectors.
            Some(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => Err(error),
            Some(Ok(())) => Ok(()),
            _ => write_all(&self.file, &inside, offset),
        }
        .map_err(Error::writing(self.name.display()))
    }
}

fn write_all(mut file: &File, slices: &[IoSlice], offset: u64) -> io::Result<()> {
    file.seek(SeekFrom::Start(offset))?;
    let mut left = &mut slices.to_vec()[..];
    while !left.is_empty() {
        let written = file.write_vectored(left)?;
        IoSlice::advance_slices(&mut left, written);
    }
    Ok(())
}
