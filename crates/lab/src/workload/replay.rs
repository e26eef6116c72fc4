//! Boots replayed as dependent reads: each VM issues its next read only when the last has returned.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};
use tokio::task::JoinSet;
use xxhash_rust::xxh3::xxh3_128;

use super::Flock;
use crate::synthetic::Read;

/// One boot of every VM of a flock, with the right answers worked out beforehand.
#[derive(Clone)]
pub struct Boot {
    flock: Flock,
    reads: Vec<Arc<[(Read, u128)]>>,
}

pub struct Replayed {
    /// When the last VM's last read returned.
    pub ended: Instant,
    pub latencies: Vec<Duration>,
}

impl Flock {
    /// See [`crate::synthetic::Image::boot`].
    pub fn boot(&self, number: u64) -> Boot {
        let reads = self.images.par_iter().map(|image| {
            let answer = |read: Read| xxh3_128(&image.read(read.offset..read.offset + read.length));
            image.boot(number).into_iter().map(|read| (read, answer(read))).collect()
        });
        Boot { flock: self.clone(), reads: reads.collect() }
    }
}

impl Boot {
    /// Boots all the VMs at once from the disks at `uris`, checking every read.
    pub async fn replay(&self, uris: &[String]) -> anyhow::Result<Replayed> {
        ensure!(uris.len() == self.reads.len(), "{} has another number of disks", self.flock.name);
        let mut vms = JoinSet::new();
        for (uri, reads) in uris.iter().cloned().zip(self.reads.iter().cloned()) {
            vms.spawn(async move {
                let disk = nbd::Client::connect(&uri).await.with_context(|| format!("at {uri}"))?;
                let mut latencies = Vec::new();
                for (read, answer) in reads.iter() {
                    let asked = Instant::now();
                    let bytes = disk.read(read.offset, read.length as usize).await?;
                    latencies.push(asked.elapsed());
                    ensure!(xxh3_128(&bytes) == *answer, "{uri} gave wrong bytes for {read:?}");
                }
                Ok(latencies)
            });
        }
        let latencies: anyhow::Result<Vec<_>> = vms.join_all().await.into_iter().collect();
        Ok(Replayed { ended: Instant::now(), latencies: latencies?.concat() })
    }

    /// How long the same boot takes from plain files in `dir`, with a cold page cache.
    pub fn replay_locally(&self, dir: &Path) -> anyhow::Result<Duration> {
        let files = self.flock.images.par_iter().zip(&self.reads).map(|(image, reads)| {
            let file = tempfile::tempfile_in(dir)?;
            for (Read { offset, length }, _) in reads.iter() {
                file.write_all_at(&image.read(*offset..offset + length), *offset)?;
            }
            file.sync_all()?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
            Ok((file, reads))
        });
        let files: Vec<_> = files.collect::<anyhow::Result<_>>()?;
        let started = Instant::now();
        std::thread::scope(|scope| {
            let vms = files.iter().map(|(file, reads)| {
                scope.spawn(|| {
                    reads.iter().try_for_each(|(read, answer)| {
                        let mut bytes = vec![0; read.length as usize];
                        file.read_exact_at(&mut bytes, read.offset)?;
                        ensure!(xxh3_128(&bytes) == *answer, "a local file has wrong bytes");
                        Ok(())
                    })
                })
            });
            Vec::from_iter(vms).into_iter().try_for_each(|vm| vm.join().expect("no panic"))
        })?;
        Ok(started.elapsed())
    }
}
