//! The ways tried of rewriting a chunk against its basis before zstd sees it.

use std::collections::HashMap;

use bytes::Bytes;

pub fn encode(kind: &str, chunk: &[u8], same: &[u8], around: &(Bytes, usize)) -> Option<Vec<u8>> {
    let (name, number) =
        kind.split_once('-').map_or((kind, 0), |(name, number)| (name, number.parse().unwrap()));
    match name {
        "none" | "prefix" => None,
        "blocks" => Some(by_block(chunk, same, 4096)),
        "xor" => Some(by_block(chunk, same, number)),
        "copy" => copies(chunk, same, 0, number),
        "wide" => copies(chunk, &around.0, around.1, number),
        _ => panic!("unknown delta {kind}"),
    }
}

/// Drops unchanged blocks, and XORs those in which `equal_min` bytes are unchanged.
fn by_block(chunk: &[u8], basis: &[u8], equal_min: usize) -> Vec<u8> {
    let mut out = Vec::new();
    for (new, old) in chunk.chunks(4096).zip(basis.chunks(4096)) {
        match new.iter().zip(old).filter(|(a, b)| a == b).count() {
            4096 => out.push(0),
            equal if equal >= equal_min => {
                out.extend([1].into_iter().chain(new.iter().zip(old).map(|(a, b)| a ^ b)))
            }
            _ => out.extend([&[2], new].concat()),
        }
    }
    out
}

fn varint(out: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

/// Literals and copies from the basis, each copy at least `match_min` bytes long.
fn copies(target: &[u8], basis: &[u8], mut shift: usize, match_min: usize) -> Option<Vec<u8>> {
    let mut index = HashMap::new();
    for (i, window) in basis.chunks_exact(16).enumerate() {
        index.entry(window).or_insert(i * 16);
    }
    let common = |a: &[u8], b: &[u8]| a.iter().zip(b).take_while(|(a, b)| a == b).count();
    let (mut out, mut done, mut at) = (Vec::new(), 0, 0);
    while at + 16 <= target.len() {
        let expected = at.wrapping_add(shift);
        let found = [Some(expected), index.get(&target[at..at + 16]).copied()]
            .into_iter()
            .flatten()
            .find_map(|from| {
                let on = common(&target[at..], basis.get(from..)?);
                let back = target[done..at]
                    .iter()
                    .rev()
                    .zip(basis[..from].iter().rev())
                    .take_while(|(a, b)| a == b)
                    .count();
                (on > 0 && back + on >= if from == expected { match_min } else { 128 })
                    .then_some((from, back, on))
            });
        let Some((from, back, on)) = found else {
            at += 1;
            continue;
        };
        varint(&mut out, at - back - done);
        out.extend(&target[done..at - back]);
        varint(&mut out, back + on);
        let moved = from.wrapping_sub(expected) as isize;
        varint(&mut out, ((moved << 1) ^ (moved >> 63)) as usize);
        shift = from.wrapping_sub(at);
        done = at + on;
        at = done;
    }
    varint(&mut out, target.len() - done);
    out.extend(&target[done..]);
    (out.len() < target.len() * 7 / 8).then_some(out)
}
