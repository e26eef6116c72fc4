//! Every catalog node's background work.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use openraft::async_runtime::watch::WatchReceiver;
use openraft::raft::TransferLeaderRequest;
use tokio::time::{sleep, timeout};

use super::Voter;
use super::metrics::METRICS;
use super::peers::{CONTROL_LANE, ENTRIES_LANE};
use super::types::{Vote, ballot_of, position_of, voters_of};
use crate::protocol::{Ballot, Leader};
use crate::reach;

const PERIOD: Duration = Duration::from_secs(1);
/// Longer than the others wait before they elect another leader.
const STALL_PERIODS: u32 = 2;
/// Past this the log is checkpointed and purged, however few its entries.
const LOG_BYTES_MAX: usize = 16 << 20;
const CHECKPOINT_PAUSE: Duration = Duration::from_millis(50);
/// A node that is behind, with no leader to catch it up, polls again this often.
const POLL_AGAIN_AFTER: Duration = Duration::from_secs(3);
/// A refused connection takes one round trip. Anything slower is left to the election timeout.
const REFUSAL_TIME_MAX: Duration = Duration::from_millis(200);
/// As long as a journal's writer waits for a silent node, so that the election is over when it needs the catalog.
const PING_TIME_MAX: Duration = Duration::from_millis(180);
const PING_STEPS: u32 = 6;
/// The gap between followers' campaigns after the leader's death, so that they do not collide.
const STAGGER: Duration = Duration::from_millis(100);

impl Voter {
    /// Publishes who leads. Returns when Raft stops.
    ///
    /// Raft's core stands still while it waits for a stalled disk, and its metrics with it. They
    /// may then name a leader that has long been replaced, so this node names none.
    pub(super) async fn track_leader(&self) {
        let mut metrics = self.raft.server_metrics();
        let (mut restore, mut has_asked) = (self.restore.clone(), self.has_asked.subscribe());
        loop {
            let seen = {
                let metrics = metrics.borrow_watched();
                let other = metrics.current_leader.filter(|&id| id != self.id);
                let other = other.and_then(|id| metrics.membership_config.get_node(&id));
                // The members may have an old address for this node, or have just voted it out.
                let peer = metrics.state.is_leader().then_some(&self.me).or(other);
                peer.map(|peer| Leader { ballot: ballot_of(&metrics.vote), peer: peer.clone() })
            };
            let seen = seen.filter(|leader| self.stands_by(leader.ballot));
            if *self.leader.borrow() != seen {
                METRICS.leader_changes.inc_by(seen.is_some().into());
                self.leader.send_replace(seen);
            }
            tokio::select! {
                biased;
                changed = metrics.changed() => if changed.is_err() { return },
                Ok(()) = restore.changed() => {}
                Ok(()) = has_asked.changed() => {}
                () = self.core_stalls() => {
                    tracing::warn!("this catalog node has stalled; check its disk");
                    self.leader.send_replace(None);
                    self.standing().await;
                }
            }
        }
    }

    async fn core_stalls(&self) {
        loop {
            sleep(PERIOD).await;
            // In steps, so that a pause of the whole process does not pass for a stall.
            let patience = async {
                for _ in 0..STALL_PERIODS {
                    sleep(PERIOD).await;
                }
            };
            tokio::select! {
                biased;
                _ = self.standing() => {}
                () = patience => return,
            }
        }
    }

    /// Opens the gate, and lets Raft campaign once this node's log is as good as the poll's best.
    /// The gate cannot do that alone: a log that names one voter wins without sending anything.
    pub(super) async fn rejoin(&self) {
        self.recover().await;
        let (mut metrics, mut votes) = (self.raft.data_metrics(), self.raft.server_metrics());
        while !self
            .gate
            .lock()
            .is_caught_up(position_of(metrics.borrow_watched().last_log.as_ref()))
        {
            // A spare stays here, asleep, until a leader wants it.
            let _ = metrics.changed().await;
        }
        tracing::info!("caught up with the catalog");
        loop {
            self.allow_campaigns().await;
            let _ = votes.changed().await;
        }
    }

    /// An operator's word that voters are lost is for one outage, and lasts until the next commit.
    pub(super) async fn forget_the_lost(&self) {
        let mut metrics = self.raft.data_metrics();
        let mut before = metrics.borrow_watched().last_applied;
        while metrics.changed().await.is_ok() {
            let applied = metrics.borrow_watched().last_applied;
            if std::mem::replace(&mut before, applied) != applied && self.leader.borrow().is_some()
            {
                self.gate.lock().give_up(BTreeSet::new());
            }
        }
    }

    /// A voter that has taken up a restored catalog's term must first get its log.
    async fn allow_campaigns(&self) {
        while let Some((own, _)) = self.standing().await
            && own.log.predates_restore_in(own.vote)
        {
            self.raft.runtime_config().elect(false);
            sleep(STAGGER).await;
        }
        self.raft.runtime_config().elect(true);
    }

    /// Lets go of a best log that died with its node. See [`super::recovery::Gate::judge`].
    pub(super) async fn poll_while_stranded(&self) {
        let mut before = None;
        loop {
            sleep(POLL_AGAIN_AFTER).await;
            let Some((standing, _)) = self.standing().await else { return };
            let stuck = before.replace(standing.log) == Some(standing.log);
            let behind = {
                let gate = self.gate.lock();
                gate.is_open() && !gate.is_caught_up(standing.log) && gate.is_voter()
            };
            if stuck && behind {
                self.recover().await;
                if self.gate.lock().is_caught_up(standing.log) {
                    self.allow_campaigns().await;
                }
            }
        }
    }

    /// Campaigns at once when the leader's process dies, rather than after the election timeout.
    /// A mistake costs nothing: voters that still hear the leader refuse the pre-vote.
    pub(super) async fn watch_leader(&self) {
        let mut leaders = self.leader.subscribe();
        loop {
            let leader = leaders.borrow_and_update().clone();
            let succeed = async {
                let Some(leader) = leader.filter(|leader| leader.peer.name != self.me.name) else {
                    return std::future::pending().await;
                };
                loop {
                    let connect = || self.endpoint.pooled(CONTROL_LANE, &leader.peer);
                    if let Ok(connection) = connect().await {
                        connection.closed().await;
                        sleep(STAGGER / 10).await;
                        if let Ok(Err(_)) = timeout(REFUSAL_TIME_MAX, connect()).await {
                            self.succeed(&leader).await;
                        }
                    }
                    sleep(PERIOD).await;
                }
            };
            tokio::select! {
                biased;
                _ = leaders.changed() => {}
                () = succeed => {}
            }
        }
    }

    /// Takes the leader for dead if it misses a ping. It is replaced only if most voters find the same.
    pub(super) async fn check_leader(&self, suspected: Ballot) {
        let leader = self.leader.borrow().clone();
        let leader = leader.filter(|it| it.ballot == suspected && it.peer.name != self.me.name);
        let (Some(leader), Ok(_alone)) = (leader, self.checking_leader.try_lock()) else { return };
        // In steps, so that a pause of this process or its machine does not pass for the leader's.
        let patience = async {
            for _ in 0..PING_STEPS {
                sleep(PING_TIME_MAX / PING_STEPS).await;
            }
        };
        tokio::select! {
            biased;
            _ = reach::answers(&self.endpoint, &leader.peer) => {}
            () = patience => {
                tracing::info!(leader = %leader.peer.name, "the leader keeps a guest waiting, and answers no ping");
                self.succeed(&leader).await;
            }
        }
    }

    async fn succeed(&self, dead: &Leader) {
        // A hand-over from the leader to itself only ends its lease, on which no read relies.
        let vote = Vote::new_committed(dead.ballot.term, dead.ballot.candidate);
        let _ = self
            .raft
            .handle_transfer_leader(TransferLeaderRequest::new(vote, dead.ballot.candidate, None))
            .await;
        let rank =
            self.raft.voter_ids().filter(|&id| id < self.id && id != dead.ballot.candidate).count();
        sleep(STAGGER / 10 + STAGGER * rank as u32).await;
        let Some((standing, _)) = self.standing().await else { return };
        if standing.vote == dead.ballot
            && !standing.log.predates_restore_in(standing.vote)
            && self.gate.lock().is_caught_up(standing.log)
        {
            let _ = self.raft.trigger().elect(true).await;
        }
    }

    /// Keeps connections open between all voters. When a leader dies, every node of the site dials
    /// the survivors at once, and an election should not queue behind those handshakes.
    pub(super) async fn stay_connected(&self) {
        loop {
            sleep(PERIOD).await;
            let voters = voters_of(&self.raft.server_metrics().borrow_watched().membership_config);
            let others = voters.peers.iter().filter(|peer| peer.name != self.me.name);
            let lanes = others.flat_map(|peer| {
                [CONTROL_LANE, ENTRIES_LANE].map(|lane| self.endpoint.pooled(lane, peer))
            });
            let _ = timeout(PERIOD, join_all(lanes)).await;
        }
    }

    /// Raft counts only entries, and one may hold many transactions.
    pub(super) async fn checkpoint_when_due(&self) {
        let mut unsaved = self.machine.unsaved.subscribe();
        while unsaved.wait_for(|it| *it as u64 >= self.options.checkpoint_entries).await.is_ok() {
            let _ = self.raft.trigger().snapshot().await;
            sleep(CHECKPOINT_PAUSE).await;
        }
    }

    /// A leader keeps what a member lacks, until sending it all the records would cost less.
    async fn shorten_log(&self) {
        let Some(due) =
            self.log.last_beyond(LOG_BYTES_MAX).and(self.log.last_beyond(LOG_BYTES_MAX / 4))
        else {
            return;
        };
        let raft = self.raft.data_metrics().borrow_watched().clone();
        let index = |log_id: &Option<_>| position_of(log_id.as_ref()).index;
        let held_by_all = raft.replication.iter().flat_map(|it| it.values()).map(index).min();
        let records_bytes = self.machine.state.lock().records.bytes();
        let too_dear = self.log.last_beyond(LOG_BYTES_MAX + records_bytes).unwrap_or(0);
        let last = held_by_all.map_or(due, |held| held.max(too_dear).min(due));
        let _ = self.raft.trigger().purge_log(last.min(index(&raft.snapshot))).await;
        if index(&raft.snapshot) < due {
            let _ = self.raft.trigger().snapshot().await;
        }
    }

    pub(super) async fn tidy(&self) {
        loop {
            sleep(PERIOD).await;
            self.shorten_log().await;
            if let Some(reserve) = &self.reserve {
                METRICS.reserve_bytes.set(reserve.refill() as i64);
            }
            METRICS.leading.set(self.leading().is_ok().into());
            METRICS.nodes_up.set(self.attend(|all| all.up()).unwrap_or(0) as i64);
            METRICS.voters.set(self.raft.voter_ids().count() as i64);
            METRICS.abstaining.set((!self.gate.lock().is_open()).into());
            let mut state = self.machine.state.lock();
            METRICS.polls.set((state.watchers.tidy() + self.presence.receiver_count()) as i64);
            state.records.listings.tick();
            METRICS.records.set(state.records.rows().len() as i64);
            METRICS.record_bytes.set(state.records.bytes() as i64);
        }
    }

    pub(super) fn is_out_of_space(&self) -> bool {
        self.reserve.as_ref().is_some_and(|reserve| reserve.is_exhausted())
    }
}
