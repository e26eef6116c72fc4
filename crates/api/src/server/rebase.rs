//! Expresses a span's new bytes as changes to its earlier leaf, so that an update stores, and a
//! later transfer sends, only the blocks that differ.

use std::collections::HashMap;

use format::{BLOCK_BYTES, Chunk, Extent, Fingerprint, Leaf, SPAN_BLOCKS};

/// A span is cut afresh once its slices keep this many times their own blocks alive.
const WASTE_MAX: u64 = 3;

pub type Chunks = HashMap<Fingerprint, Chunk>;

/// The extents of `fresh` whose bytes cannot be known from `parent`, with their positions.
pub fn changed<'a>(parent: &'a Leaf, fresh: &'a Leaf) -> impl Iterator<Item = (u16, &'a Extent)> {
    let is_new = |extent: &Extent| parent.overlapping(extent.block_range()) != [*extent];
    (0..).zip(&fresh.extents).filter(move |(_, extent)| is_new(extent))
}

/// The chunks of `parent` that [`rebase`] has to compare with.
pub fn replaced(parent: &Leaf, fresh: &Leaf) -> Vec<Fingerprint> {
    let old = changed(parent, fresh).flat_map(|(_, new)| parent.overlapping(new.block_range()));
    let mut ids: Vec<_> = old.map(|extent| extent.chunk).collect();
    ids.sort_unstable();
    ids.dedup();
    ids
}

/// A leaf with the bytes of `fresh`, and the chunks that it adds to `parent`'s. `chunks` holds
/// those of the [`changed`] extents. A [`replaced`] one that it lacks counts as different.
pub fn rebase(parent: &Leaf, fresh: &Leaf, chunks: &Chunks) -> (Leaf, Vec<Chunk>) {
    let mut leaf = parent.clone();
    let mut gap_start = 0;
    for extent in &fresh.extents {
        leaf.zero(gap_start..extent.block_range().start);
        gap_start = extent.block_range().end;
    }
    leaf.zero(gap_start..SPAN_BLOCKS);

    let mut runs: Vec<(usize, Vec<u8>)> = Vec::new();
    for block in changed(parent, fresh).flat_map(|(_, extent)| extent.block_range()) {
        let new = block_of(fresh, block, chunks).expect("changed extents came with their chunks");
        if block_of(parent, block, chunks) == Some(new) {
            continue;
        }
        match runs.last_mut() {
            Some((start, bytes)) if *start + bytes.len() / BLOCK_BYTES == block => {
                bytes.extend_from_slice(new);
            }
            _ => runs.push((block, new.to_vec())),
        }
    }
    let added = runs.into_iter().flat_map(|(at, bytes)| leaf.overwrite(at, bytes.into())).collect();

    let kept: HashMap<_, _> = leaf.extents.iter().map(Extent::share).collect();
    if (kept.into_values().sum::<usize>() / BLOCK_BYTES) as u64 > WASTE_MAX * leaf.blocks() {
        let sent = changed(parent, fresh).map(|(_, extent)| chunks[&extent.chunk].clone());
        return (fresh.clone(), sent.collect());
    }
    (leaf, added)
}

fn block_of<'a>(leaf: &Leaf, block: usize, chunks: &'a Chunks) -> Option<&'a [u8]> {
    let extent = leaf.overlapping(block..block + 1).first()?.clip(block..block + 1)?;
    chunks.get(&extent.chunk)?.bytes().chunks(BLOCK_BYTES).nth(extent.chunk_block.into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Each block repeats one number, and 0 makes it a zero block.
    fn cut(blocks: &[u16]) -> (Leaf, Vec<Chunk>) {
        let bytes = blocks.iter().map(|number| number.to_le_bytes().repeat(BLOCK_BYTES / 2));
        Leaf::cut(bytes.collect::<Vec<_>>().concat().into())
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn updates_keep_the_bytes_and_store_only_what_differs(
            nights in prop::collection::vec(
                prop::collection::vec((0..200usize, 1..12usize, 0..3u16), 0..12), 1..8),
        ) {
            let mut blocks: Vec<u16> = (1..=200).collect();
            let (mut leaf, first) = cut(&blocks);
            let mut stored: Chunks = first.into_iter().map(|chunk| (chunk.id(), chunk)).collect();
            for (night, writes) in (1..).zip(nights) {
                let before = blocks.clone();
                for (at, length, kind) in writes {
                    for (block, number) in blocks.iter_mut().enumerate().skip(at).take(length) {
                        *number = kind * (1000 * night + block as u16);
                    }
                }
                let (fresh, chunks) = cut(&blocks);
                let sent = changed(&leaf, &fresh).map(|(i, _)| chunks[usize::from(i)].clone());
                let old = replaced(&leaf, &fresh).into_iter().map(|id| stored[&id].clone());
                let known = sent.chain(old).map(|chunk| (chunk.id(), chunk)).collect();
                let (next, added) = rebase(&leaf, &fresh, &known);

                let differing = blocks.iter().zip(&before).filter(|(a, b)| a != b && **a != 0);
                let added_bytes: usize = added.iter().map(|chunk| chunk.bytes().len()).sum();
                prop_assert!(next == fresh || added_bytes == differing.count() * BLOCK_BYTES);
                stored.extend(added.into_iter().map(|chunk| (chunk.id(), chunk)));
                for (block, number) in blocks.iter().enumerate() {
                    let read = block_of(&next, block, &stored).map(|b| [b[0], b[1]]);
                    prop_assert_eq!(read, (*number != 0).then(|| number.to_le_bytes()));
                }
                leaf = next;
            }
        }
    }
}
