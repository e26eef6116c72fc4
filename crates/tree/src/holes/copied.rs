//! Making again the missing chunks that a fold has only copied out of older ones.
//!
//! A fold copies each live slice of a chunk that is half overwritten into chunks of its own. Those
//! have new names, though nobody wrote their blocks. A site that has an earlier map has the older
//! chunk in the same place, and the name proves that the copy is right.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use format::{Change, Chunk, Extent, FANOUT, Fingerprint, Leaf, Page, Root};

use super::mask::bytes_of;
use super::{Stock, secured};
use crate::{ReadError, UpdateError};

const PAGES_AT_ONCE: usize = 64;

/// Stores each chunk of `map`'s leaves that the stock lacks, and that is part of one of `basis`'s.
pub async fn copy_again(stock: &dyn Stock, map: Root, basis: Root) -> Result<(), UpdateError> {
    let mut level = Vec::from_iter(map.top.map(|top| (0, top.page)));
    for _ in 0..map.level() {
        for some in std::mem::take(&mut level).chunks(PAGES_AT_ONCE) {
            for (position, page) in unsealed(stock, some).await? {
                let Page::Branch(branch) = page else { continue };
                let below = branch.children.into_iter();
                level
                    .extend(below.map(|(slot, it)| (position * FANOUT + u64::from(slot), it.page)));
            }
        }
    }
    for some in level.chunks(PAGES_AT_ONCE) {
        let as_leaf = |(span, page)| match page {
            Page::Leaf(leaf) => Some((span, leaf)),
            _ => None,
        };
        let leaves = unsealed(stock, some).await?.into_iter().filter_map(as_leaf).collect();
        match copy_into(stock, leaves, basis).await {
            // The basis may be damaged, or deleted and collected.
            Err(UpdateError::Read(ReadError::Missing(_))) => {}
            done => done?,
        }
    }
    Ok(())
}

/// Those of the pages that the stock has, and may lack something below.
async fn unsealed(
    stock: &dyn Stock,
    pages: &[(u64, Fingerprint)],
) -> Result<Vec<(u64, Page)>, UpdateError> {
    let sealed = stock.sealed(&Vec::from_iter(pages.iter().map(|(_, id)| *id))).await?;
    let mut pages = Vec::from_iter(pages.iter().zip(sealed).filter(|it| !it.1).map(|it| *it.0));
    let held = secured(stock, pages.iter().map(|(_, id)| *id).collect()).await?;
    pages.retain(|(_, id)| held.contains(id));
    let read = stock.pages(&Vec::from_iter(pages.iter().map(|(_, id)| *id))).await?;
    Ok(pages.iter().zip(read).map(|((position, _), page)| (*position, (*page).clone())).collect())
}

async fn copy_into(
    stock: &dyn Stock,
    mut leaves: BTreeMap<u64, Leaf>,
    basis: Root,
) -> Result<(), UpdateError> {
    let named = leaves.values().flat_map(|leaf| &leaf.extents).map(|it| it.chunk).collect();
    let held = secured(stock, named).await?;
    leaves.retain(|_, leaf| {
        leaf.extents.retain(|it| !held.contains(&it.chunk));
        !leaf.extents.is_empty()
    });
    let mut slices = Vec::new();
    for (span, old) in layers(stock, basis, &leaves).await? {
        let Some(whole) = place(&old) else { continue };
        for copy in leaves[&span].overlapping(whole.clone()) {
            let Some(part) = place(copy) else { continue };
            if whole.start <= part.start && part.end <= whole.end && 2 * part.len() <= whole.len() {
                let chunk_block = (part.start - whole.start) as u8;
                slices.push((copy.chunk, Extent { chunk_block, blocks: copy.chunk_blocks, ..old }));
            }
        }
    }
    let older = secured(stock, slices.iter().map(|(_, it)| it.chunk).collect()).await?;
    let older = crate::read::get(stock, &Vec::from_iter(older)).await?;
    let older = HashMap::<_, _>::from_iter(older.iter().map(|it| (it.id(), it.bytes())));
    let mut wanted = BTreeSet::from_iter(slices.iter().map(|(id, _)| *id));
    let cut = |(_, it): &(_, Extent)| Some(Chunk::data(it.slice(older.get(&it.chunk)?)?));
    let copies = slices.iter().filter_map(cut).filter(|copy| wanted.remove(&copy.id()));
    Ok(stock.put(copies.collect()).await?)
}

/// Every extent that `basis` has in these spans, also those that a patch hides: a fold copies them too.
async fn layers(
    stock: &dyn Stock,
    basis: Root,
    spans: &BTreeMap<u64, Leaf>,
) -> Result<Vec<(u64, Extent)>, ReadError> {
    if spans.is_empty() {
        return Ok(Vec::new());
    }
    let (ranges, mut all) = (Vec::from_iter(spans.keys().copied().map(bytes_of)), Vec::new());
    for (span, leaf) in crate::stored_leaves(stock, basis, &ranges).await? {
        all.extend(leaf.extents.into_iter().map(|extent| (span, extent)));
    }
    let mut listed = crate::patch_refs(stock, basis).await?;
    listed.retain(|patch| spans.range(patch.spans()).next().is_some());
    for change in crate::patches(stock, &listed).await?.into_iter().flat_map(|it| it.changes) {
        match change {
            Change::Data { span, extent } if spans.contains_key(&span) => all.push((span, extent)),
            _ => {}
        }
    }
    Ok(all)
}

/// The blocks of its span that all of the extent's chunk once covered.
fn place(extent: &Extent) -> Option<Range<usize>> {
    let start = usize::from(extent.block).checked_sub(extent.chunk_block.into())?;
    (!extent.is_bundled).then(|| start..start + usize::from(extent.chunk_blocks))
}
