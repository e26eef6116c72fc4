//! From a map that lacks pages and chunks to a whole one with holes.
//!
//! A missing chunk is a hole wherever it shows. A missing leaf or branch is one over all that it
//! covers, and a missing patch from its first block to its last. Later patches lie over all of these.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use format::{
    BLOCK_BYTES, Branch, Change, Extent, FANOUT, Fingerprint, Leaf, Page, PageRef, Patch, PatchRef,
    Root, SPAN_BLOCKS, SPAN_BYTES,
};
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::Stock;
use super::blocks::{Blocks, Fresh};
use super::edit::{edit, reopen, settle};
use super::mask::{self, MARKS, all_missing, bytes_changed, mark, spans_of};
use super::origin::{Remains, Shelves};
use crate::{ReadError, UpdateError};

const LEAVES_AT_ONCE: usize = 64;
const BRANCHES_AT_ONCE: usize = 2;
const BATCHES_IN_FLIGHT: usize = 4;

/// What takes the place of a page in the map, and in the mask.
#[derive(Clone, Copy)]
struct Split {
    kept: Option<PageRef>,
    mask: Option<PageRef>,
}

/// A patch with zeros in place of what it lacks, and for each change whether it lacks that.
#[derive(Clone)]
struct Patched {
    listed: PatchRef,
    changes: Arc<Vec<(Change, bool)>>,
    has_arrived: bool,
}

/// What the stock has of a map without holes.
struct Parted {
    kept: Root,
    /// Marks the rest.
    mask: Root,
    patches: Vec<Patched>,
}

/// Looks at each page once, so a clone or a later version of a map costs only what differs.
pub struct Salvage<'a> {
    stock: &'a dyn Stock,
    shelves: Shelves,
    /// `None` for a page that is whole, apart from any patches.
    splits: Mutex<HashMap<Fingerprint, Option<Split>>>,
    patches: Mutex<HashMap<Fingerprint, Patched>>,
}

impl<'a> Salvage<'a> {
    pub async fn new(stock: &'a dyn Stock) -> Result<Self, UpdateError> {
        stock.put(vec![MARKS.clone()]).await?;
        let (shelves, splits, patches) = Default::default();
        Ok(Self { stock, shelves, splits, patches })
    }

    /// A root that the stock has all of. It is `root` itself if nothing is missing.
    pub async fn root(&self, root: Root) -> Result<Root, UpdateError> {
        let (stock, Parted { kept, mut mask, patches }) = (self.stock, self.map(root.map()).await?);
        let (mut is_whole, mut under) = (kept == root.map(), root);
        let (mut hidden, mut remains) = (RangeSet::new(), Remains::default());
        // It was salvaged once before. Where that mask is missing, any byte may be.
        if let Some(origin) = root.origin() {
            let Parted { kept: old, mask: unknown, .. } = self.map(root.mask()).await?;
            let earlier = self.map(origin).await?.kept;
            is_whole &= old == root.mask() && earlier == origin;
            if is_whole {
                return Ok(root);
            }
            let all = |end| RangeSet::from_iter(Some(0..end));
            remains.pages = self.pages_over(origin, &all(origin.spans())).await?;
            let (patched, old) = (old, settle(stock, old).await?);
            for map in BTreeSet::from([patched, old, earlier]) {
                remains.leaves.extend(self.leaves_over(map, &all(map.size)).await?);
            }
            let lacking = mask::missing(stock, root.with_mask(mask), 0..root.size).await?;
            let mut opened = mask::missing(stock, root.with_mask(unknown), 0..root.size).await?;
            opened.extend(lacking.iter().cloned());
            mask = edit(stock, stock, old, &opened, &RangeSet::new()).await?;
            // What was written in these blocks is kept above. Its chunks may be at no other site, and
            // go with the next write there, so the origin must not need them.
            let holes = mask::missing(stock, root.with_mask(old), 0..root.size).await?;
            let kept_parts: RangeSet<_> =
                partial_blocks(&holes).filter(|it| !opened.overlaps(it)).collect();
            under = root.with_mask(reopen(stock, root.mask(), &kept_parts).await?);
            hidden = &opened | &holes;
            hidden.extend(kept_parts);
            lacking.into_iter().for_each(|range| hidden.remove(range));
        }
        if is_whole {
            return Ok(root);
        }
        // A missing page or last block may reach past the end.
        let mask = crate::shrink(stock, stock, mask, root.size).await?;
        let holed = mask::holed_spans(stock, mask).await?;
        for map in [under.map(), under.mask()] {
            remains.pages.extend(self.pages_over(map, &holed).await?);
        }
        remains.leaves.extend(self.data_under(kept, &patches, hidden.clone()).await?);
        let origin = self.shelves.write(stock, under, Vec::from_iter(hidden), remains).await?;
        Ok(kept.with_holes(mask, origin))
    }

    /// Leaves with every chunk that `kept` has in the `hidden` bytes, or under a missing patch, which
    /// may turn out to leave it showing. A fold may have cut such a chunk, so that no other site has it.
    async fn data_under(
        &self,
        kept: Root,
        patches: &[Patched],
        mut hidden: RangeSet<u64>,
    ) -> Result<Vec<PageRef>, UpdateError> {
        let mut extents = BTreeMap::new();
        for patch in patches.iter().rev() {
            for (change, _) in patch.changes.iter() {
                let bytes = bytes_changed(change);
                match change {
                    _ if !patch.has_arrived => hidden.insert(bytes),
                    Change::Data { extent, .. } if hidden.overlaps(&bytes) => {
                        extents.insert(extent.chunk, *extent);
                    }
                    _ => {}
                }
            }
        }
        let (mut leaves, mut fresh) = (self.leaves_over(kept, &hidden).await?, Fresh::default());
        for some in Vec::from_iter(extents.into_values()).chunks(SPAN_BLOCKS) {
            let first_block = |(block, it): (u16, &Extent)| Extent { block, blocks: 1, ..*it };
            let leaf = Leaf { extents: (0..).zip(some).map(first_block).collect() };
            leaves.extend(fresh.page(leaf.encode()));
        }
        self.stock.put(fresh.into_chunks()).await?;
        Ok(leaves)
    }

    async fn leaves_over(
        &self,
        map: Root,
        bytes: &RangeSet<u64>,
    ) -> Result<Vec<PageRef>, UpdateError> {
        Ok(Vec::from_iter(self.walk(map, &bytes.iter().map(spans_of).collect()).await?.1))
    }

    async fn map(&self, root: Root) -> Result<Parted, UpdateError> {
        let (stock, none, mut patches) = (self.stock, Root::zeros(root.size), Vec::new());
        let Some(top) = root.top else { return Ok(Parted { kept: none, mask: none, patches }) };
        self.split(root.level(), vec![top.page]).await?;
        let split = self.split_of(top);
        let (kept, mask) = (Root::new(root.size, split.kept), Root::new(root.size, split.mask));
        if self.present([top.page].into()).await?.is_empty() {
            return Ok(Parted { kept, mask, patches });
        }
        let before = self.unlist(crate::read::listed(stock, root).await?).await?;
        let (mut listed, mut opened, mut closed) = (Vec::new(), RangeSet::new(), RangeSet::new());
        for some in before.chunks(LEAVES_AT_ONCE) {
            for patched in self.patch(some).await? {
                listed.push(patched.listed.clone());
                for (change, is_missing) in patched.changes.iter() {
                    let bytes = bytes_changed(change);
                    let (to, from) = if *is_missing {
                        (&mut opened, &mut closed)
                    } else {
                        (&mut closed, &mut opened)
                    };
                    to.insert(bytes.clone());
                    from.remove(bytes);
                }
                patches.push(patched);
            }
        }
        if opened.last().is_some_and(|last| last.end > root.spans() * SPAN_BYTES) {
            return Err(ReadError::Malformed(top.page).into());
        }
        if kept == root && listed == before {
            return Ok(Parted { kept, mask: none, patches });
        }
        let kept = crate::repatch(stock, stock, kept, BTreeMap::new(), listed).await?;
        Ok(Parted { kept, mask: edit(stock, stock, mask, &opened, &closed).await?, patches })
    }

    fn split_of(&self, page: PageRef) -> Split {
        self.splits.lock()[&page.page].unwrap_or(Split { kept: Some(page), mask: None })
    }

    /// Works out and stores what takes the place of these pages, which are of one level.
    fn split(&self, level: u8, ids: Vec<Fingerprint>) -> BoxFuture<'_, Result<(), UpdateError>> {
        let new =
            BTreeSet::from_iter(ids.into_iter().filter(|id| !self.splits.lock().contains_key(id)));
        let size = if level == 0 { LEAVES_AT_ONCE } else { BRANCHES_AT_ONCE };
        let new = Vec::from_iter(new);
        let batches =
            Vec::from_iter(new.chunks(size).map(|ids| self.split_batch(level, ids.to_vec())));
        stream::iter(batches).buffer_unordered(BATCHES_IN_FLIGHT).try_collect().boxed()
    }

    async fn split_batch(&self, level: u8, ids: Vec<Fingerprint>) -> Result<(), UpdateError> {
        let sealed = self.stock.sealed(&ids).await?;
        let unsealed = ids.iter().zip(sealed).filter(|(_, is_sealed)| !is_sealed);
        let unsealed = BTreeSet::from_iter(unsealed.map(|(id, _)| *id));
        let (pages, mut below) = (self.open(unsealed.clone()).await?, Vec::new());
        for (id, page) in &pages {
            match &**page {
                _ if page.level() != level => return Err(ReadError::Malformed(*id).into()),
                Page::Branch(branch) => below.extend(branch.children.values().map(|it| it.page)),
                leaf => below.extend(leaf.children()),
            }
        }
        let chunks = match level {
            0 => self.present(below.into_iter().collect()).await?,
            _ => self.split(level - 1, below).await.map(|()| BTreeSet::new())?,
        };
        let mut splits = HashMap::<_, _>::from_iter(ids.into_iter().map(|id| (id, None)));
        let mut fresh = Fresh::default();
        for id in unsealed {
            let split = match pages.get(&id).map(|page| &**page) {
                Some(Page::Leaf(leaf)) => split_leaf(leaf, &chunks, &mut fresh),
                Some(Page::Branch(branch)) => self.split_branch(branch, &mut fresh),
                _ => Some(Split { kept: None, mask: all_missing(level, &mut fresh) }),
            };
            splits.insert(id, split);
        }
        self.stock.put(fresh.into_chunks()).await?;
        self.splits.lock().extend(splits);
        Ok(())
    }

    fn split_branch(&self, branch: &Branch, fresh: &mut Fresh) -> Option<Split> {
        let mut side = |pick: fn(Split) -> Option<PageRef>| {
            let child = |(slot, page): (&u8, &PageRef)| Some((*slot, pick(self.split_of(*page))?));
            let children = branch.children.iter().filter_map(child).collect();
            fresh.page(Branch::new(branch.level, children).encode())
        };
        Some(Split { mask: Some(side(|split| split.mask)?), kept: side(|split| split.kept) })
    }

    async fn patch(&self, listed: &[PatchRef]) -> Result<Vec<Patched>, UpdateError> {
        let mut new = listed.to_vec();
        new.retain(|patch| !self.patches.lock().contains_key(&patch.page));
        let pages = self.open(new.iter().map(|patch| patch.page).collect()).await?;
        let chunks =
            self.present(pages.values().flat_map(|page| page.children()).collect()).await?;
        let judge = |change: &Change| match change {
            Change::Data { extent, .. } if !chunks.contains(&extent.chunk) => {
                (Change::Zeros(change.blocks()), true)
            }
            change => (change.clone(), false),
        };
        let (mut fresh, mut done) = (Fresh::default(), Vec::new());
        for mut listed in new {
            let id = listed.page;
            let changes = match pages.get(&id).map(|page| &**page) {
                Some(Page::Patch(patch)) => Vec::from_iter(patch.changes.iter().map(judge)),
                Some(_) => return Err(ReadError::Malformed(id).into()),
                None => vec![(Change::Zeros(listed.range.clone()), true)],
            };
            if changes.iter().any(|(_, is_missing)| *is_missing) {
                let patch = Patch { changes: changes.iter().map(|it| it.0.clone()).collect() };
                listed = fresh.page(patch.encode()).expect("it has a change");
            }
            let has_arrived = pages.contains_key(&id);
            done.push((id, Patched { listed, changes: Arc::new(changes), has_arrived }));
        }
        self.stock.put(fresh.into_chunks()).await?;
        let mut known = self.patches.lock();
        known.extend(done);
        Ok(listed.iter().map(|patch| known[&patch.page].clone()).collect())
    }

    /// A list that is missing stays, and counts as one patch.
    async fn unlist(&self, listed: Vec<PatchRef>) -> Result<Vec<PatchRef>, UpdateError> {
        let lists = self.open(PatchRef::lists(&listed).into_iter().collect()).await?;
        let mut all = Vec::new();
        for it in listed {
            match lists.get(&it.page) {
                Some(list) => all.extend_from_slice(it.listed(list).map_err(ReadError::from)?),
                None => all.push(it),
            }
        }
        Ok(all)
    }

    /// Those of the map's pages that bear on these spans, and that the stock has.
    async fn pages_over(
        &self,
        root: Root,
        spans: &RangeSet<u64>,
    ) -> Result<BTreeSet<Fingerprint>, UpdateError> {
        self.present(self.walk(root, spans).await?.0).await
    }

    /// The pages that bear on these spans, and the leaves among them. It reads only branches.
    async fn walk(
        &self,
        root: Root,
        spans: &RangeSet<u64>,
    ) -> Result<(BTreeSet<Fingerprint>, BTreeSet<PageRef>), UpdateError> {
        let top = root.top.filter(|_| spans.overlaps(&(0..root.spans())));
        let mut level = Vec::from_iter(top.map(|top| (0, top)));
        let mut all = BTreeSet::from_iter(root.top.map(|top| top.page));
        // A mask has one page in many places. Once is enough where all below it is wanted.
        let mut wholly_wanted = BTreeSet::new();
        for _ in 0..root.level() {
            for some in std::mem::take(&mut level).chunks(LEAVES_AT_ONCE) {
                let pages = self.open(some.iter().map(|(_, it)| it.page).collect()).await?;
                for (position, it) in some {
                    let Some(Page::Branch(branch)) = pages.get(&it.page).map(|it| &**it) else {
                        continue;
                    };
                    let width = branch.spans_per_child();
                    for (slot, child) in &branch.children {
                        let position = position * FANOUT + u64::from(*slot);
                        let below = position * width..(position + 1) * width;
                        if spans.overlaps(&below) && !wholly_wanted.contains(&child.page) {
                            level.push((position, *child));
                            all.insert(child.page);
                            wholly_wanted
                                .extend(spans.gaps(&below).next().is_none().then_some(child.page));
                        }
                    }
                    let patches = self.unlist(branch.patches.clone()).await?;
                    all.extend(patches.iter().chain(&branch.patches).map(|patch| patch.page));
                }
            }
        }
        Ok((all, level.into_iter().map(|(_, leaf)| leaf).collect()))
    }

    /// Those of the pages that the stock has.
    async fn open(
        &self,
        ids: BTreeSet<Fingerprint>,
    ) -> Result<HashMap<Fingerprint, Arc<Page>>, UpdateError> {
        let ids = Vec::from_iter(self.present(ids).await?);
        let pages = self.stock.pages(&ids).await?;
        Ok(ids.into_iter().zip(pages).collect())
    }

    async fn present(
        &self,
        ids: BTreeSet<Fingerprint>,
    ) -> Result<BTreeSet<Fingerprint>, UpdateError> {
        super::secured(self.stock, ids).await
    }
}

/// The bytes of each block in which one of the holes begins or ends.
fn partial_blocks(holes: &RangeSet<u64>) -> impl Iterator<Item = Range<u64>> {
    let block = BLOCK_BYTES as u64;
    let edges = holes.iter().flat_map(|hole| [hole.start, hole.end]);
    edges.map(move |at| at - at % block..at.next_multiple_of(block)).filter(|it| !it.is_empty())
}

fn split_leaf(leaf: &Leaf, present: &BTreeSet<Fingerprint>, fresh: &mut Fresh) -> Option<Split> {
    let (extents, absent): (Vec<_>, Vec<_>) =
        leaf.extents.iter().copied().partition(|extent| present.contains(&extent.chunk));
    absent.first()?;
    let mut mask = Blocks::of(None);
    absent.iter().flat_map(|extent| extent.block_range()).for_each(|at| mask.0[at] = mark(at));
    Some(Split { kept: fresh.page(Leaf { extents }.encode()), mask: mask.encode(fresh) })
}
