//! Reading a disk a second time, where nothing else tells whether it was written meanwhile.
//!
//! Every second read comes after every first one. So if all agree, the disk held those bytes at the
//! instant between the two passes, unless a block was changed and changed back.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use format::SPAN_BYTES;
use parking_lot::Mutex;
use rayon::iter::{ParallelBridge, ParallelIterator};
use xxhash_rust::xxh3::xxh3_128;

use super::{Source, written_to};
use crate::Progress;

/// Enough to keep a device or a server busy, with 32 MiB in memory.
const READS_AT_ONCE: usize = 8;

pub(super) struct ReadTwice {
    source: Arc<dyn Source>,
    /// Of each span that was read and held more than zeros, by its number.
    digests: Mutex<HashMap<u64, u128>>,
}

impl ReadTwice {
    pub fn new(source: Arc<dyn Source>) -> Self {
        Self { source, digests: Mutex::default() }
    }

    /// Makes the first pass, for a file whose bytes the import gets in another way.
    pub fn read_all(&self) -> io::Result<()> {
        self.spans().try_for_each(|number| self.read(self.span(number?)).map(drop))
    }

    fn span(&self, number: u64) -> Range<u64> {
        number * SPAN_BYTES..self.size().min((number + 1) * SPAN_BYTES)
    }

    /// The numbers of the spans that may hold data now.
    fn spans(&self) -> impl Iterator<Item = io::Result<u64>> + Send {
        let mut offset = 0;
        std::iter::from_fn(move || {
            let data = (offset < self.size()).then(|| self.next_data(offset).transpose())??;
            let number = data.map(|data| data.start / SPAN_BYTES);
            offset = number.as_ref().map_or(u64::MAX, |number| self.span(*number).end);
            Some(number)
        })
    }
}

fn digest(span: &[u8]) -> Option<u128> {
    let has_data = |part: &[u8]| part.iter().fold(0, |any, byte| any | byte) != 0;
    span.chunks(4096).any(has_data).then(|| xxh3_128(span))
}

impl Source for ReadTwice {
    fn name(&self) -> String {
        self.source.name()
    }

    fn size(&self) -> u64 {
        self.source.size()
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
        self.source.next_data(offset)
    }

    fn left_behind(&self) -> Option<String> {
        self.source.left_behind()
    }

    fn has_large_sectors(&self) -> bool {
        self.source.has_large_sectors()
    }

    fn peek(&self, offset: u64, bytes: u64) -> io::Result<Bytes> {
        self.source.peek(offset, bytes)
    }

    fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let (number, bytes) = (range.start / SPAN_BYTES, self.source.read(range.clone())?);
        if range == self.span(number)
            && let Some(digest) = digest(&bytes)
        {
            self.digests.lock().entry(number).or_insert(digest);
        }
        Ok(bytes)
    }

    fn confirm(&self, progress: &Progress) -> io::Result<()> {
        self.source.confirm(progress)?;
        if !self.source.hides_writes() {
            return Ok(());
        }
        self.source.forget_cache()?;
        progress.total.add(self.digests.lock().len() as u64 * SPAN_BYTES);
        let compare = |number: io::Result<u64>| {
            let number = number?;
            let before = self.digests.lock().remove(&number);
            progress.total.add(if before.is_some() { 0 } else { SPAN_BYTES });
            let now = digest(&self.source.read(self.span(number))?);
            progress.done.add(SPAN_BYTES);
            if now == before { Ok(()) } else { Err(written_to()) }
        };
        let readers = rayon::ThreadPoolBuilder::new().num_threads(READS_AT_ONCE).build();
        let readers = readers.map_err(io::Error::other)?;
        readers.install(|| self.spans().par_bridge().try_for_each(compare))?;
        // What is left has become a hole.
        if !self.digests.lock().is_empty() {
            return Err(written_to());
        }
        self.source.confirm(progress)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One byte stands for each span, and zero is a hole.
    struct Shared(Mutex<[u8; 3]>);

    impl Source for Shared {
        fn name(&self) -> String {
            "shared".into()
        }

        fn hides_writes(&self) -> bool {
            true
        }

        fn size(&self) -> u64 {
            2 * SPAN_BYTES + 100
        }

        fn next_data(&self, offset: u64) -> io::Result<Option<Range<u64>>> {
            let number = (offset / SPAN_BYTES..3).find(|at| self.0.lock()[*at as usize] != 0);
            Ok(number.map(|at| at * SPAN_BYTES..self.size().min((at + 1) * SPAN_BYTES)))
        }

        fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
            let byte = self.0.lock()[(range.start / SPAN_BYTES) as usize];
            Ok(vec![byte; (range.end - range.start) as usize].into())
        }
    }

    #[test]
    fn every_change_between_the_passes_is_seen() {
        let states = || (0..27).map(|n| [n % 3, n / 3 % 3, n / 9]);
        for (first, second) in states().flat_map(|a| states().map(move |b| (a, b))) {
            let shared = Arc::new(Shared(Mutex::new(first)));
            let twice = ReadTwice::new(shared.clone());
            twice.spans().for_each(|number| drop(twice.read(twice.span(number.unwrap()))));
            *shared.0.lock() = second;
            let is_confirmed = twice.confirm(&Progress::default()).is_ok();
            assert_eq!(is_confirmed, first == second, "{first:?}, then {second:?}");
        }
    }
}
