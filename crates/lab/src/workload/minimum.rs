//! The yardstick for link bytes: one zstd-3 stream of the distinct blocks that a site lacks.

use std::collections::HashSet;
use std::io::{self, Write};

use format::BLOCK_BYTES;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{Flock, pieces};

const PIECES_AT_ONCE: usize = 64;

/// The blocks that a site holds.
#[derive(Default)]
pub struct Known(HashSet<u64>);

impl Known {
    pub fn add(&mut self, flock: &Flock) {
        self.add_to(flock, &mut io::sink()).expect("a sink takes anything");
    }

    /// Adds the flocks, and returns the size of their new blocks as one compressed stream.
    pub fn minimum_bytes(&mut self, flocks: &[Flock]) -> io::Result<u64> {
        let mut stream = zstd::Encoder::new(Counter(0), 3)?;
        flocks.iter().try_for_each(|flock| self.add_to(flock, &mut stream))?;
        Ok(stream.finish()?.0)
    }

    fn add_to(&mut self, flock: &Flock, new_blocks: &mut impl Write) -> io::Result<()> {
        let all = flock.images.iter().flat_map(|i| pieces(i.data_bytes()).map(move |r| (i, r)));
        for batch in Vec::from_iter(all).chunks(PIECES_AT_ONCE) {
            let read = batch.par_iter().map(|(image, range)| {
                let bytes = image.read(range.clone());
                (Vec::from_iter(bytes.chunks(BLOCK_BYTES).map(xxh3_64)), bytes)
            });
            for (hashes, bytes) in read.collect::<Vec<_>>() {
                for (hash, block) in hashes.into_iter().zip(bytes.chunks(BLOCK_BYTES)) {
                    if self.0.insert(hash) {
                        new_blocks.write_all(block)?;
                    }
                }
            }
        }
        Ok(())
    }
}

struct Counter(u64);

impl Write for Counter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
