//! How the leader takes a transaction: it waits for a turn, is dropped if it is a repeat, and shares an
//! entry of the log with the others that are ready. See journal/catalog-speed.md.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use openraft::ReadPolicy;
use parking_lot::Mutex;
use rpc::Call;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, timeout};

use super::Voter;
use super::metrics::METRICS;
use super::service::take_turn;
use super::types::Batch;
use crate::client::turns::Turns;
use crate::protocol::{Answer, Ballot, Busy, Commit, NotLeader, Outcome, PAGE_BYTES, Submit};

/// A leader that cannot commit for this long gives up on the answer.
pub const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);
/// One is vouched for while another is stored and a third is applied.
const ENTRIES_AT_ONCE: usize = 3;
/// One that takes longer no longer counts, so that those behind it learn their fate in time.
const SLOW_ENTRY: Duration = Duration::from_millis(500);

/// `None` if the leader lost its place after logging the entry.
type Logged = Option<(Outcome, u64)>;

/// A transaction that has its turn. Dropping `answer` leaves its fate unknown.
pub struct Ready {
    commit: Commit,
    answer: oneshot::Sender<Result<(Outcome, u64), NotLeader>>,
}

pub struct Commits {
    turns: Turns,
    /// The client and number of each transaction that this node is working on.
    in_hand: Mutex<HashSet<(u64, u64)>>,
    /// The turns bound it.
    ready: mpsc::UnboundedSender<Ready>,
}

impl Commits {
    /// The receiver is for [`Voter::log_commits`].
    pub fn new(turns: Turns) -> (Self, mpsc::UnboundedReceiver<Ready>) {
        let (ready, receiver) = mpsc::unbounded_channel();
        (Self { turns, in_hand: Mutex::default(), ready }, receiver)
    }
}

/// Each is all that is ready when it is asked for, up to a page.
fn groups(ready: mpsc::UnboundedReceiver<Ready>) -> impl futures::Stream<Item = Vec<Ready>> {
    stream::unfold((ready, None), |(mut ready, left_over)| async move {
        let first: Ready = if let Some(first) = left_over { first } else { ready.recv().await? };
        let (mut bytes, mut group) = (first.commit.bytes(), vec![first]);
        while let Ok(next) = ready.try_recv() {
            bytes += next.commit.bytes();
            if bytes > PAGE_BYTES {
                return Some((group, (ready, Some(next))));
            }
            group.push(next);
        }
        Some((group, (ready, None)))
    })
}

impl Voter {
    /// Must run to its end, as every handler does.
    pub(super) async fn commit(
        &self,
        call: &Call,
        Submit { turn, mut commit, needs_copy }: Submit,
    ) -> Answer<Logged> {
        self.leading()?;
        if needs_copy {
            self.copy_keeps_up().await.then_some(()).ok_or(NotLeader)?;
            self.owe_copy(&mut commit);
        }
        let Commits { turns, in_hand, ready } = &self.commits;
        let id = commit.origin.map(|origin| (origin.client, origin.number));
        if id.is_some_and(|id| !in_hand.lock().insert(id)) {
            METRICS.repeats.inc();
            return Ok(Err(Busy));
        }
        let answer = match take_turn(turns, call, turn, commit.cost()).await {
            Ok(_place) => {
                let (answer, answered) = oneshot::channel();
                drop(ready.send(Ready { commit, answer }));
                answered.await.ok().transpose().map(Ok)
            }
            Err(busy) => Ok(Err(busy)),
        };
        id.map(|id| in_hand.lock().remove(&id));
        let is_applied = matches!(answer, Ok(Ok(Some((Outcome::Applied, _)))));
        if needs_copy && is_applied && !self.owes_copy_nothing().await {
            return Ok(Ok(None));
        }
        answer
    }

    pub(super) async fn log_commits(self: &Arc<Self>, ready: mpsc::UnboundedReceiver<Ready>) {
        let log = |group| timeout(SLOW_ENTRY, tokio::spawn(self.clone().log(group))).map(drop);
        groups(ready).for_each_concurrent(ENTRIES_AT_ONCE, log).await;
    }

    async fn may_log(&self) -> Result<Ballot, NotLeader> {
        let ballot = self.leading()?;
        // Without a recent quorum the entry would only wait in the log, and leave its fate unknown.
        self.raft.ensure_linearizable(ReadPolicy::LeaseRead).await.map_err(|_| NotLeader)?;
        self.owes_copy_nothing().await.then_some(()).ok_or(NotLeader)?;
        self.ask_vouchers(ballot).await.map(|()| ballot)
    }

    async fn log(self: Arc<Self>, group: Vec<Ready>) {
        let started = Instant::now();
        let Ok(ballot) = self.may_log().await else {
            return group.into_iter().for_each(|it| _ = it.answer.send(Err(NotLeader)));
        };
        let first_copies = self.answer_repeats(group).into_iter();
        let (commits, answers): (Vec<_>, Vec<_>) =
            first_copies.map(|it| (it.commit, it.answer)).unzip();
        if commits.is_empty() {
            return;
        }
        let written = tokio::select! {
            biased;
            written = timeout(COMMIT_TIMEOUT, self.raft.client_write(Batch(commits.into()))) => written,
            () = self.deposed(ballot) => return,
        };
        // Raft's errors do not say whether the entry was logged first, so none counts as a refusal.
        let Ok(Ok(written)) = written else { return };
        let seconds = started.elapsed().as_secs_f64();
        for (answer, outcome) in answers.into_iter().zip(written.data) {
            METRICS.commit_seconds.observe(seconds);
            METRICS.conflicts.inc_by((outcome == Outcome::Conflict).into());
            let _ = answer.send(Ok((outcome, written.log_id.index)));
        }
    }

    /// Returns the rest.
    fn answer_repeats(&self, group: Vec<Ready>) -> Vec<Ready> {
        let records = &self.machine.state.lock().records;
        let unless_known = |it: Ready| {
            let Some(outcome) = records.fate_of(&it.commit) else { return Some(it) };
            METRICS.repeats.inc();
            let _ = it.answer.send(Ok((outcome, records.revision())));
            None
        };
        group.into_iter().filter_map(unless_known).collect()
    }
}
