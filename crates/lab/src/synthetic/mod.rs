//! Seeded flocks that resemble real ones. Any byte is computed on demand, so no image needs a disk.
//!
//! A disk holds, in order: a base that other VMs share at the same offsets, with a few blocks
//! overwritten; packages that other VMs hold at other offsets; the VM's own files; a database; and
//! a log. Each night rewrites scattered database pages and appends to the log.

mod boot;
mod content;
mod image;

pub use boot::Read;
pub use content::fill_anew;
pub use image::Image;
use rand::{RngExt, SeedableRng};
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// What all the disks of a workload have in common.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct World {
    pub seed: u64,
    /// The non-zero bytes of each disk on its first night.
    pub data_bytes: u64,
    /// How many bases there are. The `n`th is chosen with odds `1 / n`.
    pub bases: u64,
    /// The share of a disk's data that is packages.
    pub packages: f64,
    /// The share of a disk's data that no other disk has.
    pub own: f64,
    /// The share of a disk's data that each night changes.
    pub change: f64,
    /// The reads in one boot.
    pub boot_reads: usize,
    /// Each step, up to 5, makes the data compress about twice as well.
    pub squeeze: u8,
}

impl World {
    /// Proportions close to those of a flock of real Debian VMs.
    pub fn new(seed: u64, data_bytes: u64) -> Self {
        Self {
            seed,
            data_bytes,
            bases: 3,
            packages: 0.2,
            own: 0.12,
            change: 0.03,
            boot_reads: 200,
            squeeze: 0,
        }
    }

    /// The disk of VM number `vm` of flock number `flock`, on night 1, 2 and so on.
    pub fn vm(&self, flock: u64, vm: u64, night: u64) -> Image {
        let id = mix(&[self.seed, 1, flock, vm]);
        Image::vm(*self, uneven(&mut rng(&[id]), self.bases), id, night)
    }

    /// A base image, as it was before any VM was cloned from it.
    pub fn base(&self, base: u64) -> Image {
        Image::base(*self, base)
    }
}

/// A hash of up to four words.
pub fn mix(words: &[u64]) -> u64 {
    let mut bytes = [[0; 8]; 4];
    bytes.iter_mut().zip(words).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
    xxh3_64(bytes[..words.len()].as_flattened())
}

/// True for about `odds` of all inputs.
fn chance(words: &[u64], odds: f64) -> bool {
    (mix(words) as f64) < odds * u64::MAX as f64
}

type Rng = Xoshiro256PlusPlus;

/// A generator that depends on up to four words and nothing else.
pub fn rng(words: &[u64]) -> Rng {
    Rng::seed_from_u64(mix(words))
}

/// One of `0..count`, the `n`th with odds `1 / n`.
pub fn uneven(rng: &mut Rng, count: u64) -> u64 {
    let odds = |index: u64| 1.0 / (index + 1) as f64;
    let mut left = rng.random::<f64>() * (0..count).map(odds).sum::<f64>();
    let chosen = (0..count).find(|index| {
        left -= odds(*index);
        left < 0.0
    });
    chosen.unwrap_or(0)
}

#[cfg(test)]
mod tests;
