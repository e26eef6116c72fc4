//! Copies that gave an I/O error.
//!
//! A bad sector and a moment without the device look the same, and the second can strike every copy
//! at once. So such a copy is reported for repair and never vouched for, but only new bytes replace it.
//!
//! The file `unreadable` lists their fingerprints for the next start. A disk that cannot write it must
//! still serve its other chunks, so it names the pack with an empty file, `unreadable.PACK`, which takes
//! no room. Each retry puts the list right. A start reads every chunk of a pack that is so named, and of
//! all packs if it cannot read the list.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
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
            if self.list_as_unreadable(id).is_err() {
                self.name_as_unlisted(place.pack);
            }
            self.listing_unreadable.added.fetch_add(1, Ordering::SeqCst);
            tracing::warn!(%id, pack = place.pack, offset = place.offset, "cannot read a copy");
            self.report_lost(id);
        }
        Ok(())
    }

    fn list_as_unreadable(&self, id: Fingerprint) -> io::Result<()> {
        let _turn = self.listing_unreadable.turn.lock();
        let mut file = File::options().append(true).create(true).open(self.dir.join(FILE))?;
        file.write_all(id.as_bytes())
    }

    fn unlisted_path(&self, pack: u32) -> PathBuf {
        self.dir.join(format!("{FILE}.{pack}"))
    }

    fn name_as_unlisted(&self, pack: u32) {
        let _turn = self.listing_unreadable.turn.lock();
        if let Err(error) = File::create(self.unlisted_path(pack)) {
            tracing::error!(pack, %error, "cannot record that a copy is unreadable");
        }
    }

    /// The packs with unreadable copies that the list may lack.
    fn unlisted_packs(&self) -> io::Result<BTreeSet<u32>> {
        let number = |name: &str| name.strip_prefix(FILE)?.strip_prefix('.')?.parse::<u32>().ok();
        let mut packs = BTreeSet::new();
        for file in fs::read_dir(&self.dir)? {
            packs.extend(file?.file_name().to_str().and_then(number));
        }
        Ok(packs)
    }

    /// Ends a batch of reads. A power cut before it forgets only copies whose reads have yet to be answered.
    pub fn sync_unreadable(&self) {
        let listing = &self.listing_unreadable;
        if !listing.is_synced() {
            let added = listing.added.load(Ordering::SeqCst);
            if File::open(self.dir.join(FILE)).and_then(|file| file.sync_data()).is_err() {
                let packs = BTreeSet::from_iter(self.unreadable.lock().values().map(|it| it.pack));
                packs.into_iter().for_each(|pack| self.name_as_unlisted(pack));
            }
            _ = File::open(&self.dir).and_then(|dir| dir.sync_all());
            listing.synced.fetch_max(added, Ordering::SeqCst);
        }
    }

    fn save_unreadable(&self) -> io::Result<()> {
        let _turn = self.listing_unreadable.turn.lock();
        let ids = BTreeSet::from_iter(self.unreadable.lock().keys().copied());
        let path = self.dir.join(FILE);
        let unlisted = self.unlisted_packs()?;
        if ids.is_empty() && unlisted.is_empty() {
            // It stays, for a disk that runs out of inodes.
            let is_empty = path.metadata().is_ok_and(|found| found.len() == 0);
            return if is_empty { Ok(()) } else { fs::write(path, []) };
        }
        if self.listed_as_unreadable().is_ok_and(|listed| listed == ids) && !ids.is_empty() {
            File::open(path)?.sync_data()?;
        } else {
            let mut file = tempfile::NamedTempFile::new_in(&self.dir)?;
            file.write_all(&Vec::from_iter(ids.iter().flat_map(|id| *id.as_bytes())))?;
            file.as_file().sync_data()?;
            file.persist(path)?;
        }
        File::open(&self.dir)?.sync_all()?;
        unlisted.into_iter().try_for_each(|pack| fs::remove_file(self.unlisted_path(pack)))
    }

    fn listed_as_unreadable(&self) -> io::Result<BTreeSet<Fingerprint>> {
        match fs::read(self.dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
            bytes => {
                Ok(bytes?.as_chunks().0.iter().copied().map(Fingerprint::from_bytes).collect())
            }
        }
    }

    /// Sets aside what the last process had, and reports those that still do not read.
    pub fn recall_unreadable(&self) -> Result<()> {
        let (listed, unlisted) = match self.listed_as_unreadable() {
            Ok(listed) => (listed, self.unlisted_packs()?),
            Err(error) => {
                tracing::error!(%error, "cannot read the list of unreadable copies; reading them all");
                (BTreeSet::new(), self.packs.numbers().into_iter().collect())
            }
        };
        for id in listed.into_iter().take(LOST_IDS_MAX) {
            if let Some(slot) = self.index.get(id)? {
                self.unreadable.lock().insert(id, slot.place);
            }
        }
        self.drop_unreadable(&unlisted)?;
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
                Edit::Add(_, body) | Edit::Regain(_, body) => {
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
