//! The order in which schedules take their turns when they cannot all have them: the earliest deadline first.
//!
//! A cut takes a place at its link node. A schedule whose copy has had to queue at its standby for a whole
//! interval also needs a place in the **backlog**, and keeps that until its next copy has left the queue. So
//! the queue stays short, and the other flocks wait here, before they are cut. See journal/fresh-copies.md.

use std::future::pending;
use std::time::Duration;

use jiff::Timestamp;

use super::Protection;
use super::scheduler::{DEFERRAL_MAX, Leave};
use crate::flocks::throttle::Place;
use crate::records::{Flock, Progress};
use crate::{Flocks, Priority};

/// One schedule's.
#[derive(Default)]
pub struct Places {
    priority: Priority,
    /// When its newest copy becomes an interval old.
    deadline: Timestamp,
    cut: Option<Place>,
    is_backed_up: bool,
    backlog: Option<Place>,
    is_granted: bool,
}

impl Places {
    pub async fn enter(&mut self, flocks: &Flocks) -> Place {
        match (self.cut.take(), self.priority) {
            (Some(kept), _) => kept,
            (None, Priority::High) => flocks.throttles.high_schedules.enter_by(self.deadline).await,
            (None, _) => flocks.throttles.schedules.enter_by(self.deadline).await,
        }
    }

    /// A place in the backlog is good for one cut.
    pub fn leave(&mut self, may_ride: bool) -> Leave {
        match (self.is_backed_up, std::mem::take(&mut self.is_granted)) {
            (true, false) => Leave::Wait,
            (false, false) if may_ride => Leave::Wave,
            _ => Leave::All,
        }
    }

    /// Keeps the place of a `cut` that is under way, and any in the backlog for that or for a copy.
    pub fn keep(&mut self, cut: Option<Place>, is_copying: bool) {
        self.backlog.take_if(|_| cut.is_none() && !is_copying);
        self.cut = cut;
    }

    pub fn note(&mut self, flock: &Flock, protection: Option<&Protection>, is_queued: bool) {
        let deadline = |it: &Protection| {
            let now = Timestamp::now();
            let age = Duration::try_from_secs_f64(it.exposure(now).age_s).ok()?;
            now.checked_add(Duration::from_secs_f64(it.every_s)).ok()?.checked_sub(age).ok()
        };
        self.deadline = protection.and_then(deadline).unwrap_or_else(Timestamp::now);
        self.priority = flock.priority;
        self.is_backed_up |= is_queued;
    }

    /// Returns once it has got the place that it `wants`. Gives one up once `copy` is on its way, or stalled.
    pub async fn follow_backlog(&mut self, flocks: &Flocks, wants: bool, copy: Option<&str>) {
        match copy {
            None if wants => {
                let backlog = flocks.throttles.backlog(self.priority);
                let must_wait = backlog.is_full();
                self.backlog = Some(backlog.enter_for(self.deadline, DEFERRAL_MAX).await);
                (self.is_backed_up, self.is_granted) = (must_wait, true);
                return;
            }
            Some(id) if self.backlog.is_some() => {
                let has_begun = |it: &Progress| {
                    it.waiting.is_none() && (it.stalled.is_some() || it.bytes_remaining.is_some())
                };
                _ = flocks.catalog().wait(id, |now| now.is_some_and(has_begun)).await;
                self.backlog = None;
            }
            _ => {}
        }
        pending().await
    }
}
