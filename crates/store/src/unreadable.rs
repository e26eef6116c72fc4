//! Copies that gave an I/O error.
//!
//! A bad sector and a moment without the device look the same, and the second can strike every copy
//! at once. So such a copy is reported for repair and never vouched for, but only new bytes replace it.
//!
//! The file `unreadable` lists their fingerprints for the next start. A disk that cannot write it must
//! still serve its other chunks, so errors there are passed over, and each retry puts the file right.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::atomic::{AtomicU64, Ordering};

use format::Fingerprint;
use parking_lot::Mutex;
use rand::seq::SliceRandom;

use crate::edit::Edit;
use crate::node::{LOST_IDS_MAX, Node};
use crate::pack::Place;
use crate::{Error, Result};

const FILE: &str = "unreadable";
pub const RETRY_FAILURES_MAX: usize = 3;

/// The state of the file.
#[derive(Default)]
pub struct Listing {
    /// Held to change it, so that a rewrite drops no addition.
    turn: Mutex<()>,
    added: AtomicU64,
    /// How many of those additions a finished sync has covered.
    synced: AtomicU64,
}

impl Listing {
    pub fn is_synced(&self) -> bool {
        self.added.load(Ordering::SeqCst) <= self.synced.load(Ordering::SeqCst)
    }
}

impl Node {
    /// Past a bound, further copies give errors until repair has replaced some.
    pub fn set_aside(&self, id: Fingerprint, place: Place) -> Result<()> {
        if self.unreadable.lock().len() >= LOST_IDS_MAX {
            self.packs_with_unreadable()?;
        }
        let mut unreadable = self.unreadable.lock();
        if unreadable.len() >= LOST_IDS_MAX {
            return Err(Error::Failed("its disk gives I/O errors".into()));
        }
        let is_new = unreadable.insert(id, place) != Some(place);
        drop(unreadable);
        if is_new {
            _ = self.list_as_unreadable(id);
            tracing::warn!(%id, pack = place.pack, offset = place.offset, "cannot read a copy");
            self.report_lost(id);
        }
        Ok(())
    }

    fn list_as_unreadable(&self, id: Fingerprint) -> io::Result<()> {
        let _turn = self.listing_unreadable.turn.lock();
        let mut file = File::options().append(true).create(true).open(self.dir.join(FILE))?;
        file.write_all(id.as_bytes())?;
        self.listing_unreadable.added.fetch_add(1, Ordering::SeqCst);
        Ok(())
    }

    /// Ends a batch of reads. A power cut before it forgets only copies whose reads have yet to be answered.
    pub fn sync_unreadable(&self) {
        let listing = &self.listing_unreadable;
        if !listing.is_synced() {
            let added = listing.added.load(Ordering::SeqCst);
            _ = File::open(self.dir.join(FILE)).and_then(|file| file.sync_data());
            _ = File::open(&self.dir).and_then(|dir| dir.sync_all());
            listing.synced.fetch_max(added, Ordering::SeqCst);
        }
    }

    fn save_unreadable(&self) -> io::Result<()> {
        let _turn = self.listing_unreadable.turn.lock();
        let ids = BTreeSet::from_iter(self.unreadable.lock().keys().copied());
        let path = self.dir.join(FILE);
        if ids.is_empty() {
            return fs::remove_file(path);
        }
        if ids == self.listed_as_unreadable() {
            File::open(path)?.sync_data()?;
        } else {
            let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
            file.write_all(&Vec::from_iter(ids.iter().flat_map(|id| *id.as_bytes())))?;
            file.as_file().sync_data()?;
            file.persist(path)?;
        }
        File::open(&self.dir)?.sync_all()
    }

    fn listed_as_unreadable(&self) -> BTreeSet<Fingerprint> {
        let bytes = fs::read(self.dir.join(FILE)).unwrap_or_default();
        bytes.as_chunks().0.iter().copied().map(Fingerprint::from_bytes).collect()
    }

    /// Sets aside what the last process had, and reports those that still do not read.
    pub fn recall_unreadable(&self) -> Result<()> {
        for id in self.listed_as_unreadable().into_iter().take(LOST_IDS_MAX) {
            if let Some(slot) = self.index.get(id)? {
                self.unreadable.lock().insert(id, slot.place);
            }
        }
        // If this fails they stay aside, which is no reason not to start.
        _ = self.retry_unreadable();
        let left = Vec::from_iter(self.unreadable.lock().keys().copied());
        left.into_iter().for_each(|id| self.report_lost(id));
        Ok(())
    }

    /// Follows `edits` that took these copies for present. One that brings the bytes replaces its
    /// copy, and any other counts only if the copy reads again.
    pub fn correct_for_unreadable(&self, edits: &[Edit], present: &mut [bool]) -> Result<()> {
        if self.unreadable.lock().is_empty() {
            return Ok(());
        }
        for (edit, present) in edits.iter().zip(present) {
            let id = edit.id();
            let Some(place) = self.unreadable.lock().get(&id).copied() else { continue };
            match edit {
                Edit::Add(_, body) => {
                    self.write([Edit::Move(id, place, body)].into_iter())?;
                    self.log.sync()?;
                }
                _ if self.read(id)?.is_some() => {}
                _ => {
                    *present = false;
                    continue;
                }
            }
            self.unreadable.lock().remove(&id);
        }
        Ok(())
    }

    /// Reads the copies again, in random order. A bad sector can take seconds, so a few failures end it.
    pub fn retry_unreadable(&self) -> Result<()> {
        let mut ids = Vec::from_iter(self.unreadable.lock().keys().copied());
        ids.shuffle(&mut rand::rng());
        let mut failures = 0;
        while let Some(id) = ids.pop().filter(|_| failures < RETRY_FAILURES_MAX) {
            match self.read(id)? {
                Some(_) => _ = self.unreadable.lock().remove(&id),
                None => failures += 1,
            }
        }
        _ = self.save_unreadable();
        Ok(())
    }

    /// With those that have gaps. Also forgets the copies that have been replaced or deleted.
    pub fn packs_with_unreadable(&self) -> Result<BTreeSet<u32>> {
        let (known, mut packs) = (self.unreadable.lock().clone(), self.gaps.packs());
        for (id, place) in known {
            if self.index.get(id)?.is_some_and(|slot| slot.place == place) {
                packs.insert(place.pack);
            } else {
                self.unreadable.lock().remove(&id);
            }
        }
        Ok(packs)
    }
}
