//! What a root says of bytes that never arrived.
//!
//! Such a root's own map has zeros in their place. A second map of the same length, the *mask*, is
//! zero everywhere else. Both are whole, so they are pinned, sealed and sent like any other.
//!
//! ```text
//! origin = 1:u8 postcard(root, [page]) postcard([kept range])?
//! ```

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{CHUNK_BYTES_MAX, Chunk, PageRef, Root};

const VERSION: u8 = 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holes {
    /// The mask's top page. It never has patches, so its count of blocks is exact.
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
    /// Those of its pages that were written after it left its source, which no other site has.
    pub pages: Vec<Chunk>,
    /// Holes under which that root's data did arrive. The salvaged map keeps those bytes in place,
    /// through any write to part of a block, while the chunks that they came in may be gone.
    pub kept: Vec<Range<u64>>,
}

impl Origin {
    pub fn encode(&self) -> Bytes {
        let pages = Vec::from_iter(self.pages.iter().map(Chunk::bytes));
        let bytes = match self.kept.is_empty() {
            true => postcard::to_stdvec(&(VERSION, self.root, pages)),
            false => postcard::to_stdvec(&(VERSION, self.root, pages, &self.kept)),
        };
        bytes.expect("all of it has a length").into()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let ((root, pages), rest): ((Root, Vec<Bytes>), _) =
            postcard::take_from_bytes(bytes.strip_prefix(&[VERSION])?).ok()?;
        let kept = if rest.is_empty() { Vec::new() } else { postcard::from_bytes(rest).ok()? };
        let page = |bytes: Bytes| (bytes.len() <= CHUNK_BYTES_MAX).then(|| Chunk::page(bytes));
        Some(Self { root, pages: pages.into_iter().map(page).collect::<Option<_>>()?, kept })
    }
}
