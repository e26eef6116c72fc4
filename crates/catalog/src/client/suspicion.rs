//! Having a paused leader replaced before the election timeout, when a guest is waiting for it.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::Catalog;
use super::route::{CANDIDATES_MAX, LAST_TRY, RETRY_PAUSE, Route};
use crate::protocol::{Leader, Suspect};
use crate::reach;

const LATE: Duration = Duration::from_millis(50);
/// After this many, a paused leader has met the election timeout anyway.
const LOOKS: usize = 20;
/// The voters hear of a leader that takes longer over a ping.
const PING_TIME_MAX: Duration = Duration::from_millis(20);
/// Fewer cannot replace their leader.
const VOTERS_TO_ELECT_MIN: usize = 3;

impl Catalog {
    /// Says that a guest waits, perhaps for the leader. If that answers no ping the other voters are
    /// told, and judge for themselves. It returns at once, and may be called by many.
    pub fn suspect_leader(&self) {
        let (route, leader) = (self.route.clone(), self.route.leader.borrow().clone());
        if let (Some(leader), Ok(alone)) = (leader, route.suspicion.clone().try_lock_owned()) {
            tokio::spawn(async move {
                _ = timeout(LAST_TRY, pursue(&route, &leader)).await;
                drop(alone);
            });
        }
    }

    /// Awaits `work`, which a guest waits for and which may need the leader, suspecting that meanwhile.
    pub async fn hurried<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = std::pin::pin!(work);
        for _ in 0..LOOKS {
            match timeout(LATE, &mut work).await {
                Ok(done) => return done,
                Err(_) => self.suspect_leader(),
            }
        }
        work.await
    }
}

/// Ends when the leader has answered or has been replaced.
async fn pursue(route: &Route, leader: &Leader) {
    let (endpoint, suspect) = (&route.endpoint, &Suspect(leader.ballot));
    let tell = async {
        sleep(PING_TIME_MAX).await;
        let mut voters = route.voters.borrow().peers.clone();
        // Voters that have only just been seated are known at the next heartbeat.
        if voters.len() < VOTERS_TO_ELECT_MIN {
            voters = route.candidates.lock().iter().take(CANDIDATES_MAX).cloned().collect();
        }
        voters.retain(|voter| voter.name != leader.peer.name);
        join_all(Vec::from_iter(voters.iter().map(|it| endpoint.call(it, suspect, LAST_TRY)))).await
    };
    let replaced = async {
        tokio::join!(tell, route.replaced(leader, PING_TIME_MAX + RETRY_PAUSE));
    };
    tokio::select! {
        biased;
        _ = reach::answers(endpoint, &leader.peer) => {}
        () = replaced => {}
    }
}
