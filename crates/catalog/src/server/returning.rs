//! A voter that starts cannot tell whether the site has been restored without it, so it asks.
//! That spares readers old answers. Changes are guarded by [`crate::epoch`].
//!
//! It serves as leader only once it has asked every node of its catalog, or has itself been served
//! by another leader, of which the same holds. So only a catalog's first leader after an outage waits.

use openraft::ReadPolicy;
use tokio::time::sleep;

use super::Voter;
use super::presence::TICK;
use crate::Catalog;
use crate::protocol::{Ballot, SEEK_PERIOD};

impl Voter {
    /// Whether this node may name the leader with this ballot to clients, or serve them as it.
    pub(super) fn stands_by(&self, ballot: Ballot) -> bool {
        if ballot.term < *self.restore.borrow() {
            tracing::warn!(
                "this node's catalog is from before a restore, so it serves nothing until it has \
                 copied the restored one; start the restored catalog's nodes, or repeat a restore \
                 that failed halfway"
            );
            return false;
        }
        ballot.candidate != self.id || *self.has_asked.borrow()
    }

    pub(super) async fn ask_whether_restored(&self) {
        if let Some(client) = &self.options.client {
            tokio::select! {
                biased;
                () = client.hear_from_leader() => {}
                () = self.ask_when_elected(client) => {}
                () = self.keep_asking(client) => {}
            }
        }
        self.has_asked.send_replace(true);
    }

    /// Not sooner, since a voter may wait long for the others, and its records lag until then.
    /// Never returns.
    async fn ask_when_elected(&self, client: &Catalog) {
        while !*self.has_asked.borrow() {
            let wait = self.raft.wait(None);
            if wait.metrics(|now| now.state.is_leader(), "an election").await.is_ok()
                && self.raft.ensure_linearizable(ReadPolicy::ReadIndex).await.is_ok()
            {
                client.ask_about_restores(&self.other_nodes()).await;
                self.has_asked.send_replace(true);
            }
            sleep(TICK).await;
        }
        std::future::pending().await
    }

    /// A client that no leader has served knows of no nodes to ask.
    async fn keep_asking(&self, client: &Catalog) {
        loop {
            sleep(SEEK_PERIOD).await;
            client.ask_about_restores(&self.other_nodes()).await;
        }
    }
}
