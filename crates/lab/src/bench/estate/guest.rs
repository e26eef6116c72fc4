//! A guest with one sparse disk: a base image, and a ring of its own numbered writes.
//!
//! Each write may be preceded by a body of new data, in a log that fills the rest of the disk.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytes::Bytes;
use format::BLOCK_BYTES;
use futures::{StreamExt, TryStreamExt, stream};
use nbd::Client;
use rand::RngExt;

use super::relay::Place;
use crate::synthetic::rng;

pub const DISK_BYTES: u64 = 16 << 30;
const LOG_START: u64 = 1 << 20;
const BASE_BLOCKS: u64 = 64;
const BOOT_READS: u64 = 4;
const RING_BLOCKS: u64 = 8;
const CHECKS_AT_ONCE: usize = 16;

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
    body_bytes: u64,
    /// `None` until it has booted.
    place: Option<Place>,
    /// When the oldest write was flushed that a boot has found missing.
    pub lost: Option<Instant>,
    /// When each write was flushed. They are numbered from 1.
    flushed: Vec<Instant>,
    /// The next write has failed, and may be on the disk all the same.
    is_in_doubt: bool,
}

impl Guest {
    pub fn new(id: u64, base: u64, body_bytes: u64) -> Guest {
        let flushed = Vec::new();
        Guest { id, base, body_bytes, place: None, lost: None, flushed, is_in_doubt: false }
    }

    /// Returns how long the write took once the disk was open.
    pub async fn write(&mut self) -> anyhow::Result<Duration> {
        let disk = self.place.as_ref().context("the guest is off")?.open().await?;
        let began = Instant::now();
        let written = self.append(&disk).await.map(|()| began.elapsed());
        disk.disconnect().await;
        written
    }

    /// Checks what it reads, and flushes a write.
    pub async fn boot(&mut self, place: Place) -> anyhow::Result<()> {
        let (disk, uri) = (place.open().await?, &place.uri);
        for read in 0..BOOT_READS {
            let number = rng(&[self.base, read, 0]).random_range(0..BASE_BLOCKS);
            let found = disk.read(number * BLOCK_BYTES as u64, BLOCK_BYTES).await?;
            ensure!(found == block(self.base, number), "wrong bytes in the base of {uri}");
        }
        let ring = disk.read(offset(0), RING_BLOCKS as usize * BLOCK_BYTES).await?;
        let writes = self.writes_in(&ring).with_context(|| format!("wrong bytes in {uri}"))?;
        self.lost = self.lost.or(self.flushed.get(writes).copied());
        self.flushed.resize(writes, Instant::now());
        self.check_bodies(&disk, uri, 1).await?;
        self.append(&disk).await?;
        disk.disconnect().await;
        self.place = Some(place);
        Ok(())
    }

    /// Checks the whole log, and returns its bytes.
    pub async fn check(&self) -> anyhow::Result<u64> {
        let place = self.place.as_ref().context("the guest is off")?;
        let disk = place.open().await?;
        // A write in doubt may have replaced the oldest body.
        let checked = self.check_bodies(&disk, &place.uri, self.log_slots() - 1).await;
        disk.disconnect().await;
        checked
    }

    async fn check_bodies(&self, disk: &Client, uri: &str, newest: u64) -> anyhow::Result<u64> {
        let last = self.flushed.len() as u64;
        let checks = (last.saturating_sub(newest) + 1..=last).map(|number| async move {
            let found = disk.read(self.body_offset(number), self.body_bytes as usize).await?;
            ensure!(found == self.body(number), "wrong bytes in write {number} of {uri}");
            Ok(())
        });
        stream::iter(checks).buffer_unordered(CHECKS_AT_ONCE).try_collect::<()>().await?;
        Ok(last.min(newest) * self.body_bytes)
    }

    fn body(&self, number: u64) -> Vec<u8> {
        let blocks = 0..self.body_bytes / BLOCK_BYTES as u64;
        Vec::from_iter(blocks.map(|index| block(self.id, (index + 1) << 32 | number))).concat()
    }

    fn log_slots(&self) -> u64 {
        (DISK_BYTES - LOG_START) / self.body_bytes.max(1)
    }

    fn body_offset(&self, number: u64) -> u64 {
        LOG_START + number % self.log_slots() * self.body_bytes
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
        disk.write(self.body_offset(number), self.body(number).into(), true).await?;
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
        let guest = Guest { flushed: vec![Instant::now(); 10], ..Guest::new(7, 0, 0) };
        let ring = |owner, numbers: [u64; 8]| numbers.map(|number| block(owner, number)).concat();
        assert_eq!(guest.writes_in(&ring(7, [8, 9, 10, 3, 4, 5, 6, 7])), Some(10));
        assert_eq!(guest.writes_in(&ring(7, [8, 9, 2, 3, 4, 5, 6, 7])), Some(9));
        assert_eq!(guest.writes_in(&ring(7, [8, 1, 10, 3, 4, 5, 6, 7])), None, "a gap");
        assert_eq!(guest.writes_in(&ring(7, [8, 9, 10, 11, 4, 5, 6, 7])), None, "never written");
        assert_eq!(guest.writes_in(&ring(6, [8, 9, 10, 3, 4, 5, 6, 7])), None, "another's");
    }
}
