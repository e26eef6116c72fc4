//! A page's changes in QEMU's XBZRLE coding, which QEMU applies to the page that it has.
//!
//! The coding is pairs of lengths, bytes to keep and then bytes to replace, each pair followed by the
//! new bytes. So the destination needs no copy of the guest's memory.

use crate::PAGE_BYTES;

/// Comparing words is quicker than comparing bytes, and zstd takes back most of what that costs.
const WORD_BYTES: usize = 8;

/// Empty if the pages are equal, and `None` if the page itself is about as short.
pub fn between(old: &[u8], new: &[u8]) -> Option<Vec<u8>> {
    let words = old.as_chunks::<WORD_BYTES>().0.iter().zip(new.as_chunks::<WORD_BYTES>().0);
    let mut changed = words.enumerate().filter(|(_, (old, new))| old != new).peekable();
    let (mut delta, mut done) = (Vec::new(), 0);
    while let Some((first, _)) = changed.next() {
        let mut after = first + 1;
        while changed.next_if(|(word, _)| *word == after).is_some() {
            after += 1;
        }
        let (mut start, mut end) = (first * WORD_BYTES, after * WORD_BYTES);
        while old[start] == new[start] {
            start += 1;
        }
        while old[end - 1] == new[end - 1] {
            end -= 1;
        }
        put_length(&mut delta, start - done);
        put_length(&mut delta, end - start);
        delta.extend_from_slice(&new[start..end]);
        done = end;
    }
    (delta.len() < PAGE_BYTES * 3 / 4).then_some(delta)
}

fn put_length(delta: &mut Vec<u8>, length: usize) {
    match length {
        ..0x80 => delta.push(length as u8),
        _ => delta.extend([length as u8 | 0x80, (length >> 7) as u8]),
    }
}
