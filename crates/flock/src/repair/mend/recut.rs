//! Making lost chunks again from another disk that has the same bytes in the same place.
//!
//! An update or a fold stores a changed run as a chunk of its own. A fresh import of those bytes cuts
//! them elsewhere, so it never stores that chunk by itself.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use format::bundle::{self, Run};
use format::{BLOCK_BYTES, Chunk, Fingerprint, Root, SPAN_BYTES};
use futures::future::try_join_all;
use site::Site;
use tree::ReadError;

use super::repair_floor;
use crate::records::Flock;
use crate::{Flocks, Result};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// The part of a disk whose leaves are in memory at once.
const WINDOW_BYTES: u64 = 1 << 30;
/// A disk that gives none of about this many chunks, from all over, is passed over.
const PROBES: usize = 16;

/// Where a chunk's bytes lie on a disk.
#[derive(Clone)]
enum Place {
    Whole(Range<u64>),
    /// Those of a bundle's runs that are still in use. It takes them all to make it again.
    Bundle(Vec<Range<u64>>),
}

type Places = Vec<(Fingerprint, Place)>;

/// Tries the disks of each flock's newest snapshot, but none that is in `tried`.
/// A try counts only if all that it needed could be read, since an import may yet mend that.
pub async fn from_equal_disks(
    flocks: &Flocks,
    roots: Vec<Root>,
    lost: &HashSet<Fingerprint>,
    tried: &mut HashSet<Root>,
) -> Result<()> {
    if lost.is_empty() {
        return Ok(());
    }
    let (broken, mut donors) = (flocks.presumed_broken(roots).await?, HashSet::new());
    for (_, flock) in &flocks.catalog().list::<Flock>("").await? {
        let Some(newest) = flock.committed().next_back() else { continue };
        // It may just have been deleted.
        let contents = flocks.transact(|tx| async move { flock.contents(&tx, newest).await }).await;
        donors.extend(contents.iter().flat_map(|contents| contents.roots()));
    }
    donors.retain(|donor| !broken.contains(donor) && !tried.contains(donor));
    let site = &flocks.site.bulk();
    let mut unproven = HashSet::new();
    for root in broken.iter().filter(|root| donors.iter().any(|donor| donor.size == root.size)) {
        let mut map = Reads::default();
        let mut places = places(site, *root, lost, &mut map).await?;
        for donor in donors.iter().filter(|donor| donor.size == root.size) {
            let (floor, mut reads) = (repair_floor(flocks).await?, map);
            let probes = Vec::from_iter(places.iter().step_by(places.len() / PROBES + 1).cloned());
            if recut(site, *donor, probes.clone(), floor, &mut reads).await?.len() < probes.len() {
                places = recut(site, *donor, places, floor, &mut reads).await?;
            }
            unproven.extend(reads.met_a_hole.then_some(*donor));
        }
    }
    tried.extend(donors.difference(&unproven));
    Ok(())
}

/// Where each lost chunk would lie on the disk if all of it were still in use.
async fn places(
    site: &Site,
    root: Root,
    lost: &HashSet<Fingerprint>,
    reads: &mut Reads,
) -> Result<Places> {
    let (mut places, mut bundles) = (HashMap::new(), HashMap::<_, Vec<_>>::new());
    let bytes = |blocks: u16| u64::from(blocks) * BLOCK;
    for start in (0..root.size).step_by(WINDOW_BYTES as usize) {
        let window = start..root.size.min(start + WINDOW_BYTES);
        for (span, leaf) in
            reads.unless_lost(tree::leaves(site, root, &[window]).await)?.unwrap_or_default()
        {
            for extent in leaf.extents.iter().filter(|extent| lost.contains(&extent.chunk)) {
                let used_from = span * SPAN_BYTES + bytes(extent.block);
                if extent.is_bundled {
                    let run = used_from..used_from + bytes(extent.blocks.into());
                    bundles.entry(extent.chunk).or_default().push(run);
                    continue;
                }
                let at = used_from.saturating_sub(bytes(extent.chunk_block.into()));
                places.insert(extent.chunk, at..at + bytes(extent.chunk_blocks.into()));
            }
        }
    }
    let mut places = Vec::from_iter(places);
    places.sort_by_key(|(_, range)| range.start);
    let bundles = bundles.into_iter().map(|(id, runs)| (id, Place::Bundle(runs)));
    Ok(places.into_iter().map(|(id, range)| (id, Place::Whole(range))).chain(bundles).collect())
}

/// Stores the chunks whose bytes `donor` has, and returns the others.
async fn recut(
    site: &Site,
    donor: Root,
    places: Places,
    floor: u64,
    reads: &mut Reads,
) -> Result<Places> {
    let mut left = Places::new();
    for (id, place) in places {
        match reads.unless_lost(cut(site, donor, &place).await)?.filter(|chunk| chunk.id() == id) {
            Some(chunk) => site.put(vec![chunk], floor).await?,
            None => left.push((id, place)),
        }
    }
    Ok(left)
}

/// The chunk that `donor`'s bytes make in this place.
async fn cut(site: &Site, donor: Root, place: &Place) -> Result<Chunk, ReadError> {
    let read = async |range: &Range<u64>| {
        let read = tree::read(site, donor, range.start..range.end.min(donor.size)).await?;
        let mut bytes = read.to_vec();
        bytes.resize((range.end - range.start) as usize, 0);
        Ok::<_, ReadError>(Run { first_block: range.start / BLOCK, bytes: bytes.into() })
    };
    Ok(match place {
        Place::Whole(range) => Chunk::data(read(range).await?.bytes),
        Place::Bundle(runs) => {
            bundle::tie(&try_join_all(Vec::from_iter(runs.iter().map(read))).await?).0
        }
    })
}

#[derive(Clone, Copy, Default)]
struct Reads {
    met_a_hole: bool,
}

impl Reads {
    fn unless_lost<T>(&mut self, read: Result<T, ReadError>) -> Result<Option<T>> {
        self.met_a_hole |= read.as_ref().is_err_and(|error| error.absent().is_some());
        match read {
            Err(ReadError::Missing(_) | ReadError::Unfound { .. } | ReadError::Malformed(_)) => {
                Ok(None)
            }
            read => Ok(Some(read?)),
        }
    }
}
