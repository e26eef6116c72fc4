//! Stored formats. A value here changes only with a new format version and a migration.

use bytes::Bytes;
use format::{BLOCK_BYTES, Branch, Chunk, Fingerprint, Leaf, Packed, Page, Root};

const LEAF: &[u8] = include_bytes!("golden/leaf.v1");
const BRANCH: &[u8] = include_bytes!("golden/branch.v1");
const PACKED: &[u8] = include_bytes!("golden/packed.v1");

/// A hundred blocks of noise with a hole, and a last block that is not whole.
fn disk() -> Bytes {
    let mut bytes = vec![0; 100 * BLOCK_BYTES - 7];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes[40 * BLOCK_BYTES..43 * BLOCK_BYTES].fill(0);
    bytes.into()
}

fn text() -> Chunk {
    Chunk::data("flockshift chunk".repeat(512).into())
}

#[test]
fn the_same_bytes_give_the_same_pages() {
    let (leaf, _) = Leaf::cut(disk());
    let (leaf_ref, leaf_page) = leaf.encode().unwrap();
    let branch = Branch::new(1, [(0, leaf_ref), (200, leaf_ref)].into());
    let (top, branch_page) = branch.encode().unwrap();
    assert_eq!(leaf_page.bytes(), LEAF);
    assert_eq!(branch_page.bytes(), BRANCH);
    assert_eq!(Page::decode(&leaf_page), Ok(Page::Leaf(leaf)));
    assert_eq!(Page::decode(&branch_page), Ok(Page::Branch(branch)));

    let root = serde_json::to_string(&Root::new(1 << 30, Some(top))).unwrap();
    assert_eq!(root, include_str!("golden/root.v1.json"));
}

#[test]
fn a_stored_chunk_opens() {
    assert_eq!(Packed::from_bytes(PACKED.into()).open(text().id()), Ok(text()));
}

#[test]
fn data_cannot_pass_for_a_page() {
    let block = Bytes::from([LEAF, &vec![0; BLOCK_BYTES - LEAF.len()]].concat());
    assert!(Page::decode(&Chunk::data(block)).is_err());
    let mut relabelled = *Fingerprint::of_data(LEAF).as_bytes();
    relabelled[31] |= 1;
    assert!(Chunk::verify(Fingerprint::from_bytes(relabelled), LEAF.into()).is_err());
}
