//! Sending guests' memory to other hosts, for a job that has transits at both ends.

pub use self::pace::{HAND_OVER_TIME, Purpose, patience, unanswered};
use model::transfer::pace;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use format::Name;
use host::{HostError, Hosts, Route, Transit};
use tokio_util::task::AbortOnDropHandle;

use self::pace::{Cause, Pace, Step};
use crate::transfer::forecast::Pass;
use crate::{Error, Flocks, Result};

/// Nobody has asked for a bound, and a failure would cost the guests a second pause.
pub const DRAIN_PAUSE_MAX: Duration = Duration::from_secs(6);

/// Sends rounds until the next would fit in `aim`. A drain settles for
/// up to [`DRAIN_PAUSE_MAX`] if its guests' writes are not what takes the time.
pub async fn send(
    flocks: &Flocks,
    transits: &[Transit],
    route: &Route,
    aim: Duration,
) -> Result<Pass> {
    let (purpose, limit) = match route.site {
        Some(_) => (Purpose::Move, aim),
        None => (Purpose::Drain, DRAIN_PAUSE_MAX),
    };
    let mut pace = Pace::new(aim, limit);
    loop {
        let began = Instant::now();
        let round = flocks.hosts.send_round(transits, route, pace.is_slowed());
        let (sent, hand_over) = tokio::join!(round, rehearse(flocks, transits));
        let advised = |error| match pace.is_slowed() {
            true => lost(error).and(&purpose.advice(Cause::Writes)),
            false => lost(error),
        };
        let (sent, took) = (sent.map_err(advised)?, began.elapsed());
        tracing::debug!(?took, ?hand_over, ?sent, "a round of memory");
        match pace.after(took, hand_over, sent) {
            Step::Round => {}
            Step::Pause => return Ok(pace.pass()),
            Step::GiveUp(pause, cause) => return Err(purpose.refusal(pause, cause)),
        }
    }
}

/// Forecasts the hand-over, which visits every guest at each site and so grows with their number and
/// with the hosts' load. This times one such visit.
async fn rehearse(flocks: &Flocks, transits: &[Transit]) -> Duration {
    let began = Instant::now();
    let _the_round_fails_too = flocks.hosts.visit(transits).await;
    HAND_OVER_TIME + 2 * began.elapsed()
}

/// Awaits the launches' `ending`, which pauses their guests and has its own bound, and then waits until
/// the other hosts have loaded them and `confirm` it. Fails if that takes more than its [`patience`].
pub async fn pause(
    hosts: &Hosts,
    transits: &[Transit],
    ending: impl Future<Output = Result<()>>,
    confirm: impl Future<Output = Result<()>>,
    max_pause: Duration,
    purpose: Purpose,
) -> Result<u64> {
    let (hosts, transits) = (hosts.clone(), transits.to_vec());
    let overdue = tokio::time::sleep(patience(max_pause));
    let finishing = tokio::spawn(async move { hosts.finish_sending(&transits).await });
    let finishing = AbortOnDropHandle::new(finishing);
    ending.await?;
    let loaded = async {
        let sent = finishing.await.map_err(|_| unanswered(purpose))?.map_err(lost)?;
        confirm.await.map(|()| sent.bytes)
    };
    tokio::select! {
        biased;
        loaded = loaded => loaded,
        () = overdue => Err(unanswered(purpose)),
    }
}

/// The host of each transit, by VM.
pub fn hosts(transits: &[Transit]) -> BTreeMap<Name, Name> {
    transits.iter().map(|transit| (transit.spec.name.clone(), transit.host.clone())).collect()
}

pub fn unstored() -> Error {
    Error::Failed(format!(
        "the source did not store the disks' last writes in time while the guests were paused, so \
         they run on there; check its storage nodes, {}",
        Purpose::Move.advice(Cause::Writes)
    ))
}

/// What a host had under way is gone with its agent, so waiting for it would not help.
pub fn lost(error: HostError) -> Error {
    Error::from(error).given_up()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_host_that_falls_silent_after_loading_the_guests_does_not_lengthen_their_pause() {
        let (west, silent) = (crate::samples::West::start().await, std::future::pending());
        let (ending, bound) = (async { Ok(()) }, Duration::from_millis(200));
        let paused = pause(&west.flocks.hosts, &[], ending, silent, bound, Purpose::Drain).await;
        assert_eq!(paused, Err(unanswered(Purpose::Drain)));
    }

    #[test]
    fn a_failed_drain_advises_no_option_of_a_move() {
        let said = unanswered(Purpose::Drain).to_string();
        assert!(said.contains("did not answer in time") && said.contains("drain again"), "{said}");
        assert!(!said.contains("--max-pause"), "{said}");
    }
}
