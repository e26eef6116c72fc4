//! Reading a time that another link node of this site has recorded. Their clocks may differ.

use std::time::Duration;

use format::Name;
use jiff::{SignedDuration, Timestamp};
use rpc::Router;
use serde::{Deserialize, Serialize};

use crate::Flocks;

const TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct ReadClock;

rpc::method!(ReadClock, "flock.clock.v1" -> Timestamp);

pub fn serve(router: &Router) {
    router.handle(|_, ReadClock| async { Timestamp::now() });
}

impl Flocks {
    /// The least by which the clock of `node` is ahead of this one's, or behind it.
    pub(crate) async fn clock_lead(&self, node: &Name) -> Option<SignedDuration> {
        let peer = self.members().get(node).filter(|node| node.name != self.me)?.peer();
        let asked = Timestamp::now();
        let theirs = self.site.endpoint().call(&peer, &ReadClock, TIMEOUT).await.ok()?;
        Some(theirs.duration_since(theirs.max(asked).min(Timestamp::now())))
    }
}
