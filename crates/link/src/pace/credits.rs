//! Decides when the next piece may be asked for. Times are seconds on any steady clock.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::rate::Rate;
use crate::Class;

/// Credit held this long stops counting, so that a paused link node does not shrink the window.
const LEASE_S: f64 = 4.0;
/// Pieces that turn out larger than their grants are made up for, up to this much.
const CAP_DEBT_S_MAX: f64 = 2.0;

/// Leave to ask for one piece of about this many bytes on the link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    pub id: u64,
    pub bytes: u64,
}

struct Lent {
    class: Class,
    bytes: u64,
    at: f64,
}

/// The bytes of credit that are out. Boot sets do not count bulk's, so they never wait for it to
/// come back. Bulk counts theirs, so the window is exceeded only until bulk's has.
#[derive(Default)]
pub struct Owed {
    all: u64,
    boot: u64,
}

impl Owed {
    /// What counts towards the window when `class` asks for more.
    pub fn against(&self, class: Class) -> u64 {
        if class == Class::Bulk { self.all } else { self.boot }
    }

    pub fn add(&mut self, class: Class, bytes: u64) {
        self.all += bytes;
        self.boot += if class == Class::Bulk { 0 } else { bytes };
    }

    pub fn remove(&mut self, class: Class, bytes: u64) {
        self.all -= bytes;
        self.boot -= if class == Class::Bulk { 0 } else { bytes };
    }
}

#[derive(Default)]
pub struct Credits {
    pub rate: Rate,
    pub cap_bytes_per_s: Option<f64>,
    lent: BTreeMap<u64, Lent>,
    lent_bytes: Owed,
    next_id: u64,
    capped_until: f64,
    active_at: f64,
}

impl Credits {
    /// Grant numbers start at `first_id`, so that a restarted pacer does not reuse them.
    pub fn starting_at(first_id: u64) -> Credits {
        Credits { next_id: first_id, ..Credits::default() }
    }

    /// Whether anything is in flight, or was a moment ago.
    pub fn is_active(&self, now: f64) -> bool {
        now - self.active_at < if self.lent.is_empty() { 0.25 } else { LEASE_S }
    }

    /// Lends up to `wanted_bytes`, or says when to ask again if nothing is returned sooner.
    pub fn lend(&mut self, now: f64, class: Class, wanted_bytes: u64) -> Result<Grant, f64> {
        while let Some(oldest) =
            self.lent.first_entry().filter(|lent| now - lent.get().at >= LEASE_S)
        {
            let Lent { class, bytes, .. } = oldest.remove();
            self.lent_bytes.remove(class, bytes);
        }
        if self.cap_bytes_per_s.is_some() && now < self.capped_until {
            return Err(self.capped_until);
        }
        if let Some((_, oldest)) = self.lent.first_key_value()
            && self.lent_bytes.against(class) >= self.rate.window_bytes()
        {
            self.rate.note_window_full();
            return Err(oldest.at + LEASE_S);
        }
        if self.lent.is_empty() && !self.is_active(now) {
            self.rate.resume(now, now - self.active_at);
        }
        let mut bytes = self.rate.piece_bytes().min(wanted_bytes);
        if let Some(cap) = self.cap_bytes_per_s {
            bytes = bytes.min(((cap / 50.0) as u64).max(8 * 1024));
            self.charge_cap(now, bytes as f64 / cap);
        }
        self.active_at = now;
        self.next_id += 1;
        self.lent.insert(self.next_id, Lent { class, bytes, at: now });
        self.lent_bytes.add(class, bytes);
        Ok(Grant { id: self.next_id, bytes })
    }

    /// Chunks are sent whole, so on a slow link a piece can be several times its grant.
    pub fn enlarge(&mut self, now: f64, id: u64, extra_bytes: u64) {
        let Some(lent) = self.lent.get_mut(&id) else { return };
        lent.bytes += extra_bytes;
        self.lent_bytes.add(lent.class, extra_bytes);
        if let Some(cap) = self.cap_bytes_per_s {
            self.charge_cap(now, extra_bytes as f64 / cap);
        }
    }

    pub fn shrink(&mut self, now: f64, id: u64, spare_bytes: u64) {
        let Some(lent) = self.lent.get_mut(&id) else { return };
        let spare_bytes = spare_bytes.min(lent.bytes);
        lent.bytes -= spare_bytes;
        self.lent_bytes.remove(lent.class, spare_bytes);
        if let Some(cap) = self.cap_bytes_per_s {
            self.charge_cap(now, -(spare_bytes as f64) / cap);
        }
    }

    /// Takes a grant back. `used_bytes` crossed the link under it, which may be more or less.
    pub fn settle(&mut self, now: f64, id: u64, used_bytes: u64) {
        let Some(lent) = self.lent.remove(&id) else { return };
        self.lent_bytes.remove(lent.class, lent.bytes);
        self.active_at = now;
        if let Some(cap) = self.cap_bytes_per_s {
            self.charge_cap(now, (used_bytes as f64 - lent.bytes as f64) / cap);
        }
        self.rate.on_delivered(used_bytes);
    }

    fn charge_cap(&mut self, now: f64, seconds: f64) {
        // A tenth of a second may be saved up, which lets refunds for short pieces be spent.
        self.capped_until = (self.capped_until.max(now - 0.1) + seconds).min(now + CAP_DEBT_S_MAX);
    }
}

#[cfg(test)]
#[path = "credits_tests.rs"]
mod tests;
