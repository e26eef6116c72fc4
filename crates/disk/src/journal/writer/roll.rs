//! Watching the open segment, and replacing a sound one while writes go on.
//!
//! The next segment is fed beside the listed one until the catalog lists it. So whichever of them a
//! recovery is sent to has every acknowledged entry.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use super::{Target, Targets, Writer};
use crate::journal::header::Label;
use crate::journal::nodes::{Before, appends};

/// A segment is deleted only when all of it is folded, so this bounds what nodes keep needlessly.
pub(super) const SEGMENT_BYTES_MAX: u64 = 256 << 20;
/// How often a segment is compared with what the site could give it.
const REVIEW: Duration = Duration::from_secs(1);

impl Writer {
    /// Fails when a segment may have lost a copy, or the next could not be listed.
    pub(super) async fn keep_rolling(
        &self,
        mut listed: Arc<Target>,
        mut before: Before,
        ticket: &mut u64,
    ) -> Result<Infallible, String> {
        loop {
            let roll = async {
                tokio::select! {
                    () = self.worn_out() => {}
                    () = self.falls_short(&listed) => {}
                }
                let before = self.nodes.before().await;
                self.roll(ticket).await.map(|next| (next, before))
            };
            let rolled = tokio::select! {
                biased;
                rolled = roll => rolled?,
                cause = self.nodes.first_loss(listed.id, &listed.nodes, &before) => return Err(cause),
                never = self.nodes.catalog().stay_vouched_for() => match never {},
            };
            // Nothing watches the old segment any more, and it may be short of copies already.
            self.weakened.notify_one();
            (listed, before) = rolled;
        }
    }

    async fn worn_out(&self) {
        while self.queue.lock().load < SEGMENT_BYTES_MAX {
            self.to_roll.notified().await;
        }
    }

    async fn falls_short(&self, listed: &Target) {
        let holders = Vec::from_iter(listed.nodes.iter().map(|node| node.name.clone()));
        loop {
            tokio::time::sleep(REVIEW).await;
            if self.nodes.can_improve_on(&holders).await {
                return;
            }
        }
    }

    /// If this fails or is dropped, either segment may be the listed one, and both must be given up.
    async fn roll(&self, ticket: &mut u64) -> Result<Arc<Target>, String> {
        let term = self.nodes.catalog().term();
        let start = {
            let mut queue = self.queue.lock();
            (queue.kept_from, queue.load) = (queue.sent, 0);
            queue.sent
        };
        let label = Label { disk: self.lease.disk.clone(), ticket: *ticket, start };
        let (segment, nodes) = self.nodes.make(label, &[]).await.map_err(|it| it.to_string())?;
        let next = Arc::new(Target { id: segment.id, nodes, term });
        let missed = {
            let queue = &mut *self.queue.lock();
            (queue.targets.next, queue.kept_from) = (Some(next.clone()), u64::MAX);
            let sent = start..queue.sent;
            Vec::from_iter(queue.entries.iter().filter(|it| sent.contains(&it.position)).cloned())
        };
        for append in appends(next.id, &missed, term) {
            self.nodes.call_all(&next.nodes, term, &append).await?;
        }
        drop(missed);
        // Listing makes the old one end at `start`, and the new one answer for every flush since.
        self.sync().await?;
        self.list(segment, ticket).await.map_err(|it| it.to_string())?;
        self.queue.lock().targets = Targets { listed: Some(next.clone()), next: None };
        Ok(next)
    }
}
