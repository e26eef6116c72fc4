//! The reads of one boot.

use std::num::ParseIntError;
use std::ops::Range;

use rand::RngExt;
use rand::seq::IndexedRandom;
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
/// Reads of a recorded boot that fall in one region of this size stay neighbours.
const REGION_BYTES: u64 = 8 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Read {
    pub offset: u64,
    pub length: u64,
}

impl Read {
    /// The reads of a trace, whose lines are: time, `R`, offset, length. Other lines are skipped.
    pub fn parse_trace(text: &str) -> Result<Vec<Self>, ParseIntError> {
        let reads = text.lines().filter_map(|line| line.split_once(",R,")?.1.split_once(','));
        reads
            .map(|(at, length)| Ok(Self { offset: at.parse()?, length: length.parse()? }))
            .collect()
    }

    pub(super) fn blocks(self) -> Range<u64> {
        self.offset / BLOCK..(self.offset + self.length).div_ceil(BLOCK)
    }
}

impl Image {
    /// A real disk's boot, laid over this one. Each region of that disk gets a fixed place here, in
    /// the base, the packages or the VM's own data, so two boots differ as the real ones did.
    pub fn recorded_boot(&self, trace: &[Read]) -> Vec<Read> {
        let parts = PARTS.map(|(part, share)| (self.bytes_of(part), share));
        let place = |read: &Read| {
            let mut rng = rng(&[read.offset / REGION_BYTES]);
            let (part, _) = parts.choose_weighted(&mut rng, |part| part.1).expect("valid shares");
            let regions = ((part.end - part.start) / REGION_BYTES).max(1);
            let start = part.start + rng.random_range(0..regions) * REGION_BYTES;
            let offset = (start + read.offset % REGION_BYTES).min(self.size() - read.length);
            Read { offset, ..*read }
        };
        trace.iter().map(place).collect()
    }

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
