//! Which packs this store has made. Another store's may have any number, and must never be replayed.
//!
//! The file `origin` has a random key, and the first number that was given out since. Half of each
//! later pack's salt follows from those. Without the file, a store takes the packs that it finds for its own.

use std::fs::{self, File};
use std::path::Path;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::pack::PackName;

const RANDOM_BITS: u64 = u32::MAX as u64;

#[derive(Clone, Copy)]
pub struct Origin {
    key: u64,
    first: u32,
}

impl Origin {
    /// `None` if there is no such file and none can be written. `last` is the highest number so far.
    pub fn open(dir: &Path, last: u32) -> Option<Self> {
        let path = dir.join("origin");
        let parse = |text: String| {
            let (key, first) = text.strip_suffix('\n')?.split_once(' ')?;
            Some(Self { key: key.parse().ok()?, first: first.parse().ok()? })
        };
        fs::read_to_string(&path).ok().and_then(parse).or_else(|| {
            let Self { key, first } = Self { key: rand::random(), first: last + 1 };
            // Also if it is not durable, the next start may find it.
            fs::write(&path, format!("{key} {first}\n")).ok()?;
            _ = File::open(&path).and_then(|file| file.sync_all());
            Some(Self { key, first })
        })
    }

    pub fn salt(&self, number: u32) -> u64 {
        self.mark(number) | rand::random::<u64>() & RANDOM_BITS
    }

    pub fn may_have_made(&self, (number, salt): PackName) -> bool {
        number < self.first || salt & !RANDOM_BITS == self.mark(number)
    }

    fn mark(&self, number: u32) -> u64 {
        xxh3_64_with_seed(&number.to_le_bytes(), self.key) & !RANDOM_BITS
    }
}
