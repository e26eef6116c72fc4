//! Synthetic flocks put through a cluster from outside: imported, booted, written to and checked.

mod minimum;
mod replay;
mod serve;
pub mod writer;

use std::fmt::Write;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, ensure};
use format::BLOCK_BYTES;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
pub use minimum::Known;
pub use replay::{Boot, Replayed};
use serde_json::Value;
use tokio::task::spawn_blocking;

use crate::client::Cli;
use crate::harness::text;
use crate::synthetic::{Image, World};

const PIECE_BYTES: u64 = 2 << 20;
const PIECES_IN_FLIGHT: usize = 4;

/// VMs named `vm0`, `vm1` and so on, each with one disk named `root`.
#[derive(Debug, Clone)]
pub struct Flock {
    pub name: String,
    pub images: Vec<Arc<Image>>,
}

impl World {
    /// Flock number `number`, named `flock<number>`, as it is on a night.
    pub fn flock(&self, number: u64, vms: u64, night: u64) -> Flock {
        let images = (0..vms).map(|vm| self.vm(number, vm, night).into()).collect();
        Flock { name: format!("flock{number}"), images }
    }

    /// Every base, as a flock named `bases`.
    pub fn base_flock(&self) -> Flock {
        let images = (0..self.bases).map(|base| self.base(base).into()).collect();
        Flock { name: "bases".into(), images }
    }
}

impl Flock {
    /// `SITE:FLOCK`.
    pub fn at(&self, site: &str) -> String {
        format!("{site}:{}", self.name)
    }

    pub fn data_bytes(&self) -> u64 {
        self.images.iter().map(|image| image.data_bytes()).sum()
    }

    /// Runs `import` with these options, streaming the images to it over NBD.
    pub async fn import(&self, cli: &Cli, site: &str, options: &[&str]) -> anyhow::Result<Value> {
        let dir = tempfile::tempdir()?;
        let (socket, file) = (dir.path().join("images"), dir.path().join("flock.toml"));
        let _serving = serve::start(&socket, self.images.clone())?;
        let mut toml = format!("name = {:?}\n", self.name);
        for vm in 0..self.images.len() {
            let image = format!("nbd+unix:///{vm}?socket={}", socket.display());
            let disks = format!("[{{ name = \"root\", image = {image:?} }}]");
            write!(toml, "[[vm]]\nname = \"vm{vm}\"\ndisks = {disks}\n")?;
        }
        std::fs::write(&file, toml)?;
        cli.json(&[&["import", text(&file), site], options].concat()).await
    }

    /// Reads every byte of the disks served at `uris`, and fails at the first wrong one.
    pub async fn check(&self, uris: &[String]) -> anyhow::Result<()> {
        self.check_range(uris, |image| 0..image.size()).await
    }

    pub async fn check_range(
        &self,
        uris: &[String],
        range: impl Fn(&Image) -> Range<u64>,
    ) -> anyhow::Result<()> {
        self.each_piece(uris, range, async |disk, vm, range| {
            let image = self.images[vm].clone();
            let found = disk.read(range.start, (range.end - range.start) as usize).await?;
            let offset = range.start;
            let right = spawn_blocking(move || image.read(range) == found).await?;
            ensure!(right, "{} vm{vm} has wrong bytes in the piece at {offset}", self.name);
            Ok(())
        })
        .await
    }

    /// Writes to disks that hold `earlier` the blocks in which this flock differs, and flushes.
    pub async fn write_changes(&self, earlier: &Flock, uris: &[String]) -> anyhow::Result<()> {
        self.each_piece(uris, Image::changing, async |disk, vm, range| {
            let (old, new) = (earlier.images[vm].clone(), self.images[vm].clone());
            let runs = spawn_blocking(move || changed_runs(&old, &new, range)).await?;
            let writes = runs.into_iter().map(|(at, bytes)| disk.write(at, bytes.into(), false));
            if !try_join_all(writes).await?.is_empty() {
                disk.flush().await?;
            }
            Ok(())
        })
        .await
    }

    async fn each_piece(
        &self,
        uris: &[String],
        range: impl Fn(&Image) -> Range<u64>,
        visit: impl AsyncFn(&nbd::Client, usize, Range<u64>) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        ensure!(uris.len() == self.images.len(), "{} has another number of disks", self.name);
        let disks = uris.iter().zip(&self.images).enumerate().map(async |(vm, (uri, image))| {
            let disk = nbd::Client::connect(uri).await.with_context(|| format!("at {uri}"))?;
            ensure!(disk.size() == image.size(), "{} vm{vm} has the wrong size", self.name);
            let Range { start, end } = range(image);
            let visits =
                pieces(end - start).map(|at| visit(&disk, vm, start + at.start..start + at.end));
            stream::iter(visits).buffer_unordered(PIECES_IN_FLIGHT).try_collect::<()>().await?;
            disk.disconnect().await;
            Ok(())
        });
        try_join_all(disks).await.map(drop)
    }
}

/// `0..length` in pieces of a size that is handy to hold in memory.
pub fn pieces(length: u64) -> impl Iterator<Item = Range<u64>> {
    let starts = (0..length).step_by(PIECE_BYTES as usize);
    starts.map(move |start| start..length.min(start + PIECE_BYTES))
}

fn changed_runs(old: &Image, new: &Image, range: Range<u64>) -> Vec<(u64, Vec<u8>)> {
    let (before, after) = (old.read(range.clone()), new.read(range.clone()));
    let blocks = before.chunks(BLOCK_BYTES).zip(after.chunks(BLOCK_BYTES));
    let mut runs: Vec<(u64, Vec<u8>)> = Vec::new();
    for (offset, (before, after)) in range.step_by(BLOCK_BYTES).zip(blocks) {
        match runs.last_mut() {
            _ if before == after => {}
            Some((start, run)) if *start + run.len() as u64 == offset => run.extend(after),
            _ => runs.push((offset, after.to_vec())),
        }
    }
    runs
}
