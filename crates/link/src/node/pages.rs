//! Brings the pages of a disk's map, and nothing below them.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use format::{Chunk, FANOUT, Fingerprint};
use tree::{ChunkSource, ReadError};

use super::fetch::Errand;
use super::flight::Want;
use super::queue::Tier;
use super::{Job, LinkNode};
use crate::calls::Leafage;
use crate::maps::{self, Against, Placed};
use crate::wire::{Disk, Item};
use crate::{Class, LinkError, site_for};

/// For each leaf that a small map may lack, this many are looked up to see whether it is small.
const LOOKED_UP_PER_LEAF: usize = 4;
const EXPRESS_PAGES_MAX: usize = 4;

impl LinkNode {
    /// With its leaf here, a guest's miss costs one round trip and not two.
    pub(super) async fn map(
        self: &Arc<Self>,
        errand: &Errand,
        disk: Disk,
        leaves_max: u32,
    ) -> Result<(), LinkError> {
        let mut leaves = Vec::from_iter(disk.root.top.map(|top| (0, top)));
        for level in (1..=disk.root.level()).rev() {
            leaves = children(self.bring_unsealed(errand, level, leaves).await?, level)?;
        }
        let same: HashSet<_> = self
            .basis_pages(errand, 0, &leaves)
            .await
            .into_iter()
            .map(|(_, leaf)| leaf.page)
            .collect();
        leaves.retain(|(_, leaf)| !same.contains(&leaf.page));
        // A launch waits for this, so it must not look up a large disk's leaves one by one.
        if leaves.len() <= LOOKED_UP_PER_LEAF * leaves_max as usize {
            let leaves = self.unsealed(errand, leaves).await?;
            if leaves.len() <= leaves_max as usize {
                self.store_pages(errand, Tier::Pages, 0, &leaves).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn leafage(
        self: &Arc<Self>,
        Leafage { order, disk, spans }: Leafage,
    ) -> Result<(), LinkError> {
        let job = self.take_on(&order).await?;
        let errand = &Errand { job, class: order.class, tier: Tier::Map, disk: Some(disk) };
        let overlaps = |below: Range<u64>| below.start < spans.end && spans.start < below.end;
        self.store_pages(errand, Tier::Map, 0, &self.leaves_in(errand, disk, overlaps).await?).await
    }

    /// Makes pages of one level durable, each coded against the basis's page at its position.
    pub(super) async fn store_pages(
        self: &Arc<Self>,
        errand: &Errand,
        tier: Tier,
        level: u8,
        pages: &[Placed],
    ) -> Result<(), LinkError> {
        let like: HashMap<_, _> =
            self.basis_pages(errand, level, pages).await.into_iter().collect();
        let want = |&(position, page): &Placed| match like.get(&position) {
            Some(basis) => Want {
                item: Item::Like { id: page.page, basis: basis.page },
                against: Against::Page(basis.page),
                ..Want::by_id(page.page)
            },
            None => Want::by_id(page.page),
        };
        let wants = pages.iter().map(want).collect();
        self.bring(&Errand { tier, disk: None, ..errand.clone() }, wants).await.map(drop)
    }

    /// Makes pages of one level durable, and reads them.
    pub(super) async fn bring_pages(
        self: &Arc<Self>,
        errand: &Errand,
        level: u8,
        pages: &[Placed],
    ) -> Result<Vec<Chunk>, LinkError> {
        let express = errand.class == Class::Boot && level > 0 && pages.len() <= EXPRESS_PAGES_MAX;
        let tier = if express { Tier::Express } else { Tier::Pages };
        self.store_pages(errand, tier, level, pages).await?;
        self.read_pages(&errand.job, &maps::ids(pages)).await
    }

    /// As [`Self::bring_pages`], for those that are not sealed.
    async fn bring_unsealed(
        self: &Arc<Self>,
        errand: &Errand,
        level: u8,
        pages: Vec<Placed>,
    ) -> Result<Vec<(Placed, Chunk)>, LinkError> {
        let pages = self.unsealed(errand, pages).await?;
        let read = self.bring_pages(errand, level, &pages).await?;
        Ok(pages.into_iter().zip(read).collect())
    }

    /// As [`Self::bring_unsealed`] in one step and not three, if the branches can be read already.
    /// It may be left to staging and the walk to make them durable.
    async fn open_branches(
        self: &Arc<Self>,
        errand: &Errand,
        level: u8,
        branches: Vec<Placed>,
    ) -> Result<Vec<(Placed, Chunk)>, LinkError> {
        // The seals below a lone upper branch say as much as its own.
        let unsealed = async {
            match level > 1 && branches.len() == 1 {
                true => Ok(branches.clone()),
                false => self.unsealed(errand, branches.clone()).await,
            }
        };
        let (pages, ids) = (self.pages.hasty(), maps::ids(&branches));
        match tokio::join!(unsealed, pages.get(&ids)) {
            (Ok(unsealed), Ok(read)) => {
                let all = branches.into_iter().zip(read);
                Ok(all.filter(|(branch, _)| unsealed.contains(branch)).collect())
            }
            _ => self.bring_unsealed(errand, level, branches).await,
        }
    }

    /// From this site, or failing that as a guest would get them.
    pub(super) async fn read_pages(
        self: &Arc<Self>,
        job: &Arc<Job>,
        ids: &[Fingerprint],
    ) -> Result<Vec<Chunk>, LinkError> {
        match self.pages.get(ids).await {
            Err(ReadError::Missing(_)) => {
                let pages = self.demand(job, ids).await?;
                pages.iter().for_each(|page| self.pages.remember(page));
                Ok(pages)
            }
            pages => Ok(pages?),
        }
    }

    /// The pages that the basis has at the same positions as `pages`, if it can be read.
    async fn basis_pages(&self, errand: &Errand, level: u8, pages: &[Placed]) -> Vec<Placed> {
        let Some(basis) = errand.disk.and_then(|disk| disk.basis) else { return Vec::new() };
        let positions = pages.iter().map(|(position, _)| *position).collect();
        maps::pages_at(&self.pages, basis, level, &positions).await.unwrap_or_default()
    }

    pub(super) async fn unsealed(
        &self,
        errand: &Errand,
        pages: Vec<Placed>,
    ) -> Result<Vec<Placed>, LinkError> {
        crate::unsealed(&site_for(&self.site, errand.class), pages, errand.job.floor()).await
    }

    /// The leaves whose spans are wanted and whose branches are not sealed.
    pub(super) async fn leaves_in(
        self: &Arc<Self>,
        errand: &Errand,
        disk: Disk,
        is_wanted: impl Fn(Range<u64>) -> bool,
    ) -> Result<Vec<Placed>, LinkError> {
        let mut frontier = Vec::from_iter(disk.root.top.map(|top| (0, top)));
        for level in (1..=disk.root.level()).rev() {
            let width = FANOUT.pow(u32::from(level) - 1);
            frontier = children(self.open_branches(errand, level, frontier).await?, level)?;
            frontier.retain(|(position, _)| is_wanted(position * width..(position + 1) * width));
        }
        Ok(frontier)
    }
}

fn children(branches: Vec<(Placed, Chunk)>, level: u8) -> Result<Vec<Placed>, ReadError> {
    let below = branches.iter().map(|((position, _), page)| maps::children(page, level, *position));
    Ok(below.collect::<Result<Vec<_>, _>>()?.concat())
}
