//! What journals may take of a node, so that the folds which free them can still run.

use std::io;
use std::path::Path;

const RESERVE_BYTES_MIN: u64 = 64 << 20;
/// A growing segment asks for room once in this many bytes.
pub(super) const STEP_BYTES: u64 = 64 << 10;
/// What a segment may keep while room is short: enough to be worth a fold, and at most a usual fold's worth.
const CRAMPED_BYTES_MIN: u64 = 512 << 10;
const CRAMPED_BYTES_MAX: u64 = 16 << 20;

/// What the file system of `path` has beyond the reserve for folds and collection, if it has that.
pub(super) fn spare_bytes(path: &Path) -> io::Result<Option<u64>> {
    let space = rustix::fs::statvfs(path)?;
    let reserve =
        RESERVE_BYTES_MIN.max(site::slack(space.f_blocks.saturating_mul(space.f_frsize)) / 2);
    Ok(space.f_bavail.saturating_mul(space.f_frsize).checked_sub(reserve))
}

/// A file system that makes inodes as it needs them counts none.
pub(super) fn has_inode(path: &Path) -> io::Result<bool> {
    let space = rustix::fs::statvfs(path)?;
    Ok(space.f_files == 0 || space.f_favail > 0)
}

/// The length at which a growing segment is closed, if `segments` of them take `bytes`. Its writer then
/// starts another and folds. That begins once journals have a third of the room: their folds may need
/// as much again, and writes go on meanwhile.
pub(super) fn segment_bytes_max(spare: u64, bytes: u64, segments: usize) -> u64 {
    let share = spare / segments.max(1) as u64;
    if spare < 2 * bytes { share.clamp(CRAMPED_BYTES_MIN, CRAMPED_BYTES_MAX) } else { u64::MAX }
}
