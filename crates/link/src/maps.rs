//! Finds things by their place in a map. Both ends of the link use this, so that they agree on
//! what a place names and on the bytes that it is coded against.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use format::{
    BLOCK_BYTES, Change, Chunk, Extent, FANOUT, Fingerprint, Leaf, Page, PageRef, Patch, PatchRef,
    Root, SPAN_BYTES,
};
use futures::future::join_all;
use quick_cache::sync::{Cache, DefaultLifecycle};
use quick_cache::{OptionsBuilder, Weighter};
use site::Site;
use tree::{ChunkSource, Mapped, ReadError};

use crate::{Class, room};

const CACHE_BYTES: u64 = 32 << 20;
/// The rest is for pages that have been used once. A copy uses a leaf again a second later.
const CACHE_HOT_SHARE: f64 = 0.3;
/// No guest waits for this many pages, so they can share calls with others.
const GATHERED_PAGES_MIN: usize = 12;
const BULK_GATHERED_PAGES_MIN: usize = 3;

#[derive(Clone)]
pub struct ByLength;

impl Weighter<Fingerprint, Chunk> for ByLength {
    fn weight(&self, _: &Fingerprint, page: &Chunk) -> u64 {
        page.bytes().len() as u64 + 128
    }
}

pub fn cache(bytes: u64) -> Cache<Fingerprint, Chunk, ByLength> {
    let options = OptionsBuilder::new()
        .estimated_items_capacity((bytes >> 13) as usize)
        .weight_capacity(bytes)
        .hot_allocation(CACHE_HOT_SHARE)
        .build()
        .expect("the options are in range");
    Cache::with_options(options, ByLength, Default::default(), DefaultLifecycle::default())
}

/// This site's pages, behind a small cache.
#[derive(Clone)]
pub struct Pages {
    site: Site,
    is_bulk: bool,
    cache: Arc<Cache<Fingerprint, Chunk, ByLength>>,
}

impl Pages {
    pub fn new(site: Site) -> Pages {
        Pages { site, is_bulk: false, cache: Arc::new(cache(CACHE_BYTES)) }
    }

    /// The same cache. Bulk's reads ride in the calls that its chunks cause, and not in guests'.
    pub fn for_class(&self, class: Class) -> Pages {
        let bytes = CACHE_BYTES * room::depth(&self.site, class) as u64;
        if self.cache.capacity() < bytes {
            self.cache.set_capacity(bytes);
        }
        Pages { is_bulk: class == Class::Bulk, ..self.clone() }
    }

    /// The same cache, in front of [`Site::hasty`].
    pub fn hasty(&self) -> Pages {
        Pages { site: self.site.hasty(), ..self.clone() }
    }

    /// Copies the page, so that the cache does not keep alive the piece that it is a slice of.
    pub fn remember(&self, page: &Chunk) {
        if let Ok(copy) = Chunk::verify(page.id(), Bytes::copy_from_slice(page.bytes())) {
            self.cache.insert(page.id(), copy);
        }
    }
}

#[async_trait::async_trait]
impl ChunkSource for Pages {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let cached: Vec<_> = ids.iter().map(|id| self.cache.get(id)).collect();
        let absent = absent(ids, &cached);
        let read = match absent.len() {
            0 => Vec::new(),
            BULK_GATHERED_PAGES_MIN.. if self.is_bulk => self.site.streaming().get(&absent).await?,
            1..GATHERED_PAGES_MIN => self.site.get(&absent).await?,
            _ => self.site.gathering().get(&absent).await?,
        };
        read.iter().for_each(|page| self.remember(page));
        Ok(fill(cached, read))
    }
}

/// The ids whose slots are empty.
pub fn absent(ids: &[Fingerprint], slots: &[Option<Chunk>]) -> Vec<Fingerprint> {
    ids.iter().zip(slots).filter(|(_, slot)| slot.is_none()).map(|(id, _)| *id).collect()
}

/// Fills the empty slots in order.
pub fn fill(slots: Vec<Option<Chunk>>, rest: Vec<Chunk>) -> Vec<Chunk> {
    let mut rest = rest.into_iter();
    slots.into_iter().map(|slot| slot.or_else(|| rest.next()).expect("one for each gap")).collect()
}

/// As [`fill`], from what may have gaps too.
pub fn fill_some(slots: &mut [Option<Chunk>], rest: Vec<Option<Chunk>>) {
    slots.iter_mut().filter(|slot| slot.is_none()).zip(rest).for_each(|(slot, got)| *slot = got);
}

/// A page, and its position among the pages of its level.
pub type Placed = (u64, PageRef);

/// The children of the branch at `position` on `level`.
pub fn children(page: &Chunk, level: u8, position: u64) -> Result<Vec<Placed>, ReadError> {
    match Page::decode(page)? {
        Page::Branch(branch) if branch.level == level => Ok(branch
            .children
            .into_iter()
            .map(|(slot, child)| (position * FANOUT + u64::from(slot), child))
            .collect()),
        _ => Err(ReadError::Malformed(page.id())),
    }
}

pub fn extents(page: &Chunk) -> Result<Vec<Extent>, ReadError> {
    match Page::decode(page)? {
        Page::Leaf(leaf) => Ok(leaf.extents),
        _ => Err(ReadError::Malformed(page.id())),
    }
}

/// A patch's place in its top page's list, and its page.
pub type Listed = (u16, Fingerprint);

/// Empty for any page but a top one.
pub fn patch_refs(page: &Chunk) -> Result<Vec<PatchRef>, ReadError> {
    if !Page::may_list_patches(page) {
        return Ok(Vec::new());
    }
    match Page::decode(page)? {
        Page::Branch(branch) => Ok(branch.patches),
        _ => Err(ReadError::Malformed(page.id())),
    }
}

pub fn patch(page: &Chunk) -> Result<Patch, ReadError> {
    match Page::decode(page)? {
        Page::Patch(patch) => Ok(patch),
        _ => Err(ReadError::Malformed(page.id())),
    }
}

/// The span and extent of each change that is named by its patch's place and its own.
pub async fn patched(
    pages: &Pages,
    root: Root,
    changes: &[(u16, u16)],
) -> Result<HashMap<(u16, u16), (u64, Extent)>, ReadError> {
    if changes.is_empty() {
        return Ok(HashMap::new());
    }
    let numbers = BTreeSet::from_iter(changes.iter().map(|(patch, _)| *patch));
    let listed = (0..).zip(tree::patch_refs(pages, root).await?);
    let (numbers, refs): (Vec<u16>, Vec<_>) = listed.filter(|(at, _)| numbers.contains(at)).unzip();
    let patches: HashMap<_, _> =
        numbers.into_iter().zip(tree::patches(pages, &refs).await?).collect();
    let find =
        |place: &(u16, u16)| match patches.get(&place.0)?.changes.get(usize::from(place.1))? {
            Change::Data { span, extent } => Some((*place, (*span, *extent))),
            Change::Zeros(_) => None,
        };
    Ok(changes.iter().filter_map(find).collect())
}

pub fn ids(pages: &[Placed]) -> Vec<Fingerprint> {
    pages.iter().map(|(_, page)| page.page).collect()
}

/// The pages that `root` has at some `positions` of one level, in order of position.
pub async fn pages_at(
    source: &dyn ChunkSource,
    root: Root,
    level: u8,
    positions: &BTreeSet<u64>,
) -> Result<Vec<Placed>, ReadError> {
    let leads_to_one = |position: u64, at: u8| {
        let width = FANOUT.pow(u32::from(at - level));
        positions.range(position * width..(position + 1) * width).next().is_some()
    };
    let top = root.top.filter(|_| root.level() >= level && leads_to_one(0, root.level()));
    let mut frontier: Vec<Placed> = top.map(|top| (0, top)).into_iter().collect();
    for above in (level + 1..=root.level()).rev() {
        let pages = source.get(&ids(&frontier)).await?;
        for ((position, _), page) in std::mem::take(&mut frontier).into_iter().zip(pages) {
            let below = children(&page, above, position)?;
            frontier.extend(
                below.into_iter().filter(|(position, _)| leads_to_one(*position, above - 1)),
            );
        }
    }
    Ok(frontier)
}

/// The pages that `basis` has where `like` lie, with their positions, if they are sealed at `floor`.
/// What they name needs no look-up. That only saves work, so no failure here is an error.
pub async fn sealed_at(
    site: &Site,
    pages: &Pages,
    basis: Root,
    level: u8,
    like: &[Placed],
    floor: u64,
) -> Vec<(u64, Chunk)> {
    let positions = like.iter().map(|(position, _)| *position).collect();
    let placed = pages_at(pages, basis, level, &positions).await.unwrap_or_default();
    let ids = ids(&placed);
    // One seal above many leaves vouches for them all.
    let sealed = async {
        if level == 0 && ids.len() >= GATHERED_PAGES_MIN {
            let above = positions.iter().map(|position| position / FANOUT).collect();
            let branches = self::ids(&pages_at(pages, basis, 1, &above).await.unwrap_or_default());
            let sealed = site.sealed(&branches, floor).await?;
            if !sealed.is_empty() && !sealed.contains(&false) {
                return Ok(vec![true; ids.len()]);
            }
        }
        site.sealed(&ids, floor).await
    };
    let (sealed, read) = tokio::join!(sealed, pages.get(&ids));
    let each = placed.into_iter().zip(read.unwrap_or_default()).zip(sealed.unwrap_or_default());
    each.filter(|(_, sealed)| *sealed).map(|(((position, _), page), _)| (position, page)).collect()
}

/// The leaves of a short range. Empty if a branch is not here.
pub async fn leaves_in(pages: &Pages, root: Root, range: &Range<u64>) -> Vec<Placed> {
    tree::leaf_refs(pages, root, std::slice::from_ref(range)).await.unwrap_or_default()
}

/// The extents of a short range, from those of its leaves that are here.
pub async fn extents_in(pages: &Pages, root: Root, range: &Range<u64>) -> Vec<Mapped> {
    let read = |(span, leaf): Placed| async move {
        let leaf = Leaf { extents: extents(pages.get(&[leaf.page]).await.ok()?.first()?).ok()? };
        Some(Vec::from_iter(tree::map_leaf(span, &leaf, range.clone())))
    };
    let read = join_all(leaves_in(pages, root, range).await.into_iter().map(read)).await;
    read.into_iter().flatten().flatten().collect()
}

pub fn span_range(span: u64) -> Range<u64> {
    span.saturating_mul(SPAN_BYTES)..span.saturating_add(1).saturating_mul(SPAN_BYTES)
}

/// The part of a disk that an extent's chunk is coded against: where the whole chunk once lay.
pub fn basis_range(span: u64, extent: &Extent) -> Range<u64> {
    let first = u64::from(extent.block.saturating_sub(extent.chunk_block.into()));
    let Range { start, end } = span_range(span);
    let at = |block: u64| (start + block * BLOCK_BYTES as u64).min(end);
    at(first)..at(first + u64::from(extent.chunk_blocks))
}

/// The bytes of `basis` in each range, none of which crosses a span. `None` where it has no data,
/// or where this site cannot find it.
pub async fn read_basis(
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
    /// These chunks end to end. The source is told only the hashes of their blocks.
    Chunks {
        ids: Vec<Fingerprint>,
        hashes: Bytes,
    },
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
        Against::Chunks { ids, .. } => {
            let found = Vec::from_iter(kin.by_ref().take(ids.len()));
            let parts = found.iter().map(|chunk| Some(&chunk.as_ref()?.bytes()[..]));
            Some(parts.collect::<Option<Vec<_>>>()?.concat().into())
        }
        Against::Nothing => None,
    };
    wanted.iter().map(next).collect()
}
