//! The pack format. A pack is a plain sequence of records, with integers in little-endian order:
//!
//! | Bytes | Field |
//! |---|---|
//! | 4 | `FSP1` |
//! | 3 | length of the body |
//! | 1 | kind |
//! | 32 | fingerprint |
//! | 8 | stamp |
//! | 8 | seal plus one, or zero |
//! | 8 | XXH3 of the body |
//! | 8 | XXH3 of the fields above, seeded with the pack's salt plus the record's offset |
//! | | body |
//!
//! A reader that meets damage searches for the next header. The salt stops it from taking a guest's
//! bytes for one, even if the guest keeps packs on its own disk.

use bytes::BufMut;
use format::Fingerprint;
use twox_hash::XxHash3_64;

use crate::Entry;

pub const MAGIC: [u8; 4] = *b"FSP1";
pub const HEADER_BYTES: usize = 72;
/// The header without its own checksum.
const FIELDS_BYTES: usize = 64;
/// Twice the largest chunk: room for any packed form.
pub const BODY_BYTES_MAX: usize = 256 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Opens a pack. Its stamp is the highest that the store had seen by then.
    Start = 0,
    /// The chunk now lives here.
    Chunk = 1,
    /// The chunk's stamp and seal are at least these.
    Raise = 2,
    /// The chunk is gone.
    Drop = 3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Record<'a> {
    pub kind: Kind,
    pub entry: Entry,
    pub body: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn start(highest_stamp: u64) -> Self {
        Self::bare(Kind::Start, Entry::unsealed(Fingerprint::from_bytes([0; 32]), highest_stamp))
    }

    pub fn bare(kind: Kind, entry: Entry) -> Self {
        Self { kind, entry, body: &[] }
    }

    pub fn stored_bytes(&self) -> u32 {
        (HEADER_BYTES + self.body.len()) as u32
    }

    /// What precedes the body at `offset` in the pack with this salt.
    pub fn header(&self, salt: u64, offset: u32) -> [u8; HEADER_BYTES] {
        assert!(self.body.len() <= BODY_BYTES_MAX);
        let mut header = [0; HEADER_BYTES];
        let (mut fields, _) = header.split_at_mut(FIELDS_BYTES);
        fields.put_slice(&MAGIC);
        fields.put_u32_le(self.body.len() as u32 | (self.kind as u32) << 24);
        fields.put_slice(self.entry.id.as_bytes());
        fields.put_u64_le(self.entry.stamp);
        fields.put_u64_le(self.entry.seal.map_or(0, |seal| seal.saturating_add(1)));
        fields.put_u64_le(XxHash3_64::oneshot(self.body));
        let checksum = header_checksum(&header, salt, offset);
        header[FIELDS_BYTES..].copy_from_slice(&checksum.to_le_bytes());
        header
    }

    /// Reads the record at the start of `bytes`, unless it is cut short or damaged.
    pub fn decode(bytes: &'a [u8], salt: u64, offset: u32) -> Option<Self> {
        let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>()?;
        let word = |index: usize| u64::from_le_bytes(header.as_chunks().0[index]);
        if header[..4] != MAGIC || word(8) != header_checksum(header, salt, offset) {
            return None;
        }
        let kind = *[Kind::Start, Kind::Chunk, Kind::Raise, Kind::Drop].get(header[7] as usize)?;
        let body = rest.get(..(word(0) >> 32) as usize & 0xff_ffff)?;
        let id = Fingerprint::from_bytes(*header[8..].first_chunk()?);
        let entry = Entry { id, stamp: word(5), seal: word(6).checked_sub(1) };
        (XxHash3_64::oneshot(body) == word(7)).then_some(Self { kind, entry, body })
    }
}

fn header_checksum(header: &[u8; HEADER_BYTES], salt: u64, offset: u32) -> u64 {
    XxHash3_64::oneshot_with_seed(salt.wrapping_add(offset.into()), &header[..FIELDS_BYTES])
}
