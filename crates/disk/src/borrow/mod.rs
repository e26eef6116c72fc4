//! Profiles for disks that have never booted, borrowed from disks that have.
//!
//! Files sit at different offsets on different disks, so a profile is carried over by content: a
//! donor's boot read these chunks, and the new disk has the same chunks at those offsets.

mod search;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use foldhash::{HashMap, HashSet};
use format::profile::Profile;
use format::{BLOCK_BYTES, Root};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use quick_cache::sync::Cache;
use site::{Hold, Site};
use tree::{ChunkSource, Mapped};

use self::search::Searcher;
use crate::record::Donor;
use crate::{DiskError, boot};

const SAMPLE_CHUNKS: usize = 16;
const DONORS_MAX: usize = 3;
/// A donor must share at least this many chunks of its sample.
const SHARED_MIN: usize = 3;
/// A guess comes this share of a boot later than a read that matched.
const GUESS_DELAY: f64 = 0.5;
const DISKS_IN_FLIGHT: usize = 8;
/// A donor's reads take up to 4 MB.
const DONORS_REMEMBERED: usize = 32;

/// The lowest fingerprints of a boot set. The share of them that a disk has estimates the share
/// of the whole set that it has.
pub(crate) fn sample(extents: &[Mapped]) -> Vec<u64> {
    let prefixes: BTreeSet<_> = extents.iter().map(|extent| extent.chunk.prefix()).collect();
    prefixes.into_iter().take(SAMPLE_CHUNKS).collect()
}

/// Stores, under `hold`, a profile for each root that resembles a disk that has booted, and whose id
/// starts with `lenders`.
/// It reads every leaf of each root, so it belongs at import and not on the way to a launch.
///
/// A profile shows what its lender holds and reads, so cover only disks that the borrower may see.
pub async fn borrow_profiles(
    site: &Site,
    hold: &Hold,
    lenders: &str,
    roots: &[Root],
) -> Result<Vec<Option<Root>>, DiskError> {
    let donors = site.catalog().list::<Donor>(lenders).await?;
    let donors = donors.into_iter().map(|(_, donor)| donor).collect();
    let site = &site.bulk();
    let library = &Library::new(Arc::new(site.clone()), donors);
    let borrow = |root| async move {
        let profile = library.borrow(root).await?;
        if profile.is_empty() {
            return Ok((root, None));
        }
        let stored = tree::write_blob(&site.writer(hold), profile.encode().into()).await?;
        Ok::<_, DiskError>((root, Some(stored)))
    };
    let each = stream::iter(BTreeSet::from_iter(roots.iter().copied())).map(borrow);
    let profiles: HashMap<_, _> = each.buffer_unordered(DISKS_IN_FLIGHT).try_collect().await?;
    Ok(roots.iter().map(|root| profiles[root]).collect())
}

/// The donors, and what has been read so far for the disks of one import.
struct Library {
    source: Arc<dyn ChunkSource>,
    searcher: Searcher,
    donors: Vec<Donor>,
    /// The chunks of all their samples.
    sampled: Arc<HashSet<u64>>,
    /// By place in `donors`.
    reads: Cache<usize, Arc<[Mapped]>>,
}

impl Library {
    fn new(source: Arc<dyn ChunkSource>, donors: Vec<Donor>) -> Self {
        let sampled = Arc::new(donors.iter().flat_map(|d| &d.boot_sample).copied().collect());
        let (searcher, reads) = (Searcher::new(source.clone()), Cache::new(DONORS_REMEMBERED));
        Self { source, searcher, donors, sampled, reads }
    }

    async fn borrow(&self, root: Root) -> Result<Profile, DiskError> {
        if self.sampled.is_empty() {
            return Ok(Profile::default());
        }
        let disk = self.searcher.open(root).await?;
        let held = disk.first_spans(self.sampled.clone()).await?;
        let mut ranked = Vec::new();
        for (index, Donor { boot_sample, .. }) in self.donors.iter().enumerate() {
            let shared = boot_sample.iter().filter(|prefix| held.contains_key(prefix)).count();
            if shared >= SHARED_MIN.min(boot_sample.len()) {
                ranked.push((shared, index));
            }
        }
        ranked.sort_by_key(|(shared, _)| std::cmp::Reverse(*shared));

        let best = ranked.into_iter().take(DONORS_MAX).map(|(_, index)| self.reads_of(index));
        let touched = join_all(Vec::from_iter(best)).await;
        let wanted = touched.iter().flat_map(|reads| reads.iter().map(|read| read.chunk.prefix()));
        let places = disk.first_places(Arc::new(wanted.collect())).await?;
        Ok(carry_over(&touched, &places, root))
    }

    /// Nothing pins a donor while it is read, so one may be gone. The others still serve.
    async fn reads_of(&self, index: usize) -> Arc<[Mapped]> {
        let read = async { boot_reads(&self.source, &self.donors[index]).await.ok_or(()) };
        self.reads.get_or_insert_async(&index, read).await.unwrap_or_default()
    }
}

/// `touched` has each donor's reads, best donor first, and `places` where `root` has their chunks.
fn carry_over(touched: &[Arc<[Mapped]>], places: &HashMap<u64, Mapped>, root: Root) -> Profile {
    let mut ranges = Vec::new();
    for (rank, reads) in touched.iter().enumerate() {
        // Where the disks differ, as in file system metadata, the best donor's layout is the
        // best guess: its read is moved by as much as the last read that did match.
        let mut shift = 0;
        for (index, read) in reads.iter().enumerate() {
            let when = index as f64 / reads.len() as f64;
            match places.get(&read.chunk.prefix()) {
                Some(place) => {
                    let chunk_start = place.offset.wrapping_sub(place.chunk_offset as u64);
                    let start = chunk_start.wrapping_add(read.chunk_offset as u64);
                    shift = start.wrapping_sub(read.offset);
                    ranges.push((when, span_of(start, read, root)));
                }
                None if rank == 0 => {
                    let starts = [read.offset.wrapping_add(shift), read.offset];
                    ranges.extend(starts.map(|at| (when + GUESS_DELAY, span_of(at, read, root))));
                }
                None => {}
            }
        }
    }
    // The donors' boots are laid side by side, since the guest reads early what any of them did.
    ranges.sort_by(|a, b| a.0.total_cmp(&b.0));
    Profile::from_ranges(ranges.into_iter().map(|(_, range)| range))
}

fn span_of(start: u64, read: &Mapped, root: Root) -> Range<u64> {
    let end = root.size.next_multiple_of(BLOCK_BYTES as u64);
    start.min(end)..start.saturating_add(read.length as u64).min(end)
}

async fn boot_reads(source: &dyn ChunkSource, donor: &Donor) -> Option<Arc<[Mapped]>> {
    let ranges: Vec<_> = boot::load(source, donor.profile).await.ok()?.boot_ranges().collect();
    tree::extents(source, donor.root, &ranges).await.ok().map(Arc::from)
}
