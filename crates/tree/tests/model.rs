//! Maps against a plain table of blocks.

use std::collections::BTreeMap;

use bytes::Bytes;
use format::{BLOCK_BYTES, Page, Root, SPAN_BLOCKS, SPAN_BYTES};
use futures::executor::block_on;
use proptest::prelude::*;
use tree::{ChunkSink, Memory};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// Spans on both sides of the boundaries between branches, at two levels.
const SPANS: [u64; 6] = [0, 1, 255, 256, 65_535, 65_536];

fn noise(length: usize) -> Bytes {
    (0..length).map(|at| (at * 31 + at / 4093) as u8).collect()
}

async fn write(store: &Memory, root: Root, span: u64, block: usize, bytes: Bytes) -> Root {
    let whole = span * SPAN_BYTES..(span + 1) * SPAN_BYTES;
    let old = tree::leaves(store, root, &[whole]).await.unwrap().pop();
    let mut leaf = old.unwrap_or_default().1;
    let mut chunks = leaf.overwrite(block, bytes);
    let (page, encoded) = leaf.encode().unzip();
    chunks.extend(encoded);
    store.put(chunks).await.unwrap();
    tree::update(store, store, root, [(span, page)].into()).await.unwrap()
}

proptest! {
    #[test]
    fn reads_return_the_last_write(
        writes in prop::collection::vec((0..SPANS.len(), 0..60usize, 1..50usize, 0..4u8), 1..12),
        (skip, length) in (0..60 * BLOCK, 0..80 * BLOCK),
    ) {
        let store = Memory::default();
        let mut root = Root::zeros(70_000 * SPAN_BYTES);
        let mut model = BTreeMap::new();
        for (span, block, blocks, fill) in writes {
            let bytes = vec![fill; blocks * BLOCK_BYTES].into();
            root = block_on(write(&store, root, SPANS[span], block, bytes));
            let first = SPANS[span] * SPAN_BLOCKS as u64 + block as u64;
            model.extend((first..first + blocks as u64).map(|block| (block, fill)));
        }
        for span in SPANS {
            let start = (span * SPAN_BYTES + skip).saturating_sub(10 * BLOCK);
            let range = start..start + length;
            let expected: Vec<_> = range.clone().map(|at| *model.get(&(at / BLOCK)).unwrap_or(&0)).collect();
            prop_assert!(block_on(tree::read(&store, root, range)).unwrap() == expected);
        }
        prop_assert_eq!(root.data_bytes(), model.values().filter(|fill| **fill != 0).count() as u64 * BLOCK);
        prop_assert!(store.seals.lock().is_empty());
    }
}

#[test]
fn blobs_keep_their_exact_length_and_every_page_is_sealed() {
    for length in [0, 1, 513, SPAN_BYTES as usize, 2 * SPAN_BYTES as usize + 5] {
        let (store, bytes) = (Memory::default(), noise(length));
        let root = block_on(tree::write_blob(&store, bytes.clone())).unwrap();
        assert_eq!(block_on(tree::read_blob(&store, root)).unwrap(), bytes);
        for (id, chunk) in store.chunks.lock().iter() {
            assert_eq!(Page::decode(chunk).is_ok(), store.seals.lock().contains(id));
        }
    }
}

#[test]
fn a_missing_chunk_is_an_error_and_never_zeros() {
    let store = Memory::default();
    let root = block_on(tree::write_blob(&store, noise(SPAN_BYTES as usize + 9000))).unwrap();
    let all = store.chunks.lock().clone();
    for (id, chunk) in all {
        store.chunks.lock().remove(&id);
        assert_eq!(block_on(tree::read_blob(&store, root)), Err(tree::ReadError::Missing(id)));
        store.chunks.lock().insert(id, chunk);
    }
}
