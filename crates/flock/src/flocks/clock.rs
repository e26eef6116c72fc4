//! The clocks of this site's link nodes, which may differ. One of them dates the snapshots.

use std::time::Duration;

use catalog::{Node, Role};
use format::Name;
use futures::future::join_all;
use jiff::{SignedDuration, Timestamp};
use rpc::Router;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::heir;
use crate::Flocks;
use crate::records::{Flock, Label, Stamp};

const TIMEOUT: Duration = Duration::from_secs(2);
/// How long a silent node may hold up a snapshot, a restore or the news of a launch.
const PATIENCE: Duration = Duration::from_millis(400);

#[derive(Serialize, Deserialize)]
struct ReadClock;

rpc::method!(ReadClock, "flock.clock.v2" -> Stamp);

pub fn serve(router: &Router) {
    router.handle(|_, ReadClock| async { Stamp::now() });
}

/// A node's answer, and the least by which its clock is ahead of this one's, or behind it.
#[derive(Clone, Copy)]
pub struct Answer {
    stamp: Stamp,
    lead: SignedDuration,
}

impl Answer {
    /// As [`Flock::label_at`], by that node's clock. The cut must have been made before it was asked.
    pub fn label(
        self,
        flock: &Flock,
        began: Timestamp,
        name: Option<&Name>,
        purpose: &str,
    ) -> Label {
        let Self { stamp, lead } = self;
        let created = began.checked_add(lead).map_or(stamp.date, |it| it.min(stamp.date));
        Label { stamp: Some(stamp), ..flock.label_at(created, name, purpose) }
    }
}

impl Flocks {
    async fn ask_time(&self, node: &Node) -> Option<Answer> {
        if node.name == self.me {
            return None;
        }
        let asked = Timestamp::now();
        let stamp = self.site.endpoint().call(&node.peer(), &ReadClock, TIMEOUT).await.ok()?;
        let lead = stamp.date.duration_since(stamp.date.max(asked).min(Timestamp::now()));
        Some(Answer { stamp, lead })
    }

    /// The least by which the clock of `node` is ahead of this one's, or behind it.
    pub(crate) async fn clock_lead(&self, node: &Name) -> Option<SignedDuration> {
        let members = self.members();
        Some(timeout(PATIENCE, self.ask_time(members.get(node)?)).await.ok()??.lead)
    }

    /// Whether a link node neither answers nor refuses within `time`.
    pub(crate) async fn lets_a_call_hang(&self, node: &Node, time: Duration) -> bool {
        timeout(time, self.ask_time(node)).await.is_err()
    }

    /// The clock that dates the site's snapshots, or this node's while that one is silent.
    pub(crate) async fn site_clock(&self) -> Answer {
        let asked = async { self.ask_time(heir(&self.members(), "clock")?).await };
        let answer = timeout(PATIENCE, Box::pin(asked)).await.ok().flatten();
        answer.unwrap_or_else(|| Answer { stamp: Stamp::now(), lead: SignedDuration::ZERO })
    }

    /// This node's, and those of the link nodes that answer.
    pub(crate) async fn read_clocks(&self) -> Vec<Stamp> {
        let (members, own) = (self.members(), Stamp::now());
        let ask = |node| timeout(PATIENCE, self.ask_time(node));
        let answers = join_all(Vec::from_iter(members.up_with_role(Role::Link).map(ask))).await;
        answers.into_iter().flatten().flatten().map(|it| it.stamp).chain([own]).collect()
    }
}
