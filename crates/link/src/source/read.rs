//! Reads what a request names, once there is room for it in memory.

use std::collections::HashMap;
use std::time::Duration;

use format::{CHUNK_BYTES_MAX, Fingerprint, Packed};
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
    /// The first of the items, as many as one piece can hold, with their bases. With `forwards`, data
    /// comes with its stored form too.
    pub(super) async fn read(
        &self,
        class: Class,
        disk: Option<Disk>,
        items: &[Item],
        mut line: Option<Line>,
        forwards: bool,
    ) -> Result<(Vec<Input>, Vec<Option<Packed>>, Held), ReadError> {
        let pages = self.pages.for_class(class);
        let located = locate(&pages, disk, items).await;
        if let Some(line) = &mut line {
            line.reach_front().await;
        }
        let ((ids, against, bytes), basis) = (located?, disk.and_then(|disk| disk.basis));
        let has_bases = basis.is_some() || matches!(against[0], Against::Page(_));
        let copies = 1 + usize::from(has_bases);
        self.rooms[class as usize].set_depth(room::depth(&self.site, class));
        let mut room = self.rooms[class as usize].take(copies * bytes).await;
        drop(line);

        let site = crate::site_for(&self.site, class);
        let bases = maps::bases(&site, &pages, basis, &against);
        let mut stored = Vec::new();
        let chunks = async {
            match class {
                _ if ids.iter().all(|id| id.is_page()) => pages.get(&ids).await,
                Class::Demand => self.expected.get(&ids).await,
                _ if forwards => {
                    let both = site.get_with_stored(&ids).await?.into_iter();
                    let chunks;
                    (chunks, stored) = both.map(|(chunk, packed)| (chunk, Some(packed))).unzip();
                    Ok(chunks)
                }
                Class::Boot | Class::Bulk => site.get(&ids).await,
            }
        };
        let (chunks, bases) = tokio::join!(chunks, tokio::time::timeout(BASIS_TIME_MAX, bases));
        let bases = bases.unwrap_or_default().into_iter().map(|basis| basis.map(Basis::Bytes));
        let inputs =
            Vec::from_iter(chunks?.into_iter().zip(bases.chain(std::iter::repeat_with(|| None))));
        room.resize(copies * raw_bytes(&inputs));
        Ok((inputs, stored, room))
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
    let leaves: HashMap<_, _> = match disk {
        Some(disk) => {
            tree::leaves(pages, disk.root, &Vec::from_iter(spans)).await?.into_iter().collect()
        }
        None => HashMap::new(),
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
                let extent = extent.ok_or_else(|| bad("a place that holds no data"))?;
                let range = Against::Range(maps::basis_range(span, extent));
                (extent.chunk, range, usize::from(extent.chunk_blocks) * format::BLOCK_BYTES)
            }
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
