//! Finds a disk that both sites hold and that a new one resembles, such as the image it was cloned
//! from, when nobody has said which.
//!
//! A clone keeps its size, and most of its chunks stay where they were. So the candidates are this
//! site's pinned roots of the same size, and the best has the most chunks in the same place in a few
//! sampled leaves. Only those leaves cross the link, and they would have crossed anyway.

use std::collections::{BTreeSet, HashMap, HashSet};

use format::{Extent, Name, Root};
use futures::future::{join_all, ready};
use futures::{StreamExt, stream};
use site::{Pin, Site};
use tree::{ChunkSource, ReadError};

use super::spread;
use crate::crew::Crew;
use crate::maps::{self, Pages, Placed};
use crate::wire::{Disk, Holds};

const SAMPLED_LEAVES: usize = 24;
const SAMPLED_BRANCHES: usize = 4;
/// Of each size. With more, the search may miss the best.
const CANDIDATES_MAX: usize = 128;
const CANDIDATES_AT_ONCE: usize = 8;
/// A candidate must share one part in this many of the sampled blocks.
const SHARE_MIN: u64 = 50;

/// Gives a basis to each disk that has none, if there is a good one. `source` reads their pages.
pub async fn infer(crew: &Crew, from: &Name, source: &dyn ChunkSource, disks: &mut [Disk]) {
    let mut orphans: Vec<_> =
        disks.iter_mut().filter(|disk| disk.basis.is_none() && disk.root.level() > 0).collect();
    if orphans.is_empty() {
        return;
    }
    let sizes = orphans.iter().map(|disk| disk.root.size).collect();
    let (candidates, pages) = (candidates(crew, from, sizes).await, Pages::new(crew.site.bulk()));
    let searches = orphans.iter_mut().map(|disk| async {
        disk.basis = best(source, &pages, disk.root, &alike(&candidates, disk.root)).await;
    });
    join_all(Vec::from_iter(searches)).await;
}

/// The complete roots that are pinned here, by size and then the likeliest base first.
pub async fn pinned(site: &Site) -> Vec<Root> {
    let pins = site.catalog().list::<Pin>("").await.unwrap_or_default();
    let mut pinned: HashMap<Root, usize> = HashMap::new();
    let complete = pins.into_iter().filter(|(_, pin)| pin.covered_by.is_none());
    for root in complete.flat_map(|(_, pin)| pin.roots).filter(|root| root.top.is_some()) {
        *pinned.entry(root).or_default() += 1;
    }
    // A base tends to be pinned often, and to hold less than its clones.
    let mut roots = Vec::from_iter(pinned.keys().copied());
    roots
        .sort_by_key(|root| (root.size, std::cmp::Reverse(pinned[root]), root.data_bytes(), *root));
    roots
}

/// Those of `roots` that `root` may be a clone of.
pub fn alike(roots: &[Root], root: Root) -> Vec<Root> {
    let alike = roots.iter().filter(|other| other.size == root.size && **other != root);
    alike.take(CANDIDATES_MAX).copied().collect()
}

/// Complete roots of these sizes that are pinned here and that the source has too.
async fn candidates(crew: &Crew, from: &Name, sizes: BTreeSet<u64>) -> Vec<Root> {
    let mut roots = pinned(&crew.site).await;
    roots.retain(|root| sizes.contains(&root.size));
    let shared = roots.chunk_by(|a, b| a.size == b.size).map(|alike| async move {
        let alike = &alike[..alike.len().min(CANDIDATES_MAX)];
        let tops = alike.iter().filter_map(|root| Some(root.top?.page)).collect();
        let held = crew.relay(from, &Holds(tops)).await.unwrap_or_default();
        Vec::from_iter(alike.iter().zip(held).filter(|(_, held)| *held).map(|(root, _)| *root))
    });
    join_all(Vec::from_iter(shared)).await.concat()
}

async fn best(
    source: &dyn ChunkSource,
    pages: &Pages,
    root: Root,
    candidates: &[Root],
) -> Option<Root> {
    candidates.first()?;
    closest(pages, &sample(source, root, SAMPLED_LEAVES).await.ok()?, candidates).await
}

/// The candidate that has the most of the sampled extents in the same place, and the first of equals.
pub async fn closest(pages: &Pages, sample: &[(u64, Extent)], candidates: &[Root]) -> Option<Root> {
    let spans: BTreeSet<_> = sample.iter().map(|(span, _)| *span).collect();
    let spans = &Vec::from_iter(spans.into_iter().map(maps::span_range));
    let places: &HashSet<_> = &sample.iter().map(|(span, extent)| place(*span, extent)).collect();
    let share = |candidate: Root| async move {
        let leaves = tree::leaves(pages, candidate, spans).await.unwrap_or_default();
        let extents = leaves
            .iter()
            .flat_map(|(span, leaf)| leaf.extents.iter().map(move |extent| (*span, extent)));
        let shared = extents.filter(|(span, extent)| places.contains(&place(*span, extent)));
        (shared.map(|(_, extent)| u64::from(extent.blocks)).sum::<u64>(), Some(candidate))
    };
    let least = sample.iter().map(|(_, extent)| u64::from(extent.blocks)).sum::<u64>() / SHARE_MIN;
    let shares = stream::iter(Vec::from_iter(candidates.iter().copied().map(share)));
    let better = |best: (u64, _), next: (u64, _)| ready(if next.0 > best.0 { next } else { best });
    shares.buffered(CANDIDATES_AT_ONCE).fold((least, None), better).await.1
}

/// Equal for two slices of one chunk that lies at one place.
pub fn place(span: u64, extent: &Extent) -> (u64, u64) {
    (maps::basis_range(span, extent).start, extent.chunk.prefix())
}

/// The extents of some leaves spread over the disk's data, with their spans.
pub async fn sample(
    source: &dyn ChunkSource,
    root: Root,
    count: usize,
) -> Result<Vec<(u64, Extent)>, ReadError> {
    let mut frontier: Vec<Placed> = Vec::from_iter(root.top.map(|top| (0, top)));
    for level in (1..=root.level()).rev() {
        let branches = spread(&std::mem::take(&mut frontier), SAMPLED_BRANCHES);
        for (page, (position, _)) in source.get(&maps::ids(&branches)).await?.iter().zip(branches) {
            frontier.extend(maps::children(page, level, position)?);
        }
    }
    let (leaves, mut extents) = (spread(&frontier, count), Vec::new());
    for (page, (span, _)) in source.get(&maps::ids(&leaves)).await?.iter().zip(leaves) {
        extents.extend(maps::extents(page)?.into_iter().map(|extent| (span, extent)));
    }
    Ok(extents)
}
