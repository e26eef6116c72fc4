//! Applies committed entries to the records in memory, and checkpoints them.
//!
//! Applying touches no disk: after a crash, the log is replayed over the last checkpoint.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::{EntryPayload, RaftSnapshotBuilder, Snapshot, SnapshotMeta};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::disk::{Disk, Head, Image, Update};
use super::records::Records;
use super::types::{LogId, Membership, Types};

pub struct State {
    pub records: Records,
    pub watchers: Watchers,
    applied: Option<LogId>,
    membership: Membership,
}

impl State {
    fn new(Image { head, rows }: Image) -> Self {
        Self {
            records: Records::new(head.applied.map_or(0, |log_id| log_id.index), rows, head.fates),
            watchers: Watchers::default(),
            applied: head.applied,
            membership: head.membership,
        }
    }

    fn head(&self) -> Head {
        let fates = self.records.fates().clone();
        Head { applied: self.applied, membership: self.membership.clone(), fates }
    }

    pub fn image(&self) -> Image {
        Image {
            head: self.head(),
            rows: self.records.rows().iter().map(|(key, row)| (key.clone(), row.clone())).collect(),
        }
    }
}

/// Long polls by prefix, so that a write wakes only those that it concerns.
#[derive(Default)]
pub struct Watchers {
    by_prefix_length: BTreeMap<usize, BTreeMap<String, watch::Sender<()>>>,
}

impl Watchers {
    /// Also returns how many others watch the same prefix.
    pub fn watch(&mut self, prefix: &str) -> (watch::Receiver<()>, usize) {
        let sender = self
            .by_prefix_length
            .entry(prefix.len())
            .or_default()
            .entry(prefix.to_owned())
            .or_default();
        let others = sender.receiver_count();
        (sender.subscribe(), others)
    }

    /// Forgets prefixes that nobody watches, and returns the number of open polls.
    pub fn tidy(&mut self) -> usize {
        self.by_prefix_length.retain(|_, prefixes| {
            prefixes.retain(|_, sender| !sender.is_closed());
            !prefixes.is_empty()
        });
        self.by_prefix_length
            .values()
            .flat_map(BTreeMap::values)
            .map(watch::Sender::receiver_count)
            .sum()
    }

    /// Dropping the sender wakes its polls, and spares the rest of a large transaction the work.
    fn wake(&mut self, key: &str) {
        for (&length, prefixes) in self.by_prefix_length.range_mut(..=key.len()) {
            key.get(..length).map(|prefix| prefixes.remove(prefix));
        }
    }
}

#[derive(Clone)]
pub struct Machine {
    pub state: Arc<Mutex<State>>,
    /// The transactions that have been applied since the last checkpoint began.
    pub unsaved: watch::Sender<usize>,
    disk: Disk,
}

impl Machine {
    pub fn new(disk: Disk, image: Image) -> Self {
        Self {
            state: Arc::new(Mutex::new(State::new(image))),
            unsaved: watch::Sender::new(0),
            disk,
        }
    }
}

pub fn snapshot_of(image: Image) -> SnapshotOf<Types, Image> {
    let meta = SnapshotMeta {
        last_log_id: image.head.applied,
        last_membership: image.head.membership.clone(),
    };
    Snapshot { meta, snapshot: image }
}

impl RaftStateMachine<Types> for Machine {
    type SnapshotData = Image;
    type SnapshotBuilder = Checkpoint;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, Membership)> {
        let state = self.state.lock();
        Ok((state.applied, state.membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.next().await.transpose()? {
            let state = &mut *self.state.lock();
            state.applied = Some(entry.log_id);
            state.records.advance(entry.log_id.index);
            let mut outcomes = Vec::new();
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(batch) => {
                    let apply = |it| state.records.apply(it, |key| state.watchers.wake(key));
                    outcomes.extend(batch.0.iter().map(apply));
                    self.unsaved.send_modify(|count| *count += outcomes.len());
                }
                EntryPayload::Membership(membership) => {
                    state.membership = Membership::new(Some(entry.log_id), membership);
                }
            }
            if let Some(responder) = responder {
                responder.send(outcomes);
            }
        }
        Ok(())
    }

    /// Queues the write here, not in the builder's own task, so that it cannot land on top of a
    /// snapshot that is installed later.
    async fn get_snapshot_builder(&mut self) -> Checkpoint {
        let (head, changes) = {
            let mut state = self.state.lock();
            (state.head(), state.records.take_unsaved())
        };
        self.unsaved.send_replace(0);
        let queued = self.disk.begin(Update::Checkpoint(head.clone(), changes)).await;
        // Raft takes only the position of what is built here, and asks for the rows if it needs them.
        let image = Image { head, rows: Vec::new() };
        Checkpoint(Mutex::new(Some(async { queued?.await.map(|()| image) }.boxed())))
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        image: Image,
    ) -> io::Result<()> {
        self.disk.write(Update::Replace(image.clone())).await?;
        *self.state.lock() = State::new(image);
        Ok(())
    }

    /// The present state, which is at least as new as the last checkpoint and is all committed.
    async fn get_current_snapshot(&mut self) -> io::Result<Option<SnapshotOf<Types, Image>>> {
        let state = self.state.lock();
        Ok(state.applied.map(|_| snapshot_of(state.image())))
    }
}

/// A checkpoint on its way to the disk.
pub struct Checkpoint(Mutex<Option<BoxFuture<'static, io::Result<Image>>>>);

impl RaftSnapshotBuilder<Types> for Checkpoint {
    type SnapshotData = Image;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Image>> {
        let written = self.0.get_mut().take().expect("a checkpoint is built once");
        written.await.map(snapshot_of)
    }
}
