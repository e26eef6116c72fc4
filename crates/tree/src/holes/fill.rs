//! Putting into a root's holes what its origin has there. No other byte changes.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::slice;

use async_trait::async_trait;
use format::{BLOCK_BYTES, Change, Chunk, Fingerprint, Origin, Patch, PatchRef, Root, SPAN_BLOCKS};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rangemap::RangeSet;

use super::blocks::{Blocks, Fresh, Loaded};
use super::mask::{MARKS, all_missing, bytes_of};
use super::{Stock, origin, secured};
use crate::{ChunkSource, ReadError, UpdateError};

#[derive(Clone)]
struct Span {
    data: Blocks,
    mask: Blocks,
}

type Spans = BTreeMap<u64, Span>;

/// Roots that have an origin's bytes in a map of another shape, each after that origin's top page.
/// They have holes of their own where those bytes are not known.
pub type StandIns = [(Fingerprint, Root)];

/// The start of a [stand-in](StandIns) for the stored `origin`: a root that is all holes.
pub async fn blank(stock: &dyn Stock, origin: Root) -> Result<Root, UpdateError> {
    let (root, mut fresh) = (origin::read(stock, origin).await?.root, Fresh::default());
    let mask = Root::new(root.size, all_missing(root.level(), &mut fresh));
    fresh.add(MARKS.clone());
    stock.put(fresh.into_chunks()).await?;
    let mask = crate::shrink(stock, stock, mask, root.size).await?;
    Ok(Root::zeros(root.size).with_holes(mask, origin))
}

/// Fills the holes in these spans, as far as the stock can get what belongs there. Nothing is sealed.
pub async fn fill(
    stock: &dyn Stock,
    stand_ins: &StandIns,
    root: Root,
    spans: &[u64],
) -> Result<Root, UpdateError> {
    let root = root.with_mask(super::edit::settle(stock, root.mask()).await?);
    fill_spans(stock, stand_ins, root, spans, true).await
}

/// As [`fill`], for a root that began as a [`blank`], and so has nothing of [`Origin::kept`].
pub async fn fill_blank(
    stock: &dyn Stock,
    stand_ins: &StandIns,
    root: Root,
    spans: &[u64],
) -> Result<Root, UpdateError> {
    fill_spans(stock, stand_ins, root, spans, false).await
}

async fn fill_spans(
    stock: &dyn Stock,
    stand_ins: &StandIns,
    root: Root,
    spans: &[u64],
    has_kept: bool,
) -> Result<Root, UpdateError> {
    let pages = Pages { stock, stand_ins, known: Mutex::default(), annexed: Mutex::default() };
    let before = pages.read(root, spans).await?;
    let mut after = before.clone();
    pages.fill(root, &mut after, has_kept).await?;
    after.retain(|span, filled| filled.mask != before[span].mask);
    if after.is_empty() {
        return Ok(root);
    }
    let (mut fresh, mut leaves, mut masks) = (Fresh::default(), BTreeMap::new(), BTreeMap::new());
    for (span, Span { data, mask }) in &after {
        leaves.insert(*span, data.encode(&mut fresh));
        masks.insert(*span, mask.encode(&mut fresh));
    }
    let patches = patches_around(stock, root, &after, &mut fresh).await?;
    stock.put(fresh.into_chunks()).await?;
    let (filled, mask) = futures::try_join!(
        crate::repatch(stock, stock, root, leaves, patches),
        crate::update(stock, stock, root.mask(), masks)
    )?;
    Ok(filled.with_mask(mask))
}

/// The root's patches, less their changes to these spans, which the new leaves have taken in.
pub(super) async fn patches_around<T>(
    stock: &dyn Stock,
    root: Root,
    spans: &BTreeMap<u64, T>,
    fresh: &mut Fresh,
) -> Result<Vec<PatchRef>, ReadError> {
    let blocks = |span: &u64| span * SPAN_BLOCKS as u64..(span + 1) * SPAN_BLOCKS as u64;
    let (taken, mut kept) = (RangeSet::from_iter(spans.keys().map(blocks)), Vec::new());
    for listed in crate::patch_refs(stock, root).await? {
        if !taken.overlaps(&listed.range) {
            kept.push(listed);
            continue;
        }
        let mut rest = Patch::default();
        for change in crate::patches(stock, &[listed]).await?.remove(0).changes {
            match change {
                Change::Zeros(blocks) => {
                    rest.changes.extend(taken.gaps(&blocks).map(Change::Zeros))
                }
                Change::Data { span, .. } if spans.contains_key(&span) => {}
                data => rest.changes.push(data),
            }
        }
        kept.extend(rest.paginate().iter().filter_map(|patch| fresh.page(patch.encode())));
    }
    Ok(kept)
}

/// Reads an origin's map, from the pages that it keeps and whatever the stock can get.
struct Pages<'a> {
    stock: &'a dyn Stock,
    stand_ins: &'a StandIns,
    /// Pages that have yet to be read from these bytes of an origin.
    annexed: Mutex<HashMap<Fingerprint, (Root, Range<u64>)>>,
    /// `None` for what cannot be had.
    known: Mutex<HashMap<Fingerprint, Option<Chunk>>>,
}

#[async_trait]
impl ChunkSource for Pages<'_> {
    async fn get(&self, ids: &[Fingerprint]) -> Result<Vec<Chunk>, ReadError> {
        let mut new = BTreeSet::from_iter(ids.iter().copied());
        for id in &new {
            self.unshelve(*id).await?;
        }
        new.retain(|id| !self.known.lock().contains_key(id));
        let held = secured(self.stock, new.clone()).await;
        let held = held.map_err(|error| ReadError::Unavailable(error.to_string()))?;
        let chunks = crate::read::get(self.stock, &Vec::from_iter(held)).await?;
        let mut known = self.known.lock();
        new.into_iter().for_each(|id| _ = known.entry(id).or_default());
        known.extend(chunks.into_iter().map(|chunk| (chunk.id(), Some(chunk))));
        ids.iter().map(|id| known[id].clone().ok_or(ReadError::Missing(*id))).collect()
    }
}

fn unless_missing<T>(read: Result<T, ReadError>) -> Result<Option<T>, ReadError> {
    match read {
        Err(ReadError::Missing(_)) => Ok(None),
        read => read.map(Some),
    }
}

impl Pages<'_> {
    /// Makes the page known, if an origin has it in its annex.
    async fn unshelve(&self, id: Fingerprint) -> Result<(), ReadError> {
        let Some((origin, bytes)) = self.annexed.lock().remove(&id) else { return Ok(()) };
        if let Some(page) =
            unless_missing(crate::read(self, origin, bytes).await)?.and_then(Origin::page)
        {
            self.known.lock().insert(page.id(), Some(page));
        }
        Ok(())
    }

    /// Fills the blocks that `stand_in` has whole.
    async fn take_from(&self, stand_in: Root, own: &mut Spans) -> Result<(), UpdateError> {
        let mut under = self.read(stand_in, &Vec::from_iter(own.keys().copied())).await?;
        for (span, Span { data, mask }) in &mut under {
            for block in 0..SPAN_BLOCKS {
                if mask.0[block].is_some() {
                    data.0[block] = own[span].data.0[block];
                    mask.0[block] = own[span].mask.0[block];
                }
            }
        }
        lay_over(self.stock, own, &under).await
    }

    /// Those of the root's spans whose pages can be had.
    async fn read(&self, root: Root, spans: &[u64]) -> Result<Spans, ReadError> {
        if let Some(all) = unless_missing(self.read_all(root, spans).await)? {
            return Ok(all);
        }
        let mut some = Spans::new();
        for span in spans {
            let read = self.read_all(root, slice::from_ref(span)).await;
            some.extend(unless_missing(read)?.unwrap_or_default());
        }
        Ok(some)
    }

    async fn read_all(&self, root: Root, spans: &[u64]) -> Result<Spans, ReadError> {
        let ranges = Vec::from_iter(spans.iter().copied().map(bytes_of));
        let data = BTreeMap::from_iter(crate::leaves(self, root, &ranges).await?);
        let mask = BTreeMap::from_iter(crate::leaves(self, root.mask(), &ranges).await?);
        let both =
            |span| Span { data: Blocks::of(data.get(span)), mask: Blocks::of(mask.get(span)) };
        Ok(spans.iter().map(|span| (*span, both(span))).collect())
    }

    /// An origin has holes of its own if it had been salvaged before.
    fn fill<'f>(
        &'f self,
        root: Root,
        own: &'f mut Spans,
        has_kept: bool,
    ) -> BoxFuture<'f, Result<(), UpdateError>> {
        async move {
            let Some(blob @ Root { top: Some(top), .. }) = root.origin() else { return Ok(()) };
            for (_, stand_in) in self.stand_ins.iter().filter(|(of, _)| *of == top.page) {
                self.take_from(*stand_in, own).await?;
            }
            let Some(origin) = unless_missing(origin::read(self, blob).await)? else {
                return Ok(());
            };
            let Origin { root, pages, annexed, kept } = origin;
            self.annexed.lock().extend(annexed.into_iter().map(|(id, at)| (id, (blob, at))));
            self.known.lock().extend(pages.into_iter().map(|page| (page.id(), Some(page))));
            let mut under = self.read(root, &Vec::from_iter(own.keys().copied())).await?;
            if has_kept {
                take_kept(own, &RangeSet::from_iter(kept), &mut under);
            }
            self.fill(root, &mut under, true).await?;
            lay_over(self.stock, own, &under).await
        }
        .boxed()
    }
}

/// Gives `under` the blocks that `own` has kept of it. See [`Origin::kept`].
fn take_kept(own: &Spans, kept: &RangeSet<u64>, under: &mut Spans) {
    for (span, Span { data, .. }) in under {
        for (block, at) in bytes_of(*span).step_by(BLOCK_BYTES).enumerate() {
            if kept.contains(&at) {
                data.0[block] = own[span].data.0[block];
            }
        }
    }
}

/// Lets `under` show through the holes of `own`, in each block whose chunks can be had.
async fn lay_over(stock: &dyn Stock, own: &mut Spans, under: &Spans) -> Result<(), UpdateError> {
    let beneath = |&(span, block): &(u64, usize)| {
        let Span { data, mask } = &under[&span];
        [data.0[block], mask.0[block]]
    };
    // Where `own` is itself an origin, its chunks may be missing too.
    let chunks = |hole @ &(span, block): &(u64, usize)| {
        let above = [own[&span].data.0[block], own[&span].mask.0[block]];
        let is_partial = above[1].is_some_and(|marks| marks.chunk != MARKS.id());
        let above = above.into_iter().filter(move |_| is_partial);
        beneath(hole).into_iter().chain(above).flatten().map(|it| it.chunk)
    };
    let mut holes = Vec::new();
    for span in under.keys() {
        holes.extend(own[span].mask.0.iter().flatten().map(|it| (*span, usize::from(it.block))));
    }
    let held = secured(stock, holes.iter().flat_map(chunks).collect()).await?;
    holes.retain(|hole| chunks(hole).all(|id| held.contains(&id)));

    let mut fresh = Fresh::default();
    for holes in holes.chunk_by(|a, b| a.0 == b.0) {
        let Span { data, mask } = own.get_mut(&holes[0].0).expect("it has a hole");
        let (mut partial, mut needed) = (Vec::new(), Vec::new());
        for hole @ &(_, block) in holes {
            if mask.0[block].is_some_and(|marks| marks.chunk == MARKS.id()) {
                [data.0[block], mask.0[block]] = beneath(hole);
            } else {
                let [old, old_marks] = beneath(hole);
                let layers = [data.0[block], mask.0[block], old, old_marks];
                needed.extend(layers.into_iter().flatten());
                partial.push((block, layers));
            }
        }
        let loaded = Loaded::read(stock, needed).await?;
        for (block, layers) in partial {
            let [bytes, marks, old, old_marks] = layers.map(|layer| loaded.bytes(layer));
            let (mut bytes, mut marks, old, old_marks) = (bytes?, marks?, old?, old_marks?);
            for at in 0..marks.len() {
                if marks[at] != 0 {
                    (bytes[at], marks[at]) = (old[at], old_marks[at]);
                }
            }
            match bytes == old {
                true => data.0[block] = layers[2],
                false => data.write(block, bytes, &mut fresh),
            }
            mask.write(block, marks, &mut fresh);
        }
    }
    Ok(stock.put(fresh.into_chunks()).await?)
}
