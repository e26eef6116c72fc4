//! Boots replayed as dependent reads: each VM issues its next read only when the last has returned.

use std::collections::{HashMap, HashSet};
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
use crate::synthetic::{Image, Read};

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
        Self::replay_all_locally(std::slice::from_ref(self), dir)
    }

    /// The same for several boots at once. Clones of one image share its file.
    pub fn replay_all_locally(boots: &[Self], dir: &Path) -> anyhow::Result<Duration> {
        let mut by_image: HashMap<_, (&Image, Vec<_>)> = HashMap::new();
        for (image, reads) in boots.iter().flat_map(|b| b.flock.images.iter().zip(&b.reads)) {
            by_image.entry(Arc::as_ptr(image).addr()).or_insert((image, Vec::new())).1.push(reads);
        }
        let files = by_image.into_par_iter().map(|(_, (image, vms))| {
            let file = tempfile::tempfile_in(dir)?;
            let all = vms.iter().flat_map(|reads| reads.iter());
            let ranges = all.map(|(read, _)| read.offset..read.offset + read.length);
            for range in HashSet::<_>::from_iter(ranges) {
                file.write_all_at(&image.read(range.clone()), range.start)?;
            }
            file.sync_all()?;
            fadvise(&file, 0, None, Advice::DontNeed)?;
            Ok((file, vms))
        });
        let files: Vec<_> = files.collect::<anyhow::Result<_>>()?;
        let started = Instant::now();
        std::thread::scope(|scope| {
            let vms = files.iter().flat_map(|(file, vms)| vms.iter().map(move |vm| (file, vm)));
            let vms = vms.map(|(file, reads)| {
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
