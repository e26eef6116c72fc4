//! Sending entries to the open segment, and syncing them.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use rpc::Method;
use tokio::time::{Instant, sleep};

use super::roll::SEGMENT_BYTES_MAX;
use super::{Ending, Queue, Target, Targets, Writer};
use crate::entry::Entry;
use crate::journal::nodes::{batch_length, encode};
use crate::journal::wire::{Append, Refusal, Sync};

/// Syncing unasked bounds what a new segment must start with.
const UNSYNCED_BYTES_MAX: u64 = 8 << 20;
/// Younger bytes may well be folded first, and then [never reach a disk](crate::journal::parts).
const UNSYNCED_AGE: Duration = Duration::from_secs(1);
const DATED_BYTES: u64 = 1 << 20;
const APPENDS_MAX: usize = 8;
/// Less than this waits for the appends in flight, and is joined by what comes meanwhile.
const OVERLAP_BYTES_MIN: u64 = 128 << 10;
/// A disk that is idle this long, with everything folded, gives up its segment.
const IDLE: Duration = Duration::from_secs(60);

impl Writer {
    pub(super) async fn keep_appending(&self) -> Ending {
        let (mut in_flight, mut idle) = (FuturesOrdered::new(), std::pin::pin!(sleep(IDLE)));
        loop {
            while let Some((batch, targets)) = self.next_batch(in_flight.len()) {
                idle.as_mut().reset(Instant::now() + IDLE);
                in_flight.push_back(self.append(batch, targets));
            }
            // In order, so that `received` never passes an append that has not been answered.
            tokio::select! {
                biased;
                Some(appended) = in_flight.next() => match appended {
                    Ok(end) => self.advance(end, 0),
                    Err(cause) => return Ending::Failed(cause),
                },
                () = self.to_append.notified() => {}
                () = &mut idle => {
                    if !self.has_unfolded_or_unacknowledged() {
                        return Ending::Idle;
                    }
                    idle.as_mut().reset(Instant::now() + IDLE);
                }
            }
        }
    }

    /// Returns the position after the batch.
    async fn append(&self, batch: Vec<Arc<Entry>>, targets: Targets) -> Result<u64, String> {
        let (position, bytes) = (batch[0].position, encode(&batch));
        let folded = self.queue.lock().folded;
        let append = |to: &Target| Append {
            segment: to.id,
            position,
            bytes: bytes.clone(),
            folded,
            term: to.term,
        };
        self.call_both(&targets, append).await?;
        Ok(position + bytes.len() as u64)
    }

    /// The entries to send next, if it is time to.
    fn next_batch(&self, in_flight: usize) -> Option<(Vec<Arc<Entry>>, Targets)> {
        let queue = &mut *self.queue.lock();
        let waiting_bytes = queue.end - queue.sent;
        let is_due = match in_flight {
            0 => waiting_bytes > 0,
            1..APPENDS_MAX => waiting_bytes >= OVERLAP_BYTES_MIN,
            _ => false,
        };
        is_due.then_some(())?;
        let sent = queue.entries.partition_point(|entry| entry.position < queue.sent);
        let unsent = || queue.entries.range(sent..);
        let batch = Vec::from_iter(unsent().take(batch_length(unsent())).cloned());
        queue.sent = batch.last()?.end();
        queue.load += batch.iter().map(|it| it.end() - it.position).sum::<u64>();
        if queue.sent_at.back().is_none_or(|(end, _)| queue.sent >= end + DATED_BYTES) {
            queue.sent_at.push_back((queue.sent, Instant::now()));
        }
        queue.appends_since_flush = queue.appends_since_flush.saturating_add(1);
        if std::mem::take(&mut queue.expects_flush) {
            queue.sync_wanted = queue.sync_wanted.max(queue.sent);
        }
        if self.is_sync_due(queue) {
            self.to_sync.notify_one();
        }
        if queue.load >= SEGMENT_BYTES_MAX {
            self.to_roll.notify_one();
        }
        Some((batch, queue.targets.clone()))
    }

    fn is_sync_due(&self, queue: &Queue) -> bool {
        let synced = self.progress.borrow().synced;
        let is_old = || queue.sent_at.front().is_none_or(|(_, at)| at.elapsed() >= UNSYNCED_AGE);
        queue.sync_wanted.min(queue.sent) > synced
            || (queue.sent - synced >= UNSYNCED_BYTES_MAX && is_old())
    }

    /// A sync does not wait for the answers to the appends that it covers.
    pub(super) async fn keep_syncing(&self) -> Result<Infallible, String> {
        loop {
            if self.is_sync_due(&self.queue.lock()) {
                self.sync().await?;
            } else {
                self.to_sync.notified().await;
            }
        }
    }

    /// Syncs all that has been sent.
    pub(super) async fn sync(&self) -> Result<(), String> {
        let (position, folded, targets) = {
            let mut queue = self.queue.lock();
            queue.nodes_synced = queue.sent;
            (queue.sent, queue.folded, queue.targets.clone())
        };
        self.call_both(&targets, |to| Sync { segment: to.id, position, folded, term: to.term })
            .await?;
        self.advance(position, position);
        Ok(())
    }

    async fn call_both<M: Method<Reply = Result<(), Refusal>>>(
        &self,
        targets: &Targets,
        request: impl Fn(&Target) -> M,
    ) -> Result<(), String> {
        let listed = targets.listed.as_ref().expect("a segment is open");
        let to_listed = request(listed);
        let to_listed = self.nodes.call_all(&listed.nodes, listed.term, &to_listed);
        let Some(next) = &targets.next else { return to_listed.await };
        let to_listed = async {
            let answer = to_listed.await;
            // Once the next is listed, it alone counts, and a fold may have deleted the other.
            let has_rolled = self.queue.lock().targets.listed.iter().any(|it| it.id == next.id);
            if has_rolled { Ok(()) } else { answer }
        };
        let to_next = request(next);
        let to_next = Box::pin(self.nodes.call_all(&next.nodes, next.term, &to_next));
        futures::future::try_join(to_listed, to_next).await.map(drop)
    }
}
