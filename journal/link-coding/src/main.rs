//! Counts the bytes that each way of coding the missing chunks of the real flock would send.
//!
//! Usage: experiment DIR NIGHT CUT SPEC...   with NIGHT 1 or 2, CUT `recut` or `diff`, and
//! SPEC `DELTA:LEVEL:PIECE_KIB:FRAME_KIB[:WINDOW_LOG[:long]]`. A piece is flushed; a frame starts afresh.

mod deltas;

use std::collections::HashSet;
use std::io::Write;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use format::{Fingerprint, Leaf};
use rayon::prelude::*;
use zstd::stream::raw::CParameter;

const SPAN: usize = 4 << 20;
/// A chunk, the basis's bytes at its place, and the same rounded out to 16 KiB with the chunk's offset in them.
type Item = (Bytes, Bytes, (Bytes, usize));

fn span(file: &std::fs::File, index: usize) -> Bytes {
    let mut bytes = vec![0; SPAN];
    file.read_exact_at(&mut bytes, (index * SPAN) as u64).unwrap();
    bytes.into()
}

fn cut(
    dir: &str,
    image: &str,
    basis: &str,
    diff: bool,
    held: &HashSet<Fingerprint>,
) -> Vec<(Fingerprint, Item)> {
    let open = |name| std::fs::File::open(format!("{dir}/{name}.raw")).unwrap();
    let (image, basis) = (open(image), open(basis));
    let spans = (0..1024).into_par_iter().flat_map_iter(|index| {
        let (new, old) = (span(&image, index), span(&basis, index));
        let mut kept = new.to_vec();
        for (new, old) in kept.chunks_mut(4096).zip(old.chunks(4096)) {
            if diff && new == old {
                new.fill(0);
            }
        }
        let (leaf, chunks) = Leaf::cut(kept.into());
        let missing =
            leaf.extents.into_iter().zip(chunks).filter(|(_, chunk)| !held.contains(&chunk.id()));
        Vec::from_iter(missing.map(|(extent, chunk)| {
            let (start, end) = (extent.block_range().start * 4096, extent.block_range().end * 4096);
            let wide = start / 16384 * 16384..end.next_multiple_of(16384);
            let around = if format::is_zero(&old[start..end]) {
                Bytes::new()
            } else {
                Bytes::copy_from_slice(&old[wide.clone()])
            };
            let same = if around.is_empty() {
                Bytes::new()
            } else {
                around.slice(start - wide.start..end - wide.start)
            };
            (
                chunk.id(),
                (Bytes::copy_from_slice(chunk.bytes()), same, (around, start - wide.start)),
            )
        }))
    });
    spans.collect()
}

fn groups(items: &[Item], bytes: usize) -> Vec<&[Item]> {
    let mut sum = 0;
    Vec::from_iter(items.split_inclusive(move |item| {
        sum += item.0.len();
        sum >= bytes && std::mem::take(&mut sum) > 0
    }))
}

fn code(frame: &[Item], spec: &[&str]) -> usize {
    let number = |i: usize| spec[i].parse::<usize>().unwrap();
    let prefix: Vec<u8> =
        frame.iter().filter(|_| spec[0] == "prefix").flat_map(|item| item.1.to_vec()).collect();
    let mut zstd =
        zstd::stream::write::Encoder::with_ref_prefix(Vec::new(), number(1) as i32, &prefix)
            .unwrap();
    zstd.set_parameter(CParameter::WindowLog(if spec.len() > 4 { number(4) as u32 } else { 23 }))
        .unwrap();
    zstd.long_distance_matching(spec.len() > 5).unwrap();
    if number(1) > 9 {
        zstd.set_parameter(CParameter::HashLog(21)).unwrap();
        zstd.set_parameter(CParameter::ChainLog(22)).unwrap();
    }
    for piece in groups(frame, number(2) << 10) {
        for (chunk, same, around) in piece {
            let delta =
                if same.is_empty() { None } else { deltas::encode(spec[0], chunk, same, around) };
            let body = delta.as_deref().unwrap_or(chunk);
            zstd.write_all(&body.len().to_le_bytes()[..3]).unwrap();
            zstd.write_all(body).unwrap();
        }
        zstd.flush().unwrap();
    }
    zstd.finish().unwrap().len()
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let (dir, night, diff) = (&args[1], &args[2], args[3] == "diff");
    let vms = ["web1", "web2", "app1", "app2", "db1", "db2"];
    let mut held = HashSet::new();
    let earlier = vms.iter().filter(|_| night == "2").map(|vm| format!("{vm}.n1"));
    for image in earlier.chain(["base".into()]) {
        let new = cut(dir, &image, "indep", false, &held);
        held.extend(new.iter().map(|(id, _)| *id));
    }
    let images = vms.map(|vm| {
        let basis = if night == "2" { format!("{vm}.n1") } else { "base".into() };
        let missing = cut(dir, &format!("{vm}.n{night}"), &basis, diff, &held);
        Vec::from_iter(missing.into_iter().filter(|(id, _)| held.insert(*id)).map(|(_, item)| item))
    });
    println!(
        "missing {:.0} MB",
        images.iter().flatten().map(|item| item.0.len()).sum::<usize>() as f64 / 1e6
    );
    for text in &args[4..] {
        let spec: Vec<_> = text.split(':').collect();
        let frame_bytes = spec[3].parse::<usize>().unwrap() << 10;
        let each = images.each_ref().map(|items| {
            groups(items, frame_bytes).par_iter().map(|frame| code(frame, &spec)).sum::<usize>()
                as f64
                / 1e6
        });
        println!("{text:32} {:6.1} MB {each:.1?}", each.iter().sum::<f64>());
    }
}
