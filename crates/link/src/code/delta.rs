//! Rewrites a chunk as what it shares with a basis, and what it does not.
//!
//! ```text
//! delta = (literal_bytes:varint literals copy_bytes:varint jump:zigzag-varint)+
//! ```
//!
//! A copy comes from the same offset in the basis as it has in the chunk, plus all jumps so far.
//! zstd then codes the result, and does better with short matches than this would.

use format::{BLOCK_BYTES, CHUNK_BYTES_MAX};
use xxhash_rust::xxh3::xxh3_64;

const COPY_BYTES_MIN: usize = 128;
/// In a page each entry is a hash that zstd can do nothing with, so one entry is worth copying.
const PAGE_COPY_BYTES_MIN: usize = 32;
/// A false match comes about once in 10^12 chunks. The chunk then fails its check and is sent whole.
const HASH_BYTES: usize = 6;
const KEY_BYTES: usize = 16;
const TABLE_BITS: u32 = 13;

pub fn put_varint(out: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

pub fn take_varint(input: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for shift in [0, 7, 14, 21] {
        let byte = *input.split_off_first()?;
        value |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

fn slot(key: &[u8; KEY_BYTES]) -> usize {
    let key = u128::from_le_bytes(*key);
    let mixed = (key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ (key >> 64) as u64;
    (mixed.wrapping_mul(0xff51_afd7_ed55_8ccd) >> (64 - TABLE_BITS)) as usize
}

fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let words =
        a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0).take_while(|(a, b)| a == b).count()
            * 8;
    words + a[words..].iter().zip(&b[words..]).take_while(|(a, b)| a == b).count()
}

/// `None` if the basis does not help.
pub fn encode(target: &[u8], basis: &[u8], is_page: bool) -> Option<Vec<u8>> {
    let copy_min = if is_page { PAGE_COPY_BYTES_MIN } else { COPY_BYTES_MIN };
    // Every 16th position of the basis is listed, and data is tried at every 7th: a copy of 128
    // bytes holds a position that is both, and unrelated data is passed over at a GB a second.
    let stride = if is_page { 1 } else { 7 };
    let mut table = vec![0u32; 1 << TABLE_BITS];
    for (i, key) in basis.as_chunks().0.iter().enumerate().rev() {
        table[slot(key)] = (i * KEY_BYTES) as u32;
    }
    let (mut out, mut done, mut at, mut shift) = (Vec::new(), 0, 0, 0);
    while let Some(key) = target.get(at..).and_then(<[u8]>::first_chunk) {
        let expected = usize::wrapping_add_signed(at, shift);
        let found = [expected, table[slot(key)] as usize].into_iter().find_map(|from| {
            let (before, after) =
                basis.split_at_checked(from).filter(|(_, after)| after.starts_with(key))?;
            let back = target[done..at]
                .iter()
                .rev()
                .zip(before.iter().rev())
                .take_while(|(a, b)| a == b)
                .count();
            let length = back + common_prefix(&target[at..], after);
            (length >= copy_min).then_some((
                at - back,
                length,
                from.wrapping_sub(expected) as isize,
            ))
        });
        let Some((start, length, jump)) = found else {
            at += stride;
            continue;
        };
        put_step(&mut out, &target[done..start], length, jump);
        (done, at, shift) = (start + length, start + length, shift + jump);
    }
    if done == 0 {
        return None;
    }
    put_step(&mut out, &target[done..], 0, 0);
    (out.len() + target.len().min(basis.len()) / 8 < target.len()).then_some(out)
}

/// Whether [`encode`] would find something to copy. Most that do have it in the same place.
pub fn resembles(target: &[u8], basis: &[u8]) -> bool {
    let pairs = target.chunks(COPY_BYTES_MIN).zip(basis.chunks(COPY_BYTES_MIN));
    pairs.filter(|(new, old)| new == old).count() * COPY_BYTES_MIN > target.len() / 8
        || encode(target, basis, false).is_some()
}

/// Neither half is the three lowest bytes, which earlier releases use, so those find no match.
fn block_hash(block: &[u8]) -> [u8; HASH_BYTES] {
    let [_, _, hash @ ..] = xxh3_64(block).to_le_bytes();
    hash
}

pub fn block_hashes(bytes: &[u8]) -> Vec<u8> {
    bytes.chunks_exact(BLOCK_BYTES).flat_map(block_hash).collect()
}

/// The length of the bytes that have these [`block_hashes`].
pub fn hashed_bytes(hashes: &[u8]) -> usize {
    hashes.len() / HASH_BYTES * BLOCK_BYTES
}

/// As [`encode`], for a basis that is known only by its [`block_hashes`].
pub fn encode_by_hashes(target: &[u8], hashes: &[u8]) -> Option<Vec<u8>> {
    let hashes = hashes.as_chunks::<HASH_BYTES>().0;
    let hashes = &hashes[..hashes.len().min(8 * CHUNK_BYTES_MAX / BLOCK_BYTES)];
    let (mut out, mut done, mut shift) = (Vec::new(), 0, 0);
    for (at, block) in (0..).step_by(BLOCK_BYTES).zip(target.chunks_exact(BLOCK_BYTES)) {
        let hash = block_hash(block);
        if let Some(index) = hashes.iter().position(|held| *held == hash) {
            let next = (index * BLOCK_BYTES) as isize - at as isize;
            put_step(&mut out, &target[done..at], BLOCK_BYTES, next - shift);
            (done, shift) = (at + BLOCK_BYTES, next);
        }
    }
    if done == 0 {
        return None;
    }
    put_step(&mut out, &target[done..], 0, 0);
    Some(out)
}

fn put_step(out: &mut Vec<u8>, literals: &[u8], copy_bytes: usize, jump: isize) {
    put_varint(out, literals.len());
    out.extend(literals);
    put_varint(out, copy_bytes);
    put_varint(out, ((jump << 1) ^ (jump >> (isize::BITS - 1))) as usize);
}

/// `None` if `delta` is not one against this basis. Memory is bounded whatever it holds.
pub fn decode(mut delta: &[u8], basis: &[u8]) -> Option<Vec<u8>> {
    let (mut out, mut shift) = (Vec::with_capacity(basis.len()), 0);
    while !delta.is_empty() {
        let literals = take_varint(&mut delta)?;
        out.extend(delta.split_off(..literals)?);
        let (length, jump) = (take_varint(&mut delta)?, take_varint(&mut delta)?);
        shift += (jump >> 1) as isize ^ -((jump & 1) as isize);
        if length > 0 {
            out.extend(basis.get(out.len().checked_add_signed(shift)?..)?.get(..length)?);
        }
        if out.len() > CHUNK_BYTES_MAX {
            return None;
        }
    }
    Some(out)
}
