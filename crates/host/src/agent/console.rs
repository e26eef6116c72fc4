//! Keeps a guest that prints without pause from filling its host's disk, and removes the
//! console of a VM that has been deleted.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

const BYTES_MAX: u64 = 16 << 20;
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
        if console.metadata().is_ok_and(|found| found.len() > BYTES_MAX)
            && let Err(error) = rotate(console).await
        {
            tracing::warn!(console = %console.display(), %error, "cannot shorten a console");
        }
    }
}

/// QEMU has the file open for appending, so it is emptied in place, even if the copy fails.
async fn rotate(console: &Path) -> io::Result<()> {
    let copied = tokio::fs::copy(console, console.with_extension("old")).await;
    File::create(console).and(copied).map(drop)
}
