//! Reads the bytes that chunks are coded against. Both ends of the link use this, so that they agree.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use bytes::Bytes;
use format::{BLOCK_BYTES, Extent, Fingerprint, Root, SPAN_BYTES};
use site::Site;
use tree::{ChunkSource, Mapped, ReadError};

use super::{Pages, span_range};

/// Where the whole of an extent's chunk once lay, unless that is a bundle.
pub fn basis_range(span: u64, extent: &Extent) -> Range<u64> {
    let first = u64::from(extent.block.saturating_sub(extent.chunk_block.into()));
    let Range { start, end } = span_range(span);
    let at = |block: u64| (start + block * BLOCK_BYTES as u64).min(end);
    at(first)..at(first + u64::from(extent.chunk_blocks))
}

/// The bytes of `basis` in each range, none of which crosses a span. `None` where it has no data,
/// or where this site cannot find it.
async fn read_basis(
    site: &Site,
    pages: &Pages,
    basis: Root,
    ranges: &[Range<u64>],
) -> Result<Vec<Option<Bytes>>, ReadError> {
    let leaves: HashMap<_, _> = tree::leaves(pages, basis, ranges).await?.into_iter().collect();
    let mapped = |range: &Range<u64>| {
        let span = range.start / SPAN_BYTES;
        leaves
            .get(&span)
            .map_or(Vec::new(), |leaf| tree::map_leaf(span, leaf, range.clone()).collect())
    };
    let parts: Vec<_> = ranges.iter().map(mapped).collect();
    let ids: BTreeSet<_> = parts.iter().flatten().map(|part| part.chunk).collect();
    let found = site.find(&Vec::from_iter(ids)).await?;
    let chunks: HashMap<_, _> =
        found.into_iter().flatten().map(|chunk| (chunk.id(), chunk)).collect();
    let assemble = |(range, parts): (&Range<u64>, &Vec<Mapped>)| {
        parts.first()?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        for part in parts {
            let slice =
                chunks.get(&part.chunk)?.bytes().get(part.chunk_offset..)?.get(..part.length)?;
            bytes[(part.offset - range.start) as usize..][..part.length].copy_from_slice(slice);
        }
        Some(bytes.into())
    };
    Ok(ranges.iter().zip(&parts).map(assemble).collect())
}

/// What a chunk can be coded against.
#[derive(Clone, Debug)]
pub enum Against {
    Nothing,
    Page(Fingerprint),
    Range(Range<u64>),
    /// For a bundle: the basis at the places of those runs that gain by it, end to end. The source
    /// chooses them, so there are none until it has replied.
    Runs(Vec<Range<u64>>),
    /// These chunks end to end. The source is told only the hashes of their blocks.
    Chunks {
        ids: Vec<Fingerprint>,
        hashes: Bytes,
    },
}

impl Against {
    /// For an extent's chunk, on a disk that has a basis.
    pub fn place_of(span: u64, extent: &Extent) -> Against {
        match extent.is_bundled {
            true => Against::Runs(Vec::new()),
            false => Against::Range(basis_range(span, extent)),
        }
    }
}

/// The bytes for each, or `None`. A basis only saves bytes, so no failure here is an error.
pub async fn bases(
    site: &Site,
    pages: &Pages,
    basis: Option<Root>,
    wanted: &[Against],
) -> Vec<Option<Bytes>> {
    let (mut like, mut ranges, mut kin) = (Vec::new(), Vec::new(), Vec::new());
    for against in wanted {
        match against {
            Against::Page(id) => like.push(*id),
            Against::Range(range) => ranges.push(range.clone()),
            Against::Runs(runs) => ranges.extend_from_slice(runs),
            Against::Chunks { ids, .. } => kin.extend(ids),
            Against::Nothing => {}
        }
    }
    let mut like = pages.get(&like).await.unwrap_or_default().into_iter();
    let data = match basis.filter(|_| !ranges.is_empty()) {
        Some(basis) => read_basis(site, pages, basis, &ranges).await.unwrap_or_default(),
        None => Vec::new(),
    };
    let mut data = data.into_iter();
    let mut kin = site.find(&kin).await.unwrap_or_default().into_iter();
    let next = |against: &Against| match against {
        Against::Page(_) => like.next().map(|page| page.bytes().clone()),
        Against::Range(_) => data.next().flatten(),
        Against::Runs(runs) => {
            let runs = Vec::from_iter(data.by_ref().take(runs.len()));
            let runs = runs.into_iter().collect::<Option<Vec<_>>>();
            Some(runs.filter(|runs| !runs.is_empty())?.concat().into())
        }
        Against::Chunks { ids, .. } => {
            let found = Vec::from_iter(kin.by_ref().take(ids.len()));
            let parts = found.iter().map(|chunk| Some(&chunk.as_ref()?.bytes()[..]));
            Some(parts.collect::<Option<Vec<_>>>()?.concat().into())
        }
        Against::Nothing => None,
    };
    wanted.iter().map(next).collect()
}
