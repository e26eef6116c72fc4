//! When a move that sends while its guests run should stop them. No I/O and no clock.
//!
//! Each round carries what was written during the one before, so a round's time forecasts the next.

use std::time::Duration;

/// With no bound on the pause, last changes that would take this long are worth no further round.
const PAUSE_USUAL: Duration = Duration::from_secs(2);
/// A round makes headway if it takes at most this share of the shortest before it.
const HEADWAY_SHARE: f64 = 0.9;
/// A move with a bound gives up after this many rounds in a row without headway. One may be a burst.
const FUTILE_ROUNDS_MAX: usize = 3;

#[derive(Debug, PartialEq)]
pub enum Next {
    Round,
    Stop,
    /// The last changes would take this long, and more rounds do not shorten them.
    GiveUp(Duration),
}

/// What follows the rounds that have arrived, given the time that each took.
pub fn next(rounds: &[Duration], max_pause: Option<Duration>) -> Next {
    let makes_headway = |at: usize| {
        rounds[..at].iter().min().is_none_or(|best| rounds[at] <= best.mul_f64(HEADWAY_SHARE))
    };
    let futile = (0..rounds.len()).rev().take_while(|at| !makes_headway(*at)).count();
    match (max_pause, forecast(rounds)) {
        (None, _) if futile > 0 || rounds.last().is_some_and(|last| *last <= PAUSE_USUAL) => {
            Next::Stop
        }
        (Some(bound), Some(pause)) if pause <= bound => Next::Stop,
        (Some(_), Some(pause)) if futile >= FUTILE_ROUNDS_MAX => Next::GiveUp(pause),
        _ => Next::Round,
    }
}

/// The first round says nothing of how fast the guests write. Rounds that grow are expected to go on
/// growing, but ones that shrink may have met their fixed costs.
fn forecast(rounds: &[Duration]) -> Option<Duration> {
    let [.., before, last] = *rounds else { return None };
    Some(last + last.saturating_sub(before))
}
