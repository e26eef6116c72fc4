//! How much some maps have that earlier ones lack, from the maps alone.

use std::collections::HashSet;

use format::{BLOCK_BYTES, CHUNK_BLOCKS_MAX, Extent, Fingerprint, Page, PageRef, Root};
use futures::future::try_join_all;
use parking_lot::Mutex;

use crate::{ChunkSource, ReadError};

const CHUNK_BLOCKS: u64 = CHUNK_BLOCKS_MAX as u64;

/// A page, and the other page that the basis has in its place.
type Change = (PageRef, Option<PageRef>);

/// About how many bytes of chunks the roots name that their bases do not name in the same place.
///
/// It follows at most `sampled` pages of each level of each map down, and counts a new patch whole.
/// Clones are sampled in the same places, so what they share counts once.
pub async fn added_bytes(
    source: &dyn ChunkSource,
    roots_and_bases: &[(Root, Option<Root>)],
    sampled: usize,
) -> Result<u64, ReadError> {
    let counted = &Mutex::default();
    let each =
        roots_and_bases.iter().map(|&(root, basis)| added(source, root, basis, sampled, counted));
    Ok(try_join_all(Vec::from_iter(each)).await?.into_iter().fold(0, u64::saturating_add))
}

async fn added(
    source: &dyn ChunkSource,
    root: Root,
    basis: Option<Root>,
    sampled: usize,
    counted: &Mutex<HashSet<(usize, (Fingerprint, u8))>>,
) -> Result<u64, ReadError> {
    let old_top = basis.filter(|basis| basis.level() == root.level()).and_then(|basis| basis.top);
    let mut changes = Vec::from_iter(root.top.and_then(|top| change(top, old_top)));
    // How many pages each that is read stands for, and the blocks of all those.
    let (mut scale, mut blocks) = (1.0, 0.0);
    while !changes.is_empty() {
        let some = Vec::from_iter(changes.iter().step_by(changes.len().div_ceil(sampled)).copied());
        scale *= changes.len() as f64 / some.len() as f64;
        let both = some.iter().flat_map(|(new, old)| [*new].into_iter().chain(*old));
        let mut pages = source.pages(&Vec::from_iter(both.map(|it| it.page))).await?.into_iter();
        changes.clear();
        for (place, (listed, old)) in some.into_iter().enumerate() {
            let (new, old) = (pages.next(), old.and_then(|_| pages.next()));
            let known = HashSet::<_>::from_iter(old.iter().flat_map(|old| old.children()));
            let is_new =
                |part @ (id, _)| !known.contains(&id) && counted.lock().insert((place, part));
            let added: u64 = match (new.as_deref(), old.as_deref()) {
                (Some(Page::Leaf(leaf)), _) => {
                    let added = leaf.extents.iter().map(Extent::share).filter(|it| is_new(it.0));
                    (added.map(|(_, bytes)| bytes).sum::<usize>() / BLOCK_BYTES) as u64
                }
                (Some(Page::Branch(branch)), old) => {
                    let old_child = |slot| match old {
                        Some(Page::Branch(old)) => old.children.get(slot).copied(),
                        _ => None,
                    };
                    let children = branch.children.iter();
                    changes.extend(children.filter_map(|(slot, it)| change(*it, old_child(slot))));
                    // A patch's count includes zeros, and it names at most a chunk for each change.
                    let added = branch.patches.iter().filter(|patch| is_new((patch.page, 0)));
                    added.map(|it| it.blocks.min(it.change_count() * CHUNK_BLOCKS)).sum()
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
