//! In a site of two, one node votes and the other keeps a copy of its log. Most changes do not wait for
//! that copy, so the site can do without it. One that must outlast the voter's machine does.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use openraft::RaftMetrics;
use openraft::async_runtime::watch::WatchReceiver;
use tokio::time::timeout;

use super::Voter;
use super::types::{Id, Types};

const COPY_WAIT: Duration = Duration::from_secs(2);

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

    /// Until the copy has this revision, nothing else is confirmed either. A repeat of the request would
    /// otherwise find the change, and call it saved.
    pub(super) fn owe_copy(&self, revision: u64) {
        self.owed_to_copy.fetch_max(revision, SeqCst);
    }

    pub(super) async fn owes_copy_nothing(&self) -> bool {
        let owed = self.owed_to_copy.load(SeqCst);
        let is_paid = owed == 0 || self.is_copied(owed).await;
        if is_paid {
            let _unless_more_is_owed = self.owed_to_copy.compare_exchange(owed, 0, SeqCst, SeqCst);
        }
        is_paid
    }
}
