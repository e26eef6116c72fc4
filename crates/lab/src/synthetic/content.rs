//! The bytes of one block: 64-byte records, each part noise and part boilerplate.

use std::sync::LazyLock;

use rand::Rng as _;

use super::{mix, rng};

const RECORD_BYTES: usize = 64;
const TEMPLATES: usize = 4096;
/// A file draws on this many of the templates, so a compressor learns them within a few blocks.
const TEMPLATES_PER_FILE: usize = 16;
/// Words of noise in each record, by kind of file. The mix compresses about 2.3 times.
const NOISE_WORDS: [usize; 16] = [2, 2, 2, 2, 2, 2, 2, 3, 3, 3, 3, 3, 3, 4, 4, 8];

static BOILERPLATE: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let mut bytes = vec![0; TEMPLATES * RECORD_BYTES];
    rng(&[0]).fill_bytes(&mut bytes);
    bytes.iter().map(|byte| b'a' + byte % 26).collect()
});

/// Writes block `index` of `file`. Version 0 is the original, and any other changes half the records.
///
/// The block is `repeats` copies of its first part.
pub fn fill(block: &mut [u8], file: u64, index: u64, version: u64, repeats: usize) {
    let (first, rest) = block.split_at_mut(block.len() / repeats);
    let noise_words = NOISE_WORDS[mix(&[file]) as usize % NOISE_WORDS.len()];
    records(first, [file, index, version], noise_words);
    rest.chunks_exact_mut(first.len()).for_each(|copy| copy.copy_from_slice(first));
}

/// Writes bytes that no other key gives. They compress about 2.5 times, or not at all.
pub fn fill_anew(bytes: &mut [u8], key: u64, compresses: bool) {
    records(bytes, [key, 0, 0], if compresses { 2 } else { RECORD_BYTES / 8 });
}

fn records(block: &mut [u8], [file, index, version]: [u64; 3], noise_words: usize) {
    let kind = mix(&[file]) as usize;
    let templates = &BOILERPLATE.as_chunks::<RECORD_BYTES>().0
        [(kind >> 8) % (TEMPLATES - TEMPLATES_PER_FILE)..][..TEMPLATES_PER_FILE];
    let write = |bytes: &mut [u8], version: u64| {
        let mut rng = rng(&[file, index, version]);
        for record in bytes.as_chunks_mut::<RECORD_BYTES>().0 {
            *record = templates[rng.next_u64() as usize % TEMPLATES_PER_FILE];
            for word in &mut record.as_chunks_mut::<8>().0[..noise_words] {
                *word = rng.next_u64().to_le_bytes();
            }
        }
    };
    let (kept, rewritten) = block.split_at_mut(block.len() / 2);
    write(kept, u64::MAX);
    write(rewritten, version);
}
