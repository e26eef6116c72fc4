//! How the leader answers a read.

use std::sync::Arc;

use bytes::Bytes;
use openraft::ReadPolicy;
use rpc::Call;
use tokio::sync::{mpsc, oneshot};

use super::Voter;
use super::metrics::METRICS;
use super::packed::Packed;
use super::service::take_turn;
use crate::client::turns::Turns;
use crate::protocol::{Answer, Delta, Expired, NotLeader, Page, Query, Read, Refresh};

/// A longer list is made on another thread, so that Raft's messages and heartbeats never wait for one.
const SHORT_LIST_MAX: usize = 256;
const LONG_LISTS_AT_ONCE: usize = 2;
const LONG_LISTS_WAITING_MAX: usize = 256;

/// A read that waits for the lead to be confirmed. It is dropped if that fails.
pub type Waiting = oneshot::Sender<()>;

pub struct Reads {
    turns: Turns,
    long_lists: Turns,
    /// The turns bound it.
    waiting: mpsc::UnboundedSender<Waiting>,
}

impl Reads {
    /// The receiver is for [`Voter::confirm_reads`].
    pub fn new(turns: Turns) -> (Self, mpsc::UnboundedReceiver<Waiting>) {
        let (waiting, receiver) = mpsc::unbounded_channel();
        let long_lists = Turns::new(LONG_LISTS_AT_ONCE, LONG_LISTS_WAITING_MAX);
        (Self { turns, long_lists, waiting }, receiver)
    }
}

impl Voter {
    /// Applied state is committed on any node, so a read at or from a given revision needs no confirming.
    pub(super) async fn read(
        self: Arc<Self>,
        call: &Call,
        Read { turn, at, not_before, query, held }: Read,
    ) -> Answer<Result<Page, Expired>> {
        let place = match take_turn(&self.reads.turns, call, turn, query.cost()).await {
            Ok(place) => place,
            Err(busy) => return Ok(Err(busy)),
        };
        METRICS.reads.inc();
        let is_applied = |revision| revision <= self.machine.state.lock().records.revision();
        match at {
            None if not_before.is_some_and(is_applied) => drop(self.leading()?),
            None => self.confirm_lead().await?,
            Some(_) => {}
        }
        if !self.is_long(&query) {
            return self.page_at(at, &query, &held).map(Ok);
        }
        drop(place);
        match take_turn(&self.reads.long_lists, call, turn, 1).await {
            Ok(_place) => rpc::joined(rpc::spawn_blocking(move || self.page_at(at, &query, &[])))
                .await
                .map(Ok),
            Err(busy) => Ok(Err(busy)),
        }
    }

    pub(super) async fn refresh(
        &self,
        call: &Call,
        Refresh { turn, prefix, after }: Refresh,
    ) -> Answer<Result<Delta, Expired>> {
        let _place = match take_turn(&self.reads.turns, call, turn, 1).await {
            Ok(place) => place,
            Err(busy) => return Ok(Err(busy)),
        };
        METRICS.reads.inc();
        self.confirm_lead().await?;
        let delta = self.machine.state.lock().records.delta(after, &prefix);
        if delta.as_ref().is_ok_and(|delta| delta.revision < after) {
            return Err(NotLeader);
        }
        Ok(Ok(delta.map(Delta::unpack)))
    }

    /// Returns once the records have every transaction that was acknowledged before this call. That
    /// rests on a round of heartbeats, never on a lease and its clock.
    async fn confirm_lead(&self) -> Result<(), NotLeader> {
        self.leading()?;
        let (waiting, confirmed) = oneshot::channel();
        drop(self.reads.waiting.send(waiting));
        confirmed.await.map_err(|_| NotLeader)
    }

    /// All the reads that arrive during one round share the next.
    pub(super) async fn confirm_reads(&self, mut waiting: mpsc::UnboundedReceiver<Waiting>) {
        let mut round = Vec::new();
        while waiting.recv_many(&mut round, usize::MAX).await > 0 {
            let leads = self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok();
            round.drain(..).filter(|_| leads).for_each(|read| _ = read.send(()));
        }
    }

    fn is_long(&self, query: &Query) -> bool {
        let Query::Prefix { prefix, .. } = query else { return false };
        self.machine.state.lock().records.under(prefix).nth(SHORT_LIST_MAX).is_some()
    }

    fn page_at(
        &self,
        at: Option<u64>,
        query: &Query,
        held: &[Option<u64>],
    ) -> Result<Result<Page, Expired>, NotLeader> {
        let mut state = self.machine.state.lock();
        let revision = at.unwrap_or(state.records.revision());
        if revision > state.records.revision() {
            return Err(NotLeader);
        }
        let mut page = state.records.read(revision, query);
        drop(state);
        if let (Ok(page), Query::Keys(keys)) = (&mut page, query) {
            for (key, row) in &mut page.rows {
                if keys.binary_search(key).is_ok_and(|at| held.get(at) == Some(&Some(row.version)))
                {
                    row.value = Packed::new(Bytes::new());
                }
            }
        }
        Ok(page.map(Page::unpack))
    }
}
