//! Sending guests' memory to other hosts, for a job that has berths at both ends.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use format::Name;
use host::{Berth, HostError, Route};
use tokio_util::task::AbortOnDropHandle;

use crate::runner::Runner;
use crate::transfer::rounds::{self, Next};
use crate::{Error, Flocks, Result};

pub const NO_ROOM: &str =
    "the hosts have too little memory that is not promised to other VMs; add a host, or stop some";
/// The transactions and calls of a pause. Its trips over the link are in a round's time already.
const HAND_OVER_TIME: Duration = Duration::from_millis(100);
/// QEMU takes a few seconds to slow a guest.
const SLOWING_TIME: Duration = Duration::from_secs(6);

/// Why guests are sent, which decides what the operator can do if they would pause for too long.
#[derive(Clone, Copy)]
pub enum Purpose {
    Move,
    Drain,
}

impl Purpose {
    fn bound(self) -> &'static str {
        match self {
            Self::Move => "--max-pause",
            Self::Drain => "a drain",
        }
    }

    fn advice(self) -> &'static str {
        match self {
            Self::Move => "allow a longer --max-pause, or move when the guests write less",
            Self::Drain => {
                "drain again when the guests write less, or `stop` the flock and `launch` it"
            }
        }
    }
}

/// Sends rounds until the next would fit in `max_pause`, and returns the bytes sent.
pub async fn send(
    flocks: &Flocks,
    berths: &[Berth],
    route: &Route,
    max_pause: Duration,
) -> Result<u64> {
    let purpose = if route.site.is_some() { Purpose::Move } else { Purpose::Drain };
    let (mut times, mut slowed) = (Vec::new(), None::<Instant>);
    loop {
        let began = Instant::now();
        let round = flocks.hosts.send_round(berths, route, slowed.is_some());
        let (sent, hand_over) = tokio::join!(round, rehearse(flocks, berths));
        let advised = |error| match slowed {
            Some(_) => lost(error).and(purpose.advice()),
            None => lost(error),
        };
        let (sent, bound) = (sent.map_err(advised)?, max_pause.saturating_sub(hand_over));
        let (before, took) = (times.last().copied().unwrap_or(Duration::MAX), began.elapsed());
        tracing::debug!(?took, ?hand_over, sent.bytes, "a round of memory");
        times.push(took);
        match rounds::next(&times, Some(bound)) {
            // One more round is cheap, and would shorten the pause by much.
            Next::Stop if took > max_pause / 3 && took < before / 2 => {}
            Next::Stop => return Ok(sent.bytes),
            // QEMU slows a guest only between passes, so it gets as many rounds again.
            Next::GiveUp(_) if slowed.is_none() => {
                (times, slowed) = (vec![took], Some(Instant::now()))
            }
            Next::GiveUp(pause) if slowed.is_some_and(|since| since.elapsed() > SLOWING_TIME) => {
                return Err(Error::Conflict(format!(
                    "even at half speed the guests would pause for {:.1} s, which is more than \
                     {} allows. They run on; {}",
                    (pause + hand_over).as_secs_f64(),
                    purpose.bound(),
                    purpose.advice()
                )));
            }
            Next::Round | Next::GiveUp(_) => {}
        }
    }
}

/// Forecasts the hand-over, which visits every guest at each site and so grows with their number and
/// with the hosts' load. This times one such visit.
async fn rehearse(flocks: &Flocks, berths: &[Berth]) -> Duration {
    let began = Instant::now();
    let _the_round_fails_too = flocks.hosts.visit(berths).await;
    HAND_OVER_TIME + 2 * began.elapsed()
}

/// Awaits the launches' `ending`, which pauses their guests, and then waits until the other hosts have loaded them.
/// Fails if that takes more than its [`patience`].
pub async fn pause(
    runner: &Runner,
    berths: &[Berth],
    ending: impl Future<Output = Result<()>>,
    max_pause: Duration,
    purpose: Purpose,
) -> Result<u64> {
    let overdue = tokio::time::sleep(patience(max_pause));
    let (hosts, berths) = (runner.flocks.hosts.clone(), berths.to_vec());
    let finishing = tokio::spawn(async move { hosts.finish_sending(&berths).await });
    let finishing = AbortOnDropHandle::new(finishing);
    // Not bounded, since the guests can go on at neither end before it.
    ending.await?;
    tokio::select! {
        biased;
        Ok(sent) = finishing => Ok(sent.map_err(lost)?.bytes),
        () = overdue => Err(unanswered(purpose)),
    }
}

/// How long paused guests can wait, and still go on at the source within `max_pause`.
pub fn patience(max_pause: Duration) -> Duration {
    max_pause.saturating_sub(HAND_OVER_TIME)
}

/// The host of each berth, by VM.
pub fn hosts(berths: &[Berth]) -> BTreeMap<Name, Name> {
    berths.iter().map(|berth| (berth.spec.name.clone(), berth.host.clone())).collect()
}

pub fn interrupted() -> Error {
    unanswered(Purpose::Move)
}

fn unanswered(purpose: Purpose) -> Error {
    Error::Failed(format!(
        "the destination did not answer in time while the guests were paused, so they run on at \
         the source; check the network, {}",
        purpose.advice()
    ))
}

/// What a host had under way is gone with its agent, so waiting for it would not help.
pub fn lost(error: HostError) -> Error {
    Error::from(error).given_up()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_drain_advises_no_option_of_a_move() {
        let said = unanswered(Purpose::Drain).to_string();
        assert!(said.contains("did not answer in time") && said.contains("drain again"), "{said}");
        assert!(!said.contains("--max-pause"), "{said}");
    }
}
