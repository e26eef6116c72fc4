//! Boots replayed as dependent reads: each VM issues its next read only when the last has returned.

use std::collections::{HashMap, HashSet};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use rayon::prelude::*;
use rustix::fs::{Advice, fadvise};
use tokio_util::task::AbortOnDropHandle;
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
        self.boot_with(|image| image.boot(number))
    }

    fn boot_with(&self, reads: impl Fn(&Image) -> Vec<Read> + Sync) -> Boot {
        let reads = self.images.par_iter().map(|image| {
            let answer = |read: Read| xxh3_128(&image.read(read.offset..read.offset + read.length));
            reads(image).into_iter().map(|read| (read, answer(read))).collect()
        });
        Boot { flock: self.clone(), reads: reads.collect() }
    }

    /// As [`Boot::replay`], but works out the right answers afterwards, for a boot that has to
    /// begin at once.
    pub async fn boot_at_once(
        &self,
        reads: impl Fn(&Image) -> Vec<Read> + Sync,
        uris: &[String],
    ) -> anyhow::Result<(Boot, Replayed)> {
        let heard = self.hear(self.images.iter().map(|image| reads(image)), uris).await?;
        let boot = self.boot_with(reads);
        let replayed = boot.check(heard)?;
        Ok((boot, replayed))
    }

    async fn hear(
        &self,
        reads: impl ExactSizeIterator<Item = Vec<Read>>,
        uris: &[String],
    ) -> anyhow::Result<Heard> {
        ensure!(uris.len() == reads.len(), "{} has another number of disks", self.name);
        let vms = uris.iter().cloned().zip(reads).map(|(uri, reads)| {
            AbortOnDropHandle::new(tokio::spawn(async move {
                let disk = nbd::Client::connect(&uri).await.with_context(|| format!("at {uri}"))?;
                let mut answers = Vec::new();
                for read in reads {
                    let asked = Instant::now();
                    let bytes = disk.read(read.offset, read.length as usize).await?;
                    answers.push((asked.elapsed(), xxh3_128(&bytes)));
                }
                disk.disconnect().await;
                anyhow::Ok(answers)
            }))
        });
        let mut answers = Vec::new();
        for vm in Vec::from_iter(vms) {
            answers.push(vm.await??);
        }
        Ok(Heard { ended: Instant::now(), answers })
    }
}

/// Each VM's reads, as the time that each took and the hash of its bytes.
struct Heard {
    ended: Instant,
    answers: Vec<Vec<(Duration, u128)>>,
}

impl Boot {
    /// Boots all the VMs at once from the disks at `uris`, checking every read.
    pub async fn replay(&self, uris: &[String]) -> anyhow::Result<Replayed> {
        let reads = self.reads.iter().map(|reads| reads.iter().map(|(read, _)| *read).collect());
        self.check(self.flock.hear(reads, uris).await?)
    }

    fn check(&self, Heard { ended, answers }: Heard) -> anyhow::Result<Replayed> {
        let mut latencies = Vec::new();
        for (vm, (reads, answers)) in self.reads.iter().zip(answers).enumerate() {
            for ((read, right), (took, answer)) in reads.iter().zip(answers) {
                ensure!(
                    answer == *right,
                    "VM {vm} of {} got wrong bytes for {read:?}",
                    self.flock.name
                );
                latencies.push(took);
            }
        }
        Ok(Replayed { ended, latencies })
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
