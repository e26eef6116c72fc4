//! Brings what lies around a guest's miss, nearest first.
//!
//! All of it has to cross anyway, so a wrong guess costs only the time of whatever it displaced.

use std::ops::Range;
use std::sync::Arc;

use format::{Root, SPAN_BYTES};
use tokio_util::sync::CancellationToken;

use super::fetch::Errand;
use super::flight::Want;
use super::queue::Tier;
use super::{Job, LinkNode};
use crate::calls::{FAULT_CELL_BYTES, Fault, GetRate};
use crate::wire::Disk;
use crate::{Class, LinkError};

/// Guests read forwards more than backwards, so distance behind a read counts this many times.
const BEHIND_WEIGHT: u64 = 4;
/// What follows a read this closely is likelier to be needed next than any boot set.
const NEXT_BYTES: u64 = 256 << 10;
/// The boot class reaches as far as the link carries in this time, up to a limit.
const BESIDE_S: f64 = 0.02;
const BESIDE_BYTES_MAX: u64 = 2 << 20;
/// Bulk reaches this far, around this many of each job's latest faults.
const BULK_BYTES: u64 = 2 * SPAN_BYTES;
const FAULTS_MAX: usize = 16;

impl LinkNode {
    /// In the boot class, for a read that the guest's profile did not foresee.
    pub(super) async fn beside(
        self: &Arc<Self>,
        job: Arc<Job>,
        root: Root,
        read: Range<u64>,
    ) -> Result<(), LinkError> {
        let (_, rate) = self.crew.call_first(&GetRate(job.transfer.from.clone())).await?;
        let reach = ((rate.unwrap_or(0.0) * BESIDE_S) as u64).clamp(NEXT_BYTES, BESIDE_BYTES_MAX);
        let errand = errand(job, Class::Boot, Tier::Next, root);
        let behind = if reach > NEXT_BYTES { reach / BEHIND_WEIGHT } else { 0 };
        let mut next = self.around(&errand, root, read.clone(), (behind, reach)).await?;
        let rest = next.split_off(next.partition_point(|want| want.due < NEXT_BYTES));
        let later = Errand { tier: Tier::Beside, ..errand.clone() };
        tokio::try_join!(self.bring(&errand, next), self.bring(&later, rest)).map(drop)
    }

    /// As bulk, for any miss.
    pub(super) async fn fault(self: Arc<Self>, Fault { transfer, root, offset }: Fault) {
        let Ok(job) = self.job(&transfer).await else { return };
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
        let errand = errand(job, Class::Bulk, Tier::NearFault, root);
        self.clone().spawn(async move {
            let fetch = async {
                let reach = (BULK_BYTES / BEHIND_WEIGHT, BULK_BYTES);
                self.bring(&errand, self.around(&errand, root, offset..offset, reach).await?).await
            };
            // The walk will bring these chunks anyway.
            _ = superseded.run_until_cancelled(fetch).await;
        });
    }

    async fn around(
        self: &Arc<Self>,
        errand: &Errand,
        root: Root,
        read: Range<u64>,
        (behind, ahead): (u64, u64),
    ) -> Result<Vec<Want>, LinkError> {
        let mut ranges = vec![
            read.end..read.end.saturating_add(ahead),
            read.start.saturating_sub(behind)..read.start,
        ];
        ranges.retain(|range| !range.is_empty());
        let found = self.wants_in(errand, Disk { root, basis: None }, &ranges).await?;
        let by_distance = |(at, want): (u64, Want)| {
            let behind = read.start.saturating_sub(at).saturating_mul(BEHIND_WEIGHT);
            Want { due: at.saturating_sub(read.end).max(behind), ..want }
        };
        let mut wants = Vec::from_iter(found.into_iter().map(by_distance));
        wants.sort_by_key(|want| want.due);
        Ok(wants)
    }
}

/// `root` is a disk as it arrived, so the source holds it.
fn errand(job: Arc<Job>, class: Class, tier: Tier, root: Root) -> Errand {
    let basis = job.bases.lock().get(&root).copied().flatten();
    Errand { job, class, tier, disk: Some(Disk { root, basis }) }
}
