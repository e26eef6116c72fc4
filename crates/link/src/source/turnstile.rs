//! Lets coded pieces onto the link at a set rate. Times are seconds on any steady clock.
//!
//! The queue that keeps the link full is here, where a reply to a guest can pass it.

use std::collections::VecDeque;

use crate::Class;
use crate::wire::Flow;

/// Timers are coarse, so a turn that fell due this long ago can still be had.
const BURST_S: f64 = 0.003;
/// Replies to guests do not wait, and the rest make up for at most this much of them.
const DEBT_S_MAX: f64 = 0.25;
/// A piece goes ahead of those in the next line that came up to this much earlier. No more, since
/// its chunks are claimed and a guest may have come to wait for them.
const HEAD_START_S: f64 = 0.04;
const EXTRA_S_MAX: f64 = 0.3;
/// A rate that has not been renewed for this long has lost its author. It holds while pieces wait,
/// since probes also fail on a link that is jammed.
const RATE_LIFE_S: f64 = 1.0;
const UNSTEERED_RATE_MIN: f64 = 32e3;

/// A piece's place in the queue.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rank {
    pub class: Class,
    /// Ahead of the rest of its class.
    pub leads: bool,
}

const LINES: usize = 4;

impl Rank {
    fn line(self) -> usize {
        match (self.class, self.leads) {
            (Class::Demand, _) => 0,
            (Class::Boot, true) => 1,
            (Class::Boot, false) | (Class::Bulk, true) => 2,
            (Class::Bulk, false) => 3,
        }
    }
}

pub struct Turnstile<T> {
    bytes_per_s: f64,
    expires: f64,
    free_at: f64,
    /// By [`Rank`]. The destination's credit bounds them.
    waiting: [VecDeque<(f64, u32, T)>; LINES],
    pub flow: Flow,
}

impl<T> Default for Turnstile<T> {
    fn default() -> Self {
        let (waiting, flow) = Default::default();
        Turnstile { bytes_per_s: f64::INFINITY, expires: 0.0, free_at: 0.0, waiting, flow }
    }
}

impl<T> Turnstile<T> {
    pub fn set_rate(&mut self, now: f64, bytes_per_s: f64) {
        let bytes_per_s = bytes_per_s.max(1.0);
        if self.is_idle(now) {
            self.free_at = now;
        } else if self.free_at > now {
            self.free_at = now + (self.free_at - now) * self.bytes_per_s / bytes_per_s;
        }
        (self.bytes_per_s, self.expires) = (bytes_per_s, now + RATE_LIFE_S);
    }

    pub fn is_idle(&self, now: f64) -> bool {
        now >= self.expires
    }

    pub fn join(&mut self, now: f64, rank: Rank, bytes: u32, ticket: T) {
        self.flow.waiting_bytes = self.flow.waiting_bytes.wrapping_add(bytes);
        let due = if rank.line() == 0 { 0.0 } else { now + HEAD_START_S * rank.line() as f64 };
        // A large site keeps more bulk waiting, which must not be a longer wait for the other lines.
        let line = &mut self.waiting[rank.line()];
        let extra_s = if rank.line() == LINES - 1 {
            let ahead_bytes: f64 = line.iter().map(|(_, bytes, _)| f64::from(*bytes)).sum();
            (ahead_bytes / self.bytes_per_s - HEAD_START_S).clamp(0.0, EXTRA_S_MAX)
        } else {
            0.0
        };
        line.push_back((due + extra_s, bytes, ticket));
    }

    /// The next that may go, or when to ask again if any is waiting.
    pub fn next(&mut self, now: f64) -> Result<T, Option<f64>> {
        let fronts = (0..LINES).filter_map(|line| Some((self.waiting[line].front()?.0, line)));
        let (_, line) = fronts.min_by(|a, b| a.0.total_cmp(&b.0)).ok_or(None)?;
        let is_demand = line == 0;
        if self.is_idle(now) && self.bytes_per_s < UNSTEERED_RATE_MIN {
            (self.bytes_per_s, self.free_at) = (UNSTEERED_RATE_MIN, self.free_at.min(self.expires));
        }
        if !is_demand && now < self.free_at {
            let at = if self.is_idle(now) { self.free_at } else { self.free_at.min(self.expires) };
            return Err(Some(at));
        }
        let (_, bytes, ticket) = self.waiting[line].pop_front().expect("not empty");
        let begins = self.free_at.max(now - BURST_S).min(now + DEBT_S_MAX);
        self.free_at = begins + f64::from(bytes) / self.bytes_per_s;
        self.flow.waiting_bytes = self.flow.waiting_bytes.wrapping_sub(bytes);
        if is_demand {
            self.flow.demand_bytes = self.flow.demand_bytes.wrapping_add(bytes);
        }
        Ok(ticket)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plain(class: Class) -> Rank {
        Rank { class, leads: false }
    }

    #[test]
    fn a_long_backlog_of_bulk_does_not_hold_a_boot_set_back() {
        let mut gate = Turnstile::default();
        gate.set_rate(0.0, 1.28e6);
        // Each piece takes 8 ms, and waits 156.
        (0..20).for_each(|_| gate.join(0.0, plain(Class::Bulk), 10_000, Class::Bulk));
        for now in (0..64).map(|step| f64::from(step) / 128.0) {
            gate.join(now, plain(Class::Bulk), 10_000, Class::Bulk);
            assert_eq!(gate.next(now), Ok(Class::Bulk));
        }
        gate.join(0.5, plain(Class::Boot), 10_000, Class::Boot);
        assert!([0.5, 0.51].map(|now| gate.next(now)).contains(&Ok(Class::Boot)));
    }

    #[test]
    fn a_guest_passes_the_queue_and_boot_sets_lead_it() {
        let mut turnstile = Turnstile::default();
        turnstile.set_rate(10.0, 1000.0);
        for class in [Class::Bulk, Class::Bulk, Class::Boot] {
            turnstile.join(10.0, plain(class), 125, class);
        }
        assert_eq!(turnstile.next(10.0), Ok(Class::Boot));
        assert_eq!(turnstile.next(10.0), Err(Some(10.125)));
        turnstile.join(10.0, plain(Class::Demand), 125, Class::Demand);
        assert_eq!(turnstile.next(10.0), Ok(Class::Demand));
        assert_eq!(turnstile.next(10.125), Err(Some(10.25)));
        assert_eq!(turnstile.next(10.25), Ok(Class::Bulk));
        assert_eq!(turnstile.flow, Flow { demand_bytes: 125, waiting_bytes: 125 });
    }

    #[test]
    fn bulk_does_not_wait_for_ever_behind_boot_sets() {
        let mut turnstile = Turnstile::default();
        turnstile.join(10.0, plain(Class::Bulk), 1, "bulk");
        turnstile.join(10.01, plain(Class::Boot), 1, "soon after");
        turnstile.join(10.1, plain(Class::Boot), 1, "long after");
        let order = [(); 3].map(|()| turnstile.next(11.0).unwrap());
        assert_eq!(order, ["soon after", "bulk", "long after"]);
    }

    #[test]
    fn a_rate_that_nobody_renews_floods_no_link_and_strands_no_piece() {
        let mut turnstile = Turnstile::default();
        turnstile.set_rate(10.0, 1.0);
        (0..3).for_each(|number| turnstile.join(10.0, plain(Class::Bulk), 16_000, number));
        assert_eq!([10.0, 10.5].map(|now| turnstile.next(now)), [Ok(0), Err(Some(11.0))]);
        assert_eq!([11.0; 2].map(|now| turnstile.next(now)), [Ok(1), Err(Some(11.5))]);
        assert_eq!([11.5; 2].map(|now| turnstile.next(now)), [Ok(2), Err(None)]);
    }
}
