//! Counting a flock's outage until its guests are [ready](host::ReadyTest).
//!
//! A launch ends before that, since it has the flock's lock. So the flock's turn waits, once it has given up its
//! place. See journal/ready-guests.md.

use std::time::{Duration, Instant};

use catalog::Txn;
use format::Name;
use rpc::{Call, Router};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::records::{Flock, Key};
use crate::{Flocks, Result};

const PAUSE: Duration = Duration::from_millis(500);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// For each test, beside its own timeout: its guest's start, and its followers' turn.
const START_TIME: Duration = Duration::from_secs(30);
/// A figure is not worth holding up a plan for an outage.
const FAILURES_MAX: u32 = 3;

/// Only the site that the flock has come from may ask.
#[derive(Serialize, Deserialize)]
struct IsAwaited(Key);

rpc::method!(IsAwaited, "flock.is_awaited.v1" -> Result<bool>);

pub fn serve(flocks: &Flocks, wan: &Router) {
    wan.handle_with(flocks, |flocks, call: Call, IsAwaited(key)| async move {
        let caller = flocks.caller(&call).await?;
        let flock = flocks.catalog().get::<Flock>(&key.path()).await?;
        let is_shared =
            |it: &Flock| it.snapshots.iter().any(|entry| entry.shared.contains(&caller));
        Ok(flock.as_ref().is_some_and(is_shared) && is_awaited(&flocks, &key).await?)
    });
}

async fn is_awaited(flocks: &Flocks, key: &Key) -> Result<bool> {
    let read = |tx: Txn| async move { Ok(host::assignments(&tx, &key.path()).await?) };
    Ok(flocks.hosts.is_any_unready(&flocks.transact(read).await?).await)
}

/// The longest that a flock's guests can take to be ready or overdue. `None` if none has a test.
pub fn patience(flock: &Flock) -> Option<Duration> {
    let tests = flock.disks.iter().flat_map(|disks| disks.launched()).filter_map(|vm| vm.ready);
    let times = tests.map(|test| Duration::from_secs(test.timeout_s.into()) + START_TIME);
    times.reduce(Duration::saturating_add).filter(|_| !flock.is_disks_only())
}

/// Waits for the guests of a flock that has just been launched, here or `at` another site.
/// Returns for how long one was seen not to be ready.
pub async fn wait(flocks: &Flocks, key: &Key, at: Option<&Name>, patience: Duration) -> Duration {
    let (began, mut waited, mut failures) = (Instant::now(), Duration::ZERO, 0);
    while began.elapsed() < patience && failures < FAILURES_MAX {
        let answer = match at {
            Some(site) => Box::pin(flocks.ask(site, &IsAwaited(key.clone()), CALL_TIMEOUT)).await,
            None => Box::pin(is_awaited(flocks, key)).await,
        };
        match answer {
            Ok(true) => (waited, failures) = (began.elapsed(), 0),
            Ok(false) => break,
            Err(_) => failures += 1,
        }
        sleep(PAUSE).await;
    }
    waited
}
