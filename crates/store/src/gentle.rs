//! Freeing a deleted file without keeping the device from the syncs that guests wait for.

use std::fs::File;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use crate::slack;

/// A device that discards is busy with this much for a few milliseconds.
const STEP_BYTES: u64 = 8 << 20;
const REST_MAX: Duration = Duration::from_millis(100);

/// Shortens a file that has no name any more in steps, resting for as long as each took. Closing it
/// frees the rest, which is done at once if the file system is short of room.
pub fn free_gradually(file: &File) {
    let has_room = || {
        let space = rustix::fs::fstatvfs(file);
        space.is_ok_and(|it| it.f_bavail * it.f_frsize > 2 * slack(it.f_blocks * it.f_frsize))
    };
    while let Ok(found) = file.metadata()
        && found.nlink() == 0
        && found.len().min(found.blocks() * 512) > STEP_BYTES
        && has_room()
    {
        let began = Instant::now();
        if file.set_len(found.len() - STEP_BYTES).is_err() {
            return;
        }
        std::thread::sleep(began.elapsed().min(REST_MAX));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_that_has_another_name_is_left_whole() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, vec![1; 2 * STEP_BYTES as usize]).unwrap();
        free_gradually(file.as_file());
        assert_eq!(file.path().metadata().unwrap().len(), 2 * STEP_BYTES);
    }
}
