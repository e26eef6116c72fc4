//! Where questions for one node wait for company.
//!
//! On hundreds of nodes a batch of chunks has about one for each, and a call costs far more than a
//! question. So a question that can wait does, until its time is up, enough have gathered, or a
//! call to that node is leaving anyway.

use std::time::Duration;

use tokio::time::Instant;

use super::remote::Job;

/// At this cost a call's overhead is small beside its work.
const WORTH_A_CALL: usize = 160 << 10;
/// A process makes this many bulk calls at once, and so many a second, before any lingers.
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
