//! The way in for `fuzz/`.

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::header::parse as parse_header;
use crate::entry::Entry;
use crate::overlay::Overlay;

/// Reads `bytes` as a segment, and then with checksums put right so that the fields are reached.
pub fn segment(bytes: &[u8]) {
    parse_header(bytes);
    let length = (bytes.len() as u32).to_le_bytes();
    parse_header(&[b"FSJ1", &length, bytes, &xxh3_64(bytes).to_le_bytes()].concat());

    let mut summed = Vec::new();
    for entry in bytes.split(|byte| *byte == b'|') {
        summed.extend(xxh3_64_with_seed(entry, summed.len() as u64).to_le_bytes());
        summed.extend(entry);
    }
    for stream in [bytes, &summed] {
        let (entries, mut encoded) = (Entry::decode_all(0, &[stream.to_vec().into()]), Vec::new());
        entries.iter().for_each(|entry| entry.encode(&mut encoded));
        assert!(stream.starts_with(&encoded));
        let overlay: Overlay =
            entries.into_iter().filter(|it| it.named.is_none()).map(std::sync::Arc::new).collect();
        let parts = overlay.parts(0..u64::MAX);
        assert_eq!(parts.iter().map(|(range, _)| range.end - range.start).sum::<u64>(), u64::MAX);
    }
}
