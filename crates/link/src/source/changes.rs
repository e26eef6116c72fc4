//! Answers [`AskChanges`]. The source reads a map's levels in milliseconds, where the destination would
//! need a round trip for each.

use tree::{ChangedPage, ChangedPages, ChunkSource, PageLimits};

use super::Source;
use crate::code::effort::Step;
use crate::code::{Basis, Encoder, Input, Reach};
use crate::wire::{
    AskChanges, AskPages, Changes, PIECE_CHUNKS_MAX, PIECE_RAW_BYTES_MAX, PageName, PagePiece,
    Refusal, wire_bytes,
};
use crate::{Class, blocking};

/// One window of QUIC, or the pages of about 190,000 scattered writes. The rest obey the cap.
const LIMITS: PageLimits = PageLimits { bytes: 8 << 20, first_patch_bytes: 256 << 10 };
/// Pages are sent unasked only if they take this little, since the destination may hold some.
const UNASKED_BYTES_MAX: u64 = 32 << 10;
/// More than this would hardly be coded into that.
const UNASKED_RAW_BYTES_MAX: usize = 1 << 20;

impl Source {
    pub(super) async fn changes(&self, AskChanges(disks): AskChanges) -> Result<Changes, Refusal> {
        let maps = Vec::from_iter(disks.iter().map(|disk| (disk.root, disk.basis)));
        let ChangedPages { pages, is_complete } =
            tree::changed_pages(&self.pages, &maps, LIMITS).await?;
        let (names, raw_bytes) = (names_of(&pages), pages.iter().map(|it| it.page.bytes().len()));
        let pieces = match raw_bytes.sum::<usize>() <= UNASKED_RAW_BYTES_MAX {
            true => Some(blocking(Class::Demand, move || code(pages)).await),
            false => None,
        };
        // Without a basis they are few, and the destination has looked for them.
        let is_first = disks.iter().all(|disk| disk.basis.is_none());
        let changes = match pieces.filter(|it| is_first || wire_bytes(it, &[]) <= UNASKED_BYTES_MAX)
        {
            Some(pieces) => Changes { pieces, names: Vec::new(), is_complete },
            None => Changes { pieces: Vec::new(), names, is_complete },
        };
        self.traffic.count(Class::Demand, 0, wire_bytes(&changes.pieces, &changes.names));
        Ok(changes)
    }

    pub(super) async fn named_pages(
        &self,
        AskPages(names): AskPages,
    ) -> Result<Vec<PagePiece>, Refusal> {
        let (mut pages, mut bytes) = (Vec::new(), 0);
        for some in names.chunks(PIECE_CHUNKS_MAX) {
            // No true list of changes comes to more.
            if bytes > LIMITS.bytes {
                break;
            }
            let ids = Vec::from_iter(some.iter().map(|(id, _)| *id));
            let earlier = Vec::from_iter(some.iter().filter_map(|(_, earlier)| *earlier));
            let (read, earlier) = tokio::try_join!(self.pages.get(&ids), self.pages.get(&earlier))?;
            let mut earlier = earlier.into_iter();
            for ((_, against), page) in some.iter().zip(read) {
                bytes += page.bytes().len() as u64;
                pages.push(ChangedPage { page, earlier: against.and_then(|_| earlier.next()) });
            }
        }
        let pieces = blocking(Class::Demand, move || code(pages)).await;
        self.traffic.count(Class::Demand, 0, wire_bytes(&pieces, &[]));
        Ok(pieces)
    }
}

fn names_of(pages: &[ChangedPage]) -> Vec<PageName> {
    pages.iter().map(|it| (it.page.id(), it.earlier.as_ref().map(format::Chunk::id))).collect()
}

fn code(pages: Vec<ChangedPage>) -> Vec<PagePiece> {
    let split = |ChangedPage { page, earlier }: ChangedPage| {
        Input::Coded(page, earlier.map(|it| Basis::Bytes(it.bytes().clone())))
    };
    let (names, inputs) = (names_of(&pages), Vec::from_iter(pages.into_iter().map(split)));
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
