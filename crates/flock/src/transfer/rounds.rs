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
/// The last fold, the hand-over and the launch get a twentieth of `--within`, and at least this.
const MARGIN_MIN: Duration = Duration::from_secs(2);
/// The hosts go on for up to 2 s more, which makes a minute.
pub const SLOWED_TIME_MAX: Duration = Duration::from_secs(58);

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

/// Whether the last changes are few enough for stopped guests to wait for, when they need not.
pub fn have_caught_up(rounds: &[Duration]) -> bool {
    rounds.last().is_some_and(|last| *last <= 2 * PAUSE_USUAL)
}

/// Whether the latest round was over the bound and made no headway. Waiting for more such rounds
/// would let a backlog grow that no minute of slowing could clear.
pub fn outrun(rounds: &[Duration], max_pause: Duration) -> bool {
    let [earlier @ .., last] = rounds else { return false };
    forecast(rounds).is_some_and(|pause| pause > max_pause)
        && earlier.iter().any(|before| *last > before.mul_f64(HEADWAY_SHARE))
}

/// Whether the disks need more rounds after a pass of memory, during which none of their writes crossed.
/// They get none once the passes have stopped shrinking, so that the move ends.
pub fn outdates_forecast(pass: Duration, before: Option<Duration>, max_pause: Duration) -> bool {
    pass > max_pause.max(PAUSE_USUAL) && before.is_none_or(|it| pass <= it.mul_f64(HEADWAY_SHARE))
}

/// As [`next`], given the rounds since the guests were slowed. A round that outlasted the slowing
/// forecasts nothing.
pub fn next_slowed(rounds: &[Duration], max_pause: Duration, slowed_for: Duration) -> Next {
    match rounds.last() {
        Some(last) if slowed_for >= SLOWED_TIME_MAX => Next::GiveUp(max_pause.max(*last)),
        _ => next(rounds, Some(max_pause)),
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
    pub fn new(within: Duration, shutdown: Duration) -> Self {
        let margin = (within / 20).max(MARGIN_MIN);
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
    fn a_long_pass_of_memory_earns_the_disks_more_rounds() {
        let s = Duration::from_secs;
        assert!(outdates_forecast(s(15), None, s(3)));
        assert!(outdates_forecast(s(6), Some(s(15)), s(3)));
        assert!(!outdates_forecast(s(14), Some(s(15)), s(3)), "the move would never end");
        assert!(!outdates_forecast(s(3), None, s(3)));
        assert!(!outdates_forecast(s(2), None, s(1)));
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
    fn guests_are_slowed_at_the_first_round_without_headway_and_for_a_minute_only() {
        let secs = Duration::from_secs;
        let is_outrun =
            |rounds: &[u64]| outrun(&Vec::from_iter(rounds.iter().map(|s| secs(*s))), secs(3));
        assert!(is_outrun(&[60, 10, 12]));
        assert!(!is_outrun(&[60]) && !is_outrun(&[60, 30, 15]) && !is_outrun(&[60, 1, 1]));
        let verdict = |slowed_s| next_slowed(&[secs(4), secs(2)], secs(3), secs(slowed_s));
        assert_eq!(verdict(50), Next::Stop);
        assert!(matches!(verdict(60), Next::GiveUp(_)));
    }

    #[test]
    fn with_no_bound_rounds_go_on_while_they_help() {
        assert_eq!(play(1.0, 0.5, None).1, 1);
        assert_eq!(play(100.0, 0.1, None).1, 3);
        assert!(matches!(play(100.0, 1.5, None), (Next::Stop, 2, _)));
    }

    #[test]
    fn rounds_that_stop_helping_have_not_caught_up() {
        let [outrun, quiet] = [[20, 24], [20, 1]].map(|rounds| rounds.map(Duration::from_secs));
        assert_eq!([next(&outrun, None), next(&quiet, None)], [Next::Stop, Next::Stop]);
        assert!(have_caught_up(&quiet) && !have_caught_up(&outrun) && !have_caught_up(&[]));
    }

    #[test]
    fn a_deadline_leaves_time_for_the_shutdown_and_the_launch() {
        let secs = Duration::from_secs;
        let stop = |within, shutdown| Deadlines::new(secs(within), secs(shutdown)).stop;
        assert_eq!(stop(600, 120), secs(450));
        assert_eq!(stop(60, 4), secs(53));
        assert_eq!(stop(10, 0), secs(8));
        assert_eq!(stop(1, 0), secs(0));
    }
}
