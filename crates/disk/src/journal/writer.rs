//! The one writer of a journal.
//!
//! Small writes that arrive while an append or a sync is in flight share the next one, so batches
//! grow with the load. Large ones overlap. The writer keeps every entry until it is synced or
//! folded, which lets it abandon a segment at any moment and start the next from that point.

mod feed;
mod roll;

use std::collections::VecDeque;
use std::sync::Arc;

use catalog::Priority;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rpc::Peer;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use super::chain::{Chain, Segment};
use super::header::Label;
use super::nodes::Nodes;
use super::parts::{PART_BYTES, UNSYNCED_BYTES};
use crate::DiskError;
use crate::entry::Entry;
use crate::error::Backoff;
use crate::record::Lease;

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
    to_roll: Notify,
    /// Signalled when a segment has lost a node. Folding restores its entries' three copies.
    pub weakened: Notify,
}

#[derive(Default)]
struct Queue {
    /// From `Progress::synced` or `kept_from` onward.
    entries: VecDeque<Arc<Entry>>,
    end: u64,
    folded: u64,
    sent: u64,
    /// Where the next segment starts, until it has caught up.
    kept_from: u64,
    targets: Targets,
    /// What the listed segment holds, which a recovery from a backup reads all of.
    load: u64,
    /// Where the nodes last synced it.
    nodes_synced: u64,
    /// When each MiB or so that is not synced was sent, by its end.
    sent_at: VecDeque<(u64, Instant)>,
    sync_wanted: u64,
    appends_since_flush: u32,
    /// The last flush followed a single append. So the next append is synced before anyone asks.
    expects_flush: bool,
}

/// A segment that is being written.
struct Target {
    id: u64,
    nodes: Vec<Peer>,
    term: u64,
}

/// An entry counts only once both have it.
#[derive(Clone, Default)]
struct Targets {
    listed: Option<Arc<Target>>,
    next: Option<Arc<Target>>,
}

struct Progress {
    received: u64,
    synced: u64,
    /// Set while no segment can be made for lack of space.
    full: Option<DiskError>,
}

enum Ending {
    Failed(String),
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
            queue: Mutex::new(Queue {
                entries,
                end,
                folded,
                sync_wanted: folded,
                kept_from: u64::MAX,
                ..Queue::default()
            }),
            progress: watch::Sender::new(Progress { received: folded, synced: folded, full: None }),
            to_append: Notify::new(),
            to_sync: Notify::new(),
            to_roll: Notify::new(),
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
            if queue.appends_since_flush > 0 {
                queue.expects_flush = std::mem::take(&mut queue.appends_since_flush) == 1;
            }
            if position > queue.sync_wanted {
                queue.sync_wanted = position;
                self.to_sync.notify_one();
            }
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
        let mut queue = self.queue.lock();
        // What the nodes drop counts for an eighth, so that a stream's segment still ends.
        let droppable = queue.folded.max(queue.nodes_synced + UNSYNCED_BYTES + PART_BYTES);
        queue.load = queue.load.saturating_sub(position.saturating_sub(droppable) / 8 * 7);
        queue.folded = position;
        drop(queue);
        // Only the segment may advance `received`: appends must stay contiguous.
        self.advance(0, 0);
    }

    /// What is both received and folded counts as synced, whichever came first. A writer that has
    /// nothing else left makes no new segment, so no sync would ever answer a flush of it.
    fn advance(&self, received: u64, mut synced: u64) {
        let mut queue = self.queue.lock();
        self.progress.send_modify(|progress| {
            progress.received = progress.received.max(received);
            synced = synced.max(queue.folded.min(progress.received)).max(progress.synced);
            progress.synced = synced;
        });
        let spent =
            queue.entries.partition_point(|entry| entry.position < synced.min(queue.kept_from));
        queue.entries.drain(..spent);
        while queue.sent_at.pop_front_if(|(end, _)| *end <= synced).is_some() {}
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
        let before = self.nodes.before().await;
        let opened = self.open(ticket).await;
        let full = opened.as_ref().err().filter(|error| matches!(error, DiskError::Full(_)));
        self.progress.send_modify(|progress| progress.full = full.cloned());
        let target = Arc::new(opened?);
        {
            let mut queue = self.queue.lock();
            queue.load = 0;
            queue.sent = self.progress.borrow().received;
            queue.nodes_synced = queue.sent;
            queue.sent_at.clear();
            queue.targets = Targets { listed: Some(target.clone()), next: None };
        }
        // In a set it is polled only when it is woken itself, and not for every write.
        let mut rolling = FuturesUnordered::from_iter([self.keep_rolling(target, before, ticket)]);
        let ending = tokio::select! {
            biased;
            ending = self.keep_appending() => ending,
            Err(cause) = self.keep_syncing() => Ending::Failed(cause),
            Some(Err(cause)) = rolling.next() => Ending::Failed(cause),
        };
        self.queue.lock().kept_from = u64::MAX;
        self.advance(0, 0);
        if let Ending::Failed(cause) = ending {
            tracing::info!(disk = self.lease.disk, cause, "moving the journal to a new segment");
            self.weakened.notify_one();
        }
        Ok(())
    }

    async fn open(&self, ticket: &mut u64) -> Result<Target, DiskError> {
        let term = self.nodes.catalog().term();
        let (start, end, backlog) = {
            let queue = self.queue.lock();
            let unfolded = queue.entries.iter().filter(|entry| entry.position >= queue.folded);
            let backlog: Vec<_> = unfolded.cloned().collect();
            (backlog.first().map_or(queue.end, |entry| entry.position), queue.end, backlog)
        };
        let label = Label { disk: self.lease.disk.clone(), ticket: *ticket, start };
        // The nodes first and the catalog second: listing the segment cuts the last one short.
        let (segment, nodes) = self.nodes.make(label, &backlog).await?;
        let id = segment.id;
        self.list(segment, ticket).await?;
        self.advance(end, end);
        Ok(Target { id, nodes, term })
    }

    async fn list(&self, segment: Segment, ticket: &mut u64) -> Result<(), DiskError> {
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
        Ok(())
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
            if record.journal.ticket != before.ticket {
                // Only this writer's segments are left, and they name no chunk.
                record.set_floor(&tx, &self.lease.disk, None);
            }
            record.save(&tx, &self.lease.disk);
            Ok::<_, DiskError>((before, record.journal))
        };
        let catalog = self.nodes.catalog().with_priority(Priority::Guest).grouped();
        let (before, after) = catalog.hurried(catalog.transact(change)).await?;
        self.nodes.discard(before.dropped_from(&after));
        Ok(after)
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
        let entry = Entry::new(0, 0..1, Some("x".into()));
        let end = entry.end();
        writer.push(Arc::new(entry));
        let is_flushed = || writer.reach(end, Durability::Synced).now_or_never().is_some();

        writer.folded(end);
        assert!(!is_flushed());
        writer.advance(end, 0);
        assert!(!writer.has_unfolded_or_unacknowledged() && is_flushed());
    }
}
