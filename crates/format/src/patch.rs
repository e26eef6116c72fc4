//! Changes that lie over a map's leaves, so that a scattered write need not replace its leaf.
//!
//! ```text
//! patch  = 2:u8 255:u8 change+
//! change = block:u64le blocks:u8 chunk_block:u8 chunk_blocks:u8 chunk:32
//!        | block:u64le 0:u8 blocks:u64le                                   zeros
//! ```
//!
//! Unlike other pages, a patch says where on the disk it lies.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, BufMut};

use crate::page::PATCH_HEADER;
use crate::{BLOCK_BYTES, Chunk, Extent, Fingerprint, Leaf, SPAN_BLOCKS};

const SPAN: u64 = SPAN_BLOCKS as u64;
/// No disk has more, so a block's offset fits in 64 bits.
const DISK_BLOCKS_MAX: u64 = u64::MAX / BLOCK_BYTES as u64;

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Change {
    Data {
        span: u64,
        extent: Extent,
    },
    /// Blocks, counted from the start of the disk.
    Zeros(Range<u64>),
}

impl Change {
    /// Counted from the start of the disk.
    pub fn blocks(&self) -> Range<u64> {
        match self {
            Self::Data { span, extent } => {
                let start = span * SPAN + u64::from(extent.block);
                start..start + u64::from(extent.blocks)
            }
            Self::Zeros(blocks) => blocks.clone(),
        }
    }

    /// `part` lies within the change.
    fn clip(&self, part: Range<u64>) -> Self {
        match self {
            Self::Data { span, extent } => {
                let extent = extent.clip(within(*span, &part)).expect("the part is not empty");
                Self::Data { span: *span, extent }
            }
            Self::Zeros(_) => Self::Zeros(part),
        }
    }
}

/// Those of a disk's `blocks` that lie in `span`, counted from its start.
fn within(span: u64, blocks: &Range<u64>) -> Range<usize> {
    let at = |block: u64| block.saturating_sub(span * SPAN).min(SPAN) as usize;
    at(blocks.start)..at(blocks.end)
}

/// What a map's top page says of a patch.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct PatchRef {
    pub page: Fingerprint,
    /// From its first block to past its last.
    pub range: Range<u64>,
    /// How many blocks it changes.
    pub blocks: u64,
    pub changes: u16,
    /// At most how many leaves it changes in part.
    pub leaves: u16,
}

impl PatchRef {
    pub(crate) const BYTES: usize = 60;

    pub fn spans(&self) -> Range<u64> {
        self.range.start / SPAN..self.range.end.div_ceil(SPAN)
    }

    pub(crate) fn put(&self, bytes: &mut Vec<u8>) {
        [self.range.start, self.range.end, self.blocks].iter().for_each(|n| bytes.put_u64_le(*n));
        [self.changes, self.leaves].iter().for_each(|n| bytes.put_u16_le(*n));
        bytes.extend(self.page.as_bytes());
    }

    pub(crate) fn parse(entry: &[u8; Self::BYTES]) -> Option<Self> {
        let mut entry = &entry[..];
        let (range, blocks) = (entry.get_u64_le()..entry.get_u64_le(), entry.get_u64_le());
        let (changes, leaves) = (entry.get_u16_le(), entry.get_u16_le());
        let page = Fingerprint::from_bytes(entry.try_into().ok()?);
        let valid = range.end <= DISK_BLOCKS_MAX
            && (1..=range.end.checked_sub(range.start)?).contains(&blocks)
            && page.is_page();
        valid.then_some(Self { page, range, blocks, changes, leaves })
    }
}

/// Changes in ascending order, none overlapping. Blocks in no change are as they were.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Patch {
    pub changes: Vec<Change>,
}

impl Patch {
    /// The most changes in a page that this release writes: about 22 kB.
    pub const PAGE_CHANGES_MAX: usize = 512;

    /// How many blocks it changes.
    pub fn blocks(&self) -> u64 {
        self.changes.iter().map(Change::blocks).map(|blocks| blocks.end - blocks.start).sum()
    }

    /// Each change that names a chunk: its index, its span and its extent.
    pub fn extents(&self) -> impl Iterator<Item = (usize, u64, &Extent)> {
        self.extents_in(0..u64::MAX)
    }

    /// As [`Self::extents`], for those that touch `blocks`. They are not clipped.
    pub fn extents_in(
        &self,
        blocks: Range<u64>,
    ) -> impl Iterator<Item = (usize, u64, &Extent)> + use<'_> {
        self.overlapping(blocks).filter_map(|index| match &self.changes[index] {
            Change::Data { span, extent } => Some((index, *span, extent)),
            Change::Zeros(_) => None,
        })
    }

    /// The indexes of the changes that touch `blocks`.
    pub fn overlapping(&self, blocks: Range<u64>) -> Range<usize> {
        let start = self.changes.partition_point(|change| change.blocks().end <= blocks.start);
        let end = self.changes.partition_point(|change| change.blocks().start < blocks.end);
        start..end.max(start)
    }

    /// Changes the leaves of `spans`. An absent leaf stands for zeros, and one may be left empty.
    pub fn apply(&self, spans: Range<u64>, leaves: &mut BTreeMap<u64, Leaf>) {
        let blocks = spans.start.saturating_mul(SPAN)..spans.end.saturating_mul(SPAN);
        for change in &self.changes[self.overlapping(blocks)] {
            match change {
                Change::Data { span, extent } => leaves.entry(*span).or_default().insert(*extent),
                Change::Zeros(blocks) => {
                    let first = spans.start.max(blocks.start / SPAN);
                    let end = spans.end.min(blocks.end.div_ceil(SPAN));
                    for (span, leaf) in leaves.range_mut(first..end) {
                        leaf.zero(within(*span, blocks));
                    }
                }
            }
        }
    }

    /// One patch that does what `older` and then this one do.
    pub fn over(&self, older: &Self) -> Self {
        let mut changes = Vec::with_capacity(self.changes.len() + older.changes.len());
        let (mut newer, mut hidden_to) = (self.changes.iter().peekable(), 0);
        for old in &older.changes {
            let Range { start, end } = old.blocks();
            while let Some(new) = newer.next_if(|new| new.blocks().start < end) {
                let showing = start.max(hidden_to)..new.blocks().start;
                changes.extend((!showing.is_empty()).then(|| old.clip(showing)));
                changes.push(new.clone());
                hidden_to = new.blocks().end;
            }
            let showing = start.max(hidden_to)..end;
            changes.extend((!showing.is_empty()).then(|| old.clip(showing)));
        }
        changes.extend(newer.cloned());
        Self { changes }
    }

    /// Splits it into patches of about equal length that each fit in a page.
    pub fn paginate(&self) -> Vec<Self> {
        let pages = self.changes.len().div_ceil(Self::PAGE_CHANGES_MAX).max(1);
        let parts = self.changes.chunks(self.changes.len().div_ceil(pages).max(1));
        parts.map(|changes| Self { changes: changes.to_vec() }).collect()
    }

    /// The page as a chunk and the entry for the top page, or `None` if it changes nothing.
    pub fn encode(&self) -> Option<(PatchRef, Chunk)> {
        let range = self.changes.first()?.blocks().start..self.changes.last()?.blocks().end;
        let (mut bytes, mut ends) = (Vec::from(PATCH_HEADER), Vec::new());
        for change in &self.changes {
            let blocks = change.blocks();
            ends.extend([blocks.start / SPAN, (blocks.end - 1) / SPAN]);
            bytes.put_u64_le(blocks.start);
            match change {
                Change::Data { extent, .. } => extent.put_slice(&mut bytes),
                Change::Zeros(_) => {
                    bytes.put_u8(0);
                    bytes.put_u64_le(blocks.end - blocks.start);
                }
            }
        }
        ends.dedup();
        let (chunk, blocks) = (Chunk::page(bytes.into()), self.blocks());
        let (changes, leaves) = (self.changes.len() as u16, ends.len() as u16);
        Some((PatchRef { page: chunk.id(), range, blocks, changes, leaves }, chunk))
    }

    pub(crate) fn parse(mut entries: &[u8]) -> Option<Self> {
        let (mut changes, mut free_from) = (Vec::with_capacity(entries.len() / 43), 0);
        while !entries.is_empty() {
            let start = entries.try_get_u64_le().ok()?;
            if !(free_from..DISK_BLOCKS_MAX).contains(&start) {
                return None;
            }
            let change = if let Some(rest) = entries.strip_prefix(&[0]) {
                entries = rest;
                Change::Zeros(start..start.checked_add(entries.try_get_u64_le().ok()?)?)
            } else {
                let slice;
                (slice, entries) = entries.split_first_chunk()?;
                let extent = Extent::parse((start % SPAN) as u16, slice)?;
                Change::Data { span: start / SPAN, extent }
            };
            free_from = change.blocks().end;
            if !(start + 1..=DISK_BLOCKS_MAX).contains(&free_from) {
                return None;
            }
            changes.push(change);
        }
        Some(Self { changes })
    }
}
