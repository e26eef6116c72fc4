//! The pages of a map, and their encoding.
//!
//! ```text
//! page   = version:u8 level:u8 entry+          level 0 is a leaf
//! leaf   = block:u16le blocks:u8 chunk_block:u8 chunk_blocks:u8 chunk:32
//! branch = slot:u8 blocks:u64le page:32
//! ```
//!
//! A page does not say where on the disk it lies, so equal spans share one page. There is no empty
//! page: a range with no data has no entry in its parent.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};

use crate::root::LEVEL_MAX;
use crate::{CHUNK_BLOCKS_MAX, Chunk, Extent, FANOUT, Fingerprint, Leaf, PageRef, SPAN_BLOCKS};

const VERSION: u8 = 1;
const LEAF_ENTRY_BYTES: usize = 37;
const BRANCH_ENTRY_BYTES: usize = 41;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("chunk {0} is not a valid map page for this release; verify the snapshot, or upgrade")]
pub struct Malformed(pub Fingerprint);

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Branch {
    /// 1 if the children are leaves.
    pub level: u8,
    /// By slot. Slot `n` covers the `n`th 256th of this page's range.
    pub children: BTreeMap<u8, PageRef>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Page {
    Leaf(Leaf),
    Branch(Branch),
}

impl Page {
    pub fn level(&self) -> u8 {
        match self {
            Self::Leaf(_) => 0,
            Self::Branch(branch) => branch.level,
        }
    }

    /// The chunks or pages directly below, in disk order. One may appear more than once.
    pub fn children(&self) -> Vec<Fingerprint> {
        match self {
            Self::Leaf(leaf) => leaf.extents.iter().map(|extent| extent.chunk).collect(),
            Self::Branch(branch) => branch.children.values().map(|child| child.page).collect(),
        }
    }

    /// The page as a chunk and the entry for its parent, or `None` if it describes only zeros.
    pub fn encode(&self) -> Option<(PageRef, Chunk)> {
        match self {
            Self::Leaf(leaf) => leaf.encode(),
            Self::Branch(branch) => branch.encode(),
        }
    }

    pub fn decode(chunk: &Chunk) -> Result<Self, Malformed> {
        let page = chunk.id().is_page().then(|| Self::parse(chunk.bytes())).flatten();
        page.ok_or(Malformed(chunk.id()))
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [_, _] => None,
            [VERSION, 0, entries @ ..] => Leaf::parse(entries).map(Self::Leaf),
            [VERSION, level @ 1..=LEVEL_MAX, entries @ ..] => {
                Branch::parse(*level, entries).map(Self::Branch)
            }
            _ => None,
        }
    }
}

impl Leaf {
    /// See [`Page::encode`].
    pub fn encode(&self) -> Option<(PageRef, Chunk)> {
        let mut bytes = Vec::with_capacity(2 + self.extents.len() * LEAF_ENTRY_BYTES);
        bytes.extend([VERSION, 0]);
        for extent in &self.extents {
            bytes.put_u16_le(extent.block);
            bytes.extend([extent.blocks, extent.chunk_block, extent.chunk_blocks]);
            bytes.extend(extent.chunk.as_bytes());
        }
        finish(bytes, self.blocks())
    }

    fn parse(entries: &[u8]) -> Option<Self> {
        let (entries, []) = entries.as_chunks::<LEAF_ENTRY_BYTES>() else { return None };
        let mut extents = Vec::with_capacity(entries.len());
        let mut free_from = 0;
        for entry in entries {
            let mut entry = &entry[..];
            let extent = Extent {
                block: entry.get_u16_le(),
                blocks: entry.get_u8(),
                chunk_block: entry.get_u8(),
                chunk_blocks: entry.get_u8(),
                chunk: Fingerprint::from_bytes(entry.try_into().ok()?),
            };
            let range = extent.block_range();
            let valid = !range.is_empty()
                && range.start >= free_from
                && range.end <= SPAN_BLOCKS
                && usize::from(extent.chunk_block) + range.len() <= extent.chunk_blocks.into()
                && usize::from(extent.chunk_blocks) <= CHUNK_BLOCKS_MAX
                && !extent.chunk.is_page();
            if !valid {
                return None;
            }
            free_from = range.end;
            extents.push(extent);
        }
        Some(Self { extents })
    }
}

impl Branch {
    /// See [`Page::encode`].
    pub fn encode(&self) -> Option<(PageRef, Chunk)> {
        let mut bytes = Vec::with_capacity(2 + self.children.len() * BRANCH_ENTRY_BYTES);
        bytes.extend([VERSION, self.level]);
        for (slot, child) in &self.children {
            bytes.put_u8(*slot);
            bytes.put_u64_le(child.blocks);
            bytes.extend(child.page.as_bytes());
        }
        finish(bytes, self.children.values().map(|child| child.blocks).sum())
    }

    /// How many spans each child covers.
    pub fn spans_per_child(&self) -> u64 {
        FANOUT.pow(u32::from(self.level) - 1)
    }

    fn parse(level: u8, entries: &[u8]) -> Option<Self> {
        let (entries, []) = entries.as_chunks::<BRANCH_ENTRY_BYTES>() else { return None };
        let mut branch = Self { level, children: BTreeMap::new() };
        let blocks_max = branch.spans_per_child() * SPAN_BLOCKS as u64;
        let mut last_slot = None;
        for entry in entries {
            let mut entry = &entry[..];
            let (slot, blocks) = (entry.get_u8(), entry.get_u64_le());
            let page = Fingerprint::from_bytes(entry.try_into().ok()?);
            if Some(slot) <= last_slot || !(1..=blocks_max).contains(&blocks) || !page.is_page() {
                return None;
            }
            last_slot = Some(slot);
            branch.children.insert(slot, PageRef { page, blocks });
        }
        Some(branch)
    }
}

fn finish(bytes: Vec<u8>, blocks: u64) -> Option<(PageRef, Chunk)> {
    (blocks > 0).then(|| {
        let chunk = Chunk::page(bytes.into());
        (PageRef { page: chunk.id(), blocks }, chunk)
    })
}
