//! The reads of one boot.

use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::image::{BLOCK, File, Part};
use super::{Image, chance, mix, rng};

/// Where a real Debian boot reads, as shares of its reads.
const PARTS: [(Part, f64); 4] =
    [(Part::Base, 0.65), (Part::Package, 0.25), (Part::Own, 0.06), (Part::Database, 0.04)];
/// Read lengths in blocks, each up to its bound, with the share of a real boot's reads that it has.
const LENGTHS: [(u64, f64); 4] = [(1, 0.36), (4, 0.18), (16, 0.11), (64, 0.35)];
/// A boot reads at most this many pieces from the start of each file that it opens.
const READS_PER_FILE_MAX: u64 = 6;
/// The share of the files that each boot opens in place of the usual ones.
const DRIFT: f64 = 0.1;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub offset: u64,
    pub length: u64,
}

impl Image {
    /// Boot 0 is the usual one, and about a tenth of any other boot's reads are elsewhere. VMs
    /// that share a base or a package read the same files of it.
    pub fn boot(&self, number: u64) -> Vec<Read> {
        let vm = self.vm.unwrap_or(0);
        let mut opened = Vec::new();
        for (part, share) in PARTS {
            let mut files: Vec<_> = self.files.iter().filter(|file| file.part == part).collect();
            files.sort_by_key(|file| mix(&[file.id, 1]));
            let mut left = (self.world.boot_reads as f64 * share) as usize;
            for usual in &files {
                let file = if number > 0 && chance(&[usual.id, vm, number], DRIFT) {
                    files[mix(&[usual.id, vm, number, 1]) as usize % files.len()]
                } else {
                    usual
                };
                let reads: Vec<_> = reads(file).take(left).collect();
                left -= reads.len();
                opened.push((mix(&[usual.id, 2]), reads));
                if left == 0 {
                    break;
                }
            }
        }
        opened.sort_by_key(|(order, _)| *order);
        opened.into_iter().flat_map(|(_, reads)| reads).collect()
    }
}

fn reads(file: &File) -> impl Iterator<Item = Read> {
    let mut rng = rng(&[file.id, 3]);
    let (mut block, end) = (file.first_block, file.first_block + file.blocks);
    (0..rng.random_range(1..=READS_PER_FILE_MAX)).map_while(move |_| {
        let (mut left, mut shortest) = (rng.random::<f64>(), 1);
        let mut blocks = 1;
        for (longest, share) in LENGTHS {
            blocks = rng.random_range(shortest..=longest).min(end - block);
            (left, shortest) = (left - share, longest + 1);
            if left < 0.0 {
                break;
            }
        }
        block += blocks;
        (blocks > 0).then(|| Read { offset: (block - blocks) * BLOCK, length: blocks * BLOCK })
    })
}
