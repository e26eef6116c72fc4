//! In a site of two, one node votes and the other keeps a copy of its log. Most changes do not wait for
//! that copy, so the site can do without it. One that must outlast the voter's machine does.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use openraft::RaftMetrics;
use openraft::async_runtime::watch::WatchReceiver;
use tokio::time::timeout;

use super::Voter;
use super::commits::COMMIT_TIMEOUT;
use super::types::{Batch, Id, Types};
use crate::protocol::{Commit, NotLeader};

const COPY_WAIT: Duration = Duration::from_secs(2);
/// The table of changes that the copy must have, and may lack. Nothing else is confirmed while it has a row.
const DEBTS: &str = "owed_to_copy/";

impl Voter {
    /// The nodes that keep a copy for a lone voter, unless `site recover` has given them up.
    fn copy_keepers(&self, metrics: &RaftMetrics<Types>) -> Vec<Id> {
        let members = metrics.membership_config.membership();
        let is_alone = members.voter_ids().count() == 1;
        members
            .non_write_voter_ids()
            .filter(|id| is_alone && !self.gate.lock().has_given_up(id))
            .collect()
    }

    async fn is_copied(&self, revision: u64) -> bool {
        let is_copied = |metrics: &RaftMetrics<Types>| {
            let matched = |id| Some(metrics.replication.as_ref()?.get(id)?.as_ref()?.index);
            let keepers = self.copy_keepers(metrics);
            keepers.is_empty() || keepers.iter().any(|id| matched(id) >= Some(revision))
        };
        let mut metrics = self.raft.metrics();
        matches!(timeout(COPY_WAIT, metrics.wait_until(is_copied)).await, Ok(Ok(_)))
    }

    /// Whether a change that is logged now would be copied at once. If not it is refused, and its fate is known.
    pub(super) async fn copy_keeps_up(&self) -> bool {
        let keepers = self.copy_keepers(&self.raft.metrics().borrow_watched());
        for keeper in &keepers {
            if self.answers_now(&BTreeSet::from([self.id, *keeper])).await {
                let revision = self.machine.state.lock().records.revision();
                return self.is_copied(revision).await;
            }
        }
        keepers.is_empty()
    }

    /// Has the change store a debt, if there is a copy to owe it to.
    pub(super) fn owe_copy(&self, commit: &mut Commit) {
        if !self.copy_keepers(&self.raft.metrics().borrow_watched()).is_empty() {
            let key = format!("{DEBTS}{:016x}", rand::random::<u64>());
            commit.writes.push((key, Some(Bytes::from_static(b"{}"))));
        }
    }

    /// Each with the revision of its change.
    fn debts(&self) -> Vec<(String, u64)> {
        let state = self.machine.state.lock();
        state.records.under(DEBTS).map(|(key, row)| (key.to_string(), row.version)).collect()
    }

    /// Waits a little for the copy, and strikes the debts off. Only then may anyone hear of their changes, so
    /// a voter that restarts with none knows that its copy has every snapshot which was called saved.
    pub(super) async fn owes_copy_nothing(&self) -> bool {
        let Some(owed) = self.debts().into_iter().map(|(_, revision)| revision).max() else {
            return true;
        };
        if !self.is_copied(owed).await {
            return false;
        }
        let _turn = self.paying_copy.lock().await;
        let paid = self.debts().into_iter().filter(|(_, revision)| *revision <= owed);
        let commit =
            Commit { writes: paid.map(|(key, _)| (key, None)).collect(), ..Commit::default() };
        if commit.writes.is_empty() {
            return true;
        }
        let strike_off = self.raft.client_write(Batch([commit].into()));
        matches!(timeout(COMMIT_TIMEOUT, strike_off).await, Ok(Ok(_)))
    }

    /// For an answer that tells of records up to the revision `newest`. Older ones can always be read,
    /// since the node that keeps the copy may need them in order to start.
    pub(super) async fn may_tell(&self, newest: Option<u64>) -> Result<(), NotLeader> {
        let is_owed = self.debts().iter().any(|(_, revision)| Some(*revision) <= newest);
        (!is_owed || Box::pin(self.owes_copy_nothing()).await).then_some(()).ok_or(NotLeader)
    }
}
