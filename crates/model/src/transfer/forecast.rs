//! How long the last changes would take, and so when a move should stop its guests. No I/O and no clock.
//!
//! A round counts only the time in which its data crossed, and is set against the time in which that
//! data was written. So a cut link, an outage or a queue adds to the backlog, and changes neither rate.

use std::time::Duration;

use crate::records::{Progress, Round, Slowed};

/// With no bound on the pause, last changes that would take this long are worth no further round.
const PAUSE_USUAL: Duration = Duration::from_secs(2);
/// Rounds make headway while the writes need at most this share of the link.
pub const LOAD_MAX: f64 = 0.9;
/// Slowed guests have nothing left to try, so any headway will do.
const SLOWED_LOAD_MAX: f64 = 0.98;
/// A move gives up only on the evidence of this many rounds. One may be a burst.
pub const FUTILE_ROUNDS: usize = 3;
/// The link's rate is taken over this many of the latest.
const SAMPLED_ROUNDS: usize = 8;
/// The hosts go on for up to 2 s more, which makes a minute.
pub const SLOWED_TIME_MAX: Duration = Duration::from_secs(58);
/// The rest of the minute is slack for cuts and for a link that gets slower.
const SLOWED_TIME_PLANNED: Duration = Duration::from_secs(20);
const FACTOR_MAX: u32 = 4;

/// Rates are in bytes on the link a second.
#[derive(Clone, Copy, Debug)]
pub struct Forecast {
    /// Of guests at full speed.
    write_rate: f64,
    link_rate: f64,
    /// How long they have written since the last round was cut.
    unsent: Duration,
    last: Round,
    /// By how much the last round was longer than the one before.
    growth: Duration,
}

impl Forecast {
    /// `None` until a round has shown how fast the guests write, which the first does not. The link
    /// is known to carry `link_rate_min`.
    pub fn new(rounds: &[Round], unsent: Duration, link_rate_min: u64) -> Option<Self> {
        let [.., before, last] = *rounds else { return None };
        (!last.writing.is_zero()).then(|| Self {
            write_rate: last.bytes as f64 / last.writing.as_secs_f64(),
            link_rate: link_rate(rounds.iter().copied()).max(link_rate_min as f64),
            unsent,
            last,
            growth: last.crossing.saturating_sub(before.crossing),
        })
    }

    /// Never less than the last round brought, since guests may be rewriting the same blocks.
    fn backlog(&self) -> f64 {
        (self.write_rate * self.unsent.as_secs_f64()).max(self.last.bytes as f64)
    }

    /// The last round's time has the fixed costs. Its growth covers work that is not bytes on the link.
    pub fn pause(&self) -> Duration {
        let more = time_for(self.backlog() - self.last.bytes as f64, self.link_rate);
        self.last.crossing + more.max(self.growth)
    }
}

/// The most that the last changes might take. A short round can fall between two bursts, so this takes
/// the latest rounds' rate together if that is higher, and no credit for what memory has shown of the link.
pub fn pause_at_worst(rounds: &[Round], unsent: Duration) -> Option<Duration> {
    let forecast = Forecast::new(rounds, unsent, 0)?;
    let written = rounds.iter().filter(|it| !it.writing.is_zero());
    let usual = link_rate(written.map(|it| Round { crossing: it.writing, ..*it }));
    Some(Forecast { write_rate: forecast.write_rate.max(usual), ..forecast }.pause() * 2)
}

fn link_rate(rounds: impl DoubleEndedIterator<Item = Round>) -> f64 {
    let add = |(bytes, seconds), it: Round| {
        (bytes + it.bytes as f64, seconds + it.crossing.as_secs_f64())
    };
    let (bytes, seconds) = rounds.rev().take(SAMPLED_ROUNDS).fold((0., 0.), add);
    if seconds > 0. { bytes / seconds } else { 0. }
}

/// Zero if nothing has ever crossed.
fn time_for(bytes: f64, link_rate: f64) -> Duration {
    Duration::try_from_secs_f64(bytes / link_rate).unwrap_or_default()
}

/// Whether the writes of the last `count` rounds, at full speed, needed more than `share` of the link.
pub fn needs_more_than(share: f64, rounds: &[Round], count: usize) -> bool {
    let last = &rounds[rounds.len().saturating_sub(count)..];
    let sum = |time: fn(&Round) -> Duration| last.iter().map(time).sum::<Duration>();
    last.iter().filter(|it| !it.writing.is_zero()).count() == count
        && sum(|it| it.crossing) > sum(|it| it.writing).mul_f64(share)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Brake {
    Unused,
    /// With the time for which it has been.
    On(Slowed, Duration),
    Spent,
}

#[derive(Debug, PartialEq)]
pub enum Next {
    Round,
    /// Another round, with the guests slowed by this factor.
    Slow(u32),
    Stop,
    /// The last changes would take this long, and more rounds would not shorten them.
    GiveUp(Duration),
}

/// What follows a round of a move whose last changes would take `pause`, and may take `bound`.
pub fn next(rounds: &[Round], pause: Option<Duration>, bound: Duration, brake: Brake) -> Next {
    let Some((pause, last)) = pause.zip(rounds.last()) else { return Next::Round };
    let is_outrun = needs_more_than(LOAD_MAX, rounds, 1);
    let needed = |lasted| factor(last, pause, bound, SLOWED_TIME_PLANNED.saturating_sub(lasted));
    match brake {
        Brake::Unused if pause > bound && is_outrun => Next::Slow(needed(Duration::ZERO)),
        // The factor came from one round, before whatever has happened to the link since.
        Brake::On(slowed, lasted) if pause > bound && needed(lasted) > slowed.factor => {
            Next::Slow(FACTOR_MAX)
        }
        // Neither ending may rest on a time that is partly reckoned.
        _ if last.has_gaps => Next::Round,
        _ if pause <= bound => Next::Stop,
        Brake::Spent if is_outrun => Next::GiveUp(pause),
        Brake::On(Slowed { after_rounds, factor, .. }, _)
            if !is_near(pause, bound)
                && needs_more_than(
                    f64::from(factor) * SLOWED_LOAD_MAX,
                    &rounds[after_rounds..],
                    FUTILE_ROUNDS,
                ) =>
        {
            Next::GiveUp(pause)
        }
        _ => Next::Round,
    }
}

/// Rounds vary, so such a forecast may fit after the next.
pub fn is_near(pause: Duration, bound: Duration) -> bool {
    pause / 2 <= bound
}

/// The least slowing that clears the backlog in `time`, or else the most that is allowed.
fn factor(last: &Round, pause: Duration, bound: Duration, time: Duration) -> u32 {
    let load = last.crossing.div_duration_f64(last.writing);
    // The next round carries what has been written already.
    let time_s = time.saturating_sub(pause).as_secs_f64();
    let clears = |it: &u32| (1. - load / f64::from(*it)) * time_s >= (pause - bound).as_secs_f64();
    (Slowed::factor_min()..FACTOR_MAX).find(clears).unwrap_or(FACTOR_MAX)
}

/// With no bound on the pause, rounds go on while they help.
pub fn next_unbounded(rounds: &[Round]) -> Next {
    let is_short = rounds.last().is_some_and(|it| !it.has_gaps && it.crossing <= PAUSE_USUAL);
    if is_short || needs_more_than(LOAD_MAX, rounds, 1) { Next::Stop } else { Next::Round }
}

/// Whether the last changes are few enough for stopped guests to wait for, when they need not.
pub fn have_caught_up(rounds: &[Round]) -> bool {
    rounds.last().is_some_and(|last| !last.has_gaps && last.crossing <= 2 * PAUSE_USUAL)
}

/// What some rounds of memory have shown.
#[derive(Clone, Copy, Debug)]
pub struct Pass {
    /// Since the job began.
    pub bytes: u64,
    pub bytes_per_s: u64,
    /// The forecast for the rest, with the hand-over.
    pub pause: Duration,
}

/// What one runner has seen of a round. By default, that began without it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Meter {
    seen: Round,
    has_seen_all: bool,
    /// The job's bytes at the last report, and whether data was crossing then.
    last_bytes: Option<u64>,
    is_crossing: bool,
}

impl Meter {
    pub fn after_cut(took: Duration) -> Self {
        let seen = Round { crossing: took, ..Round::default() };
        Self { seen, has_seen_all: true, last_bytes: None, is_crossing: true }
    }

    /// Takes in a report that came `after` the one before.
    pub fn sample(&mut self, after: Duration, progress: &Progress) {
        let (was_crossing, bytes) = (self.is_crossing, progress.stats.link_bytes);
        self.is_crossing = progress.stalled.is_none() && progress.waiting.is_none();
        if was_crossing && self.is_crossing {
            self.seen.crossing += after;
            self.seen.bytes += bytes.saturating_sub(self.last_bytes.unwrap_or(bytes));
        } else {
            self.has_seen_all = false;
        }
        self.last_bytes = Some(bytes);
    }

    /// The round that has just arrived. Bytes that crossed unseen are reckoned at the link's rate.
    pub fn round(&self, earlier: &[Round], writing: Duration) -> Round {
        let before = earlier.iter().map(|round| round.bytes).sum();
        let bytes = self.last_bytes.unwrap_or(0).saturating_sub(before);
        let unseen = if self.has_seen_all { 0 } else { bytes.saturating_sub(self.seen.bytes) };
        let rate = link_rate(earlier.iter().copied().chain([self.seen]));
        let crossing = self.seen.crossing + time_for(unseen as f64, rate);
        Round { crossing, bytes, writing, has_gaps: !self.has_seen_all }
    }
}
