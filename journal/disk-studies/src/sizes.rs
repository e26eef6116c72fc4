//! Chunk size, and slices of a parent against cutting afresh.

use std::collections::HashSet;

use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::image::{Chunk, Image, Map, Rule, SHIPPED, ids, touched, trace};

const VMS: [&str; 6] = ["web1", "web2", "app1", "app2", "db1", "db2"];
const RULES: [(&str, Rule); 5] = [
    ("4 KiB", Rule(1, 1, 1)),
    ("16 KiB", Rule(1, 16, 4)),
    ("32 KiB", SHIPPED),
    ("64 KiB", Rule(4, 64, 13)),
    ("128 KiB", Rule(8, 128, 25)),
];
/// A leaf's entry, and the fingerprint again in the request for the chunk.
const NAMING_BYTES: usize = 37 + 32;

/// Missing MB / MB in zstd-3 bundles of 1 MiB, with naming / thousands of chunks.
fn send(maps: &[Map], mut held: HashSet<u64>) -> String {
    let chunks = maps.iter().flatten().flatten().filter(|chunk| held.insert(chunk.id));
    let (mut bundles, mut bytes, mut count) = (Vec::<Vec<&Chunk>>::new(), 0, 0);
    for chunk in chunks {
        bundles.resize_with((bytes >> 20) + 1, Vec::new);
        bundles[bytes >> 20].push(chunk);
        (bytes, count) = (bytes + chunk.len(), count + 1);
    }
    let pack = |bundle: &Vec<&Chunk>| {
        let bytes: Vec<_> = bundle.iter().map(|chunk| chunk.bytes()).collect();
        zstd::bulk::compress(&bytes.concat(), 3).unwrap().len()
    };
    let wire = bundles.par_iter().map(pack).sum::<usize>() + count * NAMING_BYTES;
    format!("{:.0} / {:.1} / {:.1}", bytes as f64 / 1e6, wire as f64 / 1e6, count as f64 / 1e3)
}

pub fn run(dir: &str, traces: &str) {
    let night = |n| VMS.par_iter().map(|vm| Image::open(dir, &format!("{vm}.n{n}"))).collect();
    let (first, second): (Vec<Image>, Vec<Image>) = (night(1), night(2));
    let (base, other_base) = (Image::open(dir, "base"), Image::open(dir, "indep"));
    // Only the hashes change, so the compressed sizes stand in with the blocks' old bytes.
    let mut scattered = base.clone();
    for (at, hash) in scattered.blocks.iter_mut().enumerate() {
        if *hash != 0 && xxh3_64(&at.to_le_bytes()) % 100 == 0 {
            *hash = xxh3_64(&(*hash ^ at as u64).to_le_bytes());
        }
    }
    for (name, rule) in RULES {
        let cut = |images: &[Image]| images.iter().map(|i| i.cut(rule)).collect::<Vec<_>>();
        let (base_map, cut1, cut2) = (base.cut(rule), cut(&first), cut(&second));
        let sliced1: Vec<_> = first.iter().map(|i| i.slices(rule, &base, &base_map)).collect();
        let sliced2: Vec<_> = (0..6).map(|i| second[i].slices(rule, &first[i], &cut1[i])).collect();
        let night1 = || ids(cut1.iter().chain([&base_map]));
        let boot = |map: &Map| {
            let chunks = touched(map, &trace(traces, "web1.n2"));
            let bytes: usize = chunks.iter().map(|chunk| chunk.len()).sum();
            format!("{:.1} MB in {} chunks", bytes as f64 / 1e6, chunks.len())
        };
        let rows = [
            ("night 1, base held, afresh", send(&cut1, ids([&base_map]))),
            ("night 1, base held, slices", send(&sliced1, ids([&base_map]))),
            ("night 1, other base held, afresh", send(&cut1, ids([&other_base.cut(rule)]))),
            ("night 2, afresh", send(&cut2, night1())),
            ("night 2, slices", send(&sliced2, night1())),
            ("night 2 imported at both sites, slices", send(&sliced2, ids(&cut2))),
            ("night 2, nothing held, afresh", send(&cut2, HashSet::new())),
            ("night 2, nothing held, slices", send(&sliced2, HashSet::new())),
            ("1% scattered, afresh", send(&[scattered.cut(rule)], ids([&base_map]))),
            ("1% scattered, slices", send(&[scattered.slices(rule, &base, &base_map)], ids([&base_map]))),
            ("web1's boot, afresh", boot(&cut2[0])),
            ("web1's boot, slices", boot(&sliced2[0])),
        ];
        rows.iter().for_each(|(case, result)| println!("{name} | {case} | {result}"));
    }
}
