//! Spares the reading of bases that do not help.
//!
//! The basis of one scattered block costs its leaf and a chunk a dozen times its length. So a few
//! are tried first, and the rest are read unless the disk's last many tries have all been in vain.

use std::sync::LazyLock;

use format::{BLOCK_BYTES, Fingerprint, Root};
use quick_cache::sync::Cache;
use site::Site;
use tree::ChunkSource;

use crate::code::helps;
use crate::maps::{self, Against, Pages};

/// A longer chunk costs about as much to read as its basis.
const SHORT_BYTES_MAX: u64 = 4 * BLOCK_BYTES as u64;
const TRIED_ONE_IN: usize = 12;
/// Each try in vain puts the next further off, up to this.
const TRIED_ONE_IN_MAX: usize = 256;
/// Whatever share of a disk's blocks would gain, on average about 3% of them then go without.
const MISSES_MAX: usize = 24;
const DISKS_MAX: usize = 4096;

/// By basis, how many tries in a row have been in vain.
static MISSES: LazyLock<Cache<Root, usize>> = LazyLock::new(|| Cache::new(DISKS_MAX));

/// Takes away the bases of the short chunks among `ids`, if they are not worth reading.
pub async fn prune(
    site: &Site,
    pages: &Pages,
    basis: Root,
    ids: &[Fingerprint],
    against: &mut [Against],
) {
    let is_short = |against: &Against| matches!(against, Against::Range(range) if range.end - range.start <= SHORT_BYTES_MAX);
    let short = Vec::from_iter((0..ids.len()).filter(|at| is_short(&against[*at])));
    let misses = MISSES.get(&basis).unwrap_or(0);
    if short.len() < TRIED_ONE_IN && misses < MISSES_MAX {
        return;
    }
    let one_in = misses.clamp(TRIED_ONE_IN, TRIED_ONE_IN_MAX);
    let tried = short
        .iter()
        .skip(rand::random_range(0..one_in))
        .step_by(one_in)
        .map(|at| (ids[*at], against[*at].clone()));
    let (tried_ids, tried): (Vec<_>, Vec<_>) = tried.unzip();
    let (chunks, bases) =
        tokio::join!(site.get(&tried_ids), maps::bases(site, pages, Some(basis), &tried));
    let mut pairs = chunks.iter().flatten().zip(bases);
    let any_helps = pairs.any(|(chunk, bytes)| bytes.is_some_and(|bytes| helps(chunk, &bytes)));
    let misses = if any_helps { 0 } else { MISSES.get(&basis).unwrap_or(0) + tried.len() };
    MISSES.insert(basis, misses);
    if misses >= MISSES_MAX {
        short.into_iter().for_each(|at| against[at] = Against::Nothing);
    }
}
