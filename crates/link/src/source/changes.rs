//! Answers [`AskChanges`]. The source reads a map's levels in milliseconds, where the destination would
//! need a round trip for each.

use tree::{ChangedPage, PageLimits};

use super::Source;
use crate::code::effort::Step;
use crate::code::{Basis, Encoder, Input, Reach};
use crate::metrics::CALL_OVERHEAD_BYTES;
use crate::wire::{AskChanges, PIECE_CHUNKS_MAX, PIECE_RAW_BYTES_MAX, PagePiece, Refusal};
use crate::{Class, blocking};

/// One window of QUIC, or the pages of about 190,000 scattered writes. The rest cross with the bulk.
const LIMITS: PageLimits = PageLimits { bytes: 8 << 20, first_patch_bytes: 256 << 10 };

impl Source {
    pub(super) async fn changes(
        &self,
        AskChanges(disks): AskChanges,
    ) -> Result<Vec<PagePiece>, Refusal> {
        let maps = Vec::from_iter(disks.iter().map(|disk| (disk.root, disk.basis)));
        let changed = tree::changed_pages(&self.pages, &maps, LIMITS).await?;
        let pieces = blocking(Class::Demand, move || code(changed.pages)).await;
        let bytes = pieces.iter().map(|(names, piece)| size_of_val(&names[..]) + piece.len());
        self.traffic.count(Class::Demand, 0, bytes.sum::<usize>() as u64 + CALL_OVERHEAD_BYTES);
        Ok(pieces)
    }
}

fn code(pages: Vec<ChangedPage>) -> Vec<PagePiece> {
    let split = |ChangedPage { page, earlier }| {
        let name = (page.id(), earlier.as_ref().map(|it: &format::Chunk| it.id()));
        (name, Input::Coded(page, earlier.map(|it| Basis::Bytes(it.bytes().clone()))))
    };
    let (names, inputs): (Vec<_>, Vec<_>) = pages.into_iter().map(split).unzip();
    let (mut pieces, mut done) = (Vec::new(), 0);
    while done < inputs.len() {
        let rest = &inputs[done..inputs.len().min(done + PIECE_CHUNKS_MAX)];
        let reach = Reach::Piece(super::raw_bytes(rest).min(PIECE_RAW_BYTES_MAX));
        let piece = Encoder::new(Step::QUICK, reach).piece(rest, usize::MAX);
        let first = done;
        done += piece.count as usize;
        pieces.push((names[first..done].to_vec(), piece));
    }
    pieces
}
