//! Copies that gave an I/O error.
//!
//! A bad sector and a moment without the device look the same, and the second can strike every copy
//! at once. So such a copy is reported for repair and never vouched for, but only new bytes replace it.

use std::collections::BTreeSet;

use format::Fingerprint;
use rand::seq::SliceRandom;

use crate::edit::Edit;
use crate::node::{LOST_IDS_MAX, Node};
use crate::pack::Place;
use crate::{Error, Result};

pub const RETRY_FAILURES_MAX: usize = 3;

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
        if unreadable.insert(id, place) != Some(place) {
            tracing::warn!(%id, pack = place.pack, offset = place.offset, "cannot read a copy");
            self.report_lost(id);
        }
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
