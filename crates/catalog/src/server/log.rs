//! Raft's log and vote. Reads come from memory, so a slow fsync never delays a heartbeat.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::RangeBounds;
use std::sync::Arc;

use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::disk::{Disk, Image, Update};
use super::rest::Rest;
use super::types::{Entry, LogId, Types, Vote, ballot_of};
use crate::protocol::{Commit, PAGE_BYTES};

#[derive(Clone)]
pub struct Log {
    memory: Arc<Mutex<Memory>>,
    disk: Disk,
    pub rest: Arc<Mutex<Rest>>,
}

struct Memory {
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
}

pub fn size(entry: &Entry) -> usize {
    match &entry.payload {
        EntryPayload::Normal(batch) => batch.0.iter().map(Commit::bytes).sum(),
        _ => 0,
    }
}

impl Log {
    pub fn new(disk: Disk, vote: Option<Vote>, purged: Option<LogId>, entries: Vec<Entry>) -> Self {
        let entries = entries.into_iter().map(|entry| (entry.log_id.index, entry)).collect();
        let memory = Arc::new(Mutex::new(Memory { vote, purged, entries }));
        Self { memory, disk, rest: Arc::default() }
    }

    /// A whole file's contents, unless `image` was about to be replaced and the log no longer joins it.
    pub fn with(&self, image: Image) -> Option<Vec<Update>> {
        let Memory { vote, purged, entries } = &*self.memory.lock();
        (*purged <= image.head.applied).then(|| {
            let rest =
                [Update::Append(entries.values().cloned().collect()), Update::Replace(image)];
            vote.map(Update::Vote)
                .into_iter()
                .chain(purged.map(Update::Purge))
                .chain(rest)
                .collect()
        })
    }

    pub fn entries(&self) -> Vec<Entry> {
        self.memory.lock().entries.values().cloned().collect()
    }

    /// The last entry that must go for the rest to fit in `bytes`, if any must.
    pub fn last_beyond(&self, bytes: usize) -> Option<u64> {
        let (memory, mut sum) = (self.memory.lock(), 0);
        let mut is_beyond = |entry| {
            sum += size(entry);
            sum > bytes
        };
        memory.entries.iter().rev().find_map(|(index, entry)| is_beyond(entry).then_some(*index))
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        Ok(self.memory.lock().entries.range(range).map(|(_, entry)| entry.clone()).collect())
    }

    /// Keeps one replication message within a frame.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let fits = bytes < PAGE_BYTES;
            bytes += size(entry);
            fits
        };
        Ok(self
            .memory
            .lock()
            .entries
            .range(start..end)
            .map(|(_, entry)| entry)
            .take_while(fits)
            .cloned()
            .collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.memory.lock().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let memory = self.memory.lock();
        let last = memory.entries.last_key_value().map(|(_, entry)| entry.log_id);
        Ok(LogState { last_purged_log_id: memory.purged, last_log_id: last.or(memory.purged) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let began = Instant::now();
        self.disk.write(Update::Vote(*vote)).await?;
        let (term, sync) = (ballot_of(vote).term, began.elapsed());
        self.rest.lock().note_vote(Instant::now(), term, vote.is_committed(), sync);
        self.memory.lock().vote = Some(*vote);
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
        I::IntoIter: Send,
    {
        let entries: Vec<Entry> = entries.into_iter().collect();
        self.memory
            .lock()
            .entries
            .extend(entries.iter().map(|entry| (entry.log_id.index, entry.clone())));
        self.disk.queue(Update::Append(entries), |result| flushed.io_completed(result)).await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        let from = last.map_or(0, |last| last.index + 1);
        self.memory.lock().entries.split_off(&from);
        self.disk.write(Update::TruncateFrom(from)).await
    }

    /// Not waited for: a crash first only leaves entries that the checkpoint already covers.
    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        {
            let mut memory = self.memory.lock();
            memory.entries = memory.entries.split_off(&(log_id.index + 1));
            memory.purged = Some(log_id);
        }
        self.disk.queue(Update::Purge(log_id), drop).await
    }
}
