//! Any bytes as a page, a packed chunk or a boot profile.

#![no_main]

use bytes::Bytes;
use format::{Chunk, Fingerprint, Packed, Page, Profile, Root, SPAN_BYTES};
use tree::ChunkSink;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(profile) = Profile::decode(bytes) {
        assert!(profile.ranges().all(|range| !range.is_empty()));
        assert!(Profile::decode(&profile.merge(&profile).encode()).is_ok());
    }
    let (id, bytes) = (Fingerprint::of_page(bytes), Bytes::copy_from_slice(bytes));
    assert!(Packed::from_bytes(bytes.clone()).open(id).is_err());

    let Ok(chunk) = Chunk::verify(id, bytes) else { return };
    let Ok(page) = Page::decode(&chunk) else { return };
    let encoded = match (&page, format::Leaf::twin(&chunk)) {
        (Page::Leaf(leaf), Some(twin)) => leaf.encode_with_twin(twin),
        _ => page.encode(),
    };
    let (top, encoded) = encoded.expect("an empty page does not decode");
    assert_eq!(encoded, chunk);
    // It may be sound and still not fit its place in a disk.
    futures::executor::block_on(async {
        let store = tree::Memory::default();
        store.put(vec![chunk]).await.unwrap();
        for size in [1, 40_000, SPAN_BYTES, 100 * SPAN_BYTES, 1 << 38, 1 << 46] {
            let (root, whole) = (Root::new(size, Some(top)), 0..size);
            let _or_refused = tree::extents(&store, root, std::slice::from_ref(&whole)).await;
        }
    });
});
