//! A disk image as one hash per block, and the two ways of mapping it to chunks.

use std::collections::HashSet;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub const BLOCK: usize = 4096;
const SPAN: usize = 1024;

/// The chunker's rule: the shortest and longest chunk in blocks, and the odds that a block ends one.
#[derive(Clone, Copy)]
pub struct Rule(pub usize, pub usize, pub u64);
pub const SHIPPED: Rule = Rule(2, 32, 7);

#[derive(Clone)]
pub struct Image {
    file: Arc<File>,
    /// 0 for a block of zeros.
    pub blocks: Vec<u64>,
}

pub struct Chunk {
    pub id: u64,
    pub blocks: Range<usize>,
    file: Arc<File>,
}

/// The chunk that holds each block.
pub type Map = Vec<Option<Arc<Chunk>>>;

impl Chunk {
    pub fn len(&self) -> usize {
        self.blocks.len() * BLOCK
    }

    pub fn bytes(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.len()];
        self.file.read_exact_at(&mut bytes, (self.blocks.start * BLOCK) as u64).unwrap();
        bytes
    }
}

impl Image {
    pub fn open(dir: &str, name: &str) -> Self {
        let file = File::open(format!("{dir}/{name}.raw")).unwrap();
        let (mut blocks, mut span) = (Vec::new(), vec![0; SPAN * BLOCK]);
        while file.read_exact_at(&mut span, (blocks.len() * BLOCK) as u64).is_ok() {
            blocks.extend(span.chunks(BLOCK).map(|b| if b == [0; BLOCK] { 0 } else { xxh3_64(b) }));
        }
        Self { file: Arc::new(file), blocks }
    }

    /// Always cuts the same bytes the same way.
    pub fn cut(&self, rule: Rule) -> Map {
        self.cut_where(rule, vec![None; self.blocks.len()], |_| true)
    }

    /// Keeps slices of the parent's chunks, and cuts only the blocks that differ.
    pub fn slices(&self, rule: Rule, parent: &Image, map: &Map) -> Map {
        self.cut_where(rule, map.clone(), |at| self.blocks[at] != parent.blocks[at])
    }

    fn cut_where(&self, Rule(min, max, odds): Rule, mut map: Map, new: impl Fn(usize) -> bool) -> Map {
        let is_data = |at: usize| at < self.blocks.len() && new(at) && self.blocks[at] != 0;
        let mut start = 0;
        for (at, hash) in self.blocks.iter().enumerate() {
            let length = at + 1 - start;
            if !is_data(at) {
                map[at].take_if(|_| *hash == 0);
                start = at + 1;
            } else if length == max
                || (length >= min && hash % odds == 0)
                || (at + 1) % SPAN == 0
                || !is_data(at + 1)
            {
                let hashes = self.blocks[start..=at].iter();
                let id = hashes.fold(0, |id, hash| xxh3_64_with_seed(&hash.to_le_bytes(), id));
                let chunk = Chunk { id, blocks: start..at + 1, file: self.file.clone() };
                map[start..=at].fill(Some(Arc::new(chunk)));
                start = at + 1;
            }
        }
        map
    }
}

pub fn ids<'a>(maps: impl IntoIterator<Item = &'a Map>) -> HashSet<u64> {
    maps.into_iter().flatten().flatten().map(|chunk| chunk.id).collect()
}

/// A boot's reads, in blocks.
pub fn trace(dir: &str, name: &str) -> Vec<Range<usize>> {
    let text = std::fs::read_to_string(format!("{dir}/{name}.csv")).unwrap();
    let read = |line: &str| {
        let (offset, length) = line.split_once(',').unwrap();
        let (offset, length): (usize, usize) = (offset.parse().unwrap(), length.parse().unwrap());
        offset / BLOCK..(offset + length).div_ceil(BLOCK)
    };
    text.lines().map(read).collect()
}

/// The distinct chunks that some reads touch, in order.
pub fn touched(map: &Map, reads: &[Range<usize>]) -> Vec<Arc<Chunk>> {
    let mut seen = HashSet::new();
    let chunks = reads.iter().flat_map(|read| map[read.clone()].iter().flatten());
    chunks.filter(|chunk| seen.insert(chunk.id)).cloned().collect()
}
