//! One change to a disk, and its form in a journal.
//!
//! A journal is one stream of bytes for the life of a disk, and a *position* is an offset in it.
//! Each entry is a header followed by its data, if any. Integers are little-endian.
//!
//! | bytes | field |
//! |---|---|
//! | 8 | XXH3 of the rest of the entry, seeded with the entry's position |
//! | 1 | 1 for data, 2 for zeroes, 3 for [names](crate::named) |
//! | 8 | offset on the disk |
//! | 8 | length on the disk |
//! | 4 | only with names: the length of their list, which follows in place of the data |

use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use tokio::sync::OwnedSemaphorePermit;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::named::Named;

const SUM_BYTES: usize = 8;
const HEADER_BYTES: usize = SUM_BYTES + 17;
const DATA: u8 = 1;
const ZEROES: u8 = 2;
const NAMES: u8 = 3;
const LIST_START: usize = HEADER_BYTES + 4;

#[derive(Debug)]
pub(crate) struct Entry {
    pub position: u64,
    /// The bytes of the disk that it changes. Never empty.
    pub range: Range<u64>,
    /// `None` stands for zeroes, unless there are names that have yet to be [resolved](crate::named::resolve).
    pub data: Option<Bytes>,
    pub named: Option<Box<Named>>,
    /// The entry's share of its disk's memory, returned once it is both journalled and folded.
    pub _budget: Option<OwnedSemaphorePermit>,
}

/// Within one journal a position names one entry.
impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.position == other.position
    }
}

impl Eq for Entry {}

impl Entry {
    pub fn new(position: u64, range: Range<u64>, data: Option<Bytes>) -> Self {
        Self { position, range, data, named: None, _budget: None }
    }

    /// The position of the next entry.
    pub fn end(&self) -> u64 {
        let bytes = match &self.named {
            Some(named) => LIST_START + named.list.len(),
            None => HEADER_BYTES + self.data.as_ref().map_or(0, Bytes::len),
        };
        self.position + bytes as u64
    }

    /// The length that it leaves a disk of `size` with.
    pub fn size_after(&self, size: u64) -> u64 {
        if self.range.end > size && self.data.is_some() { crate::whole_sectors(size) } else { size }
    }

    /// What it puts in `part` of its range.
    pub fn slice(&self, part: &Range<u64>) -> Option<Bytes> {
        assert!(self.data.is_some() || self.named.is_none(), "names must not read as zeroes");
        let within = |offset| (offset - self.range.start) as usize;
        self.data.as_ref().map(|data| data.slice(within(part.start)..within(part.end)))
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        let start = out.len();
        out.put_u64_le(0);
        out.put_u8(match (&self.named, &self.data) {
            (Some(_), _) => NAMES,
            (None, Some(_)) => DATA,
            (None, None) => ZEROES,
        });
        out.put_u64_le(self.range.start);
        out.put_u64_le(self.range.end - self.range.start);
        if let Some(named) = &self.named {
            out.put_u32_le(named.list.len() as u32);
            out.put_slice(&named.list);
        } else {
            out.put_slice(self.data.as_deref().unwrap_or_default());
        }
        let sum = xxh3_64_with_seed(&out[start + SUM_BYTES..], self.position);
        out[start..start + SUM_BYTES].copy_from_slice(&sum.to_le_bytes());
    }

    /// The entries of a stream that begins at `start`, each from any copy that has it sound, up to
    /// the first that is torn or damaged in all.
    pub fn decode_all(start: u64, copies: &[Bytes]) -> Vec<Entry> {
        let (mut entries, mut position) = (Vec::new(), start);
        loop {
            let at = (position - start) as usize;
            let mut rests =
                copies.iter().filter(|copy| at < copy.len()).map(|copy| copy.slice(at..));
            let Some(entry) = rests.find_map(|rest| Self::decode(position, &rest)) else {
                return entries;
            };
            position = entry.end();
            entries.push(entry);
        }
    }

    /// Where those of one copy end.
    pub fn sound_end(start: u64, copy: &Bytes) -> u64 {
        Self::decode_all(start, std::slice::from_ref(copy)).last().map_or(start, Entry::end)
    }

    /// Every entry of such a stream that is sound in some copy, also beyond damage. It finds the next
    /// by trying each position, and passes over any that a disk of `size` cannot have.
    ///
    /// Beyond damage, a guest's data could pose as an entry. As data or zeros that only changes the
    /// guest's own disk, but names could reach other disks' chunks, so those are passed over too.
    pub fn decode_around_damage(start: u64, copies: &[Bytes], size: u64) -> Vec<Entry> {
        let length = copies.iter().map(Bytes::len).max().unwrap_or(0);
        let (mut entries, mut at) = (Vec::new(), 0);
        while at < length {
            let mut likely = copies.iter().filter(|copy| may_begin(copy.get(at..), size));
            match likely.find_map(|copy| Self::decode(start + at as u64, &copy.slice(at..))) {
                Some(entry) => {
                    at = (entry.end() - start) as usize;
                    entries.push(entry);
                }
                None => at += 1,
            }
        }
        entries
    }

    fn decode(position: u64, stream: &Bytes) -> Option<Entry> {
        let mut header = stream.get(..HEADER_BYTES)?;
        let (sum, kind) = (header.get_u64_le(), header.get_u8());
        let (offset, length) = (header.get_u64_le(), header.get_u64_le());
        let end = match kind {
            DATA => usize::try_from(length).ok()?.checked_add(HEADER_BYTES)?,
            ZEROES => HEADER_BYTES,
            NAMES => LIST_START + stream.get(HEADER_BYTES..LIST_START)?.get_u32_le() as usize,
            _ => return None,
        };
        let range = offset..offset.checked_add(length)?;
        let sound = sum == xxh3_64_with_seed(stream.get(SUM_BYTES..end)?, position);
        (sound && !range.is_empty()).then(|| Entry {
            position,
            range,
            data: (kind == DATA).then(|| stream.slice(HEADER_BYTES..end)),
            named: (kind == NAMES).then(|| Box::new(Named { list: stream.slice(LIST_START..end) })),
            _budget: None,
        })
    }
}

/// Whether these bytes look like data or zeroes for a disk of `size`. It spares most checksums.
fn may_begin(stream: Option<&[u8]>, size: u64) -> bool {
    let Some(mut header) = stream.and_then(|it| it.get(SUM_BYTES..HEADER_BYTES)) else {
        return false;
    };
    matches!(header.get_u8(), DATA | ZEROES)
        && header.get_u64_le().saturating_add(header.get_u64_le()) <= crate::whole_sectors(size)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn two_entries() -> Vec<u8> {
        let data = Some(Bytes::from_static(b"abc"));
        let write = Entry::new(7, 513..516, data);
        let zero = Entry::new(write.end(), 0..1 << 40, None);
        let mut stream = Vec::new();
        write.encode(&mut stream);
        zero.encode(&mut stream);
        stream
    }

    #[test]
    fn an_entry_is_valid_only_at_its_own_position() {
        assert_eq!(Entry::decode_all(7, &[two_entries().into()]).len(), 2);
        assert!(Entry::decode_all(8, &[two_entries().into()]).is_empty());
    }

    #[test]
    fn copies_that_are_damaged_in_different_entries_make_a_whole() {
        let copies = [3, 40].map(|at| {
            let mut stream = two_entries();
            stream[at] ^= 1;
            Bytes::from(stream)
        });
        assert_eq!(Entry::decode_all(7, &copies).len(), 2);
    }

    proptest! {
        #[test]
        fn damage_costs_only_the_entries_that_it_touches_in_every_copy(
            lengths in prop::collection::vec(0..300usize, 1..20),
            spoilt in prop::collection::vec(prop::collection::vec((0..4000usize, 1..200usize), 0..4), 1..4),
        ) {
            let (mut stream, mut places) = (Vec::new(), Vec::new());
            for length in lengths {
                let data = (length > 0).then(|| vec![DATA; length].into());
                let start = stream.len();
                Entry::new(7 + start as u64, 0..length.max(1) as u64, data).encode(&mut stream);
                places.push(start..stream.len());
            }
            let copies = Vec::from_iter(spoilt.iter().map(|stretches| {
                let mut copy = stream.clone();
                for &(at, length) in stretches {
                    copy.iter_mut().skip(at).take(length).for_each(|byte| *byte = 0);
                }
                Bytes::from(copy)
            }));
            places.retain(|it| copies.iter().any(|copy| copy[it.clone()] == stream[it.clone()]));
            let found = Entry::decode_around_damage(7, &copies, 512);
            let found = found.iter().map(|it| it.position as usize - 7..it.end() as usize - 7);
            prop_assert_eq!(Vec::from_iter(found), places);
        }

        #[test]
        fn damage_ends_the_stream_at_the_entry_before(at in 0..53usize, flip in 1..=255u8) {
            let mut stream = two_entries();
            let whole = usize::from(at >= HEADER_BYTES + 3);
            prop_assert_eq!(Entry::decode_all(7, &[stream[..at].to_vec().into()]).len(), whole);
            stream[at] ^= flip;
            prop_assert_eq!(Entry::decode_all(7, &[stream.into()]).len(), whole);
        }
    }
}
