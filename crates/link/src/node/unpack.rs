//! Turns a piece into verified chunks, in the form that they are stored in.

use std::sync::Arc;

use bytes::Bytes;
use format::{Packed, Root};

use super::{Job, LinkNode};
use crate::code::{Decoder, Entry, hashed_bytes};
use crate::maps::{self, Against};
use crate::metrics::timed;
use crate::room::Held;
use crate::schedule::Want;
use crate::wire::{Borrowed, Piece, Runs};
use crate::{Class, blocking, site_for};

/// A piece that has been through its stream, and so holds no later one up.
pub struct Decoded {
    entries: Vec<Entry>,
    borrowed: Vec<Vec<Borrowed>>,
    runs: Vec<Runs>,
    room: Held,
}

pub struct Opened {
    pub want: Want,
    /// The chunk and its length, if it matched its fingerprint.
    pub chunk: Option<(Packed, usize)>,
    /// Whether only the source can be to blame if it did not. Otherwise this site may have lost the
    /// basis, or a copy that the source forwarded unread may have rotted.
    pub is_vouched_for: bool,
}

impl LinkNode {
    /// `wants` are the piece's chunks. `None` if it is malformed.
    pub(super) async fn decode(
        &self,
        class: Class,
        wants: &[Want],
        mut decoder: Decoder,
        mut piece: Piece,
    ) -> Option<(Decoded, Decoder)> {
        let mut borrowed = std::mem::take(&mut piece.borrowed);
        borrowed.truncate(wants.len());
        let runs = std::mem::take(&mut piece.runs);
        let raw_bytes = bytes_to_open(wants);
        let mut room = timed(class, "raw", self.raw[class as usize].take(raw_bytes)).await;
        let (entries, decoder) = blocking(class, move || (decoder.entries(piece), decoder)).await;
        let entries = entries?;
        // A chunk that is named by its fingerprint may be longer than was guessed.
        room.resize(raw_bytes.max(entries.iter().map(Entry::len).sum()));
        Some((Decoded { entries, borrowed, runs, room }, decoder))
    }

    /// Reads what the entries are coded against, and checks them. Also returns their room in memory.
    pub(super) async fn open(
        self: &Arc<Self>,
        job: &Arc<Job>,
        class: Class,
        basis: Option<Root>,
        wants: Vec<Want>,
        Decoded { entries, borrowed, runs, mut room }: Decoded,
    ) -> (Vec<Opened>, Held) {
        let mut blocks = Vec::new();
        if !borrowed.is_empty() {
            // The pieces that this one waits for may need the room.
            drop(room);
            blocks = timed(class, "borrowed", self.borrow(job, &borrowed)).await;
            room = self.raw[class as usize].take(bytes_to_open(&wants)).await;
        }
        let needed = |(at, (want, entry)): (usize, (&Want, &Entry))| match &want.against {
            _ if !entry.is_delta => Against::Nothing,
            Against::Runs(_) => Against::Runs(runs.get(at).map_or(Vec::new(), Runs::ranges)),
            against => against.clone(),
        };
        let against = Vec::from_iter(wants.iter().zip(&entries).enumerate().map(needed));
        let (site, pages) = (site_for(&self.site, class), self.pages.for_class(class));
        let mut bases = maps::bases(&site, &pages, basis, &against).await;
        for (basis, blocks) in bases.iter_mut().zip(blocks).filter(|(_, blocks)| !blocks.is_empty())
        {
            *basis = Some([&blocks[..], basis.as_deref().unwrap_or_default()].concat().into());
        }
        let open_all = move || {
            let borrows = |at: usize| borrowed.get(at).is_some_and(|runs| !runs.is_empty());
            let each = wants.into_iter().zip(entries).zip(bases).enumerate();
            each.map(|(at, ((want, entry), basis))| open(want, entry, basis, borrows(at))).collect()
        };
        (blocking(class, open_all).await, room)
    }
}

fn open(want: Want, entry: Entry, basis: Option<Bytes>, borrows: bool) -> Opened {
    let stands_alone = matches!(want.against, Against::Nothing) && !borrows;
    // The source forwards only what is named by place.
    let is_vouched_for = stands_alone && !(entry.is_forwarded && want.item.is_by_place());
    Opened { chunk: entry.open_to_store(want.id, basis.as_deref()), want, is_vouched_for }
}

/// The memory for the chunks and their bases.
fn bytes_to_open(wants: &[Want]) -> usize {
    let bytes = |want: &Want| match &want.against {
        Against::Nothing => want.bytes,
        Against::Page(_) | Against::Range(_) | Against::Of(..) | Against::Runs(_) => 2 * want.bytes,
        Against::Chunks { hashes, .. } => want.bytes + hashed_bytes(hashes),
    };
    wants.iter().map(bytes).sum()
}
