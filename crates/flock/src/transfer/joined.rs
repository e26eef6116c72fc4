//! Having the chunks cross early in which a release up to 0.9.0 joined unchanged blocks with others.
//!
//! A salvage cannot make such a chunk again, and nothing else at the destination says which of its blocks
//! are the basis's. Only the source can tell, by reading both. So this is done only while a move's basis is a
//! snapshot of an earlier release. See journal/maps-before-a-hand-over.md.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use format::{BLOCK_BYTES, Fingerprint, Root, SPAN_BYTES};
use futures::{TryStreamExt, stream};
use link::{Class, Transfer, Wanted};
use rpc::Router;
use serde::{Deserialize, Serialize};
use tree::{ChunkSource, Mapped, ReadError};

use crate::{Flocks, Result};

/// The maps are compared over this much of a disk at a time.
const WINDOW_BYTES: u64 = 1 << 30;
/// One answer covers this many windows, or ends once it has read that much of what differs.
const WINDOWS_MAX: usize = 256;
const READ_BYTES_MAX: u64 = 64 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const DISKS_AT_ONCE: usize = 8;
const CHUNKS_AT_ONCE: usize = 256;

/// Asks for the new chunks of `root` that have a block of `basis` in its place, from a byte onward.
#[derive(Serialize, Deserialize)]
struct FindJoined {
    root: Root,
    basis: Root,
    from: u64,
}

/// With the byte to go on from.
type Joined = (Vec<Fingerprint>, u64);

rpc::method!(FindJoined, "flock.joined.v1" -> Result<Joined>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, _, asked: FindJoined| async move {
        Ok(Box::pin(find(&flocks.site.bulk(), asked)).await?)
    });
}

async fn find(
    site: &dyn ChunkSource,
    FindJoined { root, basis, mut from }: FindJoined,
) -> Result<Joined, ReadError> {
    let (shared, mut joined, mut read_bytes) = (root.size.min(basis.size), BTreeSet::new(), 0);
    for _ in 0..WINDOWS_MAX {
        if from >= shared {
            return Ok((Vec::from_iter(joined), root.size));
        }
        let end = shared.min(from.saturating_add(WINDOW_BYTES));
        let changed = tree::differences(site, root, basis, from..end).await?;
        let changed = Vec::from_iter(changed.into_iter().flat_map(by_span));
        for ranges in changed.chunk_by(|a, b| a.start / SPAN_BYTES == b.start / SPAN_BYTES) {
            if read_bytes >= READ_BYTES_MAX {
                return Ok((Vec::from_iter(joined), ranges[0].start));
            }
            joined.extend(compare(site, root, basis, ranges).await?);
            read_bytes += ranges.iter().map(|range| range.end - range.start).sum::<u64>();
        }
        from = end;
    }
    Ok((Vec::from_iter(joined), from))
}

fn by_span(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let spans = range.start / SPAN_BYTES..range.end.div_ceil(SPAN_BYTES);
    spans.map(move |at| range.start.max(at * SPAN_BYTES)..range.end.min((at + 1) * SPAN_BYTES))
}

/// The chunks of `root` in some ranges of one span that have a block of `basis` in its place.
async fn compare(
    site: &dyn ChunkSource,
    root: Root,
    basis: Root,
    ranges: &[Range<u64>],
) -> Result<Vec<Fingerprint>, ReadError> {
    let whole = ranges[0].start..ranges[ranges.len() - 1].end;
    let (new, old) =
        tokio::try_join!(tree::extents(site, root, ranges), tree::extents(site, basis, ranges))?;
    if old.is_empty() {
        return Ok(Vec::new());
    }
    let (bytes, before) = tokio::try_join!(
        tree::assemble(site, &new, whole.clone()),
        tree::assemble(site, &old, whole.clone())
    )?;
    let has_same = |extent: &&Mapped| {
        let at = (extent.offset - whole.start) as usize;
        let [bytes, before] = [&bytes, &before].map(|it| &it[at..at + extent.length]);
        bytes.chunks(BLOCK_BYTES).zip(before.chunks(BLOCK_BYTES)).any(|(a, b)| a == b)
    };
    Ok(new.iter().filter(has_same).map(|extent| extent.chunk).collect())
}

/// At the destination. They cross like a boot set.
pub async fn bring(flocks: &Flocks, transfer: &Transfer, wanted: &[Wanted]) -> Result<()> {
    let source = &flocks.link.source(transfer, Class::Boot);
    let changed = wanted.iter().filter_map(|it| Some((it.root, it.basis?)));
    let changed = Vec::from_iter(changed.filter(|(root, basis)| root != basis).map(Ok));
    let bring = |(root, basis): (Root, Root)| async move {
        let mut from = 0;
        while from < root.size {
            let asked = FindJoined { root, basis, from };
            let (joined, next) = flocks.ask(&transfer.from, &asked, CALL_TIMEOUT).await?;
            for some in joined.chunks(CHUNKS_AT_ONCE) {
                source.summon(some.to_vec()).await?;
            }
            from = next.max(from + 1);
        }
        Ok(())
    };
    stream::iter(changed).try_for_each_concurrent(DISKS_AT_ONCE, bring).await
}
