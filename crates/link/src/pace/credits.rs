//! Decides when a link node may ask for its next piece. Times are seconds on any steady clock.

use super::parts::{Lease, Need, Report};
use super::rate::Rate;
use crate::Class;

/// Pieces that turn out larger than their grants are made up for, up to this much.
const CAP_DEBT_S_MAX: f64 = 2.0;

/// Leave to ask for one piece of about this many bytes on the link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Grant {
    pub class: Class,
    pub bytes: u64,
}

#[derive(Default)]
pub struct Credits {
    pub rate: Rate,
    /// For the whole site.
    pub cap_bytes_per_s: Option<f64>,
    /// By class, the bytes of credit that are out, and whether more was refused and is still wanted.
    lent_bytes: [u64; 3],
    refused: [bool; 3],
    is_leased: bool,
    capped_until: f64,
    unreported_bytes: u64,
}

impl Credits {
    pub fn is_leased(&self) -> bool {
        self.is_leased
    }

    pub fn need(&self) -> Need {
        if self.refused[Class::Boot as usize] && self.is_leased {
            Need::Urgent
        } else if self.refused.contains(&true) || self.lent_bytes != [0; 3] {
            Need::Some
        } else {
            Need::Nothing
        }
    }

    pub fn report(&mut self) -> Report {
        let (need, estimate) = (self.need(), self.is_leased.then(|| self.rate.estimate()));
        self.is_leased &= need != Need::Nothing;
        Report { need, estimate, carried_bytes: std::mem::take(&mut self.unreported_bytes) }
    }

    pub fn on_lease(&mut self, now: f64, lease: Lease) {
        if lease.part > 0.0 {
            if !std::mem::replace(&mut self.is_leased, true) {
                self.rate.resume(lease);
            }
            self.rate.on_lease(now, lease);
        }
    }

    /// Lends up to `wanted_bytes`. A refusal says when to ask again, if time alone will end it.
    ///
    /// Boot sets do not count bulk's credit, so they never wait for it to come back. Bulk counts theirs.
    pub fn lend(
        &mut self,
        now: f64,
        class: Class,
        wanted_bytes: u64,
    ) -> Result<Grant, Option<f64>> {
        let index = class as usize;
        self.refused[index] = true;
        if !self.is_leased || self.refused[..index].contains(&true) {
            return Err(None);
        }
        if self.cap().is_some() && now < self.capped_until {
            return Err(Some(self.capped_until));
        }
        if self.lent_bytes[..=index].iter().sum::<u64>() >= self.rate.window_bytes() {
            self.rate.note_window_full();
            return Err(None);
        }
        let capped_bytes = self.cap().map_or(u64::MAX, |cap| ((cap / 50.0) as u64).max(8 << 10));
        let mut grant = Grant { class, bytes: 0 };
        self.resize(now, &mut grant, self.rate.piece_bytes().min(wanted_bytes).min(capped_bytes));
        self.withdraw(class);
        Ok(grant)
    }

    /// The class no longer wants what it was refused.
    pub fn withdraw(&mut self, class: Class) {
        self.refused[class as usize] = false;
    }

    /// Chunks are sent whole and others may have claimed some, so a piece is seldom its grant's size.
    pub fn resize(&mut self, now: f64, grant: &mut Grant, bytes: u64) {
        let lent = &mut self.lent_bytes[grant.class as usize];
        *lent = *lent + bytes - grant.bytes;
        if let Some(cap) = self.cap() {
            let seconds = (bytes as f64 - grant.bytes as f64) / cap;
            // A tenth of a second may be saved up, which lets refunds for short pieces be spent.
            self.capped_until =
                (self.capped_until.max(now - 0.1) + seconds).min(now + CAP_DEBT_S_MAX);
        }
        grant.bytes = bytes;
    }

    /// Takes a grant back. `used_bytes` crossed the link under it.
    pub fn settle(&mut self, now: f64, mut grant: Grant, used_bytes: u64) {
        self.resize(now, &mut grant, used_bytes);
        self.lent_bytes[grant.class as usize] -= used_bytes;
        self.unreported_bytes += used_bytes;
        self.rate.on_delivered(used_bytes);
    }

    fn cap(&self) -> Option<f64> {
        self.cap_bytes_per_s.map(|cap| cap * self.rate.part())
    }
}
