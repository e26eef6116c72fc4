//! Waiting for a cluster to reach a state.

use std::time::Duration;

use anyhow::Context;
use tokio::time::{Instant, sleep};

const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(200);

/// Tries `attempt` until it succeeds. Past `limit`, fails with `what` and the last error.
/// In the tests' queue, it names a wait that took over a third of its limit.
pub async fn until<T>(
    what: &str,
    limit: Duration,
    mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let started = Instant::now();
    loop {
        match attempt().await {
            Err(_) if started.elapsed() < limit => {}
            last => {
                let (took, limit) = (started.elapsed().as_secs_f64(), limit.as_secs_f64());
                if last.is_ok() && took > limit / 3.0 && std::env::var_os("KEPT_LOGS").is_some() {
                    eprintln!("Close call: {took:.1} s of {limit} for {what}");
                }
                return last.with_context(|| format!("gave up waiting for {what}"));
            }
        }
        sleep((started.elapsed() / 10).clamp(PAUSE_MIN, PAUSE_MAX)).await;
    }
}
