//! When a move that sends while its guests run should stop them. No I/O and no clock.
//!
//! Each round carries what was written during the one before, so a round's time forecasts the next.

use std::time::Duration;

use crate::records::Halt;

/// With no bound on the pause, last changes that would take this long are worth no further round.
const PAUSE_USUAL: Duration = Duration::from_secs(2);
/// A round makes headway if it takes at most this share of the shortest before it.
const HEADWAY_SHARE: f64 = 0.9;
/// A move with a bound gives up after this many rounds in a row without headway. One may be a burst.
const FUTILE_ROUNDS_MAX: usize = 3;
/// The last fold, the hand-over and the launch get a twentieth of `--within`, and at least this.
const MARGIN_MIN: Duration = Duration::from_secs(2);
/// What guests are expected to need for a shutdown, unless `--timeout` gives them less.
const SHUTDOWN_USUAL: Duration = Duration::from_secs(30);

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

/// How long after the request a move with `--within` takes its steps, at the latest.
#[derive(Debug, PartialEq)]
pub struct Deadlines {
    pub stop: Duration,
    pub hand_over: Duration,
}

impl Deadlines {
    /// `halt` is `None` if there are no guests to wait for.
    pub fn new(within: Duration, halt: Option<Halt>) -> Self {
        let margin = (within / 20).max(MARGIN_MIN);
        let shutdown = match halt {
            Some(Halt::Ask(timeout) | Halt::AskThenForce(timeout)) => timeout.min(SHUTDOWN_USUAL),
            Some(Halt::Force) | None => Duration::ZERO,
        };
        Self {
            stop: within.saturating_sub(margin + shutdown),
            hand_over: within.saturating_sub(margin * 3 / 4),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Moves a guest whose writes need `load` of the link. Returns the verdict, the rounds made and
    /// the seconds that the last changes would really take.
    fn play(first_s: f64, load: f64, max_pause_s: Option<f64>) -> (Next, usize, f64) {
        let (mut rounds, mut seconds) = (Vec::new(), first_s);
        loop {
            rounds.push(Duration::from_secs_f64(seconds));
            seconds = 0.3 + seconds * load;
            match next(&rounds, max_pause_s.map(Duration::from_secs_f64)) {
                Next::Round => {}
                verdict => return (verdict, rounds.len(), seconds),
            }
        }
    }

    #[test]
    fn guests_are_stopped_only_if_the_rest_fits_and_every_move_ends() {
        for first_s in [0.1, 0.9, 5.0, 3600.0] {
            for load in [0.0, 0.1, 0.5, 0.8, 0.95, 1.0, 1.5] {
                let (verdict, rounds, pause_s) = play(first_s, load, Some(1.0));
                assert!(verdict != Next::Stop || pause_s <= 1.0, "{first_s} {load}: {pause_s}");
                assert!(verdict == Next::Stop || load > 0.5, "{first_s} {load} gave up");
                assert!(rounds < 50);
            }
        }
    }

    #[test]
    fn with_no_bound_rounds_go_on_while_they_help() {
        assert_eq!(play(1.0, 0.5, None).1, 1);
        assert_eq!(play(100.0, 0.1, None).1, 3);
        assert!(matches!(play(100.0, 1.5, None), (Next::Stop, 2, _)));
    }

    #[test]
    fn a_deadline_leaves_time_for_the_shutdown_and_the_launch() {
        let secs = Duration::from_secs;
        let stop = |within, halt| Deadlines::new(secs(within), halt).stop;
        assert_eq!(stop(600, Some(Halt::Ask(secs(120)))), secs(540));
        assert_eq!(stop(60, Some(Halt::Ask(secs(4)))), secs(53));
        assert_eq!(stop(10, Some(Halt::Force)), secs(8));
        assert_eq!(stop(1, None), secs(0));
    }
}
