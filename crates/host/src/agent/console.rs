//! Keeps a guest that prints without pause from filling its host's disk, and removes the
//! console of a VM that has been deleted.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::fs::FallocateFlags;

/// All before this much of a log's end may have been dropped.
pub const BYTES_KEPT: u64 = 16 << 20;
const CHECK_EVERY: Duration = Duration::from_secs(30);

/// The extension of a file that names the VM's first disk. The console is kept while that exists.
const OWNER: &str = "disk";

/// Moves what the console holds to its `.old` file, before a boot from `disk`.
pub fn begin_afresh(console: &Path, disk: &str) {
    let _first_boot_here = std::fs::rename(console, console.with_extension("old"));
    keep_for(console, disk);
}

pub fn keep_for(console: &Path, disk: &str) {
    let _or_kept_for_good = std::fs::write(console.with_extension(OWNER), disk);
}

/// The consoles in a folder, each with its disk.
pub fn list(consoles: &Path) -> io::Result<Vec<(PathBuf, String)>> {
    let mut found = Vec::new();
    for file in consoles.read_dir()? {
        let path = file?.path();
        if path.extension().is_some_and(|extension| extension == OWNER) {
            found.push((path.with_extension("log"), std::fs::read_to_string(path)?));
        }
    }
    Ok(found)
}

/// Removes a console, unless it has since been begun for another disk.
pub fn remove(console: &Path, disk: &str) {
    if std::fs::read_to_string(console.with_extension(OWNER)).is_ok_and(|owner| owner == disk) {
        for extension in ["log", "old", OWNER] {
            let _never_made = std::fs::remove_file(console.with_extension(extension));
        }
    }
}

/// Never returns.
pub async fn keep_small(console: &Path) {
    loop {
        tokio::time::sleep(CHECK_EVERY).await;
        let length = console.metadata().map_or(0, |found| found.len());
        if length > BYTES_KEPT {
            let path = console.to_owned();
            let dropping = rpc::spawn_blocking(move || drop_before(&path, length - BYTES_KEPT));
            if let Err(error) = rpc::joined(dropping).await {
                tracing::warn!(console = %console.display(), %error, "cannot shorten a console");
            }
        }
    }
}

/// QEMU appends all the while, so the rest stays in its place, and this part becomes a hole.
pub fn drop_before(console: &Path, offset: u64) -> io::Result<()> {
    let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    Ok(rustix::fs::fallocate(File::options().write(true).open(console)?, hole, 0, offset)?)
}
