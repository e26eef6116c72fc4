//! Rewrites a chunk as what it shares with a basis, and what it does not.
//!
//! ```text
//! delta = (literal_bytes:varint literals copy_bytes:varint shift:varint)+
//! ```

const MATCH_BYTES_MIN: usize = 32;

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

/// `None` if the basis does not help.
pub fn encode(target: &[u8], basis: &[u8]) -> Option<Vec<u8>> {
    let mut index = std::collections::HashMap::new();
    for (i, window) in basis.chunks_exact(16).enumerate() {
        index.entry(window).or_insert(i * 16);
    }
    let (mut out, mut done, mut at) = (Vec::new(), 0, 0);
    while at + 16 <= target.len() {
        if let Some(&from) = index.get(&target[at..at + 16]) {
            let back = target[done..at]
                .iter()
                .rev()
                .zip(basis[..from].iter().rev())
                .take_while(|(a, b)| a == b)
                .count();
            let on = target[at..].iter().zip(&basis[from..]).take_while(|(a, b)| a == b).count();
            if back + on >= MATCH_BYTES_MIN {
                put_varint(&mut out, at - back - done);
                out.extend(&target[done..at - back]);
                put_varint(&mut out, back + on);
                put_varint(&mut out, from - back);
                done = at + on;
                at = done;
                continue;
            }
        }
        at += 1;
    }
    put_varint(&mut out, target.len() - done);
    out.extend(&target[done..]);
    out.extend([0, 0]);
    (out.len() < target.len() * 7 / 8).then_some(out)
}

pub fn decode(mut delta: &[u8], basis: &[u8]) -> Option<Vec<u8>> {
    let mut out = Vec::new();
    while !delta.is_empty() && out.len() <= format::CHUNK_BYTES_MAX {
        let literals = take_varint(&mut delta)?;
        out.extend(delta.split_off(..literals)?);
        let (length, from) = (take_varint(&mut delta)?, take_varint(&mut delta)?);
        out.extend(basis.get(from..from + length)?);
    }
    Some(out)
}
