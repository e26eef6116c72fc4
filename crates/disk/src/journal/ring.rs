//! The bytes of a node's flush log: a ring of sectors that each vouch for themselves.
//!
//! The ring is written in full before it is used, and a device writes a sector whole or not at all.
//! So a power cut leaves a *sound* sector of an earlier lap, and any unsound one is damage.
//! docs/formats.md has the layout.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::summary::Summary;

pub(super) const SECTOR_BYTES: usize = 512;
/// Commits start on a page, so that no device has to rewrite one that is confirmed.
pub(super) const PAGE_SECTORS: u64 = 8;
pub(super) const PAGE_BYTES: usize = PAGE_SECTORS as usize * SECTOR_BYTES;
const SUM_BYTES: usize = 8;
const HEAD_BYTES: usize = SUM_BYTES + 40;
const PAYLOAD_BYTES: usize = SECTOR_BYTES - HEAD_BYTES;
/// More than a page, so that no one bad page can hide whose a record was.
const RECORD_SECTORS_MIN: u64 = PAGE_SECTORS + 1;
const SEED: u64 = u64::from_le_bytes(*b"FSFLUSH1");

#[derive(Clone, Copy, Default)]
struct Head {
    /// Counts sectors over all laps.
    number: u64,
    kept_from: u64,
    segment: u64,
    position: u64,
    /// The whole record's. Zero in a blank sector.
    length: u32,
    index: u32,
}

/// Where the next sector goes.
#[derive(Clone, Copy)]
pub(super) struct Cursor {
    pub next: u64,
    /// The segments' own files have synced all that is in earlier sectors.
    pub kept_from: u64,
}

pub(super) fn sectors_for(bytes: usize) -> u64 {
    RECORD_SECTORS_MIN.max(bytes.div_ceil(PAYLOAD_BYTES) as u64)
}

impl Cursor {
    /// `bytes` must not be empty, and all of the segment before them must be durable.
    pub fn record(&mut self, out: &mut Vec<u8>, segment: u64, position: u64, bytes: &[u8]) {
        let (length, mut parts) = (bytes.len() as u32, bytes.chunks(PAYLOAD_BYTES));
        for index in 0..sectors_for(bytes.len()) as u32 {
            let head = Head { segment, position, length, index, ..Head::default() };
            self.sector(out, head, parts.next().unwrap_or_default());
        }
    }

    pub fn blanks_until(&mut self, out: &mut Vec<u8>, end: u64) {
        while self.next < end {
            self.sector(out, Head::default(), &[]);
        }
    }

    fn sector(&mut self, out: &mut Vec<u8>, head: Head, payload: &[u8]) {
        let start = out.len();
        for word in [0, self.next, self.kept_from, head.segment, head.position] {
            out.put_u64_le(word);
        }
        out.put_u32_le(head.length);
        out.put_u32_le(head.index);
        out.put_slice(payload);
        out.resize(start + SECTOR_BYTES, 0);
        let sum = xxh3_64_with_seed(&out[start + SUM_BYTES..], SEED);
        out[start..start + SUM_BYTES].copy_from_slice(&sum.to_le_bytes());
        self.next += 1;
    }
}

fn parse(sector: &[u8]) -> Option<(Head, &[u8])> {
    let mut rest = sector;
    (rest.get_u64_le() == xxh3_64_with_seed(rest, SEED)).then_some(())?;
    let [number, kept_from, segment, position] = std::array::from_fn(|_| rest.get_u64_le());
    let (length, index) = (rest.get_u32_le(), rest.get_u32_le());
    Some((Head { number, kept_from, segment, position, length, index }, rest))
}

/// A stretch of a segment whose flush may have been confirmed.
pub(super) struct Record<'a> {
    pub segment: u64,
    pub range: Range<u64>,
    /// The sound parts, by position.
    pub parts: Vec<(u64, &'a [u8])>,
}

impl Record<'_> {
    pub fn is_whole(&self) -> bool {
        let found: usize = self.parts.iter().map(|(_, bytes)| bytes.len()).sum();
        found as u64 == self.range.end - self.range.start
    }
}

pub(super) struct Contents<'a> {
    /// Oldest first, and without those that a power cut tore.
    pub records: Vec<Record<'a>>,
    /// So much is damaged in one place that a whole record may be there.
    may_hide_more: bool,
    /// No sector from this one on was written.
    pub end: u64,
    summary: Option<Summary>,
}

impl Contents<'_> {
    /// The segments that have records, even if damage hides those.
    pub fn summarized(&self) -> impl Iterator<Item = u64> {
        self.summary.iter().flat_map(|summary| summary.ends.keys().copied())
    }

    /// No record of `segment` that damage hides goes beyond this position.
    pub fn may_hide_to(&self, segment: u64) -> u64 {
        match &self.summary {
            _ if !self.may_hide_more => 0,
            Some(summary) => summary.ends.get(&segment).copied().unwrap_or(0),
            None => u64::MAX,
        }
    }
}

/// `ring` is a whole number of sectors, with zeros for those that could not be read.
pub(super) fn scan(ring: &[u8], summary: Option<Summary>) -> Contents<'_> {
    let count = (ring.len() / SECTOR_BYTES) as u64;
    let in_place = |(slot, sector)| parse(sector).filter(|(head, _)| head.number % count == slot);
    let sectors = Vec::from_iter((0..).zip(ring.chunks(SECTOR_BYTES)).map(in_place));
    let at = |number: u64| sectors[(number % count) as usize];
    let heads = || sectors.iter().flatten().map(|(head, _)| head);
    let summary = summary.filter(|it| heads().all(|head| head.number < it.cursor.next));
    let from = heads().map(|head| head.kept_from).max().unwrap_or(0);
    let Cursor { kept_from: from, next: end } =
        summary.as_ref().map_or(Cursor { kept_from: from, next: from + count }, |it| it.cursor);

    let (mut records, mut may_hide_more) = (BTreeMap::new(), false);
    // The end of what is accounted for, and the unsound sectors in a row since then.
    let (mut known_to, mut unsound) = (from, 0);
    for number in from..end {
        let Some((head, payload)) = at(number) else {
            unsound += u64::from(number == known_to + unsound);
            may_hide_more |= unsound >= RECORD_SECTORS_MIN;
            continue;
        };
        if head.number != number {
            continue;
        }
        let Head { segment, position, length, index, .. } = head;
        (known_to, unsound) = (number + 1, 0);
        if length > 0 {
            let first = number - u64::from(index);
            known_to = first + sectors_for(length as usize);
            let range = position..position + u64::from(length);
            let start = range.end.min(position + u64::from(index) * PAYLOAD_BYTES as u64);
            let part = &payload[..PAYLOAD_BYTES.min((range.end - start) as usize)];
            let new = || Record { segment, range, parts: Vec::new() };
            records.entry((first, known_to)).or_insert_with(new).parts.push((start, part));
        }
    }
    let is_unwritten = |number| at(number).is_some_and(|(head, _)| head.number != number);
    records.retain(|&(first, end), _| !(first..end).any(is_unwritten));
    Contents { records: records.into_values().collect(), may_hide_more, end, summary }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECTORS: u64 = 56;
    const COMMIT_SECTORS: usize = 16;

    fn data(commit: u64) -> Vec<u8> {
        Vec::from_iter((0..13).map(|at| at + commit as u8)).repeat(317)
    }

    /// A ring that keeps the last two of these commits, and the slots of the last.
    fn after(commits: u64) -> (Vec<u8>, Vec<Range<usize>>) {
        let (mut ring, mut slots) = (Vec::new(), Vec::new());
        let mut cursor = Cursor { next: 0, kept_from: SECTORS };
        cursor.blanks_until(&mut ring, SECTORS);
        for commit in 0..commits {
            let (mut out, first) = (Vec::new(), cursor.next);
            cursor.kept_from = SECTORS.max(first - COMMIT_SECTORS as u64);
            cursor.record(&mut out, commit, 100, &data(commit));
            cursor.blanks_until(&mut out, cursor.next.next_multiple_of(PAGE_SECTORS));
            let offsets = (first..cursor.next).map(|it| (it % SECTORS) as usize * SECTOR_BYTES);
            slots = offsets.map(|at| at..at + SECTOR_BYTES).collect();
            for (slot, sector) in slots.iter().zip(out.chunks(SECTOR_BYTES)) {
                ring[slot.clone()].copy_from_slice(sector);
            }
        }
        (ring, slots)
    }

    fn is_intact(found: &Contents, commit: u64) -> Option<bool> {
        let record = found.records.iter().find(|record| record.segment == commit)?;
        let data = data(commit);
        assert!(record.parts.iter().all(|(at, part)| data[*at as usize - 100..].starts_with(part)));
        Some(record.is_whole())
    }

    #[test]
    fn no_tear_passes_for_damage() {
        // The fourth commit goes round the ring's end, from blank sectors to used ones.
        let ((before, _), (whole, slots)) = (after(3), after(4));
        for written in 0..1u32 << COMMIT_SECTORS {
            let mut ring = before.clone();
            for (_, slot) in slots.iter().enumerate().filter(|(at, _)| written >> at & 1 == 1) {
                ring[slot.clone()].copy_from_slice(&whole[slot.clone()]);
            }
            let found = scan(&ring, None);
            assert!(!found.may_hide_more);
            assert_eq!(is_intact(&found, 2), Some(true));
            assert_eq!(is_intact(&found, 3), (written.trailing_ones() >= 9).then_some(true));
        }
    }

    #[test]
    fn no_damage_passes_for_a_tear() {
        let (whole, slots) = after(4);
        for damaged in 0..1u32 << COMMIT_SECTORS {
            let mut ring = whole.clone();
            for (_, slot) in slots.iter().enumerate().filter(|(at, _)| damaged >> at & 1 == 1) {
                ring[slot.clone()].fill(0);
            }
            let found = scan(&ring, None);
            let is_hidden = damaged.trailing_ones() >= 9;
            assert_eq!(found.may_hide_more, is_hidden);
            assert_eq!(is_intact(&found, 2), Some(true));
            assert_eq!(is_intact(&found, 3), (!is_hidden).then_some(damaged.trailing_zeros() >= 9));
        }
    }
}
