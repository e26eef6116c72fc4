//! What journals may take of a node, so that the folds which free them can still run.

use std::io;
use std::path::Path;

use super::wire::Refusal;

const RESERVE_BYTES_MIN: u64 = 64 << 20;
/// A growing segment asks for room once in this many bytes.
pub(super) const STEP_BYTES: u64 = 64 << 10;
/// What a segment may keep while room is short: about one fold's worth.
const CRAMPED_BYTES_MAX: u64 = 16 << 20;

/// What the file system of `path` has beyond the reserve for folds and collection, if it has that.
pub(super) fn spare_bytes(path: &Path) -> io::Result<Option<u64>> {
    let space = rustix::fs::statvfs(path)?;
    let reserve =
        RESERVE_BYTES_MIN.max(site::slack(space.f_blocks.saturating_mul(space.f_frsize)) / 2);
    Ok(space.f_bavail.saturating_mul(space.f_frsize).checked_sub(reserve))
}

/// Once journals have half of the room, long segments are closed. Each writer then starts another and
/// folds, which frees the old one.
pub(super) fn admit_growth(
    spare: Option<u64>,
    all_bytes: u64,
    own_bytes: u64,
) -> Result<(), Refusal> {
    match spare {
        None => Err(Refusal::Full),
        Some(spare) if spare < all_bytes && own_bytes >= CRAMPED_BYTES_MAX => Err(Refusal::Closed),
        Some(_) => Ok(()),
    }
}
