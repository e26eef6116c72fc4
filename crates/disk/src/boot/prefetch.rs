//! Fetching ahead of a guest along its boot profile.

use std::collections::HashSet;
use std::ops::Range;

use format::profile::Profile;
use format::{Fingerprint, Root};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::watch;
use tree::ReadError;

use super::load;
use crate::DiskError;
use crate::disks::{Need, PREFETCHED_CHUNKS_MAX, Shared};
use crate::error::Backoff;
use crate::live::Attached;
use crate::record::Arriving;

const BATCH_CHUNKS: usize = 32;
/// A batch costs a call to each storage node that it touches, so later ones grow to this many
/// chunks for each node.
const BATCH_CHUNKS_PER_NODE: usize = 6;
const BATCHES_IN_FLIGHT: usize = 12;

impl Attached {
    /// Follows the profile a bounded way ahead of the guest, so that many disks booting at once
    /// do not push each other's chunks out of the cache before they are read. Never returns.
    pub(super) async fn keep_ahead(&self, profile: &Profile, progress: watch::Receiver<u64>) {
        let ranges: Vec<_> = profile.ranges().collect();
        let mut backoff = Backoff::default();
        loop {
            let (arriving, root) = {
                let state = self.state.lock();
                (state.arriving.clone(), state.root)
            };
            let fetching =
                prefetch(&self.shared, arriving.as_deref(), root, &ranges, progress.clone());
            match Box::pin(fetching).await {
                Ok(()) => return std::future::pending().await,
                Err(error) => backoff.after(&self.lease.disk, "prefetching", &error.into()).await,
            }
        }
    }
}

/// How far a prefetch may run ahead of its guest.
fn lead_bytes(shared: &Shared) -> u64 {
    shared.cache.capacity_bytes() / 8
}

pub(crate) async fn prewarm(
    shared: &Shared,
    arriving: Option<&Arriving>,
    root: Root,
    profile: Root,
) -> Result<(), DiskError> {
    let reader = shared.reader(arriving, Need::Ahead);
    let ranges: Vec<_> = load(&reader, profile).await?.boot_ranges().collect();
    // With no guest to follow, it ends at the lead.
    let (_, progress) = watch::channel(0);
    Ok(prefetch(shared, arriving, root, &ranges, progress).await?)
}

async fn prefetch(
    shared: &Shared,
    arriving: Option<&Arriving>,
    root: Root,
    ranges: &[Range<u64>],
    mut progress: watch::Receiver<u64>,
) -> Result<(), ReadError> {
    let (mut seen, mut bytes) = (HashSet::new(), 0);
    let mut batches: Vec<(u64, Vec<Fingerprint>)> = Vec::new();
    let reader = shared.reader(arriving, Need::Profile(0));
    let largest =
        (shared.site.storage_nodes().len() * BATCH_CHUNKS_PER_NODE).min(PREFETCHED_CHUNKS_MAX / 2);
    let room = |number: usize| (BATCH_CHUNKS << (2 * number.min(4))).min(largest).max(BATCH_CHUNKS);
    for extent in tree::extents(&reader, root, ranges).await? {
        if seen.insert(extent.chunk) {
            let room = room(batches.len().saturating_sub(1));
            match batches.last_mut() {
                Some((_, batch)) if batch.len() < room => batch.push(extent.chunk),
                _ => batches.push((bytes, vec![extent.chunk])),
            }
        }
        bytes += extent.length as u64;
    }
    drop(seen);
    let lead = lead_bytes(shared);
    let due = stream::unfold((batches.into_iter(), &mut progress), |(mut rest, progress)| async {
        let (preceded_by, batch) = rest.next()?;
        progress.wait_for(|read| preceded_by <= read + lead).await.ok()?;
        Some((Ok((preceded_by, batch)), (rest, progress)))
    });
    let fetch = |(preceded_by, batch): (u64, Vec<Fingerprint>)| async move {
        shared.prefetch(arriving, preceded_by, &batch).await
    };
    due.boxed().try_for_each_concurrent(BATCHES_IN_FLIGHT, fetch).await
}
