//! The input of a guest's serial console: a named pipe, which QEMU reads as fast as its guest does.
//!
//! QEMU's `pipe` device wants a second file for the output. That one is `/dev/null`, and the output
//! goes to the device's log. So neither side has a connection, and a paused agent holds up no guest.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;

use parking_lot::Mutex;
use rustix::fs::{CWD, FileType, Mode, OFlags};
use rustix::io::Errno;

use crate::console::Typed;
use crate::paths::LaunchDir;

/// How many writes are remembered, in case one is sent again.
const NUMBERS_KEPT: usize = 512;

static TYPING: Mutex<()> = Mutex::new(());

/// The writes that a guest has had, oldest first.
pub type Writes = Vec<(u64, Typed)>;

/// QEMU adds `.in` and `.out`.
pub fn stem(dir: &LaunchDir) -> PathBuf {
    dir.0.join("serial")
}

pub fn files(dir: &LaunchDir) -> [PathBuf; 2] {
    ["in", "out"].map(|extension| stem(dir).with_extension(extension))
}

pub fn prepare(dir: &LaunchDir) -> io::Result<()> {
    let [input, output] = files(dir);
    [&input, &output].iter().for_each(|file| _ = std::fs::remove_file(file));
    rustix::fs::mknodat(CWD, &input, FileType::Fifo, Mode::RUSR | Mode::WUSR, 0)?;
    std::os::unix::fs::symlink("/dev/null", output)
}

/// Types all of `bytes`, or none if QEMU has gone or its guest is not reading.
///
/// A file lists `number` before the bytes go, and says afterwards that they have. So a repeat types
/// nothing even at the next agent, which is in doubt only if this one died in between.
pub fn type_once(dir: &LaunchDir, number: u64, bytes: &[u8]) -> io::Result<Typed> {
    let (_turn, [input, _]) = (TYPING.lock(), files(dir));
    let earlier = read_record(dir);
    if let Some((_, outcome)) = earlier.iter().find(|(it, _)| *it == number) {
        return Ok(*outcome);
    }
    let flags = OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let mut pipe = match rustix::fs::open(input, flags, Mode::empty()) {
        Err(Errno::NXIO) => return Ok(Typed::NotNow),
        opened => File::from(opened?),
    };
    let kept = &earlier[earlier.len().saturating_sub(NUMBERS_KEPT)..];
    write_record(dir, &[kept, &[(number, Typed::InDoubt)]].concat())?;
    if pipe.write_all(bytes).is_err() {
        return write_record(dir, kept).map(|()| Typed::NotNow);
    }
    let _or_a_repeat_is_in_doubt = write_record(dir, &[kept, &[(number, Typed::Done)]].concat());
    Ok(Typed::Done)
}

/// For the host that takes over the guest, which has been paused.
pub fn hand_over(dir: &LaunchDir) -> Writes {
    let _turn = TYPING.lock();
    read_record(dir)
}

pub fn take_over(dir: &LaunchDir, writes: &Writes) -> io::Result<()> {
    if writes.is_empty() { Ok(()) } else { write_record(dir, writes) }
}

fn read_record(dir: &LaunchDir) -> Writes {
    let json = std::fs::read(stem(dir).with_extension("typed")).unwrap_or_default();
    serde_json::from_slice(&json).unwrap_or_default()
}

fn write_record(dir: &LaunchDir, writes: &[(u64, Typed)]) -> io::Result<()> {
    let [new, record] = ["new", "typed"].map(|extension| stem(dir).with_extension(extension));
    std::fs::write(&new, serde_json::to_vec(writes)?)?;
    std::fs::rename(new, record)
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn bytes_are_typed_once_and_whole() {
        let folder = tempfile::tempdir().unwrap();
        let dir = LaunchDir(folder.path().into());
        prepare(&dir).unwrap();
        assert_eq!(type_once(&dir, 0, b"nobody reads").unwrap(), Typed::NotNow);
        let flags = OFlags::RDONLY | OFlags::NONBLOCK;
        let mut qemu = File::from(rustix::fs::open(&files(&dir)[0], flags, Mode::empty()).unwrap());
        write_record(&dir, &[(u64::MAX, Typed::InDoubt)]).unwrap();
        assert_eq!(type_once(&dir, u64::MAX, b"its agent died").unwrap(), Typed::InDoubt);
        let piece = |number: u64| [number as u8; crate::console::INPUT_BYTES_MAX];
        let twice =
            |it: &u64| (0..2).all(|_| type_once(&dir, *it, &piece(*it)).unwrap() == Typed::Done);
        let taken = Vec::from_iter((0..).take_while(twice));
        let mut read = Vec::new();
        _ = qemu.read_to_end(&mut read);
        assert!(!taken.is_empty() && read == Vec::from_iter(taken.into_iter().flat_map(piece)));
    }
}
