//! Taking out of a map the lost chunks that its patches have covered. No byte changes.

use std::collections::{BTreeMap, BTreeSet};

use async_trait::async_trait;
use format::{BLOCK_BYTES, Change, Chunk, Fingerprint, Root};

use super::blocks::{Blocks, Fresh};
use super::fill::patches_around;
use super::mask::bytes_of;
use super::{Stock, secured};
use crate::{ChunkSource, ReadError, UpdateError};

const SPANS_AT_ONCE: usize = 64;

/// Reads what the stock has yet to fetch, too.
struct Fetching<'a>(&'a dyn Stock);

#[async_trait]
impl ChunkSource for Fetching<'_> {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let held = secured(self.0, ids.iter().copied().collect()).await;
        let held = held.map_err(|error| ReadError::Unavailable(error.to_string()))?;
        match ids.iter().find(|id| !held.contains(id)) {
            Some(id) => Err(ReadError::Missing(*id)),
            None => self.0.get(ids).await,
        }
    }
}

/// Gives each span that names such a chunk a leaf with its patches applied. Nothing is sealed.
pub async fn shed(stock: &dyn Stock, root: Root) -> Result<Root, UpdateError> {
    let mut named = BTreeMap::<u64, BTreeSet<Fingerprint>>::new();
    let (source, mut zeroed) = (&Fetching(stock), Vec::new());
    for listed in crate::patch_refs(source, root).await? {
        for change in crate::patches(source, &[listed]).await?.remove(0).changes {
            match change {
                Change::Data { span, extent } => {
                    _ = named.entry(span).or_default().insert(extent.chunk)
                }
                Change::Zeros(it) => {
                    zeroed.push(it.start * BLOCK_BYTES as u64..it.end * BLOCK_BYTES as u64)
                }
            }
        }
    }
    let zeroed = Vec::from_iter(rangemap::RangeSet::from_iter(zeroed));
    for (span, _) in crate::leaf_refs(source, root, &zeroed).await? {
        named.entry(span).or_default();
    }
    let chunks =
        |blocks: &Blocks| BTreeSet::from_iter(blocks.0.iter().flatten().map(|it| it.chunk));
    let (mut fresh, mut leaves) = (Fresh::default(), BTreeMap::new());
    for some in Vec::from_iter(named).chunks(SPANS_AT_ONCE) {
        let ranges = Vec::from_iter(some.iter().map(|(span, _)| bytes_of(*span)));
        let stored = BTreeMap::from_iter(crate::stored_leaves(source, root, &ranges).await?);
        let shown = BTreeMap::from_iter(crate::leaves(source, root, &ranges).await?);
        let covered = Vec::from_iter(some.iter().map(|(span, patched)| {
            let shown = Blocks::of(shown.get(span));
            (*span, &(patched | &chunks(&Blocks::of(stored.get(span)))) - &chunks(&shown), shown)
        }));
        let held = secured(stock, covered.iter().flat_map(|it| it.1.clone()).collect()).await?;
        for (span, _, shown) in covered.iter().filter(|(_, ids, _)| !ids.is_subset(&held)) {
            leaves.insert(*span, shown.encode(&mut fresh));
        }
    }
    if leaves.is_empty() {
        return Ok(root);
    }
    let patches = patches_around(stock, root, &leaves, &mut fresh).await?;
    stock.put(fresh.into_chunks()).await?;
    let shed = crate::repatch(stock, stock, root, leaves, patches).await?;
    Ok(Root { holes: root.holes, ..shed })
}
