//! Carries out the tasks that a walk or a host gives this node.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::fetch::Errand;
use super::{LinkNode, survey};
use crate::calls::{Done, Leaves, Part, Task};
use crate::kin::lenders;
use crate::maps::{self, Listed};
use crate::metrics::{Counted, timed};
use crate::schedule::{Tier, Want, total_bytes};
use crate::walk::Kind;
use crate::wire::{Disk, Item};
use crate::{LinkError, room, site_for};

const SPAN: u64 = format::SPAN_BLOCKS as u64;
/// The memory that it takes to look a chunk up, and a usual leaf's chunks.
const CHUNK_SURVEY_BYTES: usize = 512;
const LEAF_SURVEY_BYTES: usize = 128 * CHUNK_SURVEY_BYTES;
/// A task looks up this many chunks at a time, since it may hand the rest back.
const LOOKED_UP_AT_ONCE: usize = 8192;
/// How often a host's prefetch looks whether staging has come to its last chunk.
const FOLLOW_EVERY: Duration = Duration::from_millis(30);
/// After a longer wait it looks less often, and is late by at most one part in this many.
const FOLLOW_LATE_ONE_IN: u32 = 8;
const FOLLOW_EVERY_MAX: Duration = Duration::from_millis(500);

impl LinkNode {
    pub(super) async fn run(
        self: &Arc<Self>,
        Task { transfer, class, part }: Task,
    ) -> Result<Done, LinkError> {
        let job = self.job(&transfer).await?;
        let by_id =
            Errand { job: job.clone(), class, tier: Tier::Ahead, disk: None, completes_bytes: 0 };
        let errand = |tier, disk: Disk| Errand { tier, disk: Some(disk), ..by_id.clone() };
        // A walk's tasks end with its connection. Those of a reader, which has no way to call them
        // off, end with the transfer.
        let ended = || LinkError::Unavailable(format!("job {} has ended", transfer.id));
        match part {
            Part::Chunks(ids) => {
                let wants = ids.into_iter().map(Want::by_id).collect();
                job.ended
                    .run_until_cancelled(self.bring(&by_id, wants))
                    .await
                    .ok_or_else(ended)??
            }
            Part::Lost(ids) => {
                self.bring(&by_id, ids.into_iter().map(Want::by_id).collect()).await?
            }
            Part::Ahead(ids, due) => {
                let wants = ids.into_iter().map(|id| Want { due, ..Want::by_id(id) });
                let following = self.follow_staging(&by_id, wants.collect());
                job.ended.run_until_cancelled(following).await.ok_or_else(ended)??;
            }
            Part::Pages(disk, level, pages) => {
                self.store_pages(&errand(Tier::Pages, disk), Tier::Pages, level, &pages).await?;
            }
            Part::Map(disk, spans, leaves_max) => {
                job.note(disk.into());
                self.map(&errand(Tier::Pages, disk), disk.root, spans, leaves_max).await?;
            }
            Part::Ranges(disk, ranges) => {
                job.note(disk.into());
                let (errand, surveying) =
                    (errand(Tier::Profile, disk), Counted::new(&job.surveys[class as usize], 1));
                let (wants, mut read) = (self.wants_in(&errand, disk.root, &ranges).await?, 0);
                let in_turn = |(_, want): (u64, Want)| {
                    read += want.bytes as u64;
                    Want { due: read - want.bytes as u64, ..want }
                };
                let wants = wants.into_iter().map(in_turn).collect();
                drop(surveying);
                self.bring(&errand, wants).await?;
            }
            Part::PatchPages(disk, listed) => {
                self.open_patches(&errand(Tier::Pages, disk), listed).await?;
            }
            Part::Patches(disk, listed) => {
                self.seal_patches(&errand(Tier::Sweep, disk), listed).await?
            }
            Part::Muster(disks) => return self.muster(&by_id, &disks).await.map(Done::Each),
            Part::Convoy(disks) => {
                let errand = Errand { tier: Tier::Sweep, ..by_id };
                return self.escort(&errand, &disks).await.map(Done::Each);
            }
            Part::Leaves(leaves) => {
                return self.seal_leaves(errand(Tier::Sweep, leaves.disk.walked()), leaves).await;
            }
        }
        Ok(Done::Whole(0))
    }

    /// Staging names chunks by place, which costs fewer bytes, and racing it would take its credit.
    async fn follow_staging(&self, errand: &Errand, mut wants: Vec<Want>) -> Result<(), LinkError> {
        let began = tokio::time::Instant::now();
        while errand.job.is_staging() {
            wants = self.lacking(errand, wants).await?;
            let Some(last) = wants.last() else { return Ok(()) };
            loop {
                let pause = began.elapsed() / FOLLOW_LATE_ONE_IN;
                tokio::time::sleep(pause.clamp(FOLLOW_EVERY, FOLLOW_EVERY_MAX)).await;
                if !errand.job.is_staging()
                    || self.lacking(errand, vec![last.clone()]).await?.is_empty()
                {
                    break;
                }
            }
        }
        self.bring(errand, wants).await
    }

    /// Seals patches, once their chunks are durable at the transfer's floor.
    async fn seal_patches(
        self: &Arc<Self>,
        errand: &Errand,
        listed: Vec<Listed>,
    ) -> Result<(), LinkError> {
        let patches = self.open_patches(errand, listed).await?;
        let wants = patches.iter().flat_map(|((number, _), patch)| {
            patch.extents().map(|change| survey::patched(errand, *number, change))
        });
        let mut wants = Vec::from_iter(wants);
        let blocks = patches.iter().filter_map(|(_, patch)| {
            Some(patch.changes.first()?.blocks().start..patch.changes.last()?.blocks().end)
        });
        self.drop_patched(errand, Vec::from_iter(blocks), &mut wants).await;
        self.bring(errand, wants).await?;
        let ids = Vec::from_iter(patches.iter().map(|((_, id), _)| *id));
        Ok(site_for(&self.site, errand.class).seal(&ids, errand.job.floor()).await?)
    }

    /// Seals leaves, once every chunk below them is durable at the transfer's floor.
    async fn seal_leaves(
        self: &Arc<Self>,
        mut errand: Errand,
        Leaves { disk, leaves: taken, is_repeat, is_relief }: Leaves,
    ) -> Result<Done, LinkError> {
        let job = errand.job.clone();
        job.is_first.store(!is_repeat, Relaxed);
        job.note(disk);
        let leaves = self.unsealed(&errand, taken.clone()).await?;
        self.store_pages(&errand, Tier::Pages, 0, &leaves).await?;
        self.surveyed.set_depth(room::depth(&self.site, errand.class));
        let room = self.surveyed.take(leaves.len() * LEAF_SURVEY_BYTES);
        let mut room = timed(errand.class, "survey", room).await;
        let (mut wants, alike) = self.wants_below(&errand, &leaves).await?;
        let blocks = leaves.iter().map(|(span, _)| span * SPAN..(span + 1) * SPAN);
        self.drop_patched(&errand, Vec::from_iter(blocks), &mut wants).await;
        room.resize(wants.len() * CHUNK_SURVEY_BYTES);
        let (mut wants, last) = self.first_lacking(&errand, wants).await?;
        drop(room);
        let enough = taken.iter().take_while(|(span, _)| *span <= last).count();
        if enough < taken.len() {
            return Ok(Done::TooMuch(enough));
        }
        // The source would read an unrelated chunk of the elder for each of these, and gain nothing.
        if disk.elder.is_some() && leaves.iter().all(|(span, _)| !alike.contains(span)) {
            errand.disk = Some(disk.disk);
            wants.iter_mut().for_each(|want| want.against = maps::Against::Nothing);
        }
        let (lacking_bytes, data_bytes) = (total_bytes(&wants), maps::data_bytes(&taken));
        let is_scattered = Kind::of(lacking_bytes, data_bytes) == Kind::Sparse;
        wants.iter_mut().for_each(|want| want.is_scattered = is_scattered);
        errand.completes_bytes = if is_relief { 0 } else { data_bytes };
        if lacking_bytes >= lenders::BYTES_MIN {
            self.kin.lenders.choose(&self.crew, &job.transfer.from, job.number, disk.disk).await;
        }
        self.fetch(&errand, wants).await?;
        site_for(&self.site, errand.class).seal(&maps::ids(&leaves), job.floor()).await?;
        Ok(Done::Whole(lacking_bytes))
    }

    /// What the site lacks of wants in order of span, up to the span that makes it too much for one
    /// task. Also returns that span.
    async fn first_lacking(
        &self,
        errand: &Errand,
        mut wants: Vec<Want>,
    ) -> Result<(Vec<Want>, u64), LinkError> {
        let span_of = |want: &Want| if let Item::At { span, .. } = want.item { span } else { 0 };
        let (mut lacking, mut room, mut last) = (Vec::new(), 2 * self.tuning.task_bytes, u64::MAX);
        while wants.first().is_some_and(|want| span_of(want) <= last) {
            let starts_span = |at: &usize| span_of(&wants[*at]) != span_of(&wants[at - 1]);
            let rest = wants.split_off(
                (LOOKED_UP_AT_ONCE..wants.len()).find(starts_span).unwrap_or(wants.len()),
            );
            for want in self.likely_lacking(errand, std::mem::replace(&mut wants, rest)).await? {
                room = room.saturating_sub(want.bytes as u64);
                last = last.min(if room == 0 { span_of(&want) } else { last });
                lacking.extend((span_of(&want) <= last).then_some(want));
            }
        }
        Ok((lacking, last))
    }
}
