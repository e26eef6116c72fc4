//! A guest's clock stands still while it is paused. Its own guest agent can make up for that.

use std::io;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use serde_json::json;

use crate::paths::LaunchDir;
use crate::qemu::GuestAgent;

const TIME_MAX: Duration = Duration::from_secs(20);
/// A slower answer may hide a lag, so the agent is asked again.
const PROMPT: Duration = Duration::from_millis(50);

/// Steps the clock to this host's, if the guest has an agent.
pub async fn catch_up(dir: &LaunchDir) -> io::Result<()> {
    let step = async {
        let Some(mut agent) = GuestAgent::connect(&dir.guest_agent_socket()).await? else {
            return Ok(());
        };
        loop {
            let (asked, before) = (Instant::now(), now());
            let shown = agent.call("guest-get-time", json!({})).await?.as_u64();
            let lag = before.saturating_sub(shown.map_or(before, Duration::from_nanos));
            // The new time is as stale as its way in is long, and must not set the clock back.
            if lag > asked.elapsed() * 2 {
                let time = json!({"time": now().as_nanos() as u64});
                return agent.call("guest-set-time", time).await.map(drop);
            }
            if asked.elapsed() < PROMPT {
                return Ok(());
            }
        }
    };
    tokio::time::timeout(TIME_MAX, step).await?
}

fn now() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}
