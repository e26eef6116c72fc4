//! Which file lies where on a synthetic disk.

use std::collections::HashSet;
use std::ops::Range;

use format::BLOCK_BYTES;
use rand::RngExt;
use rand::seq::SliceRandom;

use super::{Read, World, chance, content, mix, rng};

pub(super) const BLOCK: u64 = BLOCK_BYTES as u64;
/// File sizes are spread evenly on a log scale, from one block to this many.
const FILE_BLOCKS_MAX: f64 = 512.0;
/// The share of a base's blocks that a clone has overwritten.
const BASE_OVERWRITTEN: f64 = 0.002;
/// There are this many times more packages than one VM installs.
const PACKAGE_CHOICE: u64 = 3;
const DATABASE_PAGE_BLOCKS: u64 = 2;
/// A prime above any disk's count of blocks, so that steps of this length visit each block once.
const SCATTER_BLOCKS: u64 = 2_654_435_761;

/// In their order on the disk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    Base,
    Package,
    Own,
    Database,
    Log,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct File {
    pub id: u64,
    pub part: Part,
    pub first_block: u64,
    pub blocks: u64,
}

#[derive(Debug, Clone)]
pub struct Image {
    pub(super) world: World,
    /// `None` for a base.
    pub(super) vm: Option<u64>,
    base: u64,
    night: u64,
    pub(super) files: Vec<File>,
}

impl Image {
    pub(super) fn base(world: World, base: u64) -> Self {
        let mut image = Self { world, vm: None, base, night: 1, files: Vec::new() };
        let blocks = image.share(1.0 - world.packages - world.own);
        image.lay_out(Part::Base, files(mix(&[world.seed, 2, base]), blocks));
        image
    }

    pub(super) fn vm(world: World, base: u64, vm: u64, night: u64) -> Self {
        let mut image = Self { vm: Some(vm), night, ..Self::base(world, base) };
        image.lay_out(Part::Package, image.packages(vm));
        image.lay_out(Part::Own, files(mix(&[vm, 1]), image.share(world.own * 0.3)));
        image.lay_out(Part::Database, files(mix(&[vm, 2]), image.share(world.own * 0.7)));
        for night in 2..=night {
            image.lay_out(Part::Log, files(mix(&[vm, 3, night]), image.share(world.change / 2.0)));
        }
        // The disk is full once the log has used its free space.
        let blocks = image.size() / BLOCK;
        image.files.retain(|file| file.first_block + file.blocks <= blocks);
        image
    }

    /// The length in bytes: the data, and half as much again of free space.
    pub fn size(&self) -> u64 {
        (self.world.data_bytes * 3 / 2).next_multiple_of(BLOCK)
    }

    /// Every byte from here on is zero, and none of the blocks before is.
    pub fn data_bytes(&self) -> u64 {
        self.files.last().map_or(0, |file| (file.first_block + file.blocks) * BLOCK)
    }

    /// No night changes a byte outside this range.
    pub fn changing(&self) -> Range<u64> {
        self.bytes_of(Part::Database).start..self.data_bytes()
    }

    pub(super) fn bytes_of(&self, part: Part) -> Range<u64> {
        let offset = |index: usize| {
            self.files.get(index).map_or(self.data_bytes(), |file| file.first_block * BLOCK)
        };
        offset(self.files.partition_point(|file| file.part < part))
            ..offset(self.files.partition_point(|file| file.part <= part))
    }

    /// A busy guest's writes on this night, as offsets and blocks. They fall all over the first
    /// night's data, never twice on one block, and on none that `spared` reads.
    pub fn scattered_writes(
        &self,
        spared: &[Read],
    ) -> impl Iterator<Item = (u64, Vec<u8>)> + use<> {
        let spared: HashSet<_> = spared.iter().flat_map(|read| read.blocks()).collect();
        let id = mix(&[self.vm.unwrap_or(0), 5, self.night]);
        let (blocks, repeats) = (self.bytes_of(Part::Log).start / BLOCK, 1 << self.world.squeeze);
        let places = (0..blocks).map(move |write| (id % blocks + write * SCATTER_BLOCKS) % blocks);
        places.filter(move |block| !spared.contains(block)).map(move |block| {
            let mut bytes = vec![0; BLOCK_BYTES];
            content::fill(&mut bytes, id, block, 0, repeats);
            (block * BLOCK, bytes)
        })
    }

    /// The number of the base that this disk was cloned from.
    pub fn base_number(&self) -> u64 {
        self.base
    }

    pub fn read(&self, range: Range<u64>) -> Vec<u8> {
        let blocks = range.start / BLOCK..range.end.div_ceil(BLOCK);
        let mut bytes = vec![0; (blocks.end - blocks.start) as usize * BLOCK_BYTES];
        let first = self.files.partition_point(|f| f.first_block + f.blocks <= blocks.start);
        let mut slots = bytes.chunks_exact_mut(BLOCK_BYTES);
        for file in self.files[first..].iter().take_while(|file| file.first_block < blocks.end) {
            let own =
                blocks.start.max(file.first_block)..blocks.end.min(file.first_block + file.blocks);
            for (block, slot) in own.zip(&mut slots) {
                let (index, version) = (block - file.first_block, self.version(file, block));
                content::fill(slot, file.id, index, version, 1 << self.world.squeeze);
            }
        }
        bytes.drain(..(range.start % BLOCK) as usize);
        bytes.truncate((range.end - range.start) as usize);
        bytes
    }

    fn version(&self, file: &File, block: u64) -> u64 {
        match (file.part, self.vm) {
            (Part::Base, Some(vm)) if chance(&[vm, block], BASE_OVERWRITTEN) => vm,
            (Part::Database, Some(vm)) => {
                let odds = self.world.change / 2.0 / (self.world.own * 0.7);
                let page = block / DATABASE_PAGE_BLOCKS;
                (2..=self.night).rfind(|night| chance(&[vm, page, *night], odds)).unwrap_or(0)
            }
            _ => 0,
        }
    }

    /// Some of the world's packages, the popular ones most often, in an order of this VM's own.
    fn packages(&self, vm: u64) -> Vec<(u64, u64)> {
        let wanted = self.share(self.world.packages);
        let all = files(mix(&[self.world.seed, 3]), wanted * PACKAGE_CHOICE);
        let mut rng = rng(&[vm, 4]);
        let mut ranked: Vec<_> = all
            .into_iter()
            .zip(1..)
            .map(|(file, rank)| (rank as f64 * rng.random::<f64>(), file))
            .collect();
        ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
        let mut chosen = up_to(ranked.into_iter().map(|(_, file)| file), wanted);
        chosen.shuffle(&mut rng);
        chosen
    }

    fn share(&self, share: f64) -> u64 {
        ((self.world.data_bytes / BLOCK) as f64 * share) as u64
    }

    fn lay_out(&mut self, part: Part, files: Vec<(u64, u64)>) {
        for (id, blocks) in files {
            self.files.push(File { id, part, first_block: self.data_bytes() / BLOCK, blocks });
        }
    }
}

/// The ids and lengths of files that add up to `blocks`.
fn files(seed: u64, blocks: u64) -> Vec<(u64, u64)> {
    let mut rng = rng(&[seed]);
    let endless =
        std::iter::repeat_with(|| (rng.random(), FILE_BLOCKS_MAX.powf(rng.random()) as u64));
    up_to(endless, blocks)
}

fn up_to(files: impl Iterator<Item = (u64, u64)>, mut blocks: u64) -> Vec<(u64, u64)> {
    let clipped = files.map_while(|(id, length)| {
        let length = length.min(blocks);
        blocks -= length;
        (length > 0).then_some((id, length))
    });
    clipped.collect()
}
