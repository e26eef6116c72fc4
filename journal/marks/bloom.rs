//! The design that lost: a cycle's marks as a blocked Bloom filter of ten bits a mark.
//!
//! `rustc -O --edition 2024 bloom.rs && ./bloom 30`

use std::time::Instant;

struct Filter(Vec<[u64; 8]>);

impl Filter {
    /// A block, and seven bits in it.
    fn probes(&self, prefix: u64) -> (usize, impl Iterator<Item = (usize, u64)> + use<>) {
        let block = (u128::from(prefix) * self.0.len() as u128 >> 64) as usize;
        let bits = scramble(prefix);
        (block, (0..7).map(move |n| bits >> (9 * n)).map(|b| (b as usize >> 6 & 7, 1 << (b & 63))))
    }

    fn insert(&mut self, prefix: u64) {
        let (block, bits) = self.probes(prefix);
        bits.for_each(|(word, bit)| self.0[block][word] |= bit);
    }

    fn contains(&self, prefix: u64) -> bool {
        let (block, mut bits) = self.probes(prefix);
        bits.all(|(word, bit)| self.0[block][word] & bit != 0)
    }
}

fn scramble(number: u64) -> u64 {
    let once = |n: u64| (n ^ n >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    once(once(once(number)))
}

fn main() {
    let marks = std::env::args().nth(1).unwrap().parse::<u64>().unwrap() * 1_000_000;
    let mut filter = Filter(vec![[0; 8]; (marks * 10 / 512) as usize]);
    let began = Instant::now();
    (0..marks).for_each(|number| filter.insert(scramble(number)));
    let took = began.elapsed();
    let kept = (marks..marks + 10_000_000).filter(|&number| filter.contains(scramble(number))).count();
    println!("{took:.1?}, {} MB of memory, {:.2}% of garbage kept", filter.0.len() * 64 / 1_000_000, kept as f64 / 1e5);
}
