//! Where questions for one node wait for company.
//!
//! On hundreds of nodes a batch of chunks has about one for each, and a call costs far more than a
//! question. So a question that can wait does, until its time is up, enough have gathered, or a
//! call to that node is leaving anyway.

use std::time::Duration;

use tokio::time::Instant;

use super::remote::Job;

/// At this cost a call's overhead is small beside its work.
const WORTH_A_CALL: usize = 1 << 20;
/// Long enough for questions that are asked together to leave together.
pub(super) const WAIT_MIN: Duration = Duration::from_millis(2);
/// A process makes this many calls at once, and so many a second, before any lingers.
const FREE_CALLS: u32 = 2000;
const FREE_CALL_EVERY: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct Lobby {
    jobs: Vec<Job>,
    cost: usize,
    due: Option<Instant>,
}

pub(super) enum Admitted {
    /// These are to be sent now.
    Leaving(Vec<Job>),
    /// The caller must call [`Lobby::take_due`] at this time.
    Until(Instant),
    /// An earlier job's alarm covers it.
    Waiting,
}

impl Lobby {
    pub fn admit(&mut self, job: Job, linger: Duration) -> Admitted {
        let due = job.queued + linger;
        self.cost += job.cost;
        self.jobs.push(job);
        if linger.is_zero() || self.cost >= WORTH_A_CALL {
            Admitted::Leaving(std::mem::take(self).jobs)
        } else if self.due.is_none_or(|earlier| due < earlier) {
            Admitted::Until(*self.due.insert(due))
        } else {
            Admitted::Waiting
        }
    }

    pub fn take_due(&mut self, now: Instant) -> Vec<Job> {
        if self.due.is_some_and(|due| due <= now) { std::mem::take(self).jobs } else { Vec::new() }
    }
}

/// When calls to one node leave. A batch fills hundreds of lobbies at once, and if they all left
/// together a guest's call would wait behind the burst.
pub(super) struct Beat {
    origin: Instant,
    offset: Duration,
}

impl Beat {
    pub fn random() -> Beat {
        Beat { origin: Instant::now(), offset: Duration::from_micros(rand::random::<u32>().into()) }
    }

    /// The time from `now` to the next beat, if they come at most `linger` apart. Each period is
    /// twice the one before, so that questions that can wait longer leave with those that cannot.
    pub fn wait(&self, now: Instant, linger: Duration) -> Duration {
        if linger <= WAIT_MIN {
            return linger;
        }
        let period = 1 << linger.as_micros().ilog2();
        let since = (now - self.origin + self.offset).as_micros() % period;
        Duration::from_micros((period - since) as u64).max(WAIT_MIN)
    }
}

/// Tells a process that makes many calls from one that makes few, which has no reason to wait.
#[derive(Default)]
pub(super) struct Bustle {
    /// When the calls so far will have been paid off.
    calm_at: Option<Instant>,
}

impl Bustle {
    pub fn note_call(&mut self, now: Instant) {
        let calm_at = self.calm_at.map_or(now, |at| at.max(now)) + FREE_CALL_EVERY;
        // The debt is capped, so that a second of quiet ends the lingering.
        self.calm_at =
            Some(calm_at.min(now + FREE_CALL_EVERY * FREE_CALLS + Duration::from_secs(1)));
    }

    pub fn is_busy(&self, now: Instant) -> bool {
        self.calm_at.is_some_and(|at| at > now + FREE_CALL_EVERY * FREE_CALLS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    fn job(queued: Instant, cost: usize) -> Job {
        let replies = tokio::sync::mpsc::unbounded_channel().0;
        Job { questions: Vec::new(), verifies: true, round: None, cost, queued, ticket: 0, replies }
    }

    #[test]
    fn jobs_leave_at_the_earliest_time_or_with_one_that_cannot_wait_or_when_there_are_enough() {
        let (mut lobby, now) = (Lobby::default(), Instant::now());
        assert!(matches!(lobby.admit(job(now, 1), 150 * MS), Admitted::Until(_)));
        assert!(matches!(lobby.admit(job(now, 1), 30 * MS), Admitted::Until(_)));
        assert!(matches!(lobby.admit(job(now, 1), 40 * MS), Admitted::Waiting));
        assert_eq!([29, 30, 150].map(|ms| lobby.take_due(now + ms * MS).len()), [0, 3, 0]);

        for (cost, linger) in [(1, Duration::ZERO), (WORTH_A_CALL - 1, 150 * MS)] {
            assert!(matches!(lobby.admit(job(now, 1), 150 * MS), Admitted::Until(_)));
            let left = lobby.admit(job(now, cost), linger);
            assert!(matches!(left, Admitted::Leaving(jobs) if jobs.len() == 2));
        }
    }

    #[test]
    fn a_longer_wait_ends_on_a_beat_of_a_shorter_one() {
        let beat = Beat::random();
        for now in (0..500).map(|ms| beat.origin + ms * MS) {
            let long = beat.wait(now, 300 * MS);
            assert!(long <= 300 * MS);
            if long > 3 * MS {
                assert_eq!(beat.wait(now + long - 3 * MS, 80 * MS), 3 * MS);
            }
        }
    }

    #[test]
    fn only_a_long_burst_makes_a_process_busy_and_a_pause_ends_that() {
        let (mut bustle, now) = (Bustle::default(), Instant::now());
        (0..FREE_CALLS).for_each(|_| bustle.note_call(now));
        assert!(!bustle.is_busy(now));
        (0..1_000_000).for_each(|_| bustle.note_call(now));
        assert!(bustle.is_busy(now) && !bustle.is_busy(now + 1000 * MS));
    }
}
