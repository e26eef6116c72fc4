//! Keeps a guest that prints without pause from filling its host's disk.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::Duration;

const BYTES_MAX: u64 = 16 << 20;
const CHECK_EVERY: Duration = Duration::from_secs(30);

/// Moves what the console holds to its `.old` file, before a boot.
pub fn begin_afresh(console: &Path) {
    let _first_boot_here = std::fs::rename(console, console.with_extension("old"));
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
