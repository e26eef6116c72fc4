//! Finds things by their place in a map.

mod bases;
mod cache;
mod difference;
mod in_step;

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;

use format::{
    BLOCK_BYTES, Change, Chunk, Extent, FANOUT, Fingerprint, Leaf, Page, PageRef, Patch, PatchRef,
    Root, SPAN_BYTES,
};
use futures::future::join_all;
use site::Site;
use tree::{ChunkSource, Mapped, ReadError};

pub use self::bases::{Against, bases, basis_range, range_in};
pub use self::cache::{ByLength, Pages, absent, cache, fill, fill_some};
pub use self::difference::{Difference, NewPage, SLIGHT_BYTES_MAX};
use crate::LinkError;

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

/// A patch's place among its map's, and its page.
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

/// See [`PatchRef::unlist`].
pub fn unlist(refs: Vec<PatchRef>, lists: &[Chunk]) -> Result<Vec<PatchRef>, ReadError> {
    let lists = lists.iter().map(Page::decode).collect::<Result<Vec<_>, _>>()?;
    Ok(PatchRef::unlist(refs, lists.iter())?)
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

pub fn data_bytes(pages: &[Placed]) -> u64 {
    pages.iter().map(|(_, page)| page.blocks * BLOCK_BYTES as u64).sum()
}

/// Goes down a map to the pages of `level` whose spans are wanted, in order of position. `open` is
/// given each level's branches, and reads those that are to be followed.
pub async fn descend<F, E>(
    root: Root,
    level: u8,
    is_wanted: impl Fn(Range<u64>) -> bool,
    mut open: impl FnMut(u8, Vec<Placed>) -> F,
) -> Result<Vec<Placed>, E>
where
    F: Future<Output = Result<Vec<(u64, Chunk)>, E>>,
    E: From<ReadError>,
{
    let mut frontier =
        Vec::from_iter(root.top.filter(|_| root.level() >= level).map(|top| (0, top)));
    for at in (level..=root.level()).rev() {
        let spans = FANOUT.pow(at.into());
        frontier.retain(|(position, _)| is_wanted(position * spans..(position + 1) * spans));
        if at > level && !frontier.is_empty() {
            for (position, branch) in open(at, std::mem::take(&mut frontier)).await? {
                frontier.extend(children(&branch, at, position)?);
            }
        }
    }
    Ok(frontier)
}

/// Each page with its position.
pub async fn read(
    source: &dyn ChunkSource,
    pages: Vec<Placed>,
) -> Result<Vec<(u64, Chunk)>, ReadError> {
    let read = source.get(&ids(&pages)).await?;
    Ok(pages.into_iter().map(|(position, _)| position).zip(read).collect())
}

pub async fn unsealed(
    site: &Site,
    pages: Vec<Placed>,
    floor: u64,
) -> Result<Vec<Placed>, LinkError> {
    let sealed = site.sealed(&ids(&pages), floor).await?;
    Ok(pages.into_iter().zip(sealed).filter(|(_, sealed)| !sealed).map(|(page, _)| page).collect())
}

/// The pages that `root` has where `like` lie, which are of one `level`.
pub async fn pages_like(
    source: &dyn ChunkSource,
    root: Root,
    level: u8,
    like: &[Placed],
) -> Result<Vec<Placed>, ReadError> {
    let firsts =
        BTreeSet::from_iter(like.iter().map(|(position, _)| position * FANOUT.pow(level.into())));
    descend(
        root,
        level,
        |spans| firsts.range(spans).next().is_some(),
        |_, branches| read(source, branches),
    )
    .await
}

/// Those of [`pages_like`] that are sealed at `floor`, with their positions. What they name needs
/// no look-up. That only saves work, so no failure here is an error.
pub async fn sealed_like(
    site: &Site,
    pages: &Pages,
    basis: Option<Root>,
    level: u8,
    like: &[Placed],
    floor: u64,
) -> Vec<(u64, Chunk)> {
    let Some(basis) = basis else { return Vec::new() };
    let placed = pages_like(pages, basis, level, like).await.unwrap_or_default();
    // One seal above many leaves vouches for them all.
    let sealed = async {
        if level == 0 && placed.len() >= cache::GATHERED_PAGES_MIN {
            let above =
                Vec::from_iter(like.iter().map(|(position, page)| (position / FANOUT, *page)));
            let branches = ids(&pages_like(pages, basis, 1, &above).await.unwrap_or_default());
            let sealed = site.sealed(&branches, floor).await?;
            if !sealed.is_empty() && !sealed.contains(&false) {
                return Ok(vec![true; placed.len()]);
            }
        }
        site.sealed(&ids(&placed), floor).await
    };
    let (sealed, read) = tokio::join!(sealed, read(pages, placed.clone()));
    let each = read.unwrap_or_default().into_iter().zip(sealed.unwrap_or_default());
    each.filter(|(_, sealed)| *sealed).map(|(page, _)| page).collect()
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
