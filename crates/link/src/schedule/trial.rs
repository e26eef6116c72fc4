//! Finds what a link can carry while somebody else keeps its queue full. Times are seconds on any steady clock.
//!
//! Behind such a queue the [rate](super::rate) falls to a share of the most that the link has carried,
//! which says nothing of a link that has never been seen free. So now and then the site sends ever faster,
//! whatever the queue, until no more comes. All its nodes do so together, or each would find the whole
//! link in its own part.

/// The rate must have been held down for this long.
const PATIENCE_S: f64 = 2.0;
const EVERY_S: f64 = 60.0;
/// Several round trips of a full link.
const STEP_S: f64 = 0.6;
/// Each step offers this many times the most that a step has carried.
pub const GAIN: f64 = 2.0;
/// The trial ends after so many steps in a row that grew by less. TCP may take one to catch up.
const GROWTH_MIN: f64 = 1.15;
const FLAT_STEPS_MAX: u32 = 2;

#[derive(Default)]
pub struct Trial {
    held_since: Option<f64>,
    due_at: f64,
    step: Option<Step>,
}

struct Step {
    began: f64,
    carried_bytes: u64,
    best: f64,
    flat_steps: u32,
}

impl Trial {
    /// For when the site has had no work.
    pub fn stop(&mut self) {
        (self.held_since, self.step) = (None, None);
    }

    /// The bytes a second to send whatever the queue, or zero. `share` is the rate that the queue allows,
    /// and `carried_bytes` have come since the last call.
    pub fn rate(&mut self, now: f64, is_held_down: bool, share: f64, carried_bytes: u64) -> f64 {
        let Some(step) = &mut self.step else {
            self.held_since = is_held_down.then(|| self.held_since.unwrap_or(now));
            if self.held_since.is_some_and(|since| now >= self.due_at.max(since + PATIENCE_S)) {
                self.due_at = now + EVERY_S;
                self.step = Some(Step { began: now, carried_bytes: 0, best: share, flat_steps: 0 });
            }
            return 0.0;
        };
        step.carried_bytes += carried_bytes;
        if now >= step.began + STEP_S {
            let carried = step.carried_bytes as f64 / (now - step.began);
            let flat_steps = if carried < GROWTH_MIN * step.best { step.flat_steps + 1 } else { 0 };
            *step = Step { began: now, carried_bytes: 0, best: step.best.max(carried), flat_steps };
        }
        self.step.take_if(|step| step.flat_steps == FLAT_STEPS_MAX);
        self.step.as_ref().map_or(0.0, |step| GAIN * step.best)
    }
}
