//! What a root says of bytes that never arrived.
//!
//! Such a root's own map has zeros in their place. A second map of the same length, the *mask*, is
//! zero everywhere else. Both are whole, so they are pinned, sealed and sent like any other.
//!
//! ```text
//! origin = 2:u8 length:u64 postcard(root, [kept range], [(page id, range of the annex)]) annex
//!        | 1:u8 postcard(root, [page]) postcard([kept range])?
//! ```
//!
//! The annex begins at the next span. It holds pages as plain bytes, and whatever data they name
//! that lies under a hole. Version 1 is only read.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{CHUNK_BYTES_MAX, Chunk, Fingerprint, PageRef, Root, SPAN_BYTES};

const WITHOUT_ANNEX: u8 = 1;
const VERSION: u8 = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holes {
    /// The mask's top page. Its count of blocks is exact unless it has patches. It gets those while
    /// its disk is arriving, and loses them when its holes are next filled.
    pub mask: PageRef,
    /// The top page and the length of an encoded [`Origin`].
    pub origin: PageRef,
    pub origin_bytes: u64,
}

/// Says by fingerprint what belongs in the holes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Origin {
    /// The root that was salvaged. It has each missing byte at the same offset.
    pub root: Root,
    /// Those of its pages that an origin without an annex has in its head.
    pub pages: Vec<Chunk>,
    /// Its pages that were at the site and bear on a hole, each with its place in the stored origin.
    pub annexed: Vec<(Fingerprint, Range<u64>)>,
    /// Holes under which that root's data did arrive. The salvaged map keeps those bytes in place,
    /// through any write to part of a block, while the chunks that they came in may be gone.
    pub kept: Vec<Range<u64>>,
}

impl Origin {
    /// So many of the first bytes tell the length of the head, which is all but the annex.
    pub const PREFIX_BYTES: u64 = 9;

    /// The head. Places are counted from the start of the annex.
    pub fn encode(
        root: Root,
        kept: &[Range<u64>],
        annexed: Vec<(Fingerprint, Range<u64>)>,
    ) -> Bytes {
        let body = postcard::to_stdvec(&(root, kept, annexed)).expect("all of it has a length");
        let length = Self::PREFIX_BYTES + body.len() as u64;
        [&[VERSION][..], &length.to_le_bytes(), &body].concat().into()
    }

    pub fn has_annex(prefix: &[u8]) -> bool {
        !prefix.starts_with(&[WITHOUT_ANNEX])
    }

    /// For a stored origin of `size` bytes that starts with `prefix`.
    pub fn head_bytes(prefix: &[u8], size: u64) -> Option<u64> {
        match prefix.split_first()? {
            (&WITHOUT_ANNEX, _) => Some(size),
            (_, rest) => Some(u64::from_le_bytes(*rest.first_chunk()?)).filter(|it| *it <= size),
        }
    }

    /// From the head of a stored origin of `size` bytes.
    pub fn decode(head: &[u8], size: u64) -> Option<Self> {
        if let Some(body) = head.strip_prefix(&[WITHOUT_ANNEX]) {
            return Self::decode_without_annex(body);
        }
        let body = head.get(Self::PREFIX_BYTES as usize..).filter(|_| head[0] == VERSION)?;
        let (root, kept, annexed): (_, _, Vec<_>) = postcard::from_bytes(body).ok()?;
        let annex = (head.len() as u64).next_multiple_of(SPAN_BYTES);
        let place = |(id, Range { start, end }): (Fingerprint, Range<u64>)| {
            let fits = end.checked_sub(start)? <= CHUNK_BYTES_MAX as u64;
            (fits && end <= size.checked_sub(annex)?).then(|| (id, annex + start..annex + end))
        };
        let annexed = annexed.into_iter().map(place).collect::<Option<_>>()?;
        Some(Self { root, pages: Vec::new(), annexed, kept })
    }

    /// A page from the bytes that are kept of it.
    pub fn page(bytes: Bytes) -> Option<Chunk> {
        (bytes.len() <= CHUNK_BYTES_MAX).then(|| Chunk::page(bytes))
    }

    fn decode_without_annex(body: &[u8]) -> Option<Self> {
        let ((root, pages), rest): ((Root, Vec<Bytes>), _) =
            postcard::take_from_bytes(body).ok()?;
        let kept = if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest).ok()? };
        let pages = pages.into_iter().map(Self::page).collect::<Option<_>>()?;
        Some(Self { root, pages, annexed: Vec::new(), kept })
    }
}
