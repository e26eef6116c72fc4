//! A guest with one sparse disk: a base image, and a ring of its own numbered writes.

use std::time::Instant;

use anyhow::{Context, ensure};
use bytes::Bytes;
use format::BLOCK_BYTES;
use nbd::Client;
use rand::RngExt;

use crate::synthetic::rng;

pub const DISK_BYTES: u64 = 256 << 20;
const BASE_BLOCKS: u64 = 64;
const BOOT_READS: u64 = 4;
const RING_BLOCKS: u64 = 8;

/// It compresses to half, and begins with its number.
fn block(owner: u64, number: u64) -> Vec<u8> {
    let mut block = vec![b'x'; BLOCK_BYTES];
    rng(&[owner, number]).fill(&mut block[..BLOCK_BYTES / 2]);
    block[..8].copy_from_slice(&number.to_le_bytes());
    block
}

pub fn base_image(base: u64) -> Vec<u8> {
    (0..BASE_BLOCKS).flat_map(|number| block(base, number)).collect()
}

pub struct Guest {
    id: u64,
    base: u64,
    /// `None` while it must not write.
    pub uri: Option<String>,
    /// When each write was flushed. They are numbered from 1.
    flushed: Vec<Instant>,
    /// The next write has failed, and may be on the disk all the same.
    is_in_doubt: bool,
}

impl Guest {
    pub fn new(id: u64, base: u64) -> Guest {
        Guest { id, base, uri: None, flushed: Vec::new(), is_in_doubt: false }
    }

    pub async fn write(&mut self) -> anyhow::Result<()> {
        let disk = Client::connect(self.uri.as_ref().context("the guest is off")?).await?;
        let written = self.append(&disk).await;
        disk.disconnect().await;
        written
    }

    /// Checks what it reads, and flushes a write. Returns when the oldest write was flushed that the
    /// disk lacks, if any.
    pub async fn boot(&mut self, uri: String) -> anyhow::Result<Option<Instant>> {
        let disk = Client::connect(&uri).await?;
        for read in 0..BOOT_READS {
            let number = rng(&[self.base, read, 0]).random_range(0..BASE_BLOCKS);
            let found = disk.read(number * BLOCK_BYTES as u64, BLOCK_BYTES).await?;
            ensure!(found == block(self.base, number), "wrong bytes in the base of {uri}");
        }
        let ring = disk.read(offset(0), RING_BLOCKS as usize * BLOCK_BYTES).await?;
        let writes = self.writes_in(&ring).with_context(|| format!("wrong bytes in {uri}"))?;
        let lost = self.flushed.get(writes).copied();
        self.flushed.resize(writes, Instant::now());
        self.append(&disk).await?;
        disk.disconnect().await;
        self.uri = Some(uri);
        Ok(lost)
    }

    /// `None` unless the ring is exactly as some number of this guest's writes left it.
    fn writes_in(&self, ring: &[u8]) -> Option<usize> {
        let numbers = ring.chunks(BLOCK_BYTES).filter_map(|block| block.first_chunk());
        let last = numbers.map(|bytes| u64::from_le_bytes(*bytes)).max()?;
        let mut expected = vec![0; ring.len()];
        for number in last.saturating_sub(RING_BLOCKS) + 1..=last {
            let at = (offset(number) - offset(0)) as usize;
            expected[at..][..BLOCK_BYTES].copy_from_slice(&block(self.id, number));
        }
        let most = self.flushed.len() + usize::from(self.is_in_doubt);
        (ring == expected && last <= most as u64).then_some(last as usize)
    }

    async fn append(&mut self, disk: &Client) -> anyhow::Result<()> {
        let number = self.flushed.len() as u64 + 1;
        self.is_in_doubt = true;
        disk.write(offset(number), Bytes::from(block(self.id, number)), true).await?;
        self.is_in_doubt = false;
        self.flushed.push(Instant::now());
        Ok(())
    }
}

fn offset(write: u64) -> u64 {
    (BASE_BLOCKS + write % RING_BLOCKS) * BLOCK_BYTES as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_prefix_of_the_guests_own_writes_passes() {
        let guest = Guest { flushed: vec![Instant::now(); 10], ..Guest::new(7, 0) };
        let ring = |owner, numbers: [u64; 8]| numbers.map(|number| block(owner, number)).concat();
        assert_eq!(guest.writes_in(&ring(7, [8, 9, 10, 3, 4, 5, 6, 7])), Some(10));
        assert_eq!(guest.writes_in(&ring(7, [8, 9, 2, 3, 4, 5, 6, 7])), Some(9));
        assert_eq!(guest.writes_in(&ring(7, [8, 1, 10, 3, 4, 5, 6, 7])), None, "a gap");
        assert_eq!(guest.writes_in(&ring(7, [8, 9, 10, 11, 4, 5, 6, 7])), None, "never written");
        assert_eq!(guest.writes_in(&ring(6, [8, 9, 10, 3, 4, 5, 6, 7])), None, "another's");
    }
}
