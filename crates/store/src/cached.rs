//! Reads that wait for no disk, and so need no thread of their own.
//!
//! A search of the index may read the disk, so the places of the chunks that were lately written or
//! read are kept apart. Those are the chunks that the kernel is likely to have cached.

use bytes::Bytes;
use format::{Fingerprint, Packed};

use crate::node::Node;
use crate::pack::Place;
use crate::{Result, Store};

/// For each folder. They take about 12 MiB, and cover several GiB of packs.
const PLACES_MAX: usize = 1 << 18;

/// By prefix. A read checks the whole fingerprint against the record.
pub struct Places(quick_cache::sync::Cache<u64, Place>);

impl Default for Places {
    fn default() -> Self {
        Self(quick_cache::sync::Cache::new(PLACES_MAX))
    }
}

impl Places {
    pub fn set(&self, id: Fingerprint, place: Option<Place>) {
        match place {
            Some(place) => self.0.insert(id.prefix(), place),
            None => _ = self.0.remove(&id.prefix()),
        }
    }
}

impl Node {
    /// Searches the index, and remembers the answer.
    pub fn locate(&self, id: Fingerprint) -> Result<Option<Place>> {
        let changes = self.changes.count(id);
        let place = self.index.get(id)?.map(|slot| slot.place);
        self.places.set(id, place);
        if self.changes.count(id) != changes {
            self.places.set(id, None);
        }
        Ok(place)
    }

    pub fn known_place(&self, id: Fingerprint) -> Option<Place> {
        self.places.0.get(&id.prefix())
    }

    fn read_cached(&self, id: Fingerprint) -> Option<Bytes> {
        let place = self.known_place(id).filter(|_| !self.unreadable.lock().contains_key(&id))?;
        self.packs.read_cached(id, place)
    }
}

impl Store {
    /// A sound copy, if one is in memory. If only its place is, the disk is set to work on it.
    pub fn read_cached(&self, id: Fingerprint) -> Option<Packed> {
        self.disks.of(id.prefix()).read_cached(id).map(Packed::from_bytes)
    }

    /// Sets the disks to work on all of these at once, for a caller that will read them in turn.
    pub fn read_ahead(&self, ids: impl Iterator<Item = Fingerprint>) {
        for id in ids {
            let node = self.disks.of(id.prefix());
            if let Some(place) = node.known_place(id).or_else(|| node.locate(id).ok()?) {
                node.packs.read_ahead(place);
            }
        }
    }
}
