//! Who serves a boot storm: 1,000 VMs on 100 hosts read one real boot set from 300 storage nodes.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::image::{Image, SHIPPED, touched, trace};

const NODES: u64 = 300;
const HOSTS: u64 = 100;
const VMS_PER_HOST: u64 = 10;

fn pick(key: u64, salt: u64, among: u64) -> u64 {
    xxh3_64_with_seed(&key.to_le_bytes(), salt) % among
}

fn describe(served: &[usize]) -> String {
    let (total, most) = (served.iter().sum::<usize>() as f64, *served.iter().max().unwrap() as f64);
    let mean = total / served.len() as f64;
    format!("{:.0} MB in all, busiest {:.1} MB, {:.2} x mean", total / 1e6, most / 1e6, most / mean)
}

pub fn run(dir: &str, traces: &str) {
    for vm in ["web1.n2", "db1.n2", "app1.n2"] {
        let chunks = touched(&Image::open(dir, vm).cut(SHIPPED), &trace(traces, vm));
        let options = [
            ("no cache, 3 copies", HOSTS * VMS_PER_HOST, 3),
            ("host caches, always the first copy", HOSTS, 1),
            ("host caches, 3 copies", HOSTS, 3),
            ("host caches, 9 copies", HOSTS, 9),
            ("hosts serve each other, 3 copies", 1, 3),
        ];
        for (name, readers, copies) in options {
            let mut served = vec![0; NODES as usize];
            for (chunk, reader) in chunks.iter().flat_map(|c| (0..readers).map(move |r| (c, r))) {
                let copy = pick(chunk.id, 1000 + reader, copies);
                served[pick(chunk.id, copy, NODES) as usize] += chunk.len();
            }
            println!("{vm} | {name} | storage: {}", describe(&served));
        }
        let mut served = vec![0; HOSTS as usize];
        for chunk in &chunks {
            served[pick(chunk.id, 99, HOSTS) as usize] += chunk.len() * (HOSTS as usize - 1);
        }
        println!("{vm} | hosts serve each other | hosts: {}", describe(&served));
    }
}
