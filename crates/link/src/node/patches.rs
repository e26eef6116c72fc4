//! Brings the patches of a disk's map, and the chunks that they name.

use std::ops::Range;
use std::sync::Arc;

use format::{BLOCK_BYTES, Extent, Patch, PatchRef, SPAN_BYTES};

use super::LinkNode;
use super::fetch::Errand;
use super::flight::Want;
use super::queue::Tier;
use super::task::want_as;
use crate::maps::{self, Listed};
use crate::wire::{Disk, Item};
use crate::{LinkError, site_for};

const BLOCK: u64 = BLOCK_BYTES as u64;

impl LinkNode {
    /// Seals patches, once their chunks are durable. Returns how many bytes were lacking.
    pub(super) async fn complete_patches(
        self: &Arc<Self>,
        errand: &Errand,
        listed: Vec<Listed>,
    ) -> Result<u64, LinkError> {
        let patches = self.open_patches(errand, listed).await?;
        let wants = patches.iter().flat_map(|(listed, patch)| {
            patch.extents().map(|change| want_of(errand, listed.0, change))
        });
        let lacking_bytes = self.bring(errand, wants.collect()).await?;
        let ids = Vec::from_iter(patches.iter().map(|((_, id), _)| *id));
        site_for(&self.site, errand.class).seal(&ids, errand.job.floor()).await?;
        Ok(lacking_bytes)
    }

    /// For each of `ranges`, the chunks that unsealed patches have in it, each with its offset.
    pub(super) async fn patched_in(
        self: &Arc<Self>,
        errand: &Errand,
        disk: Disk,
        ranges: &[Range<u64>],
    ) -> Result<Vec<Vec<(u64, Want)>>, LinkError> {
        let blocks = |range: &Range<u64>| range.start / BLOCK..range.end.div_ceil(BLOCK);
        let mut listed = Vec::new();
        if let Some(top) = disk.root.top {
            let top = self.read_pages(&errand.job, &[top.page]).await?;
            let is_read = |PatchRef { range, .. }: &PatchRef| {
                ranges
                    .iter()
                    .map(blocks)
                    .any(|read| read.start < range.end && range.start < read.end)
            };
            let all = (0..).zip(maps::patch_refs(&top[0])?);
            listed.extend(
                all.filter(|(_, patch)| is_read(patch)).map(|(at, patch)| (at, patch.page)),
            );
        }
        let patches = self.open_patches(errand, listed).await?;
        let wants_in = |range| {
            let mut wants = Vec::new();
            for ((number, _), patch) in &patches {
                for change @ (_, span, extent) in patch.extents_in(blocks(range)) {
                    let offset = span * SPAN_BYTES + u64::from(extent.block) * BLOCK;
                    wants.push((offset, want_of(errand, *number, change)));
                }
            }
            wants
        };
        Ok(ranges.iter().map(wants_in).collect())
    }

    /// Makes durable those that are not sealed, and reads them.
    async fn open_patches(
        self: &Arc<Self>,
        errand: &Errand,
        mut listed: Vec<Listed>,
    ) -> Result<Vec<(Listed, Patch)>, LinkError> {
        if listed.is_empty() {
            return Ok(Vec::new());
        }
        let ids = |listed: &[Listed]| Vec::from_iter(listed.iter().map(|(_, id)| *id));
        let site = site_for(&self.site, errand.class);
        let mut sealed = site.sealed(&ids(&listed), errand.job.floor()).await?.into_iter();
        listed.retain(|_| sealed.next() == Some(false));
        let (ids, for_pages) =
            (ids(&listed), Errand { tier: Tier::Pages, disk: None, ..errand.clone() });
        self.bring(&for_pages, ids.iter().copied().map(Want::by_id).collect()).await?;
        let pages = self.read_pages(&errand.job, &ids).await?;
        let patches = pages.iter().map(maps::patch).collect::<Result<Vec<_>, _>>()?;
        Ok(listed.into_iter().zip(patches).collect())
    }
}

fn want_of(errand: &Errand, patch: u16, (change, span, extent): (usize, u64, &Extent)) -> Want {
    let item = Item::Patched { patch, change: change as u16 };
    Want { is_scattered: true, ..want_as(errand, item, span, extent) }
}
