//! Storing and reading an [`Origin`], with the pages and chunks that it keeps from collection.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use format::{CHUNK_BYTES_MAX, Fingerprint, Origin, PageRef, Root, SPAN_BYTES};
use futures::lock::Mutex;
use futures::{StreamExt, TryStreamExt, stream};

use super::Stock;
use crate::{ChunkSource, ReadError, UpdateError};

const PAGES_PER_SHELF: usize = SPAN_BYTES as usize / CHUNK_BYTES_MAX;
const SHELVES_IN_FLIGHT: usize = 8;

/// What the site has of that which a salvaged root names under its holes.
#[derive(Default)]
pub(super) struct Remains {
    /// They may name what is missing, which no pinned page can. So they are kept as plain bytes.
    pub pages: BTreeSet<Fingerprint>,
    /// Whole leaves, for the sake of their chunks.
    pub leaves: BTreeSet<PageRef>,
}

/// Pages that have been stored end to end in spans, which the origins of one salvage share.
#[derive(Default)]
pub(super) struct Shelves(Mutex<HashMap<Fingerprint, Place>>);

type Place = (PageRef, Range<u64>);

impl Shelves {
    /// Stores the origin of holes that `root` fills. Nothing is sealed.
    pub async fn write(
        &self,
        stock: &dyn Stock,
        root: Root,
        kept: Vec<Range<u64>>,
        Remains { pages, mut leaves }: Remains,
    ) -> Result<Root, UpdateError> {
        let places = self.place(stock, pages).await?;
        leaves.extend(places.iter().map(|(_, (shelf, _))| *shelf));
        let annex = Vec::from_iter(leaves);
        let locate = |(id, (shelf, bytes)): (Fingerprint, Place)| {
            let start = annex.partition_point(|leaf| *leaf < shelf) as u64 * SPAN_BYTES;
            (id, start + bytes.start..start + bytes.end)
        };
        let annexed = places.into_iter().map(locate).collect();
        let head = Origin::encode(root, &kept, annexed);
        let mut spans = Vec::new();
        for span in head.chunks(SPAN_BYTES as usize) {
            spans.push(crate::write_span(stock, head.slice_ref(span)).await?);
        }
        spans.extend(annex.into_iter().map(Some));
        let empty = Root::zeros(spans.len() as u64 * SPAN_BYTES);
        crate::update(stock, stock, empty, BTreeMap::from_iter((0..).zip(spans))).await
    }

    async fn place(
        &self,
        stock: &dyn Stock,
        pages: BTreeSet<Fingerprint>,
    ) -> Result<Vec<(Fingerprint, Place)>, UpdateError> {
        let mut places = self.0.lock().await;
        let new = Vec::from_iter(pages.iter().copied().filter(|id| !places.contains_key(id)));
        let shelves = Vec::from_iter(new.chunks(PAGES_PER_SHELF).map(|ids| shelve(stock, ids)));
        places.extend(stream::iter(shelves).buffered(SHELVES_IN_FLIGHT).try_concat().await?);
        Ok(pages.into_iter().map(|id| (id, places[&id].clone())).collect())
    }
}

async fn shelve(
    stock: &dyn Stock,
    ids: &[Fingerprint],
) -> Result<Vec<(Fingerprint, Place)>, UpdateError> {
    let (mut bytes, mut ranges) = (Vec::new(), Vec::new());
    for page in crate::read::get(stock, ids).await? {
        let start = bytes.len() as u64;
        bytes.extend_from_slice(page.bytes());
        ranges.push((page.id(), start..bytes.len() as u64));
    }
    let shelf = crate::write_span(stock, bytes.into()).await?;
    let shelf = shelf.ok_or(ReadError::Malformed(ids[0]))?;
    Ok(ranges.into_iter().map(|(id, bytes)| (id, (shelf, bytes))).collect())
}

/// The root that a stored `origin` of version 1 stands for. That has no annex to keep the root's chunks.
pub async fn unannexed(source: &dyn ChunkSource, origin: Root) -> Result<Option<Root>, ReadError> {
    match Origin::has_annex(&crate::read(source, origin, 0..1).await?) {
        true => Ok(None),
        false => Ok(Some(read(source, origin).await?.root)),
    }
}

/// Reads no more of the stored `origin` than its head.
pub(super) async fn read(source: &dyn ChunkSource, origin: Root) -> Result<Origin, ReadError> {
    let malformed = || ReadError::Malformed(origin.top.expect("an origin is not zeros").page);
    let first = crate::read(source, origin, 0..origin.size.min(Origin::PREFIX_BYTES)).await?;
    let length = Origin::head_bytes(&first, origin.size).ok_or_else(malformed)?;
    Origin::decode(&crate::read(source, origin, 0..length).await?, origin.size)
        .ok_or_else(malformed)
}
