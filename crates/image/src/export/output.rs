//! One file of an export.
//!
//! Long runs bypass the page cache. They are never read back, and filling it takes more CPU than
//! all the rest of an export.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use format::{BLOCK_BYTES, Root};
use nix::libc;
use tokio::sync::{Mutex, MutexGuard};

use crate::Error;

/// A direct write waits for the device, so shorter runs are left for the kernel to gather.
const DIRECT_BYTES_MIN: usize = 256 << 10;

pub struct Output {
    file: File,
    /// `None` on a file system that has no direct writes.
    direct: Option<File>,
    name: PathBuf,
    pub root: Root,
    turn: Mutex<()>,
}

impl Output {
    /// `file` is empty and lies at `path`. Errors call it `name`.
    pub fn new(file: File, path: &Path, name: &Path, root: Root) -> Result<Self, Error> {
        file.set_len(root.size).map_err(Error::writing(name.display()))?;
        let direct = File::options().write(true).custom_flags(libc::O_DIRECT).open(path).ok();
        Ok(Self { file, direct, name: name.into(), root, turn: Mutex::default() })
    }

    /// Writers wait here, since they would spin on the kernel's lock.
    pub async fn turn(&self) -> MutexGuard<'_, ()> {
        self.turn.lock().await
    }

    /// Writes whole blocks from `offset` on, less the padding past the file's end.
    pub fn write(&self, offset: u64, slices: &[&[u8]]) -> Result<(), Error> {
        let length: usize = slices.iter().map(|slice| slice.len()).sum();
        let mut buffer = Vec::<u8>::with_capacity(length + BLOCK_BYTES);
        let start = buffer.as_ptr().align_offset(BLOCK_BYTES);
        buffer.resize(start, 0);
        slices.iter().for_each(|slice| buffer.extend_from_slice(slice));
        let inside = self.root.size.saturating_sub(offset).min(length as u64) as usize;
        let bytes = &buffer[start..][..inside];

        let direct = self.direct.as_ref().filter(|_| inside >= DIRECT_BYTES_MIN);
        match direct.map(|file| file.write_all_at(bytes, offset)) {
            // The kernel refuses a direct write that does not fit the device's sectors.
            Some(Err(error)) if error.kind() != io::ErrorKind::InvalidInput => Err(error),
            Some(Ok(())) => Ok(()),
            _ => self.file.write_all_at(bytes, offset),
        }
        .map_err(Error::writing(self.name.display()))
    }
}
