//! Takes apart bundles that keep too many overwritten blocks.
//!
//! Each extent that names such a bundle gets a chunk of its own with the same bytes, and stays where
//! it is, in its leaf or its patch. All of this is optional, so what cannot be read soon is left.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use format::bundle::{self, Run};
use format::{BLOCK_BYTES, Change, Chunk, Extent, Fingerprint, Patch, Root};
use rangemap::RangeSet;
use tokio::time::timeout;
use tree::{ChunkSink, ReadError, UpdateError, WriteError};

use crate::cache::Reader;

const BLOCK: u64 = BLOCK_BYTES as u64;
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// In a calm region a bundle is kept while more than this share is named. Elsewhere, only while all is.
const NAMED_SHARE_MIN: f64 = 0.625;

struct Bundle {
    bytes: Bytes,
    is_calm: bool,
    /// A bit for each of its blocks that the map has been seen to name.
    named: u64,
}

/// Bundles that have lost some blocks.
#[derive(Default)]
pub(crate) struct Worn(HashMap<Fingerprint, Bundle>);

async fn soon<T>(read: impl Future<Output = Result<T, ReadError>>) -> Option<T> {
    timeout(READ_TIMEOUT, read).await.ok()?.ok()
}

fn extents_of(patch: &mut Patch) -> impl Iterator<Item = &mut Extent> {
    patch.changes.iter_mut().filter_map(|change| match change {
        Change::Data { extent, .. } => Some(extent),
        Change::Zeros(_) => None,
    })
}

impl Worn {
    /// Each is given with whether its region is calm.
    pub async fn read(reader: &Reader, worn: &[(Fingerprint, bool)]) -> Self {
        let ids = Vec::from_iter(worn.iter().map(|(id, _)| *id));
        let each = worn.iter().zip(soon(reader.chunks(&ids)).await.unwrap_or_default());
        Self(
            each.map(|(&(id, is_calm), bytes)| (id, Bundle { bytes, is_calm, named: 0 })).collect(),
        )
    }

    /// For bundles that nothing else names. Returns the new chunks.
    pub fn take_out_of(mut self, patch: &mut Patch) -> Vec<Chunk> {
        let mut chunks = Vec::new();
        self.count(extents_of(patch));
        self.replace(extents_of(patch), &mut chunks);
        chunks
    }

    /// The same bytes as `root`, whose pages are stored.
    pub async fn take_out_of_map(
        mut self,
        reader: &Reader,
        sink: &dyn ChunkSink,
        root: Root,
    ) -> Result<Root, WriteError> {
        let read = async {
            let listed = soon(tree::patch_refs(reader, root)).await?;
            let places = self.unnamed_places();
            let over = listed.iter().cloned().enumerate().filter(|it| places.overlaps(&it.1.range));
            let (numbers, over): (Vec<_>, Vec<_>) = over.unzip();
            let mut patches = soon(tree::patches(reader, &over)).await?;
            self.count(patches.iter_mut().flat_map(extents_of));
            let bytes = |blocks: Range<u64>| blocks.start * BLOCK..blocks.end * BLOCK;
            let ranges = Vec::from_iter(self.unnamed_places().into_iter().map(bytes));
            let mut leaves = soon(tree::stored_leaves(reader, root, &ranges)).await?;
            self.count(leaves.iter_mut().flat_map(|(_, leaf)| &mut leaf.extents));
            Some((listed, numbers.into_iter().zip(patches), leaves))
        };
        let Some((mut listed, patches, leaves)) = read.await else { return Ok(root) };

        let (mut chunks, mut changed) = (Vec::new(), BTreeMap::new());
        for (number, mut patch) in patches {
            if self.replace(extents_of(&mut patch), &mut chunks) {
                let (entry, page) = patch.encode().expect("it has an extent");
                listed[number] = entry;
                chunks.push(page);
            }
        }
        for (span, mut leaf) in leaves {
            if self.replace(leaf.extents.iter_mut(), &mut chunks) {
                let (entry, page) = leaf.encode().expect("it has an extent");
                changed.insert(span, Some(entry));
                chunks.push(page);
            }
        }
        if chunks.is_empty() {
            return Ok(root);
        }
        sink.put(chunks).await?;
        match tree::repatch(reader, sink, root, changed, listed).await {
            Ok(root) => Ok(root),
            Err(UpdateError::Read(_)) => Ok(root),
            Err(UpdateError::Write(error)) => Err(error),
        }
    }

    /// Where on the disk those blocks were written that have not been seen.
    fn unnamed_places(&self) -> RangeSet<u64> {
        let mut places = RangeSet::new();
        for Bundle { bytes, named, .. } in self.0.values() {
            let runs = bundle::untie(bytes).unwrap_or_default();
            let blocks = (1..).zip(runs.iter().flat_map(Run::blocks));
            places.extend(blocks.filter(|(at, _)| named >> at & 1 == 0).map(|(_, it)| it..it + 1));
        }
        places
    }

    /// Lets go of the bundles that these extents show to be worth keeping.
    fn count<'a>(&mut self, extents: impl Iterator<Item = &'a mut Extent>) {
        for extent in extents.filter(|extent| extent.is_bundled) {
            if let Some(bundle) = self.0.get_mut(&extent.chunk) {
                bundle.named |= ((1 << extent.blocks) - 1) << extent.chunk_block;
            }
        }
        self.0.retain(|_, Bundle { bytes, is_calm, named }| {
            let share = f64::from(named.count_ones()) / (bytes.len() / BLOCK_BYTES - 1) as f64;
            if *is_calm { share <= NAMED_SHARE_MIN } else { share < 1.0 }
        });
    }

    /// Says whether it changed any.
    fn replace<'a>(
        &self,
        extents: impl Iterator<Item = &'a mut Extent>,
        chunks: &mut Vec<Chunk>,
    ) -> bool {
        let before = chunks.len();
        for extent in extents.filter(|extent| extent.is_bundled) {
            if let Some(bytes) = self.0.get(&extent.chunk).and_then(|it| extent.slice(&it.bytes)) {
                let chunk = Chunk::data(bytes);
                *extent = Extent::whole(extent.block, extent.blocks, chunk.id());
                chunks.push(chunk);
            }
        }
        chunks.len() > before
    }
}
