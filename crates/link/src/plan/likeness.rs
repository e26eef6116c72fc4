//! Compares samples of many disks with many candidates, reading each page once for them all and
//! each level of the maps in one go.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;
use format::{Chunk, Extent, FANOUT, Fingerprint, Root};
use futures::future::join_all;
use tree::{ChunkSource, ReadError};

use super::basis::place;
use crate::maps;

/// A candidate must share one part in this many of the sampled blocks.
const SHARE_MIN: u64 = 50;
/// All that clones need, at about 5 KiB each. Disks with data in different places take more turns.
const PAGES_AT_ONCE: usize = 4096;

/// Some extents of a disk, with their spans, and the roots that it may be a clone of.
pub struct Sample {
    pub extents: Vec<(u64, Extent)>,
    pub candidates: Vec<Root>,
}

/// A page at a position of its level, and the numbers of the candidates that have it there.
type Visit = ((Fingerprint, u64), Vec<usize>);

/// For each sample, its candidate that has the most of its extents in the same place, and the first
/// of equals. A page that cannot be read shares nothing.
pub async fn closest(source: &dyn ChunkSource, samples: &[Sample]) -> Vec<Option<Root>> {
    // The spans at which each candidate is compared, and the samples that have each place.
    let mut spans = HashMap::<Root, BTreeSet<u64>>::default();
    let mut sharers = HashMap::<_, Vec<usize>>::default();
    for (index, Sample { extents, candidates }) in samples.iter().enumerate() {
        let sampled = Vec::from_iter(extents.chunk_by(|a, b| a.0 == b.0).map(|leaf| leaf[0].0));
        candidates.iter().for_each(|root| spans.entry(*root).or_default().extend(&sampled));
        for (span, extent) in extents {
            let sharers = sharers.entry(place(*span, extent)).or_default();
            if sharers.last() != Some(&index) {
                sharers.push(index);
            }
        }
    }
    let candidates = Vec::from_iter(spans);
    let mut shares = vec![vec![0; samples.len()]; candidates.len()];
    let leaves = leaves(source, &candidates).await;
    for_each_page(source, &leaves, |page, span, holders| {
        let mut shared = vec![0; samples.len()];
        for extent in maps::extents(page).unwrap_or_default() {
            for sample in sharers.get(&place(span, &extent)).into_iter().flatten() {
                shared[*sample] += u64::from(extent.blocks);
            }
        }
        for holder in holders {
            shares[*holder].iter_mut().zip(&shared).for_each(|(sum, blocks)| *sum += blocks);
        }
    })
    .await;

    let shares: HashMap<_, _> = candidates.iter().map(|(root, _)| root).zip(shares).collect();
    let best = |(index, Sample { extents, candidates }): (usize, &Sample)| {
        let sampled: u64 = extents.iter().map(|(_, extent)| u64::from(extent.blocks)).sum();
        let best = candidates.iter().rev().max_by_key(|root| shares[root][index])?;
        (shares[best][index] > sampled / SHARE_MIN).then_some(*best)
    };
    samples.iter().enumerate().map(best).collect()
}

/// The leaves that the candidates have at their spans.
async fn leaves(source: &dyn ChunkSource, candidates: &[(Root, BTreeSet<u64>)]) -> Vec<Visit> {
    let height = candidates.iter().map(|(root, _)| root.level()).max().unwrap_or(0);
    let mut visits = Vec::new();
    for level in (0..=height).rev() {
        // In order, so that a simulation replays.
        let (mut next, width) = (BTreeMap::<_, Vec<_>>::new(), FANOUT.pow(level.into()));
        let mut visit = |page, position: u64, holder: usize| {
            if candidates[holder].1.range(position * width..(position + 1) * width).next().is_some()
            {
                next.entry((page, position)).or_default().push(holder);
            }
        };
        for (holder, (root, _)) in candidates.iter().enumerate() {
            if let Some(top) = root.top.filter(|_| root.level() == level) {
                visit(top.page, 0, holder);
            }
        }
        for_each_page(source, &visits, |page, position, holders| {
            for (position, child) in maps::children(page, level + 1, position).unwrap_or_default() {
                holders.iter().for_each(|holder| visit(child.page, position, *holder));
            }
        })
        .await;
        visits = Vec::from_iter(next);
    }
    visits
}

/// Skips the pages that cannot be read.
async fn for_each_page(
    source: &dyn ChunkSource,
    visits: &[Visit],
    mut visit: impl FnMut(&Chunk, u64, &[usize]),
) {
    for window in visits.chunks(PAGES_AT_ONCE) {
        let ids = Vec::from_iter(window.iter().map(|((page, _), _)| *page));
        let pages: Vec<_> = match source.get(&ids).await {
            Ok(pages) => pages.into_iter().map(Some).collect(),
            // A candidate may have been deleted and collected since. The others still count.
            Err(ReadError::Missing(_) | ReadError::Unfound { .. }) => {
                let alone = ids.chunks(1).map(|id| async { source.get(id).await.ok()?.pop() });
                join_all(Vec::from_iter(alone)).await
            }
            Err(_) => Vec::new(),
        };
        for (page, ((_, position), holders)) in pages.iter().zip(window) {
            page.iter().for_each(|page| visit(page, *position, holders));
            // The whole takes tens of milliseconds, and this node may be serving guests.
            tokio::task::consume_budget().await;
        }
    }
}
