//! Finds a disk that both sites hold and that a new one resembles, such as the image it was cloned
//! from, when nobody has said which.
//!
//! A clone keeps its size, and most of its chunks stay where they were. So the candidates are this
//! site's pinned roots of the same size, and the best has the most chunks in the same place in a few
//! sampled leaves. Only those leaves cross the link, and they would have crossed anyway.

use std::collections::{BTreeSet, HashMap};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

use format::{Chunk, Extent, Fingerprint, Name, Root};
use futures::future::{join_all, try_join_all};
use site::{Pin, Site};
use tree::{ChunkSource, ReadError};

use super::at_common_places;
use super::likeness::{self, Sample};
use crate::crew::Crew;
use crate::maps::{self, Pages, Placed};
use crate::wire::{Disk, Holds};

const SAMPLED_LEAVES: usize = 24;
const SAMPLED_BRANCHES: usize = 4;
/// Of each size. With more, the search may miss the best.
const CANDIDATES_MAX: usize = 128;
/// About a page of the catalog. A year of snapshots is hundreds, and would hold up every first copy.
const HISTORY_ROOTS_MAX: usize = 30_000;
/// A longer list of pinned roots is kept, for this long for each, so that reading it takes a small,
/// fixed share of a node's time however many copies begin. A basis that it lacks only costs bytes.
const FRESH_ROOTS_MAX: usize = 1000;
const LIFE_PER_ROOT: Duration = Duration::from_micros(500);
const PROMPT_PAGES_MAX: usize = 8;

/// Gives a basis to each disk that has none, if there is a good one. `source` reads their pages.
pub async fn infer(crew: &Crew, from: &Name, source: &dyn ChunkSource, disks: &mut [Disk]) {
    let mut orphans: Vec<_> =
        disks.iter_mut().filter(|disk| disk.basis.is_none() && disk.root.level() > 0).collect();
    if orphans.is_empty() {
        return;
    }
    let pinned = crew.pinned.get(&crew.site).await;
    orphans.retain(|disk| !alike(&pinned, disk.root).is_empty());
    let sizes = orphans.iter().map(|disk| disk.root.size).collect();
    // With no candidate these branches are not wasted: the search for families reads them next.
    let chosen = orphans.iter().map(|disk| sampled_leaves(source, disk.root, SAMPLED_LEAVES));
    let (candidates, chosen) =
        tokio::join!(candidates(crew, from, &pinned, sizes), join_all(Vec::from_iter(chosen)));
    let samples = orphans.iter().zip(chosen).map(|(disk, leaves)| {
        let (candidates, leaves) = (alike(&candidates, disk.root), leaves.unwrap_or_default());
        async move {
            let extents = match candidates.is_empty() {
                true => Vec::new(),
                false => read_leaves(source, leaves).await.unwrap_or_default(),
            };
            Sample { extents, candidates }
        }
    });
    let samples = join_all(Vec::from_iter(samples)).await;
    for (disk, basis) in orphans.into_iter().zip(likeness::closest(&crew.site, &samples).await) {
        disk.basis = basis;
    }
}

/// The complete roots that are pinned here, but for most of a long history, by size and then the likeliest base first.
#[derive(Default)]
pub struct Pinned(tokio::sync::Mutex<Option<(Instant, Arc<[Root]>)>>);

impl Pinned {
    pub async fn get(&self, site: &Site) -> Arc<[Root]> {
        let (asked, mut kept) = (Instant::now(), self.0.lock().await);
        if let Some((_, roots)) = kept.as_ref().filter(|(expires, _)| asked < *expires) {
            return roots.clone();
        }
        let (began, (roots, count)) = (Instant::now(), read_pinned(site).await);
        let life = LIFE_PER_ROOT * if count > FRESH_ROOTS_MAX { count as u32 } else { 0 };
        kept.insert((began + life, roots.into())).1.clone()
    }
}

/// Also returns how many were read, with repeats.
async fn read_pinned(site: &Site) -> (Vec<Root>, usize) {
    let read = |tx: catalog::Txn| async move {
        let (mut pinned, mut history) = (HashMap::<Root, usize>::new(), 0);
        let count = |key: String, pin: Pin| {
            if key.starts_with(Pin::FORMER) {
                return ControlFlow::Break(());
            }
            history += if key.starts_with(Pin::HISTORY) { pin.roots.len() } else { 0 };
            let whole =
                pin.roots.iter().filter(|root| root.top.is_some() && pin.covered_by.is_none());
            whole.for_each(|root| *pinned.entry(*root).or_default() += 1);
            if history < HISTORY_ROOTS_MAX {
                ControlFlow::Continue(())
            } else {
                ControlFlow::Break(())
            }
        };
        tx.scan("", count).await.map(|()| pinned)
    };
    let pinned = site.catalog().transact(read).await.unwrap_or_default();
    // A base tends to be pinned often, and to hold less than its clones.
    let mut roots = Vec::from_iter(pinned.keys().copied());
    roots.sort_by_cached_key(|root| {
        (root.size, std::cmp::Reverse(pinned[root]), root.data_bytes(), *root)
    });
    (roots, pinned.values().sum())
}

/// Those of `roots`, which are in order of size, that `root` may be a clone of.
pub fn alike(roots: &[Root], root: Root) -> Vec<Root> {
    of_size(roots, root.size).filter(|other| *other != root).take(CANDIDATES_MAX).collect()
}

fn of_size(roots: &[Root], size: u64) -> impl Iterator<Item = Root> {
    let from = &roots[roots.partition_point(|root| root.size < size)..];
    from.iter().copied().take_while(move |root| root.size == size)
}

/// Those of `roots` that have one of these sizes and that the source has too.
async fn candidates(crew: &Crew, from: &Name, roots: &[Root], sizes: BTreeSet<u64>) -> Vec<Root> {
    let of_size = |size| shared(crew, from, of_size(roots, size).take(CANDIDATES_MAX).collect());
    join_all(Vec::from_iter(sizes.into_iter().map(of_size))).await.concat()
}

/// Those of `roots`, none of them empty, that the source has too.
pub async fn shared(crew: &Crew, from: &Name, roots: Vec<Root>) -> Vec<Root> {
    if roots.is_empty() {
        return roots;
    }
    let tops = roots.iter().filter_map(|root| Some(root.top?.page)).collect();
    let held = crew.relay(from, &Holds(tops)).await.unwrap_or_default();
    roots.into_iter().zip(held).filter(|(_, held)| *held).map(|(root, _)| root).collect()
}

/// The candidate that has the most of the sampled extents in the same place, and the first of equals.
pub async fn closest(pages: &Pages, sample: &[(u64, Extent)], candidates: &[Root]) -> Option<Root> {
    let sample = Sample { extents: sample.to_vec(), candidates: candidates.to_vec() };
    likeness::closest(&Promptly(pages), &[sample]).await[0]
}

/// Reads in parts, all at once. In a large, busy site [`Pages`] lets a long read wait for company,
/// and three such waits would use up the time that a piece has to find its kin.
struct Promptly<'a>(&'a Pages);

#[async_trait::async_trait]
impl ChunkSource for Promptly<'_> {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let parts = ids.chunks(PROMPT_PAGES_MAX).map(|part| self.0.get(part));
        Ok(try_join_all(Vec::from_iter(parts)).await?.concat())
    }
}

/// Equal for two slices of one chunk that lies at one place.
pub fn place(span: u64, extent: &Extent) -> (u64, u64) {
    (maps::basis_range(span, extent).start, extent.chunk.prefix())
}

/// The extents of some leaves spread over the disk's data, with their spans. Disks are sampled in
/// the same places as far as they can be, and a smaller sample is part of a larger one.
pub async fn sample(
    source: &dyn ChunkSource,
    root: Root,
    count: usize,
) -> Result<Vec<(u64, Extent)>, ReadError> {
    read_leaves(source, sampled_leaves(source, root, count).await?).await
}

async fn sampled_leaves(
    source: &dyn ChunkSource,
    root: Root,
    count: usize,
) -> Result<Vec<Placed>, ReadError> {
    let open =
        |_, branches: Vec<_>| maps::read(source, at_common_places(&branches, SAMPLED_BRANCHES));
    Ok(at_common_places(&maps::descend(root, 0, |_| true, open).await?, count))
}

async fn read_leaves(
    source: &dyn ChunkSource,
    leaves: Vec<Placed>,
) -> Result<Vec<(u64, Extent)>, ReadError> {
    let mut extents = Vec::new();
    for (span, page) in maps::read(source, leaves).await? {
        extents.extend(maps::extents(&page)?.into_iter().map(|extent| (span, extent)));
    }
    Ok(extents)
}

#[cfg(test)]
#[path = "basis_tests.rs"]
mod tests;
