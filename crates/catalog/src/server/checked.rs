//! Notices damage that comes to the database's file while it is open.
//!
//! redb checks its pages only when it opens a file. A later update copies a page's other rows
//! unchecked and gives them a fresh checksum, after which no start could tell.

use std::collections::BTreeMap;
use std::io;

use parking_lot::Mutex;
use redb::{BackendError, StorageBackend};
use xxhash_rust::xxh3::xxh3_64;

/// Each of redb's pages is a whole number of these.
const BLOCK_BYTES: u64 = 4096;

/// Inside an [`io::Error`], it tells a read's from a write's or a sync's.
#[derive(Debug, thiserror::Error)]
#[error("cannot read the catalog's file: {0}")]
pub struct FailedRead(pub io::Error);

/// Fails a read of a block that differs from when it was last read or written.
#[derive(Debug)]
pub struct Checked<B> {
    file: B,
    sums: Mutex<BTreeMap<u64, u64>>,
}

impl<B> Checked<B> {
    pub fn new(file: B) -> Self {
        Self { file, sums: Mutex::default() }
    }
}

/// The number and checksum of each whole block.
fn sums_of(offset: u64, data: &[u8]) -> impl Iterator<Item = (u64, u64)> {
    let first = offset.div_ceil(BLOCK_BYTES);
    let whole = data.get((first * BLOCK_BYTES - offset) as usize..).unwrap_or_default();
    (first..).zip(whole.chunks_exact(BLOCK_BYTES as usize).map(xxh3_64))
}

impl<B: StorageBackend> StorageBackend for Checked<B> {
    fn len(&self) -> Result<u64, BackendError> {
        self.file.len()
    }

    fn read(&self, offset: u64, out: &mut [u8]) -> Result<(), BackendError> {
        let mut sums = self.sums.lock();
        self.file.read(offset, out).map_err(|error| match error {
            BackendError::Io(error) => io::Error::new(error.kind(), FailedRead(error)).into(),
            other => other,
        })?;
        if sums_of(offset, out).all(|(block, sum)| *sums.entry(block).or_insert(sum) == sum) {
            return Ok(());
        }
        let message = "the catalog's file has been damaged; check the disk and restart this node";
        Err(io::Error::new(io::ErrorKind::InvalidData, message).into())
    }

    fn set_len(&self, len: u64) -> Result<(), BackendError> {
        self.sums.lock().split_off(&(len / BLOCK_BYTES));
        self.file.set_len(len)
    }

    fn sync_data(&self) -> Result<(), BackendError> {
        self.file.sync_data()
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        let mut sums = self.sums.lock();
        for block in offset / BLOCK_BYTES..(offset + data.len() as u64).div_ceil(BLOCK_BYTES) {
            sums.remove(&block);
        }
        self.file.write(offset, data)?;
        sums.extend(sums_of(offset, data));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use redb::backends::InMemoryBackend;

    use super::*;

    #[test]
    fn only_changes_from_elsewhere_fail_a_read() {
        let checked = Checked::new(InMemoryBackend::new());
        let is_sound = |block| checked.read(block * BLOCK_BYTES, &mut [0; 4096]).is_ok();
        checked.set_len(4 * BLOCK_BYTES).unwrap();
        assert!(is_sound(0));
        checked.write(BLOCK_BYTES, &[1; 3 * 4096]).unwrap();
        checked.write(2 * BLOCK_BYTES + 9, &[2; 9]).unwrap();
        for blocks in [3, 4] {
            checked.set_len(blocks * BLOCK_BYTES).unwrap();
        }
        checked.file.write(BLOCK_BYTES - 1, &[3; 2]).unwrap();
        assert_eq!([0, 1, 2, 3].map(is_sound), [false, false, true, true]);
    }
}
