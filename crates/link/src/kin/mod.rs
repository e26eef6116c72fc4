//! Finds chunks at the destination that probably share blocks with the ones it is about to ask for.
//!
//! The request carries short hashes of their blocks, and the source leaves out the blocks that match.
//! So the source need not hold them, and no round trip is added. A wrong guess costs the hashes.

pub mod lenders;
mod neighbours;
mod original;

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use format::{Fingerprint, Leaf, Root};
use site::Site;

use self::lenders::Lenders;
use self::neighbours::Neighbours;
use self::original::Originals;
use crate::code::block_hashes;
use crate::maps::{self, Against, Pages};
use crate::schedule::Want;
use crate::wire::{Disk, Item};

/// A search that takes longer is done without, since its chunks are claimed meanwhile.
const SEARCH_TIME_MAX: Duration = Duration::from_millis(250);
/// For one wanted chunk.
const LIKE_CHUNKS_MAX: usize = 4;

pub struct Kin {
    pages: Pages,
    neighbours: Neighbours,
    originals: Originals,
    pub lenders: Lenders,
}

impl Kin {
    pub fn new(site: Site, pages: Pages) -> Kin {
        Kin {
            originals: Originals::new(site, pages.clone()),
            pages,
            neighbours: Neighbours::default(),
            lenders: Lenders::default(),
        }
    }

    /// Has each chunk coded against those that are found for it, in place of the disk's basis.
    pub async fn find(&self, site: &Site, disk: Disk, sought: &mut [Want]) {
        let search = async {
            let like = self.like(disk, sought).await?;
            let ids = Vec::from_iter(BTreeSet::from_iter(like.iter().flatten().copied()));
            ids.first()?;
            let found = site.find(&ids).await.ok()?;
            let hashes: HashMap<_, _> = (found.iter().flatten())
                .map(|chunk| (chunk.id(), block_hashes(chunk.bytes())))
                .collect();
            let describe = |mut ids: Vec<Fingerprint>| {
                ids.retain(|id| hashes.contains_key(id));
                let hashes = ids.iter().flat_map(|id| &hashes[id]).copied().collect();
                (!ids.is_empty()).then_some(Against::Chunks { ids, hashes })
            };
            Some(Vec::from_iter(like.into_iter().map(describe)))
        };
        let found = tokio::time::timeout(SEARCH_TIME_MAX, search).await.ok().flatten();
        for (want, against) in sought.iter_mut().zip(found.unwrap_or_default()) {
            against.into_iter().for_each(|against| want.against = against);
        }
    }

    async fn like(&self, disk: Disk, sought: &[Want]) -> Option<Vec<Vec<Fingerprint>>> {
        let place = |item: &Item| match *item {
            Item::At { span, extent } => Some((span, usize::from(extent))),
            _ => None,
        };
        let plain = sought.iter().filter(|want| !matches!(want.against, Against::Runs(_)));
        let spans: BTreeSet<_> = plain.filter_map(|s| Some(place(&s.item)?.0)).collect();
        spans.first()?;
        let own = self.leaves(Some(disk.root), &spans).await;
        let earlier = match disk.basis {
            Some(basis) => Some(basis),
            None => self.originals.of(disk.root, &own).await,
        };
        let earlier = self.leaves(earlier, &spans).await;
        own.iter().for_each(|(span, leaf)| self.neighbours.learn(disk.root, *span, leaf));

        let like = |Want { id, item, .. }: &Want| {
            let (span, index) = place(item)?;
            let leaf = own.get(&span)?;
            let blocks = leaf.extents.get(index).filter(|it| !it.is_bundled)?.block_range();
            let there = earlier.get(&span).map_or(&[][..], |leaf| leaf.overlapping(blocks));
            // The source has a basis's very bytes, and does better with those than with hashes.
            if disk.basis.is_some() && !there.is_empty() {
                return None;
            }
            let mut like = Vec::new();
            let beside = self.neighbours.in_place_of(span, leaf, index);
            for other in there.iter().map(|extent| extent.chunk).chain(beside) {
                if other != *id && !like.contains(&other) && like.len() < LIKE_CHUNKS_MAX {
                    like.push(other);
                }
            }
            Some(like)
        };
        Some(sought.iter().map(|sought| like(sought).unwrap_or_default()).collect())
    }

    async fn leaves(&self, root: Option<Root>, spans: &BTreeSet<u64>) -> HashMap<u64, Leaf> {
        let Some(root) = root else { return HashMap::new() };
        let ranges = Vec::from_iter(spans.iter().copied().map(maps::span_range));
        tree::stored_leaves(&self.pages, root, &ranges)
            .await
            .unwrap_or_default()
            .into_iter()
            .collect()
    }
}
