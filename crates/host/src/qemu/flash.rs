//! UEFI variables that a hooked guest keeps in a file of its hypervisor's.
//!
//! QEMU sends the flash only once (see [`memory::SentFlash`]), and the agent sees no write to such a
//! file. So QEMU is asked to note any, and the flash is then read through the monitor.

use std::io;

use serde_json::{Value, json};

use super::Guest;

pub(super) const DEVICE: &str = "/machine/system.flash1";
const WORD_BYTES: usize = 8;

impl Guest {
    /// Before the guest's memory leaves. QEMU clears the threshold at the first write past it.
    pub(super) async fn watch_flash(&self) -> io::Result<()> {
        if let Some(drive) = self.flash_drive().await? {
            let watch = json!({"node-name": drive["node-name"], "write-threshold": 1});
            self.execute("block-set-write-threshold", watch).await?;
        }
        Ok(())
    }

    /// All of a paused guest's flash, if it has been written since [`Self::watch_flash`].
    pub async fn changed_flash(&self) -> io::Result<Option<Vec<u8>>> {
        if self.flash_drive().await?.is_none_or(|drive| drive["write_threshold"] != 0) {
            return Ok(None);
        }
        let (start, bytes) = readable(&self.human("info mtree -f").await?).ok_or_else(|| {
            io::Error::other("it was setting a UEFI variable just as it was paused; try again")
        })?;
        let dump = self.human(&format!("xp /{}gx {start:#x}", bytes / WORD_BYTES)).await?;
        let words = dump.split_whitespace().filter_map(|word| word.strip_prefix("0x"));
        let words = words.filter_map(|word| u64::from_str_radix(word, 16).ok());
        let flash = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        match flash.len() == bytes {
            true => Ok(Some(flash)),
            false => Err(io::Error::other("its UEFI variables changed, and cannot be read")),
        }
    }

    async fn flash_drive(&self) -> io::Result<Option<Value>> {
        if !self.is_hooked {
            return Ok(None);
        }
        let drives = self.execute("query-block", json!({})).await?;
        let drive = drives.as_array().into_iter().flatten().find(|drive| drive["qdev"] == DEVICE);
        Ok(drive.and_then(|drive| drive.get("inserted")).cloned())
    }

    pub(super) async fn human(&self, line: &str) -> io::Result<String> {
        let said = self.execute("human-monitor-command", json!({"command-line": line})).await?;
        Ok(said.as_str().unwrap_or_default().to_owned())
    }
}

/// The flash's address and length in a map of memory. `None` while it is being programmed, when
/// every address reads as its status.
fn readable(map: &str) -> Option<(u64, usize)> {
    let line = map.lines().find(|line| line.contains("romd): system.flash1"))?;
    let (first, last) = line.split_whitespace().next()?.split_once('-')?;
    let (first, last) = (u64::from_str_radix(first, 16).ok()?, u64::from_str_radix(last, 16).ok()?);
    Some((first, usize::try_from(last.checked_sub(first)?).ok()? + 1))
}
