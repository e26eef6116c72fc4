//! The rules for changing one index entry, with no I/O.

use format::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::Entry;
use crate::pack::Place;
use crate::record::{Kind, Record};

/// The index's value for one fingerprint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot {
    pub place: Place,
    pub stamp: u64,
    pub seal: Option<u64>,
}

impl Slot {
    pub fn entry(&self, id: Fingerprint) -> Entry {
        Entry { id, stamp: self.stamp, seal: self.seal }
    }

    fn raised(self, to: Entry) -> Self {
        Self { stamp: self.stamp.max(to.stamp), seal: self.seal.max(to.seal), ..self }
    }

    /// The effect of a record written at `place`, whether just now or before a restart.
    pub fn after(old: Option<Self>, record: &Record, place: Place) -> Option<Self> {
        let Entry { stamp, seal, .. } = record.entry;
        match record.kind {
            Kind::Start => old,
            Kind::Chunk => Some(Self {
                place,
                ..old.unwrap_or(Self { place, stamp, seal }).raised(record.entry)
            }),
            Kind::Raise => old.map(|slot| slot.raised(record.entry)),
            Kind::Drop => None,
        }
    }
}

/// A request together with its condition, which is checked while other writers are locked out.
#[derive(Clone, Copy)]
pub enum Edit<'a> {
    /// Store the chunk, or raise the copy that is here.
    Add(Entry, &'a [u8]),
    /// The same for a chunk that an old pack has. Like a move, it may use the slack.
    Regain(Entry, &'a [u8]),
    Raise(Entry),
    /// Copy the chunk to the newest pack, if it still lives at this place.
    Move(Fingerprint, Place, &'a [u8]),
    /// Delete the chunk, if its stamp is still under this bound.
    DropBelow(Fingerprint, u64),
    /// Delete the chunk, if it still lives at this place.
    DropAt(Fingerprint, Place),
}

impl<'a> Edit<'a> {
    pub fn id(&self) -> Fingerprint {
        match *self {
            Self::Add(entry, _) | Self::Regain(entry, _) | Self::Raise(entry) => entry.id,
            Self::Move(id, ..) | Self::DropBelow(id, _) | Self::DropAt(id, _) => id,
        }
    }

    /// The record to write, or `None` if the edit changes nothing.
    pub fn record(&self, old: Option<Slot>) -> Option<Record<'a>> {
        match (*self, old) {
            (Self::Add(entry, body) | Self::Regain(entry, body), None) => {
                Some(Record { kind: Kind::Chunk, entry, body })
            }
            (_, None) => None,
            (Self::Add(entry, _) | Self::Regain(entry, _) | Self::Raise(entry), Some(slot)) => {
                (slot.raised(entry) != slot).then(|| Record::bare(Kind::Raise, entry))
            }
            (Self::Move(id, from, body), Some(slot)) => (slot.place == from).then(|| Record {
                kind: Kind::Chunk,
                entry: slot.entry(id),
                body,
            }),
            (Self::DropBelow(id, bound), Some(slot)) => {
                (slot.stamp < bound).then(|| Record::bare(Kind::Drop, slot.entry(id)))
            }
            (Self::DropAt(id, place), Some(slot)) => {
                (slot.place == place).then(|| Record::bare(Kind::Drop, slot.entry(id)))
            }
        }
    }
}
