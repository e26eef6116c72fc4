//! What a guest has written, and when. It travels with the guest from host to host.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::SystemTime;

use anyhow::ensure;
use format::BLOCK_BYTES;
use serde::{Deserialize, Serialize};

use super::disk::Load;

/// A flush follows each write whose number is a multiple of this.
pub const FLUSH_EVERY: u64 = 5;
/// Work lost is overstated by at most this.
const MARKS_APART_S: f64 = 0.1;
/// At ten marks a second, a loss of over seven minutes would be understated.
const MARKS_MAX: usize = 4096;

/// The machines' clocks are taken to agree.
pub fn unix_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

/// The oldest acknowledged write that a disk lacked.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Lost {
    pub written_at: f64,
    pub was_flushed: bool,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub id: u64,
    pub base: u64,
    pub writes_per_s: f64,
    /// Replaces that rate.
    pub surge_per_s: Option<f64>,
    /// The last write that was sent, that was acknowledged, and that was flushed.
    pub sent: u64,
    pub acknowledged: u64,
    pub flushed: u64,
    pub last_write_at: f64,
    /// Found by a boot that has yet to end.
    pub lost: Option<Lost>,
    /// The first write after each boot.
    lives: Vec<u64>,
    /// When some of the writes were acknowledged.
    marks: VecDeque<(u64, f64)>,
}

impl Ledger {
    pub fn new(id: u64, base: u64, writes_per_s: f64) -> Self {
        Self { id, base, writes_per_s, ..Self::default() }
    }

    pub fn boots(&self) -> usize {
        self.lives.len()
    }

    pub fn bytes(&self, load: &Load, number: u64) -> Vec<u8> {
        let life = self.lives.iter().rposition(|first| *first <= number).unwrap_or(0);
        load.write(self.id, number, life as u64)
    }

    /// What a slot holds once `writes` have been made.
    pub fn slot_after(&self, load: &Load, slot: u64, writes: u64) -> Vec<u8> {
        match writes.checked_sub((writes + load.slots - slot) % load.slots) {
            Some(number @ 1..) => self.bytes(load, number),
            _ => vec![0; load.slot_bytes(self.id, slot).count()],
        }
    }

    pub fn acknowledge(&mut self, now: f64) {
        (self.acknowledged, self.last_write_at) = (self.sent, now);
        if self.marks.back().is_none_or(|(_, at)| now - at >= MARKS_APART_S) {
            self.marks.push_back((self.sent, now));
            self.marks.drain(..self.marks.len().saturating_sub(MARKS_MAX));
        }
    }

    /// The writes that a crash may have left in any state, if `edge` is on the disk and the next is not.
    pub fn around(&self, edge: u64) -> RangeInclusive<u64> {
        edge.saturating_sub(FLUSH_EVERY) + 1..=self.sent.min(edge + FLUSH_EVERY)
    }

    /// Judges what was `found` in the slots of the writes [around](Self::around) `edge`, and notes any loss.
    /// Returns the writes to make again, so that the disk is as all up to the last of them left it.
    pub fn judge(
        &mut self,
        load: &Load,
        edge: u64,
        found: &[impl AsRef<[u8]>],
    ) -> anyhow::Result<RangeInclusive<u64>> {
        let around = self.around(edge);
        let (mut missing, mut newest) = (around.end() + 1, around.start() - 1);
        for (number, found) in around.zip(found) {
            let new = self.bytes(load, number);
            let old = self.slot_after(load, number % load.slots, number - 1);
            let blocks = new.chunks(BLOCK_BYTES).zip(old.chunks(BLOCK_BYTES));
            for (found, (new, old)) in found.as_ref().chunks(BLOCK_BYTES).zip(blocks) {
                ensure!(found == new || found == old, "wrong bytes in write {number}");
                if found == new {
                    newest = number;
                } else {
                    missing = missing.min(number);
                }
            }
        }
        ensure!(
            newest <= missing.next_multiple_of(FLUSH_EVERY),
            "write {newest} was kept, but not write {missing}, which was flushed before it"
        );
        if missing <= self.acknowledged {
            let mark = self.marks.iter().rfind(|(number, _)| *number <= missing);
            let written_at = mark.or(self.marks.front()).map_or(0.0, |(_, at)| *at);
            self.lost = Some(Lost { written_at, was_flushed: missing <= self.flushed });
        }
        Ok(missing..=newest)
    }

    /// Begins a new life on a disk that has flushed the first `writes`, and no others.
    pub fn begin_life(&mut self, writes: u64) {
        (self.sent, self.acknowledged, self.flushed) = (writes, writes, writes);
        self.marks.retain(|(number, _)| *number <= writes);
        self.lives.push(writes + 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LOAD: Load = Load { seed: 1, base_bytes: 1 << 20, slots: 16, boot_requests: None };

    /// It has made a write each second, and flushed the 40th of 43.
    fn ledger() -> Ledger {
        let mut ledger = Ledger::new(7, 0, 1.0);
        ledger.begin_life(0);
        for number in 1..=43 {
            ledger.sent = number;
            ledger.acknowledge(number as f64);
        }
        Ledger { flushed: 40, ..ledger }
    }

    fn disk(ledger: &Ledger, edge: u64, is_kept: impl Fn(u64) -> bool) -> Vec<Vec<u8>> {
        let slot = |it| ledger.slot_after(&LOAD, it % 16, if is_kept(it) { it } else { it - 1 });
        ledger.around(edge).map(slot).collect()
    }

    fn judged(edge: u64, is_kept: impl Fn(u64) -> bool) -> Option<(u64, Option<Lost>)> {
        let mut ledger = ledger();
        let again = ledger.judge(&LOAD, edge, &disk(&ledger, edge, is_kept)).ok()?;
        Some((*again.end(), ledger.lost))
    }

    #[test]
    fn the_oldest_missing_write_dates_the_loss() {
        let lost = |written_at, was_flushed| Some(Lost { written_at, was_flushed });
        assert_eq!(judged(43, |_| true), Some((43, None)));
        assert_eq!(judged(22, |it| it <= 22), Some((22, lost(23.0, true))));
        assert_eq!(judged(0, |_| false), Some((0, lost(1.0, true))));
        assert_eq!(judged(43, |it| it != 41), Some((43, lost(41.0, false))), "no flush between");
        assert_eq!(judged(43, |it| it != 40), None, "a gap before a flush");
    }

    #[test]
    fn a_write_of_an_earlier_life_or_another_guest_is_wrong() {
        let mut ledger = ledger();
        let before = disk(&ledger, 43, |_| true);
        assert!(Ledger { id: 8, ..ledger.clone() }.judge(&LOAD, 43, &before).is_err());
        ledger.begin_life(41);
        ledger.sent = 43;
        assert!(ledger.judge(&LOAD, 43, &before).is_err());
    }
}
