//! Reads what a request names, once there is room for it in memory.

mod probes;

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use format::{CHUNK_BYTES_MAX, Extent, Fingerprint};
use tree::{ChunkSource, ReadError};

use super::stream::Line;
use super::{Source, raw_bytes};
use crate::Class;
use crate::code::{Basis, Input};
use crate::maps::{self, Against, Pages};
use crate::room::{self, Held};
use crate::wire::{Disk, Item, PAGE_BYTES_USUAL, PIECE_CHUNKS_MAX, PIECE_RAW_BYTES_MAX};

/// A basis that takes longer to read is done without.
const BASIS_TIME_MAX: Duration = Duration::from_secs(2);

/// The chunks of one piece, what each is coded against, and about how long they are together.
type Located = (Vec<Fingerprint>, Vec<Against>, usize);

impl Source {
    /// The first of the items, as many as one piece can hold, with their bases. `held` is as in the
    /// request. With `forwards`, data that has no basis is left as it is stored.
    pub(super) async fn read(
        &self,
        class: Class,
        disk: Option<Disk>,
        items: &[Item],
        held: &[(u16, Bytes)],
        line: Option<Line>,
        forwards: bool,
    ) -> Result<(Vec<Input>, Held), ReadError> {
        let read = self.gather(class, disk, items, held, line, forwards).await;
        if let Err(ReadError::Missing(id)) = read {
            // A top page is asked for by its fingerprint alone.
            let top = disk.and_then(|disk| Some(disk.root.top?.page));
            self.site.doubt(top.or(id.is_page().then_some(id)));
        }
        read
    }

    async fn gather(
        &self,
        class: Class,
        disk: Option<Disk>,
        items: &[Item],
        held: &[(u16, Bytes)],
        mut line: Option<Line>,
        forwards: bool,
    ) -> Result<(Vec<Input>, Held), ReadError> {
        let pages = self.pages.for_class(class);
        let located = locate(&pages, disk, items).await;
        if let Some(line) = &mut line {
            line.reach_front().await;
        }
        let ((ids, mut against, bytes), basis) = (located?, disk.and_then(|disk| disk.basis));
        let has_bases = basis.is_some() || matches!(against[0], Against::Page(_));
        let copies = 1 + usize::from(has_bases);
        self.rooms[class as usize].set_depth(room::depth(&self.site, class));
        let mut room = self.rooms[class as usize].take(copies * bytes).await;
        drop(line);

        let site = crate::site_for(&self.site, class);
        let bases = async {
            if let Some(basis) = basis.filter(|_| class == Class::Bulk) {
                let pruning = probes::prune(&site, &pages, basis, &ids, &mut against);
                _ = tokio::time::timeout(BASIS_TIME_MAX, pruning).await;
            }
            let read = maps::bases(&site, &pages, basis, &against);
            let read = tokio::time::timeout(BASIS_TIME_MAX, read).await.unwrap_or_default();
            let mut bases = Vec::from_iter(read.into_iter().map(|bytes| bytes.map(Basis::Bytes)));
            bases.resize_with(ids.len(), || None);
            for (position, hashes) in held {
                if let Some(basis) = bases.get_mut(usize::from(*position)) {
                    *basis = Some(Basis::Hashes(hashes.clone()));
                }
            }
            bases
        };
        let verified = async |ids: &[Fingerprint]| match class {
            _ if ids.iter().all(|id| id.is_page()) => pages.get(ids).await,
            Class::Demand => self.expected.get(ids).await,
            Class::Boot | Class::Bulk => site.get(ids).await,
        };
        let inputs: Vec<_> = if forwards {
            // A chunk that did not open at the destination is asked for again by its fingerprint.
            let bases = bases.await;
            let is_forwarded = |at: &usize| {
                bases[*at].is_none() && matches!(items[*at], Item::At { .. } | Item::Patched { .. })
            };
            let (forwarded, coded): (Vec<_>, Vec<_>) = (0..ids.len()).partition(is_forwarded);
            let [forwarded_ids, coded_ids] =
                [&forwarded, &coded].map(|places| Vec::from_iter(places.iter().map(|at| ids[*at])));
            let (packed, chunks) =
                tokio::try_join!(site.get_unverified(&forwarded_ids), verified(&coded_ids))?;
            let (mut packed, mut chunks) = (packed.into_iter(), chunks.into_iter());
            let input = |(at, basis)| match forwarded.binary_search(&at) {
                Ok(_) => packed.next().map(Input::Forwarded),
                Err(_) => Some(Input::Coded(chunks.next()?, basis)),
            };
            bases.into_iter().enumerate().map_while(input).collect()
        } else {
            let (chunks, bases) = tokio::join!(verified(&ids), bases);
            chunks?
                .into_iter()
                .zip(bases)
                .map(|(chunk, basis)| Input::Coded(chunk, basis))
                .collect()
        };
        room.resize(copies * raw_bytes(&inputs));
        Ok((inputs, room))
    }
}

async fn locate(pages: &Pages, disk: Option<Disk>, items: &[Item]) -> Result<Located, ReadError> {
    let bad = |what: &str| {
        ReadError::Unavailable(format!(
            "a request named {what}; check that both sites run the same release"
        ))
    };
    if !(1..=PIECE_CHUNKS_MAX).contains(&items.len()) {
        return Err(bad("no chunks or too many"));
    }
    let spans = items.iter().filter_map(|item| match item {
        Item::At { span, .. } => Some(maps::span_range(*span)),
        _ => None,
    });
    let changes = items.iter().filter_map(|item| match item {
        Item::Patched { patch, change } => Some((*patch, *change)),
        _ => None,
    });
    let (spans, changes) = (Vec::from_iter(spans), Vec::from_iter(changes));
    let (leaves, patched): (HashMap<_, _>, _) = match disk {
        Some(Disk { root, .. }) => (
            tree::stored_leaves(pages, root, &spans).await?.into_iter().collect(),
            maps::patched(pages, root, &changes).await?,
        ),
        None => Default::default(),
    };
    let at = |found: Option<(u64, Extent)>| {
        let (span, extent) = found.ok_or_else(|| bad("a place that holds no data"))?;
        let range = Against::Range(maps::basis_range(span, &extent));
        Ok::<_, ReadError>((
            extent.chunk,
            range,
            usize::from(extent.chunk_blocks) * format::BLOCK_BYTES,
        ))
    };
    let (mut ids, mut against, mut bytes_max) = (Vec::new(), Vec::new(), 0);
    for item in items {
        let (id, basis, bytes) = match *item {
            Item::Id(id) if id.is_page() => (id, Against::Nothing, PAGE_BYTES_USUAL),
            Item::Id(id) => (id, Against::Nothing, CHUNK_BYTES_MAX / 8),
            Item::Like { id, basis } => (id, Against::Page(basis), PAGE_BYTES_USUAL),
            Item::At { span, extent } => {
                let extent =
                    leaves.get(&span).and_then(|leaf| leaf.extents.get(usize::from(extent)));
                at(extent.map(|extent| (span, *extent)))?
            }
            Item::Patched { patch, change } => at(patched.get(&(patch, change)).copied())?,
        };
        ids.push(id);
        against.push(basis);
        bytes_max += bytes;
        if bytes_max >= PIECE_RAW_BYTES_MAX {
            break;
        }
    }
    Ok((ids, against, bytes_max))
}
