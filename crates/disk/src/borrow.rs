//! Profiles for disks that have never booted, borrowed from disks that have.
//!
//! Files sit at different offsets on different disks, so a profile is carried over by content: a
//! donor's boot read these chunks, and the new disk has the same chunks at those offsets.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ops::Range;

use catalog::Txn;
use format::profile::Profile;
use format::{BLOCK_BYTES, Fingerprint, Root, SPAN_BYTES};
use futures::{StreamExt, TryStreamExt, stream};
use site::{Hold, Site};
use tree::{ChunkSource, Mapped};

use crate::record::DiskRecord;
use crate::{DiskError, DiskId, boot};

const SAMPLE_CHUNKS: usize = 16;
const DONORS_MAX: usize = 3;
/// A donor must share at least this many chunks of its sample.
const SHARED_MIN: usize = 3;
/// A guess comes this share of a boot later than a read that matched.
const GUESS_DELAY: f64 = 0.5;
const SCAN_SPANS: usize = 256;
const DISKS_IN_FLIGHT: usize = 8;

/// The lowest fingerprints of a boot set. The share of them that a disk has estimates the share
/// of the whole set that it has.
pub(crate) fn sample(extents: &[Mapped]) -> Vec<u64> {
    let prefixes: BTreeSet<_> = extents.iter().map(|extent| extent.chunk.prefix()).collect();
    prefixes.into_iter().take(SAMPLE_CHUNKS).collect()
}

/// Stores, under `hold`, a profile for each root that resembles one of `lenders` that has booted.
/// It reads every leaf of each root, so it belongs at import and not on the way to a launch.
///
/// A profile shows what its lender holds and reads, so name only disks that the borrower may see.
pub async fn borrow_profiles(
    site: &Site,
    hold: &Hold,
    lenders: &[DiskId],
    roots: &[Root],
) -> Result<Vec<Option<Root>>, DiskError> {
    let read = |tx: Txn| async move { tx.get_many::<DiskRecord>(lenders).await };
    let records = site.catalog().transact(read).await?.into_iter().flatten();
    let donors: Vec<_> = records.filter(|donor| !donor.boot_sample.is_empty()).collect();
    let (site, donors) = (&site.bulk(), &donors);
    let borrow = |root| async move {
        let profile = borrow(site, donors, root).await?;
        if profile.is_empty() {
            return Ok(None);
        }
        Ok(Some(tree::write_blob(&site.writer(hold), profile.encode().into()).await?))
    };
    stream::iter(roots.to_vec()).map(borrow).buffered(DISKS_IN_FLIGHT).try_collect().await
}

async fn borrow(
    source: &dyn ChunkSource,
    donors: &[DiskRecord],
    root: Root,
) -> Result<Profile, DiskError> {
    let sampled: HashSet<u64> = donors.iter().flat_map(|d| &d.boot_sample).copied().collect();
    if sampled.is_empty() {
        return Ok(Profile::default());
    }
    let held = scan(source, root, |chunk| sampled.contains(&chunk.prefix())).await?;
    let held: HashSet<u64> = held.keys().map(Fingerprint::prefix).collect();
    let mut ranked = Vec::new();
    for donor in donors {
        let shared = donor.boot_sample.iter().filter(|prefix| held.contains(prefix)).count();
        if shared >= SHARED_MIN.min(donor.boot_sample.len()) {
            ranked.push((shared, donor));
        }
    }
    ranked.sort_by_key(|(shared, _)| std::cmp::Reverse(*shared));

    let mut touched = Vec::new();
    for (_, donor) in ranked.into_iter().take(DONORS_MAX) {
        // Nothing pins a donor while it is read, so one may be gone. The others still serve.
        touched.push(boot_reads(source, donor).await.unwrap_or_default());
    }
    let wanted: HashSet<_> = touched.iter().flatten().map(|read| read.chunk).collect();
    if wanted.is_empty() {
        return Ok(Profile::default());
    }
    let places = scan(source, root, |chunk| wanted.contains(chunk)).await?;
    let mut ranges = Vec::new();
    for (rank, reads) in touched.iter().enumerate() {
        // Where the disks differ, as in file system metadata, the best donor's layout is the
        // best guess: its read is moved by as much as the last read that did match.
        let mut shift = 0;
        for (index, read) in reads.iter().enumerate() {
            let when = index as f64 / reads.len() as f64;
            match places.get(&read.chunk) {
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
    Ok(Profile::from_ranges(ranges.into_iter().map(|(_, range)| range)))
}

fn span_of(start: u64, read: &Mapped, root: Root) -> Range<u64> {
    let end = root.size.next_multiple_of(BLOCK_BYTES as u64);
    start.min(end)..start.saturating_add(read.length as u64).min(end)
}

async fn boot_reads(source: &dyn ChunkSource, donor: &DiskRecord) -> Option<Vec<Mapped>> {
    let ranges: Vec<_> = boot::load(source, donor.profile?).await.ok()?.boot_ranges().collect();
    tree::extents(source, donor.root, &ranges).await.ok()
}

/// Where each wanted chunk first appears on the disk.
async fn scan(
    source: &dyn ChunkSource,
    root: Root,
    wanted: impl Fn(&Fingerprint) -> bool,
) -> Result<HashMap<Fingerprint, Mapped>, DiskError> {
    let mut places = HashMap::new();
    let leaves = tree::leaf_refs(source, root, std::slice::from_ref(&(0..root.size))).await?;
    let spans: Vec<_> = leaves.iter().map(|(n, _)| n * SPAN_BYTES..(n + 1) * SPAN_BYTES).collect();
    for window in spans.chunks(SCAN_SPANS) {
        for extent in tree::extents(source, root, window).await? {
            if wanted(&extent.chunk) {
                places.entry(extent.chunk).or_insert(extent);
            }
        }
    }
    Ok(places)
}
