//! Brings the pages of a disk's map, and nothing below them.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use format::{Chunk, Fingerprint, Packed, Patch, Root};
use tree::{ChunkSource, ReadError};

use super::fetch::Errand;
use super::{Job, LinkNode};
use crate::maps::{self, Against, Listed, Placed};
use crate::schedule::{Tier, Want};
use crate::wire::Item;
use crate::{Class, LinkError, site_for};

/// For each leaf that a small map may lack, this many are looked up to see whether it is small.
const LOOKED_UP_PER_LEAF: usize = 4;

impl LinkNode {
    /// With its leaf here, a guest's miss costs one round trip and not two.
    pub(super) async fn map(
        self: &Arc<Self>,
        errand: &Errand,
        root: Root,
        spans: Range<u64>,
        leaves_max: usize,
    ) -> Result<(), LinkError> {
        let overlaps = |below: Range<u64>| below.start < spans.end && spans.start < below.end;
        let mut leaves = self.leaves_in(errand, root, overlaps).await?;
        let same = HashSet::<_>::from_iter(maps::ids(&self.basis_pages(errand, 0, &leaves).await));
        leaves.retain(|(_, leaf)| !same.contains(&leaf.page));
        // A launch waits for this, so it must not look up a large disk's leaves one by one.
        if (leaves_max + 1..=leaves_max * LOOKED_UP_PER_LEAF).contains(&leaves.len()) {
            leaves = self.unsealed(errand, leaves).await?;
        }
        let tier = if errand.class == Class::Boot { Tier::Pages } else { Tier::Map };
        match leaves.len() <= leaves_max {
            true => self.store_pages(errand, tier, 0, &leaves).await,
            false => Ok(()),
        }
    }

    /// Makes pages of one level durable, each coded against the basis's page at its position.
    pub(super) async fn store_pages(
        &self,
        errand: &Errand,
        tier: Tier,
        level: u8,
        pages: &[Placed],
    ) -> Result<(), LinkError> {
        let like = HashMap::<_, _>::from_iter(self.basis_pages(errand, level, pages).await);
        let want = |&(position, page): &Placed| match like.get(&position) {
            Some(basis) => Want {
                item: Item::Like { id: page.page, basis: basis.page },
                against: Against::Page(basis.page),
                ..Want::by_id(page.page)
            },
            None => Want::by_id(page.page),
        };
        let wants = pages.iter().map(want).collect();
        self.bring(&Errand { tier, disk: None, ..errand.clone() }, wants).await
    }

    /// The leaves whose spans are wanted and whose branches are not sealed.
    pub(super) async fn leaves_in(
        self: &Arc<Self>,
        errand: &Errand,
        root: Root,
        is_wanted: impl Fn(Range<u64>) -> bool,
    ) -> Result<Vec<Placed>, LinkError> {
        maps::descend(root, 0, is_wanted, |level, branches| {
            self.open_branches(errand, level, branches)
        })
        .await
    }

    /// Reads those that are not sealed. If they can be read already, it is left to the walk to
    /// make sure that they are durable.
    async fn open_branches(
        self: &Arc<Self>,
        errand: &Errand,
        level: u8,
        branches: Vec<Placed>,
    ) -> Result<Vec<(u64, Chunk)>, LinkError> {
        // The seals below a lone upper branch say as much as its own.
        let unsealed = async {
            match level > 1 && branches.len() == 1 {
                true => Ok(branches.clone()),
                false => self.unsealed(errand, branches.clone()).await,
            }
        };
        let pages = self.pages.hasty();
        let (unsealed, read) = tokio::join!(unsealed, maps::read(&pages, branches.clone()));
        let unsealed = unsealed?;
        if let Ok(mut read) = read {
            read.retain(|(position, _)| unsealed.iter().any(|(other, _)| other == position));
            return Ok(read);
        }
        self.store_pages(errand, Tier::Pages, level, &unsealed).await?;
        let read = self.read_pages(&errand.job, &maps::ids(&unsealed)).await?;
        Ok(unsealed.iter().map(|(position, _)| *position).zip(read).collect())
    }

    /// Makes durable the patches that are not sealed, and reads them.
    pub(super) async fn open_patches(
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

    /// From this site, or failing that as a guest would get them.
    pub(super) async fn read_pages(
        self: &Arc<Self>,
        job: &Arc<Job>,
        ids: &[Fingerprint],
    ) -> Result<Vec<Chunk>, LinkError> {
        match self.pages.get(ids).await {
            Err(ReadError::Missing(_) | ReadError::Unfound { .. }) => {
                let sent = self.demand(job, ids).await?.into_iter();
                let open =
                    |(id, packed): (_, Packed)| packed.open(id).map_err(|_| ReadError::Missing(id));
                let pages = sent.map(open).collect::<Result<Vec<_>, _>>()?;
                pages.iter().for_each(|page| self.pages.remember(page));
                Ok(pages)
            }
            pages => Ok(pages?),
        }
    }

    /// The pages that the basis has at the same positions as `pages`, if it can be read.
    async fn basis_pages(&self, errand: &Errand, level: u8, pages: &[Placed]) -> Vec<Placed> {
        let Some(basis) = errand.basis() else { return Vec::new() };
        maps::pages_like(&self.pages, basis, level, pages).await.unwrap_or_default()
    }

    pub(super) async fn unsealed(
        &self,
        errand: &Errand,
        pages: Vec<Placed>,
    ) -> Result<Vec<Placed>, LinkError> {
        maps::unsealed(&site_for(&self.site, errand.class), pages, errand.job.floor()).await
    }
}
