//! What a plan asks other sites before it acts. Silence lets a failover go ahead, so each question is repeated.

use std::collections::BTreeMap;
use std::time::Duration;

use catalog::{NodeState, Role};
use format::Name;
use futures::future::select_ok;
use model::silence::ASK_PAUSE;
pub(crate) use model::silence::PATIENCE;
use parking_lot::Mutex;
use rpc::{Call, OtherProtocol, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};

use crate::{Flocks, Result};

/// For a site to find out whether its catalog commits.
const CHECK_TIMEOUT: Duration = Duration::from_secs(5);
const SHORT_PATIENCE: Duration = Duration::from_secs(2);
const ASKS: u32 = (PATIENCE.as_millis() / ASK_PAUSE.as_millis()) as u32;

/// Asks whether the receiver could hand its flocks over itself.
#[derive(Serialize, Deserialize)]
struct CanEvacuate;

rpc::method!(CanEvacuate, "flock.can-evacuate.v1" -> Result<bool>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, _: Call, CanEvacuate| async move {
        let commits = matches!(timeout(CHECK_TIMEOUT, flocks.catalog().tick()).await, Ok(Ok(_)));
        let members = flocks.members();
        let (up, mut down): (Vec<_>, Vec<_>) =
            members.with_role(Role::Storage).partition(|node| members.is_running(&node.name));
        down.retain(|node| node.state != NodeState::Draining);
        Ok(commits && takes_writes(up.len(), down.len()))
    });
}

/// With so many storage nodes `up` and `down`. Any two stand in for the rest, so guests may be writing.
fn takes_writes(up: usize, down: usize) -> bool {
    up >= down.clamp(1, 2)
}

/// The first answer that any attempt gets. None waits for the one before.
pub(crate) async fn insist<T, F: Future<Output = Result<T>>>(attempt: impl Fn() -> F) -> Option<T> {
    let attempt = &attempt;
    let attempts = (0..ASKS).map(|number| {
        Box::pin(async move {
            sleep(ASK_PAUSE * number).await;
            attempt().await
        })
    });
    Some(timeout(PATIENCE, select_ok(Vec::from_iter(attempts))).await.ok()?.ok()?.0)
}

pub(crate) async fn answers(flocks: &Flocks, site: &Name) -> bool {
    insist(|| flocks.ask(site, &CanEvacuate, PATIENCE)).await.is_some()
}

/// When each site last let all of [`PATIENCE`] pass without an answer.
#[derive(Default)]
pub struct Silences(Mutex<BTreeMap<Name, Instant>>);

impl Silences {
    /// Repeats an attempt that fails, but never beside one that is open, which would bury a slow site in a whole
    /// failover's questions. A site that has only just been found silent gets little time, so that the failover does
    /// not wait for it again with each batch of flocks.
    pub(crate) async fn persist<T, F>(&self, site: &Name, attempt: impl Fn() -> F) -> Option<T>
    where
        F: Future<Output = Result<T>>,
    {
        let was_silent = self.0.lock().get(site).is_some_and(|at| at.elapsed() < PATIENCE);
        let attempts = async {
            loop {
                match attempt().await {
                    Ok(answer) => return answer,
                    Err(_) => sleep(ASK_PAUSE).await,
                }
            }
        };
        let answer =
            timeout(if was_silent { SHORT_PATIENCE } else { PATIENCE }, attempts).await.ok();
        if answer.is_some() {
            self.0.lock().remove(site);
        } else if !was_silent {
            self.0.lock().insert(site.clone(), Instant::now());
        }
        answer
    }
}

/// Asks once.
pub(crate) async fn can_evacuate(flocks: &Flocks, site: &Name) -> bool {
    flocks.link.call_by_every_route(site, &CanEvacuate, PATIENCE).await == Some(Ok(true))
}

/// Asks once whether the site runs another release, and so cannot say how it is.
pub(crate) async fn other_protocol(flocks: &Flocks, site: &Name) -> Option<OtherProtocol> {
    OtherProtocol::named_in(&flocks.link.call(site, &CanEvacuate, PATIENCE).await.err()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_works_while_it_can_take_a_write_however_many_nodes_are_off() {
        for (up, down) in [(1, 0), (1, 1), (2, 2), (4, 4), (9, 3), (2, 4)] {
            assert!(takes_writes(up, down), "{up}, {down}");
        }
        for (up, down) in [(0, 1), (1, 2)] {
            assert!(!takes_writes(up, down), "{up}, {down}");
        }
    }
}
