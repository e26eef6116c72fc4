//! How far to read around a fault: one guest's reads, one at a time, over a simulated link.
//!
//! A fault takes a round trip and overtakes the queue. Its neighbours are asked for 10 ms later
//! and queue for the link. A read of a queued chunk waits for it, or faults if that is sooner.

use std::collections::{HashMap, HashSet};

use crate::image::{BLOCK, Chunk, Image, SHIPPED, ids, touched, trace};

const ROUND_TRIP: f64 = 0.080;
const WINDOWS_KIB: [(usize, usize); 8] =
    [(0, 0), (0, 128), (64, 512), (256, 512), (512, 1024), (512, 2048), (2048, 2048), (2048, 8192)];

pub fn run(dir: &str, traces: &str) {
    let base = ids([&Image::open(dir, "base").cut(SHIPPED)]);
    let mut packed = HashMap::new();
    let mut wire = |chunk: &Chunk| {
        *packed.entry(chunk.id).or_insert_with(|| zstd::bulk::compress(&chunk.bytes(), 3).unwrap().len())
    };
    let cases = [
        ("web1.n2", false, None),
        ("db1.n2", false, None),
        ("app1.n2", true, None),
        ("web1.n2", true, None),
        ("web1.n2", false, Some("web2.n2")),
        ("web1.n2", true, Some("web1.n1")),
    ];
    for (vm, has_base, profile) in cases {
        let map = Image::open(dir, vm).cut(SHIPPED);
        let mut held = if has_base { base.clone() } else { HashSet::new() };
        held.extend(profile.iter().flat_map(|p| touched(&map, &trace(traces, p))).map(|c| c.id));
        for rate in [1e9 / 8.0, 20e6 / 8.0] {
            print!("{vm} base={has_base} profile={profile:?} {} Mbit/s", rate * 8.0 / 1e6);
            for (before, after) in WINDOWS_KIB.map(|(b, a)| (b * 1024 / BLOCK, a * 1024 / BLOCK)) {
                let mut arrives: HashMap<u64, f64> = held.iter().map(|id| (*id, 0.0)).collect();
                let (mut now, mut link_free, mut sent) = (0.0f64, 0.0f64, 0);
                for read in trace(traces, vm) {
                    let (mut done, mut demanded) = (now, 0.0);
                    for chunk in touched(&map, std::slice::from_ref(&read)) {
                        let queued = arrives.get(&chunk.id).copied();
                        if queued.is_some_and(|at| at <= now) {
                            continue;
                        }
                        demanded += wire(&chunk) as f64 / rate;
                        if queued.is_none() {
                            sent += wire(&chunk);
                            link_free = link_free.max(now) + wire(&chunk) as f64 / rate;
                        }
                        let at = queued.unwrap_or(f64::MAX).min(now + ROUND_TRIP + demanded);
                        arrives.insert(chunk.id, at);
                        done = done.max(at);
                    }
                    let near = [
                        read.end..map.len().min(read.end + after),
                        read.start.saturating_sub(before)..read.start,
                    ];
                    for chunk in touched(&map, if done > now + 0.010 { &near } else { &[] }) {
                        arrives.entry(chunk.id).or_insert_with(|| {
                            sent += wire(&chunk);
                            link_free = link_free.max(now + 0.010) + wire(&chunk) as f64 / rate;
                            link_free + ROUND_TRIP
                        });
                    }
                    now = done;
                }
                print!(" | {now:.1} / {:.0}", sent as f64 / 1e6);
            }
            println!();
        }
    }
}
