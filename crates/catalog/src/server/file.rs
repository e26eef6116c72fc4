//! The database's file, with a reserve beside it for the day that the disk fills.
//!
//! Deleting data takes catalog writes, so a catalog that stopped on a full disk could never be
//! helped. The reserve is given up only as each write needs it, so that
//! other writers on the disk cannot take it. With the reserve spent, writes wait: to Raft the
//! node is slow, not broken, and it carries on when space appears.

use std::fs::{File, OpenOptions};
use std::io;
use std::num::NonZeroU64;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use files::Anchor;
use redb::{BackendError, StorageBackend};
use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use tokio_util::sync::CancellationToken;

const BLOCK_BYTES: u64 = 4096;
/// A multiple of the largest unit in which the kernel caches a file, since it drops only whole ones.
const SETTLE_BYTES: u64 = 8 << 20;
const FULL_PAUSE: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub struct Reserve {
    file: File,
    bytes_wanted: u64,
    exhausted: AtomicBool,
    stop: CancellationToken,
}

impl Reserve {
    pub fn open(path: &Path, bytes_wanted: u64, stop: CancellationToken) -> io::Result<Self> {
        let reserve =
            Self { file: open(path)?, bytes_wanted, exhausted: AtomicBool::new(false), stop };
        reserve.refill();
        Ok(reserve)
    }

    /// Takes back what the disk can spare, and returns the reserve's size.
    pub fn refill(&self) -> u64 {
        let bytes = || self.file.metadata().map_or(0, |metadata| metadata.len());
        if bytes() < self.bytes_wanted {
            // Failing leaves it short, which the caller reports.
            let _ = fallocate(&self.file, FallocateFlags::empty(), 0, self.bytes_wanted);
        }
        bytes()
    }

    /// Whether a write is waiting for space.
    pub fn is_exhausted(&self) -> bool {
        self.exhausted.load(Ordering::Relaxed)
    }

    fn spend_on(&self, bytes: u64, mut write: impl FnMut() -> io::Result<()>) -> io::Result<()> {
        loop {
            match write() {
                Err(error) if is_full(&error) && !self.stop.is_cancelled() => {
                    self.release(bytes)?
                }
                result => {
                    self.exhausted.store(false, Ordering::Relaxed);
                    return result;
                }
            }
        }
    }

    fn release(&self, needed: u64) -> io::Result<()> {
        let bytes = self.file.metadata()?.len();
        if bytes == self.bytes_wanted {
            tracing::warn!(
                bytes,
                "the catalog's disk is full and it is living on its reserve; free some space"
            );
        }
        if bytes > 0 {
            return self.file.set_len(bytes.saturating_sub(needed.max(BLOCK_BYTES)));
        }
        if !self.exhausted.swap(true, Ordering::Relaxed) {
            tracing::error!(
                "the catalog's disk is full and its reserve is spent; this node waits for space"
            );
        }
        std::thread::sleep(FULL_PAUSE);
        Ok(())
    }
}

pub fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

pub fn open(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create(true).truncate(false).open(path)
}

#[derive(Debug)]
pub struct DatabaseFile {
    pub file: File,
    pub anchor: Anchor,
    pub reserve: Arc<Reserve>,
}

impl DatabaseFile {
    /// Makes the disk hold what is read from the file. After a failed sync the kernel keeps the
    /// pages and calls them clean, and later commits would build on pages that no disk holds.
    pub fn settle(&self) -> io::Result<()> {
        self.file.sync_data()?;
        let length = self.file.metadata()?.len();
        for start in (0..length).step_by(SETTLE_BYTES as usize) {
            let mut cached = vec![0; SETTLE_BYTES.min(length - start) as usize];
            // By the block, and twice: what is dropped from the cache unread may be nowhere else.
            let blocks = (start..).step_by(BLOCK_BYTES as usize);
            let mut blocks = Vec::from_iter(blocks.zip(cached.chunks_mut(BLOCK_BYTES as usize)));
            blocks.retain_mut(|(at, block)| {
                (0..2).any(|_| self.file.read_exact_at(block, *at).is_ok())
            });
            fadvise(&self.file, start, NonZeroU64::new(SETTLE_BYTES), Advice::DontNeed)?;
            blocks.iter().try_for_each(|(at, block)| self.write_if_different(*at, block))?;
        }
        self.file.sync_data()
    }

    /// Dropping the cache alone is not enough, since a page that was never written can be unreadable.
    fn write_if_different(&self, at: u64, wanted: &[u8]) -> io::Result<()> {
        let stored = &mut [0; BLOCK_BYTES as usize][..wanted.len()];
        if self.file.read_exact_at(stored, at).is_ok() && stored == wanted {
            return Ok(());
        }
        self.reserve.spend_on(BLOCK_BYTES, || self.file.write_all_at(wanted, at))
    }
}

impl StorageBackend for DatabaseFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.file.metadata()?.len())
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        Ok(self.file.read_exact_at(out, offset)?)
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        Ok(self.reserve.spend_on(0, || self.file.set_len(len))?)
    }

    /// Never retried: after a failed sync the kernel may have dropped the writes.
    fn sync_data(&self) -> Result<(), BackendError> {
        Ok(self.anchor.sync(&self.file)?)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        Ok(self.reserve.spend_on(data.len() as u64, || self.file.write_all_at(data, offset))?)
    }
}
