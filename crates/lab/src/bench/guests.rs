//! Guests that go on writing at the source until their move stops them.

use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use format::BLOCK_BYTES;
use futures::future::try_join_all;
use rand::{Rng as _, RngExt};
use tokio::time::sleep;

use crate::synthetic::rng;

/// Each guest appends a block to a log this often, from the end of its disk backwards.
const WRITE_EVERY: Duration = Duration::from_secs(5);
/// The log stays within a disk's free space.
const LOG_SHARE_MAX: u64 = 5;

/// One flock's guests, connected to their disks at the source.
pub struct Guests {
    seed: u64,
    disks: Vec<nbd::Client>,
}

/// How many blocks each guest was told had been saved.
pub struct Logs {
    seed: u64,
    saved: Vec<u64>,
}

fn entry(seed: u64, vm: usize, number: u64) -> Bytes {
    let mut bytes = vec![0; BLOCK_BYTES];
    rng(&[seed, vm as u64, number]).fill_bytes(&mut bytes);
    bytes.into()
}

fn offset(disk: &nbd::Client, number: u64) -> u64 {
    disk.size() - (number + 1) * BLOCK_BYTES as u64
}

impl Guests {
    pub async fn connect(seed: u64, uris: &[String]) -> anyhow::Result<Self> {
        let disks = try_join_all(uris.iter().map(|uri| nbd::Client::connect(uri))).await?;
        Ok(Self { seed, disks })
    }

    /// Writes until each disk refuses, or `stopped` says that the flock has left.
    pub async fn run(self, stopped: impl Future<Output = ()>) -> Logs {
        let (seed, mut saved) = (self.seed, vec![0; self.disks.len()]);
        let each =
            self.disks.iter().zip(&mut saved).enumerate().map(async |(vm, (disk, saved))| {
                sleep(WRITE_EVERY.mul_f64(rng(&[seed, vm as u64]).random())).await;
                while *saved < disk.size() / BLOCK_BYTES as u64 / LOG_SHARE_MAX
                    && disk.write(offset(disk, *saved), entry(seed, vm, *saved), true).await.is_ok()
                {
                    *saved += 1;
                    sleep(WRITE_EVERY).await;
                }
            });
        tokio::select! {
            _ = futures::future::join_all(each) => {}
            () = stopped => {}
        }
        Logs { seed, saved }
    }
}

impl Logs {
    pub fn bytes(&self) -> u64 {
        self.saved.iter().sum::<u64>() * BLOCK_BYTES as u64
    }

    /// Checks that every saved block is on the disks at `uris`, and then zeroes the logs, which
    /// leaves the disks as they were imported.
    pub async fn check_and_erase(&self, uris: &[String]) -> anyhow::Result<()> {
        let each = uris.iter().zip(&self.saved).enumerate().map(async |(vm, (uri, saved))| {
            let disk = nbd::Client::connect(uri).await?;
            for number in 0..*saved {
                let found = disk.read(offset(&disk, number), BLOCK_BYTES).await?;
                ensure!(found == entry(self.seed, vm, number), "{uri} has lost write {number}");
            }
            // One more may have been saved without the guest hearing of it.
            let start = offset(&disk, *saved);
            Ok(disk.write_zeroes(start, disk.size() - start).await?)
        });
        try_join_all(each).await.map(drop)
    }
}
