//! The pages of a map, and their encoding.
//!
//! ```text
//! page   = 1:u8 0:u8 leaf+
//!        | 1:u8 level:u8 branch+
//!        | 2:u8 level:u8 count:u16le patch{count} branch*      a top page with patches
//!        | 3:u8 0:u8 twin:32 leaf+                             a leaf that an update has made
//! leaf   = block:u16le blocks:u8 chunk_block:u8 chunk_blocks:u8 chunk:32
//! branch = slot:u8 blocks:u64le page:32
//! patch  = first_block:u64le end_block:u64le blocks:u64le changes:u16le leaves:u16le page:32
//! ```
//!
//! These pages do not say where on the disk they lie, so equal spans share one page. There is no empty
//! page: a range with no data has no entry in its parent. [`Patch`] is the remaining kind of page.
//! A `patch` with no changes is [a list](PatchRef::is_list) of further ones.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};

use crate::root::LEVEL_MAX;
use crate::{
    CHUNK_BLOCKS_MAX, Chunk, Extent, FANOUT, Fingerprint, Leaf, PageRef, Patch, PatchRef,
    SPAN_BLOCKS,
};

const VERSION: u8 = 1;
/// A release that would overlook patches refuses these pages.
const PATCHED_VERSION: u8 = 2;
const TWINNED_VERSION: u8 = 3;
const PATCH_LEVEL: u8 = u8::MAX;
pub(crate) const PATCH_HEADER: [u8; 2] = [PATCHED_VERSION, PATCH_LEVEL];
/// Added to `chunk_blocks` for a bundle. A release that knows of none refuses the page.
const BUNDLED: u8 = 0x80;
/// An extent without its place.
const SLICE_BYTES: usize = 35;
const LEAF_ENTRY_BYTES: usize = 2 + SLICE_BYTES;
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
    /// What lies over the leaves below, oldest first. Only a top page has any.
    pub patches: Vec<PatchRef>,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Page {
    Leaf(Leaf),
    Branch(Branch),
    Patch(Patch),
}

impl Page {
    /// A patch is on a level of its own.
    pub fn level(&self) -> u8 {
        match self {
            Self::Leaf(_) => 0,
            Self::Branch(branch) => branch.level,
            Self::Patch(_) => PATCH_LEVEL,
        }
    }

    /// The chunks or pages directly below, in disk order and with any patches last. One may appear more than once.
    pub fn children(&self) -> Vec<Fingerprint> {
        match self {
            Self::Leaf(leaf) => leaf.extents.iter().map(|extent| extent.chunk).collect(),
            Self::Branch(branch) => {
                let children = branch.children.values().map(|child| child.page);
                children.chain(branch.patches.iter().map(|patch| patch.page)).collect()
            }
            Self::Patch(patch) => patch.extents().map(|(_, _, extent)| extent.chunk).collect(),
        }
    }

    /// What it says of chunks of data, which for a branch is nothing.
    pub fn extents(&self) -> Vec<Extent> {
        match self {
            Self::Leaf(leaf) => leaf.extents.clone(),
            Self::Branch(_) => Vec::new(),
            Self::Patch(patch) => patch.extents().map(|(_, _, extent)| *extent).collect(),
        }
    }

    /// The page as a chunk and the entry for its parent, or `None` if it describes only zeros.
    pub fn encode(&self) -> Option<(PageRef, Chunk)> {
        match self {
            Self::Leaf(leaf) => leaf.encode(),
            Self::Branch(branch) => branch.encode(),
            Self::Patch(patch) => {
                let (PatchRef { page, blocks, .. }, chunk) = patch.encode()?;
                Some((PageRef { page, blocks }, chunk))
            }
        }
    }

    /// False for most pages, without decoding them.
    pub fn may_list_patches(chunk: &Chunk) -> bool {
        chunk.bytes().first() == Some(&PATCHED_VERSION)
    }

    pub fn decode(chunk: &Chunk) -> Result<Self, Malformed> {
        let page = chunk.id().is_page().then(|| Self::parse(chunk.bytes())).flatten();
        page.ok_or(Malformed(chunk.id()))
    }

    fn parse(bytes: &[u8]) -> Option<Self> {
        match bytes {
            [_, _] => None,
            [VERSION, 0, entries @ ..] => Leaf::parse(entries).map(Self::Leaf),
            [TWINNED_VERSION, 0, rest @ ..] => {
                let (twin, entries) = rest.split_first_chunk()?;
                let is_valid = Fingerprint::from_bytes(*twin).is_page() && !entries.is_empty();
                Leaf::parse(entries).filter(|_| is_valid).map(Self::Leaf)
            }
            [VERSION, level @ 1..=LEVEL_MAX, entries @ ..] => {
                Branch::parse(*level, entries).map(Self::Branch)
            }
            [PATCHED_VERSION, PATCH_LEVEL, entries @ ..] => Patch::parse(entries).map(Self::Patch),
            [PATCHED_VERSION, level @ 1..=LEVEL_MAX, low, high, entries @ ..] => {
                let count = usize::from(u16::from_le_bytes([*low, *high]));
                let (patches, entries) = entries.split_at_checked(count * PatchRef::BYTES)?;
                let patches = patches.as_chunks().0.iter().map(PatchRef::parse);
                let patches = patches.collect::<Option<_>>().filter(|_| count > 0)?;
                Some(Self::Branch(Branch { patches, ..Branch::parse(*level, entries)? }))
            }
            _ => None,
        }
    }
}

impl Extent {
    /// Encodes all but its place.
    pub(crate) fn put_slice(&self, bytes: &mut Vec<u8>) {
        let length = self.chunk_blocks | if self.is_bundled { BUNDLED } else { 0 };
        bytes.extend([self.blocks, self.chunk_block, length]);
        bytes.extend(self.chunk.as_bytes());
    }

    pub(crate) fn parse(block: u16, slice: &[u8; SLICE_BYTES]) -> Option<Self> {
        let [blocks, chunk_block, length, chunk @ ..] = *slice;
        let (chunk_blocks, is_bundled) = (length & !BUNDLED, length & BUNDLED != 0);
        let chunk = Fingerprint::from_bytes(chunk);
        let extent = Self { block, blocks, chunk, chunk_block, chunk_blocks, is_bundled };
        let valid = blocks > 0
            && extent.block_range().end <= SPAN_BLOCKS
            && usize::from(chunk_block) + usize::from(blocks) <= chunk_blocks.into()
            && usize::from(chunk_blocks) <= CHUNK_BLOCKS_MAX
            && (chunk_block > 0 || !is_bundled)
            && !chunk.is_page();
        valid.then_some(extent)
    }
}

impl Leaf {
    /// See [`Page::encode`].
    pub fn encode(&self) -> Option<(PageRef, Chunk)> {
        let mut bytes = Vec::with_capacity(2 + self.extents.len() * LEAF_ENTRY_BYTES);
        bytes.extend([VERSION, 0]);
        for extent in &self.extents {
            bytes.put_u16_le(extent.block);
            extent.put_slice(&mut bytes);
        }
        finish(bytes, self.blocks())
    }

    /// As [`Self::encode`], naming its twin: the leaf that a fresh import of the same bytes makes.
    /// Nothing else can prove what a slice of a lost chunk held. The twin is no child, and need not exist.
    pub fn encode_with_twin(&self, twin: Fingerprint) -> Option<(PageRef, Chunk)> {
        let (plain, chunk) = self.encode()?;
        if plain.page == twin {
            return Some((plain, chunk));
        }
        finish(
            [&[TWINNED_VERSION, 0], &twin.as_bytes()[..], &chunk.bytes()[2..]].concat(),
            plain.blocks,
        )
    }

    /// The twin that a page names, if any.
    pub fn twin(page: &Chunk) -> Option<Fingerprint> {
        let twin = page.bytes().strip_prefix(&[TWINNED_VERSION, 0])?.first_chunk()?;
        Some(Fingerprint::from_bytes(*twin))
    }

    fn parse(entries: &[u8]) -> Option<Self> {
        let (entries, []) = entries.as_chunks::<LEAF_ENTRY_BYTES>() else { return None };
        let mut extents = Vec::with_capacity(entries.len());
        let mut free_from = 0;
        for [low, high, slice @ ..] in entries {
            let extent = Extent::parse(u16::from_le_bytes([*low, *high]), slice)?;
            if usize::from(extent.block) < free_from {
                return None;
            }
            free_from = extent.block_range().end;
            extents.push(extent);
        }
        Some(Self { extents })
    }
}

impl Branch {
    pub fn new(level: u8, children: BTreeMap<u8, PageRef>) -> Self {
        Self { level, children, patches: Vec::new() }
    }

    /// See [`Page::encode`].
    pub fn encode(&self) -> Option<(PageRef, Chunk)> {
        let mut bytes = Vec::with_capacity(2 + self.children.len() * BRANCH_ENTRY_BYTES);
        if self.patches.is_empty() {
            bytes.extend([VERSION, self.level]);
        } else {
            bytes.extend([PATCHED_VERSION, self.level]);
            bytes.put_u16_le(self.patches.len() as u16);
            self.patches.iter().for_each(|patch| patch.put(&mut bytes));
        }
        for (slot, child) in &self.children {
            bytes.put_u8(*slot);
            bytes.put_u64_le(child.blocks);
            bytes.extend(child.page.as_bytes());
        }
        assert!(bytes.len() <= crate::CHUNK_BYTES_MAX, "a top page has too many patches");
        // Only the leaves could tell whether a change adds a block or replaces one.
        let changes = self.patches.iter().map(PatchRef::change_count).sum::<u64>();
        let blocks: u64 = self.children.values().map(|child| child.blocks).sum();
        finish(bytes, blocks.max(changes).max(self.patches.len() as u64))
    }

    /// How many spans each child covers.
    pub fn spans_per_child(&self) -> u64 {
        FANOUT.pow(u32::from(self.level) - 1)
    }

    fn parse(level: u8, entries: &[u8]) -> Option<Self> {
        let (entries, []) = entries.as_chunks::<BRANCH_ENTRY_BYTES>() else { return None };
        let mut branch = Self::new(level, BTreeMap::new());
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
