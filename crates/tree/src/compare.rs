//! How much a map has that an earlier one lacks, from the two maps alone.

use std::collections::HashSet;

use format::{BLOCK_BYTES, CHUNK_BLOCKS_MAX, Page, PageRef, Root};

use crate::{ChunkSource, ReadError};

const CHUNK_BLOCKS: u64 = CHUNK_BLOCKS_MAX as u64;

/// A page, and the other page that the basis has in its place.
type Change = (PageRef, Option<PageRef>);

/// About how many bytes of chunks `root` names that `basis` does not name in the same place. It
/// follows at most `sampled` pages of each level down, and counts a new patch whole.
pub async fn added_bytes(
    source: &dyn ChunkSource,
    root: Root,
    basis: Root,
    sampled: usize,
) -> Result<u64, ReadError> {
    let old_top = basis.top.filter(|_| basis.level() == root.level());
    let mut changes = Vec::from_iter(root.top.and_then(|top| change(top, old_top)));
    // How many pages each that is read stands for, and the blocks of all those.
    let (mut scale, mut blocks) = (1.0, 0.0);
    while !changes.is_empty() {
        let some = Vec::from_iter(changes.iter().step_by(changes.len().div_ceil(sampled)).copied());
        scale *= changes.len() as f64 / some.len() as f64;
        let both = some.iter().flat_map(|(new, old)| [*new].into_iter().chain(*old));
        let mut pages = source.pages(&Vec::from_iter(both.map(|it| it.page))).await?.into_iter();
        changes.clear();
        for (listed, old) in some {
            let (new, old) = (pages.next(), old.and_then(|_| pages.next()));
            let mut known = HashSet::<_>::from_iter(old.iter().flat_map(|old| old.children()));
            let added: u64 = match (new.as_deref(), old.as_deref()) {
                (Some(Page::Leaf(leaf)), _) => {
                    let added = leaf.extents.iter().filter(|extent| known.insert(extent.chunk));
                    added.map(|extent| u64::from(extent.chunk_blocks)).sum()
                }
                (Some(Page::Branch(branch)), old) => {
                    let old_child = |slot| match old {
                        Some(Page::Branch(old)) => old.children.get(slot).copied(),
                        _ => None,
                    };
                    let children = branch.children.iter();
                    changes.extend(children.filter_map(|(slot, it)| change(*it, old_child(slot))));
                    // A patch's count includes zeros, and it names at most a chunk for each change.
                    let added = branch.patches.iter().filter(|patch| known.insert(patch.page));
                    added.map(|it| it.blocks.min(u64::from(it.changes) * CHUNK_BLOCKS)).sum()
                }
                _ => return Err(ReadError::Malformed(listed.page)),
            };
            blocks += scale * added as f64;
        }
    }
    Ok((blocks * BLOCK_BYTES as f64) as u64)
}

fn change(new: PageRef, old: Option<PageRef>) -> Option<Change> {
    old.is_none_or(|old| old.page != new.page).then_some((new, old))
}
