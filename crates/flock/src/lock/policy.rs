//! A project's lock, with the longer ones before it that still bind. No I/O. Times are those of
//! [the lock clock](super::clock).

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    /// Rises with each change, even across restores.
    pub number: u64,
    set_ms: u64,
    pub periods: Vec<Period>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Period {
    length_ms: u64,
    /// Snapshots that were here before count from this.
    since_ms: u64,
    /// When a shorter one took its place. It binds for its own length from then.
    replaced_ms: Option<u64>,
}

impl Period {
    fn end_ms(&self, came_ms: u64) -> u64 {
        came_ms.min(self.replaced_ms.unwrap_or(u64::MAX)).max(self.since_ms) + self.length_ms
    }
}

impl Policy {
    fn present(&self) -> Option<&Period> {
        self.periods.iter().find(|it| it.replaced_ms.is_none())
    }

    /// What was last asked for.
    pub fn length_ms(&self) -> Option<u64> {
        self.present().map(|it| it.length_ms)
    }

    /// Counts from `start_ms`. No snapshot that is here has its lock end sooner for this.
    pub fn set(&mut self, length_ms: u64, now_ms: u64, start_ms: u64) {
        // A restore sets the clock back.
        self.set_ms = self.set_ms.max(start_ms);
        let unchanged = self.present().filter(|it| it.length_ms == length_ms);
        let since_ms = unchanged.map_or(self.set_ms, |it| it.since_ms);
        self.periods.retain_mut(|it| {
            let replaced_ms = *it.replaced_ms.get_or_insert(self.set_ms);
            (it.length_ms > length_ms || it.since_ms > since_ms) && now_ms < it.end_ms(replaced_ms)
        });
        let period = Period { length_ms, since_ms, replaced_ms: None };
        self.periods.extend((length_ms > 0).then_some(period));
    }

    pub fn end_ms(&self, came_ms: u64) -> Option<u64> {
        self.periods.iter().map(|it| it.end_ms(came_ms)).max()
    }

    /// Puts it off, if it was set at an earlier reading than `start_ms`.
    pub fn count_from(&mut self, start_ms: u64) {
        let delay_ms = start_ms.saturating_sub(self.set_ms);
        self.set_ms += delay_ms;
        for period in &mut self.periods {
            period.since_ms += delay_ms;
            period.replaced_ms = period.replaced_ms.map(|it| it + delay_ms);
        }
    }

    /// The later of two. If that was set in a catalog that had forgotten the other, it shortens it.
    pub fn merged(self, other: Self) -> Self {
        let is_earlier = (self.number, self.set_ms) < (other.number, other.set_ms);
        let (earlier, mut later) = if is_earlier { (self, other) } else { (other, self) };
        for mut old in earlier.periods {
            let replaced_ms = *old.replaced_ms.get_or_insert(later.set_ms.max(earlier.set_ms));
            let is_covered = |came_ms| later.end_ms(came_ms) >= Some(old.end_ms(came_ms));
            if later.set_ms < old.end_ms(replaced_ms) && !(is_covered(0) && is_covered(replaced_ms))
            {
                later.periods.push(old);
            }
        }
        later
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shorter_lock_takes_effect_only_after_the_old_period() {
        for series in 0..4_usize.pow(5) {
            let mut policy = Policy::default();
            for step in 0..5 {
                let (before, now) = (policy.clone(), 10 + 7 * step as u64);
                let length = [0, 3, 12, 40][series >> (2 * step) & 3];
                policy.number += 1;
                policy.set(length, now, now + 2);
                for came in 0..=now + 2 {
                    assert!(before.end_ms(came).filter(|end| *end > now) <= policy.end_ms(came));
                }
                assert!(policy.end_ms(now + 9) >= before.length_ms().map(|old| now + old));
                assert_eq!(
                    policy.end_ms(now + 50).filter(|end| *end > now + 50).is_some(),
                    length > 0
                );
                if length > 0 && before.length_ms() != Some(length) {
                    assert!(policy.end_ms(0) >= Some(now + length), "old ones count from now");
                }
                assert_eq!(before.merged(policy.clone()), policy);
            }
        }
    }

    #[test]
    fn a_lock_that_a_restore_forgot_outlasts_one_that_was_set_meanwhile() {
        let [mut forgotten, mut later] =
            [1, 100].map(|number| Policy { number, ..Policy::default() });
        forgotten.set(40, 20, 22);
        later.set(3, 0, 2);
        let both = later.merged(forgotten);
        assert_eq!(
            (both.length_ms(), both.end_ms(0), both.end_ms(90)),
            (Some(3), Some(62), Some(93))
        );
    }
}
