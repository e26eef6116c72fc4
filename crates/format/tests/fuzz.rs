//! Damaged pages and packed chunks are refused, or mean exactly what their bytes say.

use bytes::Bytes;
use format::{CHUNK_BYTES_MAX, Chunk, Fingerprint, Packed, Page};
use proptest::prelude::*;
use proptest::sample::Index;

fn damaged(original: &'static [u8]) -> impl Strategy<Value = Bytes> {
    let edits = prop::collection::vec(any::<(Index, u8)>(), 0..4);
    (edits, any::<Option<Index>>()).prop_map(move |(edits, cut)| {
        let mut bytes = original.to_vec();
        edits.into_iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = byte);
        bytes.truncate(cut.map_or(original.len(), |cut| cut.index(original.len())));
        bytes.into()
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn a_page_that_decodes_encodes_to_the_same_bytes(bytes in prop_oneof![
        damaged(include_bytes!("golden/leaf.v1")),
        damaged(include_bytes!("golden/branch.v1")),
    ]) {
        let chunk = Chunk::verify(Fingerprint::of_page(&bytes), bytes).unwrap();
        if let Ok(page) = Page::decode(&chunk) {
            prop_assert_eq!(page.encode().unwrap().1, chunk);
        }
    }

    #[test]
    fn a_packed_chunk_opens_whole_or_not_at_all(bytes in damaged(include_bytes!("golden/packed.v1"))) {
        let chunk = Chunk::data("flockshift chunk".repeat(512).into());
        let (packed, mut out) = (Packed::from_bytes(bytes), [0; 10_000]);
        let in_place = packed.open_into(chunk.id(), &mut out).map(|length| out[..length].to_vec());
        prop_assert!(packed.open_into(chunk.id(), &mut out[..8191]).is_err());
        prop_assert_eq!(in_place, packed.open(chunk.id()).map(|opened| opened.bytes().to_vec()));
        prop_assert_eq!(packed.verify(chunk.id()), packed.open(chunk.id()).map(|_| 8192));
        if let Ok(opened) = packed.open(chunk.id()) {
            prop_assert_eq!(opened, chunk);
        }
    }
}

#[test]
fn a_frame_that_unpacks_past_the_limit_is_refused() {
    let large = vec![7; 2 * CHUNK_BYTES_MAX];
    let packed = [&[1], &zstd::bulk::compress(&large, 1).unwrap()[..]].concat();
    assert!(Packed::from_bytes(packed.into()).open(Fingerprint::of_data(&large)).is_err());
}

/// A merge would split the run, and store a profile that could not be read again.
#[test]
fn a_profile_that_runs_past_the_last_block_is_refused() {
    let found = b"\x01\x01\xfe\xf9\xfd\xff\xff\xff\xff\x03\xff\xff\x04\x12\x00\xab\x00\x13";
    assert!(format::Profile::decode(found).is_err());
}
