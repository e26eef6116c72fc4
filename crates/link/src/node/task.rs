//! Turns a part of a disk into the chunks that this site lacks, and fetches them.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use format::{BLOCK_BYTES, Chunk, Extent, Leaf, SPAN_BYTES};
use tree::{ChunkSource, ReadError};

use super::fetch::Errand;
use super::flight::Want;
use super::queue::Tier;
use super::{Job, LinkNode};
use crate::calls::{Complete, Completed, Order, Part, Task};
use crate::maps::{self, Against, Placed};
use crate::metrics::timed;
use crate::walk::Kind;
use crate::wire::{Disk, Item};
use crate::{Class, LinkError, site_for};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// The memory that it takes to look a chunk up, and a usual leaf's chunks.
const CHUNK_SURVEY_BYTES: usize = 512;
const LEAF_SURVEY_BYTES: usize = 128 * CHUNK_SURVEY_BYTES;
/// A task looks up this many chunks at a time, since it may hand the rest back.
const LOOKED_UP_AT_ONCE: usize = 8192;
/// How often a host's prefetch looks whether staging has come to its last chunk.
const FOLLOW_EVERY: Duration = Duration::from_millis(30);

/// Counts towards its job's progress for as long as its task is unfinished.
struct Ahead<'a>(&'a Job, u64);

impl Ahead<'_> {
    fn add(&mut self, bytes: u64) {
        self.1 += bytes;
        self.0.ahead_bytes.fetch_add(bytes, Relaxed);
    }
}

impl Drop for Ahead<'_> {
    fn drop(&mut self) {
        self.0.ahead_bytes.fetch_sub(self.1, Relaxed);
    }
}

impl LinkNode {
    pub(super) async fn take_on(&self, order: &Order) -> Result<Arc<Job>, LinkError> {
        let job = self.job(&order.transfer).await?;
        job.pairing.lanes(order.class).warm(self, &job.pairing, self.crew.nodes().await?.len());
        Ok(job)
    }

    pub(super) async fn run(
        self: &Arc<Self>,
        Task { order, part }: Task,
    ) -> Result<u64, LinkError> {
        let job = self.take_on(&order).await?;
        let errand = |tier, disk| Errand { job: job.clone(), class: order.class, tier, disk };
        if let Part::Map(disk, _) | Part::Ranges(disk, _) = &part {
            job.note_basis(*disk);
        }
        match part {
            Part::Chunks(ids) => {
                self.bring(&errand(Tier::Profile, None), ids.into_iter().map(Want::by_id).collect())
                    .await
            }
            Part::Ahead(ids, read_first) => {
                let wants = ids.into_iter().map(|id| Want { due: read_first, ..Want::by_id(id) });
                self.follow_staging(&errand(Tier::Profile, None), wants.collect()).await
            }
            Part::Map(disk, leaves_max) => {
                self.map(&errand(Tier::Pages, Some(disk)), disk, leaves_max).await.map(|()| 0)
            }
            Part::Pages(disk, level, pages) => {
                self.bring_pages(&errand(Tier::Pages, Some(disk)), level, &pages).await.map(|_| 0)
            }
            Part::Patches(disk, listed) => {
                self.complete_patches(&errand(Tier::Sweep, Some(disk)), listed).await
            }
            Part::Ranges(disk, ranges) => {
                let errand = errand(Tier::Profile, Some(disk));
                let survey = (order.class == Class::Boot).then(|| job.surveys.clone());
                let wants = self.wants_in(&errand, disk, &ranges).await?;
                let wants = in_turn(wants.into_iter().map(|(_, want)| want));
                self.bring_shared(&errand, wants, survey).await
            }
        }
    }

    /// Returns how many bytes were lacking.
    pub(super) async fn bring(
        self: &Arc<Self>,
        errand: &Errand,
        wants: Vec<Want>,
    ) -> Result<u64, LinkError> {
        let wants = self.lacking(errand, wants).await?;
        let bytes = total_bytes(&wants);
        self.fetch(errand, wants, |_| ()).await.map(|()| bytes)
    }

    /// As [`Self::bring`], leaving to this job's other tasks the chunks that they have taken on.
    /// `survey` is dropped once it is known what is lacking.
    async fn bring_shared(
        self: &Arc<Self>,
        errand: &Errand,
        wants: Vec<Want>,
        survey: Option<Arc<()>>,
    ) -> Result<u64, LinkError> {
        let (share, wants, others) = errand.job.shares[errand.class as usize].take(wants);
        let wants = self.lacking(errand, wants).await?;
        drop(survey);
        let bytes = total_bytes(&wants);
        self.fetch(errand, wants, |_| ()).await?;
        share.finish();
        Ok(bytes + self.bring(errand, others.left_undone().await).await?)
    }

    /// Staging names chunks by place, which costs fewer bytes, and racing it would take its credit.
    async fn follow_staging(
        self: &Arc<Self>,
        errand: &Errand,
        mut wants: Vec<Want>,
    ) -> Result<u64, LinkError> {
        while errand.job.is_staging() {
            wants = self.lacking(errand, wants).await?;
            let Some(last) = wants.last() else { return Ok(0) };
            loop {
                tokio::time::sleep(FOLLOW_EVERY).await;
                if !errand.job.is_staging()
                    || self.lacking(errand, vec![last.clone()]).await?.is_empty()
                {
                    break;
                }
            }
        }
        self.bring_shared(errand, wants, None).await
    }

    /// The basis's leaves where these lie, by span, if they are sealed at the transfer's floor. Their
    /// chunks need no look-up, and after a small change those are nearly all of a leaf's.
    async fn vouchers(&self, errand: &Errand, leaves: &[Placed]) -> HashMap<u64, Chunk> {
        let Some(basis) = errand.disk.and_then(|disk| disk.basis) else { return HashMap::new() };
        let (site, floor) = (site_for(&self.site, errand.class), errand.job.floor());
        let pages = self.pages.for_class(errand.class);
        maps::sealed_at(&site, &pages, basis, 0, leaves, floor).await.into_iter().collect()
    }

    /// The chunks in `ranges` that no seal covers, in that order and each with its offset.
    pub(super) async fn wants_in(
        self: &Arc<Self>,
        errand: &Errand,
        disk: Disk,
        ranges: &[Range<u64>],
    ) -> Result<Vec<(u64, Want)>, LinkError> {
        let within = |range: &Range<u64>| range.start..range.end.min(disk.root.size);
        let ranges = &Vec::from_iter(ranges.iter().map(within));
        let spans: BTreeSet<u64> = ranges.iter().flat_map(spans_of).collect();
        let (leaves, patched) = tokio::try_join!(
            self.unsealed_leaves(errand, disk, &spans),
            self.patched_in(errand, disk, ranges),
        )?;
        let in_range = |(range, mut wants): (&Range<u64>, Vec<_>)| {
            wants.extend(wants_of(errand, &leaves, std::slice::from_ref(range)));
            wants.sort_by_key(|(offset, _)| *offset);
            wants
        };
        Ok(ranges.iter().zip(patched).flat_map(in_range).collect())
    }

    /// Makes the leaves of `spans` durable, and reads those that no seal covers.
    async fn unsealed_leaves(
        self: &Arc<Self>,
        errand: &Errand,
        disk: Disk,
        spans: &BTreeSet<u64>,
    ) -> Result<HashMap<u64, Leaf>, LinkError> {
        let frontier =
            self.leaves_in(errand, disk, |below| spans.range(below).next().is_some()).await?;
        let (unsealed, ()) = tokio::try_join!(
            self.unsealed(errand, frontier.clone()),
            self.store_pages(errand, Tier::Pages, 0, &frontier),
        )?;
        let (pages, mut leaves) =
            (self.read_pages(&errand.job, &maps::ids(&unsealed)).await?, HashMap::new());
        for (page, (span, _)) in pages.iter().zip(unsealed) {
            leaves.insert(span, Leaf { extents: maps::extents(page)? });
        }
        Ok(leaves)
    }

    /// As [`Self::lacking`] for wants in order of span, but may leave out the spans after the one
    /// in which they come to `bytes`.
    async fn first_lacking(
        &self,
        errand: &Errand,
        mut wants: Vec<Want>,
        bytes: u64,
    ) -> Result<Vec<Want>, LinkError> {
        let (mut lacking, mut seen) = (Vec::new(), HashSet::new());
        wants.retain(|want| seen.insert(want.id));
        while !wants.is_empty() && total_bytes(&lacking) < bytes.max(1) {
            let starts_span = |at: &usize| span_of(&wants[*at]) != span_of(&wants[at - 1]);
            let end = (LOOKED_UP_AT_ONCE..wants.len()).find(starts_span).unwrap_or(wants.len());
            let rest = wants.split_off(end);
            lacking.extend(self.lacking(errand, std::mem::replace(&mut wants, rest)).await?);
        }
        Ok(lacking)
    }

    /// Seals leaves, once every chunk below them is durable at the transfer's floor.
    pub(super) async fn complete(
        self: &Arc<Self>,
        request: Complete,
    ) -> Result<Completed, LinkError> {
        let Complete {
            order, disk, leaves: mut taken, lacking_bytes_max, basis_is_sibling, ..
        } = request;
        let job = self.take_on(&order).await?;
        job.is_first.store(!request.is_repeat, Relaxed);
        // Guesses go anywhere on the disk, and an elder is only known to have arrived here.
        if !basis_is_sibling {
            job.note_basis(disk);
        }
        let errand = &mut Errand { job, class: order.class, tier: Tier::Sweep, disk: Some(disk) };
        let mut leaves = self.unsealed(errand, taken.clone()).await?;
        self.store_pages(errand, Tier::Pages, 0, &leaves).await?;
        let room = self.rooms[order.class as usize].surveyed.take(leaves.len() * LEAF_SURVEY_BYTES);
        let mut room = timed(order.class, "survey", room).await;
        let (ids, for_class) = (maps::ids(&leaves), self.pages.for_class(errand.class));
        let (vouchers, pages) = tokio::join!(self.vouchers(errand, &leaves), for_class.get(&ids));
        let pages = match pages {
            Err(ReadError::Missing(_)) => self.read_pages(&errand.job, &ids).await?,
            pages => pages?,
        };
        let (mut wants, mut alike) = (Vec::new(), BTreeSet::new());
        for (page, (span, _)) in pages.iter().zip(&leaves) {
            let voucher = vouchers.get(span).and_then(|page| maps::extents(page).ok());
            let voucher = Leaf { extents: voucher.unwrap_or_default() };
            for (index, extent) in maps::extents(page)?.iter().enumerate() {
                let beneath = voucher.overlapping(extent.block_range());
                if beneath.iter().all(|old| old.chunk != extent.chunk) {
                    wants.push(want(errand, *span, index, extent));
                } else {
                    alike.insert(*span);
                }
            }
        }
        drop((pages, vouchers));
        room.resize(wants.len() * CHUNK_SURVEY_BYTES);
        let mut wants = self.first_lacking(errand, wants, lacking_bytes_max).await?;
        // A chunk is wanted where it first appears, so the leaves that stay keep all of theirs.
        if let Some(last) = span_reaching(&wants, lacking_bytes_max) {
            wants.retain(|want| span_of(want) <= Some(last));
            wants.shrink_to_fit();
            leaves.retain(|(span, _)| *span <= last);
            taken.retain(|(span, _)| *span <= last);
        }
        drop(room);
        // The source would read an unrelated chunk for each of these, and gain nothing.
        if basis_is_sibling && leaves.iter().all(|(span, _)| !alike.contains(span)) {
            errand.disk = Some(Disk { basis: None, ..disk });
            wants.iter_mut().for_each(|want| want.against = Against::Nothing);
        }
        let data_bytes: u64 = taken.iter().map(|(_, leaf)| leaf.blocks * BLOCK).sum();
        let (lacking_bytes, mut ahead) = (total_bytes(&wants), Ahead(&errand.job, 0));
        ahead.add(data_bytes.saturating_sub(lacking_bytes));
        let is_scattered = Kind::of(lacking_bytes, data_bytes) == Kind::Sparse;
        wants.iter_mut().for_each(|want| want.is_scattered = is_scattered);
        self.fetch(errand, wants, |bytes| ahead.add(bytes.min(data_bytes - ahead.1))).await?;
        site_for(&self.site, errand.class).seal(&maps::ids(&leaves), errand.job.floor()).await?;
        Ok(Completed { leaves: taken.len(), lacking_bytes })
    }
}

fn spans_of(range: &Range<u64>) -> Range<u64> {
    range.start / SPAN_BYTES..range.end.div_ceil(SPAN_BYTES)
}

/// The chunks that `leaves` have in `ranges`, in that order and each with its offset.
pub(super) fn wants_of(
    errand: &Errand,
    leaves: &HashMap<u64, Leaf>,
    ranges: &[Range<u64>],
) -> Vec<(u64, Want)> {
    let mut wants = Vec::new();
    for (range, span) in
        ranges.iter().flat_map(|range| spans_of(range).map(move |span| (range, span)))
    {
        for (index, extent) in leaves.get(&span).iter().flat_map(|leaf| &leaf.extents).enumerate() {
            let start = span * SPAN_BYTES + u64::from(extent.block) * BLOCK;
            if start < range.end && range.start < start + u64::from(extent.blocks) * BLOCK {
                wants.push((start, want(errand, span, index, extent)));
            }
        }
    }
    wants
}

fn span_of(want: &Want) -> Option<u64> {
    if let Item::At { span, .. } = want.item { Some(span) } else { None }
}

/// The span in which the wants, which are in order of span, come to add up to `bytes`.
fn span_reaching(wants: &[Want], bytes: u64) -> Option<u64> {
    let mut sum = 0;
    span_of(wants.iter().find(|want| {
        sum += want.bytes as u64;
        sum >= bytes
    })?)
}

fn want(errand: &Errand, span: u64, index: usize, extent: &Extent) -> Want {
    want_as(errand, Item::At { span, extent: index as u16 }, span, extent)
}

/// Names a chunk by its place, which is `item`, if the source is known to hold the disk.
pub(super) fn want_as(errand: &Errand, item: Item, span: u64, extent: &Extent) -> Want {
    let want =
        Want { bytes: usize::from(extent.chunk_blocks) * BLOCK_BYTES, ..Want::by_id(extent.chunk) };
    let Some(disk) = errand.disk else { return want };
    let against =
        disk.basis.map_or(Against::Nothing, |_| Against::Range(maps::basis_range(span, extent)));
    Want { item, against, ..want }
}

/// Marks chunks as being read in this order.
fn in_turn(wants: impl Iterator<Item = Want>) -> Vec<Want> {
    let mut read = 0;
    let mark = |want: Want| {
        let due = read;
        read += want.bytes as u64;
        Want { due, ..want }
    };
    wants.map(mark).collect()
}

fn total_bytes(wants: &[Want]) -> u64 {
    wants.iter().map(|want| want.bytes as u64).sum()
}
