//! Asks Linux whether a file is open for writing anywhere.
//!
//! Stores to a mapped page that is already dirty leave the modification time alone. A mapping keeps
//! its file open, and a read lease is granted only on a file that nobody has open for writing.

use std::fs::File;
use std::os::fd::AsRawFd;

use nix::libc;

/// `libc` lacks it for glibc.
const F_SETSIG: i32 = 10;

/// Also true where no lease is to be had: on another user's file, or on most network file systems.
pub(super) fn may_have_writer(file: &File) -> bool {
    #[expect(unsafe_code, reason = "neither nix nor rustix has leases")]
    // SAFETY: The descriptor is open, and these commands take an integer.
    let set = |command, value: i32| unsafe { libc::fcntl(file.as_raw_fd(), command, value) } == 0;
    // Someone who opens the file during the lease has its holder signalled. SIGURG is ignored.
    !(set(F_SETSIG, libc::SIGURG)
        && set(libc::F_SETLEASE, libc::F_RDLCK)
        && set(libc::F_SETLEASE, libc::F_UNLCK))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_is_seen_until_it_closes_the_file() {
        let (writer, path) = tempfile::NamedTempFile::new().unwrap().into_parts();
        let reader = File::open(&path).unwrap();
        assert!(may_have_writer(&reader));
        drop(writer);
        assert!(!may_have_writer(&reader));
    }
}
