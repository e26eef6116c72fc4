//! How the leader takes a transaction: it waits for a turn, is dropped if it is a repeat, and is logged.

use std::collections::HashSet;
use std::time::Duration;

use openraft::ReadPolicy;
use parking_lot::Mutex;
use rpc::Call;
use tokio::time::{Instant, timeout};

use super::Voter;
use super::metrics::METRICS;
use super::service::take_turn;
use super::types::Batch;
use crate::client::turns::Turns;
use crate::protocol::{Answer, Ballot, Busy, Commit, NotLeader, Outcome, Submit};

/// A leader that cannot commit for this long gives up on the answer.
const COMMIT_TIMEOUT: Duration = Duration::from_secs(10);

/// `None` if the leader lost its place after logging the entry.
type Logged = Option<(Outcome, u64)>;

pub struct Commits {
    turns: Turns,
    /// The client and number of each transaction that this node is working on.
    in_hand: Mutex<HashSet<(u64, u64)>>,
}

impl Commits {
    pub fn new(turns: Turns) -> Self {
        Self { turns, in_hand: Mutex::default() }
    }
}

impl Voter {
    /// Must run to its end, as every handler does.
    pub(super) async fn commit(
        &self,
        call: &Call,
        Submit { turn, commit }: Submit,
    ) -> Answer<Logged> {
        let (ballot, Commits { turns, in_hand }) = (self.leading()?, &self.commits);
        let id = commit.origin.map(|origin| (origin.client, origin.number));
        if id.is_some_and(|id| !in_hand.lock().insert(id)) {
            METRICS.repeats.inc();
            return Ok(Err(Busy));
        }
        let answer = match take_turn(turns, call, turn, commit.cost()).await {
            Ok(_place) => self.log(ballot, commit).await.map(Ok),
            Err(busy) => Ok(Err(busy)),
        };
        id.map(|id| in_hand.lock().remove(&id));
        answer
    }

    async fn log(&self, ballot: Ballot, commit: Commit) -> Result<Logged, NotLeader> {
        // Without a recent quorum the entry would only wait in the log, and leave its fate unknown.
        self.raft.ensure_linearizable(ReadPolicy::LeaseRead).await.map_err(|_| NotLeader)?;
        let started = Instant::now();
        self.ask_vouchers(ballot).await?;
        let known = {
            let records = &self.machine.state.lock().records;
            records.fate_of(&commit).map(|outcome| (outcome, records.revision()))
        };
        if known.is_some() {
            METRICS.repeats.inc();
            return Ok(known);
        }
        let written = tokio::select! {
            biased;
            written = timeout(COMMIT_TIMEOUT, self.raft.client_write(Batch([commit].into()))) => written,
            () = self.deposed(ballot) => return Ok(None),
        };
        // Raft's errors do not say whether the entry was logged first, so none counts as a refusal.
        let Ok(Ok(written)) = written else { return Ok(None) };
        METRICS.commit_seconds.observe(started.elapsed().as_secs_f64());
        METRICS.conflicts.inc_by((written.data[0] == Outcome::Conflict).into());
        Ok(Some((written.data[0], written.log_id.index)))
    }
}
