//! A guest on a disk's NBD socket, which knows what each block may hold.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use nbd::Client;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::faults::pause;
use crate::world::Stage;

const BLOCK: usize = 4096;
const RUN_BLOCKS_MAX: usize = 8;
/// Half of the guest's requests go to this many blocks, so that they overwrite each other.
const HOT_BLOCKS: usize = 32;

/// A block that no other value shares a chunk with. Value 0 is zeros.
fn block(value: u64) -> Vec<u8> {
    let mut bytes = vec![0; BLOCK];
    if value != 0 {
        SmallRng::seed_from_u64(value).fill_bytes(&mut bytes[..BLOCK / 8]);
    }
    bytes
}

/// For each block, the last write that was acknowledged and every one that has failed since.
#[derive(Clone)]
pub struct Contents(Vec<Vec<u64>>);

impl Contents {
    pub fn numbered(first: u64, blocks: u64) -> Self {
        Self((first..first + blocks).map(|value| vec![value]).collect())
    }

    pub fn bytes(&self) -> Bytes {
        self.0.iter().flat_map(|values| block(values[0])).collect()
    }

    pub fn check(&self, first: usize, bytes: &[u8]) -> Result<()> {
        for (index, found) in (first..).zip(bytes.chunks(BLOCK)) {
            let allowed = &self.0[index];
            ensure!(
                allowed.iter().any(|value| block(*value) == found),
                "block {index} holds none of the writes {allowed:?}"
            );
        }
        Ok(())
    }
}

pub struct Guest<'a> {
    stage: &'a Stage,
    pub contents: Contents,
    uri: String,
    connection: Option<Client>,
}

impl<'a> Guest<'a> {
    pub fn new(stage: &'a Stage, contents: Contents, uri: String) -> Self {
        Self { stage, contents, uri, connection: None }
    }

    /// Dials until it has a connection that works.
    pub async fn connect(&mut self) -> Result<()> {
        while self.connection.is_none() {
            sleep(Duration::from_millis(50)).await;
            self.connection = Client::connect(&self.uri).await.ok();
            self.read(0, 1).await?;
        }
        Ok(())
    }

    pub async fn work(&mut self, requests: usize) -> Result<()> {
        for _ in 0..requests {
            self.connect().await?;
            self.request().await?;
        }
        Ok(())
    }

    /// Goes on until its connection fails, and does not dial again. Safe to cancel.
    pub async fn work_until_fenced(&mut self) -> Result<std::convert::Infallible> {
        while self.connection.is_some() {
            self.request().await?;
        }
        std::future::pending().await
    }

    /// Checks that the launch which it was using has ended, and turns to the one at `uri`.
    pub async fn follow(&mut self, uri: String) -> Result<()> {
        if let Some(old) = self.connection.take() {
            let write = old.write(0, block(u64::MAX).into(), false);
            let answer = tokio::time::timeout(Duration::from_secs(2), write).await;
            ensure!(!matches!(answer, Ok(Ok(()))), "an ended launch acknowledged a write");
            self.stage.note("stale writes refused", ());
        }
        self.hang_up(uri);
        Ok(())
    }

    pub fn hang_up(&mut self, next_uri: String) {
        (self.connection, self.uri) = (None, next_uri);
    }

    pub async fn read_all(&mut self) -> Result<()> {
        loop {
            self.connect().await?;
            if self.read(0, self.contents.0.len()).await? {
                return Ok(());
            }
        }
    }

    async fn request(&mut self) -> Result<()> {
        let count = rand::random_range(1..=RUN_BLOCKS_MAX);
        let reach = if rand::random() { HOT_BLOCKS } else { self.contents.0.len() };
        let first = rand::random_range(0..=reach - count);
        if rand::random_ratio(1, 3) {
            self.read(first, count).await?;
        } else {
            self.write(first, count).await;
        }
        pause(200).await;
        Ok(())
    }

    async fn read(&mut self, first: usize, count: usize) -> Result<bool> {
        let Some(connection) = &self.connection else { return Ok(false) };
        match connection.read((first * BLOCK) as u64, count * BLOCK).await {
            Ok(bytes) => {
                self.stage.note("reads", (first, &bytes[..8]));
                self.contents.check(first, &bytes)?;
            }
            Err(_) => self.connection = None,
        }
        Ok(self.connection.is_some())
    }

    async fn write(&mut self, first: usize, count: usize) {
        let Some(connection) = &self.connection else { return };
        let is_trim = rand::random_ratio(1, 8);
        let values: Vec<u64> =
            (0..count).map(|_| if is_trim { 0 } else { rand::random() }).collect();
        let blocks = &mut self.contents.0[first..first + count];
        blocks.iter_mut().zip(&values).for_each(|(allowed, value)| allowed.push(*value));
        let (offset, data) = ((first * BLOCK) as u64, values.iter().copied().flat_map(block));
        let answer = match is_trim {
            true => connection.trim(offset, (count * BLOCK) as u64).await,
            false => connection.write(offset, data.collect(), rand::random()).await,
        };
        if answer.is_ok() {
            blocks.iter_mut().zip(&values).for_each(|(allowed, value)| *allowed = vec![*value]);
            self.stage.note("writes", values);
        } else {
            self.stage.note("failed writes", values);
            self.connection = None;
        }
    }
}
