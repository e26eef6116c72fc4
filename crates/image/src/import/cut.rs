//! One span of an upload, from its cutting until the site has all of its chunks.

use std::collections::HashSet;
use std::io;

use api::wire::{self, Mac};
use format::{Chunk, Fingerprint, Leaf, SPAN_BYTES};
use quick_cache::sync::Cache;

use crate::{Error, Progress, Source};

/// The site's vouchers for chunks, which spare later spans of the import a look-up.
pub type Vouchers = Cache<Fingerprint, Mac>;

/// A span that the site does not have a receipt for yet.
pub struct Cut {
    pub span: wire::Span,
    /// One for each extent.
    ids: Vec<Fingerprint>,
    /// One for each extent, until the site has said which it needs.
    chunks: Option<Vec<Chunk>>,
    /// One for each extent.
    vouchers: Vec<Option<Mac>>,
}

/// Returns `None` if the span is all zeros.
pub fn cut(source: &dyn Source, number: u64) -> Result<Option<Cut>, Error> {
    let range = number * SPAN_BYTES..source.size().min((number + 1) * SPAN_BYTES);
    let length = range.end - range.start;
    let bytes = source.read(range).map_err(Error::reading(source.name()))?;
    assert_eq!(bytes.len() as u64, length, "a source reads exactly what it is asked for");
    let (leaf, chunks) = Leaf::cut(bytes);
    Ok(leaf.encode().map(|(_, page)| {
        let leaf = (page.id(), page.bytes().clone());
        let span = wire::Span { number, leaf, chunks: Vec::new(), vouchers: Vec::new() };
        let ids = chunks.iter().map(Chunk::id).collect();
        Cut { span, ids, vouchers: vec![None; chunks.len()], chunks: Some(chunks) }
    }))
}

impl Cut {
    pub fn keep_vouchers(&mut self, vouchers: Vec<wire::Voucher>, known: &Vouchers) {
        for (position, mac) in vouchers {
            if let Some(voucher) = self.vouchers.get_mut(usize::from(position)) {
                *voucher = Some(mac);
                known.insert(self.ids[usize::from(position)], mac);
            }
        }
    }

    pub fn offer(&mut self, known: &Vouchers) -> wire::Span {
        for (voucher, id) in self.vouchers.iter_mut().zip(&self.ids) {
            *voucher = voucher.or_else(|| known.get(id));
        }
        let vouchers = (0..).zip(&self.vouchers).filter_map(|(at, mac)| Some((at, (*mac)?)));
        wire::Span { vouchers: vouchers.collect(), ..self.span.clone() }
    }

    /// Lets go of the span's bytes. The site seldom asks twice, and the span is read again then.
    pub fn with_chunks(
        mut self,
        extents: &[u16],
        source: &dyn Source,
        progress: &Progress,
    ) -> Result<Self, Error> {
        let chunks = match self.chunks.take() {
            Some(chunks) => chunks,
            None => cut(source, self.span.number)?
                .filter(|again| again.span.leaf == self.span.leaf)
                .and_then(|again| again.chunks)
                .ok_or_else(|| io::Error::other("it changed during the import"))
                .map_err(Error::reading(source.name()))?,
        };
        let mut included: HashSet<_> = self.span.chunks.iter().map(|(id, _)| *id).collect();
        for chunk in extents.iter().filter_map(|extent| chunks.get(usize::from(*extent))) {
            if included.insert(chunk.id()) {
                let packed = chunk.pack();
                progress.transferred.add(packed.bytes().len() as u64);
                self.span.chunks.push((chunk.id(), packed));
            }
        }
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use format::BLOCK_BYTES;

    use super::*;

    #[test]
    fn a_span_that_is_asked_for_twice_is_read_again_and_must_not_have_changed() {
        let disk = |last| Bytes::from([1, 0, last].map(|byte| [byte; BLOCK_BYTES]).concat());
        let progress = Progress::default();
        let asked_once = || {
            let cut = cut(&disk(2), 0).unwrap().unwrap();
            cut.with_chunks(&[0], &disk(3), &progress).unwrap()
        };
        let twice = asked_once().with_chunks(&[0, 1], &disk(2), &progress).unwrap();
        let sent = twice.span.chunks.iter().map(|(id, packed)| packed.open(*id).unwrap().id());
        assert_eq!(Vec::from_iter(sent), twice.ids);
        assert!(asked_once().with_chunks(&[1], &disk(3), &progress).is_err());
    }
}
