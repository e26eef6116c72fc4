//! A look at a node's two clocks: the date, which can be set, and a count of time that cannot.

use std::sync::LazyLock;
use std::time::Instant;

use jiff::{SignedDuration, Timestamp};
use serde::{Deserialize, Serialize};

/// The two are not read at one instant, so a smaller difference shows no step.
const BLUR: SignedDuration = SignedDuration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub date: Timestamp,
    /// Drawn by the process that was asked.
    pub run: u32,
    /// Never runs fast, but may stand still while the machine sleeps. It compares only within a `run`.
    pub steady_ms: i64,
}

impl Stamp {
    pub fn now() -> Self {
        static RUN: LazyLock<(u32, Instant)> = LazyLock::new(|| (rand::random(), Instant::now()));
        let (run, began) = *RUN;
        Self { date: Timestamp::now(), run, steady_ms: began.elapsed().as_millis() as i64 }
    }

    /// The time that has really passed since `earlier`, if that is known.
    pub fn since(&self, earlier: &Self) -> Option<SignedDuration> {
        let passed_ms = self.steady_ms.saturating_sub(earlier.steady_ms);
        (self.run == earlier.run).then(|| SignedDuration::from_millis(passed_ms))
    }

    /// How far the date has been set forward since `earlier`, if that is known.
    pub fn step_since(&self, earlier: &Self) -> Option<SignedDuration> {
        let step = self.date.duration_since(earlier.date) - self.since(earlier)?;
        Some(unblurred(step))
    }
}

pub fn unblurred(difference: SignedDuration) -> SignedDuration {
    if difference.abs() > BLUR { difference } else { SignedDuration::ZERO }
}
