//! Brings what lies around a guest's miss, nearest first.
//!
//! All of it has to cross anyway, so a wrong guess costs only the time of whatever it displaced.

use std::ops::Range;
use std::sync::Arc;

use format::{Chunk, Fingerprint, Root, SPAN_BYTES};
use futures::future::OptionFuture;
use tokio_util::sync::CancellationToken;
use tree::{ChunkSource, ReadError};

use super::fetch::Errand;
use super::flight::Want;
use super::queue::Tier;
use super::task::wants_of;
use super::{Job, LinkNode};
use crate::calls::Miss;
use crate::wire::Disk;
use crate::{Class, Guide, LinkError};

/// Guests read forwards more than backwards, so distance behind a read counts this many times.
const BEHIND_WEIGHT: u64 = 4;
/// What follows a read this closely is probably the rest of its file.
pub const NEXT_BYTES: u64 = 256 << 10;
/// As much of that as the link carries in this time goes ahead of boot sets. Every guest that waits
/// for its boot set pays for a wrong guess, and only one gains by a right one.
const LEADING_S: f64 = 0.005;
const LEADING_BYTES_MIN: u64 = 64 << 10;
/// The boot class reaches as far as the link carries in this time, up to a limit.
const BESIDE_S: f64 = 0.02;
const BESIDE_BYTES_MAX: u64 = 2 << 20;
/// Bulk reaches this far, around this many of each job's latest faults.
const BULK_BYTES: u64 = 2 * SPAN_BYTES;
const FAULTS_MAX: usize = 16;
/// Faults this close together count as one.
const FAULT_CELL_BYTES: u64 = 1 << 20;
/// Of one job. Any more unforeseen reads get only what they ask for.
pub const GUESSES_MAX: usize = 256;

/// Reads pages as quickly as a guest would get them.
struct Urgently<'a>(&'a Arc<LinkNode>, &'a Arc<Job>);

#[async_trait::async_trait]
impl ChunkSource for Urgently<'_> {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let pages = self.0.read_pages(self.1, ids).await;
        pages.map_err(|error| ReadError::Unavailable(error.to_string()))
    }
}

impl LinkNode {
    /// Leaves out the first `hurried` bytes after the read. Nothing here can fail the guest, and the
    /// walk brings these chunks anyway.
    pub(super) fn bring_around(
        self: &Arc<Self>,
        job: &Arc<Job>,
        miss: &Miss,
        hurried: u64,
        rate: f64,
    ) {
        let Miss { root, read, guide } = miss.clone();
        let Ok(slot) = job.guesses.clone().try_acquire_owned() else { return };
        let (node, job) = (self.clone(), job.clone());
        self.spawn(async move {
            let further =
                (guide == Guide::Lost).then(|| node.further(job.clone(), root, read.start));
            let beside = async {
                _ = node.beside(&job, root, &read, hurried..reach(guide, rate), rate).await;
                drop(slot);
            };
            tokio::join!(beside, OptionFuture::from(further));
        });
    }

    /// In the boot class, for these distances from the read.
    async fn beside(
        self: &Arc<Self>,
        job: &Arc<Job>,
        root: Root,
        read: &Range<u64>,
        Range { start: hurried, end: reach }: Range<u64>,
        rate: f64,
    ) -> Result<(), LinkError> {
        if reach <= hurried {
            return Ok(());
        }
        let behind = if reach > NEXT_BYTES { reach / BEHIND_WEIGHT } else { 0 };
        let errand = errand(job.clone(), Class::Boot, Tier::Next, root);
        let ranges = either_side(read, behind, reach);
        let leaves =
            tree::stored_leaves(&Urgently(self, job), root, &ranges).await?.into_iter().collect();
        let mut next = by_distance(read, wants_of(&errand, &leaves, &ranges));
        next.retain(|want| want.due >= hurried);
        let leading = ((rate * LEADING_S) as u64).clamp(LEADING_BYTES_MIN, NEXT_BYTES);
        let rest = next.split_off(next.partition_point(|want| want.due < leading));
        let later = Errand { tier: Tier::Beside, ..errand.clone() };
        tokio::try_join!(self.bring(&errand, next), self.bring(&later, rest)).map(drop)
    }

    /// As bulk.
    async fn further(self: &Arc<Self>, job: Arc<Job>, root: Root, offset: u64) {
        let (cell, superseded) = (offset / FAULT_CELL_BYTES, CancellationToken::new());
        {
            let mut faults = job.faults.lock();
            if faults.iter().any(|fault| (fault.0, fault.1) == (root, cell)) {
                return;
            }
            if faults.len() == FAULTS_MAX {
                faults.pop_front();
            }
            faults.push_back((root, cell, superseded.clone().drop_guard()));
        }
        let (errand, read) = (errand(job, Class::Bulk, Tier::NearFault, root), offset..offset);
        let fetch = async {
            let ranges = either_side(&read, BULK_BYTES / BEHIND_WEIGHT, BULK_BYTES);
            let wants = self.wants_in(&errand, Disk { root, basis: None }, &ranges).await?;
            self.bring(&errand, by_distance(&read, wants)).await
        };
        _ = superseded.run_until_cancelled(fetch).await;
    }
}

fn reach(guide: Guide, rate: f64) -> u64 {
    match guide {
        Guide::Strayed => NEXT_BYTES,
        Guide::Lost => ((rate * BESIDE_S) as u64).clamp(NEXT_BYTES, BESIDE_BYTES_MAX),
    }
}

fn either_side(read: &Range<u64>, behind: u64, ahead: u64) -> Vec<Range<u64>> {
    let sides =
        [read.end..read.end.saturating_add(ahead), read.start.saturating_sub(behind)..read.start];
    sides.into_iter().filter(|range| !range.is_empty()).collect()
}

/// Orders chunks, given with their offsets, by how soon after `read` they may be needed.
fn by_distance(read: &Range<u64>, wants: Vec<(u64, Want)>) -> Vec<Want> {
    let mark = |(at, want): (u64, Want)| {
        let behind = read.start.saturating_sub(at).saturating_mul(BEHIND_WEIGHT);
        Want { due: at.saturating_sub(read.end).max(behind), ..want }
    };
    let mut wants = Vec::from_iter(wants.into_iter().map(mark));
    wants.sort_by_key(|want| want.due);
    wants
}

/// `root` is a disk as it arrived, so the source holds it.
fn errand(job: Arc<Job>, class: Class, tier: Tier, root: Root) -> Errand {
    let basis = job.bases.lock().get(&root).copied();
    Errand { job, class, tier, disk: Some(Disk { root, basis }) }
}
