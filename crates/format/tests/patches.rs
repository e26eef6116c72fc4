//! Patches against a plain table of blocks.

use std::collections::BTreeMap;

use format::{Branch, Change, Extent, Fingerprint, Leaf, Page, PageRef, Patch, SPAN_BLOCKS};
use proptest::prelude::*;

const SPAN: u64 = SPAN_BLOCKS as u64;
const SPANS: u64 = 3;

/// Data is cut short at the end of its span.
fn change(number: usize, (start, blocks, is_data): (u64, u64, bool)) -> Change {
    if !is_data {
        return Change::Zeros(start..(start + blocks * blocks).min(SPANS * SPAN));
    }
    let (block, blocks) = ((start % SPAN) as u16, blocks.min(SPAN - start % SPAN) as u8);
    let chunk = Fingerprint::of_data(&number.to_le_bytes());
    let extent = Extent::whole(block, blocks, chunk);
    Change::Data { span: start / SPAN, extent }
}

fn table(leaves: &BTreeMap<u64, Leaf>) -> BTreeMap<u64, (Fingerprint, u8)> {
    let mut table = BTreeMap::new();
    for (span, leaf) in leaves {
        for extent in &leaf.extents {
            let blocks = extent.block_range().map(|block| span * SPAN + block as u64);
            table.extend(blocks.zip((extent.chunk_block..).map(|at| (extent.chunk, at))));
        }
    }
    table
}

proptest! {
    #[test]
    fn merged_patches_do_what_their_changes_did_in_turn(
        changes in prop::collection::vec((0..SPANS * SPAN, 1..=32u64, prop::bool::weighted(0.8)), 1..300),
        per_patch in 1..40usize,
    ) {
        let changes = Vec::from_iter(changes.into_iter().enumerate().map(|(n, at)| change(n, at)));
        let mut wanted = BTreeMap::new();
        for change in &changes {
            wanted.retain(|block, _| !change.blocks().contains(block));
            if let Change::Data { extent, .. } = change {
                wanted.extend(change.blocks().zip((0..).map(|at| (extent.chunk, at))));
            }
        }
        let add = |older: Patch, change: &Change| Patch { changes: vec![change.clone()] }.over(&older);
        let patches = Vec::from_iter(changes.chunks(per_patch).map(|some| some.iter().fold(Patch::default(), add)));
        let merged = patches.iter().fold(Patch::default(), |older, newer| newer.over(&older));
        for patches in [patches, merged.paginate()] {
            let mut leaves = BTreeMap::new();
            for patch in patches {
                prop_assert_eq!(Page::decode(&patch.encode().unwrap().1), Ok(Page::Patch(patch.clone())));
                (0..SPANS).for_each(|span| patch.apply(span..span + 1, &mut leaves));
            }
            prop_assert_eq!(&table(&leaves), &wanted);
        }
    }
}

#[test]
fn the_same_changes_give_the_same_pages() {
    let changes =
        vec![change(0, (5, 3, true)), change(1, (1000, 9, false)), change(2, (2047, 1, true))];
    let (listed, patch) = Patch { changes }.encode().unwrap();
    let leaf = PageRef { page: Fingerprint::of_page(b"leaf"), blocks: 7 };
    let top = Branch { level: 1, children: [(1, leaf)].into(), patches: vec![listed] };
    let (_, encoded) = top.encode().unwrap();
    assert_eq!(patch.bytes(), &include_bytes!("golden/patch.v2")[..]);
    assert_eq!(encoded.bytes(), &include_bytes!("golden/top.v2")[..]);
    assert_eq!(Page::decode(&encoded), Ok(Page::Branch(top)));
}
