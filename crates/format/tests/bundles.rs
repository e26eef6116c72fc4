//! Bundles, and the pages that name them.

use bytes::Bytes;
use format::bundle::{Run, tie, untie};
use format::{BLOCK_BYTES, Page, Patch};
use proptest::prelude::*;

fn runs() -> [Run; 2] {
    let run = |first_block, bytes: Vec<u8>| Run { first_block, bytes: bytes.into() };
    [run(5, vec![1; BLOCK_BYTES]), run(1030, vec![2; 2 * BLOCK_BYTES])]
}

/// These bytes are a stored format.
#[test]
fn a_bundle_and_its_entries_keep_their_form() {
    let (chunk, changes) = tie(&runs());
    let mut contents = b"FSB1\x02\x05\x01\x80\x08\x02".to_vec();
    contents.resize(BLOCK_BYTES, 0);
    assert_eq!(chunk.bytes()[..], [&contents[..], &runs()[0].bytes, &runs()[1].bytes].concat());
    assert_eq!(untie(chunk.bytes()).unwrap(), runs());

    let (patch, id) = (Patch { changes }, *chunk.id().as_bytes());
    let (_, page) = patch.encode().unwrap();
    let entry = |block: u64, slice: [u8; 3]| [&block.to_le_bytes()[..], &slice, &id].concat();
    let wanted = [vec![2, 255], entry(5, [1, 1, 132]), entry(1030, [2, 2, 132])].concat();
    assert_eq!(page.bytes()[..], wanted);
    for ((_, _, extent), run) in patch.extents().zip(runs()) {
        assert_eq!(extent.slice(chunk.bytes()), Some(run.bytes));
    }
    let shares: usize = patch.extents().map(|(_, _, extent)| extent.share().1).sum();
    assert!(shares.abs_diff(chunk.bytes().len()) < 2);
    assert_eq!(Page::decode(&page), Ok(Page::Patch(patch)));
}

proptest! {
    /// A guest can write a block that looks like a bundle's contents.
    #[test]
    fn any_contents_give_runs_that_fill_the_chunk_or_none(
        entries in prop::collection::vec((prop_oneof![0..2000u64, any::<u64>()], 0..4u8), 0..4),
    ) {
        let mut bytes = postcard::to_extend(&entries, b"FSB1".to_vec()).unwrap();
        bytes.resize(4 * BLOCK_BYTES, 0);
        if let Some(runs) = untie(&Bytes::from(bytes)) {
            prop_assert_eq!(runs.iter().flat_map(Run::blocks).count(), 3);
            prop_assert!(runs.iter().flat_map(Run::blocks).is_sorted_by(|a, b| a < b));
        }
    }
}
