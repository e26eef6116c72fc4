//! Full disks of any size that take little room, and what has been written to them.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use format::{BLOCK_BYTES, SPAN_BLOCKS};
use futures::{StreamExt, TryStreamExt, stream};
use lab::synthetic::rng;
use nbd::{Client, Errno, Piece};
use rand::{Rng, RngExt};

pub const BLOCK: u64 = BLOCK_BYTES as u64;
const SPAN: u64 = SPAN_BLOCKS as u64;
/// Each span of the base starts at another block of this pool, so its leaves differ up to 128 GiB.
const POOL_BLOCKS: u64 = 1 << 15;
const IN_FLIGHT: usize = 16;
const CHECKED_BLOCKS: u64 = 256;

static POOL: LazyLock<Bytes> =
    LazyLock::new(|| (0..POOL_BLOCKS + SPAN).flat_map(|n| content(0, n % POOL_BLOCKS)).collect());

/// A block that compresses to half.
fn content(write: u64, block: u64) -> Vec<u8> {
    let mut bytes = vec![b'x'; BLOCK_BYTES];
    rng(&[write, block]).fill_bytes(&mut bytes[..BLOCK_BYTES / 2]);
    bytes
}

/// Up to the end of the span that `offset` lies in.
fn base_from(offset: u64) -> Bytes {
    let (span, within) = (offset / (SPAN * BLOCK), offset % (SPAN * BLOCK));
    let start = span * (SPAN + 1) % POOL_BLOCKS * BLOCK;
    POOL.slice((start + within) as usize..(start + SPAN * BLOCK) as usize)
}

#[derive(Clone)]
pub struct Model {
    blocks: u64,
    /// The write that each block last had.
    written: HashMap<u64, u64>,
    /// One that may have been made without being answered.
    unanswered: Option<(Range<u64>, u64)>,
    pub written_blocks: u64,
    pub seed: u64,
}

impl Model {
    pub fn new(bytes: u64, seed: u64) -> Self {
        let (blocks, written) = (bytes / BLOCK, HashMap::new());
        Self { blocks, written, unanswered: None, written_blocks: 0, seed }
    }

    /// Chooses a write of `run` blocks.
    fn draw(&mut self, run: u64) -> (Range<u64>, u64) {
        let mut rng = rng(&[self.seed, self.written_blocks]);
        let start = rng.random_range(0..=self.blocks - run);
        self.written_blocks += run;
        (start..start + run, rng.random())
    }

    fn note(&mut self, (blocks, write): &(Range<u64>, u64)) {
        self.written.extend(blocks.clone().map(|block| (block, *write)));
    }

    async fn send(disk: &Client, (blocks, write): (Range<u64>, u64)) -> anyhow::Result<()> {
        let bytes = blocks.clone().map(|block| content(write, block)).collect::<Vec<_>>().concat();
        Ok(disk.write(blocks.start * BLOCK, bytes.into(), false).await?)
    }

    /// Overwrites a share of the disk as fast as it can.
    pub async fn change(&mut self, disk: &Client, share: f64, run: u64) -> anyhow::Result<()> {
        let count = (self.blocks as f64 * share) as u64 / run;
        let writes = Vec::from_iter((0..count).map(|_| self.draw(run)));
        // Writes in flight together must not overlap, or their order would be unknown.
        let mut rest = &writes[..];
        while !rest.is_empty() {
            let overlaps = |at: &usize| {
                let new = &rest[*at].0;
                rest[..*at].iter().any(|(old, _)| old.start < new.end && new.start < old.end)
            };
            let most = rest.len().min(4 * IN_FLIGHT);
            let batch;
            (batch, rest) = rest.split_at((1..most).find(overlaps).unwrap_or(most));
            futures::future::try_join_all(
                batch.iter().map(|write| Self::send(disk, write.clone())),
            )
            .await?;
            batch.iter().for_each(|write| self.note(write));
        }
        Ok(disk.flush().await?)
    }

    /// Writes single blocks at a steady rate until the disk refuses. Safe to cancel.
    pub async fn keep_writing(&mut self, disk: &Client, per_second: f64) {
        let mut ticks = tokio::time::interval(Duration::from_secs_f64(1.0 / per_second));
        loop {
            ticks.tick().await;
            let write = self.draw(1);
            self.unanswered = Some(write.clone());
            if Self::send(disk, write.clone()).await.is_err() {
                return;
            }
            self.note(&write);
        }
    }

    /// The blocks that a boot reads. One in ten differs from boot to boot.
    pub fn boot_reads(&self, count: u64, boot: u64) -> Vec<Range<u64>> {
        let start =
            |n: u64| rng(&[n, if n % 10 == 9 { boot } else { 0 }]).random_range(0..self.blocks - 8);
        (0..count).map(start).map(|start| start..start + 8).collect()
    }

    pub async fn check(&self, disk: &Client, blocks: Range<u64>) -> anyhow::Result<()> {
        let length = (blocks.end - blocks.start) * BLOCK;
        let found = disk.read(blocks.start * BLOCK, length as usize).await?;
        for (block, found) in blocks.zip(found.chunks(BLOCK_BYTES)) {
            let is_right = match self.written.get(&block) {
                Some(write) => found == content(*write, block),
                None => *found == base_from(block * BLOCK)[..BLOCK_BYTES],
            };
            let is_unanswered = || {
                let last = self.unanswered.as_ref();
                last.is_some_and(|(at, write)| {
                    at.contains(&block) && found == content(*write, block)
                })
            };
            ensure!(is_right || is_unanswered(), "block {block} of disk {} is wrong", self.seed);
        }
        Ok(())
    }

    /// Checks every byte, or else every written block and its neighbours.
    pub async fn check_all(&self, disk: &Client, whole: bool) -> anyhow::Result<()> {
        let ranges: Vec<_> = if whole {
            let starts = (0..self.blocks).step_by(CHECKED_BLOCKS as usize);
            starts.map(|start| start..start + CHECKED_BLOCKS).collect()
        } else {
            self.written.keys().map(|block| block.saturating_sub(1)..block + 2).collect()
        };
        let checks =
            ranges.into_iter().map(|at| self.check(disk, at.start..at.end.min(self.blocks)));
        stream::iter(checks).buffer_unordered(IN_FLIGHT).try_collect().await
    }
}

/// The base as an NBD export of this many bytes, under any name.
#[derive(Clone, Copy)]
pub struct Base(pub u64);

impl nbd::Exports for Base {
    type Export = Self;

    fn names(&self) -> Vec<String> {
        Vec::new()
    }

    fn open(&self, _: &str) -> Result<Self, String> {
        Ok(*self)
    }
}

impl nbd::Export for Base {
    fn size(&self) -> u64 {
        self.0
    }

    async fn read(&self, mut offset: u64, len: u32) -> Result<Vec<Piece>, Errno> {
        let (mut pieces, end) = (Vec::new(), offset + u64::from(len));
        while offset < end {
            let mut bytes = base_from(offset);
            bytes.truncate((end - offset) as usize);
            offset += bytes.len() as u64;
            pieces.push(Piece::Data(bytes));
        }
        Ok(pieces)
    }
}
