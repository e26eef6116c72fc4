//! The time that some bytes will take, at the pace of the last minute.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const WINDOW: Duration = Duration::from_secs(60);

/// Sightings of a count of settled bytes.
#[derive(Clone, Default)]
pub struct Pace(VecDeque<(Instant, u64)>);

impl Pace {
    pub fn with(mut self, now: Instant, settled_bytes: u64) -> Self {
        self.0.retain(|(at, _)| now - *at < WINDOW);
        self.0.push_back((now, settled_bytes));
        self
    }

    /// It leaves out the wait for the link, the steps in which a new round or an expired job lowered the
    /// count, and the largest gain, since bytes are settled at once if the destination turns out to hold them.
    pub fn time_left_s(&self, bytes: u64) -> Option<f64> {
        let steps = self.0.iter().zip(self.0.iter().skip(1));
        let steps = steps.filter_map(|(a, b)| Some((b.1.checked_sub(a.1)?, b.0 - a.0)));
        let mut steps = Vec::from_iter(steps.skip_while(|(gain, _)| *gain == 0));
        steps.sort();
        steps.pop();
        let gain: u64 = steps.iter().map(|it| it.0).sum();
        let time: Duration = steps.iter().map(|it| it.1).sum();
        (steps.len() >= 2 && gain > 0).then(|| bytes as f64 * time.as_secs_f64() / gain as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_a_leap_and_a_fall_are_no_part_of_the_pace() {
        let left = |counts: &[u64]| {
            let start = Instant::now();
            let sight = |pace: Pace, (n, count)| pace.with(start + Duration::from_secs(n), count);
            (0..).zip(counts.iter().copied()).fold(Pace::default(), sight).time_left_s(100)
        };
        assert_eq!(left(&[0, 0, 0, 9000, 9010, 9020, 20, 30]), Some(10.));
        assert_eq!(left(&[0, 9000, 9000, 9000, 9000]), None);
        assert_eq!(left(&[0, 10]), None);
    }
}
