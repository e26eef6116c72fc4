//! What a map has that its basis lacks, found a level at a time. It has no I/O.
//!
//! The basis's top page is sealed, so whatever any of its pages names is here already. The new map's
//! other pages and chunks are all that must come. Once those are too many, it gives up.

use foldhash::HashSet;
use format::{BLOCK_BYTES, Branch, Chunk, Extent, FANOUT, Fingerprint, Page, PatchRef, Root};

use crate::wire::PAGE_BYTES_USUAL;

/// More new data than this is worth a search for its blocks, and a task of its own.
pub const SLIGHT_BYTES_MAX: u64 = 1 << 20;
const BLOCKS_MAX: u64 = SLIGHT_BYTES_MAX / BLOCK_BYTES as u64;
/// Of either map, on one level.
const PAGES_MAX: usize = 24;
/// The length of a patch's usual entry.
const CHANGE_BYTES: usize = 43;

/// A page of the new map that the basis does not have.
#[derive(Clone, Copy)]
pub struct NewPage {
    pub id: Fingerprint,
    /// The basis's page that it replaces.
    pub like: Option<Fingerprint>,
    /// A guess at its length.
    pub bytes: usize,
    /// Its level, and its position on that. `None` for a patch.
    place: Option<(u8, u64)>,
}

pub struct Difference {
    /// The pages for the next [`Self::step`]: of the new map, and of the basis.
    pub new: Vec<NewPage>,
    pub replaced: Vec<Fingerprint>,
    /// The new pages of each earlier step, from the top down.
    pub opened: Vec<Vec<Fingerprint>>,
    /// The new chunks, each with its span.
    pub chunks: Vec<(u64, Extent)>,
    /// What the basis has, and what has been listed already.
    covered: HashSet<Fingerprint>,
}

impl Difference {
    /// A basis has the same level, and is sealed at this site.
    pub fn new(root: Root, basis: Option<Root>) -> Difference {
        let like = basis.and_then(|basis| Some(basis.top?.page));
        let place = Some((root.level(), 0));
        let top =
            root.top.map(|top| NewPage { id: top.page, like, bytes: PAGE_BYTES_USUAL, place });
        let (opened, chunks, covered) = Default::default();
        let (new, replaced) = (Vec::from_iter(top), Vec::from_iter(like));
        Difference { new, replaced, opened, chunks, covered }
    }

    /// Goes down a level. `None` if the maps differ too much, or a page is missing or unusual.
    pub fn step<'a>(mut self, read: impl Fn(&Fingerprint) -> Option<&'a Chunk>) -> Option<Self> {
        let decode = |id: &Fingerprint| Page::decode(read(id)?).ok();
        let replaced = self.replaced.iter().map(|id| Some((*id, decode(id)?)));
        let replaced: Vec<_> = replaced.collect::<Option<_>>()?;
        let mut below = Vec::from_iter(replaced.iter().flat_map(|(_, page)| page.children()));
        self.covered.extend(&below);

        let (pages, mut extents, mut added_blocks) = (std::mem::take(&mut self.new), Vec::new(), 0);
        for page in &pages {
            match (decode(&page.id)?, page.place) {
                (Page::Branch(branch), Some((level, position))) if branch.level == level => {
                    let earlier = replaced.iter().find_map(|(id, earlier)| match earlier {
                        Page::Branch(earlier) if Some(*id) == page.like => Some(earlier),
                        _ => None,
                    });
                    let is_top = self.opened.is_empty();
                    if branch.patches.iter().any(|patch| patch.is_list() || !is_top) {
                        return None;
                    }
                    added_blocks += blocks(&branch).saturating_sub(earlier.map_or(0, blocks));
                    self.new.extend(children(&branch, position, earlier));
                    self.new.extend(patches(&branch, earlier));
                }
                (Page::Leaf(leaf), Some((0, span))) => {
                    extents.extend(leaf.extents.into_iter().map(|extent| (span, extent)));
                }
                (Page::Patch(patch), None) => {
                    extents.extend(patch.extents().map(|(_, span, extent)| (span, *extent)));
                }
                _ => return None,
            }
        }
        self.opened.push(pages.iter().map(|page| page.id).collect());
        let kept = HashSet::from_iter(self.new.iter().map(|page| page.id));
        below.retain(|id| id.is_page() && !kept.contains(id));
        self.new.retain(|page| self.covered.insert(page.id));
        self.replaced = if self.new.is_empty() { Vec::new() } else { below };
        self.chunks.extend(extents.into_iter().filter(|(_, it)| self.covered.insert(it.chunk)));

        let found_blocks: u64 = self.chunks.iter().map(|(_, it)| u64::from(it.chunk_blocks)).sum();
        let is_slight = found_blocks.max(added_blocks) <= BLOCKS_MAX
            && self.new.len().max(self.replaced.len()) <= PAGES_MAX;
        is_slight.then_some(self)
    }
}

/// Those that its children have, and those that its patches change.
fn blocks(branch: &Branch) -> u64 {
    let each = branch.children.values().map(|child| child.blocks);
    each.chain(branch.patches.iter().map(|patch| patch.blocks)).fold(0, u64::saturating_add)
}

fn children(branch: &Branch, position: u64, earlier: Option<&Branch>) -> Vec<NewPage> {
    let child = |(slot, child): (&u8, &format::PageRef)| NewPage {
        id: child.page,
        like: earlier.and_then(|earlier| Some(earlier.children.get(slot)?.page)),
        bytes: PAGE_BYTES_USUAL,
        place: Some((branch.level - 1, position * FANOUT + u64::from(*slot))),
    };
    branch.children.iter().map(child).collect()
}

/// A patch that a merge has made has most in common with the longest of those that went into it.
fn patches(branch: &Branch, earlier: Option<&Branch>) -> Vec<NewPage> {
    let kept = HashSet::from_iter(branch.patches.iter().map(|patch| patch.page));
    let earlier = earlier.iter().flat_map(|earlier| &earlier.patches);
    let merged = Vec::from_iter(earlier.filter(|old| !kept.contains(&old.page)).take(PAGES_MAX));
    let patch = |new: &PatchRef| {
        let overlaps =
            |old: &&&PatchRef| old.range.start < new.range.end && new.range.start < old.range.end;
        let like = merged.iter().filter(overlaps).max_by_key(|old| old.changes).map(|old| old.page);
        NewPage { id: new.page, like, bytes: usize::from(new.changes) * CHANGE_BYTES, place: None }
    };
    branch.patches.iter().map(patch).collect()
}
