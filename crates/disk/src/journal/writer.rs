//! The one writer of a journal.
//!
//! Small writes that arrive while an append or a sync is in flight share the next one, so batches
//! grow with the load. Large ones overlap. The writer keeps every entry until it is synced or
//! folded, which lets it abandon a segment at any moment and start the next from that point.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use rpc::Peer;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use super::chain::Chain;
use super::file::Label;
use super::nodes::{COPIES, Nodes, batch_length, encode};
use super::wire::{Append, Sync};
use crate::DiskError;
use crate::entry::Entry;
use crate::error::Backoff;
use crate::record::Lease;

/// A segment is deleted only when all of it is folded, so this bounds what nodes keep needlessly.
const SEGMENT_BYTES_MAX: u64 = 256 << 20;
/// Syncing unasked bounds what a new segment must start with.
const UNSYNCED_BYTES_MAX: u64 = 8 << 20;
const APPENDS_MAX: usize = 8;
/// Less than this waits for the appends in flight, and is joined by what comes meanwhile.
const OVERLAP_BYTES_MIN: u64 = 128 << 10;
/// A disk that is idle this long, with everything folded, gives up its segment.
const IDLE: Duration = Duration::from_secs(60);
/// How often a segment that is short of copies looks for more.
const REVIEW: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Durability {
    /// Survives the loss of the host and of any one storage node.
    Received,
    /// Survives a power cut of the whole site too.
    Synced,
}

pub(crate) struct Writer {
    nodes: Arc<Nodes>,
    lease: Lease,
    queue: Mutex<Queue>,
    progress: watch::Sender<Progress>,
    to_append: Notify,
    to_sync: Notify,
    /// Signalled when a segment has lost a node. Folding restores its entries' three copies.
    pub weakened: Notify,
}

struct Queue {
    /// From `Progress::synced` onward.
    entries: VecDeque<Arc<Entry>>,
    end: u64,
    folded: u64,
    sync_wanted: u64,
}

struct Progress {
    received: u64,
    synced: u64,
    /// Set while no segment can be made for lack of space.
    full: Option<DiskError>,
}

enum Ending {
    Failed(String),
    /// The segment is sound, but a new one would be better.
    Replace,
    Idle,
}

impl Writer {
    /// `recovered` is what the last writer left beyond `folded`.
    pub fn new(nodes: Arc<Nodes>, lease: Lease, folded: u64, recovered: &[Arc<Entry>]) -> Self {
        let end = recovered.last().map_or(folded, |entry| entry.end());
        let entries = recovered.iter().cloned().collect();
        Self {
            nodes,
            lease,
            queue: Mutex::new(Queue { entries, end, folded, sync_wanted: folded }),
            progress: watch::Sender::new(Progress { received: folded, synced: folded, full: None }),
            to_append: Notify::new(),
            to_sync: Notify::new(),
            weakened: Notify::new(),
        }
    }

    pub fn push(&self, entry: Arc<Entry>) {
        let mut queue = self.queue.lock();
        assert_eq!(entry.position, queue.end, "entries are pushed in order");
        queue.end = entry.end();
        queue.entries.push_back(entry);
        drop(queue);
        self.to_append.notify_one();
    }

    pub fn full(&self) -> Option<DiskError> {
        self.progress.borrow().full.clone()
    }

    /// Waits until every entry before `position` is that durable. Safe to cancel.
    pub async fn reach(&self, position: u64, durability: Durability) -> Result<(), DiskError> {
        if durability == Durability::Synced {
            let mut queue = self.queue.lock();
            queue.sync_wanted = queue.sync_wanted.max(position);
            self.to_sync.notify_one();
        }
        let reached = |progress: &Progress| match durability {
            Durability::Received => progress.received >= position,
            Durability::Synced => progress.synced >= position,
        };
        let mut progress = self.progress.subscribe();
        let progress = progress.wait_for(|now| reached(now) || now.full.is_some()).await;
        let progress = progress.expect("the sender is a field");
        progress.full.clone().filter(|_| !reached(&progress)).map_or(Ok(()), Err)
    }

    /// Notes that the catalog's root includes everything before `position`.
    pub fn folded(&self, position: u64) {
        self.queue.lock().folded = position;
        // Only the segment may advance `received`: appends must stay contiguous.
        self.advance(0, 0);
    }

    /// What is both received and folded counts as synced, whichever came first. A writer that has
    /// nothing else left makes no new segment, so no sync would ever answer a flush of it.
    fn advance(&self, received: u64, mut synced: u64) {
        let mut queue = self.queue.lock();
        self.progress.send_modify(|progress| {
            progress.received = progress.received.max(received);
            synced = synced.max(queue.folded.min(progress.received));
            progress.synced = progress.synced.max(synced);
        });
        let spent = queue.entries.partition_point(|entry| entry.position < synced);
        queue.entries.drain(..spent);
    }

    /// Keeps the journal going through any failure. Returns only once this writer is fenced.
    pub async fn run(&self, inherited: Chain) {
        let mut ticket = inherited.ticket;
        let mut listed = !inherited.segments.is_empty();
        let mut backoff = Backoff::default();
        loop {
            let step = if self.has_unfolded_or_unacknowledged() {
                listed = true;
                self.write_segment(&mut ticket).await
            } else {
                // Only the next write can find out whether there is room by now.
                self.progress.send_modify(|progress| progress.full = None);
                if listed {
                    self.retire(&mut ticket).await.map(|()| listed = false)
                } else {
                    self.to_append.notified().await;
                    Ok(())
                }
            };
            match step {
                Ok(()) => backoff = Backoff::default(),
                Err(DiskError::Fenced(_)) => return,
                Err(error) => backoff.after(&self.lease.disk, "journalling", &error).await,
            }
        }
    }

    fn has_unfolded_or_unacknowledged(&self) -> bool {
        let received = self.progress.borrow().received;
        let queue = self.queue.lock();
        queue.end > queue.folded.min(received)
    }

    /// Starts a segment, and writes to it for as long as it is good.
    async fn write_segment(&self, ticket: &mut u64) -> Result<(), DiskError> {
        let members = self.nodes.members().await;
        let term = self.nodes.catalog().term();
        let opened = self.open(ticket).await;
        let full = opened.as_ref().err().filter(|error| matches!(error, DiskError::Full(_)));
        self.progress.send_modify(|progress| progress.full = full.cloned());
        let (id, start, nodes) = opened?;
        let ending = tokio::select! {
            ending = self.keep_appending(id, start, &nodes, term) => ending,
            never = self.nodes.catalog().stay_vouched_for() => match never {},
            Err(cause) = self.keep_syncing(id, &nodes, term) => Ending::Failed(cause),
            cause = self.nodes.first_loss(id, &nodes, &members) => Ending::Failed(cause),
            () = self.more_copies_possible(nodes.len()) => {
                Ending::Failed("it is short of copies, and more nodes are fit now".into())
            }
        };
        if let Ending::Failed(cause) = ending {
            tracing::info!(disk = self.lease.disk, cause, "moving the journal to a new segment");
            self.weakened.notify_one();
        }
        Ok(())
    }

    async fn more_copies_possible(&self, copies: usize) {
        if copies == COPIES {
            return std::future::pending().await;
        }
        loop {
            tokio::time::sleep(REVIEW).await;
            if self.nodes.strength().await > copies {
                return;
            }
        }
    }

    async fn open(&self, ticket: &mut u64) -> Result<(u64, u64, Vec<Peer>), DiskError> {
        let (start, end, backlog) = {
            let queue = self.queue.lock();
            let unfolded = queue.entries.iter().filter(|entry| entry.position >= queue.folded);
            let backlog: Vec<_> = unfolded.cloned().collect();
            (backlog.first().map_or(queue.end, |entry| entry.position), queue.end, backlog)
        };
        let label = Label { disk: self.lease.disk.clone(), ticket: *ticket, start };
        // The nodes first and the catalog second: listing the segment cuts the last one short.
        let (segment, nodes) = self.nodes.make(label, &backlog).await?;
        let made_under = *ticket;
        // It may have been listed, so it cannot be discarded, and each further one would take room.
        let mut backoff = Backoff::default();
        let chain = loop {
            match self.change(|chain| _ = chain.extend(segment.clone(), made_under)).await {
                Err(error @ DiskError::Unavailable(_)) => {
                    backoff.after(&self.lease.disk, "listing a segment", &error).await;
                }
                chain => break chain?,
            }
        };
        *ticket = chain.ticket;
        if !chain.lists(segment.id) {
            self.nodes.discard([segment]);
            return Err(DiskError::Unavailable("the journal was repaired meanwhile".into()));
        }
        self.advance(end, end);
        Ok((segment.id, start, nodes))
    }

    async fn retire(&self, ticket: &mut u64) -> Result<(), DiskError> {
        let new_ticket = rand::random();
        *ticket = self.change(|chain| chain.close(new_ticket)).await?.ticket;
        Ok(())
    }

    /// Changes the chain in the catalog, and frees the segments that this drops.
    async fn change(&self, edit: impl Fn(&mut Chain)) -> Result<Chain, DiskError> {
        let edit = &edit;
        let change = |tx| async move {
            let mut record = self.lease.load(&tx).await?;
            let before = record.journal.clone();
            edit(&mut record.journal);
            record.save(&tx, &self.lease.disk);
            Ok::<_, DiskError>((before, record.journal))
        };
        let (before, after) = self.nodes.catalog().transact(change).await?;
        self.nodes.discard(before.dropped_from(&after));
        Ok(after)
    }

    async fn keep_appending(&self, segment: u64, start: u64, nodes: &[Peer], term: u64) -> Ending {
        let (mut sent, mut in_flight) = (self.progress.borrow().received, FuturesOrdered::new());
        loop {
            while let Some(batch) = self.next_batch(sent, in_flight.len()) {
                let append = Append { segment, position: sent, bytes: encode(&batch), term };
                sent += append.bytes.len() as u64;
                in_flight.push_back(async move {
                    self.nodes.call_all(nodes, term, &append).await.map(|()| sent)
                });
            }
            // In order, so that `received` never passes an append that has not been answered.
            let end = tokio::select! {
                biased;
                Some(appended) = in_flight.next() => match appended {
                    Ok(end) => end,
                    Err(cause) => return Ending::Failed(cause),
                },
                pushed = timeout(IDLE, self.to_append.notified()) => {
                    if pushed.is_err() && !self.has_unfolded_or_unacknowledged() {
                        return Ending::Idle;
                    }
                    continue;
                }
            };
            self.advance(end, 0);
            self.to_sync.notify_one();
            if end - start >= SEGMENT_BYTES_MAX {
                return Ending::Replace;
            }
        }
    }

    /// The entries to send next, from `position`, if it is time to.
    fn next_batch(&self, position: u64, in_flight: usize) -> Option<Vec<Arc<Entry>>> {
        let queue = self.queue.lock();
        let waiting_bytes = queue.end - position;
        let is_due = match in_flight {
            0 => waiting_bytes > 0,
            1..APPENDS_MAX => waiting_bytes >= OVERLAP_BYTES_MIN,
            _ => false,
        };
        is_due.then(|| {
            let sent = queue.entries.partition_point(|entry| entry.position < position);
            let unsent = || queue.entries.range(sent..);
            unsent().take(batch_length(unsent())).cloned().collect()
        })
    }

    async fn keep_syncing(
        &self,
        segment: u64,
        nodes: &[Peer],
        term: u64,
    ) -> Result<Infallible, String> {
        loop {
            let Progress { received, synced, .. } = *self.progress.borrow();
            let wanted = self.queue.lock().sync_wanted.min(received);
            if wanted > synced || received - synced >= UNSYNCED_BYTES_MAX {
                self.nodes.call_all(nodes, term, &Sync { segment, term }).await?;
                self.advance(received, received);
            } else {
                self.to_sync.notified().await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_writer_with_nothing_left_to_journal_forgets_that_there_was_no_room() {
        let cluster = crate::testing::cluster(1).await;
        let lease = Lease { disk: "d".into(), incarnation: 0, attachment: 0 };
        let writer = Writer::new(Nodes::new(cluster.site()), lease, 0, &[]);
        writer.progress.send_modify(|progress| progress.full = Some(DiskError::Full("n".into())));
        assert!(writer.run(Chain::default()).now_or_never().is_none());
        assert_eq!(writer.full(), None);
    }

    #[tokio::test]
    async fn a_write_that_is_folded_before_it_is_received_needs_no_sync() {
        let cluster = crate::testing::cluster(1).await;
        let lease = Lease { disk: "d".into(), incarnation: 0, attachment: 0 };
        let writer = Writer::new(Nodes::new(cluster.site()), lease, 0, &[]);
        let entry = Entry { position: 0, range: 0..1, data: Some("x".into()), _budget: None };
        let end = entry.end();
        writer.push(Arc::new(entry));
        let is_flushed = || writer.reach(end, Durability::Synced).now_or_never().is_some();

        writer.folded(end);
        assert!(!is_flushed());
        writer.advance(end, 0);
        assert!(!writer.has_unfolded_or_unacknowledged() && is_flushed());
    }
}
