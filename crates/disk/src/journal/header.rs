//! The start of a segment's file: whose it is, and how much of it is durable where.
//!
//! docs/formats.md has the layout.

use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::DiskId;

const MAGIC: &[u8; 3] = b"FSJ";
const SUM_BYTES: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(u8)]
pub(super) enum Version {
    WithoutMark = b'1',
    WithPosition = b'2',
    WithLogSector = b'3',
}

impl Version {
    pub const LATEST: Self = Self::WithLogSector;
    const ALL: [Self; 3] = [Self::WithLogSector, Self::WithPosition, Self::WithoutMark];

    /// The latest covers its own number too, so that damage cannot make it pass for an earlier one.
    fn sum_of(self, label: &[u8]) -> u64 {
        xxh3_64_with_seed(label, if self == Self::WithLogSector { 3 } else { 0 })
    }

    fn mark_bytes(self) -> usize {
        Mark { position: 0, log_sector: None }.encode(self).len()
    }
}

/// Whose a segment is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Label {
    pub disk: DiskId,
    pub ticket: u64,
    pub start: u64,
}

/// The part of a header that is overwritten in place.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Mark {
    /// All before it has been synced, so a bad entry there is damage and not a torn tail.
    pub position: u64,
    /// Later flushes may be only in the flush log that has come to this sector. So a start misses
    /// that log if it is gone, and notices another or an older one in its place.
    pub log_sector: Option<u64>,
}

impl Mark {
    pub fn encode(self, version: Version) -> Vec<u8> {
        let words = [self.position, self.log_sector.unwrap_or(0)];
        let words = match version {
            Version::WithoutMark => return Vec::new(),
            Version::WithPosition => &words[..1],
            Version::WithLogSector => &words,
        };
        let mut bytes = Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes()));
        bytes.put_u64_le(xxh3_64(&bytes));
        bytes
    }

    /// The mark at the end of a whole header, unless it is damaged.
    pub fn ending(header: &[u8], version: Version, label: &Label) -> Option<Self> {
        let stored = &header[header.len() - version.mark_bytes()..];
        let mut words = stored;
        let position = words.try_get_u64_le().unwrap_or(label.start);
        let log_sector = (words.len() > SUM_BYTES).then(|| words.get_u64_le());
        let mark = Self { position, log_sector: log_sector.filter(|sector| *sector > 0) };
        (mark.encode(version) == stored).then_some(mark)
    }
}

/// The header of an empty segment.
pub(super) fn encode(label: &Label) -> Vec<u8> {
    encode_as(label, Version::LATEST)
}

pub(super) fn encode_as(label: &Label, version: Version) -> Vec<u8> {
    let encoded = postcard::to_stdvec(label).expect("a label is plain data");
    let (length, sum) =
        ((encoded.len() as u32).to_le_bytes(), version.sum_of(&encoded).to_le_bytes());
    let mark = Mark { position: label.start, log_sector: None }.encode(version);
    [&MAGIC[..], &[version as u8], &length, &encoded, &sum, &mark].concat()
}

/// With the header's length. `None` if it is torn or damaged.
pub(super) fn parse(head: &[u8]) -> Option<(Label, Version, u64)> {
    let (version, rest) = head.strip_prefix(MAGIC)?.split_first()?;
    let version = Version::ALL.into_iter().find(|known| *known as u8 == *version)?;
    let (length, rest) = rest.split_first_chunk()?;
    let (label, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    let (sum, rest) = rest.split_first_chunk()?;
    (u64::from_le_bytes(*sum) == version.sum_of(label)).then_some(())?;
    let bytes = head.len() - rest.get(version.mark_bytes()..)?.len();
    Some((postcard::from_bytes(label).ok()?, version, bytes as u64))
}

pub(super) fn is_of_later_release(head: &[u8]) -> bool {
    let version = head.strip_prefix(MAGIC).and_then(<[u8]>::first);
    version.is_some_and(|it| (Version::LATEST as u8 + 1..=b'9').contains(it))
}

/// Each length that the header of this disk's segment can have. Only the header itself had the ticket,
/// which takes from 1 to 10 bytes.
pub(super) fn possible_lengths(disk: &str, start: u64) -> impl Iterator<Item = usize> {
    let shortest = Label { disk: disk.into(), ticket: 0, start };
    encode_as(&shortest, Version::WithoutMark).len()..encode(&shortest).len() + 10
}
