//! Files and block devices, read as they are.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Seek};
use std::ops::Range;
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use format::SPAN_BYTES;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use rustix::fs::{Advice, Mode, OFlags, SeekFrom};
use rustix::io::Errno;

use super::lease::may_have_writer;
use super::{Source, written_to};
use crate::{Error, Progress};

/// QEMU holds a shared lock on this byte of an image that it may write to,
const QEMU_WRITES: i64 = 101;
/// and does not open an image for writing while someone holds one on this byte.
const QEMU_FORBIDS_WRITES: i64 = 201;
/// Covers the spans between the search for data and the reads that follow it.
const KNOWN_RUNS_MAX: usize = 128;
const CLAIM_PAUSE: Duration = Duration::from_millis(20);

pub(super) struct Raw {
    path: PathBuf,
    file: File,
    size: u64,
    modified: SystemTime,
    /// No writer can put this back, but a new owner, mode or name changes it too.
    status_changed: (i64, i64),
    is_device: bool,
    hides_writes: bool,
    /// The latest long runs of data. Finding a run's end takes time in proportion to its length.
    known_data: Mutex<VecDeque<Range<u64>>>,
}

impl Raw {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let open = || -> io::Result<(Self, bool)> {
            // Without NONBLOCK, opening a named pipe would wait for a writer.
            let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
            let mut file = File::from(rustix::fs::open(path, flags, Mode::empty())?);
            let kind = file.metadata()?.file_type();
            if !kind.is_file() && !kind.is_block_device() {
                return Err(io::Error::other("it is neither a file nor a block device"));
            }
            // Many whole spans are read at once, so reading ahead would only run into holes.
            rustix::fs::fadvise(&file, 0, None, Advice::Random)?;
            let in_use = exclude_qemu(&file)?;
            let size = file.seek(io::SeekFrom::End(0))?;
            let (is_device, known_data) = (kind.is_block_device(), Mutex::default());
            let (modified, status_changed) = (file.metadata()?.modified()?, status_changed(&file)?);
            let (path, hides_writes) = (path.into(), is_device || may_have_writer(&file));
            Ok((
                Self {
                    path,
                    file,
                    size,
                    modified,
                    status_changed,
                    is_device,
                    hides_writes,
                    known_data,
                },
                in_use,
            ))
        };
        match open().map_err(Error::reading(path.display()))? {
            (raw, false) if raw.is_device && is_claimed(path) => Err(Error::Invalid(format!(
                "{} is mounted or in use; unmount it, or import a snapshot of it",
                path.display()
            ))),
            (raw, false) => Ok(raw),
            (_, true) => Err(Error::Invalid(format!(
                "{} is locked by a running QEMU that may write to it; shut that VM down first",
                path.display()
            ))),
        }
    }

    /// Other programs than QEMU heed no lock, and what was read before their write may not fit what is read after.
    pub fn require_unchanged(&self) -> io::Result<()> {
        // udev touches a device's node whenever it looks at the device.
        if self.is_device || self.file.metadata()?.modified()? == self.modified {
            return Ok(());
        }
        Err(written_to())
    }

    /// For a file that is opened again by its name, which may have been given to another file since.
    pub fn require_in_place(&self) -> io::Result<()> {
        let (opened, named) = (self.file.metadata()?, self.path.metadata()?);
        if (opened.dev(), opened.ino()) != (named.dev(), named.ino()) {
            return Err(io::Error::other("it was replaced during the import; import again"));
        }
        self.require_unchanged()
    }
}

fn status_changed(file: &File) -> io::Result<(i64, i64)> {
    file.metadata().map(|it| (it.ctime(), it.ctime_nsec()))
}

/// Whether a mount or another owner holds the device. The claim is not kept, since many overlays
/// may have one base, and another import's lasts an instant.
fn is_claimed(device: &Path) -> bool {
    let flags = OFlags::RDONLY | OFlags::EXCL | OFlags::CLOEXEC;
    (0..3).all(|attempt| {
        std::thread::sleep(attempt * CLAIM_PAUSE);
        matches!(rustix::fs::open(device, flags, Mode::empty()), Err(Errno::BUSY))
    })
}

/// Keeps QEMU from writing for as long as `file` is open, and returns whether one already may.
/// Locking before looking, as QEMU does, means that at least one of two racers sees the other.
fn exclude_qemu(file: &File) -> io::Result<bool> {
    let byte = |kind: i32, l_start| libc::flock {
        l_type: kind as _,
        l_whence: libc::SEEK_SET as _,
        l_start,
        l_len: 1,
        l_pid: 0,
    };
    match fcntl(file, FcntlArg::F_OFD_SETLK(&byte(libc::F_RDLCK, QEMU_FORBIDS_WRITES))) {
        Err(nix::Error::EAGAIN | nix::Error::EACCES) => return Ok(true),
        other => other?,
    };
    let mut writer = byte(libc::F_WRLCK, QEMU_WRITES);
    fcntl(file, FcntlArg::F_OFD_GETLK(&mut writer))?;
    Ok(i32::from(writer.l_type) != libc::F_UNLCK)
}

impl Source for Raw {
    fn has_large_sectors(&self) -> bool {
        self.is_device && rustix::fs::ioctl_blksszget(&self.file) == Ok(4096)
    }

    fn name(&self) -> String {
        self.path.display().to_string()
    }

    fn size(&self) -> u64 {
        self.size
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        if self.is_device {
            return Ok((offset < self.size).then_some(offset..self.size));
        }
        if let Some(known) = self.known_data.lock().iter().find(|known| known.contains(&offset)) {
            return Ok(Some(offset..known.end));
        }
        match rustix::fs::seek(&self.file, SeekFrom::Data(offset)) {
            Ok(start) => {
                let data = start..rustix::fs::seek(&self.file, SeekFrom::Hole(start))?;
                if data.end - data.start > SPAN_BYTES {
                    let mut known = self.known_data.lock();
                    known.truncate(KNOWN_RUNS_MAX - 1);
                    known.push_front(data.clone());
                }
                Ok(Some(data))
            }
            // A file that was cut short also has no more data, which must not pass for zeros.
            Err(Errno::NXIO) if self.file.metadata()?.len() != self.size => Err(resized()),
            Err(Errno::NXIO) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Reads around holes, since the kernel would fill its page cache with their zeros.
    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let at = |offset: u64| (offset.min(range.end) - range.start) as usize;
        let mut bytes = Vec::with_capacity(at(range.end));
        while bytes.len() < at(range.end) {
            let offset = range.start + bytes.len() as u64;
            let data = self.next_data(offset)?.unwrap_or(range.end..range.end);
            bytes.resize(at(data.start), 0);
            if data.start < range.end && data.end >= range.end {
                // Straight into the spare room, which saves clearing it first.
                if rustix::io::pread(&self.file, spare_capacity(&mut bytes), data.start)? == 0 {
                    return Err(resized());
                }
            } else {
                bytes.resize(at(data.end), 0);
                self.file.read_exact_at(&mut bytes[at(data.start)..], data.start)?;
            }
        }
        bytes.truncate(at(range.end));
        self.require_unchanged()?;
        Ok(bytes.into())
    }

    fn confirm(&self, _: &Progress) -> io::Result<()> {
        // On a tmpfs, a page that was mapped since, read and then written leaves no trace either.
        if !self.hides_writes && may_have_writer(&self.file) {
            return Err(written_to());
        }
        self.require_unchanged()
    }

    fn hides_writes(&self) -> bool {
        self.hides_writes || status_changed(&self.file).ok() != Some(self.status_changed)
    }

    /// Another machine's writes to a shared device do not reach this one's page cache.
    fn forget_cache(&self) -> io::Result<()> {
        if self.is_device {
            rustix::fs::fadvise(&self.file, 0, None, Advice::DontNeed)?;
        }
        Ok(())
    }
}

fn resized() -> io::Error {
    io::Error::other("its size changed during the import")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_agree_with_the_file_wherever_its_holes_lie() {
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().set_len(300_001).unwrap();
        for (offset, length) in [(5, 10), (40_000, 30_000), (131_072, 4096), (299_990, 11)] {
            file.as_file().write_all_at(&vec![offset as u8 | 1; length], offset).unwrap();
        }
        let (whole, raw) = (std::fs::read(&file).unwrap(), Raw::open(file.path()).unwrap());
        let edges = [0, 7, 4096, 20_000, 50_000, 131_072, 135_168, 200_000, 299_999, 300_001];
        for start in edges {
            for end in edges.into_iter().filter(|end| *end >= start) {
                let read = raw.read(start as u64..end as u64).unwrap();
                assert!(read == whole[start..end], "{start}..{end}");
            }
        }
        file.as_file().set_len(100_000).unwrap();
        assert!(raw.read(0..300_001).is_err(), "a file that shrank was read as zeros");
    }
}
