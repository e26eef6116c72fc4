//! The way in for `fuzz/`.

use format::Chunk;

use crate::code::Decoder;

/// Decodes `bytes` as a piece, and then as what a piece unpacks to. Only one chunk may come out.
pub fn piece(bytes: &[u8]) {
    let Some((count, bytes)) = bytes.split_first() else { return };
    let basis: Vec<u8> = (0..8192).map(|index| (index % 251) as u8).collect();
    let wanted = Chunk::data(basis[..4096].to_vec().into());
    for piece in [bytes, &zstd::bulk::compress(bytes, 1).unwrap()] {
        for entry in Decoder::default().piece(piece, usize::from(count % 4)).into_iter().flatten() {
            assert!(entry.open(wanted.id(), Some(&basis)).is_none_or(|chunk| chunk == wanted));
        }
    }
}
