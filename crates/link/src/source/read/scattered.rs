//! Reads the bases of short runs of blocks, but only of the kinds that gain by them.
//!
//! The basis of one scattered block costs its leaf and a chunk a dozen times its length. A run's kind is
//! its length, which tells a database's pages from a file system's blocks. A few of each kind are tried
//! first, and the rest are read unless the disk's last many tries of that kind have all been in vain.

use std::ops::Range;
use std::sync::LazyLock;

use bytes::Bytes;
use format::bundle::{self, Run};
use format::{BLOCK_BYTES, Root};
use quick_cache::sync::Cache;
use site::Site;

use crate::code::{Basis, Input, helps, resembles};
use crate::maps::{self, Against, Pages};
use crate::wire::Runs;
use crate::{Class, blocking};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// A longer chunk costs about as much to read as its basis.
const SHORT_BLOCKS_MAX: usize = 4;
/// Whatever share of a disk's blocks would gain, on average about 3% of them then go without.
const MISSES_MAX: usize = 24;
/// Once a kind has gained, and while all are read, so many count as one try, since neighbours are alike.
const READS_PER_TRY: usize = 12;
/// Each try in vain puts the next further off, up to this.
const TRIED_ONE_IN_MAX: usize = 256;
const KINDS_MAX: usize = 16384;

#[derive(Clone, Copy, Default)]
struct Tries {
    /// How many in a row have been in vain.
    misses: usize,
    has_ever_gained: bool,
}

/// By basis and length in blocks.
static TRIES: LazyLock<Cache<(Root, usize), Tries>> = LazyLock::new(|| Cache::new(KINDS_MAX));

/// A piece's bundles and short chunks. Their bases are read after they are.
pub struct Scattered {
    class: Class,
    /// Each one's position, and where it lay unless it is a bundle.
    chunks: Vec<(usize, Option<Range<u64>>)>,
}

/// One short chunk, or one run of a bundle.
struct Short {
    position: usize,
    run: Run,
    range: Range<u64>,
    is_tried: bool,
    basis: Option<Bytes>,
}

impl Short {
    fn kind(&self) -> usize {
        (self.run.bytes.len() / BLOCK_BYTES).min(SHORT_BLOCKS_MAX)
    }
}

impl Scattered {
    pub fn take_from(against: &mut [Against], class: Class) -> Scattered {
        let mut chunks = Vec::new();
        for (position, against) in against.iter_mut().enumerate() {
            let range = match against {
                Against::Runs(_) => None,
                Against::Range(range)
                    if range.end - range.start <= SHORT_BLOCKS_MAX as u64 * BLOCK =>
                {
                    Some(range.clone())
                }
                _ => continue,
            };
            chunks.push((position, range));
            *against = Against::Nothing;
        }
        Scattered { class, chunks }
    }

    /// Leaves alone the inputs that have a basis already.
    pub async fn give_bases(self, site: &Site, pages: &Pages, basis: Root, inputs: &mut [Input]) {
        let (class, mut shorts) = (self.class, self.shorts(inputs));
        for is_first in [true, false] {
            let chosen = choose(&shorts, basis, class, is_first);
            if chosen.is_empty() {
                continue;
            }
            let ranges = chosen.iter().map(|at| Against::Range(shorts[*at].range.clone()));
            let read = maps::bases(site, pages, Some(basis), &Vec::from_iter(ranges)).await;
            let read = chosen.into_iter().zip(read);
            shorts = blocking(class, move || compare(shorts, basis, read)).await;
        }
        shorts.retain(|short| short.basis.is_some());
        for own in shorts.chunk_by(|a, b| a.position == b.position) {
            let Input::Coded(chunk, basis) = &mut inputs[own[0].position] else { continue };
            let bytes = Vec::from_iter(own.iter().filter_map(|it| it.basis.as_deref())).concat();
            *basis = Some(match chunk.bytes().len() == own[0].run.bytes.len() {
                true => Basis::Bytes(bytes.into()),
                false => Basis::Runs(bytes.into(), Runs::of(own.iter().map(|it| it.run.blocks()))),
            });
        }
    }

    fn shorts(&self, inputs: &[Input]) -> Vec<Short> {
        let mut shorts = Vec::new();
        for (position, range) in self.chunks.iter().cloned() {
            let Some(Input::Coded(chunk, None)) = inputs.get(position) else { continue };
            let short = |run, range| Short { position, run, range, is_tried: false, basis: None };
            if let Some(range) = range {
                let run = Run { first_block: range.start / BLOCK, bytes: chunk.bytes().clone() };
                shorts.push(short(run, range));
                continue;
            }
            for run in bundle::untie(chunk.bytes()).unwrap_or_default() {
                let Range { start, end } = run.blocks();
                shorts.push(short(run, start * BLOCK..end * BLOCK));
            }
        }
        shorts
    }
}

/// Which to read in the first round, or in the second.
fn choose(shorts: &[Short], basis: Root, class: Class, is_first: bool) -> Vec<usize> {
    let mut chosen = Vec::new();
    for kind in 1..=SHORT_BLOCKS_MAX {
        let is_left = |at: &usize| shorts[*at].kind() == kind && !shorts[*at].is_tried;
        let left = Vec::from_iter((0..shorts.len()).filter(is_left));
        let one_in = match TRIES.get(&(basis, kind)).map(|tries| tries.misses) {
            None if is_first && class == Class::Bulk => (left.len() / MISSES_MAX).max(1),
            None | Some(..MISSES_MAX) => 1,
            Some(misses) if is_first => misses.min(TRIED_ONE_IN_MAX),
            Some(_) => continue,
        };
        chosen.extend(left.into_iter().skip(rand::random_range(0..one_in)).step_by(one_in));
    }
    chosen
}

/// Keeps the bases that are of use, and counts the tries.
fn compare(
    mut shorts: Vec<Short>,
    basis: Root,
    read: impl Iterator<Item = (usize, Option<Bytes>)>,
) -> Vec<Short> {
    let (mut tries, mut has_gained) =
        ([0usize; SHORT_BLOCKS_MAX + 1], [false; SHORT_BLOCKS_MAX + 1]);
    for (at, old) in read {
        let short = &mut shorts[at];
        let (kind, new) = (short.kind(), &short.run.bytes);
        (short.is_tried, short.basis) = (true, old.filter(|old| resembles(new, old)));
        tries[kind] += 1;
        has_gained[kind] =
            has_gained[kind] || short.basis.as_ref().is_some_and(|it| helps(new, it));
    }
    for kind in (1..=SHORT_BLOCKS_MAX).filter(|kind| tries[*kind] > 0) {
        let Tries { misses, has_ever_gained } = TRIES.get(&(basis, kind)).unwrap_or_default();
        let per_try = if has_ever_gained && misses < MISSES_MAX { READS_PER_TRY } else { 1 };
        let now = match has_gained[kind] {
            true => Tries { misses: 0, has_ever_gained: true },
            false => Tries { misses: misses + tries[kind].div_ceil(per_try), has_ever_gained },
        };
        TRIES.insert((basis, kind), now);
    }
    shorts
}
