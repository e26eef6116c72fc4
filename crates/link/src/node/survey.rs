//! Turns a part of a disk into the chunks that no seal covers.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use format::{BLOCK_BYTES, Extent, Leaf, PatchRef, Root, SPAN_BYTES};
use tree::{ChunkSource, ReadError};

use super::LinkNode;
use super::fetch::Errand;
use crate::maps::{self, Against, Placed};
use crate::schedule::{Tier, Want};
use crate::wire::Item;
use crate::{Class, LinkError, site_for};

const BLOCK: u64 = BLOCK_BYTES as u64;

impl LinkNode {
    /// The chunks in `ranges`, in that order and each with its offset. For bulk that has a basis it
    /// leaves out the basis's chunks and the patches. See journal/repeat-moves.md.
    pub(super) async fn wants_in(
        self: &Arc<Self>,
        errand: &Errand,
        root: Root,
        ranges: &[Range<u64>],
    ) -> Result<Vec<(u64, Want)>, LinkError> {
        let ranges =
            &Vec::from_iter(ranges.iter().map(|range| range.start..range.end.min(root.size)));
        let blocks = |range: &Range<u64>| range.start / BLOCK..range.end.div_ceil(BLOCK);
        let is_repeat = errand.class == Class::Bulk && errand.basis().is_some();
        let patches = async {
            // All that they hold was written lately, and the sweep starts on them at once.
            if is_repeat {
                return Ok(Vec::new());
            }
            let top =
                self.read_pages(&errand.job, &Vec::from_iter(root.top.map(|top| top.page))).await?;
            let is_read = |(_, PatchRef { range, .. }): &(u16, PatchRef)| {
                ranges
                    .iter()
                    .map(blocks)
                    .any(|read| read.start < range.end && range.start < read.end)
            };
            let listed = top.first().map(maps::patch_refs).transpose()?.unwrap_or_default();
            let lists = self.read_pages(&errand.job, &PatchRef::lists(&listed)).await?;
            let listed = (0..).zip(maps::unlist(listed, &lists)?);
            self.open_patches(
                errand,
                listed.filter(is_read).map(|(at, patch)| (at, patch.page)).collect(),
            )
            .await
        };
        let spans = ranges.iter().flat_map(spans_of).collect();
        let ((leaves, placed), patches) =
            tokio::try_join!(self.unsealed_leaves(errand, root, &spans), patches)?;
        let vouchers = self.vouchers(errand, if is_repeat { &placed } else { &[] }).await;
        let vouched: HashSet<_> =
            vouchers.values().flat_map(|leaf| &leaf.extents).map(|old| old.chunk).collect();
        let in_range = |range: &Range<u64>| {
            let mut wants = wants_of(errand, &leaves, std::slice::from_ref(range));
            wants.retain(|(_, want)| !vouched.contains(&want.id));
            for ((number, _), patch) in &patches {
                for change @ (_, span, extent) in patch.extents_in(blocks(range)) {
                    wants.push((offset(span, extent), patched(errand, *number, change)));
                }
            }
            wants.sort_by_key(|(offset, _)| *offset);
            wants
        };
        Ok(ranges.iter().flat_map(in_range).collect())
    }

    /// Makes the leaves of `spans` durable, and reads those that no seal covers.
    async fn unsealed_leaves(
        self: &Arc<Self>,
        errand: &Errand,
        root: Root,
        spans: &BTreeSet<u64>,
    ) -> Result<(HashMap<u64, Leaf>, Vec<Placed>), LinkError> {
        let leaves =
            self.leaves_in(errand, root, |below| spans.range(below).next().is_some()).await?;
        let (unsealed, ()) = tokio::try_join!(
            self.unsealed(errand, leaves.clone()),
            self.store_pages(errand, Tier::Pages, 0, &leaves),
        )?;
        let pages = self.read_pages(&errand.job, &maps::ids(&unsealed)).await?;
        let leaf = |(page, &(span, _))| Ok((span, Leaf { extents: maps::extents(page)? }));
        Ok((pages.iter().zip(&unsealed).map(leaf).collect::<Result<_, ReadError>>()?, unsealed))
    }

    /// By span, the sealed leaves that the basis has where these lie. Their chunks need no look-up.
    async fn vouchers(&self, errand: &Errand, leaves: &[Placed]) -> HashMap<u64, Leaf> {
        let (site, pages) =
            (site_for(&self.site, errand.class), self.pages.for_class(errand.class));
        let basis = errand.basis().filter(|_| !leaves.is_empty());
        let sealed = maps::sealed_like(&site, &pages, basis, 0, leaves, errand.job.floor()).await;
        let leaf = |(span, page)| Some((span, Leaf { extents: maps::extents(&page).ok()? }));
        sealed.into_iter().filter_map(leaf).collect()
    }

    /// Leaves out the chunks that a sealed basis has in its patches over these blocks. A merged patch or
    /// a new leaf names those again. That only saves work, so no failure here is an error.
    pub(super) async fn drop_patched(
        &self,
        errand: &Errand,
        blocks: Vec<Range<u64>>,
        wants: &mut Vec<Want>,
    ) {
        let basis = errand.basis().filter(|_| !wants.is_empty());
        let Some((basis, top)) = basis.and_then(|basis| Some((basis, basis.top?.page))) else {
            return;
        };
        let (site, pages) =
            (site_for(&self.site, errand.class), self.pages.for_class(errand.class));
        let mut refs = tree::patch_refs(&pages.hasty(), basis).await.unwrap_or_default();
        refs.retain(|it| {
            blocks.iter().any(|own| own.start < it.range.end && it.range.start < own.end)
        });
        // A scattered patch lies over the whole disk, and may cost more to read than it saves.
        if refs.is_empty() || refs.len() > wants.len() {
            return;
        }
        let tops = [top];
        let (sealed, patches) =
            tokio::join!(site.sealed(&tops, errand.job.floor()), tree::patches(&pages, &refs));
        let patches = patches.ok().filter(|_| sealed.is_ok_and(|sealed| sealed[0]));
        let extents = patches.iter().flatten().flat_map(|patch| patch.extents());
        let vouched = foldhash::HashSet::from_iter(extents.map(|(.., extent)| extent.chunk));
        wants.retain(|want| !vouched.contains(&want.id));
    }

    /// The chunks of durable leaves, once each and in order. Those that a sealed leaf of the basis has
    /// at the same place are left out, and after a small change they are nearly all. Also returns
    /// the spans that have any such chunk.
    pub(super) async fn wants_below(
        self: &Arc<Self>,
        errand: &Errand,
        leaves: &[Placed],
    ) -> Result<(Vec<Want>, BTreeSet<u64>), LinkError> {
        let (ids, pages) = (maps::ids(leaves), self.pages.for_class(errand.class));
        let (mut vouchers, read) = tokio::join!(self.vouchers(errand, leaves), pages.get(&ids));
        let read = match read {
            Err(ReadError::Missing(_) | ReadError::Unfound { .. }) => {
                self.read_pages(&errand.job, &ids).await?
            }
            read => read?,
        };
        let (mut wants, mut seen, mut alike) = (Vec::new(), HashSet::new(), BTreeSet::new());
        for (page, (span, _)) in read.iter().zip(leaves) {
            let voucher = vouchers.remove(span).unwrap_or_default();
            for (index, extent) in maps::extents(page)?.iter().enumerate() {
                if voucher
                    .overlapping(extent.block_range())
                    .iter()
                    .any(|old| old.chunk == extent.chunk)
                {
                    alike.insert(*span);
                } else if seen.insert(extent.chunk) {
                    wants.push(want(
                        errand,
                        Item::At { span: *span, extent: index as u16 },
                        *span,
                        extent,
                    ));
                }
            }
        }
        Ok((wants, alike))
    }
}

fn spans_of(range: &Range<u64>) -> Range<u64> {
    range.start / SPAN_BYTES..range.end.div_ceil(SPAN_BYTES)
}

fn offset(span: u64, extent: &Extent) -> u64 {
    span * SPAN_BYTES + u64::from(extent.block) * BLOCK
}

/// The chunks that `leaves` have in `ranges`, in that order and each with its offset.
pub fn wants_of(
    errand: &Errand,
    leaves: &HashMap<u64, Leaf>,
    ranges: &[Range<u64>],
) -> Vec<(u64, Want)> {
    let mut wants = Vec::new();
    for (range, span) in
        ranges.iter().flat_map(|range| spans_of(range).map(move |span| (range, span)))
    {
        for (index, extent) in leaves.get(&span).iter().flat_map(|leaf| &leaf.extents).enumerate() {
            let start = offset(span, extent);
            if start < range.end && range.start < start + u64::from(extent.blocks) * BLOCK {
                wants.push((
                    start,
                    want(errand, Item::At { span, extent: index as u16 }, span, extent),
                ));
            }
        }
    }
    wants
}

/// The chunk of one change of the top page's patch number `patch`.
pub fn patched(errand: &Errand, patch: u16, (change, span, extent): (usize, u64, &Extent)) -> Want {
    let item = Item::Patched { patch, change: change as u16 };
    Want { is_scattered: true, ..want(errand, item, span, extent) }
}

fn want(errand: &Errand, item: Item, span: u64, extent: &Extent) -> Want {
    let against = errand.basis().map_or(Against::Nothing, |_| Against::place_of(span, extent));
    Want {
        item,
        against,
        bytes: usize::from(extent.chunk_blocks) * BLOCK_BYTES,
        ..Want::by_id(extent.chunk)
    }
}
